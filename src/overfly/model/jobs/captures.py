"""Where and when a product was captured, and the baselines of a `change` that goes back to such a product."""

from typing import Annotated

from msgspec import Meta

from overfly.model.codec import Extensible
from overfly.model.inputs.fields import Latitude, Longitude

MAX_CAPTURES = 256
"""The most captures that a delivery lists, and so the most that a `change` can go back to."""
PastTime = Annotated[float, Meta(ge=-1e10, le=1e10)]
BaselineBox = tuple[Longitude, Latitude, Longitude, Latitude, PastTime]
"""The west, south, east and north of some ground, and the mission time with which `change` compares it."""


class Capture(Extensible, frozen=True, array_like=True, gc=False):
    """One capture that a product shows: the centre of its tile, and the time at which it really began."""

    lat: Latitude
    lon: Longitude
    time_s: PastTime
    bbox: tuple[Longitude, Latitude, Longitude, Latitude] | None = None
    """The box around its outline, unless it is the whole tile."""

    @property
    def outline(self) -> tuple[tuple[tuple[float, float], ...], ...]:
        if self.bbox is None:
            return ()
        west, south, east, north = self.bbox
        return (((west, south), (east, south), (east, north), (west, north)),)
