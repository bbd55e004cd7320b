"""Builds a shard, passes the nodes' reports to its jobs, and answers calls about them.

A shard has a clock, the contact plan, and its streams to a sequencer and to the stations. Its `FleetState` is a
replica, which only the sequencer's changes alter. It has no ledger, no records and no log.

Without a sequencer its jobs stand still. It may be attached to the next one, and ends if none comes.
"""

import math
from collections import deque
from collections.abc import Callable
from typing import get_args

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.jobs import events
from overfly.ground.network import messages as msg
from overfly.ground.network.clocks import TOLERATED_S
from overfly.ground.network.stations import StationNews
from overfly.ground.records.schema import encode, saved_digest
from overfly.ground.repeats import answer_cancel
from overfly.ground.shard.clock import OnSequencersTime
from overfly.ground.shard.deeds import Deeds
from overfly.ground.shard.runner import JobRunner
from overfly.ground.shard.station_reports import StationReports
from overfly.ground.shard.stations import ToldStations
from overfly.ground.shard.telemetry_link import TelemetryLink
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import Call, Pace
from overfly.ground.stream.changes import (
    AnyChange,
    EvidenceRecalled,
    FleetChanged,
    Heard,
    PassesDenied,
    TermChanged,
)
from overfly.ground.stream.link import Handlers, Link
from overfly.ground.stream.requests import Answered
from overfly.ground.stream.telemetry import with_one_report
from overfly.ground.term import Term
from overfly.ground.uplink import CommandRouter
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Answer
from overfly.model.ports import ShardHost
from overfly.model.timeouts import HUNG_WALL_S, PATIENCE_WALL_S, STUCK_WALL_S

_decode_change = codec.bare_decoder(AnyChange)


class Shard:
    def __init__(self, host: ShardHost, fleet: Fleet, contacts: ContactPlan) -> None:
        self._host = host = OnSequencersTime(host)
        self.term, contacts = Term(host.now()), contacts.following(Almanac())
        fleet = contacts.almanac.living(fleet)
        self._handlers = handlers = Handlers()
        stations = ToldStations(host, fleet)
        self.state = state = FleetState(host, fleet, contacts, stations, self.term)
        router = CommandRouter(Router(fleet, contacts), state)
        self._deeds = Deeds(host, router)
        self.jobs = JobRunner(host, state, handlers, router, self._deeds)
        self._telemetry = TelemetryLink(host, fleet)
        self.streams = self._deeds.streams
        self.reports = StationReports(host, state, self.jobs, self._telemetry)
        for kind in get_args(AnyChange):
            handlers.hear(kind, self._apply)
        handlers.hear(EvidenceRecalled, self._recall)
        self._unapplied = deque[bytes]()
        handlers.hear(said.Changes, self._apply_batch)
        handlers.hear(StationNews, stations.take)
        handlers.hear(said.Reported, self._reported)
        handlers.hear(said.StillHeld, self._deeds.tell_of_ends)
        handlers.hear(msg.StationReport, self.reports.take)
        handlers.serve(Call, self._answer)
        handlers.serve(said.AskAccount, self._account)
        self._begin_stream(lambda _: None)
        self._unled_wall_s = 0.0
        self._end_if_unled()

    def attach(self, to_sequencer: Callable[[codec.Message], None]) -> Link:
        """Begin a stream to a sequencer, in place of any other. Return the link that must receive its messages."""
        self.detach()
        self._begin_stream(to_sequencer)
        self._telemetry.attach()
        return self.link

    def detach(self) -> None:
        self._telemetry.detach()
        self.jobs.stand_still()
        self.link.close()

    def _begin_stream(self, to_sequencer: Callable[[codec.Message], None]) -> None:
        self.link = self._deeds.link = Link(self.term, to_sequencer, self._handlers)

    def _end_if_unled(self) -> None:
        """Looks are counted, and not seconds, so that a pause of this shard is held against nobody."""
        if self._unled_wall_s > HUNG_WALL_S:
            return self._host.end()
        self._unled_wall_s += STUCK_WALL_S
        self.term.at(self._host, self._host.now() + self.state.wall(STUCK_WALL_S), self._end_if_unled)

    async def _account(self, _: said.AskAccount) -> said.Account:
        if self._host.now() > self.term.confirmed_s + self.state.wall(PATIENCE_WALL_S):
            # The stations may not have kept all news for so long.
            self.jobs.drop(list(self.jobs.controllers))
        jobs = {key: saved_digest(job.record, job.live.plan) for key, job in self.jobs.controllers.items()}
        return said.Account(jobs, EvidenceRecalled.of(self.state))

    def _recall(self, change: EvidenceRecalled) -> None:
        """Take in a sequencer's evidence, and tell the jobs of what this shard had not heard."""
        before = self.state.detector.verdicts()
        change.apply(self.state)
        for node in sorted({node for node, _, _ in before ^ self.state.detector.verdicts()}):
            self.jobs.node_changed(node)

    def _apply_batch(self, batch: said.Changes) -> None:
        """A driver may bring the next batch while a change is applied, in answer to what that has caused."""
        self._unapplied += batch.encoded
        while self._unapplied:
            self._apply(_decode_change(self._unapplied.popleft()))

    def _apply(self, change: AnyChange) -> None:
        if isinstance(change, Heard) and change.boot_s > self.state.detector.boot_s(change.node):
            self._end_stream_from_before(change)
        change.apply(self.state)
        if isinstance(change, FleetChanged | PassesDenied):
            self.jobs.tell_in_turns(self.jobs.controllers, events.OrbitsChanged())
        if isinstance(change, TermChanged):  # That comes with every heartbeat.
            self._host.set_by(change.confirmed_s, change.leads_s.get(self._host.name, -math.inf))
            self._unled_wall_s = 0
            self._keep_up_with_stations()
            clock = self.state.repeat_clock
            clock.count(self._host.now(), is_behind=self.state.is_behind)
            self._telemetry.flush(self.link.send)
            host = self._host
            self.link.send(
                Pace(host.behind_s, clock.stood_s, change.sent_s, change.passed_on_s, host.unopened_s)
            )

    def _end_stream_from_before(self, restart: Heard) -> None:
        """A station that has restarted is well, so no command may wait for its old stream to time out."""
        if self.streams.opened_s.get(restart.node, math.inf) < restart.boot_s + TOLERATED_S:
            self._host.disconnect(restart.node)

    def _keep_up_with_stations(self) -> None:
        stations = (station.name for station in self.state.fleet.stations)
        self._host.connect(list(filter(self.state.membership.hears, stations)))
        if self.jobs.has_begun:
            self.reports.catch_up()

    async def _answer(self, asked: Call) -> Answered:
        match call := asked.call:
            case msg.Cancel():
                answer = await self._cancel(call.key, call.by, call.until_s)
            case msg.AskRuns():
                controller = self.jobs.controllers.get(call.key)
                answer = Answer(200, body=encode(controller.telemetry.runs() if controller else ()))
        return Answered(answer)

    async def _cancel(self, key: str, by: str, until_s: float) -> Answer:
        if key in self.jobs.controllers and self._host.now() < until_s:
            return answer_cancel(await self.jobs.cancel(key, by))
        raise Unavailable

    def _reported(self, word: said.Reported) -> None:
        for telemetry in map(with_one_report, word.encoded):
            (report,) = telemetry.reports
            if controller := self.jobs.under_way(report.job):
                self.jobs.reported(controller, telemetry, report)
