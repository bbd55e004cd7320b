"""Makes known each plan of a job, and its end, once the records have them: in the event log, and to the nodes.

If a leader dies before it has done that, the next one repeats it.
"""

import math

from msgspec import UNSET, UnsetType

from overfly.ground.estimation.booked_room import booked_room_mb
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs import actions as act
from overfly.ground.jobs.commands import Commands
from overfly.ground.network.messages import Ended
from overfly.ground.records.schema import LiveJob
from overfly.ground.repeats import end_event
from overfly.model.events.jobs import Booked
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.messages import EndJobs


class Announcements:
    def __init__(
        self, state: FleetState, telemetry: JobTelemetry, commands: Commands, actions: list[act.Action]
    ) -> None:
        self._state, self._telemetry, self._commands, self._actions = state, telemetry, commands, actions
        self.untold: list[str] = []
        """The satellites to which word of the job's end has found no route yet."""
        self._told_s = 0.0

    def plan(self, record: JobRecord, live: LiveJob, *, is_inherited: bool = False) -> None:
        """Log a plan that is in the records, and send its commands. An inherited one has lost its reserved routes."""
        plan, fleet = live.plan, self._state.fleet
        booked = Booked(
            record.key,
            nodes=sorted(plan.nodes()),
            owner=record.owner,
            submitted_s=record.submitted_s,
            era=record.era,
            revision=plan.revision,
            expected_s=plan.delivery_s,
            likely_by_s=record.likely_by_s,
            spans=plan.spans(live.revisions[-1].at_s),
            passes=plan.passes(fleet),
            room_mb=booked_room_mb(plan, fleet),
            uplink_s=plan.uplink_s or UNSET,
            start_s=_chosen_start_s(record, live),
        )
        if is_inherited and (about := live.revisions[-1].about):
            # The leader that saved this repair may have stopped before it logged `replanned`.
            booked.about = about
        # A later revision has only extended storage, and its plan was logged before that.
        if plan.revision == live.revisions[-1].revision:
            self._actions.append(act.Log(booked))
        # Commands that are held back are sent by whichever site leads by then.
        senders = fleet.sites if plan.uplink_s else (live.planned_by,)
        self._telemetry.command_paths[plan.revision] = {
            node: (*senders, way.station, *(hop.to for hop in way.route))
            for node, way in plan.command_routes.items()
        } | {task.node: (live.planned_by,) for task in plan.tasks if fleet.is_station(task.node)}
        self._commands.issue(live, live.expires_s(record), use_reserved_routes=not is_inherited)

    def end(self, record: JobRecord, live: LiveJob) -> float:
        """Log the job's end, and tell every node that may hold its data. Return when the last satellite will know."""
        state, plan, delivery = self._state, live.plan, record.delivery
        self._actions += act.Log(end_event(record, _chosen_start_s(record, live))), act.AnswerCancellations()
        holders = {*self._commands.latest, *self._telemetry.satellites, *(copy.node for copy in plan.copies)}
        # A job that is inherited after its end has no commands.
        holders.update(task.node for task in plan.tasks)
        holders.update(
            node for transfer in plan.transfers for node in (transfer.source, transfer.destination)
        )
        working = sorted(holders & state.fleet.working_stations)
        self._actions += (
            act.SendToStation(station, Ended(record.key, delivery, record.status == "failed", record.era))
            for station in dict.fromkeys((*self._telemetry.holders.stations, *working))
        )
        self.untold = [
            node for node in sorted(holders & state.fleet.index.keys()) if not state.fleet.is_station(node)
        ]
        return self.tell_satellites(record)

    def tell_satellites(self, record: JobRecord) -> float:
        """Send word of the job's end to those that are `untold`. Return when the last will know, which may be never."""
        state = self._state
        up = (node for node in self.untold if node not in state.detector.down)
        ways = {node: self._commands.send(node, EndJobs((record.job_id,))) for node in up}
        self.untold = [node for node, way in ways.items() if not way]
        self._told_s = max(self._told_s, state.now_s, *(way.route[-1].end_s for way in ways.values() if way))
        return math.inf if self.untold else self._told_s


def drained_s(plan: Plan, told_s: float) -> float:
    """Return until when an ended job needs its reservations, if its satellites will know of the end at `told_s`.

    They follow the plan until they hear, and pieces that have left travel on.
    """
    under_way_s = (transfer.arrival_s for transfer in plan.transfers if transfer.route[0].opens_s <= told_s)
    last_s = max([plan.delivery_s, *(transfer.arrival_s for transfer in plan.transfers)])
    return min(max([told_s, *under_way_s]), last_s)


def _chosen_start_s(record: JobRecord, live: LiveJob) -> float | UnsetType:
    """Return the job's start as a field of an event, if ground control has put it off."""
    return record.start_s if live.waits_for_captures else UNSET
