"""Builds a shard for one term, passes the nodes' reports to its jobs, and answers calls about them.

A shard has a replica of `FleetState`, which only the sequencer's changes alter. It has no ledger and no writer.
"""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import get_args

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network import messages as msg
from overfly.ground.records.schema import (
    encode,
)
from overfly.ground.records.strays import Strays
from overfly.ground.repeats import answer_cancel
from overfly.ground.shard.admitting import Admitting
from overfly.ground.shard.runner import JobRunner
from overfly.ground.shard.submissions import Submissions
from overfly.ground.site_parts import SiteParts
from overfly.ground.stream import messages as said
from overfly.ground.stream.changes import AnyChange, TermChanged
from overfly.ground.stream.link import Link
from overfly.ground.term import Term
from overfly.ground.turns import Lookups
from overfly.ground.uplink import CommandRouter, Uplinks
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.job import Answer
from overfly.model.messages import (
    EndJobs,
    Report,
    Telemetry,
)


class Shard:
    def __init__(self, site: SiteParts, term: int, to_sequencer: Callable[[codec.Message], None]) -> None:
        host, fleet, contacts, router, membership, registry, tell = site
        self._registry, self._tell, self.term = registry, tell, Term(host.now())
        self.state = state = FleetState(host, fleet, contacts, membership, self.term)
        self.link = link = Link(self.term, to_sequencer)
        self._uplinks = Uplinks(host, CommandRouter(router, state), tell)
        self.jobs = JobRunner(host, state, link, self._uplinks)
        admitting = Admitting(host, state, link, registry, self.jobs)
        self.submissions = Submissions(host, state, link, term, admitting.decide)
        self._strays = Strays(host, fleet.sites, registry.archive, lambda key: key in self.submissions.open)
        self._lookups = Lookups()
        for kind in get_args(AnyChange):
            link.hear(kind, self._apply)
        link.hear(said.Reported, self._reported)

    def _apply(self, change: AnyChange) -> None:
        change.apply(self.state)
        if isinstance(change, TermChanged):  # That comes with every heartbeat.
            self.link.send(said.Undecided(self.submissions.undecided_s))

    # Calls

    async def answer(self, call: msg.Admit | msg.Cancel | msg.AskRuns) -> Answer:
        match call:
            case msg.Admit():
                return await self.submissions.answer(call)
            case msg.Cancel():
                return await self._cancel(call.key, call.by)
            case msg.AskRuns():
                controller = self.jobs.controllers.get(call.key)
                return Answer(200, body=encode(controller.telemetry.runs() if controller else ()))

    async def _cancel(self, key: str, by: str) -> Answer:
        record = await (
            self.jobs.cancel(key, by) if key in self.jobs.controllers else self._registry.record(key)
        )
        if record is None or not record.ended:
            raise Unavailable
        return answer_cancel(record)

    # Reports

    def station_reported(self, report: msg.StationReport) -> None:
        if controller := self.jobs.under_way(report.job):
            self.jobs.handle(controller, controller.credence.of_station_report(report))
        else:
            self._look_up(report.station, partial(self._tell_station_if_ended, report.station, report))

    def _reported(self, word: said.Reported) -> None:
        telemetry, node, unknown = word.telemetry, word.telemetry.node, dict.fromkeys(word.strays)
        for report in telemetry.reports:
            if controller := self.jobs.under_way(report.job):
                self.jobs.reported(controller, telemetry, report)
            elif self.state.fleet.is_station(node):
                self._look_up(node, partial(self._tell_station_if_ended, node, report))
            else:
                unknown[report.job] = None
        for other in word.changed:
            self.jobs.node_changed(other)
        if unknown:
            self._look_up(node, partial(self._tell_satellite_if_ended, telemetry, list(unknown)))

    def _look_up(self, node: str, work: Callable[[], Awaitable[None]]) -> None:
        """Read the records for a node, unless too much is being read for it. It will then report the job again."""
        if node in self.state.fleet.sites or self._lookups.has_room(node):
            self.term.spawn(partial(self._lookups.counted, node, work))

    async def _tell_satellite_if_ended(self, telemetry: Telemetry, jobs: list[str]) -> None:
        """Tell a satellite which of `jobs` have ended, according to the replicated records.

        This leader's own list is not enough, because a newer leader may have admitted jobs that it does not know. Such
        a leader may also have written an end and not logged it, so the word goes only if there is none.
        """
        records = dict(zip(jobs, await self._registry.records(jobs), strict=True))
        known = filter(None, records.values())
        if ended := [self._registry.latest_of(record) for record in known if self.jobs.may_tell_end(record)]:
            self.jobs.fence.add(partial(self._uplinks.send, telemetry.node, EndJobs(tuple(ended))))
        for report in telemetry.reports:
            if report.job in records and records[report.job] is None:
                await self._strays.reported(report)

    async def _tell_station_if_ended(self, station: str, report: Report | msg.StationReport) -> None:
        if (record := await self._registry.record(report.job)) is None:
            await self._strays.reported(report)
        elif self.jobs.may_tell_end(record):
            era = self._registry.latest_of(record).era
            ended = msg.Ended(report.job, record.delivery, record.status == "failed", era)
            self.jobs.fence.add(partial(self._tell, station, ended))
