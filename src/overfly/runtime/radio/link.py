"""One node's end of one contact: opens the TCPCL session, sends and receives bundles, and detects a broken link.

    WAITING --session open, window open--> UP --lost, blacked out, missed or silent--> CUT --core told--> OVER
    WAITING or UP --the window ends--> OVER

- Only a link that is UP carries bundles. The window and the link faults are checked before every write and delivery.
- A link that is slow to come up is reported broken, but keeps WAITING. One that was UP never comes back.
- A host that runs late waits longer for its peer, unless the call is refused. That ends with the contact.
  Any host waits longer for the acknowledgements of a peer whose call or handshake was slow.
- The core hears of a CUT on a later turn of the event loop, because the cut may happen inside `transmit`.
- In a pass the satellite calls. If it has had no word of the pass it only listens, and the station hails it.
- The pacer, which limits sending to the link's rate, is told of any pause of the node before it is next used. Otherwise
  it would send a burst to make up for the time that the node was frozen.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from enum import Enum, auto
from functools import cached_property

from msgspec.structs import replace

from overfly.aio.duties import start_duty
from overfly.aio.large_blocks import note_block
from overfly.dtn.pacing import Pacer
from overfly.dtn.patience import patience_for
from overfly.dtn.preview_pacing import PreviewPacer, counted_bytes, with_previews
from overfly.dtn.wire.bundles import node_id, overhead_bytes
from overfly.dtn.wire.errors import Unroutable, Untrusted, WireError
from overfly.dtn.wire.messages import Reason
from overfly.dtn.wire.reassembly import Reassembly
from overfly.dtn.wire.tcpcl import Acknowledged, Greeted, Received, State
from overfly.model.events.failures import PausedSender
from overfly.model.fleets.contact import Contact
from overfly.model.messaging.bundles import Bundle, ControlBundle, CustodySignal, DataBundle, is_preview
from overfly.model.messaging.messages import SKEW_S
from overfly.model.messaging.real_sizes import WAITING_BYTES, bundle_bytes
from overfly.runtime.radio.backlog import BacklogWatch
from overfly.runtime.radio.connection import UNKNOWN_CALLER, Connection, refuses_at_once
from overfly.runtime.radio.context import RadioContext, tell

_NOT_SENT = -1
"""The transfer id of a bundle that the session would not take."""
_LARGE_BYTES = 1 << 18
"""After a piece that is larger, the loop turns. A peer that keeps up would otherwise have it for a whole pass."""


class Phase(Enum):
    WAITING = auto()
    UP = auto()
    CUT = auto()
    OVER = auto()


class Role(Enum):
    """What one end does to open a contact."""

    CALLS = auto()
    ANSWERS = auto()
    HAILS = auto()
    """A station answers its satellite, but calls it if that stays silent."""
    LISTENS = auto()
    """A satellite answers a hail. Its core knows nothing of the pass, and is told of it only if the link comes up."""


class Link:
    def __init__(
        self, radio: RadioContext, contact: Contact, address: tuple[str, int] | None, role: Role
    ) -> None:
        """An end that only listens has no `address` for its peer, of which it may never have heard."""
        self.contact, self.role = contact, role
        self.phase = Phase.WAITING
        self._radio, self._clock, self._timeouts = radio, radio.clock, radio.timeouts
        self._address = address
        self._connection: Connection | None = None
        self._dialling: asyncio.Task[None] | None = None
        self._opened = self._broken = self._cancelled = self._is_hail = self._is_refused = False
        self._reported = role is Role.LISTENS
        rate_factor = radio.variation.rate_factor(radio.name, contact.peer, contact.start_s)
        self._pacer: Pacer | PreviewPacer = Pacer(
            radio.fleet, radio.name, contact, rate_factor, radio.log, radio.closes_s, has_jitter=True
        )
        self._frozen_s = self._frozen_before_s = radio.clock.frozen_s
        self._alarm_s = math.inf
        self._encoded: deque[bytes] = deque()
        """The encoded control bundles and custody signals that wait in the pacer, in the same order.

        They are encoded on being queued, because the pacer needs their sizes.
        """
        self._encoded_bytes = 0
        self._due_control: deque[ControlBundle | CustodySignal] = deque()
        self._due_pieces: deque[tuple[DataBundle, float]] = deque()
        """What has had its airtime, and waits for the socket. Pieces go last, since gigabytes may wait here.

        Each has the end of its airtime, less the time for which this node had been frozen by then.
        """
        self._has_had_its_turn = False
        self._in_flight: dict[int, Bundle] = {}
        self._early: list[bytes] = []
        self._reassembly = Reassembly(bundle_bytes(radio.fleet.settings))
        self._silent_since_s = contact.start_s
        self._control_bytes = 0
        self._called_s = max(contact.start_s, radio.clock.now())
        """When this end last called its peer. If it has not, it has waited for a call since then."""
        self._patience_s = 0.0
        self._is_clock_unseen = radio.proofs is None
        """Whether the peer's clock is yet to be compared with this one. On loopback they are the same."""

    @property
    def control_bytes(self) -> int:
        """The bytes that this end has sent besides job data."""
        return max(0, self._control_bytes + (self._connection.sent_bytes if self._connection else 0))

    @property
    def is_waiting(self) -> bool:
        """Whether this end has to call its peer again, or may have to report its silence."""
        calls = self.role in (Role.CALLS, Role.HAILS)
        is_opening = self.phase is Phase.WAITING and (calls or not self._reported)
        return not self._cancelled and (is_opening or bool(self._in_flight))

    @property
    def dials_from_s(self) -> float:
        """From when this end may call its peer, if it ever does."""
        return self._call_s(self._timeouts.most_ahead_s)

    @property
    def dials_by_s(self) -> float:
        """By when it first does."""
        return self._call_s(self._timeouts.dial_ahead_s)

    def _call_s(self, ahead_s: float) -> float:
        if self.role is Role.HAILS:
            return self.contact.start_s + self._timeouts.hail_after_s
        return self.contact.start_s - ahead_s if self.role is Role.CALLS else math.inf

    @property
    def _as_told(self) -> Contact:
        return replace(self.contact, is_hail=True) if self._is_hail else self.contact

    @cached_property
    def _dark(self) -> Callable[[], int]:
        """Tells whether either end is blacked out."""
        return self._radio.link_faults.blackout_of(self._radio.name, self.contact.peer)

    @cached_property
    def _backlog(self) -> BacklogWatch:
        """Most contacts never need it."""
        radio = self._radio
        return BacklogWatch(radio.log, radio.name, radio.clock, radio.fleet.settings, self._frozen_before_s)

    def dial(self) -> None:
        """Connect to the peer, if this end is the one that connects and the contact is under way or about to begin."""
        wanted = self.phase is Phase.WAITING and self._connection is None
        # The peer could mistake a connection at the very end of this contact for one at the start of the next.
        timely = (
            self.dials_from_s <= self._clock.now() < self.contact.end_s - self._timeouts.most_ahead_s - SKEW_S
        )
        if self._address and wanted and timely and self.may_write():
            if self._is_refused and self._radio.proofs and refuses_at_once(self._address):
                return
            self._connection = self._radio.connection(self, to=self.contact.peer)
            self._called_s = self._clock.now()
            self._dialling = start_duty(self._connect(self._connection, *self._address))

    def expects_call(self) -> bool:
        begun = self._clock.now() >= self.contact.start_s - self._timeouts.most_ahead_s - SKEW_S
        return begun and self.role is not Role.CALLS and self.phase is Phase.WAITING and self.may_write()

    def answer(self, connection: Connection) -> None:
        self._drop_connection()
        self._connection, connection.owner = connection, self
        connection.session.admit()
        connection.flush()
        self._come_up()

    def cancel(self) -> None:
        """Neither call the peer nor answer it. The contact must not have begun."""
        self._cancelled = True
        self._drop_connection()

    def resume(self) -> None:
        self._cancelled = False

    def open(self) -> None:
        """Note that the contact's window has begun. The link comes up as soon as its TCPCL session is open too."""
        self._opened = True
        self._come_up()

    def end_sooner(self, end_s: float) -> None:
        """Give an open contact the earlier end that new orbits have left it."""
        if self.phase in (Phase.WAITING, Phase.UP):
            self.contact = replace(self.contact, end_s=end_s)
        if self.phase is Phase.UP:
            tell(self._radio.core.link_up, self._as_told)

    def watch(self) -> bool:
        """Check for a blackout or a silent peer, and reconnect if needed. Return whether the next round is needed."""
        if self._connection is not None and self._dark():
            self._lose(broken=True)
        if self._in_flight:
            self._catch_up()
        if not self._in_flight and self.phase is not Phase.WAITING:
            return False
        self.dial()
        if (left_s := self._time_left_s()) < self._timeouts.round_s:
            # The answer may be waiting in a socket, so let the loop read before timing out.
            self._clock.at(self._clock.now() + max(0, left_s) + self._timeouts.recheck_s, self._time_out)
        return self.is_waiting

    def transmit(self, bundle: Bundle) -> None:
        self._allow_for_pause()
        now_s, peer = self._clock.now(), self.contact.peer
        if isinstance(bundle, DataBundle):
            self._pacer.offer_data_bundle(bundle, now_s)
            if self.phase is Phase.UP and self.may_write() and self._is_missed():
                self._lose(broken=True)
        elif is_preview(bundle):
            self._pacer = with_previews(self._pacer, self.contact.end_s)
            self._pacer.offer_preview(bundle, overhead_bytes(bundle), now_s)
        elif (
            self._encoded_bytes < WAITING_BYTES // 2
        ):  # Each is in memory twice. Its sender repeats one that is lost.
            data = self._radio.codec.encode(bundle, peer, now_s)
            if self._send_at_once(bundle, data, now_s):
                return
            self._encoded.append(data)
            self._encoded_bytes += len(data)
            self._pacer.offer_control(bundle, len(data), now_s)
        self._send()

    def finish(self) -> None:
        """End the contact, and report `link_down` and the unsent bundles to the core, unless already reported."""
        if self.phase is Phase.OVER:
            return
        tell(self._radio.core.finish_receiving)
        self.phase = Phase.OVER
        self._drop_connection()
        if not self._reported:
            pieces = [bundle for bundle, _ in self._due_pieces]
            jobs = [one.piece.output.job for one in pieces if one.read or len(one.data) > _LARGE_BYTES]
            if jobs and not self._broken:
                self._backlog.left_unsent(jobs, self._due_pieces[0][1] + self._clock.frozen_s)
            taken = (*self._in_flight.values(), *self._due_control, *pieces)
            unsent: list[ControlBundle | DataBundle] = [b for b in taken if not isinstance(b, CustodySignal)]
            tell(
                self._radio.core.link_down, self._as_told, unsent + self._pacer.unsent(), broken=self._broken
            )

    def close(self) -> None:
        """End the contact because the node is shutting down. The peer is told, and the core is not."""
        self.phase = Phase.OVER
        if self._connection is not None:
            self._connection.hang_up(Reason.UNKNOWN)
        self._drop_connection()

    def may_write(self) -> bool:
        return self._clock.now() < self.contact.end_s and not self._cancelled and not self._dark()

    def on_event(self, connection: Connection, event: Greeted | Received | Acknowledged) -> None:
        if isinstance(event, Acknowledged):  # It may have come before a blackout began.
            self._silent_since_s = self._clock.now()
            if event.whole:
                del self._in_flight[event.transfer]
        elif self._dark():
            self._lose(broken=True)
        elif isinstance(event, Received):
            connection.flush()  # Acknowledge first: the core may wait for its disk.
            self._deliver(event.bundle)
        elif event.node_id == node_id(self.contact.peer):
            self._come_up()
        else:
            self.on_lost(connection, Untrusted(f"SESS_INIT: {event.node_id[:80]!r} answered"))

    def on_room(self) -> None:
        self._send()

    def on_lost(self, connection: Connection, error: WireError | None) -> None:
        if error is not None:
            self._radio.reject(connection, self.contact.peer, error)
        # It is no fault of the peer's if it hung up while this process was frozen.
        excused = self._clock.now() >= self.contact.end_s or self._timeouts.just_woke()
        self._lose(broken=error is not None or not excused)

    async def _connect(self, connection: Connection, host: str, port: int) -> None:
        reached = self._radio.reached
        try:
            # The address is forgotten unless the call gets through, since the host may have moved.
            await asyncio.get_running_loop().create_connection(
                lambda: connection, reached.pop(host, host), port
            )
        except OSError as error:
            self._is_refused = isinstance(error, ConnectionRefusedError)
            if connection is self._connection:
                self._connection = None
        else:
            self._is_refused = False
            if connection.caller != UNKNOWN_CALLER:
                reached[host] = connection.caller

    def _come_up(self) -> None:
        session = self._connection.session if self._connection else None
        if session and session.state is State.OPEN and self._opened and self.phase is Phase.WAITING:
            if not self.may_write():
                self._drop_connection()
                return
            self.phase, self._reported, self._frozen_before_s = Phase.UP, False, self._clock.frozen_s
            if (took_s := self._clock.now() - self._called_s) > self._timeouts.up_within_s:
                self._patience_s = patience_for(took_s)
            self._is_hail = self.role is Role.LISTENS or (self.role is Role.HAILS and session.active)
            tell(self._radio.core.link_up, self._as_told)
            while self._early:
                self._deliver(self._early.pop(0))

    def _deliver(self, data: bytes) -> None:
        if self.phase is Phase.WAITING:
            self._early.append(data)  # The peer's timer for the window's start fired before ours.
        elif self.phase is Phase.UP and self._clock.now() <= self.contact.end_s + SKEW_S and not self._dark():
            note_block(len(data))
            try:
                bundle = self._radio.codec.receive(data, self._reassembly)
            except Unroutable as error:
                self.transmit(CustodySignal(refused=(error.sequence,)))
            except WireError as error:
                self._radio.log_bad_bundle(self.contact.peer, str(error))
            else:
                if self._is_clock_unseen:
                    self._is_clock_unseen = False
                    lead_s = self._radio.codec.created_s(data) - self._clock.now()
                    self._radio.clock_watch.came(self.contact.peer, lead_s)
                # Check for an injected `miss` fault here too, since a sender on another host cannot see this host's
                # faults.
                if isinstance(bundle, DataBundle) and self._is_missed():
                    self._lose(broken=True)
                elif bundle is not None:
                    if isinstance(bundle, DataBundle) and len(data) > _LARGE_BYTES:
                        self._backlog.came(bundle.piece.output.job, self._radio.codec.created_s(data))
                    tell(self._radio.core.receive, self.contact.peer, bundle)

    def _send_at_once(self, bundle: ControlBundle | CustodySignal, data: bytes, now_s: float) -> bool:
        """Write a bundle that no queue would hold back, as is true of nearly all small ones. Return whether it was."""
        if self._in_flight:
            self._catch_up()
        connection = self._connection
        if (
            self.phase is not Phase.UP
            or connection is None
            or connection.full
            or self._encoded
            or self._dark()
        ):
            return False
        if not (
            isinstance(self._pacer, Pacer) and self._pacer.lets_by(len(data), now_s, self._timeouts.burst_s)
        ):
            return False
        self._write(connection, bundle, data, now_s)
        return True

    def _write(self, connection: Connection, bundle: Bundle, data: bytes, now_s: float) -> None:
        try:
            transfer = connection.send_bundle(data)
        except WireError as error:
            self._in_flight[_NOT_SENT] = bundle
            self.on_lost(connection, error)
            return
        if not self._in_flight:
            self._silent_since_s = now_s
        self._in_flight[transfer] = bundle
        connection.flush()

    def _send(self) -> None:
        connection, now_s = self._connection, self._clock.now()
        if connection is None or self.phase is not Phase.UP or now_s >= self.contact.end_s:
            return
        if self._dark():
            self._lose(broken=True)
            return
        self._allow_for_pause()
        for bundle in (crossed := self._pacer.take(now_s, self._timeouts.burst_s)):
            if isinstance(bundle, DataBundle):
                self._due_pieces.append((bundle, now_s - self._clock.frozen_s))
            else:
                self._due_control.append(bundle)
        if (rate_share := self._pacer.timed(crossed)) is not None:
            tell(self._radio.core.timed, self.contact, rate_share)
        if self._has_due:
            self._catch_up()  # The peer's silence is counted from the first bundle that it has not acknowledged.
        while self._has_due and self.phase is Phase.UP and not connection.full and self.may_write():
            bundle, data, uncounted_bytes = self._next_due()
            self._control_bytes -= uncounted_bytes
            self._write(connection, bundle, data, now_s)
        if (next_s := self._pacer.next_s()) < self._alarm_s:
            self._alarm_s = next_s
            self._clock.at(next_s, self._on_alarm)

    @property
    def _has_due(self) -> bool:
        return bool(self._due_control or (self._due_pieces and not self._has_had_its_turn))

    def _next_due(self) -> tuple[Bundle, bytes, int]:
        """Take the next bundle that is due. Return it, its encoding, and how many of those are no control bytes."""
        if self._due_control:
            if is_preview(control := self._due_control.popleft()):
                data = self._radio.codec.encode(control, self.contact.peer, self._clock.now())
                return control, data, len(data) - counted_bytes(control, len(data))
            self._encoded_bytes -= len(data := self._encoded.popleft())
            return control, data, 0
        bundle, due_s = self._due_pieces.popleft()
        loaded, due_s = bundle.loaded(), due_s + self._clock.frozen_s
        note_block(len(loaded.data))
        if len(loaded.data) > _LARGE_BYTES:
            self._has_had_its_turn = True
            asyncio.get_running_loop().call_soon(self._take_turn)
        return bundle, self._radio.codec.encode(loaded, self.contact.peer, due_s), len(loaded.data)

    def _take_turn(self) -> None:
        self._has_had_its_turn = False
        self._send()

    def _allow_for_pause(self) -> None:
        """Delay the queued bundles by any time that this node has just spent frozen, and log the affected jobs."""
        before_s, self._frozen_s = self._frozen_s, self._clock.frozen_s
        if self._frozen_s > before_s:
            self._pacer.delay(self._frozen_s - before_s, self._clock.now())
            if jobs := {b.piece.output.job for b in self._pacer.unsent() if isinstance(b, DataBundle)}:
                self._radio.log(PausedSender([self._radio.name], sorted(jobs)))

    def _on_alarm(self) -> None:
        if self._clock.now() >= self._alarm_s:
            self._alarm_s = math.inf
            self._send()

    def _time_left_s(self) -> float:
        """Return how much longer the peer may stay silent before the link is reported as broken."""
        timeouts = self._timeouts
        if self.phase is Phase.UP and self._in_flight:
            left_s = timeouts.ack_within_s - timeouts.waited_s(self._silent_since_s)
        elif self.phase is Phase.WAITING and not self._reported:
            left_s = timeouts.up_within_s - timeouts.waited_s(self.contact.start_s)
        else:
            return math.inf
        last_s = self.contact.end_s - timeouts.ack_within_s - self._clock.now()
        patience_s = max(timeouts.patience_s, self._patience_s)
        return left_s if self._is_refused else max(left_s, min(left_s + patience_s, last_s))

    def _time_out(self) -> None:
        """Report the link as broken if the peer is still silent past its timeout."""
        self._catch_up()
        if self._time_left_s() > 0 or self._clock.now() >= self.contact.end_s:
            return
        if self.phase is Phase.UP:
            self._lose(broken=True)
        else:
            self._reported = True
            tell(self._radio.core.link_down, self.contact, [], broken=True)

    def _lose(self, *, broken: bool) -> None:
        self._drop_connection()
        if self.phase is Phase.UP:
            self.phase, self._broken = Phase.CUT, broken
            self._clock.at(self._clock.now(), self.finish)

    def _catch_up(self) -> None:
        if self._in_flight and self._connection is not None:
            self._connection.catch_up()

    def _drop_connection(self) -> None:
        self._catch_up()
        if self._connection is not None:
            self._control_bytes += self._connection.sent_bytes
            self._connection.cut()
            self._connection = None
        if self._dialling is not None:
            self._dialling.cancel()
            self._dialling = None
        self._early.clear()
        self._reassembly.clear()

    def _is_missed(self) -> bool:
        return self._radio.link_faults.strike(self._radio.name, self.contact.peer)
