"""Chooses the waiting jobs that are worth planning again, and says whether their new plans are better.

A job *waits* while its commands are held back: see `uplink.py`. No satellite knows of its plan, so that can be made
again from nothing, at no risk. There are three occasions.

- Large jobs have stepped back in the queue for a crowded place: see `candidates/queue.py`. As the overflights that they
  left draw near, jobs are *called forward* to take what is still free, the smallest first. Calling them no sooner keeps
  the later overflights for small jobs and repairs, and lets each plan avoid the satellites that are down by then.
- Shortly before its commands leave, a job gets a *last look*, if a satellite of its plan has been down for long, or if
  a newer forecast may show a clearer time.
- When an operator hands in a forecast, every look with a limit on cloud is chosen again.
"""

import math
from collections.abc import Callable, Collection, Iterable, Sequence

from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.policy import MovePolicy, Policy
from overfly.planning.problem.own_time import chooses_its_look, may_be_called
from overfly.planning.standings import Standing

_SAVING_S = 120
_PLACE_DEG = 4
"""Jobs are taken to queue for the same cameras if their targets fall in one cell of this size."""

_Cell = tuple[float, float]


def is_waiting(plan: Plan, policy: MovePolicy, now_s: float) -> bool:
    """Return whether a plan's commands stay on the ground for long enough to replace it."""
    return plan.uplink_s > now_s + policy.notice_s + _SAVING_S


def is_better(
    requests: Sequence[PlanRequest], plans: Sequence[Plan], policy: MovePolicy, is_crowded: Callable[[], bool]
) -> bool:
    """Return whether `plans` should replace those that the jobs of `requests` have.

    A satellite that is down may yet come back, so a job gives up no time to avoid it before its last look. Only where
    the place `is_crowded` can it not wait, since other jobs would take the cameras that are still free.
    """
    olds = [request.progress.plan for request in requests if request.progress]
    gain_s = sum(old.delivery_s - new.delivery_s for old, new in zip(olds, plans, strict=True))
    if len(plans) > 1:
        return gain_s >= policy.min_gain_s
    request, old = requests[0], olds[0]
    if (abs(gain_s) if chooses_its_look(request.job) else gain_s) >= policy.min_gain_s:
        return True
    if request.avoid.isdisjoint(old.nodes()):
        return False
    is_cheap = gain_s > -policy.around_faults_s
    if is_crowded():
        return is_cheap or any(task.node in request.avoid for task in old.tasks if task.target)
    return is_cheap and not is_waiting(old, policy, request.now_s + policy.last_look_s)


def waiting_looks(standings: Iterable[Standing], policy: MovePolicy, now_s: float) -> list[str]:
    """Return the waiting jobs that have a limit on cloud, in the order in which their commands leave."""
    looks = (one for one in standings if is_waiting(one.plan, policy, now_s) and chooses_its_look(one.job))
    return [one.job.key for one in sorted(looks, key=lambda one: one.plan.uplink_s)]


class WaitingJobs:
    """Names the jobs to plan again. It is asked every `review_gap_s`."""

    def __init__(self, policy: Policy) -> None:
        self._policy = policy
        self._reviewed_s = -math.inf
        self._called: dict[str, tuple[_Cell, int]] = {}
        """The jobs of the latest calls, each with its place and the revision that its plan had."""
        self._rests_s: dict[str | _Cell, float] = {}
        """Until when each of these jobs, and any job of these places, is not called."""

    def last_looks(
        self, standings: Iterable[Standing], long_down: Collection[str], now_s: float
    ) -> list[str]:
        policy, since_s, self._reviewed_s = self._policy.moves, self._reviewed_s, now_s
        return [
            job.key
            for job, plan, _, _ in standings
            if is_waiting(plan, policy, max(now_s, since_s + policy.last_look_s))
            and not is_waiting(plan, policy, now_s + policy.last_look_s)
            if chooses_its_look(job) or not plan.nodes().isdisjoint(long_down)
        ]

    def calls(self, standings: Iterable[Standing], now_s: float) -> list[str]:
        """Return the next job of each place whose cameras may have time. Ask again once those have been planned."""
        policy = self._policy.moves
        near = [one for one in standings if one.start_s < now_s + policy.call_s]
        self._learn(near, now_s)
        queues: dict[_Cell, list[tuple[int, float, str, int]]] = {}
        for job, plan, start_s, _ in near:
            if not is_waiting(plan, policy, now_s) or job.key in self._rests_s:
                continue
            captures = [step for step in job.steps if step.op == CAPTURE]
            cell = captures[0].lat // _PLACE_DEG, captures[0].lon // _PLACE_DEG
            is_far_back = plan.captured_s > max(now_s, start_s) + policy.call_s
            if cell not in self._rests_s and is_far_back and may_be_called(job, self._policy):
                turn = len(captures), start_s - plan.delivery_s, job.key, plan.revision
                queues.setdefault(cell, []).append(turn)
        firsts = ((cell, min(queue)) for cell, queue in queues.items())
        self._called = {key: (cell, revision) for cell, (_, _, key, revision) in firsts}
        return list(self._called)

    def _learn(self, standings: list[Standing], now_s: float) -> None:
        """Note what the latest calls have shown. A job's new plan tells how far its place's cameras are booked."""
        policy = self._policy.moves
        for job, plan, _, due_s in (one for one in standings if one.job.key in self._called):
            cell, revision = self._called[job.key]
            if plan.revision == revision:
                self._rests_s |= {job.key: now_s + policy.call_s, cell: now_s + policy.review_gap_s / 2}
            else:
                booked_s = min(plan.captured_s - policy.call_s, now_s + policy.call_s / 2)
                self._rests_s |= {job.key: due_s, cell: booked_s}
        self._rests_s = {name: until_s for name, until_s in self._rests_s.items() if until_s > now_s}
