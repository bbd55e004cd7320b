"""What processor time and link time are worth to jobs that have not been submitted yet.

Link time has one price for the whole fleet, which follows the crosslinks' backlog. Processor time has a forecast for
each satellite.

Demand for images of a place lasts for hours, so the map of recent demand predicts how much processing work a satellite
will pick up there. It shares that with the other satellites that cross the place at about the same time, so a lone
overflight after a gap picks up much. The price of a second of processor time is the load that the satellite is expected
to have then, from the places that it crosses between now and then. So time after crossing an empty ocean is free, and
so is time that is too soon for any later job to use.

Prices follow from the ledger and the orbits alone, so all replicas agree on them.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.policy import CostPolicy, PricePolicy
from overfly.orbits.ephemeris import KNOT_S
from overfly.orbits.kernel import checked_kernel, lean_kernel
from overfly.orbits.lru import LruCache
from overfly.orbits.sky import Sky
from overfly.planning.problem.backlog import Backlog
from overfly.resources.demand import COLUMNS, ROWS, add_around, cell_of
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S, Ints

_CHUNK_BINS, _AHEAD_BINS = 64, 112
"""Ground tracks are computed this many time bins at once, and prices are forecast this many ahead."""
_EARLY_BINS = 2
"""Prices rise this many time bins before a satellite reaches a busy place, as a step begun then may still be running.
"""
_BEFORE_BINS, _AFTER_BINS = 19, 9
"""An overflight shares a place's demand with those from 20 minutes before it to 10 minutes after."""
_MIN_SHARERS, _MAX_LOAD = 0.06, 8
FIRST_LATENCY_S = 2100
"""The typical latency that is assumed until some jobs have been planned."""


def congestion(backlog_s: float, policy: CostPolicy) -> float:
    """Return a number from 0, while the crosslinks have time to spare, to 1, when their time has its highest price."""
    return float(np.interp(backlog_s, policy.backlogs_s, (0, 1)))


def link_price(backlog: Backlog, policy: CostPolicy) -> float:
    """Return the cost of one second of link time. It is low in a fleet without faults, where no relay fails."""
    prices = policy.airtime * backlog.weight, policy.congested_airtime
    return float(np.interp(backlog.seconds, policy.backlogs_s, prices))


class Tracks(NamedTuple):
    """The satellites' ground tracks. Both arrays are indexed by time bin and satellite."""

    cell: NDArray[np.int32]
    """The cell of the map of demand that lies below the satellite."""
    sharers: NDArray[np.float32]
    """The mean number of satellites that can see that cell, around that time."""


class Prices(NamedTuple):
    """A forecast of each satellite's processor load, which is its price.

    Entries are computed only when they are needed.
    """

    first_bin: int
    backlog_s: int
    notice_s: int
    latency_s: float
    """The typical latency of recent jobs."""
    demand: NDArray[np.float32]
    """For each cell, the seconds of processor time that are asked for near it in each second."""
    tracks: Tracks
    load: NDArray[np.float32]
    """The expected processor load, indexed by satellite and time bin. The last bin stands for all later ones."""
    known: Ints
    """For each satellite, how many time bins of `load` have been computed."""


class PriceForecaster:
    """Forecasts the price of processor time from the ledger's map of demand."""

    def __init__(self, sky: Sky, ledger: Ledger, policy: PricePolicy) -> None:
        self._sky, self._ledger, self._policy = sky, ledger, policy
        self._chunks: LruCache[int, Tracks] = LruCache(4)
        self._spans: LruCache[int, Tracks] = LruCache(2)

    def prices(self, now_s: float) -> Prices:
        demand, policy, now = self._ledger.demand, self._policy, int(now_s // BIN_S)
        chunk, first = divmod(now + _EARLY_BINS, _CHUNK_BINS)
        span, ahead = self._spans.get(chunk, self._span), slice(first, first + _AHEAD_BINS)
        tracks = Tracks(span.cell[ahead], span.sharers[ahead])
        load, known = np.empty(tracks.cell.T.shape, np.float32), np.zeros(len(tracks.cell.T), np.int64)
        latency_s = demand.latency_s(now_s, FIRST_LATENCY_S)
        return Prices(
            now, policy.backlog_s, policy.notice_s, latency_s, demand.rates(now_s), tracks, load, known
        )

    def _span(self, first: int) -> Tracks:
        """Return the tracks that any forecast needs which starts in chunk `first`."""
        chunks = (self._chunks.get(first + i, self._chunk) for i in range(2 + _AHEAD_BINS // _CHUNK_BINS))
        return Tracks(*map(np.concatenate, zip(*chunks, strict=True)))

    def _chunk(self, chunk: int) -> Tracks:
        bins = chunk * _CHUNK_BINS + np.arange(-_BEFORE_BINS, _CHUNK_BINS + _AFTER_BINS)
        times_s = (np.maximum(bins, 0) + 0.5) * BIN_S
        ephemeris = self._sky.ephemeris(times_s[0], times_s[-1] + KNOT_S)
        knots, shares = np.divmod((times_s - ephemeris.first_s) / KNOT_S, 1)
        before, after = ephemeris.km[knots.astype(np.int64)], ephemeris.km[knots.astype(np.int64) + 1]
        # A decayed satellite has no position. Put it over the North Pole, where there is no demand.
        x, y, z = (before + (after - before) * shares[:, None, None]).transpose(2, 0, 1)
        lat, lon = np.degrees(np.arctan2(z, np.hypot(x, y))), np.degrees(np.arctan2(y, x))
        return _tracks(np.nan_to_num(lat, nan=90), np.nan_to_num(lon), self._ledger.demand.swath_deg)


@lean_kernel
def priced_s(prices: Prices, satellite: int, start_s: int, end_s: int) -> float:
    """Return the satellite's processor time from `start_s` to `end_s`, multiplied by its price at the midpoint."""
    middle = (start_s + end_s) // 2 // BIN_S - prices.first_bin
    at = min(max(middle, 0), _AHEAD_BINS - 1)
    if prices.known[satellite] <= at:
        _forecast_load(prices, satellite, at)
    return float(prices.load[satellite, at]) * (end_s - start_s)


@lean_kernel
def _forecast_load(prices: Prices, satellite: int, last: int) -> None:
    """Compute the satellite's load up to time bin `last`, as a moving average of its share of the demand below it."""
    load, (cell, sharers), fading = prices.load[satellite], prices.tracks, BIN_S / prices.backlog_s
    for i in range(prices.known[satellite], last + 1):
        share = min(prices.demand[cell[i, satellite]] / sharers[i, satellite], _MAX_LOAD)
        open_share = min(1.0, i * BIN_S / prices.notice_s)
        load[i] = load[i - 1] * (1 - fading) + share * open_share * fading if i else 0.0
    prices.known[satellite] = last + 1


@checked_kernel
def _tracks(lat: NDArray[np.float64], lon: NDArray[np.float64], swath_deg: float) -> Tracks:
    """Return one chunk of tracks, from positions that run from `_BEFORE_BINS` before it to `_AFTER_BINS` after it."""
    window, satellites = _BEFORE_BINS + _AFTER_BINS, lat.shape[1]
    cell, sharers = (
        np.empty((_CHUNK_BINS, satellites), np.int32),
        np.empty((_CHUNK_BINS, satellites), np.float32),
    )
    views = np.zeros(ROWS * COLUMNS, np.float32)
    for t in range(len(lat)):
        for s in range(satellites):
            add_around(views, lat[t, s], lon[t, s], swath_deg, 1)
            if t >= window:
                add_around(views, lat[t - window, s], lon[t - window, s], swath_deg, -1)
        for s in range(satellites if t >= window else 0):
            below = cell_of(lat[t - _AFTER_BINS, s], lon[t - _AFTER_BINS, s])
            cell[t - window, s], sharers[t - window, s] = below, max(views[below] / window, _MIN_SHARERS)
    return Tracks(cell, sharers)
