"""Send every raw capture down, and process it on the ground.

Jobs are planned as they come. Each capture goes to the look from which data reaches a station first, and each
piece by the earliest route on the link time that is left, which it books. Spared: all processing, the limit
on storage, second copies, and the copy between ground sites.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numba import njit

from benchmarks.alternatives.network import PATIENCE_S, Network, Result, searcher
from benchmarks.alternatives.tasking import Chances, Request, Tasking
from overfly.model.fleet import Fleet
from overfly.orbits.kernel import Floats, Ints

HOP_TOLL_S = 60
PROBE_PIECES = 4
"""A look is judged by when this many pieces would be down: a route for just one may have no room for more."""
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
def _pour(net, ledger, row, from_s, air_s, book):
    if ledger.left_in_all_s[row] < air_s:
        return math.inf
    first = ledger.first_bin[row]
    for at in range(first + int((from_s - net.opens_s[row]) // _BIN_S), ledger.first_bin[row + 1]):
        begins_s = net.opens_s[row] + (at - first) * _BIN_S
        ends_s = min(begins_s + _BIN_S, net.closes_s[row])
        starts_s = max(from_s, ends_s - ledger.left_s[at])
        taken_s = min(air_s, ends_s - starts_s)
        if book:
            ledger.left_s[at] -= taken_s
            ledger.left_in_all_s[row] -= taken_s
        air_s -= taken_s
        if air_s <= 0:
            return starts_s + taken_s
    return math.inf


@njit(inline="always")
def _cross(net, ledger, row, from_s, air_s, first_hop):
    return _pour(net, ledger, row, from_s, air_s, False)


@njit
def follow(net, ledger, rows, ready_s, size_mb, book):
    """When a piece is at the end of this route."""
    for row in rows:
        from_s = max(ready_s, net.opens_s[row])
        if from_s >= net.closes_s[row]:
            return math.inf
        ready_s = _pour(net, ledger, row, from_s, size_mb / net.mb_per_s[row], book) + net.hop_guard_s
    return ready_s - net.hop_guard_s


search = searcher(_cross)


class _Planner:
    def __init__(self, fleet: Fleet, net: Network, tasking: Tasking) -> None:
        self._net, self._tasking, self._artifact = net, tasking, fleet.artifact
        self._ledger = empty_ledger(net)
        self._usual_s = 0.0
        """When the last route that was found came down."""
        self._looks: list[tuple[int, float]] = []
        self._before: dict[int, Floats] = {}
        self.moved_mb = 0.0

    def plan(self, request: Request, limit_s: float) -> float:
        """When the job's last piece is down. If that is not by the limit, infinity, and nothing is booked."""
        self._looks, self._before = [], {}
        moved_mb, down_s = self.moved_mb, request.start_s
        for chances in self._tasking.chances(request):
            down_s = max(down_s, self._send(chances, limit_s))
            if down_s == math.inf:
                self._unbook()
                self.moved_mb = moved_mb
                break
        return down_s

    def _send(self, chances: Chances, limit_s: float) -> float:
        pieces = self._artifact(chances.capture.size_mb).piece_count
        size_mb = chances.capture.size_mb / pieces
        look = self._choose(chances, min(pieces, PROBE_PIECES) * size_mb, limit_s)
        look = look or self._choose(chances, size_mb, limit_s)
        if look is None:
            return math.inf
        self._looks.append(look)
        self._tasking.mark(*look)
        net, ledger, ready_s = self._net, self._ledger, look[1] + self._tasking.capture_s
        rows, good_s, down_s = None, 0.0, 0.0
        for _ in range(pieces):
            if rows is None or follow(net, ledger, rows, ready_s, size_mb, False) > good_s:
                _, rows = self._search(np.array([look[0]], np.int32), np.array([ready_s]), size_mb, limit_s)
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

    def _choose(self, chances: Chances, size_mb: float, limit_s: float) -> tuple[int, float] | None:
        """The satellite from which this much is down first, and when it captures."""
        satellites, firsts = np.unique(chances.satellite, return_index=True)
        start_s = chances.start_s[firsts]
        source, _ = self._search(satellites, start_s + self._tasking.capture_s, size_mb, limit_s)
        return None if source < 0 else (source, float(start_s[satellites == source][0]))

    def _search(self, sources: Ints, ready_s: Floats, size_mb: float, limit_s: float) -> tuple[int, Ints]:
        hint_s = max(self._usual_s, ready_s.min(initial=limit_s))
        return search(self._net, self._ledger, sources, ready_s, self._net.ground, size_mb, limit_s, hint_s)

    def _bins(self, row: int) -> Floats:
        return self._ledger.left_s[self._ledger.first_bin[row] : self._ledger.first_bin[row + 1]]

    def _unbook(self) -> None:
        for satellite, start_s in self._looks:
            self._tasking.mark(satellite, start_s, taken=False)
        for row, left_s in self._before.items():
            self._bins(row)[:] = left_s
            self._ledger.left_in_all_s[row] = left_s.sum()


def play(fleet: Fleet, net: Network, tasking: Tasking, requests: Sequence[Request], refuse: bool) -> Result:
    """With `refuse`, a job that would be late books nothing, which leaves room for others."""
    planner = _Planner(fleet, net, tasking)
    waits_s = [
        planner.plan(request, request.start_s + (request.job.deadline_s if refuse else PATIENCE_S))
        - request.start_s
        for request in requests
    ]
    return Result(waits_s, planner.moved_mb)
