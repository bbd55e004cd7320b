"""A control site: a station that also holds the job records, answers clients, and may be elected to lead."""

import math
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.ground.computing import ComputingStation
from overfly.ground.election import Election
from overfly.ground.follower import Follower
from overfly.ground.leader import Leader
from overfly.ground.monitoring.hosts import HostWatch
from overfly.ground.monitoring.logbook import Logbook
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import UNSURE
from overfly.ground.network.slow_answers import SlowAnswers
from overfly.ground.previews.keeper import PreviewKeeper
from overfly.ground.products.checked import CheckedSegments
from overfly.ground.products.known_stores import KnownStores, note_no_store
from overfly.ground.products.object_sweep import ObjectSweep
from overfly.ground.products.prompter import Prompter
from overfly.ground.products.scrubber import Scrubber
from overfly.ground.products.surplus import Surplus
from overfly.ground.products.sweep import Sweep
from overfly.ground.products.taker import Taker
from overfly.ground.products.tenancy import Tenancy
from overfly.ground.products.unclaimed import removed_among
from overfly.ground.products.uploader import Uploader
from overfly.ground.products.uploads import Uploads, owners_in
from overfly.ground.records.archive import Archive, SegmentLost
from overfly.ground.records.archiver import Archiver
from overfly.ground.records.catalogue import Catalogue
from overfly.ground.records.reaper import Reaper
from overfly.ground.records.registry import Registry
from overfly.ground.records.removals import Removals
from overfly.ground.records.schema import HEAD, Head, head_of
from overfly.ground.records.strays import expect_products_back
from overfly.ground.sequencer.operators.vitals import Vitals
from overfly.ground.service.expiry import ExpiryService
from overfly.ground.service.jobs import JobService
from overfly.ground.service.operators import OperatorService
from overfly.ground.service.previews import PreviewService
from overfly.ground.service.status import StatusService
from overfly.ground.shard.shard import Shard
from overfly.ground.site_parts import SiteParts
from overfly.ground.station import StationCore
from overfly.ground.turns import Lookups
from overfly.model.errors import Unavailable
from overfly.model.events.data import Computed
from overfly.model.events.index import FAILURES
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.identity import JobId
from overfly.model.jobs.job import PRODUCT, Answer, Outline
from overfly.model.jobs.plan import Task
from overfly.model.messaging.messages import Command, ExecuteOnProducts, Report, Run, Telecommand
from overfly.model.operations.performance import Comparison
from overfly.model.ports import ShardHost, SiteHost, StationHost
from overfly.model.timeouts import PATIENCE_WALL_S
from overfly.resources.utilization import use_of

_FOR_PREVIEWS = msg.KeepPreview, msg.ListPreviews, msg.FetchPreview
_FOR_THE_LEADER = msg.Admit | msg.DryRun | msg.Cancel | msg.AskRuns | msg.GiveUpArchive | msg.OperatorMessage
_FOR_STATUS = msg.AskSite, msg.AskLogbook


class SiteCore(StationCore):
    host: SiteHost

    def __init__(self, host: SiteHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self.archive = Archive(host, fleet, self.membership, self.calls, self.report_damage)
        self.registry = Registry(host, self.archive)
        self._lookups = Lookups()
        catalogue = Catalogue(host.records, self.archive)
        self._removals = Removals(host, self.membership, self.registry)
        self._reaper = Reaper(host, self.archive, self.products.discard)
        self.products.is_removed = self._reaper.is_removed
        self.uploader: Uploader | None = None
        self._tenancy: Tenancy | None = None
        if host.objects is not None:
            stores = KnownStores(host, host.objects, fleet.sites)
            uploads = Uploads(host, stores, self._reaper.is_removed, self.products.note_loss)
            self.products.uploads, self._tenancy = uploads, Tenancy(host, stores)
            self.uploader = Uploader(
                host,
                self.products,
                uploads,
                stores,
                self._tenancy,
                self.registry,
                lambda: self.scrubber.has_share and not self.scrubber.missing,
            )
        self.expiry = ExpiryService(self._removals)
        self.service = JobService(
            host,
            fleet,
            self.membership,
            self.calls,
            self.products,
            self.registry,
            catalogue,
            self._removals,
        )
        self.preview_keeper = PreviewKeeper(host, self.calls, self.registry)
        self.previews = PreviewService(
            host.name, self.membership, self.calls, self.service, self.preview_keeper
        )
        self.hosts, self.logbook = HostWatch(host, fleet, self.membership), Logbook()
        self.operators = OperatorService(
            host,
            fleet,
            self.calls,
            _full_disks=self.full_disks,
            _hosts=self.hosts.nodes,
            _silences=self.hosts.silences,
        )
        self.status = StatusService(
            host,
            fleet,
            self.membership,
            self.calls,
            self.hosts,
            self.logbook,
            self.why_not_ready,
            lambda: self.leader.state if self.leader else None,
            lambda: self.uploader.to_tell() if self.uploader else None,
        )
        checked = CheckedSegments(host.disk, fleet, self.archive)
        self.scrubber = Scrubber(
            host, self.membership, self.products, self.registry, checked, self._raise_alarm
        )
        self._prompter = Prompter(host, fleet, self.membership, self.calls, self.products, self.archive)
        self._product_sweep = Sweep(host, self.products, self.archive)
        self._archiver = Archiver(
            self.host,
            self.fleet,
            self.membership,
            self.calls,
            self.archive,
            self._removals,
            self._reaper,
            self._raise_alarm,
        )
        self._surplus = Surplus(host, self.membership, self.calls, self.products, self.registry, checked)
        self._follower = Follower(host, fleet, contacts, lambda: self.claims_term)
        parts = SiteParts(
            host,
            fleet,
            contacts,
            self.router,
            self.membership,
            self.registry,
            self.tell,
            self.calls,
            self.read,
            self._follower,
            SlowAnswers(host, self.membership.first_tries, PATIENCE_WALL_S),
            self.products,
        )
        make_leader = partial(Leader, parts)
        self._election = Election(
            host, fleet, self.membership, make_leader, lambda: self.send_heartbeat(), self._to_leader
        )

    @property
    def leader(self) -> Leader | None:
        """The `Leader` if this site currently leads, or else None. Drivers should use the properties below instead."""
        return self._election.leader

    @property
    def planning_backlog_s(self) -> float:
        """How long the oldest request has waited for a planner, here or by asking again and again."""
        if self.leader is None:
            return 0
        return max(self.leader.sequencer.planners.backlog_s, self.leader.sequencer.queue.backlog_s)

    @property
    def telemetry_backlog_s(self) -> float:
        """How long the oldest telemetry from a link shard has waited for the sequencer."""
        return self.leader.state.handed_over.wait_s if self.leader else 0

    @property
    def nodes_down(self) -> int:
        """How many nodes this site considers down, if it leads."""
        return len(self.leader.state.down()) if self.leader else 0

    @property
    def damage_reports(self) -> int:
        """How many damaged disks have been reported to this site since it began to lead."""
        return self.leader.sequencer.incidents.damage_reports if self.leader else 0

    @property
    def performance(self) -> tuple[Comparison, ...]:
        """The declared and the observed figures, if this site leads."""
        return self.leader.sequencer.learning.comparisons() if self.leader else ()

    @property
    def vitals(self) -> Vitals:
        return self.leader.sequencer.vitals() if self.leader else Vitals()

    def sample_use(self) -> None:
        """Note in the logbook how much of each kind of resource is reserved just now, if this site leads."""
        if self.leader:
            state, ledger = self.leader.state, self.leader.sequencer.committer.ledger
            self.logbook.note_use(
                state.now_s, use_of(state.fleet, state.contacts, ledger, state.now_s, state.down())
            )

    @property
    def open_jobs(self) -> int | None:
        """How many jobs the last leader that this site heard had open, or None if it has yet to hear one."""
        return self.membership.lead.jobs if self.membership.lead else None

    @property
    def leads(self) -> bool:
        return self.leader is not None

    @property
    def claims_term(self) -> bool:
        """Whether this site leads, or has won a term and is about to."""
        return self.leads or bool(self._election.recovering_term)

    @property
    def terms_ended(self) -> int:
        return self._election.terms_ended

    @property
    def serving(self) -> bool:
        return self.membership.leader is not None

    async def why_not_ready(self) -> str | None:
        """Return why this site does not yet serve and hold all that it should, or None if it does."""
        if not self.serving:
            return "this site hears no leader; ask another"
        try:
            head = head_of(await self.host.records.get(HEAD))
        except Unavailable:
            return "this site has not caught up with the job records"
        if not (await self.scrubber.has_share_now() and await self._has_archive(head)):
            return "this site is checking or fetching its share of the archive and of the products"
        if not self._product_sweep.has_verified_the_disk:
            return "this site is reading all of its products and its archive, as it does after a start or a bad read"
        return None

    async def _has_archive(self, head: Head) -> bool:
        """Fetch the segments that have been sealed since the scrubber's round, and return whether all are here."""
        try:
            await self.archive.follow(head)
            with suppress(SegmentLost):
                await self.archive.mend_lost()
        except Unavailable:
            return False
        return True

    def start(self) -> None:
        expect_products_back(self.host.disk)
        super().start()
        spawn(self._election.run())
        spawn(self._archiver.work())
        spawn(self.scrubber.work())
        spawn(self._prompter.work())
        spawn(self._surplus.work())
        if self.uploader and self.products.uploads:
            self.uploader.start()
            spawn(ObjectSweep(self.host, self.membership, self.products.uploads, self.registry).work())
        elif owners_in(self.host.disk.labels):
            spawn(note_no_store(self.host))
        spawn(self._product_sweep.work())
        spawn(self._product_sweep.discard_removed(self._reaper.informed))

    def jobs(self) -> list[str]:
        return list(self.leader.sequencer.jobs.saved) if self.leader else super().jobs()

    def handle(self, message: msg.Message) -> None:
        if isinstance(message, msg.Heartbeat):
            super().handle(message)
            return self._hear_heartbeat(message)
        hardware = self.fleet.capabilities
        super().handle(message)
        if isinstance(message, msg.Versions) and self.leader and self.fleet.capabilities != hardware:
            self.leader.term.resign()  # Only a later leader can have sent that.
        if isinstance(message, msg.Admit) and self.calls.is_repeat(message.caller, message.call_id):
            return
        if isinstance(message, msg.FetchSegment):
            self._serve_segment(message)
        elif isinstance(message, msg.ReplicateSegments):
            spawn(self._replicate_segments(message))
        elif isinstance(message, msg.AskRemoved):
            spawn(self._tell_removed(message))
        elif isinstance(message, _FOR_PREVIEWS):
            self.preview_keeper.handle(message)
        elif isinstance(message, _FOR_STATUS):
            spawn(self.status.answer(message))
        else:
            self._to_leader(message)

    def _hear_heartbeat(self, beat: msg.Heartbeat) -> None:
        if beat.station in self.fleet.sites:
            self._election.hear(beat)
            if beat is self.membership.lead:
                self.store.account.promised_bytes = beat.promised_bytes.get(self.host.name, 0)
            if beat is self.membership.lead and beat.station != self.host.name:
                self._follower.hear(beat.jobs)
            if self._tenancy:
                self._tenancy.hear(beat.station, beat.tenure)
        self._election.to_leader(beat)

    def _to_leader(self, message: msg.Message) -> None:
        if not self._election.to_leader(message) and isinstance(message, _FOR_THE_LEADER):
            self.calls.reply(message, UNSURE)

    def full_disks(self) -> tuple[str, ...]:
        """Return the control sites for whose disks the leader has stopped admission."""
        return self.membership.lead.full_disks if self.membership.lead else ()

    def heartbeat(self) -> msg.Heartbeat:
        beat = replace(
            super().heartbeat(),
            reach=self.membership.reach,
            is_placing=self.scrubber.is_placing,
            need=self.scrubber.need(),
            held_back_bytes=self.store.account.held_back_bytes,
            lacks_records=self._archiver.lacks_records,
            tenure=self._tenancy.tenure if self._tenancy else "",
        )
        if self.leader is None:
            return replace(
                beat, claim=self._election.recovering_term, heard_claim=self._election.heard_claim()
            )
        term, detector = self.leader.sequencer.writer.term, self.leader.state.detector
        beat = replace(
            beat,
            jobs=len(self.leader.sequencer.jobs.saved),
            previewed_s=self.preview_keeper.shelved_s,
            is_behind=self.leader.state.is_overloaded,
            renews=self._election.renewed_term,
            full_disks=self.leader.sequencer.first_plans.room.full_disks(),
            promised_bytes=self.leader.sequencer.first_plans.room.promised_bytes(self.host.now()),
            is_paused=self.leader.sequencer.first_plans.pause is not None,
            undecided_s=self.leader.sequencer.submissions.undecided_s,
            seats=tuple(owner.seat for owner in self.leader.sequencer.shards),
            taken_s=self.leader.sequencer.shards.taken_s,
            stood_s=tuple(owner.stood_s for owner in self.leader.sequencer.shards),
        )
        return replace(
            beat,
            term=term,
            down=detector.down,
            claim=term,
            suspicions=detector.suspicions(),
            known_nodes=self.leader.state.known_nodes.encoded(),
        )

    def _raise_alarm(self, alarm: msg.Alarm) -> None:
        self.host.log(FAILURES[alarm.kind](alarm.about, alarm.jobs))
        self._tell_leader(alarm)

    async def _replicate(self, request: msg.ReplicateProduct) -> None:
        """Believe a plain station about a product only if the disk here, or else the records, say the same."""
        key, delivery = request.key, request.delivery
        if request.caller not in self.fleet.sites and self.products.shelf.entry(key) != delivery:
            if not self._lookups.has_room(request.caller):
                return self.calls.reply(request, UNSURE)
            try:
                record = await self._lookups.counted(request.caller, partial(self.registry.record, key))
            except Unavailable:
                return self.calls.reply(request, UNSURE)
            if record is None or record.delivery != delivery:
                return self.calls.reply(request, Answer(404))
        await super()._replicate(request)

    async def _tell_removed(self, request: msg.AskRemoved) -> None:
        look_up = partial(removed_among, request.jobs, self.host.records, self.registry)
        has_room = self._lookups.has_room(request.caller)
        self.calls.reply(
            request, await self._lookups.counted(request.caller, look_up) if has_room else UNSURE
        )

    def _serve_segment(self, request: msg.FetchSegment) -> None:
        try:
            self.calls.reply(request, Answer(200, body=self.archive.read(request.segment)))
        except Unavailable:
            self.calls.reply(request, UNSURE)

    async def _replicate_segments(self, request: msg.ReplicateSegments) -> None:
        try:
            head = head_of(await self.host.records.get(HEAD))
            await self.archive.follow(replace(head, count=request.segments))
        except Unavailable:
            return self.calls.reply(request, UNSURE)
        self.calls.reply(request, Answer(200))


class ComputingSite(SiteCore, ComputingStation):
    """A control site of a fleet that may process on the ground. It also takes products as other jobs' inputs."""

    def __init__(self, host: SiteHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self._taker = Taker(
            host,
            fleet.settings,
            self.registry,
            self.products,
            fleet.policy.stations.taking_s,
            self._taken,
            self.failed,
            self.report_lateness,
        )
        self._sources: dict[str, JobId] = {}
        self._outlines: dict[str, Outline] = {}
        """Those of the command that is being taken in."""

    def obey(self, telecommand: Telecommand) -> None:
        self._sources = telecommand.sources if isinstance(telecommand, ExecuteOnProducts) else {}
        self._outlines = telecommand.outlines if isinstance(telecommand, ExecuteOnProducts) else {}
        super().obey(telecommand)

    def _assign(self, command: Command, tasks: list[Task]) -> None:
        takings = (task for task in tasks if task.op == PRODUCT)
        self._taker.assign(command.job, takings, self._sources, self._outlines)
        super()._assign(command, [task for task in tasks if task.op != PRODUCT])

    def _cancel(self, job: str) -> None:
        self._taker.cancel(job)
        super()._cancel(job)

    def _report(self, job: str, *, overdue: bool) -> Report:
        report = super()._report(job, overdue=overdue)
        stalled = (Run(output, math.inf) for output in self._taker.stalled(job))
        return replace(report, behind=(*report.behind, *stalled))

    def _taken(self, task: Task, data: bytes, size_mb: float) -> None:
        job, step, attempt = task.output.job, task.output.step, task.output.attempt
        self.made(task, data, size_mb, {}, Computed(job, step, attempt, self.host.now(), {}))


ShardCore = Shard
"""The name by which a driver knows a shard."""


def site_core(host: SiteHost, fleet: Fleet, contacts: ContactPlan) -> SiteCore:
    """Return the core of a control site, of the kind that `fleet` has."""
    return (ComputingSite if host.name in fleet.working_stations else SiteCore)(host, fleet, contacts)


def shard_core(host: ShardHost, fleet: Fleet, contacts: ContactPlan) -> ShardCore:
    """Return the core of one shard, which waits to be attached to a sequencer."""
    return Shard(host, fleet, contacts)


def station_core(host: StationHost, fleet: Fleet, contacts: ContactPlan) -> StationCore:
    """Return the core of any other station."""
    return (ComputingStation if host.name in fleet.working_stations else StationCore)(host, fleet, contacts)
