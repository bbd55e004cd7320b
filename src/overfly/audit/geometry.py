"""Computes the world's geometry directly from SGP4: positions, view angles, elevations and the Sun's direction.

Nothing is shared with the code that plans. Vectors are Earth-fixed, in km, one to a row.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from datetime import UTC, datetime

import numpy as np
from numpy.typing import NDArray
from sgp4.api import WGS72, Satrec

from overfly.model.fleets.almanac import FIRST_VERSION, FleetVersion
from overfly.model.fleets.fleet import Elements, Fleet
from overfly.model.fleets.timeline import unpack

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]

SPHERE_KM = 6378.135
_WGS84_KM = 6378.137
_WGS84_E2 = (2 - 1 / 298.257223563) / 298.257223563
_J2000 = datetime(2000, 1, 1, 12, tzinfo=UTC)
_J2000_JD = 2451545.0
_SGP4_ZERO = datetime(1949, 12, 31, tzinfo=UTC)


class Orbits:
    def __init__(self, fleet: Fleet, versions: Sequence[FleetVersion] = ()) -> None:
        self._epoch_days = (fleet.epoch - _J2000).total_seconds() / 86400
        self._orbits = [[[(-math.inf, _propagator(elements))]] for elements in fleet.satellites]
        """For each satellite and each of its `changed_in`, its orbits with the time from which each holds."""
        self.changed_in = [[FIRST_VERSION] for _ in fleet.satellites]
        """The versions that have given each satellite an orbit."""
        for version in versions:
            for name, timeline in version.timelines().items():
                own = [orbit for orbit in self._orbits[fleet.index[name]][-1] if orbit[0] < version.from_s]
                own += [(one.from_s, _propagator(unpack(name, one.orbit))) for one in timeline]
                self._orbits[fleet.index[name]].append(own)
                self.changed_in[fleet.index[name]].append(version.number)

    def positions(self, satellite: Ints, time_s: Floats, version: float = math.inf) -> Floats:
        """Return the position of each `satellite[i]` at `time_s[i]`, by the versions up to this one.

        It is NaN if SGP4 fails, as after re-entry.
        """
        days = self._epoch_days + time_s / 86400
        teme = np.empty((len(days), 3))
        order = np.argsort(satellite, kind="stable")
        for rows in np.split(order, np.flatnonzero(np.diff(satellite[order])) + 1):
            if len(rows):
                latest = bisect_right(self.changed_in[number := satellite[rows[0]]], version) - 1
                from_s, propagators = zip(*self._orbits[number][latest], strict=True)
                holding = np.searchsorted(from_s, time_s[rows], "right") - 1
                for which in np.unique(holding):
                    some = rows[holding == which]
                    _, teme[some], _ = propagators[which].sgp4_array(
                        np.full(len(some), _J2000_JD), days[some]
                    )
        return _earth_fixed(teme, days)

    def inertial(self, vectors: Floats, time_s: Floats) -> Floats:
        """Return Earth-fixed `vectors`, each of the time `time_s[i]`, in TEME."""
        return _turned(vectors, -_gmst_rad(self._epoch_days + time_s / 86400))

    def sun(self, time_s: Floats) -> Floats:
        """Return the Sun's direction, by the Astronomical Almanac's short formula, which is good to 0.01 degrees."""
        days = self._epoch_days + time_s / 86400
        anomaly = np.radians(357.528 + 0.9856003 * days)
        centre_deg = 1.915 * np.sin(anomaly) + 0.020 * np.sin(2 * anomaly)
        longitude = np.radians(280.460 + 0.9856474 * days + centre_deg)
        tilt = np.radians(23.439 - 4e-7 * days)
        along = np.sin(longitude)
        of_date = np.column_stack([np.cos(longitude), np.cos(tilt) * along, np.sin(tilt) * along])
        return _earth_fixed(of_date, days)


def ground_points(lat_deg: Floats, lon_deg: Floats) -> tuple[Floats, Floats]:
    """Return the positions of these coordinates on the WGS84 ellipsoid, and the local vertical at each."""
    lat, lon = np.radians(lat_deg), np.radians(lon_deg)
    up = np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    normal_km = _WGS84_KM / np.sqrt(1 - _WGS84_E2 * np.sin(lat) ** 2)
    return up * normal_km[:, None] * [1, 1, 1 - _WGS84_E2], up


def angle_deg(a: Floats, b: Floats) -> Floats:
    cosine = _dot(a, b) / np.sqrt(_dot(a, a) * _dot(b, b))
    angle: Floats = np.degrees(np.arccos(np.clip(cosine, -1, 1)))
    return angle


def distance_km(a: Floats, b: Floats) -> Floats:
    return np.sqrt(_dot(a - b, a - b))


def grazing_km(a: Floats, b: Floats) -> Floats:
    """Return the lowest altitude, over a spherical Earth, of the line of sight between positions `a` and `b`."""
    line = b - a
    nearest = np.clip(-_dot(a, line) / np.maximum(_dot(line, line), 1e-12), 0, 1)
    return distance_km(a, -nearest[:, None] * line) - SPHERE_KM


def samples(start_s: Floats, end_s: Floats, step_s: float) -> tuple[Ints, Floats, Ints]:
    """Sample each interval from `start_s[i]` to `end_s[i]` at most `step_s` apart, including both ends.

    Returns three arrays: each sample's interval index, each sample's time, and the index of each interval's first
    sample.
    """
    counts = np.ceil((end_s - start_s) / step_s).astype(np.int64).clip(1) + 1
    first = np.cumsum(counts) - counts
    span = np.repeat(np.arange(len(counts)), counts)
    share = (np.arange(len(span)) - first[span]) / (counts[span] - 1)
    return span, start_s[span] + share * (end_s - start_s)[span], first


def _dot(a: Floats, b: Floats) -> Floats:
    products: Floats = np.einsum("ij,ij->i", a, b)
    return products


def _earth_fixed(teme: Floats, days: Floats) -> Floats:
    return _turned(teme, _gmst_rad(days))


def _gmst_rad(days: Floats) -> Floats:
    return np.radians((280.46061837 + 360.98564736629 * days + 0.000387933 * (days / 36525) ** 2) % 360)


def _turned(vectors: Floats, angle_rad: Floats) -> Floats:
    cos, sin = np.cos(angle_rad), np.sin(angle_rad)
    x, y, z = vectors.T
    return np.column_stack([cos * x + sin * y, cos * y - sin * x, z])


def _propagator(elements: Elements) -> Satrec:
    satrec = Satrec()
    satrec.sgp4init(
        WGS72,
        "i",
        0,
        (elements.epoch - _SGP4_ZERO).total_seconds() / 86400,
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
