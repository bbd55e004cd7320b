"""Earth-fixed positions of satellites: SGP4 once a minute, and cubic interpolation between, good to metres.

Where SGP4 fails, as it does for a satellite that has decayed, the position is NaN. Every geometric test is written
so that NaN fails it, so such a satellite has no access windows and no contacts.
"""

import math
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from sgp4.api import WGS72, Satrec, SatrecArray

from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Elements, Fleet
from overfly.model.fleets.timeline import Timeline, since, unpack
from overfly.orbits.earth import J2000_JD, days_since_j2000, earth_fixed, gmst_rad
from overfly.orbits.kernel import Floats, Ints, kernel
from overfly.orbits.lru import LruCache

KNOT_S = 60
TOP_SPEED_KM_S = 11.0
"""An upper bound on orbital speed. It detects decayed satellites for which SGP4 gives nonsense without an error."""

_SGP4_ORIGIN_JD = 2433281.5


class Ephemeris(NamedTuple):
    first_s: float
    km: Floats
    """The positions, indexed by knot, satellite and axis. Knots are sample times, `KNOT_S` apart from `first_s`."""
    top_km: Floats
    """Each satellite's greatest distance from the Earth's centre."""


class Layer(NamedTuple):
    """One orbit each of some satellites, with the time in which it holds."""

    satellites: Ints
    orbits: tuple[Elements, ...]
    from_s: Floats
    until_s: Floats


def layers_from(satellites: Sequence[Elements], almanac: Almanac, from_s: float) -> list[Layer]:
    """Return every satellite's orbit at `from_s`, then the next orbit of each that has one, and so on.

    So work on all orbits takes as many rounds as one satellite has orbits, however many times the fleet changes.
    """
    rows: dict[int, list[tuple[int, Elements, float, float]]] = {}
    for index, first in enumerate(satellites):
        timeline = almanac.timeline(first, from_s)
        ends_s = (*(segment.from_s for segment in timeline[1:]), math.inf)
        for depth, (segment, end_s) in enumerate(zip(timeline, ends_s, strict=True)):
            rows.setdefault(depth, []).append(
                (index, unpack(first.name, segment.orbit), segment.from_s, end_s)
            )
    columns = (zip(*some, strict=True) for some in rows.values())
    return [
        Layer(np.array(which, np.int32), orbits, np.array(a_s), np.array(b_s))
        for which, orbits, a_s, b_s in columns
    ]


class Propagator:
    def __init__(self, fleet: Fleet, satellites: Sequence[Elements], almanac: Almanac | None = None) -> None:
        """With an `almanac`, a satellite jumps to each new orbit as that begins."""
        self._epoch_days = days_since_j2000(fleet.epoch)
        self._satellites, self._almanac = satellites, almanac or Almanac()
        self._layers: LruCache[tuple[int, float], list[tuple[Layer, SatrecArray]]] = LruCache(2)

    def positions_km(self, times_s: Floats) -> Floats:
        """Return the positions at some times, which must be in order, indexed by time, satellite and axis."""
        if not self._almanac.versions:
            return self._positions_km(self._first_orbits, times_s)
        km = np.empty((len(times_s), len(self._satellites), 3))
        for layer, orbits in self._layers.get(
            (self._almanac.digest, times_s[0] // 3600 * 3600), self._layers_at
        ):
            some = slice(*np.searchsorted(times_s, (layer.from_s.min(), layer.until_s.max())))
            if len(at_s := times_s[some, None]):
                time, row = np.nonzero((layer.from_s <= at_s) & (at_s < layer.until_s))
                km[some][time, layer.satellites[row]] = self._positions_km(orbits, times_s[some])[time, row]
        return km

    @cached_property
    def _first_orbits(self) -> SatrecArray:
        return SatrecArray(list(map(_satrec, self._satellites)))

    def _layers_at(self, key: tuple[int, float]) -> list[tuple[Layer, SatrecArray]]:
        layers = layers_from(self._satellites, self._almanac, key[1])
        return [(layer, SatrecArray(list(map(_satrec, layer.orbits)))) for layer in layers]

    def _positions_km(self, orbits: SatrecArray, times_s: Floats) -> Floats:
        days = self._epoch_days + times_s / 86400
        errors, teme_km, _ = orbits.sgp4(np.full_like(days, J2000_JD), days)
        teme_km[errors != 0] = np.nan
        return earth_fixed(teme_km.swapaxes(0, 1), days)

    def ephemeris(self, start_s: float, end_s: float) -> Ephemeris:
        """Return positions from `start_s` to `end_s`, with the extra samples at each end that interpolation needs."""
        times_s = np.arange(start_s // KNOT_S - 2, end_s // KNOT_S + 5) * float(KNOT_S)
        km = self.positions_km(times_s)
        too_fast = np.linalg.norm(km[1:] - km[:-1], axis=-1) > TOP_SPEED_KM_S * KNOT_S
        km = km[:-1]
        km[too_fast] = np.nan
        return Ephemeris(float(times_s[0]), km, np.fmax.reduce(np.linalg.norm(km, axis=-1), axis=0))


class Orbit:
    """Propagates one satellite to one time, which is several times quicker than `Propagator` for that case."""

    def __init__(self, fleet: Fleet, elements: Elements) -> None:
        self._epoch_days = days_since_j2000(fleet.epoch)
        self._satrec = _satrec(elements)

    def position_km(self, time_s: float) -> Floats:
        days = self._epoch_days + time_s / 86400
        error, (x, y, z), _ = self._satrec.sgp4(J2000_JD, days)
        turn = gmst_rad(days)
        cos, sin = math.cos(turn), math.sin(turn)
        return np.full(3, np.nan) if error else np.array((cos * x + sin * y, cos * y - sin * x, z))


def part_by(fleet: Fleet, one: Timeline, other: Timeline, until_s: float, limit_km: float) -> bool:
    """Return whether two timelines of one satellite get further apart than a limit before `until_s`."""
    starts_s = {segment.from_s for segment in (*one, *other) if one[0].from_s <= segment.from_s < until_s}
    for time_s in starts_s.union(np.arange(until_s, one[0].from_s, -2400).tolist()):
        orbits = {since(timeline, time_s)[0].orbit for timeline in (one, other)}
        places_km = (Orbit(fleet, unpack("", orbit)).position_km(time_s) for orbit in orbits)
        if len(orbits) > 1 and not math.dist(*places_km) <= limit_km:
            return True
    return False


def _satrec(elements: Elements) -> Satrec:
    satrec = Satrec()
    satrec.sgp4init(
        WGS72,
        "i",
        0,
        days_since_j2000(elements.epoch) + (J2000_JD - _SGP4_ORIGIN_JD),
        elements.bstar,
        0.0,
        0.0,
        elements.eccentricity,
        math.radians(elements.arg_perigee_deg),
        math.radians(elements.inclination_deg),
        math.radians(elements.mean_anomaly_deg),
        elements.mean_motion_rev_per_day * math.tau / 1440,
        math.radians(elements.raan_deg),
    )
    return satrec


@kernel
def interpolate(km: Floats, satellite: int, since_first_s: float) -> tuple[float, float, float]:
    k = int(since_first_s / KNOT_S)
    u = since_first_s / KNOT_S - k
    a, b = -u * (u - 1) * (u - 2) / 6, (u + 1) * (u - 1) * (u - 2) / 2
    c, d = -(u + 1) * u * (u - 2) / 2, (u + 1) * u * (u - 1) / 6
    s = satellite
    return (
        a * km[k - 1, s, 0] + b * km[k, s, 0] + c * km[k + 1, s, 0] + d * km[k + 2, s, 0],
        a * km[k - 1, s, 1] + b * km[k, s, 1] + c * km[k + 1, s, 1] + d * km[k + 2, s, 1],
        a * km[k - 1, s, 2] + b * km[k, s, 2] + c * km[k + 1, s, 2] + d * km[k + 2, s, 2],
    )


@kernel
def tracks_km(km: Floats, since_first_s: float, step_s: float, steps: int) -> Floats:
    """Return interpolated positions at equal steps, indexed by satellite, step and axis."""
    tracks = np.empty((km.shape[1], steps, 3))
    for satellite in range(km.shape[1]):
        for step in range(steps):
            x, y, z = interpolate(km, satellite, since_first_s + step * step_s)
            tracks[satellite, step, 0], tracks[satellite, step, 1], tracks[satellite, step, 2] = x, y, z
    return tracks
