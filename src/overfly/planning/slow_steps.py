"""How long a repair books the steps of a job after a battery has cut one of them short.

Nobody knows how much that step had left, or how slow the next one is, and each further cut may cost an orbit. So every
step counts as having been as slow, and gets as wide a *margin* on top of that as the job can afford:

- Time in which its satellite would be idle, as while it waits for a pass, costs the job nothing. It takes all of that.
- A job that is late anyway may be later still, for the margin that a second cut would have given it.
- One that would have no time left after another cut may take until it must end.

A step that was cut short shows how slow it really is only when it has run to its end. If the slots of the later steps
are too short for that, a late job that could not outlast another cut has them lengthened before they begin.
"""

import math
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Output, Plan, PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.model.operations.performance import Performance
from overfly.planning.problem.job_graph import JobGraph

_WIDEST_MARGIN = 5
_SEARCHES = 6
"""The widest margin is tried first, and the other searches bisect."""
_CUT_COSTS_S = 3 * 3600
"""What a cut may cost: an orbit until ground control hears of it, and another until the next slot."""
_NO_DELAY_S = 60


def with_longer_slots(fleet: Fleet, request: PlanRequest) -> PlanRequest:
    """Return `request` with the least margin for each step that was cut short."""
    cut_s = request.progress.cut_short_s if request.progress else {}
    return _booking(request, {step: fleet.policy.energy.longer_slot * s for step, s in cut_s.items()})


def with_idle_time_booked(
    fleet: Fleet, request: PlanRequest, plan: Plan, search: Callable[[PlanRequest], Plan | Refusal]
) -> Plan | Refusal:
    """Return the plan with the widest margin that `search` finds.

    `plan` has the least, and will do otherwise. But a late job gives up no working plan for slots that seem too short.
    """
    if not request.progress or not (cut_s := request.progress.cut_short_s):
        return plan
    policy, deadline_s = fleet.policy.energy, request.start_s + request.job.deadline_s
    guessed_s = _if_as_slow_s(fleet, request.job, cut_s)
    is_late, is_last_chance = plan.delivery_s > deadline_s, plan.delivery_s + _CUT_COSTS_S > request.due_s
    low, high = 1.0, float(_WIDEST_MARGIN)
    margin = high
    for _ in range(_SEARCHES):
        least_s = {
            step: max(max(margin, policy.longer_slot) * cut_s.get(step, 0), margin * takes_s)
            for step, takes_s in guessed_s.items()
        }
        by_s = plan.delivery_s + _NO_DELAY_S
        if not is_late:
            by_s = min(by_s, deadline_s)
        elif is_last_chance or margin <= policy.longer_slot**2:
            by_s = request.due_s
        if isinstance(wider := search(_booking(request, least_s)), Plan) and wider.delivery_s <= by_s:
            plan, low = wider, margin
        else:
            high = margin
        if low == high:
            break
        margin = math.sqrt(low * high)
    if low == 1 and (is_late or is_last_chance) and request.aim == "improve":
        least_s = {step: max(policy.longer_slot * cut_s.get(step, 0), s) for step, s in guessed_s.items()}
        return search(_booking(request, least_s))
    return plan


def taken_s(fleet: Fleet, plan: Plan, ends_s: Mapping[Output, float]) -> dict[str, float]:
    """Return how much of its slot each step that has ended at `ends_s` took, at a processor's usual speed."""
    return {
        task.output.step: (min(ends_s[task.output], task.end_s) - task.start_s)
        * fleet.capabilities[task.node].speedup
        for task in plan.tasks
        if task.output in ends_s
    }


def needs_longer_slots(
    fleet: Fleet, job: Job, plan: Plan, took_s: Mapping[str, float], now_s: float, last_s: float
) -> bool:
    """Return whether a slot ahead is too short for what steps `took_s`, and a cut there would end after `last_s`."""
    ahead = {task.output: task.end_s for task in plan.tasks if task.inputs and task.start_s > now_s}
    guessed_s = _if_as_slow_s(fleet, job, took_s)
    is_short = any(slot_s < guessed_s[step] for step, slot_s in taken_s(fleet, plan, ahead).items())
    return is_short and plan.delivery_s + _CUT_COSTS_S > last_s


def _if_as_slow_s(fleet: Fleet, job: Job, known_s: Mapping[str, float]) -> dict[str, float]:
    """Return how long each step takes if it is as slow as the slowest of those in `known_s`."""
    declared_s = JobGraph(job, fleet, Performance(), {}, {}).duration_s
    slowness = max(known_s.get(step, 0) / max(takes_s, 1) for step, takes_s in declared_s.items())
    slowness = min(slowness, fleet.policy.energy.slowest_guess)
    return {step: slowness * takes_s for step, takes_s in declared_s.items()}


def _booking(request: PlanRequest, least_s: Mapping[str, float]) -> PlanRequest:
    """Return `request` with the least time to book for some steps."""
    if not request.progress or not least_s:
        return request
    return replace(request, progress=replace(request.progress, cut_short_s=dict(least_s)))
