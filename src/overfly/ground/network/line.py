"""A station's line to the others, where the fleet limits how fast job data may go out of a station and into it.

Job data crosses in *turns*. A turn takes up the sender's line outwards and the receiver's inwards, at the full rate.
The sender asks for each turn as it begins, and the receiver grants it if its own line is free. The bytes themselves are
sent when the last turn is over, so a station that fails meanwhile has sent or received nothing.

A piece with a reserved slot has its turns in that slot, at both ends. All else gets idle time, and turns are so short
that one of those cannot make a piece miss its slot. In idle time, the jobs that are under way come before copies of
delivered products, unless a site's repair is behind: see `products/fetcher.py`. A piece may still be on its way when a
repair gives its slot to another job, so of two slots that overlap, the one that was booked later goes first. A turn
that is refused, or that has no answer, is asked for again.

A turn in a slot may have to wait some seconds for the receiver's line. The sender's line has carried it by then, and
goes on to the next. If it stood still too, each delay would cause further ones, until full lines lost slots by that.

Plans may have booked all of a line for hours before a site is lost. So a *pressing* copy, of a product that has long
been at one site, comes before all slots in the time that new jobs must leave to such repairs. A `link_taken` at the
sender names each job that loses a slot by that.

If an oversize piece costs another its slot, that is logged at the end of the line which the two have shared.

Lag at either end costs only the time that it takes. A turn is refused only if the line is taken, never for having been
asked late, and an answer counts for as long as its station does not count as silent. Its piece keeps its slot
meanwhile.

Messages other than job data are small, and do not come this way.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import count
from typing import NamedTuple

from overfly.dtn.hold_ups import log_hold_up
from overfly.ground.network import messages as msg
from overfly.ground.network.line_queue import Crossing, LineQueue, Queued
from overfly.ground.network.messages import TURN_S, LostCopy, Slot
from overfly.model.events.failures import LargeOutput, LinkTaken
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import DataBundle
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.messaging.vetting import AHEAD_S
from overfly.model.ports import Host
from overfly.model.timeouts import BEAT_WALL_S, POLL_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S

IDLE_WAIT_S = 0.5
"""How long a turn in idle time may wait for the receiver's line. One in a reserved slot may wait for `ON_TIME_S`."""
CATCH_UP_S = 2.0
"""A turn counts from when it was due if it is asked for no later than this, so that late timers do not add up."""
HOLD_S = 1.0
"""After a turn, the line inwards is kept this long from anything less urgent, since the next may be asked for late."""
ANSWER_S = 2.0
"""A peer that is this slow to answer is asked for no idle time. This and the two above are longer on a fast clock."""

_PUSHED_S = 3 * ON_TIME_S
"""An oversize piece is blamed for a slot that is lost no later than this after it has crossed."""
_BUSY_S = AHEAD_S / 2
"""A line is said to be busy for no longer than this, and is then asked again. A far later time is not believed."""
_ROUNDING_S = 1e-6


class _Overrun(NamedTuple):
    """An oversize output from `sender` that has kept a line past its slot."""

    output: Output
    sender: str
    until_s: float

    def has_pushed(self, due_s: float, now_s: float) -> bool:
        """Return whether it is to blame for what was due at `due_s`, and is found late at `now_s`."""
        return self.until_s > max(due_s, now_s - _PUSHED_S)


class _Taking(NamedTuple):
    """A spell in which pressing copies have had a line, and the latest of them."""

    lost: LostCopy
    since_s: float
    until_s: float

    def has_cost(self, slot: Slot) -> bool:
        return self.since_s < slot.end_s + ON_TIME_S and slot.start_s < self.until_s + _PUSHED_S


@dataclass(slots=True)
class _Turn:
    queued: Queued
    start_s: float
    duration_s: float
    frozen_s: float
    is_overdue: bool = False


class Backhaul:
    """Both directions of one station's line."""

    def __init__(self, host: Host, fleet: Fleet, tell: Callable[[str, msg.Message], None]) -> None:
        self._host, self._fleet, self._tell = host, fleet, tell
        self._boot_s, self._serial, self._frozen_s = host.now(), count(), host.frozen_s
        self.queue = LineQueue()
        self._turns: dict[str, _Turn] = {}
        self._out_s = self._in_s = host.now()
        """Until when the line is taken, outwards and inwards."""
        self._busy_until_s: dict[str, float] = {}
        """When each peer that has refused a turn, or not answered, may be asked for idle time again."""
        self._wake_s = math.inf
        self._wanted_s = -math.inf
        """Until when the line inwards is kept from copies of products, for data of a job that is under way."""
        self._coming: dict[str, tuple[Slot, float]] = {}
        """For each peer, the slot of the last piece that it began to send in one, and when that will have crossed."""
        self._answers: dict[str, msg.TurnAnswer] = {}
        """The latest answer to each peer. A request that comes twice gets it again, and takes no second turn."""
        self._overrun_out: _Overrun | None = None
        self._overrun_in: _Overrun | None = None
        """The latest oversize output that has kept the line past its slot, outwards and inwards."""
        self._pushed: set[str] = set()
        """The peers that have said, of the last turn in a slot, that it came behind an oversize piece."""
        self._period_s, self._kept_s = fleet.kept_line_time_s(fleet.policy.stations.repair_share)
        self._takings: dict[str, _Taking] = {}
        """The latest taking of this station's line outwards, and of each peer's line inwards."""
        self._taking_in: _Taking | None = None

    # Sending

    def carry(self, crossing: Crossing, slot: Slot | None = None) -> None:
        """Queue data, to cross in `slot` if it has one and can keep it, and otherwise in idle time."""
        duration_s, now_s = self._fleet.line_s(crossing.size_mb), self._host.now()
        ready_s = max(now_s, slot.start_s) if slot else now_s
        self.queue.add(Queued(crossing, slot, ready_s, duration_s, duration_s))
        self._advance()

    def hurry(self, crossing: Crossing, replaces: LostCopy | None = None) -> None:
        """Put a copy of a product ahead of all else that waits for idle time. If it `replaces` one, it is pressing.

        One that can wait only joins the data of the jobs that are under way.
        """
        if not crossing.is_under_way or crossing.replaces != replaces:
            if queued := next((queued for queued in self.queue if queued.crossing is crossing), None):
                self.queue.discard(queued)
            crossing.is_under_way, crossing.replaces = True, replaces
            if queued:
                self.queue.add(queued, first=not crossing.can_wait)
            self._advance()

    def awaits(self, turn_id: str, station: str) -> bool:
        """Return whether `station` has been asked for that turn, and has yet to answer."""
        return turn_id in self._turns and self._turns[turn_id].queued.crossing.peer == station

    def answered(self, answer: msg.TurnAnswer) -> DataBundle | None:
        """Take the answer to a turn. If it says that the receiver has the piece already, return that."""
        if (turn := self._turns.pop(answer.turn_id, None)) is None:
            return None
        queued = turn.queued
        if queued.slot:
            (self._pushed.add if answer.is_pushed else self._pushed.discard)(queued.crossing.peer)
        if answer.taken_for:
            self._note_taking(queued.crossing.peer, answer.taken_for, answer.until_s)
        if turn.is_overdue:
            self._busy_until_s.pop(queued.crossing.peer, None)
            self._host.at(self._host.now(), self._advance)
        if answer.verdict == "granted":
            if not queued.slot:
                self._out_s = max(self._out_s, answer.until_s)
            self._host.at(answer.until_s, partial(self._end_turn, turn))
            return None
        if self._out_s == turn.start_s + turn.duration_s:
            self._out_s = turn.start_s
        if answer.verdict == "busy":
            self._ask_again(turn, answer.until_s)
            return None
        self.queue.discard(queued)
        self._advance()
        return queued.crossing.bundle

    def _advance(self) -> None:
        """Ask for every turn that is due, and set a timer for the next."""
        host, now_s = self._host, self._host.now()
        if host.frozen_s > self._frozen_s:
            self._frozen_s, self._out_s = host.frozen_s, max(self._out_s, now_s)
        while self._out_s <= now_s and (queued := self._next(now_s)):
            start_s = max(self._out_s, queued.ready_s, now_s - self._catch_up_s())
            if not queued.crossing.is_wanted():
                self.queue.discard(queued)
            elif self._misses_slot(queued, start_s):
                self._lose_slot(queued)
            elif (lost := queued.crossing.replaces) and self._may_press(now_s):
                self._press(queued, start_s, lost)
            else:
                self._ask(queued, start_s)
        due_s = max(self._out_s, min(map(self._due_s, self.queue.contenders(now_s)), default=math.inf))
        if due_s < self._wake_s:
            self._wake_s = due_s
            host.at(due_s, partial(self._wake, due_s))

    def _wake(self, due_s: float) -> None:
        if due_s == self._wake_s:
            self._wake_s = math.inf
            self._advance()

    def _next(self, now_s: float) -> Queued | None:
        """Return what is to have the next turn: the piece whose slot ends first, or else what has waited longest."""
        due = [queued for queued in self.queue.contenders(now_s) if self._due_s(queued) <= now_s]
        if due and due[0].crossing.replaces and self._may_press(now_s):
            return due[0]
        slots = {queued.slot for queued in due if queued.slot}
        due.sort(key=lambda queued: queued.rank)
        return next((q for q in due if not any(slot.displaces(q.slot) for slot in slots)), None)

    def _due_s(self, queued: Queued) -> float:
        has_claim = queued.slot or queued.crossing.replaces
        return max(queued.ready_s, 0 if has_claim else self._busy_until_s.get(queued.crossing.peer, 0))

    def _may_press(self, now_s: float) -> bool:
        """Return whether a turn that begins now lies in the time that is kept for repairs."""
        return TURN_S <= self._period_end_s(now_s) - now_s <= self._kept_s

    def _period_end_s(self, now_s: float) -> float:
        return (now_s // self._period_s + 1) * self._period_s

    def _press(self, queued: Queued, start_s: float, lost: LostCopy) -> None:
        """Ask for a pressing copy's turn, and give up at once the slots that it costs."""
        self._ask(queued, start_s, lost)
        self._note_taking(self._host.name, lost, self._out_s)
        for other in list(self.queue.contenders(self._host.now())):
            if (
                other.ready_s < self._out_s
                and self._misses_slot(other, self._out_s)
                and other.crossing.is_wanted()
            ):
                self._lose_slot(other)

    def _note_taking(self, station: str, lost: LostCopy, until_s: float) -> None:
        now_s, last = self._host.now(), self._takings.get(station)
        since_s = last.since_s if last and now_s < last.until_s + _PUSHED_S else now_s
        self._takings[station] = _Taking(lost, since_s, until_s)

    def _misses_slot(self, queued: Queued, start_s: float) -> bool:
        """A piece whose time a pressing copy has taken may not begin after its slot, or it would take later ones."""
        if (slot := queued.slot) is None:
            return False
        late_s = start_s + queued.unasked_s - slot.end_s
        is_over = late_s > max(TURN_S, slot.end_s - slot.start_s)
        if is_over and self._may_press(slot.end_s - TURN_S) and self._taken_for(queued):
            return True
        return late_s > ON_TIME_S

    def _taken_for(self, queued: Queued) -> LostCopy | None:
        """Return the lost copy whose replacement has had either end of the line at about the time of a piece's slot."""
        takings = filter(None, map(self._takings.get, (self._host.name, queued.crossing.peer)))
        return next((it.lost for it in takings if queued.slot and it.has_cost(queued.slot)), None)

    def _lose_slot(self, queued: Queued) -> None:
        if (bundle := queued.crossing.bundle) and queued.slot:
            job, name, peer = bundle.piece.output.job, self._host.name, queued.crossing.peer
            if lost := self._taken_for(queued):
                self._host.log(LinkTaken(list(lost.sites), [job], lost.job, peer, queued.slot.start_s))
            if oversize := self._to_blame(queued):
                log_hold_up(self._host.log, LargeOutput, [name], [job], oversize)
            elif peer in self._pushed:
                self._tell(peer, msg.SlotLost(name, job, queued.slot.start_s))
        self.queue.take_slot_from(queued)

    def _to_blame(self, queued: Queued) -> Output | None:
        """Return the oversize output that keeps a piece from its slot: its own, or one that has run into that slot."""
        bundle, overrun = queued.crossing.bundle, self._overrun_out
        if bundle and bundle.piece.is_oversize:
            return bundle.piece.output
        is_pushed = overrun and overrun.has_pushed(queued.ready_s, self._host.now())
        return overrun.output if overrun and is_pushed else None

    def _ask(self, queued: Queued, start_s: float, replaces: LostCopy | None = None) -> None:
        host, crossing, turn_id = self._host, queued.crossing, f"{self._boot_s}/{next(self._serial)}"
        duration_s = min(queued.unasked_s, TURN_S)
        queued.unasked_s -= duration_s
        if queued.unasked_s <= _ROUNDING_S:
            self.queue.discard(queued)
        self._out_s = start_s + duration_s
        self._turns[turn_id] = _Turn(queued, start_s, duration_s, host.frozen_s)
        bundle = crossing.bundle
        if bundle and bundle.piece.is_oversize and queued.slot and self._out_s > queued.slot.end_s:
            self._overrun_out = _Overrun(bundle.piece.output, host.name, self._out_s)
        # A receiver that is to pass the piece on needs its route, even if it has the piece.
        piece = (
            (bundle.piece.output, bundle.piece.index)
            if bundle and not bundle.source_route.route[1:]
            else None
        )
        in_slot = self.queue.in_slot(queued.slot) if queued.slot else []
        same = (other for other in in_slot if other.crossing.peer == crossing.peer)
        later_s = sum(other.unasked_s for other in same)
        oversize = (
            self._to_blame(queued) if queued.slot and self._out_s + later_s > queued.slot.end_s else None
        )
        times = start_s, duration_s, queued.slot, later_s
        data = crossing.is_under_way, piece, oversize, replaces
        self._tell(crossing.peer, msg.AskTurn(host.name, turn_id, *times, *data))
        host.at(host.now() + self._answer_s(), partial(self._note_overdue, turn_id))

    def _note_overdue(self, turn_id: str) -> None:
        if turn := self._turns.get(turn_id):
            silent_s = self._host.now() + SILENT_WALL_S * self._host.speed
            turn.is_overdue = True
            self._busy_until_s[turn.queued.crossing.peer] = silent_s
            self._host.at(silent_s, partial(self._give_up, turn_id))
            if turn.queued.crossing.replaces:
                self.hurry(turn.queued.crossing)  # No job is to lose its slot for a peer that may be gone.

    def _give_up(self, turn_id: str) -> None:
        if turn := self._turns.pop(turn_id, None):
            self.queue.take_slot_from(turn.queued)
            self._ask_again(turn, self._host.now())

    def _ask_again(self, turn: _Turn, at_s: float) -> None:
        queued = turn.queued
        if queued.unasked_s <= _ROUNDING_S:
            self.queue.add(queued, first=True)
        queued.ready_s, queued.unasked_s = at_s, queued.unasked_s + turn.duration_s
        self._busy_until_s[queued.crossing.peer] = at_s
        self._advance()

    def _end_turn(self, turn: _Turn) -> None:
        queued, crossing = turn.queued, turn.queued.crossing
        if self._host.frozen_s > turn.frozen_s + self._catch_up_s():
            self._ask_again(turn, self._host.now())  # A station sends nothing while it is frozen.
            return
        queued.uncrossed_s -= turn.duration_s
        if queued.uncrossed_s <= _ROUNDING_S and crossing.is_wanted():
            crossing.send()
            if crossing.bundle:
                self._host.at(self._host.now() + self._answer_s(), partial(self._send_again, crossing))

    def _send_again(self, crossing: Crossing) -> None:
        """Queue a piece again unless it has been confirmed."""
        if crossing.is_wanted():
            self.carry(crossing)

    # Receiving

    def grant(self, asked: msg.AskTurn) -> msg.TurnAnswer:
        """Give another station a turn on this line inwards, if it is free soon enough."""
        if (answer := self._answers.get(asked.station)) and answer.turn_id == asked.turn_id:
            return answer
        earliest_s = max(asked.start_s, self._host.now() - self._catch_up_s())
        start_s = max(self._in_s, earliest_s)
        hold_s = max(HOLD_S, 1.5 * POLL_WALL_S * self._host.speed)
        taking = self._taking_in
        if taking and not asked.replaces and self._host.now() < taking.until_s:
            answer = msg.TurnAnswer(asked.turn_id, "busy", taking.until_s, taken_for=taking.lost)
            self._answers[asked.station] = answer
            return answer
        # Idle time may follow a slot at once, unless that has run over. So it cannot make a row of slots ever later.
        kept_s = [
            until_s + (hold_s if not asked.slot and until_s > slot.end_s + IDLE_WAIT_S else 0)
            for slot, until_s in self._coming.values()
            if slot.displaces(asked.slot) and not asked.replaces
        ]
        # As at the sender's end, a piece that runs over ends before the next slot's begins, or both might be late.
        is_pushed = False
        if asked.slot and (overrun := self._overrun_in) and overrun.sender != asked.station:
            is_pushed = overrun.has_pushed(asked.slot.start_s, self._host.now())
            is_earlier = self._coming[overrun.sender][0].end_s <= asked.slot.start_s
            kept_s += [overrun.until_s] if is_earlier else []
        free_s = max(start_s, *kept_s, -math.inf if asked.is_under_way else self._wanted_s + hold_s)
        if free_s > start_s + _ROUNDING_S or start_s > earliest_s + (
            ON_TIME_S if asked.slot or asked.replaces else IDLE_WAIT_S
        ):
            answer = msg.TurnAnswer(asked.turn_id, "busy", min(free_s, self._host.now() + _BUSY_S), is_pushed)
        else:
            self._in_s = start_s + asked.duration_s
            answer = msg.TurnAnswer(asked.turn_id, "granted", self._in_s, is_pushed)
            if asked.slot:
                self._coming[asked.station] = asked.slot, self._in_s + asked.later_s
            if asked.slot and asked.oversize:
                until_s = min(self._in_s + asked.later_s, asked.slot.end_s + ON_TIME_S)
                self._overrun_in = _Overrun(asked.oversize, asked.station, until_s)
        if asked.replaces:
            until_s = min(answer.until_s + hold_s, self._period_end_s(self._host.now()))
            self._taking_in = _Taking(asked.replaces, start_s, until_s)
        if asked.is_under_way:
            self._wanted_s = max(self._wanted_s, answer.until_s)
        self._answers[asked.station] = answer
        return answer

    def explain(self, lost: msg.SlotLost) -> None:
        """Log the cause of a lost slot, if it is another station's oversize piece. Only this end sees both."""
        host, overrun = self._host, self._overrun_in
        if overrun and overrun.has_pushed(lost.start_s, host.now()):
            log_hold_up(
                host.log, partial(LargeOutput, sender=overrun.sender), [host.name], [lost.job], overrun.output
            )

    def _catch_up_s(self) -> float:
        return max(CATCH_UP_S, SAMPLE_WALL_S * self._host.speed)

    def _answer_s(self) -> float:
        return max(ANSWER_S, BEAT_WALL_S * self._host.speed)
