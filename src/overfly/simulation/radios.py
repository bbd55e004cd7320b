"""The radios of the whole fleet, which open, pace and cut contacts as the real ones do."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial

from overfly.dtn.pacing import Pacer
from overfly.dtn.wire.bundles import overhead_bytes
from overfly.model.bundles import Bundle, DataBundle
from overfly.model.contact import Contact
from overfly.model.fleet import Fleet
from overfly.orbits.contacts import ContactPlan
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

ContactKey = tuple[str, str, float]


@dataclass(slots=True, eq=False)
class End:
    """One node's side of a contact."""

    machine: Machine
    contact: Contact
    key: ContactKey
    far: "End" = field(init=False)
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
        self._fleet = fleet
        self._contacts = contacts
        self._timeline = timeline
        self._machines = machines
        self._randomness = randomness
        self._ends: dict[str, dict[str, End]] = {name: {} for name in fleet.names}
        self.blacked_out: set[str] = set()
        self.misses: dict[str, list[Callable[[], None]]] = {}
        """For each node with pending `miss` faults, the callbacks to run when they strike."""
        self.control_bytes: defaultdict[ContactKey, int] = defaultdict(int)

    def start(self, from_s: float = 0.0) -> None:
        for row in self._contacts.rows(from_s, from_s + AHEAD_S):
            self._timeline.at(row[2] + HANDSHAKE_S, partial(self._open, *row))
        self._timeline.at(from_s + AHEAD_S, partial(self.start, from_s + AHEAD_S))

    def transmit(self, sender: str, peer: str, bundle: Bundle) -> None:
        end = self._ends[sender][peer]
        if end.pacer is None:
            end.pacer = Pacer(self._fleet, sender, end.contact)
        ready_s = self._timeline.now_s + HANDLING_S
        size_bytes = overhead_bytes(bundle) + TRANSFER_BYTES
        self.control_bytes[end.key] += size_bytes
        if isinstance(bundle, DataBundle):
            end.pacer.offer_data_bundle(bundle, ready_s)
            if self.misses and end.carrying:
                self._apply_miss(end, sender, peer)
        else:
            end.pacer.offer_control(bundle, size_bytes, ready_s)
        self._wake(end, end.pacer)

    def cut(self, node: str, *, frozen: bool = False) -> None:
        """Stop the node's open contacts. The peers of a frozen node notice only after a timeout."""
        for end in list(self._ends[node].values()):
            self._sever(end, FROZEN_PEER_S if frozen else HANDLING_S)

    def _open(self, a: str, b: str, start_s: float, end_s: float, mbps: float, first: bool = True) -> None:
        """Bring a contact up if both ends can take part, or else report it as broken and try again later."""
        fleet, machines, key = self._fleet, self._machines, (a, b, start_s)
        back_mbps = fleet.ground_link.up_mbps if fleet.is_station(b) else mbps
        near = End(machines[a], Contact(b, start_s, end_s, mbps), key)
        far = End(machines[b], Contact(a, start_s, end_s, back_mbps), key)
        if (
            not (near.machine.running and far.machine.running)
            or a in self.blacked_out
            or b in self.blacked_out
        ):
            for end in (near, far):
                if first and end.machine.running:
                    end.machine.at(start_s + NEVER_UP_S, partial(self._report_down, end, broken=True))
            if (again_s := self._timeline.now_s + NEVER_UP_S) < end_s:
                self._timeline.at(again_s, partial(self._open, a, b, start_s, end_s, mbps, first=False))
            return
        near.far, far.far = far, near
        self._ends[a][b], self._ends[b][a] = near, far
        self.control_bytes[key] += SESSION_BYTES
        self._timeline.at(end_s, partial(self._close, near))
        near.machine.core.link_up(near.contact)
        far.machine.core.link_up(far.contact)

    def _close(self, near: End) -> None:
        near.carrying = near.far.carrying = False
        for end in (near, near.far):
            end.machine.call(partial(self._report_down, end, broken=False))
        del near.far.far  # This breaks the cycle, so that the pair need not wait for the garbage collector.

    def _sever(self, near: End, notice_s: float) -> None:
        if near.carrying:
            near.carrying = near.far.carrying = False
            for end in (near, near.far):
                end.machine.at(self._timeline.now_s + notice_s, partial(self._report_down, end, broken=True))

    def _report_down(self, end: End, *, broken: bool) -> None:
        if end.reported_down:
            return
        end.reported_down = True
        ends = self._ends[end.machine.name]
        if ends.get(end.contact.peer) is end:
            del ends[end.contact.peer]
        end.machine.core.link_down(end.contact, end.pacer.unsent() if end.pacer else (), broken=broken)

    def _apply_miss(self, end: End, *nodes: str) -> None:
        for node in nodes:
            if node in self.misses:
                self._sever(end, HANDLING_S)
                self.misses[node].pop(0)()
                if not self.misses[node]:
                    del self.misses[node]

    def _wake(self, end: End, pacer: Pacer) -> None:
        if (next_s := pacer.next_s()) < end.wake_s:
            end.wake_s = next_s
            self._timeline.at(next_s, partial(self._deliver, end, pacer, next_s))

    def _deliver(self, end: End, pacer: Pacer, wake_s: float) -> None:
        if not end.carrying or wake_s != end.wake_s:
            return
        end.wake_s = math.inf
        sender, receiver = end.machine.name, end.far.machine.core
        for taken in pacer.take(wake_s):
            bundle = taken.loaded() if isinstance(taken, DataBundle) else taken
            if (delays_s := self._randomness.delays_s()) is None:
                receiver.receive(sender, bundle)
            elif isinstance(bundle, DataBundle):
                # A data bundle that came twice or late would not fit its contact, so it is only ever lost.
                if delays_s:
                    receiver.receive(sender, bundle)
            else:
                for delay_s in delays_s:
                    self._timeline.after(delay_s, partial(self._deliver_late, end, bundle))
        self._wake(end, pacer)

    def _deliver_late(self, end: End, bundle: Bundle) -> None:
        if end.carrying:
            end.far.machine.core.receive(end.machine.name, bundle)
