"""Sends spare copies of pieces that may have no other holder, and deletes surplus ones for ground control.

A holder cannot count on being told that the other copy of a piece is lost, since it may be out of touch for hours. So
it works the other way round: it believes in that copy only for a while after it last had word of it. Such word is the
piece's arrival, a custody signal, or a *sighting* that ground control passes on from the other holder's report: see
`ground/jobs/copies.py`. Failing that, it asks the other holder: see `other_holders.py`. A piece gets a spare copy when:

- there has been no word for `BELIEVE_S`, or for `UNHEARD_S` in which nothing has come from ground control either;
- ground control has said that the other holder may be lost: see `ground/jobs/losses.py`;
- the other holder has missed a contact with this satellite, and the ground is too far away to deal with that, or does
  not know of the piece since it is only being relayed;
- it is on a detour, which ground control cannot follow, and must wait here for long;
- this satellite has lost touch with its neighbours, so that a pass may be its last contact for hours;
- it is of a cloudy look that was taken here, and its other holder is a station, from which it cannot be sent up to be
  masked; or
- ground control says that it knows of no other holder.

A failed contact casts no doubt on a piece that has reached a station, since ground control is in touch with those.
But a station can lose its disk while no site leads, so it is believed no longer than a satellite is.

A *spare* has no reservation. It is offered on every contact that comes up, until a peer takes it. It crosses in idle
link time, into a station or the share of a satellite's store that plans leave free. That room may be scarce, so it
goes first to the pieces that are said to have lost their other holder, and then to those that are known never to have
had one, each by how long they have waited. The rest follow, by how long there has been no word. Last come the outputs
that show no sign of having left the satellite that made them. Most of those want a spare only since a restart has made
it unsure of that.

A piece that has found no spare for `LONE_S` is *lone*, and comes before new bookings. A peer borrows room for it (see
`borrowing.py`), so it is offered again to one that has refused it. If contacts end before they have had time for it,
this satellite says that it is *crowded out*, and gets no new jobs until the piece has left: see
`ground/sequencer/stores/loans.py`. Repairs of the jobs whose data is here can still fill its contacts for hours. So
after `STARVED_S` a piece that was crowded out is *starved*, and takes their time: see `dtn/pacing.py`.

A copy that a fault has taken comes before the bookings that there are, too. Its spare is *pressing* on any contact by
whose end the piece would be lone, and takes the time that it needs there: see `dtn/pacing.py`. That takes a sign of the
fault. The surest is that the other holder is lost by ground control's word, or has missed a crosslink, and such
pieces are offered before all others. Next come those that are said to be alone, if their job has lost any holder since
the last word of their copy. Mere silence sets no job back, and neither does a loss that a spare has since made good.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.dtn.custody import MAX_DETOURS, Custody
from overfly.dtn.index import Held
from overfly.dtn.links import Links
from overfly.dtn.store import Store
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import ControlBundle, DataBundle, SourceRoute
from overfly.model.messaging.messages import (
    BELIEVE_S,
    GatherStrays,
    Holding,
    Release,
    SuspectCopies,
    Unbacked,
)
from overfly.model.ports import Host
from overfly.satellite.assignment import Assignment
from overfly.satellite.lost_copies import LostCopies, LostCopy

UNHEARD_S = 2400
"""By then the other holder and ground control have each left two questions unanswered."""
NEAR_GROUND_S = 600
"""The telemetry delay up to which a satellite waits for ground control to replace a lost copy."""
LONG_WAIT_S = 3600
"""A piece whose detour leaves no sooner than this gets a spare, and may be deleted if it is a surplus copy."""
LONE_S = 600
"""A piece that has wanted a spare for this long is lone. It is also the time between two offers on one contact."""
CROWDED_CONTACTS = 2
"""A satellite is crowded out once so many contacts have ended without time for one of its lone pieces."""
STARVED_S = 3600
"""For so long a lone piece waits for idle link time, since a repair that gives way to it may fail."""


@dataclass(slots=True)
class _Want:
    since_s: float
    crowded_contacts: int = 0


class CopyKeeper:
    """The part of a satellite that sends spare copies and deletes surplus ones."""

    def __init__(
        self,
        host: Host,
        fleet: Fleet,
        links: Links,
        store: Store,
        custody: Custody,
        has_never_left: Callable[[Output], bool],
        is_look: Callable[[Output], bool],
        is_unanswered: Callable[[], bool],
    ) -> None:
        """`has_never_left` tells whether an output was made here and never sent, and so has no second copy to lose.

        `is_look` tells whether it is a capture that was found too cloudy here, and that its job may settle for.
        `is_unanswered` tells whether word from ground control is overdue.
        """
        self._is_look, self._is_unanswered = is_look, is_unanswered
        self._host, self._fleet, self._has_never_left = host, fleet, has_never_left
        self._links, self._store, self._custody = links, store, custody
        self._offered: dict[Contact, dict[Held, float]] = {}
        """When a spare of each piece was last offered, on each contact that is up."""
        self._wants: dict[Held, _Want] = {}
        """The pieces that wanted a spare at the last review."""
        self._never_copied: set[Held] = set()
        """Those of the pieces that are known to be alone which have had no other holder to lose."""
        self._lost_s: dict[str, dict[str, float]] = {}
        """The holders that each job has lost by ground control's word, and by when."""
        self._counted_on: dict[Held, tuple[set[str], float]] = {}
        """Where each piece that is known to be alone was last believed to have a copy, and when."""
        self._lost_copies = LostCopies(host.disk)
        self._crosslinked_s = 0.0
        """When a crosslink last came up."""

    def surplus(self, release: Release, assignment: Assignment) -> list[Held]:
        """Return the pieces that `release` may delete if its keepers have them. `assignment` is its job's state."""
        if assignment.command and assignment.command.revision > release.revision:
            return []
        sent = {(t.output, i) for t in assignment.under_way(self._host.now()) for i in t.pieces}
        return [
            held
            for held in self._store.resting_among(release.holdings)
            if all(map(self._is_long_detour, held.source_routes))
            and (held.piece.output, held.piece.number) not in sent
            and (not release.is_of_strays or self._store.is_stray(held))
        ]

    def gather(self, order: GatherStrays) -> None:
        """Send stray fragments to where their pieces are to become whole, in idle time and room like any detour."""
        name, now_s, leave_s = self._host.name, self._host.now(), self._host.now()
        goal = GROUND if self._fleet.is_on_ground(order.destination) else order.destination
        for held in self._store.resting_among(order.holdings):
            if any(
                route.destination == order.destination and not route.spare for route in held.source_routes
            ):
                continue
            if route := self._links.find(goal, leave_s, held.piece.size_mb, ()):
                way = SourceRoute(name, order.destination, route, math.inf, now_s, detours=1, is_lone=True)
                self._custody.send([(held, way)])
                leave_s = route[0].end_s

    def _is_long_detour(self, source_route: SourceRoute) -> bool:
        """Return whether this is a detour of another origin's piece, which must wait here for long."""
        is_relayed = source_route.origin != self._host.name
        return (
            is_relayed
            and source_route.detours > 0
            and source_route.route[0].opens_s > self._host.now() + LONG_WAIT_S
        )

    def note_losses(self, word: SuspectCopies) -> None:
        self._lost_s.setdefault(word.job, {}).update(word.lost)

    def note_alone(self, holdings: Iterable[Holding]) -> None:
        """Take in that no other holder of these pieces is known."""
        alone = list(self._store.resting_among(holdings))
        # A custody signal can be lost, so a piece may have been copied if any other of its output was.
        uncopied = {
            output
            for output in {held.piece.output for held in alone}
            if all(h.is_as_made or h in self._never_copied for h in self._store.pieces(output).values())
        }
        self._never_copied.update(held for held in alone if held.piece.output in uncopied)
        for held in alone:
            self._counted_on[held] = self._last_belief(held)
            held.seen_alone()
        self.review()

    @property
    def _stations(self) -> frozenset[str]:
        return self._fleet.ground_addresses

    def link_up(self, contact: Contact) -> None:
        if contact.peer not in self._stations:
            self._crosslinked_s = self._host.now()
        if self._wants or self._has_lost_touch():
            self.review()

    def note_unsent(self, unsent: Iterable[ControlBundle | DataBundle]) -> bool:
        """Take in what a contact that worked has had no time for. Return whether that leaves this node crowded out."""
        pieces = [b.piece for b in unsent if isinstance(b, DataBundle) and b.source_route.is_lone]
        for piece in pieces:
            if (held := self._store.pieces(piece.output).get(piece.index)) and held in self._wants:
                self._wants[held].crowded_contacts += 1
        return bool(pieces) and self.is_crowded_out

    @property
    def is_crowded_out(self) -> bool:
        return any(want.crowded_contacts >= CROWDED_CONTACTS for want in self._wants.values())

    def unbacked(self) -> Unbacked | None:
        """Return the count of the lone pieces, if there are any."""
        now_s = self._host.now()
        since_s = (want.since_s for held, want in self._wants.items() if self._store.holds(held))
        return Unbacked.of([at_s for at_s in since_s if at_s + LONE_S <= now_s], now_s)

    def review(self) -> None:
        """Offer a spare of each piece that wants one on the contacts that are up, the most in want first."""
        self._recall_lost_copies()
        if self._never_copied or self._counted_on or self._lost_s:
            self._forget_what_has_gone()
        if not (wanting := self._wanting()) and not self._wants and not self._lost_copies.has_any:
            return
        self._wants = {held: self._wants.get(held) or _Want(self._host.now()) for held in wanting}
        wanting = self._in_order(list(self._wants))
        self._offered = {c: self._offered.get(c, {}) for c in self._links.up.values()} if wanting else {}
        for contact in self._offered:
            self._offer(contact, wanting)
        self._lost_copies.write([copy for held in self._wants if (copy := self._lost_copy(held))])

    def _forget_what_has_gone(self) -> None:
        self._never_copied = {h for h in self._never_copied if not h.other_holder and self._store.holds(h)}
        self._counted_on = {
            h: at for h, at in self._counted_on.items() if not h.other_holder and self._store.holds(h)
        }
        self._lost_s = {job: lost for job, lost in self._lost_s.items() if job in self._store.jobs}

    def _lost_copy(self, held: Held) -> LostCopy | None:
        told_s = self._lost_s.get(held.job, {})
        if not (losers := sorted(self._losers(held) & told_s.keys()) if told_s else []):
            return None
        piece, (nodes, at_s) = held.piece, self._last_belief(held)
        lost_s = {node: told_s[node] for node in losers}
        return LostCopy(
            piece.output, piece.index, tuple(sorted(nodes)), at_s, lost_s, self._wants[held].since_s
        )

    def _recall_lost_copies(self) -> None:
        while self._lost_copies.found:
            copy = self._lost_copies.found.pop()
            lost_s = {node: at_s for node, at_s in copy.lost_s.items() if node in self._fleet.index}
            if held := self._store.pieces(copy.output).get(copy.index):
                held.seen_alone()
                self._counted_on[held] = set(copy.counted_on), copy.counted_s
                self._lost_s[held.job] = lost_s | self._lost_s.get(held.job, {})
                self._wants[held] = _Want(copy.wanted_s)

    def _in_order(self, wanting: list[Held]) -> list[Held]:
        outputs = {held.piece.output for held in wanting}
        last = {o for o in outputs if all(held.is_as_made for held in self._store.pieces(o).values())}
        return sorted(wanting, key=lambda held: (held.piece.output in last, *self._rank(held)))

    def _rank(self, held: Held) -> tuple[int, float]:
        if self._losers(held):
            return -2 if self._failed_holders(held) else -1, self._wants[held].since_s
        if held in self._never_copied:
            return 1, self._wants[held].since_s
        if self._is_said_to_be_alone(held):
            return 0, self._wants[held].since_s
        return 2, held.other_holder_s

    def _wanting(self) -> list[Held]:
        outputs = (entry for own in self._store.jobs.values() for entry in own.items())
        copied = (pieces for output, pieces in outputs if not self._has_never_left(output))
        if not (kept := [held for pieces in copied for held in pieces.values() if not held.is_in_trail]):
            return []
        now_s, stations = self._host.now(), self._stations
        has_lost_touch, stale_s = self._has_lost_touch(), self._custody.copies.stale_s(BELIEVE_S, UNHEARD_S)
        wanting, in_doubt = list[Held](), list[Held]()
        for held in kept:
            if held.other_holder_s < stale_s or self._custody.copies.has_word_of_loss(held):
                wanting.append(held)
            elif held.other_holder in stations:
                wanting += [held] if self._lacks_copy_in_orbit(held) else []
            elif (has_lost_touch and held.other_holder_s < now_s) or self._is_stranded(held):
                wanting.append(held)
            elif self._links.is_still_unreachable(held.other_holder, held.other_holder_s):
                (in_doubt if held.resting else wanting).append(held)
        if in_doubt:
            down = self._links.find(GROUND, now_s, 0.0, ())
            wanting += in_doubt if down is None or down[-1].end_s > now_s + NEAR_GROUND_S else ()
        return wanting

    def _lacks_copy_in_orbit(self, held: Held) -> bool:
        """Return whether this is a piece of a look whose only other holder is a station that is still believed in."""
        is_believed = held.other_holder_s >= self._custody.copies.stale_s(BELIEVE_S, UNHEARD_S)
        is_at_station = held.other_holder in self._stations and not self._custody.copies.has_word_of_loss(
            held
        )
        return is_at_station and is_believed and self._is_look(held.piece.output)

    def _is_stranded(self, held: Held) -> bool:
        """Return whether a relayed piece must wait here for long on a detour, and no spare of it has been left yet."""
        return not held.resting and any(
            route.origin == held.other_holder and self._is_long_detour(route) for route in held.source_routes
        )

    def _has_lost_touch(self) -> bool:
        """Return whether no crosslink is up, and those with two neighbours have failed since the last that was."""
        if not self._stations.issuperset(self._links.up):
            return False
        silent = {peer for peer, missed_s in self._links.missed_s.items() if missed_s > self._crosslinked_s}
        return len(silent - self._stations) >= 2

    def _offer(self, contact: Contact, wanting: list[Held]) -> None:
        """Offer as many spares as the rest of `contact` could carry.

        A piece waits on one crosslink at a time. It is offered on a pass all the same, since passes are rare and a
        station always has room.
        """
        now_s, peer, offered = self._host.now(), contact.peer, self._offered[contact]
        route = (Hop(peer, contact.start_s, contact.start_s, contact.end_s),)
        spare = SourceRoute(
            self._host.name, self._fleet.address(peer), route, contact.end_s, now_s, MAX_DETOURS, spare=True
        )
        room_mb = contact.out_mbps / 8 * (contact.end_s - now_s)
        for held in wanting:
            waits_for = [other.route[0].to for other in held.source_routes if other.spare]
            if peer in waits_for:
                room_mb -= held.piece.size_mb
            elif now_s < offered.get(held, -math.inf) + LONE_S or (
                self._lacks_copy_in_orbit(held) if peer in self._stations else waits_for
            ):
                continue
            elif held.piece.size_mb <= room_mb and self._store.holds(held):
                room_mb -= held.piece.size_mb
                offered[held] = now_s
                self._custody.send([(held, self._marked(spare, held, contact))])

    def _marked(self, spare: SourceRoute, held: Held, contact: Contact) -> SourceRoute:
        """Return the route of a spare with word of whether it is lone or pressing, and through whose fault."""
        want = self._wants[held]
        lone_s = want.since_s + LONE_S
        if contact.end_s < lone_s:
            return spare
        losers, is_lone = self._losers(held), self._host.now() >= lone_s
        return replace(
            spare,
            avoid=tuple(sorted(losers.union(self._custody.copies.suspects(held)))),
            is_lone=is_lone,
            is_unanswered=is_lone and self._is_unanswered(),
            is_pressing=bool(losers),
            is_starved=want.crowded_contacts > 0 and self._host.now() >= want.since_s + STARVED_S,
        )

    def _losers(self, held: Held) -> set[str]:
        """Return the nodes of which there is a sign that a fault has taken their copy of a piece.

        A copy may have moved on, so any of its job's later losses will do for a piece that is said to be alone.
        """
        if held in self._never_copied:
            return set()
        if (failed := self._failed_holders(held)) or not self._is_said_to_be_alone(held):
            return failed
        return self._lost_since(held.job, self._last_belief(held)[1])

    def _failed_holders(self, held: Held) -> set[str]:
        """Return the nodes on which this one counted for a copy of a piece, and that have failed since.

        Only ground control's word counts against a station, since a failed pass says nothing of its disk.
        """
        nodes, since_s = self._last_belief(held)
        missed = {node for node in nodes - self._stations if self._links.is_still_unreachable(node, since_s)}
        return missed | (nodes & self._lost_since(held.job, since_s))

    def _is_said_to_be_alone(self, held: Held) -> bool:
        return held.other_holder_s == -math.inf or self._custody.copies.has_word_of_loss(held)

    def _last_belief(self, held: Held) -> tuple[set[str], float]:
        """Return where a piece was last believed to have a copy, and when."""
        if not held.other_holder and held in self._counted_on:
            return self._counted_on[held]
        nodes = self._custody.copies.counts_on(held)
        if held.relayed_from:
            origin, planned_s = held.relayed_from
            return nodes | {origin}, planned_s
        return nodes, held.other_holder_s

    def _lost_since(self, job: str, since_s: float) -> set[str]:
        return {node for node, at_s in self._lost_s.get(job, {}).items() if at_s > since_s}
