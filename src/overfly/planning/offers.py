"""Finds the counter-offer for a job that is refused for capacity: the earliest deadline that would fit.

A deadline fits if the job can be delivered a margin before it, and if the cameras' queues give it a place. Those keep
some overflights for others, depending on the deadline. The first deadline with a place is found by bisection, which
schedules nothing. When the job could be delivered is known in one of three ways:

1. The search has found a plan that is late.
2. The queues have turned the job away, which costs next to nothing, and so should the offer. The job is then allowed as
   long after its captures as the queues allow any job.
3. Otherwise a *sketch* of a plan is made, which is cheap beside the search that has failed.

No deadline helps a job that is refused for the crosslinks' backlog, since it would be planned just as soon. That
refusal says when to come back.
"""

from bisect import bisect_left
from collections.abc import Callable

from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.planning.fitting import Fitter
from overfly.planning.headroom import Admission
from overfly.planning.problem.horizon import HORIZON_S, horizon_s
from overfly.planning.problem.problem import Manner
from overfly.resources.timelines import NEVER

_FIRST_LOOK_S = 3 * 3600
"""An offer is sought up to this long after the job's deadline, and only then as far as any plan may reach."""
_STEP_S = 600
"""The queues are asked about deadlines that are this far apart."""


def with_offer(fleet: Fleet, fitter: Fitter, request: PlanRequest, refusal: Refusal) -> Refusal:
    """Return the refusal of a new job with the earliest deadline that would fit, if one can be found."""
    if not refusal.is_for_capacity or refusal.is_for_backlog:
        return refusal
    from_s = max(request.job.deadline_s, refusal.earliest_deadline_s or 0)
    for most_s in sorted({min(from_s + _FIRST_LOOK_S, HORIZON_S), HORIZON_S} if from_s < HORIZON_S else ()):
        longer = _with_deadline(request, most_s)
        with fitter.ledger.covering(request.now_s, horizon_s(fleet, longer)):
            offer_s = _offer_s(fleet, fitter, request, longer, refusal.earliest_deadline_s)
        if offer_s is not None:
            is_unknown = fitter.weather.unknown_weather(
                request.job, request.start_s, request.start_s + offer_s
            )
            return replace(refusal, earliest_deadline_s=None if is_unknown else offer_s)
    return refusal


def _offer_s(
    fleet: Fleet, fitter: Fitter, asked: PlanRequest, longer: PlanRequest, least_s: float | None
) -> float | None:
    """Return an offer up to the deadline of `longer`, if there is one. `least_s` is what a late plan needs."""
    if (head_s := fitter.queues(longer)) is None or head_s(longer) > longer.due_s:
        return None
    admission, after_captures_s = Admission(asked, fitter.ledger, fleet.policy.admission), 0.0
    if least_s is None and head_s(asked) == NEVER:
        least_s, after_captures_s = 0, fleet.policy.admission.last_cameras_s
    elif least_s is None:
        sketch = fitter.plan(longer, Manner.SKETCH)
        if isinstance(sketch, Plan):
            least_s = admission.earliest_deadline_s(sketch.delivery_s)
        elif (least_s := sketch.earliest_deadline_s) is None:
            return None

    def fits(deadline_s: float) -> bool:
        request = _with_deadline(asked, deadline_s)
        return head_s(request) + after_captures_s <= admission.latest_delivery_s(request.due_s)

    next_minute_s = 60 * (asked.job.deadline_s // 60 + 1)
    return _first(fits, range(int(max(least_s, next_minute_s)), int(longer.job.deadline_s) + 1, _STEP_S))


def _with_deadline(request: PlanRequest, deadline_s: float) -> PlanRequest:
    job = replace(request.job, deadline_s=deadline_s)
    return replace(request, job=job, due_s=request.start_s + deadline_s)


def _first(fits: Callable[[float], bool], deadlines_s: range) -> float | None:
    if not deadlines_s:
        return None
    at = 0 if fits(deadlines_s[0]) else bisect_left(deadlines_s, True, lo=1, key=fits)
    return float(deadlines_s[at]) if at < len(deadlines_s) else None
