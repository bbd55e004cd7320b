"""Webhooks, through which an analyst's own service hears of each job and order that ends."""

import secrets
from typing import Annotated, Literal

from msgspec import Meta, Struct

from overfly.model.codec import Extensible

Subject = Literal["job", "order"]


class WebhookRequest(Struct, frozen=True, forbid_unknown_fields=True):
    url: Annotated[str, Meta(max_length=2000)]
    about: Annotated[tuple[Subject, ...], Meta(min_length=1, max_length=2)] = ("job", "order")


class Webhook(Extensible, frozen=True):
    name: str
    owner: str
    url: str
    about: tuple[Subject, ...]
    secret: str
    """What its messages are signed with. A list of webhooks leaves it empty."""
    trouble: str | None = None
    """Why its latest message has not been delivered."""
    by: str | None = None
    """The name on the token that put it last. It is called only while that name is its owner's, or in that team."""
    salt: str = ""
    """What sets the ids of its messages apart from those of any other webhook, as of another fleet."""
    is_gone: bool = False
    """Whether its receiver has answered 410. It is not called until it is put again."""
    rests_until_unix_s: float = 0.0
    """Until when its receiver has asked not to be called, with `Retry-After`."""

    @property
    def key(self) -> str:
        return f"{self.owner}/{self.name}"


def new_salt() -> str:
    return secrets.token_hex(8)


class Destinations(Extensible, frozen=True):
    """Where an operator lets webhooks go."""

    origins: Annotated[tuple[str, ...], Meta(max_length=1000)]
    """Each is a scheme, a host and perhaps a port, such as `https://hooks.example.com`."""
