"""The model of the Earth: its rotation by sidereal time (GMST), ground points on WGS84, and the Sun's elevation."""

import math
from datetime import UTC, datetime
from typing import NamedTuple, TypeVar

import numpy as np
from numba.extending import register_jitable

from overfly.orbits.kernel import Floats

J2000_JD = 2451545.0
_WGS84_RADIUS_KM = 6378.137
_WGS84_ECCENTRICITY_2 = 6.69437999014e-3
_SUN_MARGIN_DEG = 0.03
"""The Astronomical Almanac's low-precision formula for the Sun is good to about 0.01 degrees."""

_Days = TypeVar("_Days", float, Floats)


class GroundPoint(NamedTuple):
    km: Floats
    up: Floats


def ground_point(lat: float, lon: float) -> GroundPoint:
    phi, lam = math.radians(lat), math.radians(lon)
    x, y, z = math.cos(phi) * math.cos(lam), math.cos(phi) * math.sin(lam), math.sin(phi)
    return GroundPoint(np.array(surface_km(lat, lon)), np.array((x, y, z)))


@register_jitable  # type: ignore[untyped-decorator]
def surface_km(lat: float, lon: float) -> tuple[float, float, float]:
    """Return the position of a point on the ground. Compiled code may call this too."""
    phi, lam = math.radians(lat), math.radians(lon)
    x, y, z = math.cos(phi) * math.cos(lam), math.cos(phi) * math.sin(lam), math.sin(phi)
    normal_km = _WGS84_RADIUS_KM / math.sqrt(1 - _WGS84_ECCENTRICITY_2 * z * z)
    return normal_km * x, normal_km * y, normal_km * (1 - _WGS84_ECCENTRICITY_2) * z


def days_since_j2000(time: datetime) -> float:
    return (time - datetime(2000, 1, 1, 12, tzinfo=UTC)).total_seconds() / 86400


def gmst_rad(days: _Days) -> _Days:
    """Return Greenwich mean sidereal time by the IAU 1982 formula, as SGP4 does. UTC stands in for UT1."""
    centuries = days / 36525
    seconds = 67310.54841 + (8640184.812866 + (0.093104 - 6.2e-6 * centuries) * centuries) * centuries
    return (days % 1 + seconds / 86400) % 1 * math.tau


def earth_fixed(teme: Floats, days: Floats, *, backwards: bool = False) -> Floats:
    """Turn vectors, indexed by time, satellite and axis, from TEME to the Earth's frame, or `backwards`."""
    x, y, z = np.moveaxis(teme, -1, 0)
    turn = gmst_rad(days)[:, None]
    cos, sin = np.cos(turn), np.sin(-turn if backwards else turn)
    return np.ascontiguousarray(np.stack([cos * x + sin * y, cos * y - sin * x, z], axis=-1))


def sun_direction(days: Floats) -> tuple[Floats, Floats, Floats]:
    """Return the three Earth-fixed components of the unit vector towards the Sun, at each time."""
    anomaly = np.radians(357.529 + 0.98560028 * days)
    longitude = np.radians(280.459 + 0.98564736 * days + 1.915 * np.sin(anomaly) + 0.02 * np.sin(2 * anomaly))
    tilt = np.radians(23.439 - 3.6e-7 * days)
    x, y, z = np.cos(longitude), np.cos(tilt) * np.sin(longitude), np.sin(tilt) * np.sin(longitude)
    turn = gmst_rad(days)
    cos, sin = np.cos(turn), np.sin(turn)
    return cos * x + sin * y, cos * y - sin * x, z


def sun_elevation_deg(up: Floats, days: Floats) -> Floats:
    x, y, z = sun_direction(days)
    sine = up[0] * x + up[1] * y + up[2] * z
    return np.asarray(np.degrees(np.arcsin(np.clip(sine, -1, 1))))


def daylight(up: Floats, epoch: datetime, start_s: float, end_s: float, min_deg: float) -> Floats:
    """Return rows of (start_s, end_s) in which the Sun is at least `min_deg` high at the place whose zenith is `up`."""
    times_s = np.arange(start_s // 60, end_s // 60 + 2) * 60.0
    spare = sun_elevation_deg(up, days_since_j2000(epoch) + times_s / 86400) - min_deg - _SUN_MARGIN_DEG
    lit = spare >= 0
    before = np.flatnonzero(lit[1:] != lit[:-1])
    crossings_s = times_s[before] + 60 * spare[before] / (spare[before] - spare[before + 1])
    return np.concatenate([times_s[:1][lit[:1]], crossings_s, times_s[-1:][lit[-1:]]]).reshape(-1, 2)


def first_lit_noon_s(
    up: Floats, epoch: datetime, start_s: float, end_s: float, min_deg: float
) -> float | None:
    """Return a time of `daylight` on the first day that has any. The Sun is highest within 17 minutes of mean noon."""
    epoch_days = days_since_j2000(epoch)  # J2000 is a noon at Greenwich.
    days = np.arange(np.floor(epoch_days + start_s / 86400), epoch_days + end_s / 86400 + 2)
    noons_s = (days - np.arctan2(up[1], up[0]) / (2 * np.pi) - epoch_days) * 86400
    times_s = np.add.outer(noons_s // 60, np.arange(-18, 19)).ravel() * 60.0
    times_s = times_s[times_s >= start_s]
    lit_s = times_s[sun_elevation_deg(up, epoch_days + times_s / 86400) >= min_deg + _SUN_MARGIN_DEG]
    return float(lit_s[0]) if len(lit_s) else None
