"""Finds the counter-offer for a refused job: an early deadline for which a plan has been made.

The search depends on the deadline, so only planning the job with it shows that it fits. That is done for a guess, and
if it fails, for the guess that follows from that refusal. A deadline looks as if it would fit if the job can be
delivered a margin before it, and if the cameras' queues give it a place. Those keep some overflights for others,
depending on the deadline. The first deadline with a place is found by bisection, which schedules nothing.
When the job could be delivered is known in one of three ways:

1. The search has found a plan that is late.
2. The queues have turned the job away, which costs next to nothing, and so should the guess. The job is then allowed as
   long after its captures as the queues allow any job.
3. Otherwise a *sketch* of a plan is made, which is cheap beside the search that has failed.

If no guess fits, a deadline may still do that makes the job *patient*. The search starts at the head of the cameras'
queue whatever the deadline, and may find only full stores there, while `patience.py` puts the start itself off.
A few such deadlines are sketched, and the first that looks as if it would fit is planned, as it would be if it came.

No deadline helps a job that is refused for the crosslinks' backlog, since it would be planned just as soon. That
refusal says when to come back.
"""

import math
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
_MOST_PLANS = 4
"""So many guesses are planned at most. Each after the first is at least a step later, and the steps grow."""

_PATIENT_FACTORS = 1, 1.5, 2, 3, math.inf
"""The deadlines that are tried for a patient job, as multiples of the least that it can have."""

PlanNew = Callable[[PlanRequest], Plan | Refusal]
PutOff = Callable[[PlanRequest], PlanRequest | None]


def with_offer(
    fleet: Fleet, fitter: Fitter, plan: PlanNew, request: PlanRequest, refusal: Refusal
) -> Refusal:
    """Return the refusal of a new job with a deadline for which `plan` has made a plan, or else with none."""
    asked, answer = request, refusal
    for tried in range(_MOST_PLANS):
        if (guess_s := _guess_s(fleet, fitter, asked, answer)) is None:
            break
        guess_s = max(guess_s, min(asked.job.deadline_s + _STEP_S * tried**2, HORIZON_S))
        asked = _with_deadline(request, guess_s)
        if isinstance(found := plan(asked), Plan):
            return replace(refusal, earliest_deadline_s=guess_s)
        answer = found
    return replace(refusal, earliest_deadline_s=None)


def with_patient_offer(
    fleet: Fleet, fitter: Fitter, put_off: PutOff, request: PlanRequest, refusal: Refusal
) -> Refusal:
    """Return a refusal that has no offer with a deadline for which the job has a plan once it is put off, if any."""
    if refusal.earliest_deadline_s or refusal.is_for_backlog or not refusal.is_for_capacity:
        return refusal
    least_s = max(fleet.policy.patience.deadline_s, _STEP_S)
    for deadline_s in sorted({float(min(factor * least_s, HORIZON_S)) for factor in _PATIENT_FACTORS}):
        if deadline_s <= request.job.deadline_s or not (
            later := put_off(_with_deadline(request, deadline_s))
        ):
            continue
        if fitter.weather.unknown_weather(later.job, later.start_s, later.due_s):
            break
        with fitter.ledger.covering(later.now_s, horizon_s(fleet, later)):
            if isinstance(fitter.plan(later, Manner.SKETCH), Plan):
                is_planned = isinstance(fitter.plan(later), Plan)
                return replace(refusal, earliest_deadline_s=deadline_s) if is_planned else refusal
    return refusal


def _guess_s(fleet: Fleet, fitter: Fitter, request: PlanRequest, refusal: Refusal) -> float | None:
    """Return the earliest deadline that looks as if it would fit, if there is one."""
    if refusal.is_for_backlog:
        return None
    from_s = max(request.job.deadline_s, refusal.earliest_deadline_s or 0)
    is_sought = refusal.is_for_capacity and from_s < HORIZON_S
    for most_s in sorted({min(from_s + _FIRST_LOOK_S, HORIZON_S), HORIZON_S} if is_sought else ()):
        longer = _with_deadline(request, most_s)
        with fitter.ledger.covering(request.now_s, horizon_s(fleet, longer)):
            if guess_s := _first_fitting_s(fleet, fitter, request, longer, refusal.earliest_deadline_s):
                return guess_s
    return refusal.earliest_deadline_s


def _first_fitting_s(
    fleet: Fleet, fitter: Fitter, asked: PlanRequest, longer: PlanRequest, least_s: float | None
) -> float | None:
    """Return a guess up to the deadline of `longer`, if there is one. `least_s` is what a late plan needs."""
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
