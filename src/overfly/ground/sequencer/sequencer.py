"""Builds the sequencer for one term, rebuilds what it owns from the records, and answers calls about the fleet."""

import math
from functools import partial

from msgspec import json

from overfly.dtn.signatures import Signer
from overfly.ground.bugs import Bug
from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.estimation.outages import read_outages
from overfly.ground.network import messages as msg
from overfly.ground.network.slow_answers import RequireWanted, SlowAnswers
from overfly.ground.network.tickets import Decisions, Ticket
from overfly.ground.records.archive import giving_up
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import (
    BACKED_UP,
    BOUND,
    FLIGHT,
    HEAD,
    HEARINGS,
    KNOWN_NODES,
    LEARNED,
    LIVE,
    NEEDS,
    PAUSE,
    LiveJob,
    decode_live,
    encode,
    head_of,
    read_all,
)
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.admission.admissions import Admissions
from overfly.ground.sequencer.admission.bound import Bound
from overfly.ground.sequencer.admission.first_plans import FirstPlans
from overfly.ground.sequencer.admission.limits import AnalystLimits
from overfly.ground.sequencer.admission.queue import AdmissionQueue
from overfly.ground.sequencer.admission.quotes import Quotes
from overfly.ground.sequencer.admission.strain import StrainGauge
from overfly.ground.sequencer.admission.submissions import Submissions
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.exchanges import Exchanges
from overfly.ground.sequencer.booking.pass_schedule import PassSchedule
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.booking.repairs import Repairs
from overfly.ground.sequencer.booking.throttle import Throttle
from overfly.ground.sequencer.confirmations import Confirmations
from overfly.ground.sequencer.fence import OrderFence
from overfly.ground.sequencer.fleet_versions.draining import Draining
from overfly.ground.sequencer.fleet_versions.reviews import Reviews
from overfly.ground.sequencer.fleet_versions.version_sender import VersionSender
from overfly.ground.sequencer.fleet_versions.versions import Versions
from overfly.ground.sequencer.hearings import Hearings
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import JOBS_PER_TURN, LiveJobs
from overfly.ground.sequencer.operators.admin import Admin
from overfly.ground.sequencer.operators.denying import Denying
from overfly.ground.sequencer.operators.forecasts import Forecasts
from overfly.ground.sequencer.operators.schedules import ScheduleBook
from overfly.ground.sequencer.operators.vitals import Vitals, vitals_of
from overfly.ground.sequencer.sharding.outlet import Outlet
from overfly.ground.sequencer.sharding.seats import Seats
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.sequencer.sharding.succession import Succession
from overfly.ground.sequencer.stores.overstays import Overstays
from overfly.ground.sequencer.stores.vacating import Vacating
from overfly.ground.sequencer.telemetry.ended_jobs import EndedJobs
from overfly.ground.sequencer.telemetry.learning import Learning
from overfly.ground.sequencer.telemetry.link_canceller import LinkCanceller
from overfly.ground.sequencer.telemetry.read_telemetry import ReadTelemetry
from overfly.ground.sequencer.telemetry.reception import Reception
from overfly.ground.sequencer.telemetry.watch import FleetWatch
from overfly.ground.site_parts import SiteParts
from overfly.ground.stream.changes import OutageAdded
from overfly.ground.uplink import CommandRouter, Uplinks
from overfly.ground.workers import shards_wanted
from overfly.model import codec
from overfly.model.calls.audit_log import COUNT_KEYS, Act
from overfly.model.errors import Unavailable
from overfly.model.events.failures import WrongFleet
from overfly.model.events.sites import LossAccepted
from overfly.model.jobs.job import Answer, JobRecord
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.real_sizes import job_bytes
from overfly.model.ports import next_turn, sleep
from overfly.model.timeouts import BEAT_WALL_S, LEADER_WALL_S, PATIENCE_WALL_S, SILENT_WALL_S
from overfly.resources.flight import FlightMemory

JOBS_PER_READ = 250
"""How many live jobs a new leader loads in one read of the records.

That is about 2 MB, which must arrive within the store's time limit.
"""
FLIGHT_GAP_S = 120
"""The records hear of the batteries this often, even if no job ends."""


SequencerCall = msg.DryRun | msg.AskBudgets | msg.GiveUpArchive | msg.OperatorMessage


class Sequencer:
    def __init__(self, site: SiteParts, term: int, round_trip_wall_s: float) -> None:
        """`round_trip_wall_s` is how long the commit took that won the term."""
        self._round_trip_wall_s = round_trip_wall_s
        host, fleet, contacts, router, membership, registry, tell, calls, *_ = site
        self._host, self._registry = host, registry
        self._inherited = host.records.as_of(term)
        """The records with all that earlier terms wrote. The site that has won has those without a round trip."""
        self._followed = followed = site.follower.hand_over()
        self.shards = shards = Shards(host, term, shards_wanted(fleet))
        self._membership = membership
        self.state = state = FleetKeeper(host, fleet, contacts, membership, shards)
        self.term = state.term
        won_s = host.now()
        self.writer = writer = FencedWriter(host.records, term, lambda: won_s <= membership.stepped_s())
        led_s = membership.lead.sent_s if membership.lead else membership.started_s
        self.incidents = incidents = IncidentLog(host, state, led_s)
        self.learning = Learning(host, state, writer)
        self.committer = committer = Committer(
            fleet, contacts, host.planners, self.term, host.now, followed.ledger
        )
        writer.battery_records = self._flight_entry
        self.planners = planners = PlannerQueue(host, state, shards, committer)
        self._read_telemetry = ReadTelemetry(host, self.term, writer)
        signer = Signer(host, on_ground=True, is_unread=self._read_telemetry.is_left_over)
        uplinks = Uplinks(host, signer, CommandRouter(router, state), tell, writer.has_stepped)
        self._link_canceller = LinkCanceller(host, state, writer, committer, uplinks)
        self.passes = passes = PassSchedule(host, term, tell)
        self._vacating = vacating = Vacating(host, state, writer, committer, uplinks)
        confirmations = Confirmations(state, calls)
        self.jobs = jobs = LiveJobs(
            host,
            state,
            shards,
            registry,
            writer,
            committer,
            planners,
            incidents,
            passes,
            vacating,
            confirmations,
            followed.usage,
            site.products,
        )
        self._overstays = Overstays(state, shards, committer.ledger, jobs.saved, uplinks)
        self._exchanges = exchanges = Exchanges(host, state, planners, jobs)
        throttle = Throttle(host, state)
        self._repairs = Repairs(host, state, shards, committer, planners, jobs, exchanges, throttle)
        self.first_plans = plans = FirstPlans(host, state, committer, planners, jobs, exchanges)
        limits = AnalystLimits(host, state.fleet, jobs.usage, state.orbits.sky)
        self.bound = bound = Bound(host, state, writer, jobs.saved, StrainGauge(state, shards), throttle)
        self.queue = queue = AdmissionQueue(host, state, planners, bound)
        admissions = Admissions(host, state, shards, registry, writer, jobs, plans, limits, queue, bound)
        self.submissions = submissions = Submissions(host, state, writer, admissions.decide)
        self._quotes = Quotes(host, state, writer, committer, jobs, plans, limits, queue)
        fence = OrderFence(state, writer)
        self._outlet = Outlet(host, shards, fence)
        seats = Seats(state, shards, self._inherited, writer)
        self.succession = Succession(host, state, shards, seats, jobs, submissions.open)
        self._hearings = Hearings(state, writer)
        version_sender = VersionSender(host, state, uplinks, tell)
        self._versions = Versions(
            host,
            state,
            writer,
            version_sender,
            Draining(state, uplinks, jobs.saved),
            jobs.saved,
            committer.ledger,
            Reviews(host, state, site.reviews),
        )
        self.watch = FleetWatch(
            host,
            state,
            shards,
            writer,
            committer.flight,
            uplinks,
            incidents,
            self.learning,
            self._hearings,
            passes,
            vacating,
            self._overstays,
            version_sender,
            jobs.saved,
        )
        ended = EndedJobs(site, state, shards, jobs, uplinks, fence, submissions.is_deciding)
        self.reception = Reception(site, state, shards, jobs, signer, self._read_telemetry, self.watch, ended)
        self._denying = Denying(host, state, writer, passes)
        self._forecasts = Forecasts(host, self.term, writer, exchanges)
        self._admin = Admin(
            host,
            state,
            shards,
            writer,
            committer,
            incidents,
            passes,
            self.learning,
            plans,
            submissions,
            self._versions,
            self._denying,
            ScheduleBook(host, state, writer, jobs.saved),
            self._forecasts,
        )
        self._acceptances = Decisions(term)
        self._accepting = SlowAnswers(host, membership.first_tries, PATIENCE_WALL_S)
        self._budgeted = -math.inf, b""

    async def recover(self, previous_term: int) -> None:
        """Rebuild the ledger from the records, and hand the live jobs to their shards.

        This comes before any planning, so that no resource is reserved twice.

        This waits for nothing but the records, and briefly for the shards, so it either makes progress or raises
        `Unavailable`. The election relies on that.
        An exception about one job costs that job alone: see `unfollowed.py`.
        """
        reads, registry = self._inherited, Registry(self._host, self._registry.archive, self._inherited)
        await self._versions.recover(reads)
        await self.succession.start(previous_term)
        lives, errors = await self._recover_plans()
        await self._vacating.recover(reads, self.jobs.log_bug)
        records = await self._read_records(registry, list(lives))
        unlogged = await registry.unlogged(records)
        for outage in await read_outages(reads):
            self.state.publish(OutageAdded(outage))
        learned, pause, backed_up, hearings, known_nodes, needs, bound, *counts = await reads.get_many(
            [LEARNED, PAUSE, BACKED_UP, HEARINGS, KNOWN_NODES, NEEDS, BOUND, *COUNT_KEYS]
        )
        self.learning.recover(learned)
        self._admin.recover(pause, backed_up)
        self._hearings.recover(hearings)
        self.state.known_nodes.recover(known_nodes)
        self.writer.continue_trail(counts)
        await self._read_telemetry.recover(reads)
        await self._link_canceller.recover(reads)
        await self._denying.recover(reads)
        await self._forecasts.recover(reads)
        await self._recover_flight()
        for record in records:
            if (known := lives[record.key]) is None or record.key in errors:
                self.jobs.leave_unfollowed(record, known, errors[record.key])
            else:
                self.jobs.inherit(record, known, is_logged=record.ended and record.key not in unlogged)
            if len(self.jobs.saved) % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        await self.jobs.sources.recover(reads, needs)
        await self.succession.gather(self._round_trip_wall_s)
        self.term.begin(self._host.now())
        self.bound.recover(bound)
        self.passes.begin()
        self._versions.begin()
        self.succession.begin()
        self.term.spawn(self.jobs.tally_inherited)
        self.term.keep(self.watch.watch)
        self.term.keep(partial(self._vacating.watch, self._overstays.review))
        self.term.keep(self.learning.watch)
        self.term.keep(partial(self.state.known_nodes.keep_saved, self._host, self.writer, self.term))
        self.term.keep(self.bound.watch)
        self.term.keep(self._exchanges.watch)
        self._forecasts.begin()
        self.term.keep(self._link_canceller.watch)
        self.term.keep(self._keep_flight_recent)

    async def _recover_plans(self) -> tuple[dict[str, LiveJob | None], dict[str, Bug]]:
        """Make the ledger hold just the plans in the records. Return the live jobs, and the bugs that some have met."""
        lives, errors, followed = dict[str, LiveJob | None](), dict[str, Bug](), self._followed
        async for entry in read_all(self._inherited, LIVE, JOBS_PER_READ):
            live = lives[key := entry.key.removeprefix(LIVE)] = followed.take(entry)
            try:
                if live is None:
                    live = lives[key] = decode_live(entry.value)
                    self._check_fleet(live.plan)
                self.committer.adopt([live.plan])
            except Unavailable:
                raise
            except Exception as error:
                errors[key] = Bug.of(error)
                followed.usage.forget(key)
            if len(lives) % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        followed.drop(list(followed.jobs))
        return lives, errors

    async def _read_records(self, registry: Registry, keys: list[str]) -> list[JobRecord]:
        """Return the records of these live jobs. One that cannot be read is left as it is, since it may have ended."""
        try:
            records = await registry.records_of_plans(keys)
            assert len(records) == len(keys), "a job's two records are written together"
        except Unavailable:
            raise
        except Exception as error:
            if (half := len(keys) // 2) > 0:
                first = await self._read_records(registry, keys[:half])
                return first + await self._read_records(registry, keys[half:])
            self.jobs.log_bug(keys[0], Bug.of(error))
            return []
        return records

    async def _recover_flight(self) -> None:
        """Take up what the satellites have spent, and where they have pointed, for plans that are gone."""
        flight = self.committer.flight
        if not flight.limits.memory_s:
            return
        entry = await self._inherited.get(FLIGHT)
        boot_s = min(self.state.membership.live_product_sites().values(), default=0)
        flight.recall(codec.decode(entry.value, FlightMemory) if entry else None, boot_s)

    async def _keep_flight_recent(self) -> None:
        """Write what is known of the batteries again and again, so that no later leader takes idle time for work."""
        await self.writer.save_battery_records()
        while self.state.fleet.power:
            await sleep(self._host, max(FLIGHT_GAP_S, self.state.wall(BEAT_WALL_S)))
            if not self.term.is_open:
                break
            await self.writer.save_battery_records()

    def _flight_entry(self) -> dict[str, bytes]:
        memory = self.committer.flight.memory()
        return {FLIGHT: encode(memory)} if memory else {}

    def _check_fleet(self, plan: Plan) -> None:
        """Raise `Unavailable` if `plan` relies on something that the fleet no longer has. No site can then lead."""
        if not self._followed.knows(plan):
            reason = (
                f"the fleet has changed while the job {plan.job} was under way; start all hosts with their earlier "
                "bundles, and let the jobs end first"
            )
            self._host.log(WrongFleet([], [], reason))
            raise Unavailable(reason)

    def vitals(self) -> Vitals:
        jobs, is_paused = self.jobs.saved.values(), self.first_plans.pause is not None
        vitals = vitals_of(
            self.state,
            jobs,
            self._membership.unbacked,
            self.reception.telemetry_s,
            self._admin.backed_up_s,
            is_paused=is_paused,
        )
        return self._versions.with_doubts(vitals)

    async def answer(self, call: SequencerCall) -> Answer:
        match call:
            case msg.DryRun():
                return await self._quotes.dry_run(call)
            case msg.AskBudgets():
                return Answer(200, body=self._budgets())
            case msg.GiveUpArchive():
                until_s = self.state.now_s + self.state.wall(LEADER_WALL_S - SILENT_WALL_S)
                give_up, answers = partial(self._give_up_archive, call.by, call.ticket), self._accepting
                return await (answers.resume(call.by, until_s) or answers.begin(call.by, until_s, give_up))
            case _:
                return await self._admin.answer(call)

    def _budgets(self) -> bytes:
        """Return how many bytes each open job may have at a station: see `dtn/rations.py`.

        They are worked out at most once in a heartbeat, however often they are asked for.
        """
        state = self.state
        if state.now_s >= self._budgeted[0] + state.wall(BEAT_WALL_S):
            plans = ((key, job.live.plan) for key, job in self.jobs.saved.items())
            budgets = {
                key: job_bytes(state.fleet, sum(it.size_mb for it in plan.tasks)) for key, plan in plans
            }
            self._budgeted = state.now_s, encode(budgets)
        return self._budgeted[1]

    async def _give_up_archive(self, by: str, ticket: Ticket | None, require_wanted: RequireWanted) -> Answer:
        """Accept the loss of the segments that no site has, if there are any. Nothing else is given up."""
        self._acceptances.check(ticket, HEAD)
        self._acceptances.note(HEAD)
        entry, now_s = await self._host.records.get(HEAD), self._host.now()
        lost = await self._registry.archive.find_lost(head_of(entry))
        if entry is not None and lost:
            require_wanted()
            act = Act(now_s, by, "loss_accepted", detail=f"segments of the archive given up: {len(lost)}")
            await self.writer.enact_if(act, giving_up(head_of(entry), lost), entry)
            self._host.log(LossAccepted([], segments=len(lost)))
        return Answer(200, body=json.encode({"accepted": bool(lost)}))
