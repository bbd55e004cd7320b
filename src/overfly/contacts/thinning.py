"""Takes out of the standing contact plan the contacts that a battery cannot pay for.

Each satellite ranks its contacts: passes first, and then crosslinks from the fastest to the slowest. It keeps one if
its battery could pay for that and for every contact of a higher rank, kept or not, and would be full again soon. So the
choice depends on no earlier choice, and any block of the plan can still be worked out on its own. It is also safe: in
any stretch of time, the kept contact of the lowest rank was checked together with all the others.

A crosslink must also leave some energy for work, and is kept only if both its ends keep it.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.energy import (
    BIN_S,
    HOUR_S,
    REFILL_BINS,
    StandingDrain,
    Watts,
    add_load,
    can_bear,
    limits_of,
)
from overfly.contacts.table import ContactTable, join, senders, tabulate
from overfly.model.fleets.fleet import Fleet
from overfly.orbits.kernel import Floats, kernel

REACH_S = (REFILL_BINS + 1) * BIN_S
"""Whether a contact is kept depends on the contacts up to this long before and after it."""


def thinned(
    fleet: Fleet, block: ContactTable, around: Sequence[ContactTable], work_share: float
) -> ContactTable:
    """Return the contacts in `block` that the batteries can pay for, with each processor busy for `work_share`.

    The tables in `around` have all contacts within `REACH_S` of those, the block's own included.
    """
    satellites, nodes = len(fleet.satellites), len(fleet.names)
    if not len(starts_s := block.start_s[: block.first[nodes]]):
        return block
    first_bin = max(int(starts_s.min() - REACH_S) // BIN_S, 0)
    bins = int(starts_s.max() + block.longest_s + REACH_S) // BIN_S - first_bin + 1
    standing = StandingDrain(fleet, range(satellites))
    limits_wh = np.array([limits_of(fleet, s.name).booked_wh for s in fleet.satellites])
    every, drain_wh = join(around), standing.without_contacts(first_bin, bins)
    span_s = float(starts_s.min()), float(starts_s.max())
    is_dropped = _drop(every, standing.watts, work_share, limits_wh, first_bin, drain_wh, *span_s)
    dropped = _keys(every, nodes)[is_dropped]
    sender = senders(block)
    kept = (sender >= nodes) | ~np.isin(_keys(block, nodes), dropped)
    return tabulate(len(block.first) - 1, sender[kept], [c[kept] for c in block[1:6]], block.longest_s)


def _keys(table: ContactTable, nodes: int) -> NDArray[np.int64]:
    """Return a number for each row, which the two directions of one contact share."""
    ends = senders(table).astype(np.int64), table.peer.astype(np.int64)
    return np.asarray(
        (table.start_s.astype(np.int64) * nodes + np.minimum(*ends)) * nodes + np.maximum(*ends)
    )


@kernel
def _drop(
    table: ContactTable,
    watts: Watts,
    work_share: float,
    limits_wh: Floats,
    first_bin: int,
    drains_wh: Floats,
    from_s: float,
    until_s: float,
) -> NDArray[np.bool_]:
    """Return for each row whether its sender, a satellite, drops it. Only those that start in the span are judged."""
    is_dropped = np.zeros(len(table.peer), np.bool_)
    for satellite, drain_wh in enumerate(drains_wh):
        low, high = table.first[satellite], table.first[satellite + 1]
        is_pass = table.peer[low:high] >= len(drains_wh)
        # Contacts that are otherwise equal are ranked by lot, so that those which are dropped are spread over time.
        lot = (table.start_s[low:high] * 0.0618034 + table.peer[low:high] * 0.414214) % 1
        rank = np.where(is_pass, -1.0, 1 / table.mbps[low:high]) * (1 + lot * 1e-3)
        for place, i in enumerate(np.argsort(rank, kind="mergesort")):
            if place == is_pass.sum():
                drain_wh += work_share * watts.compute[satellite] * BIN_S / HOUR_S
            start_s, end_s = table.start_s[low + i], table.end_s[low + i]
            load_w = watts.downlink[satellite] if is_pass[i] else watts.crosslink[satellite]
            add_load(drain_wh, first_bin, start_s, end_s, load_w)
            if load_w and from_s <= start_s <= until_s:
                first, last = int(start_s // BIN_S) - first_bin, int(end_s // BIN_S) - first_bin
                # No discharge lasts longer than a refill, so the battery is full at some time from the bin `since` on.
                since, limit_wh = max(first - REFILL_BINS, 0), limits_wh[satellite]
                is_dropped[low + i] = not can_bear(
                    drain_wh[since:], 0.0, first - since, last - since, limit_wh, 0
                )
    return is_dropped
