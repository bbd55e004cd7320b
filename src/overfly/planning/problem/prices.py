"""Forecasts what each satellite's processor will be worth to jobs that have not been submitted yet.

Demand stays in one place for hours, so the cameras reserved over a place show how much work a satellite will pick up
there. The price of a second of processor is the load that the satellite can expect at that time, from places that
it has yet to cross. So time over an empty ocean is free, and so is time that no later job could still use.

Prices follow from the ledger and the orbits alone, so all replicas agree on them.
"""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.model.policy import PricePolicy
from overfly.orbits.ephemeris import KNOT_S
from overfly.orbits.lru import LruCache
from overfly.orbits.sky import Sky
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, BINS, Ints

Places = NDArray[np.int32]
"""By bin and satellite: the cube of space that holds the ground below."""

_PLACES_ACROSS = 21
"""The number of cubes across the Earth, which makes each about 600 km wide."""
_CHUNK_BINS = 64
_EARLY_BINS = 2
"""A step that begins this long before an access window would still be in its way."""


class Prices(NamedTuple):
    """One forecast. It is filled in only for the satellites and times that a plan asks about."""

    first_bin: int
    backlog_s: int
    notice_s: int
    demand: NDArray[np.float64]
    """By place."""
    places: Places
    load: NDArray[np.float32]
    """By satellite and bin. The last bin stands for all later ones."""
    known: Ints
    """By satellite: how many of its bins have been filled in."""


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
        # A satellite that has decayed is put at the Earth's centre, where nobody wants anything.
        up = np.nan_to_num(km / np.linalg.norm(km, axis=-1, keepdims=True))
        cubes = np.minimum((up + 1) / 2 * _PLACES_ACROSS, _PLACES_ACROSS - 1).astype(np.int32)
        return np.asarray(cubes @ _PLACES_ACROSS ** np.arange(3), np.int32)


@njit(cache=True, inline="always")
def cost_s(prices: Prices, satellite: int, start_s: int, end_s: int) -> float:
    """Return the processor time in this span, multiplied by the price at its middle."""
    middle = (start_s + end_s) // 2 // BIN_S - prices.first_bin
    at = min(max(middle, 0), len(prices.places) - 1)
    if prices.known[satellite] <= at:
        _forecast_load(prices, satellite, at)
    return float(prices.load[satellite, at]) * (end_s - start_s)


@njit(cache=True)
def _forecast_load(prices: Prices, satellite: int, last: int) -> None:
    """Fill in a satellite's load up to this bin, as a moving average of the demand that it passes over."""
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
