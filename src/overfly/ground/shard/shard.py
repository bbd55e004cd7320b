"""Builds a shard for one epoch, passes the nodes' reports to its jobs, and answers calls about them.

A shard has a clock, the contact plan and its stream to the sequencer. Its `FleetState` is a replica, which only the
sequencer's changes alter. It has no ledger, no records and no network.
"""

from collections.abc import Callable
from typing import get_args

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.jobs import events
from overfly.ground.network import messages as msg
from overfly.ground.network.stations import StationNews
from overfly.ground.records.schema import encode
from overfly.ground.repeats import answer_cancel
from overfly.ground.shard.admitting import Admitting
from overfly.ground.shard.runner import JobRunner
from overfly.ground.shard.stations import ToldStations
from overfly.ground.shard.submissions import Submissions
from overfly.ground.stream import messages as said
from overfly.ground.stream.changes import AnyChange, FleetChanged, PassesDenied, TermChanged
from overfly.ground.stream.link import Link
from overfly.ground.term import Term
from overfly.ground.uplink import CommandRouter
from overfly.model import codec
from overfly.model.almanac import Almanac
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.job import Answer
from overfly.model.ports import ShardHost


class Shard:
    def __init__(
        self,
        host: ShardHost,
        fleet: Fleet,
        contacts: ContactPlan,
        to_sequencer: Callable[[codec.Message], None],
    ) -> None:
        self._host = host
        self.term, contacts = Term(host.now()), contacts.following(Almanac())
        fleet = contacts.almanac.living(fleet)
        self.link = link = Link(self.term, to_sequencer)
        stations = ToldStations(host, fleet)
        self.state = state = FleetState(host, fleet, contacts, stations, self.term)
        self.jobs = JobRunner(host, state, link, CommandRouter(Router(fleet, contacts), state))
        self.submissions = Submissions(host, state, link, Admitting(host, state, link, self.jobs).decide)
        for kind in get_args(AnyChange):
            link.hear(kind, self._apply)
        link.hear(StationNews, stations.take)
        link.hear(said.Reported, self._reported)
        link.hear(msg.StationReport, self._station_reported)
        link.hear(msg.HungUp, self.submissions.hung_up)
        link.serve(said.Call, self._answer)

    def _apply(self, change: AnyChange) -> None:
        change.apply(self.state)
        if isinstance(change, FleetChanged | PassesDenied):
            self.jobs.tell_in_turns(self.jobs.controllers, events.OrbitsChanged())
        if isinstance(change, TermChanged):  # That comes with every heartbeat.
            clock = self.state.repeat_clock
            clock.count(self._host.now(), is_behind=self.state.is_behind)
            self.link.send(said.Undecided(self.submissions.undecided_s, self._host.behind_s, clock.stood_s))

    async def _answer(self, asked: said.Call) -> said.Answered:
        match call := asked.call:
            case msg.Admit():
                answer = await self.submissions.answer(call, asked.crowded_s)
            case msg.Cancel():
                answer = await self._cancel(call.key, call.by)
            case msg.AskRuns():
                controller = self.jobs.controllers.get(call.key)
                answer = Answer(200, body=encode(controller.telemetry.runs() if controller else ()))
        return said.Answered(answer)

    async def _cancel(self, key: str, by: str) -> Answer:
        if key in self.jobs.controllers:
            return answer_cancel(await self.jobs.cancel(key, by))
        record = (await self.link.ask(said.Find(key))).record
        if record is None or not record.ended:
            raise Unavailable
        return answer_cancel(record)

    def _station_reported(self, report: msg.StationReport) -> None:
        if controller := self.jobs.under_way(report.job):
            self.jobs.handle(controller, controller.credence.of_station_report(report))

    def _reported(self, word: said.Reported) -> None:
        for report in word.telemetry.reports:
            if controller := self.jobs.under_way(report.job):
                self.jobs.reported(controller, word.telemetry, report)
