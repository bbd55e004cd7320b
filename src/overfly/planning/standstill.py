"""A job for which no repair can be found still holds its data, and for longer than its plan had booked."""

import math

import numpy as np
from msgspec.structs import replace

from overfly.model.fleet import GROUND, Fleet
from overfly.model.plan import Plan, Progress, piece_count
from overfly.planning.ledger import decode, encode
from overfly.planning.situation import usable_storage_mb
from overfly.planning.timeline import FLAGS, FULL, PARTS, SUNK, TO_THE_END


def standing_still(fleet: Fleet, progress: Progress, now_s: float, until_s: float) -> Plan:
    """The same plan, with room for every copy until then. It asks nothing new of anyone, and fits where it did."""
    plan = progress.plan
    old = decode(plan.bookings)
    old = old[old[:, FLAGS] & TO_THE_END == 0]
    old[old[:, PARTS] > 0, FLAGS] = SUNK
    sizes_mb = {task.output.step: task.size_mb for task in plan.tasks}
    rows = []
    for copy in (*progress.copies, *progress.leftovers):
        if copy.node != GROUND:
            size_mb = sizes_mb[copy.output.step]
            held_mb = size_mb * len(copy.pieces) / piece_count(size_mb, fleet.settings.piece_mb)
            parts = math.ceil(held_mb / usable_storage_mb(fleet) * FULL)
            rows.append((fleet.index[copy.node], now_s, until_s, max(1, parts), SUNK | TO_THE_END))
    bookings = encode(np.concatenate((old, np.array(rows, np.int32).reshape(-1, 5))))
    return replace(plan, revision=plan.revision + 1, orders={}, bookings=bookings)
