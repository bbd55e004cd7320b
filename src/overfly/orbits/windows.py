"""Finds when satellites are visible from a point on the ground, for both access windows and passes.

A coarse test of distance, once a minute, picks out the few minutes that need a closer search. These are sampled every
5 s, skipping time in which the satellite is too far away, and the edges are found by bisection. A window lies inside
the true one, and one that is shorter than 5 s may be missed.
"""

import math
from typing import NamedTuple

import numpy as np

from overfly.orbits.earth import GroundPoint
from overfly.orbits.ephemeris import KNOT_S, TOP_SPEED_KM_S, Ephemeris, interpolate
from overfly.orbits.kernel import Floats, Ints, kernel

_SAMPLE_S = 5.0
_STRIDE_S = 3 * _SAMPLE_S
"""The sampling interval while a satellite is in view. None can leave view and come back within this time."""
_MARGIN_KM = 0.3
"""The margin for interpolation error, and for slightly different models of the Earth's rotation."""
_FLATTENING_SLACK_KM = 60.0


class Windows(NamedTuple):
    """Windows of visibility, as parallel arrays that are sorted by start."""

    satellite: Ints
    start_s: Floats
    end_s: Floats


class Sight(NamedTuple):
    """The angles within which a satellite and a ground point count as visible to each other."""

    min_elevation_deg: float
    max_off_nadir_deg: float = 180.0

    @property
    def cones(self) -> tuple[float, float]:
        return math.sin(math.radians(self.min_elevation_deg)), math.cos(math.radians(self.max_off_nadir_deg))


def screen(
    ephemeris: Ephemeris, point: GroundPoint, within_km: float, sight: Sight, start_s: float, end_s: float
) -> Ints:
    """Return rows of (satellite, ephemeris sample) at which the satellite is close enough that it may be visible.

    The test is coarse. It covers the minute around the sample, and every place within `within_km` of `point`.
    """
    first, last = (round((time_s - ephemeris.first_s) / KNOT_S) for time_s in (start_s, end_s))
    return _screen(ephemeris.km, ephemeris.top_km, point.km, float(within_km), *sight.cones, first, last)


def windows(
    ephemeris: Ephemeris, screened: Ints, point: GroundPoint, sight: Sight, start_s: float, end_s: float
) -> Windows:
    span_s = float(start_s), float(end_s)
    return Windows(*_windows(*ephemeris, screened, *point, *sight.cones, *span_s))


@kernel
def _farthest_km(top_km: float, point: Floats, sin_elevation: float, cos_off_nadir: float) -> float:
    """Return the greatest range at which a satellite `top_km` from the Earth's centre can be visible from `point`."""
    earth_km = math.sqrt(point[0] ** 2 + point[1] ** 2 + point[2] ** 2) - 5
    slant = math.sqrt(top_km**2 - earth_km**2 * (1 - sin_elevation**2)) - earth_km * sin_elevation
    chord2 = earth_km**2 - top_km**2 * (1 - cos_off_nadir**2)
    if cos_off_nadir > 0 and chord2 > 0:
        slant = min(slant, top_km * cos_off_nadir - math.sqrt(chord2))
    return slant + _FLATTENING_SLACK_KM


@kernel
def _screen(
    km: Floats,
    top_km: Floats,
    point: Floats,
    within_km: float,
    sin_elevation: float,
    cos_off_nadir: float,
    first: int,
    last: int,
) -> Ints:
    slack_km = within_km + TOP_SPEED_KM_S * KNOT_S / 2
    reach2 = np.empty(len(top_km))
    for s, top in enumerate(top_km):
        reach2[s] = (_farthest_km(top, point, sin_elevation, cos_off_nadir) + slack_km) ** 2
    x, y, z = point[0], point[1], point[2]
    found = []
    for k in range(first, last + 1):
        for s in range(len(top_km)):
            if (km[k, s, 0] - x) ** 2 + (km[k, s, 1] - y) ** 2 + (km[k, s, 2] - z) ** 2 <= reach2[s]:
                found.append((s, k))
    rows = np.empty((len(found), 2), np.int32)
    for i, (s, k) in enumerate(found):
        rows[i, 0], rows[i, 1] = s, k
    return rows


@kernel
def _windows(
    first_s: float,
    km: Floats,
    top_km: Floats,
    screened: Ints,
    point: Floats,
    up: Floats,
    sin_elevation: float,
    cos_off_nadir: float,
    start_s: float,
    end_s: float,
) -> tuple[Ints, Floats, Floats]:
    def in_sight(satellite: int, time_s: float) -> bool:
        x, y, z = interpolate(km, satellite, time_s - first_s)
        dx, dy, dz = x - point[0], y - point[1], z - point[2]
        slant = math.sqrt(dx * dx + dy * dy + dz * dz)
        below = (dx * x + dy * y + dz * z) / math.sqrt(x * x + y * y + z * z)
        above = dx * up[0] + dy * up[1] + dz * up[2]
        return bool(min(above - sin_elevation * slant, below - cos_off_nadir * slant) >= _MARGIN_KM)

    def range_km(satellite: int, time_s: float) -> float:
        x, y, z = interpolate(km, satellite, time_s - first_s)
        return math.sqrt((x - point[0]) ** 2 + (y - point[1]) ** 2 + (z - point[2]) ** 2)

    def edge_s(satellite: int, inside_s: float, outside_s: float) -> float:
        for _ in range(6):
            middle_s = (inside_s + outside_s) / 2
            if in_sight(satellite, middle_s):
                inside_s = middle_s
            else:
                outside_s = middle_s
        return inside_s

    found = []
    searched_s = np.full(km.shape[1], -np.inf)
    for i in range(len(screened)):
        s, knot_s = screened[i, 0], first_s + screened[i, 1] * KNOT_S
        time_s = max(knot_s - KNOT_S / 2, start_s, searched_s[s])
        farthest_km = _farthest_km(top_km[s], point, sin_elevation, cos_off_nadir)
        while time_s <= knot_s + KNOT_S / 2 and time_s < end_s:
            later_s = min((math.floor(time_s / _SAMPLE_S) + 1) * _SAMPLE_S, end_s)
            away_s = (range_km(s, time_s) - farthest_km) / TOP_SPEED_KM_S
            if away_s > 0:
                later_s = min((math.floor((time_s + away_s) / _SAMPLE_S) + 1) * _SAMPLE_S, end_s)
            elif in_sight(s, time_s):
                opens_s = edge_s(s, time_s, max(time_s - _SAMPLE_S, start_s))
                while later_s + _STRIDE_S < end_s and in_sight(s, later_s + _STRIDE_S):
                    time_s, later_s = later_s + _STRIDE_S, min(later_s + _STRIDE_S + _SAMPLE_S, end_s)
                while time_s < end_s and in_sight(s, later_s):
                    time_s, later_s = later_s, min(later_s + _SAMPLE_S, end_s)
                found.append((opens_s, edge_s(s, time_s, later_s), s))
            time_s = later_s
        searched_s[s] = time_s
    satellite, opens, closes = np.empty(len(found), np.int32), np.empty(len(found)), np.empty(len(found))
    for i, window in enumerate(found):
        opens[i], closes[i], satellite[i] = window
    order = np.argsort(opens, kind="mergesort")
    return satellite[order], opens[order], closes[order]
