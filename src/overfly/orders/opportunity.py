"""Opportunities: the overflights in which a place can be seen, as an analyst asks for them and names one in an order.

An opportunity's `id` has all that an order needs of it, so listing them stores nothing and reserves nothing.
"""

import re
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.inputs.fields import shown

_SLACK = timedelta(seconds=60)
"""So much earlier or later may a named overflight come, since its satellite may get new elements before then."""
_ID = re.compile(r"(.+)@(\d{8}T\d{6})Z\+(\d{1,6})(?:_(\d{1,2}(?:\.\d{1,6})?)deg)?", re.ASCII)
_TIME = "%Y%m%dT%H%M%S"


class Opportunity(Struct, frozen=True):
    """One satellite's overflight of an area. Whether the fleet has room for it, only a dry run tells."""

    id: str
    """What an order gives as its `opportunity`."""
    satellite: str
    start: datetime
    end: datetime
    """Between these, some of the area is in view on the terms that were given."""
    off_nadir_deg: float
    """The view's least angle from straight down, at the middle of what is seen."""
    steepest_deg: float
    """Its greatest there. A capture may have any angle between the two."""
    share_in_view: float
    """The share of the area that the satellite can see. For over 100 tiles it is estimated."""
    cloudy_chance: float | None
    """The chance that a tile in view is cloudy. It needs a forecast."""


class Opportunities(Struct, frozen=True):
    opportunities: tuple[Opportunity, ...]
    """Soonest first."""
    until: datetime
    """How far ahead the search could look."""
    cloudy_percent: float
    """The cover above which a tile counts as cloudy here."""


class NamedOverflight(NamedTuple):
    """What an opportunity's `id` says."""

    satellite: str
    start: datetime
    end: datetime
    max_off_nadir_deg: float | None
    """The limit under which it was listed."""

    @classmethod
    def of(cls, opportunity: str) -> "NamedOverflight":
        try:
            if said := _ID.fullmatch(opportunity):
                start = datetime.strptime(said[2], _TIME).replace(tzinfo=UTC)
                named = cls(
                    said[1], start, start + timedelta(seconds=int(said[3])), float(said[4] or 0) or None
                )
                if named.window:
                    return named
        except (ValueError, OverflowError):
            pass
        raise InputError(
            f"opportunity: {shown(opportunity)} is not the id of one; copy an id from `overfly opportunities`"
        )

    @property
    def id(self) -> str:
        length_s = round((self.end - self.start).total_seconds())
        angle = "" if self.max_off_nadir_deg is None else f"_{self.max_off_nadir_deg:g}deg"
        return f"{self.satellite}@{self.start.astimezone(UTC):{_TIME}}Z+{length_s}{angle}"

    @property
    def window(self) -> tuple[datetime, datetime]:
        """The window of the captures that name it."""
        return self.start - _SLACK, self.end + _SLACK
