"""Turns a finished draft into the plan that ground control commits.

It replaces node numbers with names, gives each step an attempt number, routes a command to each satellite whose work
changes, and packs the reservations for storage.
"""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from overfly.model.job import CAPTURE
from overfly.model.plan import CommandRoute, Demand, Hop, Output, Plan, Route, Target, Task, Transfer
from overfly.planning.placement.draft import Draft, Flow
from overfly.planning.problem.lifetimes import ended_by_delivery, ended_by_passage
from overfly.planning.problem.residual import ResidualPlan
from overfly.planning.routing.transfers import BEGINS, BOOKED_FROM, ENDS, OPENS, RECEIVER, SENDER
from overfly.resources import timelines as tl
from overfly.resources.kinds import COMMAND_QUEUE
from overfly.resources.timelines import NEVER, Rows

_TASK_BYTES, _HOP_BYTES, _COMMAND_BYTES = 150, 40, 200
"""Upper estimates of the encoded size of one task, one hop, and the fixed part of a command."""

_Duties = dict[str, list[Task | Transfer]]


class UplinkFull(Exception):
    """Raised when a command due to leave the ground at `leaves_s` finds a full command queue on its route."""

    def __init__(self, leaves_s: float) -> None:
        self.leaves_s = leaves_s


def build_plan(draft: Draft, delivery_s: int, protected: set[str], residual: ResidualPlan | None) -> Plan:
    """Return the plan that `draft` describes. Raise `UplinkFull` if a command finds no room on its route."""
    key, revision = draft.graph.job.key, residual.plan.revision + 1 if residual else 1
    tasks = _tasks(draft, revision, residual)
    transfers = _transfers(draft, tasks, delivery_s)
    if residual:
        residual = residual.keeping(tasks.values(), transfers)
        retimed = {tasks[step].output for step in residual.to_redo}
        transfers[:0] = (transfer for transfer in residual.transfers if transfer.output not in retimed)
    before = _duties(residual.plan.tasks, residual.plan.transfers) if residual else {}
    command_routes = _command_routes(draft, _duties(tasks.values(), transfers), before)
    rows = _final_rows(draft)
    if residual:
        rows = np.concatenate((residual.reservations(transfers), rows))
    rows = ended_by_passage(rows, draft.problem, transfers)
    if residual:
        rows = residual.storage.with_unvacated(rows)
    reservations = draft.problem.ledger.pack(key, ended_by_delivery(rows, draft.problem, delivery_s))
    return Plan(
        job=key,
        revision=revision,
        tasks=tuple(tasks.values()),
        transfers=tuple(transfers),
        command_routes=command_routes,
        protected=tuple(task.output for step, task in tasks.items() if step in protected),
        delivery_s=float(delivery_s),
        reservations=replace(reservations, demand=None if residual else _demand(draft, delivery_s)),
        copies=tuple(residual.copies()) if residual else (),
        is_repaired=residual is not None,
    )


def _demand(draft: Draft, delivery_s: int) -> Demand:
    graph, problem = draft.graph, draft.problem
    capture = next(iter(graph.pipelines.values())).capture
    work_s = sum(graph.slot_s[step.id] for step in graph.steps if step.inputs)
    queued_s = max(draft.placed[step].start_s for step in graph.pipelines) - draft.tier.covered_s
    is_queued = graph.job.priority == "urgent" and queued_s > problem.policy.admission.urgent_queue_s
    latency_s = int(delivery_s - problem.request.start_s)
    return Demand(problem.now_s, capture.lat, capture.lon, work_s, latency_s, is_queued)


def _tasks(draft: Draft, revision: int, residual: ResidualPlan | None) -> dict[str, Task]:
    graph, problem = draft.graph, draft.problem
    placements = draft.placed
    tasks: dict[str, Task] = {}
    for step in graph.steps:
        old = residual.tasks[step.id] if residual else None
        if old and step.id not in placements:
            tasks[step.id] = old
            continue
        placed = placements[step.id]
        node, inputs = problem.fleet.names[placed.node], tuple(tasks[name].output for name in step.inputs)
        output, issued_s = Output(graph.job.key, step.id, revision), problem.request.now_s
        if residual and old and step.id in residual.resumable and (old.node, old.inputs) == (node, inputs):
            output, issued_s = old.output, old.issued_s
        window_end_s = float(placed.window_end_s + problem.fleet.settings.access_guard_s)
        tasks[step.id] = Task(
            output,
            step.op,
            node,
            start_s=float(placed.start_s),
            end_s=placed.start_s + graph.duration_s[step.id],
            size_mb=graph.artifacts[step.id].size_mb,
            issued_s=issued_s,
            inputs=inputs,
            target=Target(step.lat, step.lon, window_end_s) if step.op == CAPTURE else None,
        )
    return tasks


def _transfers(draft: Draft, tasks: dict[str, Task], delivery_s: int) -> list[Transfer]:
    problem, policy = draft.problem, draft.problem.policy.transfers
    names, placed = problem.fleet.names, draft.placed
    transfers = []
    for flow in draft.flows:
        readers = [tasks[step] for step in draft.graph.artifacts[flow.step].readers if step in placed]
        for batch, hops, route in zip(flow.batches, flow.routes(), _routes(draft, flow), strict=True):
            if hops[-1][RECEIVER] >= problem.ground:
                needed_s = float(delivery_s + policy.product_grace_s)
            else:
                reads_s = (task.start_s for task in readers if task.node == route[-1].to)
                needed_s = max(route[-1].end_s, min(reads_s, default=route[-1].end_s + policy.backup_grace_s))
            source, output = names[hops[0][SENDER]], tasks[flow.step].output
            transfers.append(Transfer(output, tuple(batch), source, route, needed_s, problem.request.now_s))
    return transfers


def _routes(draft: Draft, flow: Flow) -> list[Route]:
    """Return the route of each batch in `flow`. A booked pass ends a little after the last batch that uses it."""
    names, routes = draft.problem.fleet.names, flow.routes()
    booked_until_s = {
        (last[SENDER], last[RECEIVER], last[OPENS]): float(last[ENDS] + draft.tier.net.booking.slack_s)
        for *_, last in routes
        if last[BOOKED_FROM] != NEVER
    }

    def named(h: list[int]) -> Hop:
        until_s = booked_until_s.get((h[SENDER], h[RECEIVER], h[OPENS]), 0)
        return Hop(names[h[RECEIVER]], float(h[OPENS]), float(h[BEGINS]), float(h[ENDS]), until_s)

    return [tuple(map(named, hops)) for hops in routes]


def _duties(tasks: Iterable[Task], transfers: Iterable[Transfer]) -> _Duties:
    """Return, by satellite, the tasks that it runs and the transfers that it starts."""
    duties: _Duties = {}
    for task in tasks:
        duties.setdefault(task.node, []).append(task)
    for transfer in transfers:
        duties.setdefault(transfer.source, []).append(transfer)
    return duties


def _command_routes(draft: Draft, duties: _Duties, before: _Duties) -> dict[str, CommandRoute]:
    """Reserve a route for a command to each satellite whose `duties` differ from `before`, and return the routes."""
    routes = {}
    for satellite in duties | before:
        now, then = duties.get(satellite, []), before.get(satellite, [])
        if then and Counter(now) == Counter(then):
            continue
        # A satellite gets new work only if a command can reach it. So one without a route is only losing work.
        if way := draft.problem.reach.command_route(satellite):
            size = sum(_TASK_BYTES if isinstance(d, Task) else _HOP_BYTES * (1 + len(d.route)) for d in now)
            if not _reserve_command(draft, way, _COMMAND_BYTES + size + _HOP_BYTES * len(way.route)):
                raise UplinkFull(way.route[0].start_s)
            routes[satellite] = way
    return routes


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


def _final_rows(draft: Draft) -> Rows:
    """Return the reservations that `draft` has added, with intermediate outputs freed as early as they can be."""
    graph, rows = draft.graph, draft.since(draft.start).rows
    is_open_ended = rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0
    # A tile pipeline that runs on the aggregator can free its intermediate outputs once its final outputs have a
    # backup.
    for i in np.flatnonzero(is_open_ended & (rows[:, tl.PURPOSE] == tl.HOLD_INTERMEDIATE)):
        if (capture := graph.capture_of.get(graph.steps[rows[i, tl.STEP]].id)) is None:
            continue
        exports = graph.pipelines[capture].exports
        backups = [flow for flow in draft.flows if flow.step in exports]
        backed_up = sum(len(batch) for flow in backups for batch in flow.batches)
        if backed_up == sum(graph.artifacts[step].piece_count for step in exports):
            freed_s = max(flow.arrival_s for flow in backups) + draft.problem.policy.transfers.release_s
            rows[i, tl.END], rows[i, tl.FLAGS] = freed_s, 0
    is_pass = rows[:, tl.PURPOSE] == tl.PASS
    return np.concatenate((rows[~is_pass], _joined(rows[is_pass])))


def _joined(rows: Rows) -> Rows:
    """Join the `rows` of one resource that follow each other, so that each pass is kept or freed as a whole."""
    joined: list[tl.Row] = []
    for row in sorted(tl.from_array(rows)):
        if joined and (joined[-1].resource, joined[-1].end_s) == (row.resource, row.start_s):
            joined[-1] = joined[-1]._replace(end_s=row.end_s)
        else:
            joined.append(row)
    return tl.to_array(joined)
