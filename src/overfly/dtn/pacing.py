"""Rate limiting for one direction of one contact: which bundle is being sent, and when its last byte leaves.

The radios of both drivers use this, so real and simulated links behave alike. A bundle is handed over whole once it
has had its airtime.

- Control bundles and custody signals go first, at the full rate, and delay job data by their airtime.
- Data bundles go in the order of their reserved slots, and go early if the link is idle.
- A data bundle that has no slot, or has missed it, gets only idle time. If it would delay one that has a slot, it is
  preempted and starts again later.
- A *pressing* spare, which replaces a lost copy, is the first of those. If the idle time is too short for it, the
  jobs that are due last give up their last slots, and a `link_taken` names them with the fault that took the copy.
  No slot is given up for a spare that could not cross even so, and spares go last once the peer refuses one.
- A *starved* spare comes next. It can name no fault, so it takes only the slots of jobs that one has set back already.
- One that is only a little late keeps its slot, unless it would make another job's piece miss a contact of its route.
  That absorbs jitter. A piece that something has *held up* may not even make another job's late, since that one could
  lose a contact for it later, and nothing would name its job.
- Jitter can add up, or push a row of pieces, beyond what a contact's guard time absorbs, though no host has lagged
  enough to log that. So an `overrun` names the jobs that it may cost a contact: see `JitterWatch`.
- But if the contact is below its rate, or a piece is oversize, slots are too short. Bundles then keep the booked order
  however late they are, and one that is nearly across is not preempted.
- Of two data bundles in one slot, the one that was booked later has it. Ground control never books a slot twice, so it
  has withdrawn the earlier booking, and that piece was already on its way.
- A data bundle is dropped if the sender deletes its piece before the last byte has left.
- Previews get only time that none of these has booked or needs: see `preview_pacing.py`.
- Time for which the sender was frozen does not count as airtime: see `delay`.
"""

import math
from collections import deque
from collections.abc import Callable
from itertools import pairwise

from msgspec.structs import replace

from overfly.dtn.hold_ups import ContactWatch, JitterWatch
from overfly.dtn.slot_queue import Queued, SlotQueue, overlaps
from overfly.model.events.event import Log, ignore
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Hop
from overfly.model.messaging.bundles import Bundle, ControlBundle, CustodySignal, DataBundle

SLOT_GRACE_S = 20
"""How far past its slot's end a data bundle may finish and still keep the slot's priority. This absorbs jitter."""

_AHEAD = 2**62
_MOST_WEIGHED = 200
"""A longer queue is taken to have no time to spare, since finding out would cost each piece too much."""


def _turn(data_bundle: DataBundle) -> int:
    route = data_bundle.source_route
    if route.spare and data_bundle.is_refused and data_bundle.is_refused():
        return data_bundle.sequence + _AHEAD
    return data_bundle.sequence - _AHEAD * (route.takes_time + route.is_pressing)


class Pacer:
    def __init__(
        self,
        fleet: Fleet,
        node: str,
        contact: Contact,
        rate_factor: float = 1.0,
        log: Log = ignore,
        closes_s: Callable[[str, Hop], float] = lambda *_: math.inf,
        *,
        has_jitter: bool = False,
    ) -> None:
        """Pace at `rate_factor` times the contact's rate, and `log` the jobs that variation holds up.

        `closes_s` tells when the contact closes over which a node makes a later hop. A simulation does not
        have jitter, so there no host is blamed for a piece that is late.
        """
        self._hop_closes_s, self._hop_guard_s = closes_s, fleet.settings.hop_guard_s
        self._watch = ContactWatch(log, node, contact, is_slow=rate_factor < 1)
        self._jitter = JitterWatch(log, node, contact, fleet.settings.close_guard_s)
        self._has_jitter = has_jitter
        mbps = contact.out_mbps * rate_factor
        share = 1.0 if fleet.is_station(node) else fleet.settings.control_share
        self._control_bytes_per_s = mbps * 1e6 / 8
        self._data_mb_per_s = mbps * (1 - share) / 8
        self._closes_s = contact.end_s
        self._rate_factor = rate_factor
        self._untimed: float | None = rate_factor
        self._control: deque[tuple[float, ControlBundle | CustodySignal]] = deque()
        self._control_free_s = -math.inf
        self._waiting = SlotQueue()
        self._too_long: list[DataBundle] = []
        self._withdrawn: set[int] = set()
        """The sequence numbers of the data bundles whose slots have gone to later bookings, or that have given way."""
        self._on_air: Queued | None = None
        self._ends_s = math.inf
        self._woke_s = -math.inf
        self._may_have_taker = False
        self._close_guard_s = fleet.settings.close_guard_s

    def offer_control(self, bundle: ControlBundle | CustodySignal, size_bytes: int, now_s: float) -> None:
        airtime_s = size_bytes / self._control_bytes_per_s
        self._control_free_s = max(now_s, self._control_free_s) + airtime_s
        fits = self._control_free_s <= self._closes_s
        self._control.append((self._control_free_s if fits else math.inf, bundle))
        if self._rate_factor < 1 and isinstance(bundle, ControlBundle):
            lost_s = (self._control_free_s - now_s) * (1 - self._rate_factor)
            self._watch.control_ends(bundle, self._control_free_s, lost_s)
        if self._on_air is not None:
            self._ends_s += airtime_s
            if self._ends_s > self._closes_s:
                self._give_up(self._on_air[-1], self._on_air[2], self._ends_s)
                self._start_next(self._control_free_s)

    def lets_by(self, size_bytes: int, now_s: float, burst_s: float) -> bool:
        """Give a control bundle or a signal its airtime, and return True, if `take` would return it alone and at once.

        The first bundle of a contact must be offered, since it is `timed`.
        """
        free_s = max(now_s, self._control_free_s) + size_bytes / self._control_bytes_per_s
        is_plain = (
            not self._control and self._on_air is None and self._untimed is None and self._rate_factor >= 1
        )
        if is_plain and free_s <= min(now_s + burst_s, self._closes_s):
            self._control_free_s = free_s
            return True
        return False

    def offer_data_bundle(self, data_bundle: DataBundle, now_s: float) -> None:
        assert self._data_mb_per_s > 0, "job data never goes up from a station"
        self._watch.offered(data_bundle)
        if self._has_jitter and not self._is_held_up(data_bundle):
            soonest_s = now_s + self._airtime_s(data_bundle)
            if self._slot_s(data_bundle, soonest_s) < math.inf:
                self._jitter.offered(data_bundle, soonest_s)
        now_s = max(now_s, self._control_free_s)
        if (ends_s := now_s + self._airtime_s(data_bundle)) > self._closes_s:
            self._give_up(data_bundle, now_s, ends_s)
            return
        if self._slot_s(data_bundle, ends_s) < math.inf:
            self._withdraw_earlier_bookings(data_bundle)
        if data_bundle.source_route.takes_time:
            self._may_have_taker = True
        slot_s = self._slot_s(data_bundle, ends_s)
        self._waiting.add((slot_s, _turn(data_bundle), now_s, data_bundle))
        if self._on_air is None:
            self._start_next(now_s)
        else:
            if (ranked := self._giving_way(self._on_air, self._ends_s)) is not self._on_air:
                self._on_air, slot_s = ranked, self._waiting.entries[0][0]
            self._preempt(slot_s, now_s)

    def delay(self, frozen_s: float, now_s: float) -> None:
        """Postpone all unsent bundles by `frozen_s`, the time for which the sending node has just been paused.

        The data bundle being sent resumes, unless it has now missed its slot and one with a slot is waiting.
        """
        self._woke_s = now_s
        self._control_free_s += frozen_s
        later = ((leaves_s + frozen_s, bundle) for leaves_s, bundle in self._control)
        self._control = deque((s if s <= self._closes_s else math.inf, bundle) for s, bundle in later)
        if self._on_air is None:
            return
        now_s = max(now_s, self._control_free_s)
        self._ends_s += frozen_s
        _, sequence, offered_s, data_bundle = self._on_air
        self._on_air = self._slot_s(data_bundle, self._ends_s), sequence, offered_s, data_bundle
        self._waiting = SlotQueue(
            (self._slot_s(waiting, now_s + self._airtime_s(waiting)), _turn(waiting), now_s, waiting)
            for *_, waiting in self._waiting.entries
        )
        if self._ends_s > self._closes_s:
            self._give_up(data_bundle, offered_s, self._ends_s)
            self._start_next(now_s)
        elif self._waiting.entries:
            self._preempt(self._waiting.entries[0][0], now_s)

    def next_s(self) -> float:
        """Return the time at which `take` will next return a bundle, or infinity if the link is idle."""
        return min(self._ends_s, self._control[0][0]) if self._control else self._ends_s

    def take(self, now_s: float, burst_s: float = 0.0) -> list[Bundle]:
        """Remove and return the bundles that have been fully transmitted by `now_s`.

        Control bundles and signals may run `burst_s` ahead of their rate, for a driver whose timers are coarse.
        """
        done: list[Bundle] = []
        while self._control and self._control[0][0] <= now_s + burst_s:
            done.append(self._control.popleft()[1])
        while self._on_air is not None and self._ends_s <= now_s:
            if not (data_bundle := self._on_air[-1]).is_deleted:
                self._note_end(data_bundle, self._on_air[2], self._ends_s)
                done.append(self._as_it_crosses(data_bundle))
                if data_bundle.expect_signal and self._leaves_time_for_signal(now_s):
                    data_bundle.expect_signal()
            self._start_next(self._ends_s)
        return done

    def timed(self, crossed: list[Bundle]) -> float | None:
        """Return the share of its rate that the contact carries, if `crossed` are the first bundles that show it."""
        if not crossed:
            return None
        rate_share, self._untimed = self._untimed, None
        return rate_share

    def unsent(self) -> list[ControlBundle | DataBundle]:
        control_bundles = [bundle for _, bundle in self._control if isinstance(bundle, ControlBundle)]
        return [*control_bundles, *(data_bundle for *_, data_bundle in self._queued()), *self._too_long]

    def spare(self, now_s: float) -> tuple[float, float]:
        """Return when something else could have the link, and for how long, with every piece still within its slot.

        A piece that has no slot, or is on a link whose slots are too short, has no time to spare.
        """
        start_s = max(now_s, self._control_free_s)
        if self._on_air is None:
            return start_s, self._closes_s - start_s
        if self._watch.is_behind or self._ends_s <= start_s or len(self._waiting.entries) > _MOST_WEIGHED:
            return start_s, 0
        ends_s, spare_s = self._ends_s - self._airtime_s(self._on_air[-1]), self._closes_s - start_s
        for slot_s, *_, data_bundle in (self._on_air, *self._waiting.entries):
            if slot_s == math.inf:
                return start_s, 0
            ends_s += self._airtime_s(data_bundle)
            spare_s = min(spare_s, min(data_bundle.source_route.route[0].end_s, self._closes_s) - ends_s)
        return start_s, spare_s

    def lend(self, airtime_s: float) -> None:
        """Put job data off by airtime that it can `spare`. A negative time gives back what was not used."""
        self._ends_s += airtime_s

    @property
    def bytes_per_s(self) -> float:
        return self._control_bytes_per_s

    def _leaves_time_for_signal(self, sent_s: float) -> bool:
        """Return whether a piece is sure to be answered unless it is lost. With jitter, the peer may be merely slow."""
        return not self._has_jitter and sent_s <= self._closes_s - self._close_guard_s / 2

    def _is_held_up(self, data_bundle: DataBundle) -> bool:
        """Return whether a late piece would have a cause: one before this contact, its rate, or a pause."""
        route = data_bundle.source_route
        is_named = self._watch.has_named(data_bundle.piece.output.job)
        return route.is_held_up or is_named or self._woke_s > route.route[0].start_s

    def _as_it_crosses(self, data_bundle: DataBundle) -> DataBundle:
        """Return the data bundle that has just had its airtime, with word of whether it is now held up."""
        route = data_bundle.source_route
        is_held_up = self._ends_s > route.route[0].end_s and self._is_held_up(data_bundle)
        if is_held_up == route.is_held_up:
            return data_bundle
        return replace(data_bundle, source_route=replace(route, is_held_up=is_held_up))

    def _slot_s(self, data_bundle: DataBundle, ends_s: float) -> float:
        """Return the start of the bundle's reserved slot, which is its priority in the queue.

        Return infinity, the lowest priority, if the bundle is on a detour, if its slot has gone to a later booking, or
        if finishing at `ends_s` would miss its slot.
        """
        slot = data_bundle.source_route.route[0]
        is_booked = not data_bundle.source_route.detours and data_bundle.sequence not in self._withdrawn
        is_in_time = ends_s <= slot.end_s + SLOT_GRACE_S or self._watch.is_behind
        return slot.start_s if is_booked and is_in_time else math.inf

    def _withdraw_earlier_bookings(self, new: DataBundle) -> None:
        """Wherever the slot of `new` overlaps that of a queued bundle, take it from the one that was booked earlier."""
        route = new.source_route
        rivals = list(self._waiting.rivals_of(route))
        if self._on_air is not None and overlaps(self._on_air, route):
            rivals.append(self._on_air)
        for rival in rivals:
            if rival[-1].source_route.issued_s > route.issued_s:
                self._withdraw({new.sequence})
                continue
            self._withdraw({rival[1]})
            if rival is self._on_air:
                self._on_air = math.inf, *rival[1:]
            else:
                self._waiting.take_slot_from(rival)

    def _withdraw(self, sequences: set[int]) -> None:
        self._withdrawn |= sequences
        self._jitter.forget(sequences)

    def _queued(self) -> list[Queued]:
        return [*self._waiting.entries, self._on_air] if self._on_air else self._waiting.entries

    def _preempt(self, slot_s: float, now_s: float) -> None:
        """Requeue the data bundle being sent if it would delay a waiting bundle whose slot starts at `slot_s`."""
        if self._on_air is None or slot_s >= self._on_air[0]:
            return
        grace_s = SLOT_GRACE_S if self._watch.is_behind and self._on_air[0] < math.inf else 0
        if self._ends_s <= max(slot_s, now_s) + grace_s:
            return
        if self._on_air[-1].source_route.takes_time and self._yields_to_spares(
            self._waiting.entries[0], now_s
        ):
            self._waiting.take_slot_from(self._waiting.entries[0])
            self._preempt(self._waiting.entries[0][0], now_s)
        else:
            self._waiting.add(self._on_air)
            self._start_next(now_s)

    def _start_next(self, start_s: float) -> None:
        self._on_air, self._ends_s = None, math.inf
        while self._waiting.entries:
            queued = self._waiting.pop()
            *_, offered_s, data_bundle = queued
            if data_bundle.is_deleted:
                continue
            ends_s = max(start_s, offered_s) + self._airtime_s(data_bundle)
            if ends_s > self._closes_s:
                self._give_up(data_bundle, offered_s, ends_s)
            elif (turn := _turn(data_bundle)) > queued[1]:
                self._waiting.add((math.inf, turn, *queued[2:]))
            elif self._yields_to_spares(queued, start_s):
                self._waiting.add((math.inf, *queued[1:]))
            elif (ranked := self._giving_way(queued, ends_s)) is not queued:
                self._waiting.add(ranked)
            else:
                self._on_air, self._ends_s = queued, ends_s
                return

    def _yields_to_spares(self, queued: Queued, start_s: float) -> bool:
        """Withdraw a piece's slot, and return True, if that lets a spare cross which may take it."""
        slot_s, *_, booked = queued
        if slot_s == math.inf or not self._may_have_taker:
            return False
        left_s = self._closes_s - self._close_guard_s - start_s
        ranked = sorted(self._queued(), key=lambda q: (q is not self._on_air, q[1]))
        self._may_have_taker = any(q[-1].source_route.takes_time for q in (queued, *ranked))
        takers = [q for q in ranked if q[-1].takes_time_of(booked)]
        if not takers or any(q[-1].piece == booked.piece for q in takers):
            return False  # A piece that has a spare makes the second copy itself.
        needed_s, spares = self._airtime_s(booked), []
        for later in (q[-1] for q in self._waiting.entries if q[0] < math.inf and not q[-1].is_deleted):
            if not any(q[-1].takes_time_of(later) for q in takers):
                left_s -= self._airtime_s(later)
            elif later.piece.expires_s < booked.piece.expires_s:  # Its job is due sooner.
                needed_s += self._airtime_s(later)
        for taker in takers:
            if (airtime_s := self._airtime_s(taker[-1])) <= left_s or taker is self._on_air:
                spares.append(taker[-1])
                left_s -= airtime_s
        if not spares or needed_s <= left_s:
            return False
        self._withdraw({booked.sequence})
        if pressing := next((spare for spare in spares if spare.source_route.is_pressing), None):
            self._watch.gave_way(booked, pressing)
        return True

    def _giving_way(self, queued: Queued, ends_s: float) -> Queued:
        """Return `queued`, or the same without its slot if ending so late would harm another job's piece.

        Nothing would name that job, unless this contact is itself to blame.
        """
        slot_s, sequence, _, late = queued
        if slot_s == math.inf or ends_s <= late.source_route.route[0].end_s or self._watch.is_behind:
            return queued
        question = late.piece.output.job, self._airtime_s(late), self._is_held_up(late)
        first, ends_s = self._waiting.walk(question, slot_s, ends_s)
        for place in range(first, len(self._waiting.entries)):
            start_s, *_, other = self._waiting.entries[place]
            if ends_s <= start_s:
                break
            ends_s += self._airtime_s(other)
            is_pushed_out = self._misses_a_contact(other, ends_s) and not self._misses_a_contact(
                other, ends_s - self._airtime_s(late)
            )
            is_made_late = ends_s > other.source_route.route[0].end_s and not self._is_held_up(other)
            is_harmed = is_pushed_out or (is_made_late and self._is_held_up(late))
            if is_harmed and other.piece.output.job != late.piece.output.job:
                self._withdrawn.add(sequence)
                return math.inf, *queued[1:]
            self._waiting.passed(ends_s)
        return queued

    def _misses_a_contact(self, data_bundle: DataBundle, ends_s: float) -> bool:
        """Return whether a piece that is across at `ends_s` is too late for this contact, or for a later one."""
        if ends_s > self._closes_s:
            return True
        for before, hop in pairwise(data_bundle.source_route.route):
            if (start_s := ends_s + self._hop_guard_s) <= hop.start_s:
                break
            if (ends_s := start_s + hop.end_s - hop.start_s) > self._hop_closes_s(before.to, hop):
                return True
        return False

    def _give_up(self, data_bundle: DataBundle, offered_s: float, ends_s: float) -> None:
        """Set aside a data bundle that would be across only at `ends_s`, after the contact has closed."""
        self._too_long.append(data_bundle)
        self._note_end(data_bundle, offered_s, ends_s)

    def _note_end(self, data_bundle: DataBundle, offered_s: float, ends_s: float) -> None:
        self._watch.ends(data_bundle, offered_s, ends_s)
        if not (self._watch.is_behind or self._is_held_up(data_bundle)):
            self._jitter.ends(data_bundle, ends_s)

    def _airtime_s(self, data_bundle: DataBundle) -> float:
        return data_bundle.piece.size_mb / self._data_mb_per_s
