"""A station of a fleet that may process on the ground: besides all that any station does, it is a `Worker`.

It takes commands and sends telemetry as a satellite does, but over the terrestrial network. If it has processors, it
runs steps. With or without them, it sends pieces to other stations by the same custody transfer, over its `Backhaul`.

Backhaul time is scarce, so a piece goes only where its route, a command or the leader sends it, or where its second
copy must be made again. Storage is not, so a station keeps every piece that passes through it until the job has
ended, and a repair can start from there.
"""

from collections.abc import Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.dtn.index import Held
from overfly.dtn.proofs import Maker
from overfly.ground.network import messages as msg
from overfly.ground.network.lag import LagWatch
from overfly.ground.network.line import Backhaul
from overfly.ground.network.line_queue import Crossing
from overfly.ground.network.stations import sites_for_pieces
from overfly.ground.products.sender import ProductSender
from overfly.ground.station import StationCore
from overfly.model.events.data import Captured, Computed
from overfly.model.events.failures import StoreFull
from overfly.model.fleets.fleet import Fleet
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Hop, Output, Task
from overfly.model.large_data import fits_a_turn
from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle, Piece, SourceRoute
from overfly.model.messaging.messages import (
    BELIEVE_S,
    REPORT_PIECES_S,
    SKEW_S,
    GatherStrays,
    Holding,
    Telemetry,
    Unbacked,
)
from overfly.model.ports import StationHost
from overfly.satellite.assignment import Assignment
from overfly.satellite.payload import TaskOutput
from overfly.satellite.spool import Spool
from overfly.satellite.worker import Worker

LEADERLESS_S = 600
"""A station that has heard no leader for this long no longer counts on being told of a lost copy."""
OFFER_S = 900
"""How long a spare is offered to a station that may be down, before it is offered to the next one too."""
_TURNS_AT_ONCE = 8
"""An output that is worth more turns is spooled. That takes a turn for each piece, however small those are."""
MAX_ROUTES = 100
"""A piece is passed on by no more routes at once. No plan has nearly so many, but a liar could send any number."""


class ComputingStation(StationCore, Worker):
    """A station that takes commands, and whose line to the others is limited."""

    def __init__(self, host: StationHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self.line = Backhaul(host, fleet, self.tell)
        self._sender = ProductSender(
            host, fleet.sites, self.membership, self.line, self.calls, self.products, self.send_product
        )
        self.links.add_line(self._transmit)
        # A line has no contacts, so a signal may outlast a restart. It must not then match another piece's number.
        self.custody.sequence = round(1000 * self.boot_s) << 20
        self._unreported: set[str] = set()
        self._seeking_s: dict[Held, float] = {}
        """Since when each piece has been sending a spare that no station has confirmed."""
        self._seeking: Unbacked | None = None
        self._lag = LagWatch(host, fleet.policy.stations.lag_memory_s, self._has_work)

    def start(self) -> None:
        super().start()
        self._lag.start()

    def _has_work(self) -> bool:
        return bool(self._assignments or self.store.jobs)

    def heartbeat(self) -> msg.Heartbeat:
        return replace(super().heartbeat(), lags=self._lag.lags)

    def awaits(self, sender: str, message: msg.Message) -> bool:
        if isinstance(message, msg.TurnAnswer):
            return self.line.awaits(message.turn_id, sender)
        return super().awaits(sender, message)

    def handle(self, message: msg.Message) -> None:
        match message:
            case msg.Order(telecommand=GatherStrays() as order):
                self._spread(self.store.resting_among(order.holdings), [order.destination])
            case msg.Order():
                self.obey(message.telecommand)
            case msg.Heartbeat():
                self.custody.copies.suspect({message.station: message.boot_s})
                if not message.is_repeat:
                    self._lag.note(message.sent_s + SKEW_S)
                super().handle(message)
            case msg.AskTurn():
                self._answer_turn(message)
            case msg.TurnAnswer():
                if held_there := self.line.answered(message):
                    self.custody.copies.suspect(self.membership.silent_since_s())
                    peer = held_there.source_route.route[0].to
                    self.custody.signal(peer, CustodySignal(accepted=(held_there.sequence,)))
            case msg.SlotLost():
                self.line.explain(message)
            case msg.LinePiece() if self._has_just_crossed(message):
                bundle = DataBundle(message.piece, message.source_route, message.data, message.sequence)
                self._take(message.station, bundle)
            case msg.LineSignal():
                self.custody.copies.suspect(self.membership.silent_since_s())
                self.custody.signal(message.station, message.signal)
            case msg.Resend():
                self._spread(self._product_pieces(message.job), message.sites)
                self._report_holdings(message.job)
            case msg.Ended():
                if self._stop(message.job_id):
                    self._ended.add(message.job_id)
                    self.store.release(
                        h for h in self.store.ending_with(message.job_id) if not h.piece.is_product
                    )
                    super().handle(message)
            case msg.Fetch() if message.purpose in ("client", "copy") and not self.calls.has_seen(message):
                self._sender.serve(message)
            case _:
                super().handle(message)

    # Commands and telemetry

    def send_to_ground(self, telemetry: Telemetry) -> None:
        self._tell_leader(msg.StationTelemetry(telemetry))

    def leader_changed(self) -> None:
        super().leader_changed()
        for job in Worker.jobs(self):
            self._outbox.report(job)

    def _stop(self, job: JobId) -> bool:
        if has_stopped := super()._stop(job):
            for held in self.store.ending_with(job):
                held.source_routes = []
        return has_stopped

    def _end(self, job: JobId) -> bool:
        """Stop a job that has expired. Its pieces stay until the leader says that it has ended, so ask that."""
        has_stopped = self._stop(job)
        if job.key in self.store.jobs:
            self._outbox.report(job.key)
        return has_stopped

    def _report_pieces(self, job: str) -> None:
        self._unreported.discard(job)
        if job in self.store.jobs:
            self._outbox.report(job)

    # Pieces

    def wants(self, output: Output) -> bool:
        """Take even an ended job's pieces, which a satellite would otherwise try to bring to another station."""
        return True

    def has_brought(self, bundle: DataBundle) -> None:
        self._pass_on(bundle)

    def arrived(self, held: Held) -> None:
        Worker.arrived(self, held)
        self._note_stored(held.piece.output)

    def corrupted(self, held: Held) -> None:
        StationCore.corrupted(self, held)
        Worker.corrupted(self, held)

    def made(
        self,
        task: Task,
        data: TaskOutput,
        size_mb: float,
        lineage: dict[str, int],
        event: Captured | Computed,
    ) -> None:
        if isinstance(data, bytes) and not self.store.account.take(len(data)):
            return self.drop(task, StoreFull)
        super().made(task, data, size_mb, lineage, event)

    def _keep(self, task: Task, data: TaskOutput, label: Piece, maker: Maker) -> None:
        if isinstance(data, bytes) and not fits_a_turn(len(data) / _TURNS_AT_ONCE):
            data = Spool.of(self.host, task.output, data, label.count)
        super()._keep(task, data, label, maker)

    def _stored(self, task: Task, assignment: Assignment) -> None:
        super()._stored(task, assignment)
        self._note_stored(task.output)

    def _note_stored(self, output: Output) -> None:
        if self.store.label(output) is not None:
            self._outbox.report(output.job)
        elif output.job not in self._unreported:
            self._unreported.add(output.job)
            self.host.at(self.host.now() + REPORT_PIECES_S, partial(self._report_pieces, output.job))
        if output in self._products_of(output.job):
            self._piece_stored(output)

    def _spares_of(self, job: str) -> tuple[Holding, ...]:
        """Return nothing, since this station reports all that it holds in its telemetry, as a satellite does."""
        return ()

    def _product_pieces(self, job: str) -> list[Held]:
        return [held for pieces in self._products_of(job).values() for held in pieces.values()]

    def _forward(
        self, pieces: list[Held], push_bytes: float, also: Sequence[str] = (), but: Sequence[str] = ()
    ) -> None:
        """Send nothing unasked while a site leads, since it books a product's way to two sites that are up."""
        if self.membership.leader is None and (
            products := [held for held in pieces if held.piece.is_product]
        ):
            self._spread(products, sites_for_pieces(self.membership, products[0].job)[:2])

    def _pass_on(self, bundle: DataBundle) -> None:
        """Send a piece that has just come along the rest of its route, or on to its destination after a detour."""
        route, held = bundle.source_route, self.store.pieces(bundle.piece.output).get(bundle.piece.index)
        if held is None or route.destination == self.host.name or not Worker.wants(self, bundle.piece.output):
            return
        if not self.fleet.is_station(route.route[1].to if route.route[1:] else route.destination):
            return  # The route is a lie, since job data never goes up from a station.
        if len(route.route) == 1:
            self._spread([held], [route.destination])
        elif (onward := replace(route, route=route.route[1:])) not in held.source_routes:
            self.custody.send([(held, onward)] if len(held.source_routes) < MAX_ROUTES else [])

    def send_spares(self, holdings: tuple[Holding, ...]) -> None:
        for holding in holdings:
            sites = [
                site
                for site in sites_for_pieces(self.membership, holding.output.job)
                if site != self.host.name
            ]
            for held in self.store.among([holding]):
                self._seeking_s.setdefault(held, self.host.now())
                self._spread([held], sites[:1] or self._untried_stations(held)[:1])

    def _untried_stations(self, held: Held) -> list[str]:
        """Return where a spare may go while no control site is heard, leaving out those that have long been offered it.

        Plain stations come first. They send heartbeats only to a leader, so their silence says nothing.
        """
        since_s = self.host.now() - OFFER_S
        tried = {route.destination for route in held.source_routes if route.issued_s < since_s}
        stations = sorted(self.fleet.stations, key=lambda station: station.control)
        left_out = {self.host.name, *tried, *self.fleet.off_duty(self.host.now())}
        return [station.name for station in stations if station.name not in left_out]

    def send_spares_unasked(self) -> None:
        """Send a spare of each piece whose other holder may be lost.

        A leader would say so. While there is none, a station believes in that holder no longer than a satellite does.
        """
        self.custody.copies.suspect(self.membership.silent_since_s())
        now_s = self.host.now()
        self._seeking_s = {
            held: at_s
            for held, at_s in self._seeking_s.items()
            if held.other_holder_s <= at_s and held.source_routes and self.store.holds(held)
        }
        self._seeking = Unbacked.of(self._seeking_s.values(), now_s)
        since_s = now_s - LEADERLESS_S
        is_unled = self.boot_s < since_s and self.membership.is_leaderless_since(since_s)
        for held in self.store.everything():
            is_unheard_of = is_unled and held.other_holder_s < now_s - BELIEVE_S
            if (is_unheard_of or self.custody.copies.has_word_of_loss(held)) and Worker.wants(
                self, held.piece.output
            ):
                self.send_spares((Holding(held.piece.output, (held.piece.number,)),))

    def _unbacked(self) -> Unbacked | None:
        return self._seeking

    def _spread(self, pieces: Iterable[Held], stations: Iterable[str]) -> None:
        """Send `pieces` to each of `stations` in idle time, unless they are on their way there already."""
        name, now_s = self.host.name, self.host.now()
        routes = [
            SourceRoute(name, to, (Hop(to, now_s, now_s, now_s),), now_s, now_s, 1)
            for to in stations
            if to != name
        ]
        self.custody.send(
            [
                (held, route)
                for held in pieces
                for route in routes
                if not any(r.detours and r.destination == route.destination for r in held.source_routes)
            ]
        )

    # The line

    def _transmit(self, peer: str, bundle: Bundle) -> None:
        if isinstance(bundle, DataBundle):
            route, is_wanted = bundle.source_route, partial(self.custody.awaits, bundle.sequence)
            crossing = Crossing(
                peer, bundle.piece.size_mb, is_wanted, partial(self._send_piece, peer, bundle), bundle=bundle
            )
            hop = route.route[0]
            self.line.carry(
                crossing, None if route.detours else msg.Slot(hop.start_s, hop.end_s, route.issued_s)
            )
        elif isinstance(bundle, CustodySignal) and bundle.accepted:
            # A refusal is not signalled. There is no other way to this station, so the sender just tries again.
            self.tell(peer, msg.LineSignal(self.host.name, bundle))

    def _send_piece(self, peer: str, bundle: DataBundle) -> None:
        """A large piece is read only now. It is checked here, since no refusal would tell that it has gone bad."""
        held = self.store.pieces(bundle.piece.output).get(bundle.piece.index)
        data = bundle.data if bundle.read is None else self.store.read(held) if held else None
        if data is not None:
            described = bundle.piece, bundle.source_route, data, bundle.sequence
            self.tell(peer, msg.LinePiece(self.host.name, *described, self.host.now()))

    def _has_just_crossed(self, came: msg.LinePiece) -> bool:
        """A repeated message has had no time on the line, and might bring back a piece that has been released."""
        is_repeat = self.calls.is_repeat(came.station, f"piece {came.sequence} at {came.sent_s}")
        return not (is_repeat or self.freshness.has_kept_waiting(came.sent_s))

    def _take(self, peer: str, bundle: DataBundle) -> None:
        """Store a piece that has come over the line, unless it is here already."""
        if self._has_intact(bundle.piece.output, bundle.piece.index):
            self._transmit(peer, CustodySignal(accepted=(bundle.sequence,)))
        else:
            self.custody.receive(peer, bundle)
        self._pass_on(bundle)

    def _has_intact(self, output: Output, index: int) -> bool:
        held = self.store.pieces(output).get(index)
        return held is not None and self.store.read(held) is not None

    def _answer_turn(self, asked: msg.AskTurn) -> None:
        is_here = asked.piece is not None and self._has_intact(*asked.piece)
        self.tell(asked.station, msg.TurnAnswer(asked.turn_id, "held") if is_here else self.line.grant(asked))
