"""Random patterns that drift and change like weather, as a function of place and time alone.

They use only the float operations that IEEE 754 fixes, since captures must come out the same on every machine.
"""

from typing import NamedTuple

import numpy as np

from overfly.orbits.kernel import Floats

_HOUR_S = 3600


class _Scale(NamedTuple):
    """The weather systems of one size."""

    around: int
    """How many of them fit around the Earth."""
    lifetime_s: float
    east_deg_per_s: float
    weight: float


_SCALES = (
    _Scale(20, 60 * _HOUR_S, 7 / 86_400, 2.00),  # depressions and highs, 2,000 km across
    _Scale(72, 20 * _HOUR_S, 9 / 86_400, 1.55),  # fronts, 550 km
    _Scale(300, 5 * _HOUR_S, 8 / 86_400, 1.00),  # showers and gaps, 130 km
)
"""The weights give the sum a standard deviation of 1."""
_CORNERS = np.indices((2, 2, 2)).reshape(3, 8, 1)


def pattern(seed: int, lat: Floats, lon: Floats, time_s: Floats) -> Floats:
    """Return a smooth, roughly normal value at each point, with mean 0 and deviation 1. The arrays have one length."""
    total = np.zeros(len(lat))
    for number, scale in enumerate(_SCALES):
        east = (lon - scale.east_deg_per_s * time_s) * (scale.around / 360)
        place = np.stack([east, lat * (scale.around / 360) + 0.37, time_s / scale.lifetime_s + 0.37])
        cell = np.floor(place)
        within = (place - cell)[:, np.newaxis]
        x, y, t = cell.astype(np.int64)[:, np.newaxis] + _CORNERS
        smooth = within * within * (3 - 2 * within)
        across, up, later = np.where(_CORNERS, smooth, 1 - smooth)
        for share in across * up * later * _uniform(len(_SCALES) * seed + number, x % scale.around, y, t):
            total += scale.weight * share
    return total


def _uniform(seed: int, *numbers: np.ndarray) -> Floats:
    """Hash whole numbers to a value from -1 to 1, with the mixing function of SplitMix64."""
    bits = np.full(numbers[0].shape, seed, np.uint64)
    for number in numbers:
        bits = (bits * np.uint64(0x9E3779B97F4A7C15)) ^ number.view(np.uint64)
        bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
        bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
        bits ^= bits >> np.uint64(31)
    return np.asarray((bits >> np.uint64(32)) / 2**31 - 1)
