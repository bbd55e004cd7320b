"""Simulated radios, which open contacts, limit their data rate and break them, as the real radios do.

The two ends of a contact may be simulated in different processes. Each end therefore learns about the other only from
the frames that it receives and from the fault schedule, which every process knows. Frames are delivered at fixed
intervals called ticks: a bundle arrives on the first tick after its last byte was sent. A tick is no longer than the
guard time that plans leave after each hop, so this delay never makes a planned transfer miss the slot reserved for its
next hop.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

from overfly.contacts.plan import ContactPlan
from overfly.dtn.pacing import Pacer
from overfly.dtn.preview_pacing import PreviewPacer, counted_bytes, with_previews
from overfly.dtn.wire.bundles import overhead_bytes
from overfly.model.fleets.almanac import FIRST_VERSION
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.variation import Variation
from overfly.model.messaging.bundles import Bundle, DataBundle, is_preview
from overfly.simulation.exchange import Exchange, Frame
from overfly.simulation.machine import Machine
from overfly.simulation.noise import Randomness
from overfly.simulation.timeline import Timeline

# The four delays below approximate those measured on real processes at the nominal speed.
HANDSHAKE_S = 0.5
HANDLING_S = 0.2
NEVER_UP_S = 15
FROZEN_PEER_S = 30
SESSION_BYTES = 130
TRANSFER_BYTES = 40
AHEAD_S = 600
TICKS_S = (1.0, 0.5, 0.25, 0.125)
"""The tick lengths to choose from. Each is exact in floating point, and divides every contact's start and end time."""

ContactKey = tuple[str, str, float]
Row = tuple[str, str, float, float, float]
"""A contact as the contact plan lists it: its two nodes, its start and end times, and its rate in Mbit/s."""


def tick_s(fleet: Fleet) -> float:
    """Return the interval at which frames are delivered: the longest in `TICKS_S` that the fleet's guard times allow.

    A tick must fit in the guard after each hop. Three ticks must fit in the guard at the end of a contact, so that the
    custody signal for the last bundle can return in time. If no tick length fits, the shortest is used.
    """
    longest_s = min(fleet.settings.hop_guard_s, fleet.settings.close_guard_s / 3)
    return next((seconds for seconds in TICKS_S if seconds <= longest_s), TICKS_S[-1])


def _link(notice: Frame) -> tuple[str, Contact]:
    """Return the contact that a notice cancels or resumes, with the end that comes first by name, as that sees it."""
    node, peer = sorted((notice.sender, notice.receiver))
    return node, Contact(peer, notice.from_s, notice.until_s, 0)


@dataclass(slots=True, eq=False)
class End:
    """One node's side of a contact."""

    machine: Machine
    contact: Contact
    key: ContactKey
    pacer: Pacer | PreviewPacer | None = None
    wake_s: float = math.inf
    carrying: bool = True
    reported_down: bool = False


class Radios:
    def __init__(
        self,
        fleet: Fleet,
        contacts: ContactPlan,
        timeline: Timeline,
        machines: Mapping[str, Machine],
        randomness: Randomness,
        variation: Variation,
    ) -> None:
        """Create the radios for the nodes in `machines`, which holds only the nodes that this process simulates."""
        self._fleet = fleet
        self._contacts = contacts
        self._timeline = timeline
        self._machines = machines
        self._randomness = randomness
        self._variation = variation
        self._tick_s = tick_s(fleet)
        self._ends: defaultdict[str, dict[str, End]] = defaultdict(dict)
        self._due: dict[float, list[End]] = {}
        """For the time of each scheduled tick, the contact ends that may have finished sending a bundle by then."""
        self._notices: list[Frame] = []
        self._calls: dict[tuple[str, str], tuple[float, float]] = {}
        """For a node and a peer, the start and end of the last booked pass on which that peer has called the node."""
        self._cancelled: defaultdict[str, set[Contact]] = defaultdict(set)
        """The standing contacts for which one end will not point, under the end that comes first by name."""
        self._unaware: set[ContactKey] = set()
        """The node, the peer and the start of each coming contact of which that node has had no word."""
        self._listening: set[ContactKey] = set()
        """The passes of which the satellite has had no word, and in which the station can hail it."""
        self.exchange = Exchange()
        self.off_air: set[str] = set()
        """The nodes that are down, paused or blacked out, including those that other processes simulate."""
        self.misses: dict[str, list[Callable[[], None]]] = {}
        """For each node that has had a `miss` fault, one callback for each such fault that is still pending.

        The callback is called when the fault cuts a contact.
        """
        self.control_bytes: defaultdict[ContactKey, int] = defaultdict(int)
        """For each contact, the bytes of control traffic and protocol overhead that this process's nodes have sent."""

    def start(self) -> None:
        self._schedule_contacts(0.0)
        self._due_on(self._next_tick_s())

    def point(self, node: str, contact: Contact) -> None:
        """Open a booked pass at `node` when it begins, if its peer has pointed for it too and both are on the air."""
        machine = self._machines[node]
        a, b = sorted((node, contact.peer), key=self._fleet.index.__getitem__)
        call = partial(self._call, End(machine, contact, (a, b, contact.start_s)))
        # A node that is only busy is on the air, as it is for a standing contact.
        self._timeline.at(
            contact.start_s - self._tick_s / 2, lambda: call() if machine.running else machine.call(call)
        )

    def cancel(self, node: str, contact: Contact) -> None:
        notice = Frame(node, contact.peer, notice="cancel", from_s=contact.start_s, until_s=contact.end_s)
        self._note_cancelled(*_link(notice))
        self._notify(notice)

    def _note_cancelled(self, node: str, contact: Contact) -> None:
        self._cancelled[node] = {
            contact,
            *(c for c in self._cancelled[node] if c.end_s > self._timeline.now_s),
        }

    def resume(self, node: str, contact: Contact) -> None:
        """Both ends learn of it on the same tick, so that they agree on the next try to open the contact."""
        for ends in ((node, contact.peer), (contact.peer, node)):
            self._notify(Frame(*ends, notice="resume", from_s=contact.start_s, until_s=contact.end_s))

    def transmit(self, sender: str, peer: str, bundle: Bundle) -> None:
        end, now_s = self._ends[sender][peer], self._timeline.now_s
        if end.pacer is None:
            rate_factor = self._variation.rate_factor(*end.key)
            end.pacer = Pacer(
                self._fleet, sender, end.contact, rate_factor, end.machine.log, self._contacts.closes_s
            )
        size_bytes = overhead_bytes(bundle) + TRANSFER_BYTES
        if is_preview(bundle):  # It is counted once it has crossed.
            end.pacer = with_previews(end.pacer, end.contact.end_s)
            end.pacer.offer_preview(bundle, size_bytes, now_s)
            return self._wake(end, end.pacer)
        self.control_bytes[end.key] += size_bytes
        if isinstance(bundle, DataBundle):
            end.pacer.offer_data_bundle(bundle, now_s)
            if self.misses and end.carrying:
                if peer in self.misses:
                    self._notify(Frame(sender, peer, notice="offer"))
                self._apply_miss(end)
        else:
            end.pacer.offer_control(bundle, size_bytes, now_s)
        self._wake(end, end.pacer)

    def cut(self, node: str, *, frozen: bool = False) -> None:
        """Make `node` unreachable by radio, and break its open contacts.

        If the node is `frozen` (paused), the break is noticed only after a timeout. Otherwise it is noticed almost at
        once.
        """
        self.off_air.add(node)
        peers_ends = [ends[node] for ends in self._ends.values() if node in ends]
        # Sort the peers by name. Stations share one random generator, so they must be notified in the same order
        # however the nodes are split between processes.
        for end in (*self._ends[node].values(), *sorted(peers_ends, key=lambda end: end.machine.name)):
            self._sever(end, FROZEN_PEER_S if frozen else HANDLING_S)

    # Contacts

    def _schedule_contacts(self, from_s: float) -> None:
        """Schedule the opening and closing of the contacts that start in the `AHEAD_S` seconds after `from_s`.

        Contacts that open or close at the same time share one timer. A further timer calls this again for the next
        period.
        """
        opening: defaultdict[float, list[Row]] = defaultdict(list)
        closing: defaultdict[float, list[Row]] = defaultdict(list)
        for row in self._contacts.rows(from_s, from_s + AHEAD_S):
            if row[0] in self._machines or row[1] in self._machines:
                opening[row[2]].append(row)
                closing[row[3]].append(row)
        if self._contacts.almanac.versions:
            self._schedule_pointing(from_s + AHEAD_S)
        for start_s, rows in opening.items():
            self._timeline.at(start_s + HANDSHAKE_S, partial(self._open, rows))
        for end_s, rows in closing.items():
            self._timeline.at(end_s, partial(self._close, rows))
        self._timeline.at(from_s + AHEAD_S, partial(self._schedule_contacts, from_s + AHEAD_S))

    def _schedule_pointing(self, from_s: float) -> None:
        """Have both ends decide on each added contact of the next period, in time for the other end to learn of it."""
        for row in self._contacts.rows(from_s, from_s + AHEAD_S):
            is_here = row[0] in self._machines or row[1] in self._machines
            may_have_left = not self._fleet.leaving.keys().isdisjoint(row[:2])
            if is_here and ((added_in := self._contacts.added_in(*row[:4])) > FIRST_VERSION or may_have_left):
                self._timeline.at(row[2] - 1.5 * self._tick_s, partial(self._point_if_heard, row, added_in))

    def _point_if_heard(self, row: Row, added_in: int) -> None:
        a, b, start_s, end_s, mbps = row
        for node, peer in ((a, b), (b, a)):
            contact = Contact(peer, start_s, end_s, mbps)
            if node not in self._machines or (core := self._machines[node].core).would_point(
                added_in, contact
            ):
                continue
            if self._fleet.is_station(peer) and core.would_point(FIRST_VERSION, contact):
                self._listening.add((node, peer, start_s))
                self._notify(Frame(node, peer, notice="listen", from_s=start_s))
            else:
                self._unaware.add((node, peer, start_s))
                self.cancel(node, contact)

    def _open(self, rows: list[Row], *, first: bool = True) -> None:
        """Open each contact in `rows` whose two nodes are both reachable, and schedule a retry for each of the others.

        If the `first` try fails, the contact is reported as broken to each running node that knows of it.
        """
        for row in rows:
            a, b, start_s, end_s, mbps = row
            is_cancelled = any(c.includes(max(a, b), start_s) for c in self._cancelled.get(min(a, b), ()))
            is_up = a not in self.off_air and b not in self.off_air and not is_cancelled
            is_hail = (a, b, start_s) in self._listening
            if is_up and a in self._machines:
                self.control_bytes[a, b, start_s] += SESSION_BYTES
            back_mbps = self._fleet.ground_link.up_mbps if self._fleet.is_station(b) else mbps
            for node, peer, out_mbps in ((a, b, mbps), (b, a, back_mbps)):
                if (machine := self._machines.get(node)) is None:
                    continue
                contact = Contact(peer, start_s, end_s, out_mbps, False, is_hail and is_up)
                end = End(machine, contact, (a, b, start_s))
                if self._unaware and (node, peer, start_s) in self._unaware:
                    self._unaware.remove((node, peer, start_s))
                elif is_up:
                    self._ends[node][peer] = end
                    machine.core.link_up(end.contact)
                elif first and machine.running and not (is_hail and node == a):
                    machine.at(start_s + NEVER_UP_S, partial(self._report_down, end, broken=True))
            if not is_up and (again_s := self._timeline.now_s + NEVER_UP_S) < end_s:
                self._timeline.at(again_s, partial(self._open, [row], first=False))

    def _call(self, end: End) -> None:
        """Tell the peer that this end has pointed for a booked pass, just before that begins."""
        contact = end.contact
        if self._timeline.now_s < contact.start_s:
            self._notify(Frame(end.machine.name, contact.peer, notice="call", until_s=contact.end_s))
        self._timeline.at(
            max(self._timeline.now_s, contact.start_s + HANDSHAKE_S), partial(self._open_booked, end)
        )

    def _open_booked(self, end: End) -> None:
        """Open one end of a booked pass if its peer has called, and else report it as broken. It is tried only once."""
        node, contact, (a, b, start_s) = end.machine.name, end.contact, end.key
        was_called = self._calls.pop((node, contact.peer), None) == (start_s, contact.end_s)
        is_in_time = self._timeline.now_s == start_s + HANDSHAKE_S and end.machine.running
        is_in_sight = self._contacts.allows_pass(a, b, start_s, contact.end_s)
        if was_called and is_in_time and is_in_sight and self.off_air.isdisjoint((a, b)):
            self.control_bytes[end.key] += SESSION_BYTES if node == a else 0
            self._ends[node][contact.peer] = end
            end.machine.core.link_up(contact)
            self._timeline.at(contact.end_s, partial(self._end_on_time, end))
        else:
            end.machine.at(
                min(start_s + NEVER_UP_S, contact.end_s), partial(self._report_down, end, broken=True)
            )

    def _close(self, rows: list[Row]) -> None:
        for a, b, start_s, _, _ in rows:
            if self._listening:
                self._listening.discard((a, b, start_s))
            for end in (self._ends[a].get(b), self._ends[b].get(a)):
                if end is not None and end.contact.start_s == start_s:
                    self._end_on_time(end)

    def _end_on_time(self, end: End) -> None:
        end.carrying = False
        end.machine.call(partial(self._report_down, end, broken=False))

    def _sever(self, end: End, notice_s: float) -> None:
        if end.carrying:
            end.carrying = False
            end.machine.at(self._timeline.now_s + notice_s, partial(self._report_down, end, broken=True))

    def _report_down(self, end: End, *, broken: bool) -> None:
        if end.reported_down:
            return
        end.machine.core.finish_receiving()
        end.reported_down = True
        ends = self._ends[end.machine.name]
        if ends.get(end.contact.peer) is end:
            del ends[end.contact.peer]
        end.machine.core.link_down(end.contact, end.pacer.unsent() if end.pacer else (), broken=broken)

    def _apply_miss(self, end: End) -> None:
        """If the node at `end` has a `miss` fault pending, use up that fault: break the contact and notify the peer."""
        if pending := self.misses.get(end.machine.name):
            pending.pop(0)()
            self._sever(end, HANDLING_S)
            self._notify(Frame(end.machine.name, end.contact.peer, notice="cut"))

    # Ticks

    def _next_tick_s(self) -> float:
        return (self._timeline.now_s // self._tick_s + 1) * self._tick_s

    def _due_on(self, tick_s: float) -> list[End]:
        """Return the mutable list of contact ends to serve at time `tick_s`, and schedule that tick if it is new."""
        if (due := self._due.get(tick_s)) is None:
            due = self._due[tick_s] = []
            self._timeline.first_at(tick_s, self._tick)
        return due

    def _notify(self, notice: Frame) -> None:
        self._notices.append(notice)
        self._due_on(self._next_tick_s())

    def _wake(self, end: End, pacer: Pacer | PreviewPacer) -> None:
        if (next_s := pacer.next_s()) < math.inf:
            wake_s = max(-(-next_s // self._tick_s) * self._tick_s, self._next_tick_s())
            if wake_s < end.wake_s:
                end.wake_s = wake_s
                self._due_on(wake_s).append(end)

    def _tick(self) -> None:
        """Send the bundles whose transmission has finished since the last tick, and deliver the frames that arrive."""
        now_s, frames, self._notices = self._timeline.now_s, self._notices, []
        for end in self._due.pop(now_s):
            if end.carrying and end.wake_s == now_s and end.pacer is not None:
                end.wake_s = math.inf
                for bundle in (crossed := end.pacer.take(now_s)):
                    frames.append(Frame.of(end.machine.name, end.contact.peer, bundle))
                    if is_preview(bundle):
                        self.control_bytes[end.key] += counted_bytes(bundle, overhead_bytes(bundle))
                if (rate_share := end.pacer.timed(crossed)) is not None:
                    end.machine.core.timed(end.contact, rate_share)
                self._wake(end, end.pacer)
        if self.exchange.in_lockstep:
            self._due_on(now_s + self._tick_s)
        resumed = list[tuple[str, Contact]]()
        for frame in self.exchange.swap(frames):
            receiver = self._ends[frame.receiver].get(frame.sender)
            if frame.notice == "call":
                self._calls[frame.receiver, frame.sender] = now_s, frame.until_s
            elif frame.notice == "cancel":
                self._note_cancelled(*_link(frame))
            elif frame.notice == "listen":
                self._listening.add((frame.sender, frame.receiver, frame.from_s))
            elif frame.notice == "resume":
                resumed.append(_link(frame))
            elif receiver is not None and receiver.carrying:
                self._receive(receiver, frame)
        for node, contact in resumed:
            self._cancelled[node].discard(contact)

    def _receive(self, end: End, frame: Frame) -> None:
        bundle = frame.control or frame.signal or frame.data
        if frame.notice == "offer":
            self._apply_miss(end)
        elif bundle is None:
            self._sever(end, 0)
        elif isinstance(bundle, DataBundle):
            # Noise can lose a data bundle but never duplicates or delays one, because that would exceed the contact's
            # capacity.
            if (delays_s := self._randomness.delays_s(frame.sender, frame.receiver)) is None or delays_s:
                # A busy loop writes no piece. As on a real host, one that it reads after the contact has not come.
                end.machine.call(partial(self._receive_late, end, bundle))
        elif (delays_s := self._randomness.delays_s(frame.sender, frame.receiver)) is None:
            end.machine.core.receive(frame.sender, bundle)
        else:
            for delay_s in delays_s:
                self._timeline.after(delay_s, partial(self._receive_late, end, bundle))

    def _receive_late(self, end: End, bundle: Bundle) -> None:
        if end.carrying:
            end.machine.core.receive(end.contact.peer, bundle)
