"""Answers what operators ask of the leader: its overview and incidents, outages, pauses, orbits and backups."""

import math
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from msgspec import json
from msgspec.structs import replace

from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.estimation.outages import MARGIN_S, MAX_OUTAGES, key_of
from overfly.ground.network.messages import (
    Announce,
    AskIncidents,
    AskOverview,
    AskSchedules,
    ChangeOrbits,
    Deny,
    NoteBackup,
    OperatorMessage,
    SetForecast,
    SetPause,
    Withdraw,
)
from overfly.ground.network.tickets import Decisions
from overfly.ground.records.schema import BACKED_UP, PAUSE, pause_of
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.admission.first_plans import FirstPlans
from overfly.ground.sequencer.admission.submissions import Submissions
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.pass_schedule import PassSchedule
from overfly.ground.sequencer.fleet_versions.versions import Versions
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.operators.denying import Denying
from overfly.ground.sequencer.operators.forecasts import Forecasts
from overfly.ground.sequencer.operators.schedules import ScheduleBook
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.sequencer.telemetry.learning import Learning
from overfly.ground.stream.changes import OutageAdded, OutageRemoved
from overfly.ground.stream.messages import OutageAnnounced
from overfly.model import codec
from overfly.model.calls.audit_log import Act
from overfly.model.calls.preconditions import (
    ADMISSION_VERSION,
    DENIALS_VERSION,
    FORECAST_VERSION,
    ORBITS_VERSION,
    OUTAGES_VERSION,
    require,
    version_of,
)
from overfly.model.errors import InputError, Outdated
from overfly.model.events.fleet import AdmissionPaused, AdmissionResumed, OutagePlanned, OutageWithdrawn
from overfly.model.jobs.job import Answer
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.overview import Overview
from overfly.model.operations.pause import AdmissionStatus, Pause
from overfly.model.ports import Entry, SiteHost
from overfly.resources.utilization import CARRYING_AHEAD_S, load_of

FRESH_WALL_S = 0.9
"""How long an overview is cached before a new one is made."""
_ADMISSION = ""
"""The subject of a pause. Those of an outage are its nodes."""
_ORBITS = " orbits"


class Admin:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        shards: Shards,
        writer: FencedWriter,
        committer: Committer,
        incidents: IncidentLog,
        passes: PassSchedule,
        learning: Learning,
        first_plans: FirstPlans,
        submissions: Submissions,
        versions: Versions,
        denying: Denying,
        schedules: ScheduleBook,
        forecasts: Forecasts,
    ) -> None:
        self._host, self._state, self._shards, self._writer = host, state, shards, writer
        self._committer, self._incidents, self._passes, self._learning = (
            committer,
            incidents,
            passes,
            learning,
        )
        self._overview = Answer(200)
        self._made_s = -math.inf
        self._first_plans, self._submissions, self._versions = first_plans, submissions, versions
        self._denying, self._schedules, self._forecasts = denying, schedules, forecasts
        self._decisions = Decisions(writer.term)
        self.backed_up_s = 0.0
        """The mission time that the latest backup shows, or 0 if there has been none."""

    def recover(self, pause: Entry | None, backed_up: Entry | None) -> None:
        """Begin with what earlier leaders were told."""
        self._first_plans.pause = pause_of(pause)
        self.backed_up_s = codec.decode(backed_up.value, float) if backed_up else 0.0

    async def answer(self, message: OperatorMessage) -> Answer:
        try:
            return await self._answer(message)
        except Outdated as error:
            return Answer(412, reason=str(error))
        except InputError as error:
            return Answer(422, reason=str(error))

    async def _answer(self, message: OperatorMessage) -> Answer:
        match message:
            case AskSchedules() if self._versions.is_carrying_over:
                return Answer(503, reason="the latest orbits are being taken over; ask again in a moment")
            case AskSchedules():
                return await self._schedules.answer(message)
            case AskOverview():
                if self._host.now() - self._made_s > self._state.wall(FRESH_WALL_S):
                    self._made_s = self._host.now()
                    self._overview = Answer(200, body=json.encode(self._make_overview()))
                return self._overview
            case AskIncidents():
                listed = self._incidents.listed(message.limit, message.node, message.job, message.silences)
                return Answer(200, body=json.encode(listed))
            case ChangeOrbits():
                return await (self._versions.resume(message) or self._change_orbits(message))
            case NoteBackup():
                return await self._note_backup(message.mission_s, message.by)
            case _:
                return await self._change(message)

    async def _change_orbits(self, change: ChangeOrbits) -> Answer:
        came_s = self._host.now()
        async with self._in_turn(change, ORBITS_VERSION, _ORBITS) as version:
            answer = await self._versions.change(change, came_s, version)
        return answer if isinstance(answer, Answer) else await answer

    async def _change(self, change: Announce | Withdraw | SetPause | Deny | SetForecast) -> Answer:
        match change:
            case SetForecast():
                async with self._in_turn(change, FORECAST_VERSION, FORECAST_VERSION) as version:
                    return await self._forecasts.change(change, version)
            case Deny():
                async with self._in_turn(change, DENIALS_VERSION, change.denial.station) as version:
                    return await self._denying.change(change, version)
            case Announce():
                async with self._in_turn(
                    change, OUTAGES_VERSION, *change.nodes or [change.outage.node]
                ) as version:
                    return await self._announce(change, version)
            case Withdraw():
                async with self._in_turn(change, OUTAGES_VERSION, *change.nodes or [change.node]) as version:
                    return await self._withdraw(change, version)
            case SetPause():
                async with self._in_turn(change, ADMISSION_VERSION, _ADMISSION) as version:
                    pause = await self._set_pause(change.reason, change.by, version)
                if pause is not None:  # Answer once the jobs that were being planned have been decided.
                    await self._submissions.settled()
                return Answer(
                    200, body=json.encode(AdmissionStatus(pause, self._first_plans.room.full_disks()))
                )

    @asynccontextmanager
    async def _in_turn(
        self,
        change: Announce | Withdraw | SetPause | ChangeOrbits | Deny | SetForecast,
        version_key: str,
        *subjects: str,
    ) -> AsyncIterator[dict[str, bytes]]:
        """Make changes one at a time, so that each sees those before it. One that changes nothing counts too.

        Yield the entry of the new version, which must be written in the same commit as the change. Only the leader
        writes it, so the version that was checked here is still the latest at that commit.
        """
        async with self._versions.mutex.held_for_a_caller():
            for subject in subjects:
                self._decisions.check(change.ticket, subject)
            if change.precondition is not None:
                require(change.precondition, version_of(await self._host.records.get(version_key)))
            for subject in subjects:
                self._decisions.note(subject)
            yield {version_key: json.encode(self._host.now())}

    def _make_overview(self) -> Overview:
        state, now_s, fleet = self._state, self._host.now(), self._state.fleet
        unusable = state.down()
        heard = state.without_contacts()
        down = {node: since_s for node, since_s in unusable.items() if node not in heard}
        heard_s = [state.detector.heard_s(satellite.name) for satellite in fleet.satellites]
        heard_s += [state.membership.heard_s(station.name) for station in fleet.stations]
        return Overview(
            now_s,
            self._host.name,
            state.term.since_s,
            down,
            tuple(node for node in state.detector.suspected if node not in down),
            tuple(int(time_s) if time_s >= 0 else None for time_s in heard_s),
            tuple(outage for outage in state.outages if outage.until_s > now_s),
            load_of(fleet, state.contacts, self._committer.ledger, now_s, unusable),
            self._passes.between(now_s, now_s + CARRYING_AHEAD_S),
            performance=self._learning.comparisons(),
            batteries=self._committer.flight.levels(),
            without_contacts=heard,
        )

    async def _set_pause(self, reason: str | None, by: str, version: dict[str, bytes]) -> Pause | None:
        """Pause or resume admission, and return the pause that then holds."""
        plans, now_s = self._first_plans, self._host.now()
        pause = plans.pause
        if reason == (pause.reason if pause else None):
            await self._writer.write(version)
        elif reason is None:
            await self._writer.enact(Act(now_s, by, "admission_resumed"), version, (PAUSE,))
            pause = plans.pause = None
            self._host.log(AdmissionResumed(by))
        else:
            pause = Pause(by, pause.since_s if pause else now_s, reason)
            act = Act(now_s, by, "admission_paused", detail=reason)
            await self._writer.enact(act, version | {PAUSE: codec.encode(pause)})
            plans.pause = pause
            self._host.log(AdmissionPaused(by, reason))
        return pause

    async def _note_backup(self, mission_s: float, by: str) -> Answer:
        """Record a backup, unless this one or a later one is known already."""
        now_s = self._host.now()
        if (mission_s := min(mission_s, now_s)) > self.backed_up_s:
            act = Act(now_s, by, "backup_taken", detail=f"it shows the fleet at {mission_s:.0f} s")
            await self._writer.enact(act, {BACKED_UP: codec.encode(mission_s)})
            self.backed_up_s = mission_s
        return Answer(200)

    async def _announce(self, change: Announce, version: dict[str, bytes]) -> Answer:
        """Record the outages of all the nodes that are meant, or of none."""
        outages, now_s, asked = self._state.outages, self._host.now(), change.outage
        if over := [old for old in outages if old.until_s + MARGIN_S < now_s]:
            await self._writer.write({}, tuple(map(key_of, over)))
            for old in over:
                self._state.publish(OutageRemoved(old))
        nodes = change.nodes or (asked.node,)
        new = {key_of(outage): outage for outage in (replace(asked, node=node) for node in nodes)}
        if len(new.keys() | map(key_of, outages)) > MAX_OUTAGES:
            await self._writer.write(version)
            return Answer(409, reason=f"at most {MAX_OUTAGES} outages of nodes may be planned; remove some")
        act = Act(self._host.now(), change.by, "outage_planned", asked.node, _span_of(asked))
        await self._writer.enact(act, version | {key: codec.encode(outage) for key, outage in new.items()})
        for outage in new.values():
            self._state.publish(OutageAdded(outage))
        self._host.log(OutagePlanned(list(nodes), asked.from_s, asked.for_s))
        for node in nodes:
            self._shards.send_all(OutageAnnounced(node))
        return Answer(201)

    async def _withdraw(self, change: Withdraw, version: dict[str, bytes]) -> Answer:
        nodes, by_span = set(change.nodes or [change.node]), defaultdict(list)
        for outage in self._state.outages:
            if outage.node in nodes and change.from_s in (None, outage.from_s):
                by_span[_span_of(outage)].append(outage)
        if not by_span:
            await self._writer.write(version)
            reason = f"no such outage of {change.node!r} is planned; `overfly outage list` has all"
            return Answer(404, reason=reason)
        for span, meant in by_span.items():
            act = Act(self._host.now(), change.by, "outage_withdrawn", change.node, span)
            await self._writer.enact(act, version, tuple(map(key_of, meant)))
            for outage in meant:
                self._state.publish(OutageRemoved(outage))
        self._host.log(OutageWithdrawn(sorted({it.node for meant in by_span.values() for it in meant})))
        return Answer(200)


def _span_of(outage: PlannedOutage) -> str:
    return f"from {outage.from_s:.15g} s for {outage.for_s:g} s"
