"""Shortens a finished plan's reservations of storage for the data that a satellite may evict.

The planner reserves all storage until the data expires, since a fault could strand the data and its holder may not
delete it. That goes for a relay too, and however far ahead the plan is. Any shorter time would let a fault of one job
take the room of another. Only intermediate outputs are different: see `satellite/eviction.py`.
"""

import numpy as np

from overfly.planning.problem.problem import Problem
from overfly.resources import timelines as tl
from overfly.resources.timelines import Rows


def ended_by_delivery(rows: Rows, problem: Problem, delivery_s: int) -> Rows:
    """Return `rows`, with the storage of intermediate outputs ending soon after the delivery.

    They are deleted when the product leaves, and can be evicted if that is late.
    """
    policy, is_open_ended = problem.policy.transfers, rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0
    is_intermediate = is_open_ended & (rows[:, tl.PURPOSE] == tl.HOLD_INTERMEDIATE)
    rows[is_intermediate, tl.END] = np.maximum(rows[is_intermediate, tl.START], delivery_s) + policy.release_s
    rows[is_intermediate, tl.FLAGS] &= ~tl.UNTIL_JOB_ENDS
    return rows
