"""A map of where jobs have been asking for processor time in the last hours, and how long those jobs take.

The ledger adds each job once, when it first sees the job's plan. Sums are whole numbers, kept for each half hour, so
replicas agree whatever the order of the jobs. A new leader starts from the jobs that are still under way.
"""

import math

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Demand
from overfly.orbits.kernel import checked_kernel, inlined_kernel

CELL_DEG = 1.5
ROWS, COLUMNS = int(180 / CELL_DEG), int(360 / CELL_DEG)
_PERIOD_S, _PERIODS = 1800, 8
_REMEMBERED_JOBS = 50_000
"""A job's reservations are entered more than once, so the map remembers this many of the jobs that it has counted."""
_EARTH_KM, _GM_KM3_S2 = 6378.135, 398_600.8
_SWATH_DEG = (1.5, 12.0)


class DemandMap:
    """The processor time that recent jobs asked for, by cell of latitude and longitude."""

    def __init__(self, fleet: Fleet) -> None:
        self.swath_deg = _swath_deg(fleet)
        """About how far from its ground track a satellite can capture. Each job counts in all cells this near."""
        self._half_life_s = fleet.policy.prices.half_life_s
        self._counted: dict[str, None] = {}
        self._starts_s = np.full(_PERIODS, -math.inf)
        self._work_s = np.zeros((_PERIODS, ROWS * COLUMNS), np.float32)
        self._urgent_queued = np.zeros_like(self._work_s)
        self._jobs, self._latencies_s = np.zeros((2, _PERIODS))

    def add(self, job: str, demand: Demand) -> None:
        """Count the demand of `job`, unless it has been counted already or is too old to matter."""
        period, start_s = demand.at_s // _PERIOD_S % _PERIODS, demand.at_s // _PERIOD_S * _PERIOD_S
        if job in self._counted or start_s < self._starts_s[period]:
            return
        self._counted[job] = None
        if len(self._counted) > _REMEMBERED_JOBS:
            del self._counted[next(iter(self._counted))]
        if start_s > self._starts_s[period]:
            self._starts_s[period] = start_s
            self._work_s[period] = self._jobs[period] = self._latencies_s[period] = 0
            self._urgent_queued[period] = 0
        add_around(self._work_s[period], demand.lat, demand.lon, self.swath_deg, demand.work_s)
        if demand.is_urgent_and_queued:
            add_around(self._urgent_queued[period], demand.lat, demand.lon, self.swath_deg, 1)
        self._jobs[period] += 1
        self._latencies_s[period] += demand.latency_s

    def rates(self, now_s: float) -> NDArray[np.float32]:
        """Return, for each cell, the seconds of processor time that are asked for near it in each second."""
        weights = self._weights(now_s)
        observed_s = (weights * np.clip(now_s - self._starts_s, 0, _PERIOD_S)).sum() + _PERIOD_S / 3
        return np.asarray((self._work_s * (weights / observed_s).astype(np.float32)[:, None]).sum(axis=0))

    def latency_s(self, now_s: float, at_first_s: float) -> float:
        """Return the mean latency of recent first plans. It is `at_first_s` while there have been none."""
        weights = self._weights(now_s)
        return float(
            ((weights * self._latencies_s).sum() + 5 * at_first_s) / ((weights * self._jobs).sum() + 5)
        )

    def has_urgent_queue(self, now_s: float, lat: float, lon: float) -> bool:
        """Return whether an urgent job near this place has had to wait long for cameras, in about the last hour."""
        return bool(self._urgent_queued[self._starts_s > now_s - 3 * _PERIOD_S, cell_of(lat, lon)].any())

    def _weights(self, now_s: float) -> NDArray[np.float64]:
        return np.asarray(np.exp2(np.minimum(self._starts_s + _PERIOD_S - now_s, 0) / self._half_life_s))


@inlined_kernel
def cell_of(lat: float, lon: float) -> int:
    return min(int((lat + 90) / CELL_DEG), ROWS - 1) * COLUMNS + int((lon + 180) / CELL_DEG) % COLUMNS


@checked_kernel
def add_around(cells: NDArray[np.float32], lat: float, lon: float, radius_deg: float, amount: int) -> None:
    """Add `amount` to each of `cells` whose centre is within `radius_deg` of a point."""
    y, x, radius = (lat + 90) / CELL_DEG - 0.5, (lon + 180) / CELL_DEG - 0.5, radius_deg / CELL_DEG
    narrowing = max(math.cos(math.radians(lat)), 2.1 * radius / COLUMNS)
    for row in range(max(0, math.ceil(y - radius)), min(ROWS - 1, math.floor(y + radius)) + 1):
        across = math.sqrt(max(0.0, radius**2 - (row - y) ** 2)) / narrowing
        for column in range(math.ceil(x - across), math.floor(x + across) + 1):
            cells[row * COLUMNS + column % COLUMNS] += amount


def _swath_deg(fleet: Fleet) -> float:
    """Return about how far from its ground track the fleet's median satellite can capture, in degrees of arc."""
    rad_per_s = np.median([s.mean_motion_rev_per_day for s in fleet.satellites]) * math.tau / 86_400
    altitude_km = (_GM_KM3_S2 / rad_per_s**2) ** (1 / 3) - _EARTH_KM
    angles_deg = [
        camera.max_off_nadir_deg for camera, satellites in fleet.cameras.items() for _ in satellites
    ]
    reach_km = altitude_km * math.tan(math.radians(min(np.median(angles_deg), 70)))
    return float(np.clip(math.degrees(1.05 * reach_km / _EARTH_KM), *_SWATH_DEG))
