"""Two-deep custody: moving pieces so that, once they have had two holders, they keep two.

The holder that ships a piece is its *anchor*, and keeps its copy for as long as the piece is needed. A relay
lets go when the next holder confirms that the piece is durable, since it then knows of two others: that one
and the anchor. So a signal never has to travel further than the contact that carried the data bundle.

A relay keeps its copy after all when it cannot count on the anchor as one of two: when the next holder *is* the
anchor, when since the transfer was planned it has found the anchor silent or the ground has blamed it, or when it
may have forgotten either.

Two relays cannot each let go on the word of the other. Taking a piece in again replaces the relay's earlier
transit, and a signal for a replaced transit counts for nothing.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from overfly.dtn.links import Links
from overfly.dtn.store import Held, Store, is_intact
from overfly.model.bundles import CustodySignal, DataBundle, SourceRoute
from overfly.model.fleet import GROUND, Fleet
from overfly.model.messages import Detour
from overfly.model.plan import Hop, Output, Route
from overfly.model.ports import PIECES, Host

MAX_DETOURS = 4
"""After this many, a piece rests where it is until the ground has use for it."""
LATE_DETOUR_S = 240
"""A detour that is no later than this is always taken."""


class Consignee(Protocol):
    """The node that custody works for."""

    def wants(self, job: str) -> bool: ...

    def make_room(self, job: str, size_mb: float) -> bool:
        """Whether the store has this much room for the job, after freeing what it can."""

    def arrived(self, held: Held) -> None:
        """A piece has come to rest here."""

    def saved(self, output: Output) -> None: ...

    def detoured(self, detour: Detour) -> None: ...


@dataclass(slots=True, eq=False)
class Transit:
    """A piece that is here and should go on. The source route is one of `held.source routes` while that is so."""

    held: Held
    source_route: SourceRoute


class Custody:
    def __init__(self, host: Host, fleet: Fleet, links: Links, store: Store, consignee: Consignee) -> None:
        self._host = host
        self._fleet = fleet
        self._links = links
        self._store = store
        self._consignee = consignee
        self._on_ground = fleet.is_station(host.name)
        self._boot_s = host.now()
        self._sequence = 0
        self._waiting: list[Transit] = []
        self._first_opens_s = math.inf
        """Of the contacts that they wait for. Until then, there is nothing to review."""
        self._unconfirmed: dict[int, Transit] = {}
        self._copied: dict[Output, set[int]] = {}
        self._spares: dict[str, Held] = {}
        self._blamed_s: dict[str, float] = {}
        self._missed: dict[str, set[tuple[str, float]]] = {}
        """For each job, the failed contacts that it has been named for, each as its peer and when it opened."""
        self._landed: dict[str, list[tuple[float, str, Held]]] = {}
        """For each job, the pieces that were shipped to this satellite, with when they came and their anchor."""

    def resume(self) -> None:
        """Carry on with what was in custody before a restart."""
        held = [held for job in self._store.jobs for held in self._store.of_job(job)]
        self._move([Transit(h, source_route) for h in held for source_route in h.source_routes])

    def send(self, consignments: Iterable[tuple[Held, SourceRoute]]) -> None:
        """Send pieces that rest here. This is not made durable: after a restart the ground orders it again."""
        transits = [Transit(held, source_route) for held, source_route in consignments]
        for transit in transits:
            transit.held.source_routes.append(transit.source_route)
        self._move(transits)

    def recall(self, job: str, unwanted: Callable[[Held, SourceRoute], bool]) -> None:
        """Call off this node's own transfers that have not been handed to the radio."""
        for transit in self._waiting:
            held, source_route = transit.held, transit.source_route
            if (
                held.piece.output.job == job
                and source_route.origin == self._host.name
                and unwanted(held, source_route)
            ):
                self._strike_off(transit)

    def suspect(self, blamed_s: Mapping[str, float]) -> None:
        """Word from the ground: what these nodes held before these times may be lost."""
        for node, at_s in blamed_s.items():
            self._blamed_s[node] = max(at_s, self._blamed_s.get(node, at_s))

    def adopt(self, until_s: float) -> list[Held]:
        """Let relayed pieces that cannot go on before then rest here too, if their anchor is in doubt.

        So do those on a detour, whatever is known of their anchor: the ground cannot tell where they are.
        """
        orphans = []
        for transit in list(self._waiting):
            held, source_route = transit.held, transit.source_route
            waits = not held.resting and source_route.route[0].opens_s > until_s
            if waits and (source_route.detours or self._is_in_doubt(source_route)) and self._stands(transit):
                self._rest(held)
                orphans.append(held)
        return orphans

    def forsaken(self, before_s: float) -> list[Held]:
        """Pieces that came before then and have gone nowhere since, and whose anchor has fallen silent."""
        found = {
            held.key: held
            for landed in self._landed.values()
            for came_s, origin, held in landed
            if came_s < before_s
            and self._links.is_still_unreachable(origin, came_s)
            and self._store.holds(held)
            if not held.source_routes and held.piece.index not in self._copied.get(held.piece.output, ())
        }
        return list(found.values())

    def has_copied(self, output: Output) -> bool:
        return output in self._copied

    def forget(self, job: str) -> None:
        self._landed.pop(job, None)
        self._missed.pop(job, None)
        for output in [output for output in self._copied if output.job == job]:
            del self._copied[output]
        self._spares = {key: held for key, held in self._spares.items() if held.piece.output.job != job}

    def review(self) -> None:
        if self._is_due():
            waiting, self._waiting, self._first_opens_s = self._waiting, [], math.inf
            self._move(waiting)

    def link_down(self, peer: str) -> set[str]:
        """Find other ways for what was to cross to this peer. Gives the jobs that it belongs to."""
        cut_off = [n for n, transit in self._unconfirmed.items() if transit.source_route.route[0].to == peer]
        for sequence in cut_off:
            self._wait(self._unconfirmed.pop(sequence))
        if not self._is_due():
            return set()
        jobs = {
            transit.held.piece.output.job
            for transit in self._waiting
            if (hop := transit.source_route.route[0]).to == peer
            and self._links.is_gone(hop)
            and self._stands(transit)
            and self._is_new_miss(transit.held.piece.output.job, hop)
        }
        self.review()
        return jobs

    def receive(self, peer: str, data_bundle: DataBundle) -> None:
        piece, source_route = data_bundle.piece, data_bundle.source_route
        arrived = (
            self._on_ground or source_route.destination == self._host.name or len(source_route.route) < 2
        )
        onward = None if arrived else replace(source_route, route=source_route.route[1:])
        held = None
        if (
            is_intact(piece, data_bundle.data)
            and self._consignee.wants(piece.output.job)
            and self._has_room(data_bundle)
        ):
            held = self._store.take(piece, data_bundle.data, peer, onward, self._links.closes_s(peer))
        if held is None:
            self._host.transmit(peer, CustodySignal(refused=(data_bundle.sequence,)))
            return
        self._host.transmit(peer, CustodySignal(accepted=(data_bundle.sequence,)))
        if source_route.spare:
            self._spares[held.key] = held
        if onward is None:
            if not self._on_ground:
                self._landed.setdefault(piece.output.job, []).append(
                    (self._host.now(), source_route.origin, held)
                )
            self._consignee.arrived(held)
        else:
            self._move([Transit(held, onward)])

    def signal(self, peer: str, signal: CustodySignal) -> None:
        for transit in self._answered(peer, signal.accepted):
            self._hand_over(transit, peer)
        if signal.refused:
            # A bulky piece went unchecked, and may have been refused because it has gone bad here.
            refused = self._answered(peer, signal.refused)
            self._detour([t for t in refused if not self._is_large(t.held) or self._is_sound(t)])

    def _is_large(self, held: Held) -> bool:
        return self._fleet.settings.is_large(held.piece.output_mb)

    def _is_sound(self, transit: Transit) -> bool:
        return self._stands(transit) and self._store.read(transit.held) is not None

    def _answered(self, peer: str, sequences: Iterable[int]) -> list[Transit]:
        answered = []
        for sequence in sequences:
            transit = self._unconfirmed.get(sequence)
            if transit is not None and transit.source_route.route[0].to == peer:
                del self._unconfirmed[sequence]
                if self._stands(transit):
                    answered.append(transit)
        return answered

    def _has_room(self, data_bundle: DataBundle) -> bool:
        piece = data_bundle.piece
        if self._on_ground or piece.index in self._store.pieces(piece.output):
            return True
        storage_mb, source_route = self._fleet.satellite.storage_mb, data_bundle.source_route
        is_full = self._store.used_mb + piece.size_mb > storage_mb
        if not source_route.detours:
            return not is_full or self._consignee.make_room(piece.output.job, piece.size_mb)
        if is_full or (source_route.destination == self._host.name and not source_route.spare):
            return not is_full
        transits = (*self._waiting, *self._unconfirmed.values())
        unbooked_mb = sum(
            t.held.piece.size_mb for t in transits if t.source_route.detours and not t.held.resting
        )
        unbooked_mb += sum(held.piece.size_mb for held in self._spares.values() if self._store.holds(held))
        return unbooked_mb + piece.size_mb <= storage_mb * self._fleet.settings.spare_storage_share

    def _stands(self, transit: Transit) -> bool:
        """Neither replaced, recalled nor released since."""
        return any(w is transit.source_route for w in transit.held.source_routes) and self._store.holds(
            transit.held
        )

    def _strike_off(self, transit: Transit) -> None:
        transit.held.source_routes = [w for w in transit.held.source_routes if w is not transit.source_route]

    def _wait(self, transit: Transit) -> None:
        self._waiting.append(transit)
        self._first_opens_s = min(self._first_opens_s, transit.source_route.route[0].opens_s)

    def _is_due(self) -> bool:
        return self._host.now() >= self._first_opens_s

    def _move(self, transits: Iterable[Transit]) -> None:
        stranded = []
        for transit in transits:
            hop = transit.source_route.route[0]
            if self._links.is_open(hop):
                self._send(transit)
            elif not self._links.is_gone(hop):
                self._wait(transit)
            elif self._stands(transit):
                stranded.append(transit)
        if stranded:
            self._log_missed(stranded)
            self._detour(stranded)

    def _log_missed(self, stranded: list[Transit]) -> None:
        """Log the jobs whose pieces have come for a contact that had failed before they did."""
        for transit in stranded:
            job, hop = transit.held.piece.output.job, transit.source_route.route[0]
            if self._links.missed_s.get(hop.to, -math.inf) >= hop.opens_s and self._is_new_miss(job, hop):
                self._host.log("failure", kind="missed_contact", about=[hop.to, self._host.name], jobs=[job])
                self.suspect({hop.to: self._host.now()})

    def _is_new_miss(self, job: str, hop: Hop) -> bool:
        missed = self._missed.setdefault(job, set())
        is_new = (hop.to, hop.opens_s) not in missed
        missed.add((hop.to, hop.opens_s))
        return is_new

    def _send(self, transit: Transit) -> None:
        if not self._stands(transit):
            return
        held = transit.held
        read = partial(self._host.disk.get, PIECES, held.key) if self._is_large(held) else None
        if (data := b"" if read else self._store.read(held)) is not None:
            self._sequence += 1
            self._unconfirmed[self._sequence] = transit
            data_bundle = DataBundle(held.piece, transit.source_route, data, self._sequence, read)
            self._host.transmit(transit.source_route.route[0].to, data_bundle)

    def _hand_over(self, transit: Transit, peer: str) -> None:
        held, source_route = transit.held, transit.source_route
        self._strike_off(transit)
        if held.resting:
            self._count_copy(held)
        elif not self._origin_holds(source_route, peer):
            self._rest(held)
        elif not held.source_routes:
            self._store.release([held])

    def _origin_holds(self, source_route: SourceRoute, peer: str) -> bool:
        """Whether the anchor can be counted as a holder other than this node and the peer."""
        return source_route.origin not in (peer, self._host.name) and not self._is_in_doubt(source_route)

    def _is_in_doubt(self, source_route: SourceRoute) -> bool:
        origin = source_route.origin
        doubted_s = max(self._boot_s, self._links.missed_s.get(origin, 0.0), self._blamed_s.get(origin, 0.0))
        return source_route.issued_s < doubted_s

    def _rest(self, held: Held) -> None:
        held.resting = True
        self._store.relabel(held)
        self._host.disk.sync()
        self._consignee.arrived(held)

    def _count_copy(self, held: Held) -> None:
        output = held.piece.output
        copied = self._copied.setdefault(output, set())
        if held.piece.index not in copied:
            copied.add(held.piece.index)
            if len(copied) == held.piece.count and self._store.label(output) is not None:
                self._host.log("saved", job=output.job, step=output.step, attempt=output.attempt)
                self._consignee.saved(output)

    def _is_worthwhile(self, source_route: SourceRoute, route: Route) -> bool:
        """A piece that would be very late does better to rest here, and be sent on by a booked route."""
        late_s = route[-1].end_s - source_route.needed_s
        if source_route.destination == GROUND or late_s <= LATE_DETOUR_S:
            return True
        down = self._links.find(GROUND, self._host.now(), 0.0, ())
        return down is None or late_s <= 2 * (down[-1].end_s - self._host.now())

    def _detour(self, transits: list[Transit]) -> None:
        """The first ring of repair. Pieces are routed one behind the other, so they do not all want one slot."""
        leave_s = now_s = self._host.now()
        rerouted = []
        for transit in sorted(transits, key=lambda t: t.source_route.needed_s):
            held, old = transit.held, transit.source_route
            avoid = (*old.avoid, old.route[0].to)
            route = None
            if old.detours < MAX_DETOURS:
                route = self._links.find(old.destination, leave_s, held.piece.size_mb, (*avoid, old.origin))
            if route is not None and not self._is_worthwhile(old, route):
                route = None
            self._strike_off(transit)
            if route is not None:
                leave_s = route[0].end_s
                source_route = replace(old, route=route, detours=old.detours + 1, avoid=avoid)
                held.source_routes.append(source_route)
                rerouted.append(Transit(held, source_route))
            elif not held.resting:
                self._rest(held)
            leaves_s, arrival_s = (route[0].end_s, route[-1].end_s) if route else (0.0, None)
            piece, about = held.piece, (*avoid, self._host.name)
            self._consignee.detoured(
                Detour(
                    piece.output,
                    piece.index,
                    old.destination,
                    old.issued_s,
                    now_s,
                    arrival_s,
                    about,
                    leaves_s,
                )
            )
        self._move(rerouted)
