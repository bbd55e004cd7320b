"""Shortens a finished plan's reservations of storage to the time for which it uses them.

The search reserves storage until the data expires, since it does not know the delivery yet. The plan keeps less:

- An intermediate output is deleted when the product leaves, and can be evicted if that is late.
- A relay needs room until `relay_s` after the piece has left. Its trail gives way to anything.
- Any other data stays until word of the job's end comes, which is given `vacate_s` to leave the ground.

Data that a fault keeps for longer may take another job's room: see `ground/sequencer/stores/overstays.py`. Nothing but
a fault may do that. So a job that cloud or its own plug-in can hold up keeps the last kind until its data expires. So
does an output that is larger than the share which plans leave free, since one fault would be enough for it to take that
room.
"""

import numpy as np

from overfly.contacts.routes import Router
from overfly.model.fleets.fleet import BUILT_IN_OPS
from overfly.model.jobs.job import CAPTURE, DOWNLINK, Job
from overfly.planning.problem.problem import Problem
from overfly.resources import timelines as tl
from overfly.resources.timelines import Ints, Rows

_OUR_OPS = frozenset((CAPTURE, DOWNLINK, *BUILT_IN_OPS))


def ended_by_delivery(rows: Rows, problem: Problem, delivery_s: int) -> Rows:
    """Return `rows`, with each reservation of storage ending once its data is sure to have gone."""
    policy, is_open_ended = problem.policy.transfers, rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0
    nodes, ends_s = problem.ledger.resources.node[rows[:, tl.RESOURCE]], rows[:, tl.END].astype(float)
    is_intermediate = is_open_ended & (rows[:, tl.PURPOSE] == tl.HOLD_INTERMEDIATE)
    ends_s[is_intermediate] = delivery_s + policy.release_s
    left_s = _left_s(rows, nodes)
    is_relayed = is_open_ended & (rows[:, tl.PURPOSE] == tl.RELAY) & (left_s > 0)
    ends_s[is_relayed] = left_s[is_relayed] + policy.relay_s
    rows[is_intermediate | is_relayed, tl.FLAGS] &= ~tl.UNTIL_JOB_ENDS
    if not _may_wait_without_a_fault(problem.graph.job):
        router, spare = Router(problem.fleet, problem.contacts), problem.fleet.settings.spare_storage_share
        is_small = rows[:, tl.PARTS] * (1 - spare) <= tl.FULL * spare
        awaits_word = is_open_ended & is_small & ~is_intermediate & ~is_relayed
        holders, places = np.unique(nodes[awaits_word], return_inverse=True)
        word_s = [router.word_s(node, delivery_s + policy.vacate_s) for node in holders.tolist()]
        ends_s[awaits_word] = np.ceil(word_s)[places]
    rows[:, tl.END] = np.clip(ends_s, rows[:, tl.START] + 1, rows[:, tl.END])
    return rows


def _may_wait_without_a_fault(job: Job) -> bool:
    return any(step.max_cloud_percent is not None or step.op not in _OUR_OPS for step in job.steps)


def _left_s(rows: Rows, nodes: Ints) -> Ints:
    """Return, for each reservation, when its node has sent the last piece of its step. That is 0 if it sends none."""
    places = np.unique(nodes, return_inverse=True)[1], rows[:, tl.STEP] + 1
    last_s = np.zeros([column.max(initial=0) + 1 for column in places], np.int64)
    np.maximum.at(last_s, places, rows[:, tl.END] * (rows[:, tl.PURPOSE] == tl.TRANSMIT))
    is_pass = rows[:, tl.PURPOSE] == tl.PASS  # A booked pass is one reservation, whatever it carries.
    np.maximum.at(last_s, places[0][is_pass], rows[is_pass, tl.END, None])
    return np.asarray(last_s[places])
