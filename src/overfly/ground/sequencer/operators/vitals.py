"""The few figures by which an operator's alerts judge the fleet. They are worked out only when somebody asks."""

from collections.abc import Iterable, Mapping

from msgspec import Struct

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.model.messaging.messages import Unbacked

OVERDUE_AFTER_S = 300
"""Telemetry that is younger than this is not overdue, whatever the plans say. So a busy fleet's plans are not read."""
REPORT_COUNTS_S = 2 * 3600
"""A satellite's count of lone pieces is dropped after this long. It reports more often while it holds any data."""


class Vitals(Struct, frozen=True):
    """How the fleet is doing, as its leader knows. A site that does not lead has all of them at 0."""

    telemetry_age_s: float = 0
    telemetry_overdue_s: float = 0
    """For how long no satellite has been heard, though one should have reported a step. Idle satellites are silent."""
    jobs_late: int = 0
    """The jobs under way that are past their deadline, or whose plan delivers after it."""
    jobs_set_back: int = 0
    backup_age_s: float = 0
    is_paused: bool = False
    elements_age_s: float = 0
    """How far the oldest of the satellites' latest elements are from now."""
    satellites_decayed: int = 0
    satellites_behind: int = 0
    """How many have not confirmed the latest version of the fleet."""
    lone_pieces: int = 0
    """How many pieces have found no second holder, by the latest word of the working nodes that have them."""
    lone_age_s: float = 0


def vitals_of(
    state: FleetState,
    jobs: Iterable[SavedJob],
    stations: Mapping[str, Unbacked | None],
    heard_s: float,
    backed_up_s: float,
    *,
    is_paused: bool,
) -> Vitals:
    """Work out the vitals. `heard_s` is when any satellite's telemetry last came."""
    now_s, heard_s = state.now_s, max(heard_s, state.term.since_s)
    under_way = [job for job in jobs if not job.record.ended]
    due_s = now_s
    if now_s - heard_s > OVERDUE_AFTER_S:
        tasks = (task for job in under_way for task in job.live.plan.tasks if task.end_s > heard_s)
        due_s = min((task.end_s for task in tasks if not state.fleet.is_station(task.node)), default=now_s)
    unbacked, down = {**state.stores.unbacked(now_s - REPORT_COUNTS_S), **stations}, state.down()
    lone = [
        count
        for node, count in unbacked.items()
        if count and node not in down and node not in state.fleet.retired
    ]
    return Vitals(
        now_s - heard_s,
        max(0, now_s - due_s),
        sum(max(now_s, job.record.expected_s) > job.record.due_s for job in under_way),
        sum(job.is_set_back for job in under_way),
        now_s - backed_up_s,
        is_paused,
        lone_pieces=sum(count.pieces for count in lone),
        lone_age_s=max((count.for_s for count in lone), default=0),
    )
