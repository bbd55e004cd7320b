"""How far ahead the planner looks, which bounds the work of a search."""

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import PlanRequest
from overfly.model.jobs.refusals import BeyondHorizon

_HOUR_S = 3600
HORIZON_S = 30 * _HOUR_S
"""Nothing is planned later than this after a job's start."""


def horizon_s(fleet: Fleet, request: PlanRequest) -> int:
    """Return the latest mission time that the search considers, which is normally the job's deadline.

    For a new job with a short deadline it is some hours later, so that a refusal can suggest one that would work.
    """
    from_s = max(request.uplink_s, request.start_s)
    sparseness = fleet.policy.search.reference_satellites / len(fleet.satellites)
    at_least_s = 0 if request.progress else _HOUR_S * min(max(4 * sparseness, 4), 24)
    return int(min(max(request.due_s, from_s + at_least_s), from_s + HORIZON_S))


def beyond_horizon(request: PlanRequest) -> tuple[BeyondHorizon, ...]:
    """Return what a refusal must admit if the job's deadline is later than any search looks, or else nothing."""
    is_beyond = request.due_s > max(request.uplink_s, request.start_s) + HORIZON_S
    return (BeyondHorizon(HORIZON_S),) if is_beyond else ()
