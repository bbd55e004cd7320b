"""Chooses the waiting jobs that are worth planning again, and says whether their new plans are better.

A job *waits* while its commands are held back: see `uplink.py`. No satellite knows of its plan, so that can be made
again from nothing, at no risk. There are two occasions.

- Jobs that wait for one place queue in the order in which they came. A *regrouping* lets a few slow, small jobs go
  ahead of one large job, which takes their slots. Several then gain what only one loses.
- Shortly before its commands leave, a job gets a *last look*, if a satellite of its plan has been down for long, or if
  a newer forecast may show a clearer time.
"""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import islice
from typing import NamedTuple

from overfly.model.job import CAPTURE, Job
from overfly.model.plan import Plan, PlanRequest
from overfly.model.policy import MovePolicy
from overfly.planning.standings import Standing

_SAVING_S = 120
_PLACE_DEG, _PLACE_S = 4, 6 * 3600
"""Jobs are taken to queue for the same cameras if their targets and their starts fall in one cell of this size."""
_SLOWEST = 40
"""The small jobs of a regrouping are chosen among this many of a place's slowest."""
_LARGER_S = 1800
"""A large job takes up to this much longer than the small ones whose slots it gets."""
_LEAST_REGROUPINGS = 4

Group = tuple[str, ...]
"""The keys of jobs that are to be planned again together, in this order."""


def is_waiting(plan: Plan, policy: MovePolicy, now_s: float) -> bool:
    """Return whether a plan's commands stay on the ground for long enough to replace it."""
    return plan.uplink_s > now_s + policy.notice_s + _SAVING_S


def is_better(requests: Sequence[PlanRequest], plans: Sequence[Plan], policy: MovePolicy) -> bool:
    """Return whether `plans` should replace those that the jobs of `requests` have."""
    olds = [request.progress.plan for request in requests if request.progress]
    gain_s = sum(old.delivery_s - new.delivery_s for old, new in zip(olds, plans, strict=True))
    if len(plans) > 1:
        return gain_s >= policy.min_gain_s
    is_mended = not requests[0].avoid.isdisjoint(olds[0].nodes()) and gain_s > -policy.around_faults_s
    return is_mended or (abs(gain_s) if _chooses_its_look(requests[0].job) else gain_s) >= policy.min_gain_s


def _chooses_its_look(job: Job) -> bool:
    return any(step.max_cloud_percent is not None for step in job.steps)


class _Queued(NamedTuple):
    delivery_s: float
    tiles: int
    key: str
    steps_back_to_s: float
    """It may take the slots of jobs that are delivered by this time."""


class WaitingJobs:
    """Names the groups to plan again. It is asked every `review_gap_s`."""

    def __init__(self, policy: MovePolicy) -> None:
        self._policy = policy
        self._regrouped_s = self._reviewed_s = -math.inf
        self._tried: set[str] = set()
        """The large jobs that have been asked to step back. None is asked twice."""

    def last_looks(
        self, standings: Iterable[Standing], long_down: Collection[str], now_s: float
    ) -> list[Group]:
        policy, since_s, self._reviewed_s = self._policy, self._reviewed_s, now_s
        ahead_s = 2 * policy.review_gap_s
        return [
            (job.key,)
            for job, plan, _, _ in standings
            if is_waiting(plan, policy, max(now_s, since_s + ahead_s))
            and not is_waiting(plan, policy, now_s + ahead_s)
            if _chooses_its_look(job) or not plan.nodes().isdisjoint(long_down)
        ]

    def regroupings(self, standings: Iterable[Standing], now_s: float) -> Iterator[Group]:
        """Yield a bounded number of groups, from the places with the longest queues, if it is time for that."""
        policy = self._policy
        if now_s < self._regrouped_s + policy.regroup_gap_s:
            return
        self._regrouped_s = now_s
        waiting = [one for one in standings if is_waiting(one.plan, policy, now_s + policy.regroup_gap_s)]
        self._tried &= {one.job.key for one in waiting}
        places: dict[tuple[float, ...], list[Standing]] = {}
        for one in waiting:
            target = next(step for step in one.job.steps if step.op == CAPTURE)
            cell = target.lat // _PLACE_DEG, target.lon // _PLACE_DEG, one.start_s // _PLACE_S
            places.setdefault(cell, []).append(one)
        left = max(_LEAST_REGROUPINGS, int(policy.regrouped_share * len(waiting)))
        for place in sorted(places.values(), key=lambda jobs: -sum(one.latency_s for one in jobs)):
            queue = sorted(
                (self._queued(one) for one in place if not _chooses_its_look(one.job)), reverse=True
            )
            while left and (group := self._best_group(queue)):
                self._tried.add(group[-1])
                queue, left = [job for job in queue if job.key not in group], left - 1
                yield group
            if not left:
                return

    def _queued(self, standing: Standing) -> _Queued:
        job = standing.job
        may_step_back = job.priority == "routine" and job.key not in self._tried
        by_s = standing.due_s - self._policy.margin_s - _LARGER_S if may_step_back else 0
        return _Queued(standing.plan.delivery_s, sum(s.op == CAPTURE for s in job.steps), job.key, by_s)

    def _best_group(self, queue: list[_Queued]) -> Group:
        """Return the regrouping of a queue, given slowest first, that should gain most, if that is enough."""
        earliest = {job.tiles: job for job in queue if job.steps_back_to_s > job.delivery_s}
        best: tuple[float, Group] = self._policy.regroup_gain_s, ()
        for large in earliest.values():
            room, small = large.tiles, list[_Queued]()
            slower = islice(
                (job for job in queue if large.delivery_s < job.delivery_s <= large.steps_back_to_s), _SLOWEST
            )
            for job in sorted(slower, key=lambda job: (large.delivery_s - job.delivery_s) / job.tiles):
                if job.tiles <= room and len(small) < self._policy.max_for_gain:
                    room -= job.tiles
                    small.append(job)
            # The large job is then as slow as the slowest of them was.
            gain_s = sum(job.delivery_s - large.delivery_s for job in sorted(small)[:-1])
            best = max(best, (gain_s, tuple(job.key for job in (*small, large))))
        return best[1]
