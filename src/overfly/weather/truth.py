"""The true cloud cover, which only the world may know. It comes from a seed, or from a GRIB file."""

from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleets.fleet import Fleet
from overfly.orbits.kernel import Floats
from overfly.weather.patterns import pattern

_CLIMATE = (0, 8, 22, 32, 45, 60, 90), (0.85, 0.80, 0.25, 0.42, 0.90, 1.15, 0.85)
"""The median cover by latitude, before it is cut off at 0 and 1: the rain belt, the deserts and the storm tracks."""
_SPREAD = 0.8


class CloudCover(Protocol):
    """The share of the sky that is cloudy, from 0 to 1, at any place and time."""

    def at(self, lat: Floats, lon: Floats, time_s: Floats) -> Floats:
        """Return the cover at each point. The arrays have one length."""

    def has_times(self, from_s: float, until_s: float) -> bool:
        """Return whether its source gives the cover for all of that time."""

    def has_places(self, lat: Floats, lon: Floats, time_s: Floats) -> NDArray[np.bool_]:
        """Return the points for which its source gives a cover. The others are clear."""

    def sample(self) -> Floats:
        """Return the cover at many places and times, as a climate record would show it."""


class SeededCover:
    """Made-up weather. As on Earth, cloud covers about 60% of it, and about 28% of it has under 20%."""

    def __init__(self, seed: int) -> None:
        self._seed = seed

    def at(self, lat: Floats, lon: Floats, time_s: Floats) -> Floats:
        usual = np.interp(np.abs(lat), *_CLIMATE)
        return np.clip(usual + _SPREAD * pattern(self._seed, lat, lon, time_s), 0, 1)

    def has_times(self, from_s: float, until_s: float) -> bool:
        return True

    def has_places(self, lat: Floats, lon: Floats, time_s: Floats) -> NDArray[np.bool_]:
        return np.ones(len(lat), np.bool_)

    def sample(self) -> Floats:
        north, east, when = np.random.default_rng(0).uniform(-1, 1, (3, 4000))
        return self.at(np.degrees(np.arcsin(north)), 180 * east, 1e8 * when)


def cloud_cover(fleet: Fleet) -> CloudCover | None:
    """Return the cloud that the fleet's `[weather]` describes, or None if it describes none."""
    if fleet.weather and fleet.weather.grib:
        from overfly.weather.grib import GribCover  # loads GDAL, which other fleets can do without

        return GribCover(fleet.weather.grib, fleet.epoch)
    return SeededCover(fleet.weather.seed) if fleet.weather and fleet.weather.seed is not None else None
