"""Why a job is refused, in an analyst's words. For a plan that is late, that is where its time goes."""

from typing import NamedTuple

from overfly.model.fleet import Fleet
from overfly.model.job import Job, Step
from overfly.model.plan import Plan
from overfly.planning.situation import usable_storage_mb
from overfly.planning.survey import CAMERAS, LINKS, PASSES, PROCESSORS, STORAGE
from overfly.planning.timeline import Ints
from overfly.planning.work import Shape

_SHORTAGE = {
    CAMERAS: "the cameras that pass over its targets are fully booked",
    PROCESSORS: "the processors that could run its steps have too little time left",
    STORAGE: "the satellites that could hold its data have too little storage left",
    LINKS: "the crosslinks cannot bring its inputs together in time",
    PASSES: "the passes over ground stations cannot bring its product down in time",
}
FEW_LOOKS = "there are too few looks at its targets in time"
RESERVED = (
    "it could meet its deadline only on camera time, processor time or storage "
    "that is kept for urgent jobs, smaller jobs and repairs"
)
NO_MARGIN = "it could meet its deadline, but not with the margin of time that is kept for repairs"
NOT_BOOKED = "the plan that was to be repaired is no longer booked"
NO_UPLINK = "the uplinks have no room for its orders"


class Breakdown(NamedTuple):
    """The wait, split along the path that ends last."""

    look_s: float
    """Until the capture is over. The order's way up is part of this."""
    queue_s: float
    """Waiting for a processor."""
    compute_s: float
    gather_s: float
    downlink_s: float


def breakdown(job: Job, plan: Plan, start_s: float) -> Breakdown:
    tasks = {task.output: task for task in plan.tasks}
    arrivals_s = {(task.output, task.node): task.end_s for task in plan.tasks}
    for shipment in plan.shipments:
        place = shipment.output, shipment.destination
        arrivals_s[place] = max(shipment.arrival_s, arrivals_s.get(place, 0))
    task = next(task for task in plan.tasks if task.output.step == job.product)
    downlink_s = plan.delivery_s - task.end_s
    queue_s = compute_s = gather_s = 0.0
    while task.inputs:
        here_s, last = max((arrivals_s.get((output, task.node), 0), output) for output in task.inputs)
        queue_s += task.start_s - here_s
        compute_s += task.end_s - task.start_s
        task = tasks[last]
        gather_s += here_s - task.end_s
    return Breakdown(task.end_s - start_s, queue_s, compute_s, gather_s, downlink_s)


def no_look(capture: Step) -> str:
    light = capture.min_sun_elevation_deg
    daylight = "" if light is None else f" in daylight (the sun {light:g} degrees high)"
    return f"no satellite that an order can reach has a look at '{capture.id}'{daylight} in time"


def too_large(shape: Shape, fleet: Fleet) -> str | None:
    """If some part of the job would not fit even in an empty store."""
    needs_mb, usable_mb = shape.needs_mb(), usable_storage_mb(fleet)
    part = max(needs_mb, key=needs_mb.__getitem__)
    if needs_mb[part] <= usable_mb:
        return None
    storage_mb = fleet.satellite.storage_mb
    return (
        f"Overfly books storage for {part} on one satellite, all at once: {needs_mb[part]:,.0f} MB. "
        f"A satellite has {storage_mb:,.0f} MB, of which {storage_mb - usable_mb:,.0f} MB is kept for repairs"
    )


def no_plan(shortages: Ints) -> str:
    """Links and passes are tried only once the rest has been found, so they come before counts of the rest."""
    for late_stage in (PASSES, LINKS):
        if shortages[late_stage] > shortages[STORAGE]:
            return _SHORTAGE[late_stage]
    if shortages[STORAGE] * 2 > shortages.max():
        return _SHORTAGE[STORAGE]
    return _SHORTAGE[int(shortages.argmax())] if shortages.any() else FEW_LOOKS


def too_slow(parts: Breakdown, first_look_s: float, shortages: Ints) -> str:
    """For a plan that exists but is late: the largest part of its wait, and what looks were passed over for."""
    passed_over = max((PROCESSORS, CAMERAS, STORAGE), key=lambda kind: shortages[kind])
    waits_s = dict.fromkeys([FEW_LOOKS, *_SHORTAGE.values()], 0.0)
    waits_s[FEW_LOOKS] = first_look_s
    waits_s[_SHORTAGE[passed_over] if shortages[passed_over] else FEW_LOOKS] += parts.look_s - first_look_s
    waits_s[_SHORTAGE[PROCESSORS]] += parts.queue_s + parts.compute_s
    waits_s[_SHORTAGE[LINKS]], waits_s[_SHORTAGE[PASSES]] = parts.gather_s, parts.downlink_s
    return max(waits_s, key=waits_s.__getitem__)
