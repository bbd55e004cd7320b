"""Stops a job that a fault has delayed from using up the storage that an unaffected job has reserved.

A repair reserves storage for the data that the job holds already, whether or not there is room. So a repair, and
nothing else, can overbook a store. Most of that does no harm, since reservations have slack and a satellite frees what
it may (`satellite/eviction.py`). What it may not free is data that is saved and still needed.

While a repaired job overbooks a store, ground control therefore forecasts what that store cannot free. If that leaves
no room for an output or a piece of a job that has had no setback, the repaired job is given up, which makes its data
unneeded. Giving up is put off until the last chance to command the satellite, since the job may yet finish.

A job that has had no setback is never given up. So a new plan for it, such as one that avoids an announced outage, is
refused if it would overbook a store.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.jobs.controller import JobController


class _Stay(NamedTuple):
    """Data that is in a store for a span of time, in which the satellite cannot free it."""

    from_s: float
    until_s: float
    size_mb: float


def first_shortage_s(
    state: FleetState, node: str, culprit: JobController, jobs: Iterable[JobController]
) -> float:
    """Return when a job that has had no setback will first lack storage at `node` while `culprit` holds data there.

    Return infinity if that is not forecast for any of `jobs`.
    """
    stays = {job: list(_stays(state, node, job)) for job in jobs if not job.is_ending}
    writes_s = (stay.from_s for job, own in stays.items() if not job.is_set_back for stay in own)
    for at_s in sorted(at_s for at_s in writes_s if at_s > state.now_s):
        held_mb = {
            job: sum(stay.size_mb for stay in own if stay.from_s <= at_s < stay.until_s)
            for job, own in stays.items()
        }
        if held_mb.get(culprit) and sum(held_mb.values()) > state.fleet.plannable_storage_mb(node):
            return at_s
    return math.inf


def _stays(state: FleetState, node: str, job: JobController) -> Iterator[_Stay]:
    """Yield the size and time span of each item of the job's data that `node` holds, or will hold, and cannot free."""
    fleet, plan = state.fleet, job.live.plan
    progress, needed = JobEstimate(state, plan, job.telemetry).progress(), job.needed_outputs()
    artifacts = {task.output.step: fleet.artifact(task.size_mb) for task in plan.tasks}
    # The satellite may free, unasked, the outputs that it made since its last restart and never sends anywhere.
    boot_s = state.detector.boot_s(node)
    local = {task.output for task in plan.tasks if task.node == node and task.issued_s >= boot_s}
    local -= job.telemetry.saved.union(transfer.output for transfer in plan.transfers)
    local -= {copy.output for copy in progress.copies if copy.node != node}
    end_s = math.inf if job.is_stalled else plan.delivery_s + fleet.policy.transfers.linger_s
    for copy in (*progress.copies, *progress.leftovers):
        if copy.node != node or (job.is_set_back and copy.output not in needed):
            continue
        until_s = end_s
        if copy.output in local:  # Freed after its last reader, or at once if the job has been repaired.
            read_s = (task.end_s for task in plan.tasks if copy.output in task.inputs)
            until_s = copy.ready_s if job.is_set_back and plan.is_repaired else max(read_s, default=end_s)
        yield _Stay(copy.ready_s, until_s, artifacts[copy.output.step].size_of(len(copy.pieces)))
    for transfer in progress.transfers:
        for hop, onward in pairwise(transfer.route):
            if hop.to == node:
                size_mb = artifacts[transfer.output.step].size_of(len(transfer.pieces))
                yield _Stay(hop.start_s, onward.end_s + fleet.policy.transfers.release_s, size_mb)
