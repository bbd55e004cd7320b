"""The radios of a world's nodes, which open, pace and cut contacts as the real ones do.

Each end of a contact belongs to its own node, and learns of the other only through frames and the fault schedule,
which every partition knows. A bundle is handed over on the first tick after its last byte has left. A tick is no
longer than the guard time that plans leave after each hop, so this never makes a reserved transfer miss its next slot.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

from overfly.dtn.pacing import Pacer
from overfly.dtn.wire.bundles import overhead_bytes
from overfly.model.bundles import Bundle, DataBundle
from overfly.model.contact import Contact
from overfly.model.fleet import Fleet
from overfly.orbits.contacts import ContactPlan
from overfly.simulation.exchange import Exchange, Frame
from overfly.simulation.machine import Machine
from overfly.simulation.noise import Randomness
from overfly.simulation.timeline import Timeline

# These delays are about what real processes show at the nominal speed.
HANDSHAKE_S = 0.5
HANDLING_S = 0.2
NEVER_UP_S = 15
FROZEN_PEER_S = 30
SESSION_BYTES = 130
TRANSFER_BYTES = 40
AHEAD_S = 600
TICKS_S = (1.0, 0.5, 0.25, 0.125)
"""These are exact in floating point, and divide every contact's times."""

ContactKey = tuple[str, str, float]
Row = tuple[str, str, float, float, float]
"""A contact as the contact plan gives it: its two nodes, start, end and rate."""


def tick_s(fleet: Fleet) -> float:
    """Return the longest tick that fits a hop's guard, and lets a custody signal return within the closing guard."""
    longest_s = min(fleet.settings.hop_guard_s, fleet.settings.close_guard_s / 3)
    return next((seconds for seconds in TICKS_S if seconds <= longest_s), TICKS_S[-1])


@dataclass(slots=True, eq=False)
class End:
    """One node's side of a contact."""

    machine: Machine
    contact: Contact
    key: ContactKey
    pacer: Pacer | None = None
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
    ) -> None:
        """`machines` has the nodes of this partition only."""
        self._fleet = fleet
        self._contacts = contacts
        self._timeline = timeline
        self._machines = machines
        self._randomness = randomness
        self._tick_s = tick_s(fleet)
        self._ends: defaultdict[str, dict[str, End]] = defaultdict(dict)
        self._due: dict[float, list[End]] = {}
        """The ends that may have something to hand over, for each tick that is on the timeline."""
        self._notices: list[Frame] = []
        self.exchange = Exchange()
        self.off_air: set[str] = set()
        """The nodes of any partition that are down, paused or blacked out."""
        self.misses: dict[str, list[Callable[[], None]]] = {}
        """For each node that has ever had a `miss` fault, a callback for each that has yet to strike."""
        self.control_bytes: defaultdict[ContactKey, int] = defaultdict(int)
        """The bytes besides job data that this partition's nodes have sent."""

    def start(self) -> None:
        self._schedule_contacts(0.0)
        self._due_on(self._next_tick_s())

    def transmit(self, sender: str, peer: str, bundle: Bundle) -> None:
        end, now_s = self._ends[sender][peer], self._timeline.now_s
        if end.pacer is None:
            end.pacer = Pacer(self._fleet, sender, end.contact)
        size_bytes = overhead_bytes(bundle) + TRANSFER_BYTES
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
        """Take a node off the air, and stop its open contacts. The peers of a frozen node notice after a timeout."""
        self.off_air.add(node)
        peers_ends = [ends[node] for ends in self._ends.values() if node in ends]
        # Stations share a source of random numbers, so their order must not depend on the partition.
        for end in (*self._ends[node].values(), *sorted(peers_ends, key=lambda end: end.machine.name)):
            self._sever(end, FROZEN_PEER_S if frozen else HANDLING_S)

    # Contacts

    def _schedule_contacts(self, from_s: float) -> None:
        """Put the next contacts on the timeline, with one event for all that open or close together."""
        opening: defaultdict[float, list[Row]] = defaultdict(list)
        closing: defaultdict[float, list[Row]] = defaultdict(list)
        for row in self._contacts.rows(from_s, from_s + AHEAD_S):
            if row[0] in self._machines or row[1] in self._machines:
                opening[row[2]].append(row)
                closing[row[3]].append(row)
        for start_s, rows in opening.items():
            self._timeline.at(start_s + HANDSHAKE_S, partial(self._open, rows))
        for end_s, rows in closing.items():
            self._timeline.at(end_s, partial(self._close, rows))
        self._timeline.at(from_s + AHEAD_S, partial(self._schedule_contacts, from_s + AHEAD_S))

    def _open(self, rows: list[Row], *, first: bool = True) -> None:
        """Bring each contact up if both nodes are on the air, or else report it as broken and try again later."""
        for row in rows:
            a, b, start_s, end_s, mbps = row
            is_up = a not in self.off_air and b not in self.off_air
            if is_up and a in self._machines:
                self.control_bytes[a, b, start_s] += SESSION_BYTES
            back_mbps = self._fleet.ground_link.up_mbps if self._fleet.is_station(b) else mbps
            for node, peer, out_mbps in ((a, b, mbps), (b, a, back_mbps)):
                if (machine := self._machines.get(node)) is None:
                    continue
                end = End(machine, Contact(peer, start_s, end_s, out_mbps), (a, b, start_s))
                if is_up:
                    self._ends[node][peer] = end
                    machine.core.link_up(end.contact)
                elif first and machine.running:
                    machine.at(start_s + NEVER_UP_S, partial(self._report_down, end, broken=True))
            if not is_up and (again_s := self._timeline.now_s + NEVER_UP_S) < end_s:
                self._timeline.at(again_s, partial(self._open, [row], first=False))

    def _close(self, rows: list[Row]) -> None:
        for a, b, start_s, _, _ in rows:
            for end in (self._ends[a].get(b), self._ends[b].get(a)):
                if end is not None and end.contact.start_s == start_s:
                    end.carrying = False
                    end.machine.call(partial(self._report_down, end, broken=False))

    def _sever(self, end: End, notice_s: float) -> None:
        if end.carrying:
            end.carrying = False
            end.machine.at(self._timeline.now_s + notice_s, partial(self._report_down, end, broken=True))

    def _report_down(self, end: End, *, broken: bool) -> None:
        if end.reported_down:
            return
        end.reported_down = True
        ends = self._ends[end.machine.name]
        if ends.get(end.contact.peer) is end:
            del ends[end.contact.peer]
        end.machine.core.link_down(end.contact, end.pacer.unsent() if end.pacer else (), broken=broken)

    def _apply_miss(self, end: End) -> None:
        """Cut the contact if its node has a `miss` fault pending."""
        if pending := self.misses.get(end.machine.name):
            pending.pop(0)()
            self._sever(end, HANDLING_S)
            self._notify(Frame(end.machine.name, end.contact.peer, notice="cut"))

    # Ticks

    def _next_tick_s(self) -> float:
        return (self._timeline.now_s // self._tick_s + 1) * self._tick_s

    def _due_on(self, tick_s: float) -> list[End]:
        """Return the ends that are due on a tick, after putting that tick on the timeline if it is not there."""
        if (due := self._due.get(tick_s)) is None:
            due = self._due[tick_s] = []
            self._timeline.first_at(tick_s, self._tick)
        return due

    def _notify(self, notice: Frame) -> None:
        self._notices.append(notice)
        self._due_on(self._next_tick_s())

    def _wake(self, end: End, pacer: Pacer) -> None:
        if (next_s := pacer.next_s()) < math.inf:
            wake_s = max(-(-next_s // self._tick_s) * self._tick_s, self._next_tick_s())
            if wake_s < end.wake_s:
                end.wake_s = wake_s
                self._due_on(wake_s).append(end)

    def _tick(self) -> None:
        """Send all that has left since the last tick, and hand over all that arrives."""
        now_s, frames, self._notices = self._timeline.now_s, self._notices, []
        for end in self._due.pop(now_s):
            if end.carrying and end.wake_s == now_s and end.pacer is not None:
                end.wake_s = math.inf
                for bundle in end.pacer.take(now_s):
                    frames.append(Frame.of(end.machine.name, end.contact.peer, bundle))
                self._wake(end, end.pacer)
        if self.exchange.in_lockstep:
            self._due_on(now_s + self._tick_s)
        for frame in self.exchange.swap(frames):
            receiver = self._ends[frame.receiver].get(frame.sender)
            if receiver is not None and receiver.carrying:
                self._receive(receiver, frame)

    def _receive(self, end: End, frame: Frame) -> None:
        bundle = frame.control or frame.signal or frame.data
        if frame.notice == "offer":
            self._apply_miss(end)
        elif bundle is None:
            self._sever(end, 0)
        elif (delays_s := self._randomness.delays_s()) is None:
            end.machine.core.receive(frame.sender, bundle)
        elif isinstance(bundle, DataBundle):
            # A data bundle that came twice or late would not fit its contact, so it is only ever lost.
            if delays_s:
                end.machine.core.receive(frame.sender, bundle)
        else:
            for delay_s in delays_s:
                self._timeline.after(delay_s, partial(self._receive_late, end, bundle))

    def _receive_late(self, end: End, bundle: Bundle) -> None:
        if end.carrying:
            end.machine.core.receive(end.contact.peer, bundle)
