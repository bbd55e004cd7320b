"""The flight limits of a fleet, slew and power, as they bear on the ledger.

Both depend on what a satellite has done before, and a job's reservations leave the ledger when it ends. So the ledger
that counts has a `FlightLog`, which remembers that much of the past. Each request to a planner carries it as a
`FlightState`, and so the planners' replicas need no memory of their own. The next leader has it from the records, as a
`FlightMemory`, which is written whenever a plan leaves them, and every two minutes if there are batteries.
"""

import zlib
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from overfly.contacts.energy import HOUR_S, REFILL_BINS, depth_after, limits_of
from overfly.contacts.plan import ContactPlan
from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import FlightNote, FlightState, Reservations
from overfly.model.operations.overview import BatteryLevel
from overfly.orbits.kernel import Floats
from overfly.orbits.sky import Sky
from overfly.resources import timelines as tl
from overfly.resources.batteries import LOADS, Batteries
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S
from overfly.resources.turns import Turns


class FlightLimits:
    """Holds the reservations in one ledger to the time to turn and to the batteries."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan, ledger: Ledger, sky: Sky) -> None:
        self._fleet, self._ledger = fleet, ledger
        self.turns = Turns(fleet, sky, ledger) if fleet.longest_turn_s else None
        self.batteries = Batteries(fleet, contacts, ledger) if fleet.power else None
        self.memory_s = fleet.longest_turn_s + 2 * BIN_S if self.turns or self.batteries else 0
        """A repair keeps the reservations that ended this recently, since they still bear on what may follow."""

    def resume(self, state: FlightState | None, now_s: float) -> None:
        """Take up what the satellites have done so far. Without a `state`, that is only what the ledger still holds."""
        if self.turns:
            captures = np.frombuffer(state.captures if state else b"", np.int32)
            self.turns.released, self.turns.now_s = captures.reshape(-1, tl.COLUMNS).copy(), now_s
        if self.batteries and state:
            self.batteries.first_bin, self.batteries.depths_wh = (
                state.at_s // BIN_S,
                np.frombuffer(state.depths_wh),
            )
        elif self.batteries:
            self.batteries.first_bin = max(int(now_s) // BIN_S - REFILL_BINS, 0)
            self.batteries.depths_wh = np.zeros(len(self._fleet.satellites))

    def allow(self, change: Sequence[Reservations]) -> bool:
        """Return whether the reservations that are new in `change`, which must fit the ledger, keep the limits."""
        if not self.memory_s:
            return True
        ledger, new = self._ledger, list[tl.Row]()
        for reservations in change:
            old = ledger.unpack(ledger.held.get(reservations.owner, Reservations(reservations.owner)))
            new += set(_loads(ledger.exposures.not_held(ledger.unpack(reservations)))).difference(_loads(old))
        with ledger.supposing(change):
            return all(map(self._allows, new))

    def notes(self, rows: tl.Rows) -> dict[int, FlightNote]:
        """Return what to expect of each step in orbit among the trial reservations `rows`, by its position."""
        notes = {}
        for row in _loads(rows):
            node = self._ledger.resources.node.item(row.resource)
            if row.purpose != tl.PASS and node < len(self._fleet.satellites):
                turn_deg = self.turns.turn_deg(row) if self.turns and row.purpose == tl.CAPTURE else None
                power, battery_wh = self._fleet.capabilities[self._fleet.names[node]].power, None
                if self.batteries and power:
                    battery_wh = round(power.battery_wh - self.batteries.depth_wh(node, row.end_s), 1)
                notes[row.step] = FlightNote(turn_deg, battery_wh)
        return notes

    def _allows(self, row: tl.Row) -> bool:
        node = self._ledger.resources.node.item(row.resource)
        if self.turns and row.purpose == tl.CAPTURE and self.turns.in_the_way(row):
            return False
        is_station = node >= len(self._fleet.satellites)
        return not self.batteries or is_station or self.batteries.can_bear(node, row.start_s, row.end_s)


class FlightMemory(Extensible, frozen=True):
    """What a `FlightLog` knows that the plans under way do not tell."""

    resources: int
    """A checksum of the fleet's resources, by whose numbers the rest goes."""
    state: FlightState
    drains_wh: bytes
    """Each satellite's drain in the time bin that has begun, as an array."""


class FlightLog:
    """Follows each battery's depth, and remembers the latest captures, as jobs enter and leave a ledger.

    It takes every reservation to have been carried out, until a satellite reports its battery's charge.
    """

    def __init__(self, fleet: Fleet, contacts: ContactPlan, ledger: Ledger, now: Callable[[], float]) -> None:
        self.limits = FlightLimits(fleet, contacts, ledger, Sky(fleet, contacts.almanac))
        self._fleet, self._ledger, self._now = fleet, ledger, now
        self._pass_s = (fleet.pointing_s + contacts.longest_s) * any(contacts.bookable_antennas.values())
        self._captures = tl.to_array([])
        # Of the time before the log began, only the standing drain is known.
        self._bin = max(int(now()) // BIN_S - REFILL_BINS, 0)
        self._depths_wh = np.zeros(len(fleet.satellites))
        self._drains_wh = np.full((REFILL_BINS, len(fleet.satellites) * bool(fleet.power)), -np.inf)
        """Each satellite's drain in the latest bins, as a ring buffer."""
        self._first_bin = self._bin
        self._reported_s: dict[str, float] = {}
        self.unsure: set[str] = set()
        """The satellites whose batteries are taken to be lower than any plan has left them, until they report."""
        self._resources = zlib.crc32(repr((ledger.resources.ids, bool(fleet.power))).encode())

    def memory(self) -> FlightMemory | None:
        """Return what the next log must know, or None for a fleet without flight limits."""
        if (state := self.state()) is None:
            return None
        return FlightMemory(self._resources, state, self._drains_wh[self._bin % REFILL_BINS].tobytes())

    def recall(self, memory: FlightMemory | None, sites_boot_s: float = 0) -> None:
        """Go on from the `memory` of an earlier log, now that the ledger has all the plans that were under way then.

        A fleet that is past its first hours and has none may have spent anything, and is taken to have. If every
        site has restarted since, the first at `sites_boot_s`, the satellites' hosts may have too.
        """
        fleet, now = self._fleet, int(self._now()) // BIN_S
        self._bin, self._depths_wh = max(now - REFILL_BINS, 0), np.zeros(len(fleet.satellites))
        self._drains_wh[:] = -np.inf
        if memory is None or memory.resources != self._resources:
            if fleet.power and self._bin:
                self._bin = now
                self._depths_wh = np.array([limits_of(fleet, s.name).on_plan_wh for s in fleet.satellites])
                self.unsure = {satellite.name for satellite in fleet.satellites}
        elif memory.state.at_s // BIN_S >= self._bin:
            self._bin, self._depths_wh = (
                memory.state.at_s // BIN_S,
                np.frombuffer(memory.state.depths_wh).copy(),
            )
            self._drains_wh[self._bin % REFILL_BINS] = np.frombuffer(memory.drains_wh)
            self._captures = np.frombuffer(memory.state.captures, np.int32).reshape(-1, tl.COLUMNS)
            self.unsure = set(memory.state.unsure)
        self._first_bin, known_s = self._bin, memory.state.at_s if memory else 0
        if fleet.power and known_s < sites_boot_s and sites_boot_s > self._now() - 2 * REFILL_BINS * BIN_S:
            self._allow_for_old_gauges(sites_boot_s - known_s + BIN_S)

    def _allow_for_old_gauges(self, for_s: float) -> None:
        """Take each satellite to have worked flat out for this long, as one does whose gauge may be that old."""
        self._advance()
        for node, (satellite, most_wh) in enumerate(
            zip(self._fleet.satellites, self._flat_out_wh(for_s), strict=True)
        ):
            room_wh = limits_of(self._fleet, satellite.name).on_plan_wh - self._depths_wh[node]
            self._depths_wh[node] += max(min(most_wh, room_wh), 0)
            self.unsure.add(satellite.name)

    def _flat_out_wh(self, for_s: float | Floats) -> Floats:
        """Return what each satellite draws for work if it never rests, and then has a booked pass."""
        powers = (self._fleet.capabilities[satellite.name].power for satellite in self._fleet.satellites)
        work_w, downlink_w = np.array([(power.work_w, power.downlink_w) for power in powers if power]).T
        return np.asarray(work_w * for_s / HOUR_S + downlink_w * self._pass_s / HOUR_S)

    def state(self) -> FlightState | None:
        """Return what a planner must know of the past, or None for a fleet without flight limits."""
        if not self.limits.memory_s:
            return None
        self._advance()
        arrays = self._depths_wh.tobytes(), self._captures.tobytes()
        return FlightState(self._bin * BIN_S, *arrays, tuple(sorted(self.unsure)))

    def state_if_hosts_were_down(self, restarted: frozenset[str]) -> FlightState | None:
        """Return `state`, as if each satellite's host had been down from its last report until now.

        The satellite would then take itself to have worked flat out, and a job may be booked before it can say so.
        Those that are known to have `restarted` already do.
        """
        state, batteries, fleet = self.state(), self.limits.batteries, self._fleet
        if state is None or batteries is None:
            return state
        names = [satellite.name for satellite in fleet.satellites]
        silent_s = self._now() - np.array([self._reported_s.get(name, 0) for name in names])
        assumed_wh = self._depths_wh + self._flat_out_wh(silent_s + BIN_S)
        depths_wh = np.maximum(self._depths_wh, np.minimum(assumed_wh, batteries.worst_depths_wh(self._bin)))
        return replace(
            state, depths_wh=depths_wh.tobytes(), depths_without_slack_wh=state.depths_wh, restarted=restarted
        )

    def catch_up(self) -> None:
        """Bring `limits` up to the present."""
        self.limits.resume(self.state(), self._now())

    def allows(self, change: Sequence[Reservations]) -> bool:
        self.catch_up()
        with self._ledger.covering(self._now(), self._now()):
            return self.limits.allow(change)

    def before(self, change: Sequence[Reservations]) -> None:
        """Remember what `change` is about to take out of the ledger, as far as it has begun."""
        if not self.limits.memory_s:
            return
        self._advance()
        for old in filter(None, (self._ledger.held.get(new.owner) for new in change)):
            rows = self._ledger.unpack(old)
            begun = rows[(rows[:, tl.PURPOSE] == tl.CAPTURE) & (rows[:, tl.START] <= self._now())]
            self._captures = np.concatenate((self._captures, begun))

    def report(self, satellite: str, at_s: float, charge_wh: float) -> bool:
        """Take a satellite's word for the least charge that it had when the time bin of `at_s` began.

        Return whether that is lower than was thought, by more than the margin that no plan books.
        """
        self._advance()
        since, node = min(int(at_s) // BIN_S, self._bin), self._fleet.index[satellite]
        power = self._fleet.capabilities[satellite].power
        is_followed = since >= max(self._first_bin, self._bin - REFILL_BINS + 1)
        if not (power and is_followed and at_s > self._reported_s.get(satellite, -1)):
            return False
        self.unsure.discard(satellite)
        self._reported_s[satellite], before_wh = at_s, self._depths_wh.item(node)
        drain_wh = self._drains_wh[np.arange(since, self._bin) % REFILL_BINS, node]
        self._depths_wh[node] = depth_after(drain_wh, power.battery_wh - charge_wh)
        limits = limits_of(self._fleet, satellite)
        return bool(self._depths_wh[node] - before_wh > limits.on_plan_wh - limits.booked_wh)

    def levels(self) -> tuple[BatteryLevel, ...]:
        """Return the level of each satellite's battery, the lowest first."""
        self._advance()
        levels = []
        for name, depth_wh in zip(self._fleet.names, self._depths_wh.tolist(), strict=False):
            if power := self._fleet.capabilities[name].power:
                share = max(1 - depth_wh / (power.battery_wh - power.reserve_wh), 0)
                charge_wh = max(power.battery_wh - depth_wh, power.reserve_wh)
                levels.append(BatteryLevel(name, round(charge_wh, 1), round(share, 3)))
        return tuple(sorted(levels, key=lambda level: level.share))

    def _advance(self) -> None:
        now_s = self._now()
        self._captures = self._captures[self._captures[:, tl.END] + self.limits.memory_s > now_s]
        while batteries := self.limits.batteries:
            drains_wh = self._drains_wh[self._bin % REFILL_BINS]
            np.maximum(drains_wh, batteries.drains_wh(self._bin), out=drains_wh)
            if self._bin >= now_s // BIN_S:
                break
            self._depths_wh, self._bin = np.maximum(self._depths_wh + drains_wh, 0), self._bin + 1
            self._drains_wh[self._bin % REFILL_BINS] = -np.inf


def _loads(rows: tl.Rows) -> list[tl.Row]:
    return tl.from_array(rows[np.isin(rows[:, tl.PURPOSE], LOADS)])
