"""A link that opens one product without a token: see `api/products/links.py`."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct

DEFAULT_VALID_S = 86_400


class LinkRequest(Struct, frozen=True, forbid_unknown_fields=True):
    valid_s: Annotated[float, Meta(ge=1, le=30 * 86_400)] = DEFAULT_VALID_S
    """For how many seconds of wall time the link is to work."""


class Link(Struct, frozen=True):
    url: str
    expires: datetime
