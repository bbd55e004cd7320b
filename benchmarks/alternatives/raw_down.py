"""Models the design that sends every raw capture down, and processes it on the ground.

Jobs are planned as they come. Each capture takes the access window from which data reaches a station first. Each
piece takes the earliest route on the link time that is left, and reserves it. The model leaves out all processing,
the limit on storage, second copies, and the copy between ground sites.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numba import njit

from benchmarks.alternatives.network import MAX_LATENCY_S, Network, Result, searcher
from benchmarks.alternatives.tasking import Opportunities, Request, Tasking
from overfly.model.fleets.fleet import Fleet
from overfly.orbits.kernel import Floats, Ints

HOP_COST_S = 60
PROBE_PIECES = 4
"""An access window is judged by when this many pieces would be down. A route for one may have no room for more."""
SLACK_SHARE = 0.02
"""A piece takes the route of the last one, without a search, if that adds no more than this to its wait."""
_BIN_S = 10


class Ledger(NamedTuple):
    """Link time in bins. A piece may be spread over whatever is left of them, so no gap is wasted."""

    first_bin: Ints
    left_s: Floats
    left_in_all_s: Floats


def empty_ledger(net: Network) -> Ledger:
    spans_s = np.maximum(net.closes_s - net.opens_s, 0)
    bins = np.ceil(spans_s / _BIN_S).astype(np.int64)
    first_bin = np.concatenate([[0], np.cumsum(bins)])
    into_s = (np.arange(first_bin[-1]) - np.repeat(first_bin[:-1], bins)) * _BIN_S
    return Ledger(first_bin, np.minimum(np.repeat(spans_s, bins) - into_s, _BIN_S), spans_s)


@njit(inline="always")
def _fill(net, ledger, row, from_s, air_s, reserve):
    if ledger.left_in_all_s[row] < air_s:
        return math.inf
    first = ledger.first_bin[row]
    for at in range(first + int((from_s - net.opens_s[row]) // _BIN_S), ledger.first_bin[row + 1]):
        begins_s = net.opens_s[row] + (at - first) * _BIN_S
        ends_s = min(begins_s + _BIN_S, net.closes_s[row])
        starts_s = max(from_s, ends_s - ledger.left_s[at])
        taken_s = min(air_s, ends_s - starts_s)
        if reserve:
            ledger.left_s[at] -= taken_s
            ledger.left_in_all_s[row] -= taken_s
        air_s -= taken_s
        if air_s <= 0:
            return starts_s + taken_s
    return math.inf


@njit(inline="always")
def _cross(net, ledger, row, from_s, air_s, first_hop):
    return _fill(net, ledger, row, from_s, air_s, False)


@njit
def follow(net, ledger, rows, ready_s, size_mb, reserve):
    """Return when a piece reaches the end of this route."""
    for row in rows:
        from_s = max(ready_s, net.opens_s[row])
        if from_s >= net.closes_s[row]:
            return math.inf
        ready_s = _fill(net, ledger, row, from_s, size_mb / net.mb_per_s[row], reserve) + net.hop_guard_s
    return ready_s - net.hop_guard_s


search = searcher(_cross)


class _Planner:
    def __init__(self, fleet: Fleet, net: Network, tasking: Tasking) -> None:
        self._net, self._tasking, self._artifact = net, tasking, fleet.artifact
        self._ledger = empty_ledger(net)
        self._usual_s = 0.0
        """When the last route that was found came down."""
        self._captures: list[tuple[int, float]] = []
        self._before: dict[int, Floats] = {}
        self.moved_mb = 0.0

    def plan(self, request: Request, limit_s: float) -> float:
        """Return when the job's last piece is down. If that is after the limit, reserve nothing and return infinity."""
        self._captures, self._before = [], {}
        moved_mb, down_s = self.moved_mb, request.start_s
        for opportunities in self._tasking.opportunities(request):
            down_s = max(down_s, self._send(opportunities, limit_s))
            if down_s == math.inf:
                self._release()
                self.moved_mb = moved_mb
                break
        return down_s

    def _send(self, opportunities: Opportunities, limit_s: float) -> float:
        pieces = self._artifact(opportunities.capture.size_mb).piece_count
        size_mb = opportunities.capture.size_mb / pieces
        window = self._choose(opportunities, min(pieces, PROBE_PIECES) * size_mb, limit_s)
        window = window or self._choose(opportunities, size_mb, limit_s)
        if window is None:
            return math.inf
        self._captures.append(window)
        self._tasking.mark(*window)
        net, ledger, ready_s = self._net, self._ledger, window[1] + self._tasking.capture_s
        rows, good_s, down_s = None, 0.0, 0.0
        for _ in range(pieces):
            if rows is None or follow(net, ledger, rows, ready_s, size_mb, False) > good_s:
                _, rows = self._search(np.array([window[0]], np.int32), np.array([ready_s]), size_mb, limit_s)
                if not len(rows):
                    return math.inf
                self._usual_s = follow(net, ledger, rows, ready_s, size_mb, False)
                good_s = min(limit_s, self._usual_s + SLACK_SHARE * (self._usual_s - ready_s))
                self._before |= {
                    row: self._bins(row).copy() for row in rows.tolist() if row not in self._before
                }
            down_s = max(down_s, follow(net, ledger, rows, ready_s, size_mb, True))
            self.moved_mb += size_mb * len(rows)
        return down_s

    def _choose(
        self, opportunities: Opportunities, size_mb: float, limit_s: float
    ) -> tuple[int, float] | None:
        """Return the satellite that gets this much data down first, and when it captures."""
        satellites, firsts = np.unique(opportunities.satellite, return_index=True)
        start_s = opportunities.start_s[firsts]
        source, _ = self._search(satellites, start_s + self._tasking.capture_s, size_mb, limit_s)
        return None if source < 0 else (source, float(start_s[satellites == source][0]))

    def _search(self, sources: Ints, ready_s: Floats, size_mb: float, limit_s: float) -> tuple[int, Ints]:
        hint_s = max(self._usual_s, ready_s.min(initial=limit_s))
        return search(self._net, self._ledger, sources, ready_s, self._net.ground, size_mb, limit_s, hint_s)

    def _bins(self, row: int) -> Floats:
        return self._ledger.left_s[self._ledger.first_bin[row] : self._ledger.first_bin[row + 1]]

    def _release(self) -> None:
        for satellite, start_s in self._captures:
            self._tasking.mark(satellite, start_s, taken=False)
        for row, left_s in self._before.items():
            self._bins(row)[:] = left_s
            self._ledger.left_in_all_s[row] = left_s.sum()


def play(fleet: Fleet, net: Network, tasking: Tasking, requests: Sequence[Request], refuse: bool) -> Result:
    """With `refuse`, a job that would be late reserves nothing, which leaves room for others."""
    planner = _Planner(fleet, net, tasking)
    waits_s = [
        planner.plan(request, request.start_s + (request.job.deadline_s if refuse else MAX_LATENCY_S))
        - request.start_s
        for request in requests
    ]
    return Result(waits_s, planner.moved_mb)
