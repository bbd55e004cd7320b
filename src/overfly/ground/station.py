"""A ground station's logic: it relays control bundles, points for booked passes, and holds what is downlinked."""

import math
from collections.abc import Sequence
from functools import partial
from itertools import groupby

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.dtn.agent import Agent
from overfly.dtn.index import Held
from overfly.dtn.signatures import satellite_in
from overfly.ground.network import messages as msg
from overfly.ground.network.border import vetted
from overfly.ground.network.calls import SENT, Calls
from overfly.ground.network.clocks import DatedTry, shifted, tolerated_s
from overfly.ground.network.membership import Membership, Places
from overfly.ground.network.open_streams import REPORT_BYTES, OpenStreams
from overfly.ground.network.outbox import Outbox, Outgoing
from overfly.ground.network.repeat_clock import ToldClocks
from overfly.ground.network.stations import sites_for_pieces
from overfly.ground.previews.places import pass_on_preview
from overfly.ground.products.intake import Freshness, PieceIntake
from overfly.ground.products.lone import LoneKeeper
from overfly.ground.products.parts import output_of
from overfly.ground.products.store import ProductStore
from overfly.ground.products.transfer import PUSH_AGAIN_BYTES, PieceTransfer
from overfly.ground.products.unclaimed import Unclaimed
from overfly.ground.station_passes import StationPasses
from overfly.ground.turns import InTurns
from overfly.model import codec
from overfly.model.events.failures import DeliveryHeldUp
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.jobs.job import Answer, Delivery
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Bundle, is_preview
from overfly.model.messaging.messages import Holding, MissedContact, Unbacked
from overfly.model.messaging.vetting import Implausible
from overfly.model.ports import Seat, StationHost
from overfly.model.timeouts import (
    BEAT_WALL_S,
    CALL_WALL_S,
    SAMPLE_WALL_S,
    SILENT_WALL_S,
)

REPEATS_PER_WALL_S = 20
"""A station repeats no more reports than this. Otherwise a backlog would keep the leader too busy to clear it."""
SPARES_REPEAT_S = 240
"""A report of nothing but spares is repeated no sooner than this. After a mass failure most jobs have some."""
FORWARD_AGAIN_S = 1800
"""Any message may be lost, so a station offers all that it holds again this often."""


class StationCore(Agent):
    host: StationHost

    def __init__(self, host: StationHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self.membership = Membership(host, fleet)
        self.store.expiry_clock = self._sure_s
        self.calls = Calls(host, self.membership, self.tell)
        self.products = ProductStore(
            host, fleet, self.store, self.membership, self.calls, self.report_damage, self._report_holdings
        )
        self._transfer = PieceTransfer(
            host,
            fleet,
            self.store,
            self.calls,
            self.products.shelf.has_output,
            self._take_fetched,
            self.read,
        )
        self.freshness = Freshness(host)
        self._intake = PieceIntake(host, self.store, self._transfer, self.freshness, self._piece_stored)
        self._lone = LoneKeeper(host, fleet, self.store, self.membership, self.tell)
        self._passes = StationPasses(host, contacts, self.links)
        self._for_ground_control = Outbox(host, self.membership, self._tell_link_shard)
        self._is_asking_for_budgets = False
        self._repeat_s: dict[str, float] = {}
        """When to report on each job again."""
        self._clocks = ToldClocks()
        self._places: tuple[Places, frozenset[str]] | None = None
        self._forwarded_s = host.now()
        self._first_sent_s: dict[str, float] = {}
        """When each site sent the first heartbeat that came while this station's clock read `_heard_at_s`."""
        self._heard_at_s = -math.inf
        self._to_forward = InTurns[str](
            host, lambda job: self._forward(self.store.of_job(job), PUSH_AGAIN_BYTES)
        )
        self._to_offer = InTurns[str](host, lambda job: self._forward(self.store.of_job(job), 0))
        self._to_report_holdings = InTurns[str](host, self._report_holdings)
        self.shard_streams = OpenStreams[Seat, str | Outgoing](host, self._stream_ended)
        self._held_up: set[str] = set()
        """The jobs whose products have been logged as held up here for lack of a leader, since one was last heard."""

    def start(self) -> None:
        super().start()
        self._passes.load()
        spawn(Unclaimed(self.host, self.calls, self.store.rations).work())
        self._tick()

    def _sure_s(self) -> float:
        """Return the time that has surely come. Only the sites can show that this clock has not stepped ahead."""
        return self.host.now() if self.membership.knows_the_time else -math.inf

    def load(self) -> None:
        super().load()
        self.products.shelf.load()

    def tell(self, station: str, message: msg.Message) -> None:
        if isinstance(message, DatedTry) and (lead_s := self.membership.lead_s(station)) > 0:
            message = shifted(message, lead_s)
        self.host.tell(station, msg.encode(message))

    def hear(self, sender: str, encoded: bytes) -> None:
        if (message := self.read(sender, encoded)) is not None:
            self.handle(message)

    def read(self, sender: str, encoded: bytes) -> msg.Message | None:
        """Decode a message from the station `sender`. Return None if it is rejected, unknown or unawaited."""
        try:
            message = vetted(self.fleet, sender, encoded, self.host.now())
        except codec.UnknownKind as unknown:
            if reply := msg.declined(unknown):
                self.tell(sender, reply)
            return None
        except Implausible as error:
            self.host.reject("terrestrial", sender, str(error))
            return None
        if isinstance(message, msg.Heartbeat):
            self._compare_clocks(message)
        elif isinstance(message, DatedTry) and (lead_s := self.membership.lead_s(sender)) > 0:
            message = shifted(message, -lead_s)
        return message if sender not in self.membership.ahead and self.awaits(sender, message) else None

    def _compare_clocks(self, beat: msg.Heartbeat) -> None:
        """Shut a station out while its clock is ahead. The times that it tells would hide all earlier ones."""
        ahead_s = max(beat.boot_s, beat.linked_s, beat.sent_s) - self.host.now()
        if ahead_s <= 0 or ahead_s <= tolerated_s(self.host):
            self.membership.ahead.discard(beat.station)
        elif beat.station not in self.membership.ahead:
            self.membership.ahead.add(beat.station)
            self.host.reject("terrestrial", beat.station, f"its clock is {ahead_s:.0f} s ahead of this one's")

    def awaits(self, sender: str, message: msg.Message) -> bool:
        """Return False for an answer unless it is from the station that was asked. Other messages come unasked."""
        return not isinstance(message, msg.Reply) or self.calls.awaits(message.call_id, sender)

    def handle(self, message: msg.Message) -> None:
        match message:
            case msg.Heartbeat():
                self.freshness.notice_thaw()
                before = self.membership.lead if message.term and self.membership.leader else None
                self.membership.hear(message)
                self._beat_if_clock_stands(message)
                if message is self.membership.lead and (before is None or message.term != before.term):
                    self.leader_changed()
                elif message is self.membership.lead and before and message.seats != before.seats:
                    self._for_ground_control.follow(message)
                    self._to_report_holdings.add(self.store.jobs)
                if message is self.membership.lead:
                    self._put_off_repeats(message)
                    self._for_ground_control.forget_taken(message)
            case msg.BookedPasses() if message.version > self._passes.version:
                self._passes.follow(message)
            case msg.Versions():
                self.almanac_keeper.hear(message.word)
                self._passes.follow_almanac()
            case msg.Uplink():
                self.forwarder.forward(message.control_bundle)
            case msg.Forward():
                self._intake.gather(message)
            case msg.Offer():
                self._transfer.offered(message)
            case msg.OfferLone():
                self._transfer.offered_lone(message)
            case msg.Keeping():
                self._lone.confirmed(message)
            case msg.Fetch(purpose="count"):
                self.calls.reply(message, self.products.answer(message))
            case msg.Fetch(purpose="copy") if self.calls.has_seen(message):
                self.calls.reply(message, SENT)
            case msg.Fetch() | msg.FetchPieces() | msg.FetchLone() if self.calls.has_seen(message):
                pass  # The bytes have been sent, and may still be on their way.
            case msg.FetchLone() if not self._lone.lets_fetch(message.output, message.caller):
                self.calls.reply(message, Answer(404))
            case msg.FetchPieces() | msg.FetchLone():
                self._send_data(message, self._transfer.answer(message))
            case msg.Resend():
                self._forward(
                    self.store.of_job(message.job), PUSH_AGAIN_BYTES, message.sites, message.holders
                )
                self._report_holdings(message.job)
            case msg.AskReport():
                self.calls.reply(message, Answer(200, body=codec.encode(self._report_on(message.job))))
            case msg.Ended():
                spawn(self._release_job(message))
            case msg.Fetch():
                self.send_product(message)
            case msg.ReplicateProduct():
                spawn(self._replicate(message))
            case msg.ProductLost():
                self.products.census.note(message)
            case msg.Reply():
                self.calls.replied(message)

    def _beat_if_clock_stands(self, heard: msg.Heartbeat) -> None:
        """Go by the sites' heartbeats while no timer fires, since the clock has been set back a little."""
        now_s = self.host.now()
        if self._heard_at_s < now_s:
            self._heard_at_s, self._first_sent_s = now_s, {}
        if heard.station not in self.fleet.sites or now_s == self.freshness.thawed_s:
            return
        stood_s = heard.sent_s - self._first_sent_s.setdefault(heard.station, heard.sent_s)
        if stood_s > (BEAT_WALL_S + SAMPLE_WALL_S) * self.host.speed and not self.membership.has_wrong_clock:
            self._first_sent_s = {heard.station: heard.sent_s}
            self.send_heartbeat()

    def heartbeat(self) -> msg.Heartbeat:
        return msg.Heartbeat(
            self.host.name,
            self.boot_s,
            self.linked_s,
            schedule=self._passes.version,
            is_repair_behind=self.products.fetcher.is_behind,
            unheard=self.membership.unheard(),
            sent_s=self.host.now(),
            is_past_founding=not self.membership.is_founding,
            cannot_keep=self.products.places_given_up(),
            is_first_start=self.is_first_start,
            almanac=self.almanac.stamp,
            is_drained=self.is_drained,
            spare_bytes=self.store.account.spare_bytes,
            unbacked=self._unbacked(),
        )

    def _unbacked(self) -> Unbacked | None:
        return self._lone.unbacked()

    def leader_changed(self) -> None:
        """Send a new leader the messages that it may lack, and a report on each job with pieces here."""
        if self.membership.leader != self.host.name:
            # A plain station's heartbeats go only to the leader, so none would show that its clock was put right.
            self.membership.ahead &= set(self.fleet.sites)
        self.send_heartbeat()
        if self.membership.leader and (lead := self.membership.lead):
            self._for_ground_control.follow(lead)
        self._to_report_holdings.add(self.store.jobs)

    async def _release_job(self, ended: msg.Ended) -> None:
        """Delete an ended job's pieces.

        If any belong to its product, first check that two product sites store the product.

        A site may have lost its copy since the delivery. If the check fails, all the pieces stay. So they do at a
        site that cannot read its own copy.

        A job may have failed only because this station was silent. So its product is put by for an operator.
        """
        job, delivery = ended.job, ended.delivery
        if delivery is not None:
            self._accept_product(job, delivery)
            if self.store.pieces(output_of(job, delivery)):
                if not await self.products.is_kept_twice(job, delivery):
                    return
                self._accept_product(job, delivery)
                if job in self.products.shelf.not_read_back:
                    return
        elif ended.has_failed:
            self.store.put_product_by(ended.job_id)
        self._repeat_s.pop(job, None)
        self.store.release_job(ended.job_id)
        self.custody.forget(job)  # A copy may have been confirmed while this waited.

    def _accept_product(self, job: str, delivery: Delivery) -> None:
        if self.host.name in self.fleet.sites:
            self.products.accept(job, delivery)

    async def _replicate(self, request: msg.ReplicateProduct) -> None:
        self.calls.reply(request, await self.products.replicate(request.key, request.delivery))

    def receive(self, peer: str, bundle: Bundle) -> None:
        if is_preview(bundle):
            pass_on_preview(self.host, self.membership, peer, bundle.body)
        else:
            super().receive(peer, bundle)

    def read_control_bundle(self, body: bytes) -> None:
        self._for_ground_control.add(Outgoing(msg.encode(msg.Downlinked(body)), satellite_in(body)))

    def report_missed_contact(self, missed: MissedContact) -> None:
        self._tell_leader(msg.MissedPass(self.host.name, missed))

    def arrived(self, held: Held) -> None:
        self._forward([held], math.inf)
        self._piece_stored(held.piece.output)

    def corrupted(self, held: Held) -> None:
        self._repeat_s.pop(held.piece.output.job, None)

    def report_damage(self, reason: str) -> None:
        super().report_damage(reason)
        self._tell_leader(msg.Alarm(self.host.name, "damaged", [self.host.name], [], self.host.now()))

    def _tell_leader(self, message: msg.Message) -> None:
        self._for_ground_control.add(Outgoing(msg.encode(message)))

    def _tell_link_shard(self, satellite: str, message: Outgoing) -> Seat | None:
        return self._tell_shard(satellite, message.encoded, message)

    def _tell_shard(self, key: str, encoded: bytes, sent: str | Outgoing) -> Seat | None:
        """Send a message to the shard of a job or a satellite, if its stream can take that. Return its seat if so."""
        seat = self.membership.seat_of(key)
        if not (seat and seat in self.shard_streams and len(encoded) <= REPORT_BYTES):
            return None
        self.shard_streams.note(seat, sent)
        self.host.tell_shard(seat, encoded)
        return seat

    def _stream_ended(self, seat: Seat, lately: list[str | Outgoing]) -> None:
        self._for_ground_control.stream_ended(seat, (sent for sent in lately if isinstance(sent, Outgoing)))
        self._to_report_holdings.add(sent for sent in lately if isinstance(sent, str))

    def _forward(
        self, pieces: list[Held], push_bytes: float, also: Sequence[str] = (), but: Sequence[str] = ()
    ) -> None:
        """Send pieces to their job's two product sites, and `also` to those, `but` not to these."""
        for output, run in groupby(pieces, lambda held: held.piece.output):
            chosen = dict.fromkeys((*sites_for_pieces(self.membership, output.job)[:2], *also))
            self._transfer.send(
                list(run), [site for site in chosen if site not in (self.host.name, *but)], push_bytes
            )

    def send_product(self, request: msg.Fetch, queued_s: float | None = None) -> None:
        self._send_data(request, replace(self.products.answer(request), queued_s=queued_s))

    def _send_data(self, request: msg.Request, answer: Answer) -> None:
        if answer.body is None or not self.calls.is_repeat(request.caller, request.call_id):
            self.calls.reply(request, answer)

    def _take_fetched(self, station: str, *batch: bytes) -> None:
        self._intake.take_fetched(self.read(station, encoded) for encoded in batch)

    def _piece_stored(self, output: Output) -> None:
        self.products.shelf.release_pieces(output.job)
        if self.store.label(output) is not None:
            self._report_holdings(output.job)
        else:
            self._repeat_s.pop(output.job, None)

    def _report_holdings(self, job: str) -> None:
        """Send a report to the job's shard, on that shard's own stream if there is one, and else by the leader.

        An empty one is sent for the pieces that no report lists, so that word of the job's end comes.
        """
        if (leader := self.membership.leader) is None:
            return
        if not (
            (report := self._report_on(job)).arrivals or report.spares or job in self.store.unlisted_jobs()
        ):
            return
        self._repeat_s[job] = self.host.now() + report.repeat_wall_s * self.host.speed
        if not self._tell_shard(job, msg.encode(report), job):
            self.tell(leader, report)

    def _report_on(self, job: str) -> msg.StationReport:
        products, spares = self._products_of(job), self._spares_of(job)
        repeat_wall_s = max(self._repeat_wall_s, 0 if products else SPARES_REPEAT_S / self.host.speed)
        arrivals = []
        for output, pieces in list(products.items()):
            count = next(iter(pieces.values())).piece.planned_count
            whole = self.products.loose.whole(output) if self.host.name in self.fleet.sites else None
            arrivals.append(msg.Arrival(output, tuple(sorted(self.store.resting(output))), count, whole))
        name, now_s, seal = self.host.name, self.host.now(), self.store.seal(job)
        return msg.StationReport(name, job, now_s, tuple(arrivals), spares, repeat_wall_s, seal)

    def _put_off_repeats(self, lead: msg.Heartbeat) -> None:
        for job, by_s in self._clocks.delays_s(lead.term, lead.sent_s, lead.stood_s, self._repeat_s).items():
            self._repeat_s[job] += by_s

    def _products_of(self, job: str) -> dict[Output, dict[int, Held]]:
        """Return the job's pieces that are of its product, by attempt."""
        outputs = self.store.jobs.get(job, {}).items()
        return {output: held for output, held in outputs if next(iter(held.values())).piece.is_product}

    def _spares_of(self, job: str) -> tuple[Holding, ...]:
        products = self._products_of(job)
        # An output is listed even for mere fragments, so that this station is told when its job has ended.
        others = (output for output in self.store.jobs.get(job, ()) if output not in products)
        return tuple(Holding(output, tuple(sorted(self.store.resting(output)))) for output in others)

    def _tick(self) -> None:
        now_s = self.host.now()
        self.host.at(now_s + BEAT_WALL_S * self.host.speed, self._tick)
        self.membership.tick()
        self.almanac_keeper.keep()  # A leader changes the almanac of its own site.
        self._passes.follow_almanac()
        self.freshness.tick()
        self.send_heartbeat()
        self.calls.give_up_on_unreachable()
        self.forwarder.review()
        places = self.membership.places(), frozenset(self.membership.full)
        if places != self._places or now_s > self._forwarded_s + FORWARD_AGAIN_S:
            # A site has joined, left or filled up, or a message may have been lost, so pieces may lack a second copy.
            (self._to_offer if places == self._places else self._to_forward).add(self.store.jobs)
            self._places, self._forwarded_s = places, now_s
        if self.fleet.ground is None:  # Limited lines carry pieces only in custody, which confirms each.
            self._lone.tick()
        jobs = dict.fromkeys((*self.store.jobs, *self.store.unlisted_jobs()))
        for job in self._repeat_s.keys() - jobs.keys():
            del self._repeat_s[job]  # The product store has taken over the product's pieces.
        self._notice_wait_for_leader()
        if not self._is_asking_for_budgets and self.store.rations.wants_budgets:
            spawn(self._ask_for_budgets())
        self._to_report_holdings.add(job for job in jobs if self._repeat_s.get(job, -math.inf) < now_s)

    async def _ask_for_budgets(self) -> None:
        self._is_asking_for_budgets = True
        answer = await self.calls.ask_leader(SILENT_WALL_S, msg.AskBudgets)
        self._is_asking_for_budgets = False
        if answer.body is not None:
            self.store.rations.budgets = codec.decode(answer.body, dict[str, float])

    @property
    def _repeat_wall_s(self) -> float:
        return max(CALL_WALL_S, len(self.store.jobs) / REPEATS_PER_WALL_S)

    def _notice_wait_for_leader(self) -> None:
        """Log a failure for each job whose product is complete here, but cannot be delivered because no site leads."""
        membership, listened_s = self.membership, self.boot_s + SILENT_WALL_S * self.host.speed
        if membership.leader is not None:
            self._held_up.clear()
        elif not membership.has_just_woken and self.host.now() > listened_s:
            whole = {job for job in self.store.jobs if any(map(self.store.label, self._products_of(job)))}
            if jobs := sorted(whole - self._held_up):
                self._held_up.update(jobs)
                about = sorted(membership.awaited_sites())
                self.host.log(DeliveryHeldUp(about, jobs))

    def send_heartbeat(self) -> None:
        """A plain station turns to the next leader early, so as to be connected and heard when its term begins."""
        beat, leader = self.heartbeat(), self.membership.leader or self.membership.claimant
        if self.host.name in self.fleet.sites:
            stations = [
                one.name for one in self.fleet.stations if not self.fleet.has_retired(one.name, beat.sent_s)
            ]
        else:
            stations = [leader] if leader else []
        for station, encoded in self._encoded(beat, stations).items():
            self.host.tell(station, encoded)
        self.membership.stand_in.brief(partial(self._repeated, beat, stations))

    def _repeated(self, beat: msg.Heartbeat, stations: list[str]) -> dict[str, bytes]:
        return self._encoded(
            replace(beat, lags=True, is_repeat=True), [name for name in stations if name != beat.station]
        )

    def _encoded(self, beat: msg.Heartbeat, stations: list[str]) -> dict[str, bytes]:
        """Only a control site can become the leader, so only control sites get the list of nodes that are down."""
        whole = msg.encode(beat)
        brief = msg.encode(replace(beat, down={}, suspicions=(), known_nodes=b"")) if beat.term else whole
        return {station: whole if station in self.fleet.sites else brief for station in stations}
