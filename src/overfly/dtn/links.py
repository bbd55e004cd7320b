"""The state of a node's own contacts, and the search for another route when one of them fails."""

import math
from collections.abc import Callable, Collection

from overfly.contacts.routes import Router
from overfly.dtn.bookings import Bookings
from overfly.dtn.patience import Patience
from overfly.model.events.fleet import LinkCancelled, LinkResumed
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Hop, Route
from overfly.model.messaging.bundles import Bundle
from overfly.model.ports import Host

SUSPECT_S = 900
"""Detours avoid a peer for this long after a contact with it has failed."""

NEVER_OPENED_S = 60
"""A contact that is not up this long after its start counts as failed, even if the radio has not said so.

A node that runs late waits longer, as its radio does.
"""

_REMEMBER_S = 86_400


class Links:
    def __init__(self, host: Host, fleet: Fleet, router: Router, bookings: Bookings) -> None:
        self._host, self._fleet = host, fleet
        self._router = router
        self.bookings, self.patience = bookings, Patience()
        self._last: dict[str, Contact] = {}
        self.up: dict[str, Contact] = {}
        self.hails: dict[str, Contact] = {}
        """The hails that are under way. They are not `up`, since they carry only control bundles."""
        self.missed_s: dict[str, float] = {}
        """When a contact with each peer last failed."""
        self._opened_s: dict[str, float] = {}
        self._cancelled: dict[str, list[Contact]] = {}
        """For each peer, the standing contacts that this node has cancelled."""
        self._resumed: dict[str, Contact] = {}
        """For each peer, a cancelled pass that has been taken up after all, until it opens."""
        self._transmit_on_line: Callable[[str, Bundle], None] | None = None

    def add_line(self, transmit: Callable[[str, Bundle], None]) -> None:
        """Give a station its line to the others. That is always open, and `transmit` sends over it."""
        self._transmit_on_line = transmit

    @property
    def on_line(self) -> Collection[str]:
        """The peers that are reached over a line, and not by radio."""
        return self._fleet.working_stations if self._transmit_on_line else ()

    def transmit(self, peer: str, bundle: Bundle) -> None:
        ((peer in self.on_line and self._transmit_on_line) or self._host.transmit)(peer, bundle)

    def cancel(self, contact: Contact) -> None:
        """Do not point for a standing crosslink, and route nothing over it."""
        earlier, since_s = self._cancelled.get(contact.peer, ()), self._host.now() - _REMEMBER_S
        self._cancelled[contact.peer] = [*(old for old in earlier if old.start_s > since_s), contact]
        self._host.log(LinkCancelled(contact.peer, contact.start_s, contact.end_s))
        self._host.cancel(contact)

    def note_resumed(self, contact: Contact) -> None:
        self._cancelled[contact.peer] = [
            one for one in self._cancelled.get(contact.peer, ()) if one != contact
        ]
        self._resumed[contact.peer] = contact
        self._host.log(LinkResumed(contact.peer, contact.start_s, contact.end_s))

    def is_cancelled(self, peer: str, start_s: float) -> bool:
        return peer in self._cancelled and any(one.includes(peer, start_s) for one in self._cancelled[peer])

    def is_resumed(self, peer: str, start_s: float) -> bool:
        return peer in self._resumed and self._resumed[peer].includes(peer, start_s)

    def opened(self, contact: Contact) -> None:
        (self.hails if contact.is_hail else self.up)[contact.peer] = contact
        self._resumed.pop(contact.peer, None)
        self._opened_s[contact.peer] = self._host.now()

    def closed(self, contact: Contact, *, broken: bool) -> None:
        if (kept := self.hails if contact.is_hail else self.up).get(contact.peer) == contact:
            del kept[contact.peer]
        self._last[contact.peer] = contact
        if broken:
            self.missed_s[contact.peer] = self._host.now()

    def closes_s(self, peer: str) -> float:
        return self.up[peer].end_s if peer in self.up else math.inf

    def is_still_unreachable(self, peer: str, since_s: float) -> bool:
        """Return whether a contact with `peer` has failed since `since_s`, and no later contact with it has opened."""
        return self.missed_s.get(peer, -math.inf) >= max(since_s, self._opened_s.get(peer, since_s))

    def is_open(self, hop: Hop) -> bool:
        contact = self.up.get(hop.to)
        return hop.to in self.on_line if contact is None else contact.start_s == hop.opens_s

    def can_take_now(self, hop: Hop) -> bool:
        """Return whether a control bundle should make this hop at once, which may be before its own contact.

        An earlier contact will not do once it is in its closing guard, where the bundle could be lost unnoticed.
        """
        if (contact := self.up.get(hop.to)) is None:
            return hop.to in self.hails
        is_closing = self._host.now() > contact.end_s - self._fleet.settings.close_guard_s
        return not (is_closing and hop.opens_s > contact.start_s)

    def is_gone(self, hop: Hop) -> bool:
        """Return whether the hop's contact is over, failed or cancelled, or is a pass that began without this node."""
        if self.is_cancelled(hop.to, hop.opens_s):
            return True
        if self.is_open(hop):
            return False
        if hop.booked_until_s and self._host.now() >= hop.opens_s and not self.bookings.has_pointed(hop):
            return True
        last = self._last.get(hop.to)
        if last is not None and last.start_s >= hop.opens_s:
            return True
        now_s = self._host.now()
        return now_s > hop.opens_s + NEVER_OPENED_S + self.patience.extra_s(now_s)

    def has_failed(self, hop: Hop) -> bool:
        """Return whether the hop's contact, or a later one with the same peer, has failed."""
        return self.missed_s.get(hop.to, -math.inf) >= hop.opens_s

    def has_run_out(self, hop: Hop) -> bool:
        """Return whether the hop's contact has run out as planned, and none with that peer has ever failed."""
        last = self._last.get(hop.to)
        is_over = last is not None and last.start_s >= hop.opens_s and last.end_s <= self._host.now()
        return is_over and not self.is_cancelled(hop.to, hop.opens_s) and hop.to not in self.missed_s

    def find(
        self,
        destination: str,
        at_s: float,
        size_mb: float,
        avoid: Collection[str],
        router: Router | None = None,
    ) -> Route | None:
        """Return the route from this node that reaches `destination` earliest, leaving at `at_s`, or None.

        The route avoids the nodes in `avoid`, those that are leaving, and the peers whose contacts failed recently. If
        no such route exists, it may pass through them. Another `router` may weigh hops against time differently.
        """
        now_s, router = self._host.now(), router or self._router
        suspected = {peer for peer, missed_s in self.missed_s.items() if now_s - missed_s < SUSPECT_S}
        suspected = suspected.union(avoid, self._fleet.leaving) - {destination, self._host.name}
        route = self._first_live(router, destination, at_s, size_mb, suspected)
        if route is None and suspected:
            route = self._first_live(
                router, destination, at_s, size_mb, self._fleet.retired.keys() - {self._host.name}
            )
        return route

    def _first_live(
        self, router: Router, destination: str, at_s: float, size_mb: float, avoid: Collection[str]
    ) -> Route | None:
        """Return the earliest route whose first contact has not already ended or failed, or None.

        The contact plan does not know of failures, so the search is repeated with later departures, up to four times
        in all.
        """
        for _ in range(4):
            route = router.route(self._host.name, destination, at_s, size_mb, avoid)
            if not route or not self.is_gone(route[0]):
                return route or None
            if self.is_cancelled(route[0].to, route[0].opens_s) and route[0].to != destination:
                avoid = {*avoid, route[0].to}
                continue
            last = self._last.get(route[0].to)
            at_s = max(at_s + NEVER_OPENED_S, last.end_s if last else -math.inf)
        return None
