"""Adds and deletes copies of pieces for ground control, which owns them: see `ground/jobs/copies.py`.

A *spare* copy has no reservation. It goes to whichever neighbour comes next, on idle link time, into the share of a
store that plans leave free. If that neighbour is down, the next one is tried. If it is full, or the link has no idle
time, the same may be true of all for hours, so the spare goes down the next pass instead. No step can read it at a
station, but it is safe there from the loss of any satellite.

The satellite sends a spare unasked only where no order could come in time. That is so for a piece whose origin has
fallen silent, if the ground is far or has had an hour to act. It is also so for a piece that must wait here for an hour
on its way elsewhere, if that is on a detour or its origin is in doubt, since the ground does not know where it is.
"""

from collections.abc import Container

from overfly.contacts.plan import ContactPlan
from overfly.dtn.custody import MAX_DETOURS, Custody
from overfly.dtn.links import SUSPECT_S, Links
from overfly.dtn.store import Held, Store
from overfly.model.bundles import SourceRoute
from overfly.model.fleet import GROUND, Fleet
from overfly.model.messages import Holding, Release
from overfly.model.plan import Hop, Output
from overfly.model.ports import Host
from overfly.satellite.assignment import Assignment

SPARE_WITHIN_S = 3 * 3600
"""How far ahead the satellite looks for contacts over which to send a spare copy."""
CROSSLINK_SHARE = 0.5
"""The part of a crosslink that is offered to spare copies. Reserved transfers and detours may take the rest."""
MAX_SINGLE_COPY_S = 3600
"""How long a piece may be the only copy before the satellite sends a spare copy without being commanded to."""
NEAR_GROUND_S = 600
"""The telemetry delay up to which a satellite waits for ground control to replace a lost copy."""
UNDER_WAY_S = 1200
"""A piece may still be on a detour this long after it was due, with relays that count on its origin's copy."""


class CopyKeeper:
    """The part of a satellite that sends spare copies and deletes surplus ones."""

    def __init__(
        self, host: Host, fleet: Fleet, contacts: ContactPlan, links: Links, store: Store, custody: Custody
    ) -> None:
        self._host, self._fleet, self._contacts = host, fleet, contacts
        self._links, self._store, self._custody = links, store, custody

    def surplus(self, release: Release, assignment: Assignment) -> list[Held]:
        """Return the pieces that may be deleted on the order `release`. The job's state here is `assignment`."""
        is_in_doubt = any(self._custody.doubts(node, since_s) for node, since_s in release.keepers.items())
        if is_in_doubt or (assignment.command and assignment.command.revision > release.revision):
            return []
        since_s = self._host.now() - UNDER_WAY_S
        sent = {(t.output, i) for t in assignment.launched if t.arrival_s > since_s for i in t.pieces}
        return [
            held
            for holding in release.holdings
            for held in self._resting(holding)
            if not held.source_routes and (holding.output, held.piece.index) not in sent
        ]

    def send_spares(self, holdings: tuple[Holding, ...], made: Container[Output]) -> None:
        """Send spare copies of the pieces in `holdings`, as ordered. `made` has the outputs that were made here."""
        waiting = [
            held
            for holding in holdings
            # An output that was made here and never sent has had no second copy to lose.
            if self._custody.has_copied(holding.output) or holding.output not in made
            for held in self._resting(holding)
            if not any(route.spare for route in held.source_routes)
        ]
        self._send(waiting)

    def send_spares_unasked(self) -> None:
        now_s = self._host.now()
        if orphans := self._custody.orphaned(now_s):
            down = self._links.find(GROUND, now_s, 0.0, ())
            if down is not None and down[-1].end_s <= now_s + NEAR_GROUND_S:
                orphans = self._custody.orphaned(now_s - MAX_SINGLE_COPY_S)
        orphans += self._custody.adopt(now_s + MAX_SINGLE_COPY_S)
        failed = self._custody.take_failed_spares()
        is_down = self._links.is_still_unreachable
        crowded_out = dict.fromkeys(held for held, hop in failed.items() if not is_down(hop.to, hop.opens_s))
        self._send([held for held in dict.fromkeys([*orphans, *failed]) if held not in crowded_out])
        self._send(list(crowded_out), passes_first=True)

    def _resting(self, holding: Holding) -> list[Held]:
        pieces = self._store.pieces(holding.output)
        return [held for i, held in pieces.items() if i in holding.pieces and held.resting]

    def _send(self, waiting: list[Held], *, passes_first: bool = False) -> None:
        """Send a spare of each piece in `waiting`, filling one contact after another.

        The next hour's crosslinks come first, or else its passes. All other contacts follow in the order of time.
        """
        if not waiting:
            return
        now_s, name, is_station = self._host.now(), self._host.name, self._fleet.is_station
        contacts = self._contacts.of(name, now_s, now_s + SPARE_WITHIN_S)
        contacts.sort(
            key=lambda c: c.start_s > now_s + MAX_SINGLE_COPY_S or is_station(c.peer) != passes_first
        )
        for contact in contacts:
            peer, opens_s = contact.peer, contact.start_s
            if self._links.is_still_unreachable(
                peer, now_s - (SUSPECT_S if is_station(peer) else SPARE_WITHIN_S)
            ):
                continue
            share = 1 if is_station(peer) else CROSSLINK_SHARE
            room_mb = contact.out_mbps / 8 * (contact.end_s - max(opens_s, now_s)) * share
            route, destination = (Hop(peer, opens_s, opens_s, contact.end_s),), self._fleet.address(peer)
            source_route = SourceRoute(
                name, destination, route, contact.end_s, now_s, MAX_DETOURS, spare=True
            )
            while waiting and (room_mb := room_mb - waiting[-1].piece.size_mb) >= 0:
                self._custody.send([(waiting.pop(), source_route)])
