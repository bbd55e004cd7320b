"""A node's radio, its only way to reach its neighbours: one paced TCPCL session for each contact in the plan.

The radio opens every contact of the contact plan for as long as it runs, and each booked pass that the core points it
for. It accepts a connection only from a node with which it has a contact now, or from a station that hails it in a pass
of the plan. `link.py` handles what happens within one contact.

The radio looks for blackouts and silent peers in *rounds*. To wake a process costs more than to do most of its work, so
while it waits for no peer it makes only as many as it needs to notice a stall of its own: see `Timeouts.quiet_s`.
"""

import asyncio
import bisect
import csv
import math
import socket
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Protocol
from urllib.parse import unquote

from overfly.dtn.patience import MOST_S
from overfly.dtn.wire.bundles import Codec, node_id
from overfly.dtn.wire.errors import Untrusted, WireError
from overfly.dtn.wire.messages import Reason
from overfly.dtn.wire.tcpcl import Acknowledged, Greeted, Received
from overfly.model.errors import OverflyError
from overfly.model.events.event import Log
from overfly.model.fleets.almanac import FIRST_VERSION
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.jobs.plan import Hop
from overfly.model.messaging.bundles import Bundle
from overfly.model.messaging.messages import SKEW_S
from overfly.model.ports import Node, NodeClock
from overfly.runtime.radio.clock_watch import ClockWatch
from overfly.runtime.radio.connection import Connection
from overfly.runtime.radio.context import RadioContext, Timeouts
from overfly.runtime.radio.link import Link, Phase, Role
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.radio.proofs import Proofs
from overfly.security.identity import Identity

MAX_CALLERS = 128
"""The most incoming connections that may still be unauthenticated. Beyond this, the oldest is dropped."""

_READ_AHEAD_S = 300


class Contacts(Protocol):
    def of(self, node: str, start_s: float, end_s: float) -> list[Contact]: ...

    def closes_s(self, sender: str, hop: Hop) -> float: ...

    def added_in(self, node: str, peer: str, start_s: float, end_s: float) -> int: ...

    def allows_pass(self, satellite: str, station: str, start_s: float, end_s: float) -> bool: ...


class Radio:
    def __init__(
        self,
        fleet: Fleet,
        world: Callable[[], Fleet],
        name: str,
        contacts: Contacts,
        clock: NodeClock,
        link_faults: LinkFaults,
        addresses: Mapping[str, tuple[str, int]],
        log: Log,
        meter: Path,
        identity: Identity,
        loopback_key: bytes | None,
        variation: Variation = EXACT,
    ) -> None:
        """Prepare a radio. Its contacts use TLS, unless there is a `loopback_key` to authenticate them with.

        `fleet` has the nodes of which this one has heard, and `world` returns all those that `contacts` may name.
        """
        self._world = world
        self._identity, self._loopback_key, self._variation = identity, loopback_key, variation
        self._fleet, self._name, self._contacts, self._clock = fleet, name, contacts, clock
        self._link_faults, self._addresses, self._log, self._meter_path = link_faults, addresses, log, meter
        self._links: list[Link] = []
        """The links that have not ended, in order of start."""
        self._current: dict[str, Link] = {}
        """For each peer, the link whose window is open."""
        self._callers: dict[Connection, float] = {}
        """The incoming connections that have not yet identified their node, and when each arrived."""
        self._pointed_early: list[Contact] = []
        """The booked passes that the core pointed for as it started, before the radio was listening."""
        self._cancelled: list[Contact] = []
        """The cancelled contacts that are not over. What new orbits leave of one stays cancelled."""
        self._server: asyncio.Server | None = None

    async def start(self, core: Node) -> None:
        """Start listening, and schedule this node's contacts, including any that are already under way.

        `core` is not called until this returns.
        """
        fleet, name, clock = self._fleet, self._name, self._clock
        host, port = self._addresses[name]
        try:
            listener = socket.create_server((host, port))
        except OSError as error:
            raise OverflyError(f"{name}: the radio cannot listen on {host}:{port}: {error}") from error
        proofs = Proofs(self._loopback_key, node_id(name)) if self._loopback_key else None
        codec, timeouts = Codec(fleet, name), Timeouts(clock, uses_tls=proofs is None)
        self._context = RadioContext(
            fleet,
            name,
            core,
            clock,
            timeouts,
            self._link_faults,
            codec,
            self._log,
            self._identity,
            proofs,
            self._variation,
            self._contacts.closes_s,
            ClockWatch(self._log),
        )
        self._read_to_s = self._started_s = clock.now()
        self._server = await asyncio.get_running_loop().create_server(self._accept, sock=listener)
        self._meter = self._meter_path.open("a", buffering=1, newline="")
        self._write_row = csv.writer(self._meter, lineterminator="\n").writerow
        self._read_plan(under_way=True)
        for contact in self._pointed_early:
            self.point(contact)
        self._bell = self._link_faults.open_bell(name)
        asyncio.get_running_loop().add_reader(self._bell, self._hear_bell)
        self._set_round(clock.now())

    def point(self, contact: Contact, role: Role | None = None) -> None:
        """Create the link for a contact, and set timers to open and end it. As a rule, the first of its ends calls."""
        if self._server is None:
            self._pointed_early.append(contact)
            return
        role = role or (Role.CALLS if self._ends(contact)[0] == self._name else Role.ANSWERS)
        address = None if role is Role.LISTENS else self._addresses[contact.peer]
        link, clock = Link(self._context, contact, address, role), self._clock
        bisect.insort(self._links, link, key=lambda link: link.contact.start_s)
        if any(_is_part_of(contact, whole) for whole in self._cancelled):
            link.cancel()
        if contact.is_booked:
            self._cancel_if_out_of_sight(link)
        if link.dials_from_s < math.inf:
            clock.at(self._dial_time_s(link), link.dial)
        clock.at(contact.start_s, partial(self._open, link))
        clock.at(contact.end_s + SKEW_S, partial(self._end, link))

    def _dial_time_s(self, link: Link) -> float:
        """Return when to call: as another contact ends, if one does in good time. The peer is then likely awake too."""
        soonest_s, latest_s = link.dials_from_s, link.dials_by_s
        ends_s = (other.contact.end_s + SKEW_S for other in self._links)
        return max((end_s for end_s in ends_s if soonest_s <= end_s <= latest_s), default=latest_s)

    def cancel(self, contact: Contact) -> None:
        """Keep a standing crosslink from coming up."""
        self._cancelled = [*(one for one in self._cancelled if one.end_s > self._clock.now()), contact]
        for link in self._links:
            if _is_part_of(link.contact, contact):
                link.cancel()

    def resume(self, contact: Contact) -> None:
        self._cancelled = [one for one in self._cancelled if one != contact]
        for link in self._links:
            if _is_part_of(link.contact, contact):
                link.resume()
                if link.contact.start_s <= self._clock.now():
                    self._skip_no_round()

    def follow_new_orbits(self, from_s: float = 0) -> None:
        """Trim or drop each contact that has been pointed for, as the plan now has it.

        An open one whose beginning the plan no longer has ends at `from_s`, when the new orbits begin to hold.
        """
        for link in list(self._links):
            contact, is_open = link.contact, link.contact.start_s <= self._clock.now()
            if contact.is_booked and not is_open:
                self._cancel_if_out_of_sight(link)
            elif contact.is_booked:
                if not self._contacts.allows_pass(*self._ends(contact), contact.start_s, contact.end_s):
                    self._end_sooner(link, from_s)
            elif (left := self._left_of(contact)) and is_open and left.start_s <= contact.start_s:
                self._end_sooner(link, left.end_s)
            elif left != contact:
                if is_open:
                    self._end_sooner(link, min(from_s, left.start_s) if left else from_s)
                else:
                    self._links.remove(link)
                    link.close()
                if left and all(other.contact != left for other in self._links):
                    self.point(left, link.role)

    def _end_sooner(self, link: Link, end_s: float) -> None:
        if (end_s := max(end_s, self._clock.now())) < link.contact.end_s:
            link.end_sooner(end_s)
            self._clock.at(end_s + SKEW_S, partial(self._end, link))

    def _left_of(self, contact: Contact) -> Contact | None:
        """Return what the plan now has of a standing contact, unless that is yet to be read."""
        now = self._contacts.of(self._name, contact.start_s, min(contact.end_s, self._read_to_s))
        return next((left for left in now if left.peer == contact.peer), None)

    def _cancel_if_out_of_sight(self, link: Link) -> None:
        if not self._contacts.allows_pass(
            *self._ends(link.contact), link.contact.start_s, link.contact.end_s
        ):
            link.cancel()

    def transmit(self, peer: str, bundle: Bundle) -> None:
        if self._server is not None:
            link = self._current.get(peer)
            assert link and link.phase in (Phase.UP, Phase.CUT), f"{self._name} has no link up to {peer}"
            link.transmit(bundle)

    def close(self) -> None:
        if self._server is None:
            return
        self._server.close()
        self._server = None
        asyncio.get_running_loop().remove_reader(self._bell)
        self._bell.close()
        for connection in self._callers:
            connection.cut()
        for link in self._links:
            link.close()
            if link.contact.start_s <= self._clock.now():
                self._write_meter(link)
        self._links.clear()
        self._meter.close()

    def _set_round(self, due_s: float) -> None:
        self._context.timeouts.round_due_s = due_s
        self._clock.at(due_s, self._round)

    def _skip_no_round(self) -> None:
        timeouts = self._context.timeouts
        if (skipped := math.ceil((timeouts.round_due_s - self._clock.now()) / timeouts.round_s) - 1) > 0:
            self._set_round(timeouts.round_due_s - skipped * timeouts.round_s)

    def _hear_bell(self) -> None:
        self._bell.recv(1)
        self._skip_no_round()

    def _round(self) -> None:
        timeouts = self._context.timeouts
        if self._server is None or (now_s := timeouts.check_in()) < timeouts.round_due_s:
            return
        timeouts.round_due_s = now_s + timeouts.round_s
        if self._read_to_s < now_s + 2 * timeouts.quiet_s:
            self._read_plan()
        needs_round = False
        for link in self._links:
            if link.contact.start_s > now_s:
                break
            needs_round |= link.watch()
        if self._callers:
            self._drop_silent_callers()
        self._set_round(now_s + (timeouts.round_s if needs_round or self._callers else timeouts.quiet_s))

    def _drop_silent_callers(self) -> None:
        """A caller on a slow host takes long over its handshake. If it were cut off, it could never say that it is."""
        timeouts = self._context.timeouts
        for connection, called_s in list(self._callers.items()):
            if timeouts.waited_s(called_s) > timeouts.ack_within_s + MOST_S:
                connection.cut()
                del self._callers[connection]

    def _read_plan(self, *, under_way: bool = False) -> None:
        """Point for each of this node's next contacts in the standing plan.

        Reading resumes where the last call stopped, so the core gets `link_down` even for a contact that passed while
        the node was paused. With `under_way`, contacts that have already begun are included.
        """
        clock, timeouts = self._clock, self._context.timeouts
        ahead_s = 2 * timeouts.quiet_s + _READ_AHEAD_S
        from_s, self._read_to_s = self._read_to_s, clock.now() + ahead_s
        for contact in self._contacts.of(self._name, from_s, self._read_to_s):
            new = contact.end_s > from_s if under_way else contact.start_s >= from_s
            if new and contact.start_s < self._read_to_s:
                added_in = self._contacts.added_in(self._name, contact.peer, contact.start_s, contact.end_s)
                if added_in == FIRST_VERSION and self._fleet.leaving.keys().isdisjoint(
                    (self._name, contact.peer)
                ):
                    self.point(contact)
                else:
                    clock.at(
                        contact.start_s - self._fleet.pointing_s,
                        partial(self._point_if_heard, contact, added_in),
                    )

    def _point_if_heard(self, contact: Contact, added_in: int) -> None:
        """A satellite listens only from a pass's start, since before a restart it may have sent pieces in that pass."""
        core, left = self._context.core, self._left_of(contact)
        may_listen = self._world().is_station(contact.peer) and self._started_s < contact.start_s
        if left and core.would_point(added_in, contact):
            may_hail = added_in > FIRST_VERSION and self._fleet.is_station(self._name)
            self.point(left, Role.HAILS if may_hail else None)
        elif left and may_listen and core.would_point(FIRST_VERSION, contact):
            self.point(left, Role.LISTENS)

    def _ends(self, contact: Contact) -> tuple[str, str]:
        """Return the contact's two nodes in the fleet's order, which has the satellite of a pass first."""
        is_first = self._fleet.index[self._name] < self._fleet.index.get(contact.peer, math.inf)
        return (self._name, contact.peer) if is_first else (contact.peer, self._name)

    def _open(self, link: Link) -> None:
        if link not in self._links:
            return
        # The core identifies a link by its peer, so the previous contact with this peer must end first.
        if (last := self._current.get(link.contact.peer)) is not None:
            self._end(last)
        self._current[link.contact.peer] = link
        link.open()
        if link.is_waiting:
            self._skip_no_round()

    def _end(self, link: Link) -> None:
        if link in self._links:
            self._links.remove(link)
            self._write_meter(link)
            link.finish()
            del self._current[link.contact.peer]

    def _write_meter(self, link: Link) -> None:
        a, b = self._ends(link.contact)
        self._write_row((a, b, link.contact.start_s, link.control_bytes))

    # Until a caller has said who it is, the radio itself owns the connection.

    def _accept(self) -> Connection:
        if len(self._callers) >= MAX_CALLERS:
            oldest = next(iter(self._callers))
            del self._callers[oldest]
            oldest.cut()
        connection = self._context.connection(self, to=None)
        self._callers[connection] = self._clock.now()
        return connection

    def may_write(self) -> bool:
        return not self._link_faults.is_cut(self._name, self._name)

    def on_event(self, connection: Connection, event: Greeted | Received | Acknowledged) -> None:
        assert isinstance(event, Greeted)
        del self._callers[connection]
        peer = unquote(event.node_id.removeprefix("dtn://").removesuffix("/"))
        is_new_station = peer not in self._fleet.index and self._world().is_station(peer)
        fleet = self._world() if is_new_station else self._fleet
        is_member = peer in fleet.index and not fleet.has_retired(peer, self._clock.now())
        if not is_member or event.node_id != node_id(peer):
            self._context.reject(
                connection, None, Untrusted(f"SESS_INIT: {event.node_id[:80]!r} is not in the fleet")
            )
            connection.hang_up(Reason.CONTACT_FAILURE)
        elif self._link_faults.is_cut(self._name, peer):
            connection.cut()
        elif links := [link for link in self._links if link.contact.peer == peer and link.expects_call()]:
            links[-1].answer(connection)
        else:
            connection.hang_up(Reason.BUSY)

    def on_room(self) -> None:
        """Ignore that the socket has room again. The radio itself sends only handshakes, which never fill a socket."""

    def on_lost(self, connection: Connection, error: WireError | None) -> None:
        del self._callers[connection]
        if error is not None:
            self._context.reject(connection, None, error)


def _is_part_of(contact: Contact, standing: Contact) -> bool:
    return standing.includes(contact.peer, contact.start_s) and not contact.is_booked
