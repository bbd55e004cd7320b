"""The leader for one term. It builds the components of ground control, and dispatches each message to one of them."""

import math
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec import json

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.ground.admission.admissions import Admissions
from overfly.ground.admission.intake import Busy
from overfly.ground.committer import Committer
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.estimation.outages import read_outages
from overfly.ground.estimation.usage import Usage
from overfly.ground.jobs.events import NodeChanged, Started
from overfly.ground.jobs.runner import JobRunner
from overfly.ground.leader.admin import Admin
from overfly.ground.leader.hearings import Hearings
from overfly.ground.leader.learning import Learning
from overfly.ground.leader.savings import Savings
from overfly.ground.leader.vitals import Vitals, vitals_of
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import BUSY
from overfly.ground.network.membership import BEAT_WALL_S, SILENT_WALL_S, Membership
from overfly.ground.network.tickets import Decisions, Overtaken, Ticket
from overfly.ground.pass_schedule import PassSchedule
from overfly.ground.planner_queue import PlannerQueue
from overfly.ground.records.archive import giving_up
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import (
    BACKED_UP,
    FLIGHT,
    HEAD,
    HEARINGS,
    LEARNED,
    LIVE,
    PAUSE,
    LiveJob,
    decode_live,
    encode,
    head_of,
    read_all,
)
from overfly.ground.records.strays import Strays
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.ground.repeats import answer_cancel
from overfly.ground.term import Term
from overfly.ground.turns import Lookups
from overfly.ground.uplink import CommandRouter, Uplinks
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.job import Answer, JobRecord
from overfly.model.messages import (
    EndJobs,
    MissedContact,
    Poll,
    Report,
    Telemetry,
)
from overfly.model.plan import Plan
from overfly.model.ports import SiteHost, next_turn, sleep
from overfly.model.real_sizes import job_bytes
from overfly.model.trail import TOPICS, Act, count_key
from overfly.model.vetting import Implausible, check_telemetry
from overfly.resources.flight import FlightMemory

JOBS_PER_READ = 250
"""How many live jobs a new leader loads in one read of the records.

That is about 2 MB, which must arrive within the store's time limit. Smaller reads would be slower, since each takes two
round trips.
"""
JOBS_PER_TURN = 50
"""A new leader rebuilds this many jobs before it lets other work run, such as its heartbeats."""
FLIGHT_GAP_S = 120
"""The records hear of the batteries this often, even if no job ends."""


class Leader:
    def __init__(
        self,
        host: SiteHost,
        fleet: Fleet,
        contacts: ContactPlan,
        router: Router,
        membership: Membership,
        registry: Registry,
        tell: Callable[[str, msg.Message], None],
        term: int,
    ) -> None:
        self._host, self._registry, self._tell = host, registry, tell
        self.term, self.writer = Term(host.now()), FencedWriter(host.records, term)
        self.state = state = FleetState(host, fleet, contacts, membership, self.term)
        self.incidents = IncidentLog(host, state)
        self.learning = Learning(host, state, self.writer)
        self.committer = Committer(fleet, contacts, host.planners, self.term, host.now)
        self.writer.legacy = self._flight_entry
        self.planners = PlannerQueue(host, state, self.committer)
        self._uplinks = Uplinks(host, CommandRouter(router, state), tell)
        self._savings = Savings(host, state, self.writer, self.committer, self._uplinks)
        self.passes = PassSchedule(host, term, tell)
        usage = Usage(fleet, self.committer.ledger)
        self.jobs = JobRunner(
            host,
            state,
            self.writer,
            self.committer,
            self.planners,
            self._uplinks,
            self.incidents,
            self.passes,
            usage,
        )
        self.admissions = Admissions(
            host, state, registry, self.writer, self.committer.ledger, self.planners, self.jobs, usage
        )
        self._hearings = Hearings(state, self.writer)
        self._acceptances = Decisions(term)
        self._strays = Strays(
            host, fleet.sites, registry.archive, lambda key: key in self.admissions.submissions.open
        )
        self._admin = Admin(
            host,
            state,
            self.writer,
            contacts,
            self.committer,
            self.incidents,
            self.jobs,
            self.learning,
            self.admissions,
        )
        self._telemetry_s = -math.inf
        """When any satellite's telemetry last came."""
        self._lookups = Lookups()
        self._budgeted = -math.inf, b""

    async def recover(self) -> None:
        """Rebuild the ledger and the job controllers from the records.

        This comes before any planning, so that no resource is reserved twice.

        This waits for nothing but the records, so it either makes progress or raises `Unavailable`. The election
        relies on that. An exception about one job costs that job alone: see `jobs/unfollowed.py`.
        """
        lives: dict[str, LiveJob | None] = {}
        errors: dict[str, Exception] = {}
        async for entry in read_all(self._host.records, LIVE, JOBS_PER_READ):
            lives[key := entry.key.removeprefix(LIVE)] = None
            try:
                live = lives[key] = decode_live(entry.value)
                self._check_fleet(live.plan)
                self.committer.adopt([live.plan])
            except Unavailable:
                raise
            except Exception as error:
                errors[key] = error
            if len(lives) % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        await self.jobs.vacating.recover(self.jobs.log_error)
        records = await self._read_records(list(lives))
        unlogged = await self._registry.unlogged(records)
        for outage in await read_outages(self._host.records):
            self.state.outages.add(outage)
        learned, pause, backed_up, hearings, *counts = await self._host.records.get_many(
            [LEARNED, PAUSE, BACKED_UP, HEARINGS, *map(count_key, TOPICS)]
        )
        self.learning.recover(learned)
        self._admin.recover(pause, backed_up)
        self._hearings.recover(hearings)
        self.writer.continue_trail(counts)
        await self._savings.recover()
        await self._recover_flight()
        for record in records:
            if (known := lives[record.key]) is None or record.key in errors:
                self.jobs.leave_unfollowed(record, known, errors[record.key])
            else:
                self.jobs.add(record, known, is_logged=record.ended and record.key not in unlogged)
            if len(self.jobs.controllers) % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        self.term.since_s = self.term.confirmed_s = self._host.now()
        self.passes.begin()
        self.jobs.tell_in_turns(self.jobs.controllers, Started(is_inherited=True))
        self.term.spawn(self._watch_nodes)
        self.term.spawn(self.jobs.vacating.watch)
        self.term.spawn(self.learning.watch)
        self.term.spawn(self._savings.watch)
        self.term.spawn(self._keep_flight_recent)

    async def _read_records(self, keys: list[str]) -> list[JobRecord]:
        """Return the records of these live jobs. One that cannot be read is left as it is, since it may have ended."""
        try:
            records = [record for record in await self._registry.records(keys) if record]
            assert len(records) == len(keys), "a job's two records are written together"
        except Unavailable:
            raise
        except Exception as error:
            if (half := len(keys) // 2) > 0:
                return await self._read_records(keys[:half]) + await self._read_records(keys[half:])
            self.jobs.log_error(keys[0], error)
            return []
        return records

    async def _recover_flight(self) -> None:
        """Take up what the satellites have spent, and where they have pointed, for plans that are gone."""
        flight = self.committer.flight
        if not flight.limits.memory_s:
            return
        entry = await self._host.records.get(FLIGHT)
        boot_s = min(self.state.membership.live_product_sites().values(), default=0)
        flight.recall(codec.decode(entry.value, FlightMemory) if entry else None, boot_s)

    async def _keep_flight_recent(self) -> None:
        """Write what is known of the batteries again and again, so that no later leader takes idle time for work."""
        await self.writer.save_legacy()
        while self.state.fleet.power:
            await sleep(self._host, max(FLIGHT_GAP_S, self.state.wall(BEAT_WALL_S)))
            if not self.term.is_open:
                break
            await self.writer.save_legacy()

    def _flight_entry(self) -> dict[str, bytes]:
        memory = self.committer.flight.memory()
        return {FLIGHT: encode(memory)} if memory else {}

    def _check_fleet(self, plan: Plan) -> None:
        """Raise `Unavailable` if `plan` relies on something that the fleet no longer has. No site can then lead."""
        known = self.committer.ledger.known_part(plan.reservations)
        if known is not plan.reservations or not self.state.fleet.index.keys() >= plan.nodes():
            reason = (
                f"the fleet has changed while the job {plan.job} was under way; start all hosts with their earlier "
                "bundles, and let the jobs end first"
            )
            self._host.log("failure", kind="fleet_changed", about=[], jobs=[], reason=reason)
            raise Unavailable(reason)

    def vitals(self) -> Vitals:
        jobs, is_paused = self.jobs.controllers.values(), self.admissions.pause is not None
        return vitals_of(self.state, jobs, self._telemetry_s, self._admin.backed_up_s, is_paused=is_paused)

    def handle(self, message: msg.Message) -> None:
        match message:
            case msg.Downlinked():
                if (telemetry := self._read_telemetry(message.body)) is not None:
                    self._take_telemetry(telemetry)
            case msg.StationTelemetry():
                self._take_station_telemetry(message.telemetry)
            case msg.MissedPass():
                for node in self._suspect(message.station, message.missed_contact):
                    self._node_changed(node)
            case msg.Alarm():
                self.incidents.alarm(message.kind, message.about, message.jobs, message.station, message.at_s)
            case msg.Heartbeat():
                self.passes.hear(message)
                if self._hear(message.station, message.boot_s, message.linked_s):
                    self._node_changed(message.station)
            case msg.StationReport():
                if controller := self.jobs.under_way(message.job):
                    believed = controller.credence.of_station_report(message)
                    self.jobs.handle(controller, believed)
                else:
                    self._look_up(
                        message.station, partial(self._tell_station_if_ended, message.station, message)
                    )
            case (
                msg.Admit()
                | msg.DryRun()
                | msg.Cancel()
                | msg.AskOverview()
                | msg.AskIncidents()
                | msg.Announce()
                | msg.Withdraw()
                | msg.SetPause()
                | msg.NoteBackup()
                | msg.GiveUpArchive()
            ):
                spawn(self._reply(message))
            case msg.HungUp():
                self.admissions.submissions.hung_up(message)
            case msg.AskBudgets():
                self._tell(message.caller, msg.Reply(message.call_id, Answer(200, body=self._budgets())))
            case msg.AskRuns():
                controller = self.jobs.controllers.get(message.key)
                body = encode(controller.telemetry.runs() if controller else ())
                self._tell(message.caller, msg.Reply(message.call_id, Answer(200, body=body)))

    def _budgets(self) -> bytes:
        """Return how many bytes each open job may have at a station: see `dtn/rations.py`.

        They are worked out at most once in a heartbeat, however often they are asked for.
        """
        state = self.state
        if state.now_s >= self._budgeted[0] + state.wall(BEAT_WALL_S):
            plans = ((key, controller.live.plan) for key, controller in self.jobs.controllers.items())
            self._budgeted = state.now_s, encode({key: job_bytes(state.fleet, plan) for key, plan in plans})
        return self._budgeted[1]

    # Clients

    async def _reply(
        self, request: msg.Admit | msg.DryRun | msg.Cancel | msg.GiveUpArchive | msg.OperatorMessage
    ) -> None:
        answer = Answer(503, reason="ground control could not be sure; ask again")
        try:
            match request:
                case msg.Admit():
                    answer = await self.admissions.submissions.answer(request)
                case msg.DryRun():
                    answer = await self.admissions.dry_run(request.job, request.received_s, request.who)
                case msg.Cancel():
                    answer = await self._cancel(request.key, request.by)
                case msg.GiveUpArchive():
                    answer = await self._give_up_archive(request.by, request.ticket)
                case _:
                    answer = await self._admin.answer(request)
        except Overtaken as overtaken:
            answer = overtaken.answer
        except Busy:
            answer = BUSY
        except Unavailable:
            pass
        except Deposed:
            self.term.resign()
        self._tell(request.caller, msg.Reply(request.call_id, answer))

    async def _cancel(self, key: str, by: str) -> Answer:
        record = await (
            self.jobs.cancel(key, by) if key in self.jobs.controllers else self._registry.record(key)
        )
        if record is None or not record.ended:
            raise Unavailable
        return answer_cancel(record)

    async def _give_up_archive(self, by: str, ticket: Ticket | None) -> Answer:
        """Accept the loss of the segments that no site has, if there are any. Nothing else is given up."""
        self._acceptances.check(ticket, HEAD)
        self._acceptances.note(HEAD)
        entry, now_s = await self._host.records.get(HEAD), self._host.now()
        lost = await self._registry.archive.find_lost(head_of(entry))
        if entry is not None and lost:
            act = Act(now_s, by, "loss_accepted", detail=f"segments of the archive given up: {len(lost)}")
            await self.writer.enact_if(act, giving_up(head_of(entry), lost), entry)
            self._host.log("loss_accepted", about=[], segments=len(lost))
        return Answer(200, body=json.encode({"accepted": bool(lost)}))

    # Telemetry

    def _read_telemetry(self, body: bytes) -> Telemetry | None:
        """Return a satellite's telemetry, or None unless it is signed and can be true."""
        if (telemetry := self._uplinks.signer.open_telemetry(body)) is not None:
            try:
                check_telemetry(self.state.fleet, telemetry, self._host.now())
            except Implausible as error:
                self._host.reject("control_bundle", telemetry.node, str(error))
                return None
        return telemetry

    def _take_telemetry(self, telemetry: Telemetry) -> None:
        node, self._telemetry_s = telemetry.node, self._host.now()
        # Handle missed contacts before job reports. A report may start a repair, which must know the failed nodes.
        changed = [node] if self._hear(node, telemetry.boot_s, telemetry.at_s) else []
        changed += [other for miss in telemetry.missed_contacts for other in self._suspect(node, miss)]
        if telemetry.damaged_s is not None:
            self.incidents.damage(node, telemetry.damaged_s)
        self.learning.heard(telemetry)
        charge_wh = telemetry.charge_wh
        if (
            charge_wh is not None
            and self._host.is_in_cluster
            and self.state.note_charge(node, telemetry.boot_s, telemetry.at_s, charge_wh)
        ):
            # It may have lost its gauge. Jobs would then be refused, and so no command would bring its report back.
            self._uplinks.send(node, Poll(self.state.charges(node)))
        if charge_wh is not None and self.committer.flight.report(node, telemetry.at_s, charge_wh):
            self.term.spawn(self.writer.save_legacy)
        unknown = dict.fromkeys(self.jobs.vacating.heard(telemetry, self.jobs.controllers))
        for report in telemetry.reports:
            if controller := self.jobs.under_way(report.job):
                self.jobs.reported(controller, telemetry, report)
            else:
                unknown[report.job] = None
        for other in changed:
            self._node_changed(other)
        if unknown:
            self._look_up(node, partial(self._tell_satellite_if_ended, telemetry, list(unknown)))

    def _take_station_telemetry(self, telemetry: Telemetry) -> None:
        """Take in a station's reports. They do not show that its antennas work, as a satellite's would."""
        station = telemetry.node
        has_restarted = self._hear(station, telemetry.boot_s, -math.inf)
        self.learning.heard(telemetry)
        for report in telemetry.reports:
            if controller := self.jobs.under_way(report.job):
                self.jobs.reported(controller, telemetry, report)
            else:
                self._look_up(station, partial(self._tell_station_if_ended, station, report))
        if has_restarted:
            self._node_changed(station)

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

    def _hear(self, node: str, boot_s: float, at_s: float) -> bool:
        detector = self.state.detector
        has_restarted, heard_s = (
            boot_s > max(detector.boot_s(node), self.term.since_s),
            detector.heard_s(node),
        )
        if has_changed := detector.hear(node, boot_s, at_s):
            self.incidents.review(node, heard_s)
        if has_restarted:
            self.incidents.node_failure("restarted", node, node, boot_s)
        return has_changed

    def _suspect(self, witness: str, miss: MissedContact) -> list[str]:
        """Weigh a missed contact, and return the nodes about whose outages it changes the verdict."""
        if self.state.cancelled.explain(witness, miss):
            return []
        self.incidents.missed_contact(witness, miss)
        changed = self.state.detector.suspect(witness, miss)
        for node in changed:
            self.incidents.review(node, self.state.detector.heard_s(node))
            if node in self.state.detector.down:
                self._host.log("failure", kind="node_down", about=[node], jobs=[])
        return changed

    def _node_changed(self, node: str) -> None:
        self.jobs.tell_dependents(node, NodeChanged(node))

    async def _watch_nodes(self) -> None:
        """Watch for silent stations and for nodes that are overdue, and ask avoided satellites for a report."""
        state, unreachable, probe_due_s = self.state, set[str](), dict[str, float]()
        # The clock stays at 0 while stations start up. Let one heartbeat timeout pass before calling any of them
        # silent.
        await sleep(self._host, max(0, state.wall(SILENT_WALL_S) - state.now_s))
        for node in state.detector.down:
            self.incidents.review(node)
        while self.term.is_open:
            before, unreachable = unreachable, state.unreachable_stations()
            for station in sorted(unreachable ^ before):
                self.incidents.review(station)
            for station in sorted(unreachable - before):
                self._host.log("failure", kind="station_silent", about=[station], jobs=[])
                self.incidents.node_failure("station_silent", station, state.site, state.now_s)
                self._node_changed(station)
            for station in sorted((before - unreachable) & state.fleet.working_stations):
                self._node_changed(station)  # It may be back with data, or owed a command.
            for station in unreachable:
                state.membership.missed(station, state.membership.heard_s(station))
            now_s = state.now_s
            for node in state.detector.give_up_overdue(now_s):
                self._node_changed(node)
            self.incidents.tick()
            self._hearings.note(job.record for job in self.jobs.controllers.values())
            # A satellite that plans keep off has no reason to report, so it is asked until it is cleared.
            avoided = (
                *state.detector.suspected,
                *sorted(state.stores.overfull | self.committer.flight.unsure),
            )
            satellites = [node for node in avoided if not state.fleet.is_station(node)]
            probe_due_s = {node: probe_due_s.get(node, -math.inf) for node in satellites}
            for node, due_s in probe_due_s.items():
                if due_s <= now_s:
                    awaited = self._uplinks.router.awaited(node, self._uplinks.send(node, Poll()))
                    probe_due_s[node] = max(
                        awaited.answer_due_s, now_s + state.fleet.policy.detection.probe_gap_s
                    )
            await sleep(self._host, state.wall(BEAT_WALL_S))
