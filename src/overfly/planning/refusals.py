"""Explains to the analyst why a job was refused. If a plan exists but is late, the reason is its longest delay."""

from collections.abc import Collection
from datetime import datetime, timedelta
from typing import NamedTuple

from overfly.model.fleet import Fleet
from overfly.model.job import Job, Step
from overfly.model.job_format import MAX_NOT_BEFORE_S
from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.planning.problem.job_graph import JobGraph
from overfly.planning.tier import CAMERAS, ENERGY, LINES, LINKS, PASSES, PROCESSORS, STORAGE, TURNS
from overfly.resources.timelines import Ints

_MAX_PIECES = 200_000
"""The planner keeps track of every piece. The largest order of an area has half as many, at a `byte_scale` of 1."""
_MAX_NAMED = 6
NO_ENERGY = "the batteries of the satellites that could do its work have too little energy left"
ASSUMED_NO_ENERGY = (
    f"{NO_ENERGY}, or that is only assumed: a satellite whose host has just restarted "
    "assumes the worst of its charge until the Sun has had time to fill its battery, "
    "so it may help to try again later"
)
UNSURE_OF_ENERGY = "ground control has yet to hear, after a restart, how much energy the satellites have"
KEPT_AS_SLACK = (
    "the energy that it needs is kept as slack until the satellites next report their charge, "
    "in case their hosts have restarted"
)
NO_STORAGE = (
    "the satellites that could hold its data have too little storage left for all its outputs at once, "
    "beside the room that is kept for other jobs and for repairs"
)
_SHORTAGE = {
    CAMERAS: "the cameras that pass over its targets are fully booked",
    PROCESSORS: "the processors that could run its steps have too little time left",
    STORAGE: NO_STORAGE,
    LINKS: "the crosslinks cannot bring its inputs together in time",
    PASSES: "the passes over ground stations cannot bring its product down in time",
    TURNS: "the satellites that pass over its targets have no time to turn between their captures",
    ENERGY: NO_ENERGY,
    LINES: "the lines between stations cannot carry its data in time",
}
FEW_OVERFLIGHTS = "too few satellites pass over its targets before the deadline"
_WHEN_POSSIBLE = 'with `"start": "when_possible"` its deadline would count from then'
TOO_EARLY = f"the daylight or the time window that its captures ask for comes too late; {_WHEN_POSSIBLE}"
RESERVED = (
    "it could meet its deadline only on camera time, processor time or storage "
    "that is kept for urgent jobs, smaller jobs and repairs"
)
RESERVED_WITH_LINES = RESERVED.replace("processor time", "processor time, time on the lines between stations")
NO_MARGIN = (
    "it could meet its deadline, but not with the margin of time that is kept for repairs and urgent jobs"
)
CONGESTED = (
    "the crosslinks are congested, and their time is kept for repairs and for jobs that need less of it"
)
OVERCOMMITTED = "the fleet has more work than its crosslinks can carry in time"
NOT_RESERVED = "the plan that was to be repaired no longer holds its reservations"
NO_SITES = "too few of the sites that could keep its product are up"
OVERTAKEN = "it takes so long to plan that other jobs have each time taken what its plan needed; split it"
PLANNED_TOO_LATE = "its deadline has passed while it waited for ground control to plan it; submit it again"
TOO_SLOW_TO_PLAN = (
    "it has taken longer to plan than Overfly allows one job; "
    "split it into smaller jobs, or submit it again if ground control's computer was overloaded"
)
NO_UPLINK = "the uplinks have no room for its commands"


class Breakdown(NamedTuple):
    """A plan's latency, split along its critical path."""

    capture_s: float
    """The time from the job's start to the end of the capture, including the time to uplink the command."""
    queue_s: float
    """The time spent waiting for a processor."""
    compute_s: float
    gather_s: float
    downlink_s: float
    """The time until the data has reached a station, be it the product or an input."""
    lines_s: float
    """The time from then on that it takes to cross the lines between stations."""


def breakdown(fleet: Fleet, job: Job, plan: Plan, start_s: float) -> Breakdown:
    tasks = {task.output: task for task in plan.tasks}
    arrivals_s = {(task.output, task.node): task.end_s for task in plan.tasks}
    landed_s = {task.output: task.end_s for task in plan.tasks}
    for transfer in plan.transfers:
        place = transfer.output, transfer.destination
        arrivals_s[place] = max(transfer.arrival_s, arrivals_s.get(place, 0))
        landings_s = (hop.end_s for hop in transfer.route if fleet.is_station(hop.to))
        if not fleet.is_station(transfer.source):
            landed_s[transfer.output] = max(next(landings_s, 0), landed_s.get(transfer.output, 0))
    task = next(task for task in plan.tasks if task.output.step == job.product)
    downlink_s, lines_s = landed_s[task.output] - task.end_s, plan.delivery_s - landed_s[task.output]
    queue_s = compute_s = gather_s = 0.0
    while task.inputs:
        here_s, last = max((arrivals_s.get((output, task.node), 0), output) for output in task.inputs)
        queue_s += task.start_s - here_s
        compute_s += task.end_s - task.start_s
        is_on_ground, task = fleet.is_station(task.node), tasks[last]
        if is_on_ground:
            down_s = min(landed_s[last], here_s)
            downlink_s, lines_s = downlink_s + down_s - task.end_s, lines_s + here_s - down_s
        else:
            gather_s += here_s - task.end_s
    return Breakdown(task.end_s - start_s, queue_s, compute_s, gather_s, downlink_s, lines_s)


def of(shortage: str) -> Refusal:
    """Return the refusal for one of this module's reasons why a search has found no plan in time."""
    return Refusal(shortage, lack="room" if shortage == NO_STORAGE else None)


def no_access(capture: Step, request: PlanRequest, epoch: datetime, last_s: float) -> str:
    """Return the reason for a capture that no satellite can make by `last_s`, where the search has ended."""
    (opens_s, closes_s), from_s = capture.window_s(epoch), max(request.uplink_s, request.start_s)

    def date(time_s: float) -> str:
        return (epoch + timedelta(seconds=round(time_s))).isoformat()

    window = f"the `window` of '{capture.id}'"
    if closes_s <= from_s:
        return (
            f"{window} is over before the capture could begin, which is at {date(from_s)} by this fleet's clock; "
            "give a later window"
        )
    if opens_s > max(last_s, request.uplink_s + MAX_NOT_BEFORE_S):
        return (
            f"{window} opens over {MAX_NOT_BEFORE_S // 86_400} days from now, which is {date(request.uplink_s)} by "
            "this fleet's clock, and a job waits no longer; order it nearer to that time"
        )
    if opens_s > max(last_s, request.due_s):
        return f"{window} opens after the job's deadline, {date(request.due_s)}; {_WHEN_POSSIBLE}"
    light, view = capture.min_sun_elevation_deg, capture.max_off_nadir_deg
    terms = "" if light is None else f" in daylight (the sun {light:g} degrees high)"
    terms += "" if view is None else f" at most {view:g} degrees off nadir"
    terms += " within its window and" if capture.window else ""
    return f"no satellite can be commanded in time to image '{capture.id}'{terms} before the deadline"


def for_outages(refusal: Refusal, nodes: Collection[str]) -> str:
    """Return the reason for a job that had a plan, but has this `refusal` once it keeps clear of planned outages."""
    named = ", ".join(sorted(nodes)[:_MAX_NAMED]) + (" and others" if len(nodes) > _MAX_NAMED else "")
    reason = f"it would need nodes that have a planned outage before it is done ({named})"
    is_for_load = refusal.retry_after_s is not None or refusal.lack in ("room", "margin")
    return f"{reason}, and without those {refusal.reason}" if is_for_load else reason


def with_slow_commands(refusal: Refusal) -> str:
    """Return the reason for a job that has this `refusal` once it allows for the time that its commands take."""
    if refusal.lack:
        return refusal.reason
    return f"{refusal.reason}, given the time that its commands take on slow links"


def after_slow_planning(refusal: Refusal, lead_s: float) -> str:
    """Return the reason for a job that had a plan, but has this `refusal` once it allows for the time to make one."""
    return f"it takes so long to plan that it could begin only in {lead_s:.0f} s, and then {refusal.reason}"


def too_large(graph: JobGraph, fleet: Fleet) -> str | None:
    """Return a reason for refusal if part of the job is too large even for an empty satellite, or else None.

    A job is also refused if it has more pieces than can be planned.
    """
    if reason := _no_store_for(*graph.largest_need(), fleet):
        return reason
    if (pieces := sum(artifact.piece_count for artifact in graph.artifacts.values())) > _MAX_PIECES:
        return (
            f"its outputs make {pieces:,} pieces at this fleet's `piece_mb` of {fleet.settings.piece_mb:g}, "
            f"and Overfly plans at most {_MAX_PIECES:,} for one job"
        )
    return None


def fits_with_spare_storage(graph: JobGraph, fleet: Fleet) -> bool:
    """Return whether the job would not be `too_large` if no share of a store were kept spare."""
    pieces = sum(artifact.piece_count for artifact in graph.artifacts.values())
    return graph.largest_need()[1] <= fleet.largest_store_mb and pieces <= _MAX_PIECES


def _no_store_for(part: str, needs_mb: float, fleet: Fleet) -> str | None:
    storage_mb = fleet.largest_store_mb
    spare_mb = storage_mb * fleet.settings.spare_storage_share
    if needs_mb <= storage_mb - spare_mb:
        return None
    return (
        f"Overfly books storage for {part} on one satellite, all at once: {needs_mb:,.0f} MB. "
        f"A satellite has {storage_mb:,.0f} MB, of which {spare_mb:,.0f} MB is kept for repairs"
    )


def without_crosslinks(reason: str, graph: JobGraph, fleet: Fleet) -> str:
    """Return `reason` as it applies to a fleet whose satellites can send each other nothing."""
    if reason != _SHORTAGE[LINKS]:
        return reason
    if any(station.processors for station in fleet.stations):
        return "the passes over ground stations cannot bring its inputs together in time"
    whole = _no_store_for("all its steps", graph.size_mb(graph.position), fleet)
    return f"the fleet has no crosslinks, and {whole or 'no one satellite can take all its captures in time'}"


def no_plan(shortages: Ints, *, is_queueing: bool = False) -> str:
    """Return the reason why no plan was found, given how often each kind of resource ran short in the search.

    Lines, passes and crosslinks take precedence: they are tried only after cameras and processors have been found,
    so their counts are lower. But where turns crowd the cameras and the job `is_queueing` for most of its time, any
    link would be too late, and is not to blame.
    """
    if is_queueing and shortages[TURNS]:
        return _SHORTAGE[max((CAMERAS, TURNS, PROCESSORS, ENERGY), key=lambda kind: shortages[kind])]
    if shortages[ENERGY] > max(shortages[LINES], shortages[PASSES], shortages[LINKS]):
        return NO_ENERGY
    for late_stage in (LINES, PASSES, LINKS):
        if shortages[late_stage] > shortages[STORAGE]:
            return _SHORTAGE[late_stage]
    if shortages[STORAGE] * 2 > shortages.max():
        return _SHORTAGE[STORAGE]
    return _SHORTAGE[int(shortages.argmax())] if shortages.any() else FEW_OVERFLIGHTS


def for_long_steps(reason: str, least_s: float, first_access_s: float, allowed_s: float) -> str:
    """Return `reason`, unless the steps themselves, which take `least_s`, are what is too long for `allowed_s`."""
    if least_s > allowed_s or (reason == FEW_OVERFLIGHTS and least_s > first_access_s):
        return f"even idle processors would need {least_s:,.0f} s for its steps, which leaves too little time"
    return reason


def for_short_search(reason: str, searched_s: float) -> str:
    """Return `reason` as it applies if the policy ended the search before the deadline."""
    limit = f"the fleet's `search.horizons_s` allows this job only its first {searched_s:,.0f} s"
    return f"{limit}, and within those {reason.removesuffix(' before the deadline')}"


def too_slow(parts: Breakdown, barred_s: float, first_access_s: float, shortages: Ints) -> str:
    """Return the reason why a plan is late, which is the cause of the longest delay in `parts`.

    For the first `barred_s` a capture's own terms do not allow it. Any wait for a capture beyond `first_access_s` is
    blamed on whatever a capture needs that ran short most often. A wait for a processor is blamed on the batteries if
    those ran short more often than the processors.
    """
    passed_over = max((PROCESSORS, CAMERAS, STORAGE, TURNS, ENERGY), key=lambda kind: shortages[kind])
    delays_s = dict.fromkeys([FEW_OVERFLIGHTS, *_SHORTAGE.values()], 0.0)
    delays_s[TOO_EARLY], delays_s[FEW_OVERFLIGHTS] = barred_s, first_access_s - barred_s
    delays_s[_SHORTAGE[passed_over] if shortages[passed_over] else FEW_OVERFLIGHTS] += (
        parts.capture_s - first_access_s
    )
    delays_s[_SHORTAGE[PROCESSORS]] += parts.compute_s
    delays_s[_SHORTAGE[max((PROCESSORS, ENERGY), key=lambda kind: shortages[kind])]] += parts.queue_s
    delays_s[_SHORTAGE[LINKS]], delays_s[_SHORTAGE[PASSES]] = parts.gather_s, parts.downlink_s
    delays_s[_SHORTAGE[LINES]] = parts.lines_s
    return max(delays_s, key=delays_s.__getitem__)
