"""Chooses when a plan's commands leave the ground, and reserves their routes.

A satellite keeps its commands in memory, so a restart voids them. The commands of a job that begins hours from now are
therefore held back until shortly before its first step. Until then the plan exists only on the ground, where it holds
all its reservations, and nothing that befalls a satellite meanwhile can cost it anything.
"""

import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from overfly.contacts.routes import Reach, Router
from overfly.model.plan import CommandRoute, Task, Transfer
from overfly.planning.placement.draft import Draft
from overfly.resources import timelines as tl
from overfly.resources.kinds import COMMAND_QUEUE

_TASK_BYTES, _POSITION_BYTES, _HOP_BYTES, _COMMAND_BYTES = 150, 20, 40, 200
"""Upper estimates of the encoded size of a task, a position of its outline, a hop, and a command's fixed part."""

Duties = dict[str, list[Task | Transfer]]


class UplinkFull(Exception):
    """Raised when a command due to leave the ground at `leaves_s` finds a full command queue on its route."""

    def __init__(self, leaves_s: float) -> None:
        self.leaves_s = leaves_s


class LateUplink(NamedTuple):
    """The time until which a plan's commands are held back, and the routes that they then take."""

    at_s: float
    routes: dict[str, CommandRoute]


def duties_of(tasks: Iterable[Task], transfers: Iterable[Transfer]) -> Duties:
    """Return, by node, the tasks that it runs and the transfers that it starts."""
    duties: Duties = {}
    for task in tasks:
        duties.setdefault(task.node, []).append(task)
    for transfer in transfers:
        duties.setdefault(transfer.source, []).append(transfer)
    return duties


def late_uplink(draft: Draft, router: Router, duties: Duties) -> LateUplink | None:
    """Reserve the latest safe uplink for a first plan that begins hours ahead. Return None to send its commands now.

    Every command must arrive with half of the lead to spare, which is the time in which a lost one is sent again, or a
    satellite that is down is replaced. The lead is doubled until that holds, as it must be in a sparse fleet.
    """
    problem, policy = draft.problem, draft.problem.policy.transfers
    begins_s = {
        node: min(duty.start_s if isinstance(duty, Task) else duty.route[0].start_s for duty in its)
        for node, its in duties.items()
        if not problem.fleet.is_station(node)
    }
    first_s, lead_s = min(begins_s.values()), policy.uplink_lead_s
    while first_s > problem.now_s + policy.far_ahead_s and first_s - lead_s > problem.now_s + lead_s:
        mark, at_s = draft.mark(), first_s - lead_s
        reach = router.from_ground(at_s, problem.request.avoid, max(begins_s.values()))
        spare_s = min(by_s - reach.arrival_s[problem.fleet.index[node]] for node, by_s in begins_s.items())
        if spare_s >= policy.uplink_lead_s / 2:
            try:
                return LateUplink(at_s, command_routes(draft, reach, duties, {}))
            except UplinkFull:
                draft.undo(mark)
        lead_s *= 2
    return None


def command_routes(draft: Draft, reach: Reach, duties: Duties, before: Duties) -> dict[str, CommandRoute]:
    """Reserve a route for a command to each satellite whose `duties` differ from `before`, and return the routes."""
    routes = {}
    for satellite in duties | before:
        now, then = duties.get(satellite, []), before.get(satellite, [])
        if draft.problem.fleet.is_station(satellite) or (then and Counter(now) == Counter(then)):
            continue
        # A satellite gets new work only if a command can reach it. So one without a route is only losing work.
        if way := reach.command_route(satellite):
            size = sum(map(_command_bytes, now))
            if not _reserve_command(draft, way, _COMMAND_BYTES + size + _HOP_BYTES * len(way.route)):
                raise UplinkFull(way.route[0].start_s)
            routes[satellite] = way
    return routes


def _command_bytes(duty: Task | Transfer) -> int:
    if isinstance(duty, Transfer):
        return _HOP_BYTES * (1 + len(duty.route))
    return _TASK_BYTES + (_POSITION_BYTES * sum(map(len, duty.target.outline)) if duty.target else 0)


def _reserve_command(draft: Draft, way: CommandRoute, size_bytes: int) -> bool:
    """Reserve room for a command in the queue of each node that sends it along `way`.

    Return whether it fits. A queue is full when the commands of one time bin would take half of `command_guard_s` to
    transmit.
    """
    fleet, sender = draft.problem.fleet, way.station
    for hop in way.route:
        if fleet.is_station(sender):
            mbps = fleet.ground_link.up_mbps
        else:
            contacts = draft.problem.contacts.of(sender, hop.opens_s, hop.opens_s + 1)
            mbps = next(contact.out_mbps for contact in contacts if contact.peer == hop.to)
        share = size_bytes * 8e-6 / mbps / max(1.0, fleet.settings.command_guard_s / 2)
        queue, start_s = draft.tier.net.resources[COMMAND_QUEUE, fleet.index[sender]], int(hop.start_s)
        parts = math.ceil(min(share, 0.25) * tl.FULL)
        if not tl.try_reserve(draft.tier.timelines, queue, start_s, start_s + 1, parts, tl.COMMAND, -1, 0):
            return False
        sender = hop.to
    return True
