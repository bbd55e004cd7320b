"""The battery's books, which the contact plan, the planner and the satellites all keep in the same way.

- Time goes in bins. A bin's *drain* is the energy that the loads take in it, less what the array gives. A bin that is
  in the Earth's shadow at either end gets nothing from the array.
- A battery's *depth* is how far it is below full. It follows the drain, and is never negative.
- The *standing* drain is that of the bus and of the standing contacts. It follows from the fleet file alone.
- A battery *can bear* a load if, from the load's start, the depth stays within a limit until the battery is full again,
  and it never has to wait `REFILL_BINS` for that. A full battery has forgotten the load. So if every load is
  taken on by this rule, no look further ahead is needed.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.table import ContactTable
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Fleet, Power
from overfly.orbits.earth import days_since_j2000
from overfly.orbits.ephemeris import Propagator
from overfly.orbits.kernel import Floats, kernel
from overfly.orbits.shadow import in_shadow

BIN_S = 64
"""The length of a time bin in seconds. The ledger has the same bins, and keeps a bit for each of their seconds."""
REFILL_BINS = 4 * 3600 // BIN_S
"""A battery must be full again within this many bins, which is two and a half low orbits."""
HOUR_S = 3600

_CLOCK_S = 10
"""A load may last this much longer than the books say, since clocks differ and hosts lag."""


class Limits(NamedTuple):
    """The greatest depths that a battery may be taken to, in Wh. Each leaves a margin to the one before."""

    on_plan_wh: float
    """A satellite starts nothing that would take it deeper."""
    off_plan_wh: float
    """The same for work that has lost its slot, which must leave the rest to the work that keeps its own."""
    booked_wh: float
    """The planner books nothing that would take it deeper, so that work fits although it starts a little late."""


def limits_of(fleet: Fleet, satellite: str) -> Limits:
    node = fleet.capabilities[satellite]
    power = node.power
    assert power is not None
    peak_w = power.bus_w + node.terminals * power.crosslink_w + power.work_w
    # The depth is known only at the ends of bins. Between them it can swing if the array does not cover every load.
    swing_wh = min(max(peak_w - power.array_w, 0), peak_w / 4) * BIN_S / HOUR_S
    on_plan_wh = power.battery_wh - power.reserve_wh - 2 * swing_wh - peak_w * _CLOCK_S / HOUR_S
    margin_wh = power.work_w * BIN_S / HOUR_S
    return Limits(on_plan_wh, on_plan_wh - margin_wh / 2, on_plan_wh - margin_wh)


class StandingDrain:
    """Works out the standing drain of a run of consecutive satellites."""

    def __init__(self, fleet: Fleet, satellites: range, almanac: Almanac | None = None) -> None:
        self._fleet, self._satellites = fleet, satellites
        self._orbits = Propagator(fleet, fleet.satellites[satellites.start : satellites.stop], almanac)
        powers = [fleet.capabilities[fleet.names[satellite]].power for satellite in satellites]
        self.watts = Watts(*np.array([Watts.of(power) for power in powers]).T.copy())

    def without_contacts(self, first_bin: int, bins: int) -> Floats:
        """Return the drain of the bus and the array in Wh, indexed by satellite and bin."""
        times_s = np.arange(first_bin, first_bin + bins + 1, dtype=np.float64) * BIN_S
        days = days_since_j2000(self._fleet.epoch) + times_s / 86400
        is_dark = in_shadow(self._orbits.positions_km(times_s), days)
        watts = self.watts.bus - self.watts.array * ~(is_dark[1:] | is_dark[:-1])
        return np.ascontiguousarray(watts.T * (BIN_S / HOUR_S))

    def with_contacts(
        self, tables: Iterable[ContactTable], first_bin: int, bins: int
    ) -> tuple[Floats, NDArray[np.uint64]]:
        """Return the standing drain in Wh with the contacts in `tables`, and a bit for each second of a pass.

        Both are indexed by satellite and bin.
        """
        drain_wh = self.without_contacts(first_bin, bins)
        passing = np.zeros(drain_wh.shape, np.uint64)
        for table in tables:
            ground = len(self._fleet.satellites)
            _add_contacts(table, self._satellites.start, ground, self.watts, first_bin, drain_wh, passing)
        return drain_wh, passing


class Watts(NamedTuple):
    """The figures of `Power`, with an entry for each satellite."""

    array: Floats
    bus: Floats
    capture: Floats
    compute: Floats
    crosslink: Floats
    downlink: Floats

    @classmethod
    def of(cls, power: Power | None) -> list[float]:
        return [getattr(power, f"{load}_w", 0.0) for load in cls._fields]


def warm_up() -> None:
    """Compile or load the functions that satellites call. Call it before forking, to share them."""
    add_load(drain_wh := np.zeros(1), 0, 0.0, 0.0, 0.0)
    can_bear(drain_wh, depth_after(drain_wh, 0.0), 0, 0, 0.0, 0)


@kernel
def add_load(drain_wh: Floats, first_bin: int, start_s: float, end_s: float, watts: float) -> None:
    """Add a load to `drain_wh`, whose bins start with `first_bin`. What lies outside them is left out."""
    for at in range(
        max(int(start_s // BIN_S), first_bin), min(int(end_s // BIN_S) + 1, first_bin + len(drain_wh))
    ):
        seconds = min(end_s, (at + 1) * BIN_S) - max(start_s, at * BIN_S)
        drain_wh[at - first_bin] += watts * max(seconds, 0) / HOUR_S


@kernel
def depth_after(drain_wh: Floats, depth_wh: float) -> float:
    for bin_wh in drain_wh:
        depth_wh = max(depth_wh + bin_wh, 0.0)
    return depth_wh


@kernel
def can_bear(drain_wh: Floats, depth_wh: float, first: int, last: int, limit_wh: float, since: int) -> bool:
    """Return whether a battery at `depth_wh` can bear a load that `drain_wh` has from index `first` to `last`.

    Its wait for a refill counts from the index `since`, or from when it was last full if that is later.
    """
    full = since
    for i in range(len(drain_wh)):
        depth_wh = max(depth_wh + drain_wh[i], 0.0)
        if i >= first and (depth_wh > limit_wh or i - full >= REFILL_BINS):
            return False
        if depth_wh == 0:
            if i >= last:
                return True
            full = max(i + 1, since)
    return False


@kernel
def _add_contacts(
    table: ContactTable,
    first_satellite: int,
    ground: int,
    watts: Watts,
    first_bin: int,
    drain_wh: Floats,
    passing: NDArray[np.uint64],
) -> None:
    for i in range(len(drain_wh)):
        for row in range(table.first[first_satellite + i], table.first[first_satellite + i + 1]):
            start_s, end_s, is_pass = table.start_s[row], table.end_s[row], table.peer[row] >= ground
            add_load(
                drain_wh[i], first_bin, start_s, end_s, watts.downlink[i] if is_pass else watts.crosslink[i]
            )
            if is_pass:
                from_s, until_s = first_bin * BIN_S, (first_bin + passing.shape[1]) * BIN_S
                for second in range(max(int(start_s), from_s), min(int(end_s), until_s)):
                    passing[i, second // BIN_S - first_bin] |= np.uint64(1) << np.uint64(second % BIN_S)
