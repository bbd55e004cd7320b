"""Finds the cause for which a job is refused. If a plan exists but is late, that is its longest delay."""

from datetime import datetime, timedelta
from typing import NamedTuple

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import (
    Cause,
    LongSteps,
    NoAccess,
    NoCrosslinks,
    NoDaylight,
    NoStore,
    Obstacle,
    TooManyPieces,
    WindowAfterDeadline,
    WindowOver,
    WindowTooFar,
)
from overfly.orbits.light import lacks_daylight
from overfly.planning.problem.job_graph import JobGraph
from overfly.planning.tier import CAMERAS, ENERGY, LINES, LINKS, PASSES, PROCESSORS, STORAGE, TURNS
from overfly.resources.timelines import Ints

_MAX_PIECES = 200_000
"""The planner keeps track of every piece. The largest order of an area has half as many, at a `byte_scale` of 1."""
_FOR_A_CAPTURE = (CAMERAS, STORAGE, TURNS, ENERGY)
_SHORTAGE = {
    CAMERAS: Obstacle.CAMERAS,
    PROCESSORS: Obstacle.PROCESSORS,
    STORAGE: Obstacle.STORAGE,
    LINKS: Obstacle.CROSSLINKS,
    PASSES: Obstacle.PASSES,
    TURNS: Obstacle.TURNS,
    ENERGY: Obstacle.ENERGY,
    LINES: Obstacle.LINES,
}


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


def no_access(capture: Step, request: PlanRequest, epoch: datetime, last_s: float) -> Cause:
    """Return why no satellite can make a capture by `last_s`, where the search has ended."""
    (opens_s, closes_s), from_s = capture.window_s(epoch), max(request.uplink_s, request.start_s)

    def date(time_s: float) -> datetime:
        return epoch + timedelta(seconds=round(time_s))

    if closes_s <= from_s:
        return WindowOver(capture.id, date(from_s))
    if opens_s > max(last_s, request.uplink_s + MAX_NOT_BEFORE_S):
        return WindowTooFar(capture.id, date(request.uplink_s))
    first_s = max(from_s, opens_s)
    if (light := capture.min_sun_elevation_deg) is not None and lacks_daylight(capture, epoch, first_s):
        return NoDaylight(capture.id, light, has_window=closes_s <= first_s + MAX_NOT_BEFORE_S)
    if opens_s > max(last_s, request.due_s):
        return WindowAfterDeadline(capture.id, date(request.due_s))
    return NoAccess(
        capture.id,
        capture.min_sun_elevation_deg,
        capture.max_off_nadir_deg,
        bool(capture.window),
        capture.satellite,
    )


def too_large(graph: JobGraph, fleet: Fleet) -> NoStore | TooManyPieces | None:
    """Return a cause if part of the job is too large even for an empty satellite, or if it has too many pieces."""
    if no_store := _no_store_for(*graph.largest_need(), fleet):
        return no_store
    pieces = _pieces(graph)
    return TooManyPieces(pieces, _MAX_PIECES, fleet.settings.piece_mb) if pieces > _MAX_PIECES else None


def fits_with_spare_storage(graph: JobGraph, fleet: Fleet) -> bool:
    """Return whether the job would not be `too_large` if no share of a store were kept spare."""
    return graph.largest_need()[1] <= fleet.largest_store_mb and _pieces(graph) <= _MAX_PIECES


def _pieces(graph: JobGraph) -> int:
    return sum(artifact.piece_count for artifact in graph.artifacts.values())


def _no_store_for(part: str, needs_mb: float, fleet: Fleet) -> NoStore | None:
    storage_mb = fleet.largest_store_mb
    spare_mb = storage_mb * fleet.settings.spare_storage_share
    return NoStore(part, needs_mb, storage_mb, spare_mb) if needs_mb > storage_mb - spare_mb else None


def without_crosslinks(cause: Cause, graph: JobGraph, fleet: Fleet) -> Cause:
    """Return `cause` as it applies to a fleet whose satellites can send each other nothing."""
    if cause is not Obstacle.CROSSLINKS:
        return cause
    if any(station.processors for station in fleet.stations):
        return Obstacle.PASSES_FOR_INPUTS
    return NoCrosslinks(_no_store_for("all its steps", graph.size_mb(graph.position), fleet))


def no_plan(shortages: Ints, *, is_queueing: bool = False) -> Obstacle:
    """Return why no plan was found, given how often each kind of resource ran short in the search.

    Lines, passes and crosslinks take precedence: they are tried only after cameras and processors have been found,
    so their counts are lower. But where turns crowd the cameras and the job `is_queueing` for most of its time, any
    link would be too late, and is not to blame.
    """
    if is_queueing and shortages[TURNS]:
        return _SHORTAGE[max((CAMERAS, TURNS, PROCESSORS, ENERGY), key=lambda kind: shortages[kind])]
    if shortages[ENERGY] > max(shortages[LINES], shortages[PASSES], shortages[LINKS]):
        return Obstacle.ENERGY
    for late_stage in (LINES, PASSES, LINKS):
        if shortages[late_stage] > shortages[STORAGE]:
            return _SHORTAGE[late_stage]
    if shortages[STORAGE] * 2 > shortages.max():
        return Obstacle.STORAGE
    return _SHORTAGE[int(shortages.argmax())] if shortages.any() else Obstacle.OVERFLIGHTS


def for_long_steps(cause: Cause, least_s: float, first_access_s: float, allowed_s: float) -> Cause:
    """Return `cause`, unless the steps themselves, which take `least_s`, are what is too long for `allowed_s`."""
    is_too_long = least_s > allowed_s or (cause is Obstacle.OVERFLIGHTS and least_s > first_access_s)
    return LongSteps(least_s) if is_too_long else cause


def too_slow(
    parts: Breakdown, barred_s: float, first_access_s: float, shortages: Ints, queued_s: float
) -> Obstacle:
    """Return why a plan is late, which is the cause of the longest delay in `parts`.

    For the first `barred_s` a capture's own terms do not allow it. Any wait for a capture beyond `first_access_s` is
    blamed on whatever a capture needs that ran short most often. A wait for a processor is blamed on the batteries if
    those ran short more often than the processors.

    The job would wait `queued_s` for its captures even with idle processors, so those are never blamed for that part.
    """
    delays_s = dict.fromkeys([Obstacle.OVERFLIGHTS, *_SHORTAGE.values()], 0.0)
    delays_s[Obstacle.TOO_EARLY], delays_s[Obstacle.OVERFLIGHTS] = barred_s, first_access_s - barred_s
    delays_s[_scarcest(_FOR_A_CAPTURE, shortages)] += queued_s
    delays_s[_scarcest((PROCESSORS, *_FOR_A_CAPTURE), shortages)] += (
        parts.capture_s - first_access_s - queued_s
    )
    delays_s[Obstacle.PROCESSORS] += parts.compute_s
    delays_s[_SHORTAGE[max((PROCESSORS, ENERGY), key=lambda kind: shortages[kind])]] += parts.queue_s
    delays_s[Obstacle.CROSSLINKS], delays_s[Obstacle.PASSES] = parts.gather_s, parts.downlink_s
    delays_s[Obstacle.LINES] = parts.lines_s
    return max(delays_s, key=delays_s.__getitem__)


def for_booked_overflight(waited_s: float, late_s: float, shortages: Ints) -> Obstacle:
    """Return why a plan is `late_s` late whose longest delay is the wait for a first overflight.

    If it has `waited_s` more for a later one, and would be in time without that, the first is booked and not missing.
    """
    return _scarcest(_FOR_A_CAPTURE, shortages) if waited_s >= late_s else Obstacle.OVERFLIGHTS


def _scarcest(kinds: tuple[int, ...], shortages: Ints) -> Obstacle:
    """Return the obstacle for whichever of `kinds` ran short most often. If none did, overflights are too few."""
    kind = max(kinds, key=lambda kind: shortages[kind])
    return _SHORTAGE[kind] if shortages[kind] else Obstacle.OVERFLIGHTS
