"""What processor time and link time are worth to jobs that have not been submitted yet.

Link time has one price for the whole fleet, which follows the crosslinks' backlog. Processor time has a forecast for
each satellite.

Demand for images of a place lasts for hours, so the camera time reserved over a place predicts how much processing
work a satellite will pick up there. The price of a second of processor time is the load that the satellite is
expected to have then, from the places that it crosses between now and then. So time after crossing an empty ocean is
free, and so is time that is too soon for any later job to use.

Prices follow from the ledger and the orbits alone, so all replicas agree on them.
"""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.model.policy import CostPolicy, PricePolicy
from overfly.orbits.ephemeris import KNOT_S
from overfly.orbits.lru import LruCache
from overfly.orbits.sky import Sky
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, BINS, Ints

Places = NDArray[np.int32]
"""The place below each satellite, indexed by time bin and satellite. A place is a cell of a 3D grid around the Earth.
"""

_PLACES_ACROSS = 21
"""The number of cubes across the Earth, which makes each about 600 km wide."""
_CHUNK_BINS = 64
_EARLY_BINS = 2
"""Prices rise this many time bins before a satellite reaches a busy place, as a step begun then may still be running.
"""


def congestion(backlog_s: float, policy: CostPolicy) -> float:
    """Return a number from 0, while the crosslinks have time to spare, to 1, when their time has its highest price."""
    return float(np.interp(backlog_s, policy.backlogs_s, (0, 1)))


def link_price(backlog_s: float, policy: CostPolicy) -> float:
    """Return the cost of one second of link time at this backlog, in seconds of latency."""
    return policy.airtime + congestion(backlog_s, policy) * (policy.congested_airtime - policy.airtime)


class Prices(NamedTuple):
    """A forecast of each satellite's processor load, which is its price.

    Entries are computed only when they are needed.
    """

    first_bin: int
    backlog_s: int
    notice_s: int
    demand: NDArray[np.float64]
    """For each place, the processor load that a satellite is expected to pick up by flying over it."""
    places: Places
    load: NDArray[np.float32]
    """The expected processor load, indexed by satellite and time bin. The last bin stands for all later ones."""
    known: Ints
    """For each satellite, how many time bins of `load` have been computed."""


class PriceForecaster:
    def __init__(self, sky: Sky, ledger: Ledger, policy: PricePolicy) -> None:
        self._sky, self._ledger, self._policy = sky, ledger, policy
        self._chunks: LruCache[int, Places] = LruCache(8)
        self._tracks: LruCache[int, tuple[Places, Ints]] = LruCache(2)

    def prices(self, now_s: float) -> Prices:
        ledger, policy, now = self._ledger, self._policy, int(now_s // BIN_S)
        first = max(0, now - policy.past_s // BIN_S)
        places, visits = self._tracks.get(now, self._track)
        bins = np.arange(first, now + policy.ahead_s // BIN_S) % BINS
        cameras_s = _by_place(ledger.camera_s[bins], places)
        processors_s = ledger.processor_s[bins].sum(axis=1, dtype=np.int32).sum()
        demand = cameras_s * (processors_s / max(1, cameras_s.sum()) / BIN_S) / visits
        ahead = places[now - first + _EARLY_BINS :]
        load, known = np.empty(ahead.T.shape, np.float32), np.zeros(len(ahead.T), np.int64)
        return Prices(now, policy.backlog_s, policy.notice_s, demand, ahead, load, known)

    def _track(self, now: int) -> tuple[Places, Ints]:
        """Return the place under each satellite in every bin of the forecast, and how often each place is visited."""
        policy = self._policy
        first, last = max(0, now - policy.past_s // BIN_S), now + policy.horizon_s // BIN_S
        chunks = range(first // _CHUNK_BINS, last // _CHUNK_BINS + 1)
        places = np.concatenate([self._chunks.get(chunk, self._locate) for chunk in chunks])
        places = places[first % _CHUNK_BINS :][: last - first]
        visited = places[: now + policy.ahead_s // BIN_S - first].ravel()
        return places, np.bincount(visited, minlength=_PLACES_ACROSS**3) + policy.idle_visits

    def _locate(self, chunk: int) -> Places:
        times_s = (chunk * _CHUNK_BINS + np.arange(_CHUNK_BINS) + 0.5) * BIN_S
        ephemeris = self._sky.ephemeris(times_s[0], times_s[-1])
        km = ephemeris.km[np.rint((times_s - ephemeris.first_s) / KNOT_S).astype(np.int64)]
        # A decayed satellite has no position. Put it at the Earth's centre, where there is no demand.
        up = np.nan_to_num(km / np.linalg.norm(km, axis=-1, keepdims=True))
        cubes = np.minimum((up + 1) / 2 * _PLACES_ACROSS, _PLACES_ACROSS - 1).astype(np.int32)
        return np.asarray(cubes @ _PLACES_ACROSS ** np.arange(3), np.int32)


@njit(cache=True, inline="always")
def cost_s(prices: Prices, satellite: int, start_s: int, end_s: int) -> float:
    """Return the cost of using the satellite's processor from `start_s` to `end_s`, at the price of the midpoint."""
    middle = (start_s + end_s) // 2 // BIN_S - prices.first_bin
    at = min(max(middle, 0), len(prices.places) - 1)
    if prices.known[satellite] <= at:
        _forecast_load(prices, satellite, at)
    return float(prices.load[satellite, at]) * (end_s - start_s)


@njit(cache=True)
def _forecast_load(prices: Prices, satellite: int, last: int) -> None:
    """Compute the satellite's load up to time bin `last`, as a moving average of the demand at the places below it."""
    load, places, fading = prices.load[satellite], prices.places[:, satellite], BIN_S / prices.backlog_s
    for i in range(prices.known[satellite], last + 1):
        open_share = min(1.0, i * BIN_S / prices.notice_s)
        load[i] = load[i - 1] * (1 - fading) + prices.demand[places[i]] * open_share * fading if i else 0.0
    prices.known[satellite] = last + 1


@njit(cache=True)
def _by_place(reserved_s: NDArray[np.int8], places: Places) -> NDArray[np.float64]:
    total_s = np.zeros(_PLACES_ACROSS**3)
    for i in range(len(reserved_s)):
        for satellite in range(reserved_s.shape[1]):
            if reserved_s[i, satellite]:
                total_s[places[i, satellite]] += reserved_s[i, satellite]
    return total_s
