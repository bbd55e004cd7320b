"""Gives a job its place in the queue for a scene's cameras, which is where the search for a plan begins.

Over a crowded place the next hours of overflights are booked. A search that counted its horizon from the first access
window would find nothing in it, and would go on to search the whole fleet, although only the cameras are short.

Where there is a crowd, a job that is not under way yet also leaves some overflights to others:

1. The last ones before dusk, or before its window closes, are for repairs. A capture that is lost then has no other.
2. A large routine job *steps back* towards its deadline, since the time that it needs would serve several small ones.
   Its plan is sure, and `planning/waiting.py` calls it forward if they do not come. It is refused if only the very last
   overflights are left, which small jobs can still use.
3. A routine job that must wait anyway keeps its captures close together. A stray early one would only hold a store and
   be exposed to faults for hours, and could be all that another job needs.
"""

from collections.abc import Set
from functools import cached_property
from typing import NamedTuple

import numpy as np

from overfly.model.jobs.plan import PlanRequest
from overfly.orbits.light import allowed_spans
from overfly.planning.candidates.opportunities import READY, Load
from overfly.planning.candidates.options import find_captures
from overfly.planning.candidates.overflights import Scene
from overfly.planning.candidates.rides import Ride, all_ready_s, find_rides
from overfly.planning.problem.own_time import may_be_called
from overfly.planning.tier import SHORT_QUEUE_S, Tier
from overfly.resources.timelines import NEVER

_TOGETHER_S, _TOGETHER_COST_S = 1800, 900
"""A job's captures are kept within the first time of each other, if that puts the last off by at most the second."""
_CHOICE = 2
"""A job steps back only so far that this many times its tiles could still be taken."""
_DUSK_SHARE = 0.25
"""Repairs get at most this share of the time in which a job's captures are possible."""


class Place(NamedTuple):
    head_s: int
    """The earliest time by which the cameras could have taken all the job's tiles, or NEVER."""
    from_s: int = 0
    """The job leaves the overflights before this time to others, unless it then has no plan."""
    has_reserve: bool = False
    """Whether some cameras that could serve the job are kept for others in any case."""


class _Chances(NamedTuple):
    """When the cameras could have taken a tile, soonest first."""

    own_s: list[int]
    rides: list[Ride]

    def head_s(self, tiles: int, from_s: int = 0) -> int:
        own_s = [time_s for time_s in self.own_s if time_s >= from_s]
        return all_ready_s(own_s, [ride for ride in self.rides if ride.ready_s >= from_s], tiles)


class Queue:
    """The queue for those of a scene's tiles that are in `captures`, as one job finds it."""

    def __init__(self, tier: Tier, scene: Scene, captures: Set[str]) -> None:
        self._tier, self._problem, self._policy, self._scene = tier, tier.problem, tier.problem.policy, scene
        self._tiles = [i for i, tile in enumerate(scene.pipelines) if tile.capture.id in captures]

    def join(self, request: PlanRequest, deliver_by_s: float, *, gives_way: bool) -> Place:
        """Return the job's place, and confine the scene to it. Unless it `gives_way`, it leaves only the reserves."""
        if not self._tiles:
            return Place(0)
        problem, self._scene.open_s = self._problem, None
        chances = self._first_chances
        head_s = chances.head_s(len(self._tiles))
        if problem.is_repair or head_s > request.due_s or not self._is_crowded(head_s):
            return Place(head_s)
        if head_s > (closes_s := self._closes_s(request.due_s)):
            return Place(NEVER, has_reserve=True)
        last_s, from_s = int(min(closes_s, deliver_by_s - self._policy.admission.last_cameras_s)), 0
        if gives_way and not problem.has_priority:
            exposures = len(self._tiles) - len({r.tile for r in chances.rides if r.ready_s <= head_s})
            if back_s := self._back_s(request, exposures, head_s, last_s):
                chances = self._chances(last_s)
                if len(free_s := [time_s for time_s in chances.own_s if time_s <= last_s]) < exposures:
                    return Place(NEVER, has_reserve=True)
                from_s = self._together_s(chances, min(back_s, free_s[-_CHOICE * exposures :][0]), last_s)
            elif head_s > problem.now_s + self._policy.transfers.held_back_s:
                chances = self._chances(min(last_s, head_s + _TOGETHER_COST_S))
                from_s = self._together_s(chances, 0, last_s)
        if from_s or closes_s < NEVER:
            self._scene.open_s = from_s, closes_s
        return Place(chances.head_s(len(self._tiles), from_s), from_s, closes_s < NEVER)

    @cached_property
    def _first_chances(self) -> _Chances:
        """Return enough chances for all tiles, or else all that there are by the end of the whole search."""
        tier, span_s, last_s = self._tier, self._tier.first_span_s, self._problem.last_s
        while True:
            until_s = min(self._scene.round_down_s(tier.covered_s + span_s), last_s)
            chances = self._chances(until_s)
            if chances.head_s(len(self._tiles)) < NEVER or until_s == last_s:
                return chances
            span_s *= 2

    def _chances(self, until_s: int) -> _Chances:
        tier, scene, last_s = self._tier, self._scene, self._problem.last_s
        size_mb = min(scene.pipelines[tile].capture.size_mb for tile in self._tiles)
        load, until_s = Load(np.empty(0, np.int64), float(size_mb)), min(until_s, last_s)
        own_s = find_captures(tier, scene, until_s, load, last_s)[1][:, READY]
        return _Chances(own_s.tolist(), find_rides(tier, scene, self._tiles, until_s, load, last_s))

    def _loads(self, until_s: int) -> tuple[float, float]:
        """Return the share of the cameras' time in view until then that all jobs have reserved, and smaller jobs."""
        flights = self._scene.overflights(until_s)
        start_s, end_s = flights.start_s.min(axis=1), flights.end_s.max(axis=1)
        soon = start_s < until_s
        reserved_s, by_smaller_s = self._problem.ledger.camera_time_s(
            flights.satellite[soon], start_s[soon], end_s[soon], len(self._tiles)
        )
        offered_s = int((end_s - start_s)[soon].sum())
        return reserved_s / offered_s, by_smaller_s / offered_s

    def _is_crowded(self, head_s: int) -> bool:
        """Return whether the job must wait long, and that for other jobs and not for want of overflights."""
        is_long = head_s > self._tier.covered_s + SHORT_QUEUE_S
        return is_long and self._loads(head_s)[0] > self._policy.admission.camera_loads[0]

    def _closes_s(self, due_s: float) -> int:
        """Return from when overflights are kept for repairs, or NEVER if captures stay possible past the deadline."""
        kept_s = self._policy.admission.dusk_s
        until_s, capture = min(due_s, self._problem.last_s) + kept_s, self._scene.pipelines[0].capture
        spans_s = allowed_spans(capture, self._problem.fleet.epoch, self._tier.covered_s, until_s)
        if not len(spans_s) or (end_s := spans_s[-1, 1]) >= until_s:
            return NEVER
        return int(end_s - min(kept_s, _DUSK_SHARE * np.diff(spans_s).sum()))

    def _back_s(self, request: PlanRequest, exposures: int, head_s: int, last_s: int) -> int:
        """Return the time to which a job that needs so many exposures of its own steps back, or 0 if it does not.

        Only a new job does, where smaller ones have come or have hours to come, and if there is time to call it.
        A rehearsal foretells what happens if no more come, when the job would be called forward.
        """
        problem, policy, first_s = self._problem, self._policy, self._tier.covered_s
        if request.revision or request.supposed is not None or not may_be_called(request.job, policy):
            return 0
        if not (problem.is_ahead or self._loads(head_s)[1]):
            return 0
        share = np.interp(exposures, policy.admission.back_tiles, (0, policy.admission.back_share))
        back_s = first_s + int(share * (last_s - first_s))
        return back_s if back_s > max(first_s, problem.now_s + policy.transfers.far_ahead_s) else 0

    def _together_s(self, chances: _Chances, from_s: int, last_s: int) -> int:
        """Return the first time from `from_s` after which the captures lie together, or as nearly so as they may."""
        head_s = chances.head_s(len(self._tiles), from_s)
        by_s = max(head_s, min(last_s, head_s + _TOGETHER_COST_S))
        times_s = {*chances.own_s, *(ride.ready_s for ride in chances.rides)}
        for first_s in sorted(time_s for time_s in times_s if time_s >= from_s):
            if (head_s := chances.head_s(len(self._tiles), first_s)) > by_s:
                break
            from_s = first_s
            if head_s <= first_s + _TOGETHER_S:
                break
        return from_s
