"""Fits SGP4 elements to a satellite's states, in the least-squares sense."""

import math
from bisect import bisect_left
from collections.abc import Iterator
from datetime import datetime, timedelta
from functools import cache
from typing import NamedTuple

import numpy as np

from overfly.model.fleets.fleet import Elements, Fleet
from overfly.orbits.earth import days_since_j2000, earth_fixed
from overfly.orbits.ephemeris import Propagator
from overfly.orbits.kernel import Floats

WORST_KM = 5
SHORTEST_S, FEWEST_STATES = 3600, 8
"""The least that one set of elements is fitted to, where there is more."""
_AIM_KM = 2
"""Where several sets are needed, each reaches only as far as it stays this near, and so not far across a burn."""
_MOST_SAMPLES = 300
_FIRST_STAGE_S = 86_400
_ROUNDS, _HALVINGS = 20, 8
_STEP = 1e-5
_DRAG_KM = 300
"""The miss that a drag term of 1 counts for. It holds the term near 0 on an arc that is too short to determine it."""
_MU_KM3_S2 = 398_600.8


class Fit(NamedTuple):
    from_s: float
    elements: Elements
    worst_km: float
    """How far the elements miss the states that they stand for. It is infinite if those are no orbit."""


def fits_from_the_end(fleet: Fleet, name: str, times_s: Floats, teme: Floats) -> Iterator[Fit]:
    """Yield fits that between them stand for all the states, the latest first.

    One is enough unless there is a burn, or drag varies over days. The latest holds beyond the states, so it gets as
    many of them as it can follow.
    """

    @cache
    def fit(first: int, last: int) -> Fit:
        return _fit(fleet, name, times_s[first : last + 1], teme[first : last + 1])

    def first_of(last: int) -> int:
        hour_before = int(np.searchsorted(times_s, times_s[last] - SHORTEST_S, "right")) - 1
        first = max(min(hour_before, last + 1 - FEWEST_STATES), 0)
        while first and fit(first, last).worst_km <= _AIM_KM:
            if fit(further := max(2 * first - last, 0), last).worst_km > _AIM_KM:
                return bisect_left(range(first), 1, further, key=lambda it: fit(it, last).worst_km <= _AIM_KM)
            first = further
        return first

    if (whole := fit(0, last := len(times_s) - 1)).worst_km <= WORST_KM or not last:
        yield whole
        return
    while last:
        yield fit(first := first_of(last), last)
        last = first


def _fit(fleet: Fleet, name: str, times_s: Floats, teme: Floats) -> Fit:
    """Improve the osculating elements by Gauss and Newton's method, in a form for round and equatorial orbits."""
    epoch = fleet.epoch + timedelta(seconds=float(times_s[0]))
    wanted_km = earth_fixed(teme[:, :1], days_since_j2000(fleet.epoch) + times_s / 86400)

    def misses_km(tried: Floats, rows: slice) -> Floats:
        km = Propagator(fleet, [_elements(name, epoch, one) for one in tried]).positions_km(times_s[rows])
        return np.asarray(km - wanted_km[rows]).transpose(1, 0, 2)

    def residuals(tried: Floats, rows: slice) -> Floats:
        return np.column_stack((misses_km(tried, rows).reshape(len(tried), -1), _DRAG_KM * tried[:, -1]))

    values = _osculating(*teme[0])
    # Over many days the first guess drifts too far to be improved, so it is improved on the first day before.
    for count in sorted({int(np.searchsorted(times_s, times_s[0] + _FIRST_STAGE_S)), len(times_s)}):
        rows = slice(0, count, count // _MOST_SAMPLES + 1)
        for _ in range(_ROUNDS):
            if not np.isfinite(near := residuals(values + _STEP * np.eye(8, 7, -1), rows)).all():
                break
            step = np.linalg.lstsq((near[1:] - near[0]).T / _STEP, -near[0], rcond=1e-7)[0]
            tried = values + step * 0.5 ** np.arange(_HALVINGS)[:, None]
            costs = np.nan_to_num(np.linalg.norm(residuals(tried, rows), axis=1), nan=math.inf)
            if costs.min() > 0.9999 * np.linalg.norm(near[0]):
                break
            values = tried[costs.argmin()]
    worst_km = float(np.linalg.norm(misses_km(values[None], slice(None)), axis=-1).max())
    return Fit(
        float(times_s[0]), _elements(name, epoch, values), math.inf if math.isnan(worst_km) else worst_km
    )


def _elements(name: str, epoch: datetime, values: Floats) -> Elements:
    i_cos, i_sin, longitude, rev_per_day, e_cos, e_sin, bstar = values.tolist()
    node, perigee = math.atan2(i_sin, i_cos), math.atan2(e_sin, e_cos)
    node_deg, anomaly_deg, perigee_deg = (
        math.degrees(a) % 360 for a in (node, longitude - perigee, perigee - node)
    )
    shape = rev_per_day, math.hypot(e_cos, e_sin), perigee_deg, bstar
    return Elements(
        name, epoch, min(math.degrees(math.hypot(i_cos, i_sin)), 180), node_deg, anomaly_deg, *shape
    )


@np.errstate(all="ignore")
def _osculating(km: Floats, km_s: Floats) -> Floats:
    normal = np.cross(km, km_s)
    towards_perigee = np.cross(km_s, normal) / _MU_KM3_S2 - km / np.linalg.norm(km)
    normal = normal / np.linalg.norm(normal)
    node = np.arctan2(normal[0], -normal[1])
    first_axis = np.array((np.cos(node), np.sin(node), 0))
    axes = np.array((first_axis, np.cross(normal, first_axis)))
    rev_per_day = (
        np.sqrt(_MU_KM3_S2 * (2 / np.linalg.norm(km) - km_s @ km_s / _MU_KM3_S2) ** 3) * 86400 / math.tau
    )
    (e_cos, e_sin), latitude = axes @ towards_perigee, np.arctan2(*(axes @ km)[::-1])
    longitude = latitude - 2 * (e_cos * np.sin(latitude) - e_sin * np.cos(latitude))
    tilt, shape = np.exp(1j * node) * np.array((np.arccos(normal[2].clip(-1, 1)), complex(e_cos, e_sin)))
    return np.array((tilt.real, tilt.imag, node + longitude, rev_per_day, shape.real, shape.imag, 0))
