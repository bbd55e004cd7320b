"""The satellite's own books of its battery, by the rule in `contacts/energy.py`.

The bus and the standing contacts are paid for whatever happens. Everything else asks first: a capture, a processing
step and a booked pass. A task is granted its expected time and a little more. If it runs longer, or the satellite is
frozen meanwhile, it must ask again, and is given up if the battery cannot bear that.

Every load goes into the battery's gauge before it draws anything. So a restart changes nothing in these books, and
what ground control booked without knowing of it still fits. If the gauge may be old, the satellite assumes that it
has done all that it had been commanded, and worked flat out from when it could have had another command. If it is
lost, it assumes the lowest charge that these rules allow. In a cluster, a command brings back its own last report,
which is as good as a gauge of that age. Until the battery is full again, a task that it refuses or cuts short is logged
with that cause. `supply.py` has the rules for work outside its slot.
"""

import dataclasses
import math
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from msgspec.structs import replace

from overfly.contacts.energy import (
    BIN_S,
    HOUR_S,
    REFILL_BINS,
    StandingDrain,
    add_load,
    can_bear,
    depth_after,
    limits_of,
)
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import BookedPass, Task
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.ports import GaugeReading, SatelliteHost
from overfly.orbits.kernel import Floats
from overfly.orbits.lru import LruCache

_CHUNK_BINS = 128
_GRACE_BINS = REFILL_BINS // 2
"""Work that is on plan may put off the battery's refill by this much more than the planner or any other work may.

That is over an orbit, so it still runs after work of which the planner did not know.
"""
_FULL_BINS = REFILL_BINS + _GRACE_BINS + 2
"""The battery is full at some time in any span of this many bins."""
GRANT_S = 15
"""A task is granted this much more than its expected time, and then this much at a time."""
LEAST_GRANT_S = 4
"""A task in its slot starts with only this much more, if the battery cannot bear the usual grant."""
_UNBOOKED_SHARE = 1 - (LEAST_GRANT_S + 1) / BIN_S
"""Work outside its slot may take this share of the margin that no plan books. The rest is for that grant."""
_RECORD_S = BIN_S / 2
"""The gauge is written at least this often, so that a restart of the host leaves less than that margin in doubt."""


@dataclasses.dataclass(eq=False)
class Load:
    """Something that draws on the battery for a span of time."""

    start_s: float
    end_s: float
    watts: float
    is_open: bool = False
    """Whether its end may still change, as that of a task under way does."""
    is_booked: bool = True
    """Whether ground control has it in its ledger for this time."""
    slot_s: tuple[float, float] = (-math.inf, math.inf)
    """The span in which ground control allows for it."""
    shared_s: frozenset[tuple[float, float]] = frozenset()
    """The slots of its job's other steps here. The processor runs one at a time, so it may draw in their place."""

    def within_slots(self) -> Iterator["Load"]:
        """Yield the parts of the load for which ground control allows."""
        from_s = self.start_s
        for slot_start_s, slot_end_s in sorted((self.slot_s, *self.shared_s)):
            start_s, end_s = max(slot_start_s, from_s), min(slot_end_s, self.end_s)
            if start_s < end_s:
                yield Load(start_s, end_s, self.watts)
                from_s = end_s


class Battery:
    """Knows the least charge that the battery has, and whether it can bear one more load."""

    def __init__(self, host: SatelliteHost, fleet: Fleet, contacts: ContactPlan) -> None:
        node, power = fleet.index[host.name], fleet.capabilities[host.name].power
        assert power is not None
        self._host, self._contacts, self._standing = (
            host,
            contacts,
            StandingDrain(fleet, range(node, node + 1), host.true_orbits),
        )
        self._power, self._limits = power, limits_of(fleet, host.name)
        self._margin_wh = _UNBOOKED_SHARE * (self._limits.on_plan_wh - self._limits.booked_wh)
        self._chunks: LruCache[tuple[int, int], Floats] = LruCache(8)
        now_s = host.now()
        pass_s = (fleet.pointing_s + contacts.longest_s) * any(contacts.bookable_antennas.values())
        reading = host.gauge.read()
        self._unsure_s = now_s if reading is None or reading.may_be_old else reading.unsure_s
        if reading is None:
            reading = self._worst_reading(pass_s)
        elif reading.may_be_old:
            reading = self._brought_up_to_date(reading, pass_s)
        since_s = now_s - _FULL_BINS * BIN_S
        if max((reading.at_s, *(end_s for _, end_s, _, _ in reading.loads))) < since_s:
            # The battery has been full since then, and so there is no need to follow it from further back.
            reading, self._unsure_s = GaugeReading(since_s, 0, ()), None
        self._loads = [
            Load(start_s, min(end_s, now_s) if is_open else end_s, watts)
            for start_s, end_s, watts, is_open in reading.loads
        ]
        self._bin = int(reading.at_s // BIN_S)
        self._depth_wh = reading.depth_wh
        """How far below full the battery is when the bin `_bin` begins, at most."""
        self._booked_wh = reading.depth_wh - reading.unbooked_wh
        """The same, but without what was drawn outside the slots."""
        self._boot_s, self._first_bin = now_s, self._bin
        self._drained_wh = self._from_full_wh = 0.0
        """The drain from `_first_bin` to `_bin`, and the depth to which that would have taken a full battery."""
        self.is_idle: Callable[[], bool] = lambda: False
        """Tells whether the satellite has no job, and no data of any."""
        self.waiting_tasks: Callable[[], Iterable[Task]] = tuple
        self._hail: tuple[Contact, Load] | None = None
        self._keep_recording()

    def charge_wh(self) -> float:
        """Return the least charge when the present time bin began, less what ground control cannot know to be due."""
        now = int(self._host.now() // BIN_S)
        self._settle()
        unbooked = (load for load in self._loads if not load.is_booked)
        due_wh = sum(max(k.end_s - max(k.start_s, now * BIN_S), 0) * k.watts for k in unbooked) / HOUR_S
        return self._power.battery_wh - depth_after(self._drain_wh(now, self._loads), self._depth_wh) - due_wh

    def recall(self, at_s: float, charge_wh: float) -> None:
        """Assume no worse than having worked flat out from a report of `charge_wh` until this start.

        Ground control keeps that much slack. The report is this satellite's own, so nothing rests on the records.
        """
        first = int(at_s // BIN_S)
        is_of_use = self._first_bin - _FULL_BINS < first <= self._first_bin and at_s < self._boot_s
        if not (self._unsure_s and is_of_use):
            return
        drain_wh = self._standing_wh(first, self._first_bin) + self._power.work_w * BIN_S / HOUR_S
        depth_wh = depth_after(drain_wh, self._power.battery_wh - charge_wh)
        depth_wh += self._power.work_w * (self._boot_s - self._first_bin * BIN_S) / HOUR_S
        self._depth_wh = min(self._depth_wh, max(depth_wh + self._drained_wh, self._from_full_wh))
        self._booked_wh = min(self._booked_wh, self._depth_wh)
        self._record()

    def doubt(self) -> str:
        """Return in words why the charge is only assumed, or nothing if it is known.

        A first start looks the same as a lost gauge.
        """
        if not self._unsure_s:
            return ""
        return (
            f"its host restarted or lost its gauge at {self._unsure_s:.0f} s, or first started then, "
            "and it has had to assume the worst of its charge since"
        )

    def load_of(self, task: Task, start_s: float, end_s: float) -> Load:
        watts = self._power.capture_w if task.target else self._power.compute_w
        # A task that starts a little late may end as late, but has no more time for that.
        late_s = min(max(start_s - task.start_s, 0), GRANT_S)
        return Load(start_s, end_s, watts, slot_s=(task.start_s + late_s, task.end_s + late_s))

    def fits_the_margin(self, load: Load) -> bool:
        """Return whether, throughout `load`, all that was drawn outside slots would leave any plan its energy."""
        self._settle()
        until, loads = int(load.end_s // BIN_S) + 1, [*self._loads, load]
        depths_wh = _depths_wh(self._drain_wh(until, loads), self._depth_wh)
        booked_wh = _depths_wh(self._drain_wh(until, _within_slots(loads)), self._booked_wh)
        first = max(int(load.start_s // BIN_S) - self._bin, 0)
        unbooked_wh = (depths_wh - booked_wh)[first:].max()
        return bool(unbooked_wh <= self._margin_wh or unbooked_wh <= self._widest_margin_wh(self._host.now()))

    def _widest_margin_wh(self, since_s: float) -> float:
        """Return the most that has been allowed outside slots at any time from `since_s` until now."""
        first, last = (int(time_s // BIN_S) // _CHUNK_BINS for time_s in (since_s, self._host.now()))
        return max(self._margin_wh, *map(self._out_of_reach_wh, range(first, last + 1)))

    def _out_of_reach_wh(self, chunk: int) -> float:
        """Return how much of the battery no plan can need during this chunk of bins, however much it books.

        A plan takes no more than an idle satellite could refill in time. What is drawn besides must fit below that, and
        be refilled within the grace that work on plan has. Half is left as slack, since the standing drain changes.
        """
        sums_wh = np.cumsum(self._standing_wh(chunk * _CHUNK_BINS, chunk * _CHUNK_BINS + _FULL_BINS))
        deepest_wh = (np.maximum.accumulate(sums_wh) - sums_wh).max()
        spans_wh = np.lib.stride_tricks.sliding_window_view(sums_wh, _GRACE_BINS)
        refilled_wh = (spans_wh[:, 0] - spans_wh.min(axis=1)).min()
        return float(min(self._limits.booked_wh - deepest_wh, refilled_wh) / 2)

    def can_bear(self, load: Load, booked: Iterable[Load] | None = None) -> bool:
        """Return whether the battery can bear `load`. For one that is off plan, give the loads that are `booked`."""
        self._settle()
        first, last = int(load.start_s // BIN_S), int(load.end_s // BIN_S)
        drain_wh = self._drain_wh(last + REFILL_BINS + _GRACE_BINS, (*self._loads, load, *(booked or ())))
        limit_wh = self._limits.on_plan_wh if booked is None else self._limits.off_plan_wh
        first, last = first - self._bin, last - self._bin
        since = first + _GRACE_BINS if booked is None else first
        return can_bear(drain_wh, self._depth_wh, first, last, float(limit_wh), since)

    def take(self, load: Load) -> None:
        self._loads.append(load)
        self._record()

    def close(self, load: Load, end_s: float) -> None:
        load.end_s, load.is_open = end_s, False
        self._record()

    def extend(self, load: Load, until_s: float) -> bool:
        """Let a load that is under way last until `until_s`, if the battery can bear that. Return whether it can."""
        if until_s > load.end_s and not self.can_bear(Load(load.end_s, until_s, load.watts)):
            return False
        load.end_s = until_s
        self._record()
        return True

    def take_pass(self, booked: BookedPass) -> bool:
        """Pay for a booked pass if the battery can bear it, and return whether it can."""
        load = Load(booked.start_s, booked.end_s, self._power.downlink_w)
        if is_borne := self.can_bear(load):
            self.take(load)
        return is_borne

    def take_hail(self, hail: Contact) -> None:
        """Pay for a hail. Ground control has allowed for its pass, but this satellite's contact plan lacks it."""
        self._hail = hail, Load(hail.start_s, hail.end_s, self._power.downlink_w)
        self.take(self._hail[1])

    def follow_almanac(self) -> None:
        """Pay no more for a hail once its pass is in the standing drain."""
        if self._hail:
            hail, load = self._hail
            if self._contacts.around(self._host.name, hail.peer, hail.start_s, hail.end_s):
                self._hail = None
                self.close(load, min(load.end_s, max(load.start_s, self._bin * BIN_S)))

    def save(self, contact: Contact, then: Callable[[], None]) -> None:
        """Credit the energy of a cancelled crosslink once its time is over, and call `then`.

        A satellite that restarts forgets the cancellation and points after all, so until then nothing is sure.
        """
        load = Load(contact.start_s, contact.start_s, -self._power.crosslink_w, is_open=True)
        self.take(load)

        def credit() -> None:
            self.close(load, contact.end_s)
            then()

        self._host.at(contact.end_s, credit)

    def _record(self) -> None:
        loads = tuple((float(k.start_s), float(k.end_s), float(k.watts), k.is_open) for k in self._loads)
        outside_wh = sum(map(_energy_wh, self._loads)) - sum(map(_energy_wh, _within_slots(self._loads)))
        unbooked_wh, last = self._depth_wh - self._booked_wh + outside_wh, self._host.gauge.read()
        books = self._bin * BIN_S, float(self._depth_wh), loads, float(unbooked_wh), float(self._host.now())
        pointing = last.pointing if last else None
        reading = GaugeReading(*books, self.is_idle(), self._commanded(), pointing, unsure_s=self._unsure_s)
        self._host.gauge.record(reading)

    def _commanded(self) -> tuple[tuple[float, float, float], ...]:
        """Return the slots in which the tasks that wait or run may still draw, as far ahead as a reading is of use."""
        now_s = self._host.now()
        waiting = {task.use: task for task in self.waiting_tasks()}
        loads = [self.load_of(task, task.start_s, task.end_s) for task in waiting.values()]
        loads += (load for load in self._loads if load.is_open and load.watts > 0)
        spans = [(*k.slot_s, k.watts) for k in loads]
        spans += sorted({(*span, k.watts) for k in loads for span in k.shared_s}.difference(spans))
        slots = ((max(start_s, now_s), end_s + GRANT_S, watts) for start_s, end_s, watts in spans)
        until_s = now_s + _FULL_BINS * BIN_S
        return tuple((float(a), float(b), float(watts)) for a, b, watts in slots if a < min(b, until_s))

    def _keep_recording(self) -> None:
        self._settle()
        self._record()
        self._host.at(self._host.now() + _RECORD_S, self._keep_recording)

    def _brought_up_to_date(self, old: GaugeReading, pass_s: float) -> GaugeReading:
        """Return the worst that the gauge could read now, if it once read `old`. See `_worst_reading` for `pass_s`."""
        now_s, worst = self._host.now(), self._worst_reading(pass_s)
        if old.written_s is None or not now_s - _FULL_BINS * BIN_S < old.written_s <= now_s:
            return worst
        contacts = self._contacts.of(self._host.name, old.written_s - ON_TIME_S, now_s)
        heard_s = max(old.written_s, min((contact.start_s for contact in contacts), default=math.inf))
        readings = [self._flat_out_from(old, heard_s if old.is_idle else old.written_s, pass_s), worst]
        # A satellite that has data of a job may point for a booked pass, and be given other commands in it.
        if old.commanded is not None and not pass_s:
            slots = [
                Load(start_s, min(end_s, heard_s, now_s), watts) for start_s, end_s, watts in old.commanded
            ]
            commanded = self._flat_out_from(old, heard_s, 0, slots)
            readings.append(self._with_the_margin_spent(commanded, self._widest_margin_wh(old.written_s)))
        return min(readings, key=lambda reading: reading.depth_wh)

    def _flat_out_from(
        self, old: GaugeReading, from_s: float, pass_s: float, before: Iterable[Load] = ()
    ) -> GaugeReading:
        """Return what follows from `old` if the loads `before` have drawn, and from `from_s` on all that there are."""
        now_s, power = self._host.now(), self._power
        loads = [
            Load(start_s, min(end_s, old.written_s or 0) if is_open else end_s, watts)
            for start_s, end_s, watts, is_open in old.loads
        ]
        loads += (load for load in before if load.start_s < load.end_s)
        watts = power.capture_w + power.compute_w + power.downlink_w * bool(pass_s)
        since = Load(min(from_s, now_s), now_s, watts)
        loads += [since, Load(now_s, now_s + pass_s, power.downlink_w)] if from_s <= now_s else []
        first, now = int(old.at_s // BIN_S), int(now_s // BIN_S)
        drain_wh = self._standing_wh(first, now)
        for load in loads:
            add_load(drain_wh, first, float(load.start_s), float(load.end_s), float(load.watts))
        spans = tuple((load.start_s, load.end_s, load.watts, False) for load in loads)
        depth_wh = depth_after(drain_wh, old.depth_wh)
        return GaugeReading(now * BIN_S, depth_wh, spans, old.unbooked_wh + _energy_wh(since))

    def _with_the_margin_spent(self, reading: GaugeReading, margin_wh: float) -> GaugeReading:
        """Return `reading` with all that may be drawn outside slots, which the Sun cannot make up for in this bin."""
        now = int(reading.at_s // BIN_S)
        depth_wh = max(reading.depth_wh, -self._standing_wh(now, now + 1).item()) + margin_wh
        return replace(reading, depth_wh=depth_wh, unbooked_wh=reading.unbooked_wh + margin_wh)

    def _worst_reading(self, pass_s: float) -> GaugeReading:
        """Return the worst that a gauge could read now, if a booked pass may last for another `pass_s`.

        The battery has always had enough for the standing drain, it will be full again soon, and it was at the epoch.
        """
        now_s = self._host.now()
        now = int(now_s // BIN_S)
        sums_wh = np.cumsum(self._standing_wh(now, now + _FULL_BINS))
        deepest_wh = min(self._limits.on_plan_wh - max(sums_wh.max(), 0), -sums_wh.min())
        since, power = max(now - REFILL_BINS, 0), self._power
        work_wh = power.work_w * BIN_S / HOUR_S
        start_wh = float(self._limits.on_plan_wh if since else 0)
        flat_out_wh = depth_after(self._standing_wh(since, now) + work_wh, start_wh)
        loads = ((now_s, now_s + pass_s, power.downlink_w, False),) if now else ()
        return GaugeReading(now_s, float(max(min(deepest_wh, flat_out_wh), 0)), loads)

    def _settle(self) -> None:
        """Close the books up to the present bin, or to the first in which a load may still change."""
        open_s = (load.end_s for load in self._loads if load.is_open)
        until = int(min(self._host.now(), math.inf, *open_s) // BIN_S)
        if until > self._bin:
            self._booked_wh = self._booked_after_wh(until, self._loads)
            drain_wh = self._drain_wh(until, self._loads)
            self._depth_wh, self._bin = depth_after(drain_wh, self._depth_wh), until
            self._drained_wh += float(drain_wh.sum())
            self._from_full_wh = depth_after(drain_wh, self._from_full_wh)
            self._loads = [load for load in self._loads if load.is_open or load.end_s > until * BIN_S]
            if self._unsure_s and self._unsure_s < until * BIN_S and not self._depth_wh:
                self._unsure_s = None

    def _booked_after_wh(self, until: int, loads: Iterable[Load]) -> float:
        return depth_after(self._drain_wh(until, _within_slots(loads)), self._booked_wh)

    def _drain_wh(self, until: int, loads: Iterable[Load]) -> Floats:
        drain_wh = self._standing_wh(self._bin, until)
        for load in loads:
            add_load(drain_wh, self._bin, float(load.start_s), float(load.end_s), float(load.watts))
        return drain_wh

    def _standing_wh(self, first: int, until: int) -> Floats:
        chunks = range(first // _CHUNK_BINS, until // _CHUNK_BINS + 1)
        digest = self._contacts.almanac.digest
        drain_wh = np.concatenate([self._chunks.get((chunk, digest), self._chunk) for chunk in chunks])
        return drain_wh[first % _CHUNK_BINS :][: until - first]

    def _chunk(self, key: tuple[int, int]) -> Floats:
        chunk, _ = key
        tables = self._contacts.blocks(chunk * _CHUNK_BINS * BIN_S, (chunk + 1) * _CHUNK_BINS * BIN_S)
        return np.asarray(self._standing.with_contacts(tables, chunk * _CHUNK_BINS, _CHUNK_BINS)[0][0])


def _depths_wh(drain_wh: Floats, depth_wh: float) -> Floats:
    """Return the depth at the end of each bin, if it is `depth_wh` when the first begins."""
    sums_wh = depth_wh + np.cumsum(drain_wh)
    return np.asarray(sums_wh - np.minimum(np.minimum.accumulate(sums_wh), 0))


def _within_slots(loads: Iterable[Load]) -> Iterator[Load]:
    return (part for load in loads for part in load.within_slots())


def _energy_wh(load: Load) -> float:
    return max(load.end_s - load.start_s, 0) * load.watts / HOUR_S
