"""Chooses when a plan's commands leave the ground, and reserves their routes.

A satellite keeps its commands in memory, so a restart voids them. The commands of a job that begins hours from now are
therefore held back until shortly before its first step. Until then the plan exists only on the ground, where it holds
all its reservations, and nothing that befalls a satellite meanwhile can cost it anything.

Commands are normally sent within their guard time, and a node's queue is full when those of one time bin would take
half of that. Where links are too slow for this, the job is planned again with a slot for its commands on each hop.
"""

import math
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from overfly.contacts.routes import Reach, Router
from overfly.model import codec
from overfly.model.jobs.plan import CommandRoute, Hop, Task, Transfer
from overfly.model.messaging.messages import COMPRESS_FROM_BYTES
from overfly.planning.placement.draft import Draft
from overfly.resources import timelines as tl
from overfly.resources.kinds import COMMAND_QUEUE

_TASK_BYTES, _POSITION_BYTES, _HOP_BYTES, _COMMAND_BYTES = 150, 20, 40, 200
"""Upper estimates of the encoded size of a task, a position of its outline, a hop, and a command's fixed part."""
_GROWTH = 1.25
"""A plan that is made again may have this many times as much to command."""

Duties = dict[str, list[Task | Transfer]]


class UplinkFull(Exception):
    """Raised when a command due to leave the ground at `leaves_s` finds a full command queue on its route.

    For commands that have slots, `leaves_s` is instead when that queue is next free.
    """

    def __init__(self, leaves_s: float) -> None:
        self.leaves_s = leaves_s


class SlowCommands(Exception):
    """Raised when a plan must be made again, with time to send `size_mb` of commands on each hop."""

    def __init__(self, size_mb: float) -> None:
        self.size_mb = size_mb


class _Send(NamedTuple):
    """One hop of a command."""

    queue: int
    """The resource number of its sender's command queue."""
    hop: Hop
    queue_mb: float
    """What this link sends in half of the guard time."""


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
    """Reserve the latest safe uplink for a first plan that begins hours ahead or in a long queue, or return None.

    Every command must arrive with half of the lead to spare, which is the time in which a lost one is sent again, or a
    satellite that is down is replaced. The lead is doubled until that holds, as it must be in a sparse fleet.
    """
    problem, policy = draft.problem, draft.problem.policy.transfers
    begins_s = {
        node: min(duty.start_s if isinstance(duty, Task) else duty.route[0].start_s for duty in its)
        for node, its in duties.items()
        if not problem.fleet.is_station(node)
    }
    taken_s = (draft.placed[step.id].start_s for step in draft.graph.job.product_steps)
    first_s, lead_s = min((*begins_s.values(), *taken_s)), policy.uplink_lead_s
    was_held = problem.request.revision > 0
    is_queued = draft.tier.head_s > draft.tier.covered_s
    is_far_ahead = was_held or is_queued or first_s > problem.now_s + policy.far_ahead_s
    while is_far_ahead and first_s - lead_s > problem.now_s + (0 if was_held else lead_s):
        mark, at_s = draft.mark(), first_s - lead_s
        reach = router.from_ground(
            at_s, problem.request.avoid, max(begins_s.values(), default=at_s), problem.reach.size_mb
        )
        spares_s = (by_s - reach.arrival_s[problem.fleet.index[node]] for node, by_s in begins_s.items())
        if min(spares_s, default=lead_s) >= policy.uplink_lead_s / 2:
            try:
                return LateUplink(at_s, command_routes(draft, reach, duties, {}))
            except UplinkFull:
                draft.undo(mark)
        lead_s *= 2
    return None


def command_routes(draft: Draft, reach: Reach, duties: Duties, before: Duties) -> dict[str, CommandRoute]:
    """Reserve a route for a command to each satellite whose `duties` differ from `before`, and return the routes.

    Raise `SlowCommands` if they take longer to send than `reach` and their guard time allow for.
    """
    routes, sizes_mb = {}, {}
    for satellite in duties | before:
        now, then = duties.get(satellite, []), before.get(satellite, [])
        if draft.problem.fleet.is_station(satellite) or (then and Counter(now) == Counter(then)):
            continue
        # A satellite gets new work only if a command can reach it. So one without a route is only losing work.
        if way := reach.command_route(satellite):
            routes[satellite], sizes_mb[satellite] = way, _command_mb(now, way)
    hops = {satellite: list(_sends(draft, way)) for satellite, way in routes.items()}
    every = [send for sends in hops.values() for send in sends]
    # All of the plan's commands may queue for one contact, and each may be sent twice.
    all_mb = 2 * sum(sizes_mb.values())
    if all_mb > max(reach.size_mb, min((send.queue_mb for send in every), default=math.inf)):
        raise SlowCommands(_GROWTH * all_mb)
    if reach.size_mb:
        _reserve_slots(draft, every, reach.size_mb)
    else:
        for satellite, sends in hops.items():
            for send in sends:
                parts = math.ceil(sizes_mb[satellite] / send.queue_mb * tl.FULL)
                if not _reserve(draft, send.queue, int(send.hop.start_s), 1, parts):
                    raise UplinkFull(routes[satellite].route[0].start_s)
    return routes


def _command_mb(duties: list[Task | Transfer], way: CommandRoute) -> float:
    """Return an upper estimate of a command's size. Long names make it larger than the number of its duties says."""
    encoded = codec.encode_bare(duties)
    encoded = zlib.compress(encoded, 1) if len(encoded) >= COMPRESS_FROM_BYTES else encoded
    duties_bytes = max(sum(map(_command_bytes, duties)), 3 * len(encoded) // 2)
    return (_COMMAND_BYTES + duties_bytes + _HOP_BYTES * len(way.route)) / 1e6


def _command_bytes(duty: Task | Transfer) -> int:
    if isinstance(duty, Transfer):
        return _HOP_BYTES * (1 + len(duty.route))
    if (target := duty.target) is None:
        return _TASK_BYTES
    return _TASK_BYTES + _POSITION_BYTES * sum(map(len, target.outline))


def _sends(draft: Draft, way: CommandRoute) -> Iterator[_Send]:
    fleet, sender = draft.problem.fleet, way.station
    for hop in way.route:
        if fleet.is_station(sender):
            mbps = fleet.ground_link.up_mbps
        else:
            contacts = draft.problem.contacts.of(sender, hop.opens_s, hop.opens_s + 1)
            mbps = next(contact.out_mbps for contact in contacts if contact.peer == hop.to)
        queue = draft.tier.net.resources[COMMAND_QUEUE, fleet.index[sender]]
        yield _Send(queue, hop, mbps / 8 * max(1.0, fleet.settings.command_guard_s / 2))
        sender = hop.to


def _reserve_slots(draft: Draft, sends: list[_Send], size_mb: float) -> None:
    """Reserve each queue for as long as it takes to send `size_mb`. The plan's commands share these slots."""
    shares: dict[tuple[int, int], float] = {}
    for queue, hop, queue_mb in sends:
        for at in range(int(hop.start_s) // tl.BIN_S, int(hop.end_s) // tl.BIN_S + 1):
            shares[queue, at * tl.BIN_S] = max(size_mb / queue_mb, shares.get((queue, at * tl.BIN_S), 0))
    for (queue, from_s), share in shares.items():
        parts = math.ceil(min(share, 1) * (tl.FULL - draft.tier.timelines.headroom))
        if not _reserve(draft, queue, from_s, tl.BIN_S, parts):
            later_s = range(from_s + tl.BIN_S, draft.tier.limit_s, tl.BIN_S)
            free_s = (at_s for at_s in later_s if _reserve(draft, queue, at_s, tl.BIN_S, parts))
            raise UplinkFull(next(free_s, from_s + tl.BIN_S))


def _reserve(draft: Draft, queue: int, start_s: int, for_s: int, parts: int) -> bool:
    return tl.try_reserve(draft.tier.timelines, queue, start_s, start_s + for_s, parts, tl.COMMAND, -1, 0)
