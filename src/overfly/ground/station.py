"""A ground station: passes control bundles up and down, and holds products until their two product sites have them."""

import hashlib
import math
from collections import deque
from itertools import groupby

from msgspec.structs import replace

from overfly.dtn.agent import Agent
from overfly.dtn.store import Held, is_intact
from overfly.ground.network import messages
from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import BEAT_WALL_S, SILENT_WALL_S, Membership
from overfly.ground.network.messages import (
    Alarm,
    Arrival,
    Downlinked,
    Ended,
    Fetch,
    FetchPiece,
    Forward,
    Heartbeat,
    Message,
    MissedPass,
    Offer,
    ReplicateProduct,
    Reply,
    Resend,
    StationReport,
    Uplink,
)
from overfly.ground.products.large_store import output_of
from overfly.ground.products.large_transfer import LargeProductTransfer
from overfly.ground.products.store import ProductStore
from overfly.model.contact import Contact
from overfly.model.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.job import Answer, Delivery
from overfly.model.messages import MissedContact
from overfly.model.plan import Output
from overfly.model.ports import StationHost
from overfly.orbits.contacts import ContactPlan

REPEAT_LANDED_WALL_S = 2.0
FORWARD_AGAIN_S = 3600
MOST_UNSENT = 5000


class StationCore(Agent):
    host: StationHost

    def __init__(self, host: StationHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self.membership = Membership(host, fleet)
        self.calls = Calls(host, self.tell)
        self.products = ProductStore(host, fleet, self.store, self.membership, self.calls, self.report_damage)
        self._large = LargeProductTransfer(host, self.store, self.calls, self.products.has)
        self.linked_s = -math.inf
        self._unsent: deque[Message] = deque(maxlen=MOST_UNSENT)
        self._mentioned_s: dict[str, float] = {}
        self._roster: dict[str, float] = {}
        self._forwarded_s = host.now()
        self._held_up: set[str] = set()
        """The jobs that have been logged as waiting here since a leader was last heard."""

    def start(self) -> None:
        super().start()
        self.products.load()
        self._tick()

    def tell(self, station: str, message: Message) -> None:
        self.host.tell(station, messages.encode(message))

    def hear(self, message: bytes) -> None:
        self.handle(messages.decode(message))

    def handle(self, message: Message) -> None:
        match message:
            case Heartbeat():
                before = self.membership.lead.term if self.membership.leader and self.membership.lead else 0
                self.membership.hear(message)
                if message is self.membership.lead and message.term != before:
                    self.leader_changed()
            case Uplink():
                self.forwarder.forward(message.control_bundle)
            case Forward() if is_intact(message.piece, message.data):
                is_new = message.piece.index not in self.store.pieces(message.piece.output)
                if is_new and self.store.take(message.piece, message.data, message.station) is not None:
                    self._take_in(message.piece.output)
            case Offer():
                self._large.offered(message)
            case FetchPiece():
                self._hand_out(message)
            case Resend():
                self._forward(self.store.of_job(message.job))
                self._mention(message.job)
            case Ended():
                spawn(self._let_go(message))
            case Fetch():
                data = self.products.read(message.key, message.delivery, message.part)
                self.tell(
                    message.caller, Reply(message.call_id, Answer(404 if data is None else 200, body=data))
                )
            case ReplicateProduct():
                spawn(self._keep(message))
            case Reply():
                self.calls.replied(message)

    def heartbeat(self) -> Heartbeat:
        return Heartbeat(self.host.name, self.boot_s, self.linked_s)

    def leader_changed(self) -> None:
        self.send_heartbeat()
        for _ in range(len(self._unsent)):
            self._tell_leader(self._unsent.popleft())
        for job in list(self.store.jobs):
            self._mention(job)

    async def _let_go(self, ended: Ended) -> None:
        """Pieces of the product go only on its sites' word: one of them may have lost it since it was accepted."""
        job, delivery = ended.job, ended.delivery
        if delivery is not None:
            self._shelve(job, delivery)
            if self.store.pieces(output_of(job, delivery)):
                if not await self.products.is_kept_twice(job, delivery):
                    return
                self._shelve(job, delivery)
        self._mentioned_s.pop(job, None)
        self.store.release(self.store.of_job(job))

    def _shelve(self, job: str, delivery: Delivery) -> None:
        if self.host.name in self.fleet.product_sites:
            self.products.accept(job, delivery)

    async def _keep(self, keep: ReplicateProduct) -> None:
        kept = await self.products.secure(keep.key, keep.delivery)
        self.tell(keep.caller, Reply(keep.call_id, Answer(200 if kept else 404)))

    def link_up(self, contact: Contact) -> None:
        self.linked_s = self.host.now()
        super().link_up(contact)

    def read_control_bundle(self, body: bytes) -> None:
        self._tell_leader(Downlinked(body))

    def report_missed_contact(self, missed: MissedContact) -> None:
        self._tell_leader(MissedPass(self.host.name, missed))

    def arrived(self, held: Held) -> None:
        self._forward([held])
        self._take_in(held.piece.output)

    def corrupted(self, held: Held) -> None:
        self._mentioned_s.pop(held.piece.output.job, None)

    def report_damage(self, reason: str) -> None:
        super().report_damage(reason)
        self._tell_leader(Alarm(self.host.name, "damaged", [self.host.name], [], self.host.now()))

    def _tell_leader(self, message: Message) -> None:
        if (leader := self.membership.leader) is not None:
            self.tell(leader, message)
        else:
            self._unsent.append(message)

    def _forward(self, pieces: list[Held]) -> None:
        for output, run in groupby(pieces, lambda held: held.piece.output):
            sites = [site for site in self.membership.product_sites(output.job)[:2] if site != self.host.name]
            for message in self._notes_for(list(run)):
                for site in sites:
                    self.tell(site, message)

    def _notes_for(self, pieces: list[Held]) -> list[Message]:
        name, label = self.host.name, pieces[0].piece
        if self.fleet.settings.is_large(label.output_mb):
            return [Offer(name, label.output, tuple(held.piece.index for held in pieces))]
        return [Forward(name, h.piece, data) for h in pieces if (data := self.store.read(h)) is not None]

    def _hand_out(self, want: FetchPiece) -> None:
        held = self.store.pieces(want.output).get(want.index)
        data = self.store.read(held) if held else None
        if held is not None and data is not None:
            self.tell(want.caller, Forward(self.host.name, held.piece, data))
        self.tell(want.caller, Reply(want.call_id, Answer(404 if data is None else 200)))

    def _take_in(self, output: Output) -> None:
        self.products.absorb(output.job)
        if self.store.label(output) is not None:
            self._mention(output.job)
        else:
            self._mentioned_s.pop(output.job, None)

    def _mention(self, job: str) -> None:
        if (leader := self.membership.leader) is None or job not in self.store.jobs:
            return
        self._mentioned_s[job] = self.host.now()
        arrivals = []
        for output, pieces in list(self.store.jobs[job].items()):
            count = next(iter(pieces.values())).piece.count
            whole = self._whole(output)
            arrivals.append(Arrival(output, tuple(sorted(pieces)), count, whole))
        self.tell(leader, StationReport(self.host.name, job, self.host.now(), tuple(arrivals)))

    def _whole(self, output: Output) -> Delivery | None:
        label = self.store.label(output)
        if label is None or self.host.name not in self.fleet.product_sites:
            return None
        if self.fleet.settings.is_large(label.output_mb):
            return self._large.whole(output, lambda: self._mention(output.job))
        if (data := self.store.read_whole(output)) is None:
            return None
        return Delivery(output.step, label.lineage, hashlib.sha256(data).hexdigest(), label.output_mb)

    def _tick(self) -> None:
        now_s = self.host.now()
        self.host.at(now_s + BEAT_WALL_S * self.host.speed, self._tick)
        self.membership.tick()
        self.send_heartbeat()
        self.calls.give_up(lambda station: not self.membership.hears(station))
        self.forwarder.review()
        if (
            roster := self.membership.live_product_sites()
        ) != self._roster or now_s > self._forwarded_s + FORWARD_AGAIN_S:
            # A product site has come or gone, or a note may have been lost, so pieces may lack their second copy.
            self._roster, self._forwarded_s = roster, now_s
            self._forward(self.store.everything())
        for job in self._mentioned_s.keys() - self.store.jobs.keys():
            del self._mentioned_s[job]  # The vault takes the pieces of a bulky product without a word.
        self._notice_wait_for_leader()
        for job in list(self.store.jobs):
            if now_s - self._mentioned_s.get(job, -math.inf) > REPEAT_LANDED_WALL_S * self.host.speed:
                self._mention(job)

    def _notice_wait_for_leader(self) -> None:
        """Log the whole products that no leader is there to accept. Until one is, nobody else can say so."""
        membership = self.membership
        if membership.leader is not None:
            self._held_up.clear()
        elif (
            not membership.has_just_woken and self.host.now() > self.boot_s + SILENT_WALL_S * self.host.speed
        ):
            whole = {job for job, outputs in self.store.jobs.items() if any(map(self.store.label, outputs))}
            if jobs := sorted(whole - self._held_up):
                self._held_up.update(jobs)
                silent = {site for site in self.fleet.sites if not membership.hears(site)}
                about = (silent or set(self.fleet.sites)) | {self.host.name}
                self.host.log("failure", kind="delivery_held_up", about=sorted(about), jobs=jobs)

    def send_heartbeat(self) -> None:
        beat = self.heartbeat()
        if self.host.name in self.fleet.product_sites:
            # Only a site may come to lead, so only sites are told who is down.
            whole, brief = messages.encode(beat), messages.encode(replace(beat, down={}))
            for station in self.fleet.stations:
                self.host.tell(station.name, whole if station.control else brief)
        elif (leader := self.membership.leader) is not None:
            self.tell(leader, beat)
