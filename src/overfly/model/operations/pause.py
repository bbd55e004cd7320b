"""A pause in admission, during which the fleet refuses new jobs and goes on with those that it has."""

from typing import Annotated

from msgspec import Meta, Struct

from overfly.model.codec import Extensible


class PauseRequest(Struct, frozen=True, forbid_unknown_fields=True):
    """What an operator sends to pause admission."""

    reason: Annotated[str, Meta(min_length=1, max_length=200)]
    """Why, in words that every refused client is shown."""

    def __post_init__(self) -> None:
        if not self.reason.isprintable():
            raise ValueError("`reason` must be printable text on one line; take out its control characters")


class Pause(Extensible, frozen=True):
    """Who has paused admission, since when, and why."""

    by: str
    since_s: float
    reason: str


class AdmissionStatus(Struct, frozen=True, omit_defaults=True):
    """Whether the fleet admits jobs. It does unless there is a `pause`, or a disk is full."""

    pause: Pause | None
    full_disks: tuple[str, ...] = ()
    """The control sites whose disks have no room for more products than those of the jobs under way."""
