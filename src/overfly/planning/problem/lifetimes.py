"""Shortens a finished plan's storage reservations, where holding them until the data expires would cost too much.

The planner reserves all storage until the data expires, since a fault could strand the data and its holder may not
delete it. If every reservation stayed that long, the stores would be full on paper at twice the usual load, with half
of them really free. So three kinds end sooner, each with something else to fall back on.
"""

from collections.abc import Iterable
from itertools import pairwise

import numpy as np

from overfly.model.plan import Transfer
from overfly.planning.problem.problem import Problem
from overfly.resources import timelines as tl
from overfly.resources.timelines import Rows


def ended_by_passage(rows: Rows, problem: Problem, transfers: Iterable[Transfer]) -> Rows:
    """Return `rows`, with a relay's storage ending when the pieces have left, if its spare storage could hold them all.

    That share of a store is in no plan, and takes the pieces if they are stranded.
    """
    fleet, left_s = problem.fleet, dict[tuple[int, int], float]()
    for transfer in transfers:
        for hop, onward in pairwise(transfer.route):
            place = fleet.index[hop.to], problem.graph.position[transfer.output.step]
            left_s[place] = max(onward.end_s, left_s.get(place, 0))
    relayed, share = np.flatnonzero(rows[:, tl.PURPOSE] == tl.RELAY), fleet.settings.spare_storage_share
    nodes = problem.ledger.resources.node[rows[relayed, tl.RESOURCE]]
    fits = np.bincount(nodes, rows[relayed, tl.PARTS])[nodes] <= tl.FULL * share / (1 - share)
    for i, node in zip(relayed[fits].tolist(), nodes[fits].tolist(), strict=True):
        if (end_s := left_s.get((node, rows[i, tl.STEP]))) is not None:
            rows[i, tl.END] = max(end_s, rows[i, tl.START]) + problem.policy.transfers.release_s
            rows[i, tl.FLAGS] &= ~tl.UNTIL_JOB_ENDS
    return rows


def ended_by_delivery(rows: Rows, problem: Problem, delivery_s: int) -> Rows:
    """Return `rows`, with the storage that need not be held until the data expires ending soon after the delivery.

    Intermediate outputs are deleted when the product leaves, and can be evicted if that is late. And storage that is
    booked hours ahead allows for only so much delay, or else all the jobs that wait for daylight would have to fit in
    the stores at once. It is reserved in full by a repair, or when its job ends.
    """
    policy, is_open_ended = problem.policy.transfers, rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0
    is_far_ahead = is_open_ended & (rows[:, tl.START] > problem.now_s + policy.far_ahead_s)
    rows[is_far_ahead, tl.END] = np.maximum(rows[is_far_ahead, tl.START], delivery_s) + policy.overstay_s
    is_intermediate = is_open_ended & (rows[:, tl.PURPOSE] == tl.HOLD_INTERMEDIATE)
    rows[is_intermediate, tl.END] = np.maximum(rows[is_intermediate, tl.START], delivery_s) + policy.release_s
    rows[is_intermediate, tl.FLAGS] &= ~tl.UNTIL_JOB_ENDS
    return rows
