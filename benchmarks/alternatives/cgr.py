"""Simulates contact graph routing as ION does it (CCSDS 734.3-B-1), event by event.

Each holder of a bundle picks the route that it expects to arrive first, and queues the bundle for that
route's first contact. It knows its own queues, and how much it has itself routed over each later contact. It
knows nothing of what others send, so a bundle may find its next contact full; that holder routes it afresh.
A bundle does not go straight back to where it came from. A satellite without room refuses it.

The model leaves out second copies, custody signals, the copy between ground sites, and the time to compute routes.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from benchmarks.alternatives.network import MAX_LATENCY_S, Network, Result, searcher
from benchmarks.alternatives.placement import Placement
from benchmarks.alternatives.tasking import Request
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job_format import duration_s, output_sizes_mb
from overfly.orbits.kernel import Floats

HOP_COST_S = 400
RELAY_SHARE = 0.7
"""A store this full takes no more bundles for others, which keeps room for its own jobs."""
RETRY_S = 120
NOBODY = -1


class Knowledge(NamedTuple):
    """What one sender knows of the load on each contact."""

    queued_until_s: Floats
    """When each contact's queue empties. Only the sender's own contacts are read."""
    routed_s: NDArray[np.uint16]
    """For each contact, the airtime of all that this sender has routed over it."""
    excluded: int


@njit(inline="always")
def _cross(net, known, row, from_s, air_s, first_hop):
    if first_hop:
        end_s = max(from_s, known.queued_until_s[row]) + air_s
        return end_s if end_s <= net.closes_s[row] and net.peer[row] != known.excluded else math.inf
    return from_s + air_s if known.routed_s[row] + air_s <= net.closes_s[row] - net.opens_s[row] else math.inf


search = searcher(_cross)


@njit
def enqueue(net, queued_until_s, routed_s, excluded, node, goal, now_s, size_mb, limit_s):
    """Queue a bundle, and return the neighbour that it goes to and when it arrives there."""
    known = Knowledge(queued_until_s, routed_s[node], excluded)
    _, rows = search(net, known, np.array([node]), np.array([now_s]), goal, size_mb, limit_s, now_s)
    if not len(rows):
        return NOBODY, math.inf
    for row in rows:
        routed_s[node, row] += round(size_mb / net.mb_per_s[row])
    row = rows[0]
    queued_until_s[row] = max(now_s, net.opens_s[row], queued_until_s[row]) + size_mb / net.mb_per_s[row]
    return net.peer[row], queued_until_s[row]


class _Run:
    """One job under way."""

    def __init__(self, request: Request, placed: Placement, fleet: Fleet) -> None:
        self.job, self.node = request.job, placed.node
        self.rank = (request.job.priority != "urgent", request.start_s)
        self.limit_s = request.start_s + MAX_LATENCY_S
        self.size_mb = output_sizes_mb(self.job, fleet)
        self.pieces = {name: fleet.artifact(mb).piece_count for name, mb in self.size_mb.items()}
        self.lacking = {step.id: sum(self.pieces[name] for name in step.inputs) for step in self.job.steps}
        self.unread = Counter((name, self.node[step.id]) for step in self.job.steps for name in step.inputs)
        self.delivered_s = math.inf


class _Bundle(NamedTuple):
    run: _Run
    step: str
    goal: int
    size_mb: float


class _World:
    def __init__(self, fleet: Fleet, net: Network) -> None:
        self._fleet, self._net = fleet, net
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._numbers = itertools.count()
        self._now_s = 0.0
        self._queued_until_s = np.zeros(len(net.peer))
        self._routed_s = np.zeros((net.ground, len(net.peer)), np.uint16)
        self._stored_mb = [0.0] * net.ground + [-math.inf]
        self._waiting: list[list[tuple[tuple[bool, float], int, _Run, str]]] = [[] for _ in range(net.ground)]
        self._busy = [False] * net.ground
        self.moved_mb = 0.0

    def at(self, time_s: float, act: Callable[..., None], *what: object) -> None:
        heapq.heappush(self._events, (time_s, next(self._numbers), act, what))

    def play(self) -> None:
        while self._events:
            self._now_s, _, act, what = heapq.heappop(self._events)
            act(*what)

    def capture(self, run: _Run, step: str) -> None:
        """Store a capture. If the store has no room, the capture is lost, and its job with it."""
        if self._stored_mb[run.node[step]] + run.size_mb[step] <= self._fleet.satellite.storage_mb:
            self._made(run, step)

    def _made(self, run: _Run, step: str) -> None:
        node, pieces = run.node[step], run.pieces[step]
        for goal in sorted({run.node[reader] for reader in run.job.readers[step]}):
            self._stored_mb[node] += run.size_mb[step]
            bundle = _Bundle(run, step, goal, run.size_mb[step] / pieces)
            for _ in range(pieces):
                self._hold(bundle, node, NOBODY)

    def _hold(self, bundle: _Bundle, node: int, excluded: int) -> None:
        run, _, goal, size_mb = bundle
        if node == goal:
            self._take_in(bundle)
            return
        known = self._queued_until_s, self._routed_s, excluded
        peer, there_s = enqueue(self._net, *known, node, goal, self._now_s, size_mb, run.limit_s)
        if peer != NOBODY:
            self.at(there_s + self._net.hop_guard_s, self._arrive, bundle, node, peer)
        elif excluded != NOBODY:
            self._hold(bundle, node, NOBODY)
        else:
            self._stored_mb[node] -= size_mb

    def _arrive(self, bundle: _Bundle, sender: int, node: int) -> None:
        room_mb = self._fleet.satellite.storage_mb * (1 if node == bundle.goal else RELAY_SHARE)
        self.moved_mb += bundle.size_mb
        if self._stored_mb[node] + bundle.size_mb <= room_mb:
            self._stored_mb[sender] -= bundle.size_mb
            self._stored_mb[node] += bundle.size_mb
            self._hold(bundle, node, sender)
        elif node == bundle.goal:
            self.at(self._now_s + RETRY_S, self._hold, bundle, sender, NOBODY)
        else:
            self._hold(bundle, sender, node)

    def _take_in(self, bundle: _Bundle) -> None:
        run, step, node, _ = bundle
        for reader in run.job.readers[step]:
            if run.node[reader] != node:
                continue
            run.lacking[reader] -= 1
            if run.lacking[reader]:
                continue
            if node == self._net.ground:
                run.delivered_s = self._now_s
            else:
                heapq.heappush(self._waiting[node], (run.rank, next(self._numbers), run, reader))
                self._work(node)

    def _work(self, node: int) -> None:
        """Start the next step if the processor is free: urgent jobs first, then the oldest."""
        if self._waiting[node] and not self._busy[node]:
            _, _, run, step = heapq.heappop(self._waiting[node])
            self._busy[node] = True
            work_s = duration_s(run.job.step[step], run.size_mb, self._fleet)
            self.at(self._now_s + work_s, self._computed, run, step)

    def _computed(self, run: _Run, step: str) -> None:
        node = run.node[step]
        for name in run.job.step[step].inputs:
            run.unread[name, node] -= 1
            self._stored_mb[node] -= 0 if run.unread[name, node] else run.size_mb[name]
        self._made(run, step)
        self._busy[node] = False
        self._work(node)


def play(
    fleet: Fleet, net: Network, place: Callable[[Request], Placement | None], requests: Sequence[Request]
) -> Result:
    world = _World(fleet, net)
    runs: list[_Run | None] = []
    for request in requests:
        placed = place(request)
        runs.append(placed and _Run(request, placed, fleet))
        for step, captured_s in placed.captured_s.items() if placed else ():
            world.at(captured_s, world.capture, runs[-1], step)
    world.play()
    delivered_s = (run.delivered_s if run else math.inf for run in runs)
    waits_s = [time_s - request.start_s for time_s, request in zip(delivered_s, requests, strict=True)]
    return Result(waits_s, world.moved_mb)
