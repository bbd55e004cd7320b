"""Earth-fixed positions of satellites: SGP4 once a minute, and cubic interpolation between, good to metres.

Where SGP4 fails, as it does for a satellite that has decayed, the position is NaN. Every geometric test is written
so that NaN fails it, so such a satellite has no access windows and no contacts.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from sgp4.api import WGS72, Satrec, SatrecArray

from overfly.model.almanac import Almanac
from overfly.model.fleet import Elements, Fleet
from overfly.orbits.earth import J2000_JD, days_since_j2000, earth_fixed, gmst_rad
from overfly.orbits.kernel import Floats, kernel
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


class Propagator:
    def __init__(self, fleet: Fleet, satellites: Sequence[Elements], almanac: Almanac | None = None) -> None:
        """With an `almanac`, a satellite jumps to each new orbit as its version begins."""
        self._epoch_days = days_since_j2000(fleet.epoch)
        self._satellites, self._almanac = satellites, almanac or Almanac()
        self._orbits: LruCache[int, SatrecArray] = LruCache(2)

    def positions_km(self, times_s: Floats) -> Floats:
        """Return the positions at some times, which must be in order, indexed by time, satellite and axis."""
        cuts = np.searchsorted(times_s, [version.from_s for version in self._almanac.versions])
        return np.concatenate([self._in_one_version(part) for part in np.split(times_s, cuts) if len(part)])

    def _in_one_version(self, times_s: Floats) -> Floats:
        elements = (self._almanac.elements_at(first, times_s[0]) for first in self._satellites)
        orbits = self._orbits.get(
            self._almanac.digest_at(times_s[0]), lambda _: SatrecArray(list(map(_satrec, elements)))
        )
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
