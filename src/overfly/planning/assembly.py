"""Turns a finished draft into the plan that ground control commits.

It replaces node numbers with names, gives each step an attempt number, routes a command to each satellite whose work
changes, and packs the reservations for storage.
"""

import numpy as np
from msgspec.structs import replace

from overfly.contacts.routes import Router
from overfly.model.identity import Era, first_revision
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import Demand, FlightNote, Hop, Output, Plan, Route, Target, Task, Transfer
from overfly.planning.placement.draft import Draft, Flow
from overfly.planning.problem.lifetimes import ended_by_delivery
from overfly.planning.problem.residual import ResidualPlan
from overfly.planning.routing.transfers import BEGINS, BOOKED_FROM, ENDS, OPENS, RECEIVER, SENDER
from overfly.planning.uplink import command_routes, duties_of, late_uplink
from overfly.resources import timelines as tl
from overfly.resources.timelines import NEVER, Rows


def build_plan(
    draft: Draft, router: Router, delivery_s: int, protected: set[str], residual: ResidualPlan | None
) -> Plan:
    """Return the plan that `draft` describes. Raise `UplinkFull` if a command finds no room on its route."""
    key, request = draft.graph.job.key, draft.problem.request
    revision = residual.plan.revision + 1 if residual else request.revision or first_revision(request.era)
    tasks = _tasks(draft, revision, residual)
    transfers = _transfers(draft, tasks, delivery_s)
    if residual:
        residual = residual.keeping(tasks.values(), transfers)
        retimed = {tasks[step].output for step in residual.to_redo}
        transfers[:0] = (transfer for transfer in residual.transfers if transfer.output not in retimed)
    duties, uplink_s = duties_of(tasks.values(), transfers), draft.problem.uplink_s
    if not residual and (late := late_uplink(draft, router, duties)):
        uplink_s, routes = late
        tasks = {step: replace(task, issued_s=uplink_s) for step, task in tasks.items()}
        transfers = [replace(transfer, issued_s=uplink_s) for transfer in transfers]
    else:
        before = duties_of(residual.plan.tasks, residual.plan.transfers) if residual else {}
        routes = command_routes(draft, draft.problem.reach, duties, before)
    rows = _final_rows(draft)
    if residual:
        rows = np.concatenate((residual.reservations(transfers), rows))
        rows = residual.storage.with_unvacated(rows)
    aims = [*residual.plan.reservations.aims] if residual else []
    aims += ((f"{t.node}/camera/0", int(t.start_s), t.target.aim) for t in tasks.values() if t.target)
    reservations = draft.problem.ledger.pack(key, ended_by_delivery(rows, draft.problem, delivery_s), aims)
    used = {transfer.booked_pass for transfer in transfers}
    return Plan(
        job=key,
        revision=revision,
        era=_era(draft, residual),
        fleet_version=residual.progress.fleet_version if residual else draft.problem.contacts.almanac.latest,
        tasks=tuple(tasks.values()),
        transfers=tuple(transfers),
        command_routes=routes,
        protected=tuple(task.output for step, task in tasks.items() if step in protected),
        delivery_s=float(delivery_s),
        reservations=replace(reservations, demand=None if residual else _demand(draft, delivery_s)),
        copies=tuple(residual.copies()) if residual else (),
        is_repaired=residual is not None,
        uplink_s=uplink_s if uplink_s > draft.problem.request.now_s else 0,
        sites=_sites(draft),
        flight=(residual.plan.flight if residual else {}) | _flight_notes(draft),
        unrecalled=tuple(booked for booked in residual.passes if booked not in used) if residual else (),
    )


def _flight_notes(draft: Draft) -> dict[str, FlightNote]:
    limits = draft.problem.limits
    notes = limits.notes(draft.rows()) if limits.memory_s else {}
    return {draft.graph.steps[position].id: note for position, note in notes.items()}


def _sites(draft: Draft) -> tuple[str, ...]:
    problem, reached = draft.problem, draft.brought_to(draft.graph.job.product)
    return tuple(problem.fleet.names[node] for node in reached if node != problem.ground)


def _demand(draft: Draft, delivery_s: int) -> Demand | None:
    graph, problem = draft.graph, draft.problem
    if graph.job.product_steps:  # Its latency is mostly that of other jobs, which have been counted.
        return None
    capture = next(iter(graph.pipelines.values())).capture
    in_orbit = (step for step in graph.steps if draft.placed[step.id].node < problem.satellites)
    work_s = sum(graph.slot_s[step.id] for step in in_orbit if step.inputs)
    queued_s = max(draft.placed[step].start_s for step in graph.pipelines) - draft.tier.covered_s
    is_queued = graph.job.priority == "urgent" and queued_s > problem.policy.admission.urgent_queue_s
    # A wait for a clear look says nothing of how quick the fleet is, and would make every other job seem quick.
    chose_its_time = any(
        pipeline.capture.max_cloud_percent is not None for pipeline in graph.pipelines.values()
    )
    latency_s = int(delivery_s - (draft.tier.covered_s if chose_its_time else problem.request.start_s))
    return Demand(problem.now_s, capture.lat, capture.lon, work_s, latency_s, is_queued, problem.is_ahead)


def _era(draft: Draft, residual: ResidualPlan | None) -> Era:
    return residual.plan.era if residual else draft.problem.request.era


def _tasks(draft: Draft, revision: int, residual: ResidualPlan | None) -> dict[str, Task]:
    graph, problem, era = draft.graph, draft.problem, _era(draft, residual)
    placements = draft.placed
    tasks: dict[str, Task] = {}
    for step in graph.steps:
        old = residual.tasks[step.id] if residual else None
        if old and step.id not in placements:
            tasks[step.id] = old
            continue
        placed = placements[step.id]
        node, inputs = problem.fleet.names[placed.node], tuple(tasks[name].output for name in step.inputs)
        output, issued_s = Output(graph.job.key, step.id, revision, era), problem.uplink_s
        if residual and old and step.id in residual.resumable and (old.node, old.inputs) == (node, inputs):
            output, issued_s = old.output, old.issued_s
        window_end_s = float(placed.window_end_s + problem.guards.access_s)
        camera = problem.fleet.capabilities[node].camera if step.op == CAPTURE else None
        takes_s = camera.capture_s if camera else graph.duration_s[step.id] / problem.speedup(placed.node)
        tasks[step.id] = Task(
            output,
            step.op,
            node,
            start_s=float(placed.start_s),
            end_s=placed.start_s + takes_s,
            size_mb=graph.cut_mb[step.id],
            issued_s=issued_s,
            inputs=inputs,
            parameters=step.parameters,
            pixel_m=step.pixel_m,
            target=Target(
                step.lat,
                step.lon,
                window_end_s,
                step.outline,
                step.baseline_s,
                max_off_nadir_deg=step.max_off_nadir_deg,
                shared_aim=placed.shared_aim,
                before_baseline=step.before_baseline,
                baseline_boxes=step.baseline_boxes,
            )
            if step.op == CAPTURE
            else None,
        )
    return tasks


def _transfers(draft: Draft, tasks: dict[str, Task], delivery_s: int) -> list[Transfer]:
    problem, policy = draft.problem, draft.problem.policy.transfers
    names, placed = problem.fleet.names, draft.placed
    transfers = []
    for flow in draft.flows:
        readers = [tasks[step] for step in draft.graph.artifacts[flow.step].readers if step in placed]
        for batch, hops, route in zip(flow.batches, flow.routes(), _routes(draft, flow), strict=True):
            if hops[-1][RECEIVER] >= problem.satellites and flow.step == draft.graph.job.product:
                needed_s = float(delivery_s + policy.product_grace_s)
            else:
                reads_s = (task.start_s for task in readers if task.node == route[-1].to)
                needed_s = max(route[-1].end_s, min(reads_s, default=route[-1].end_s + policy.backup_grace_s))
            source, output = names[hops[0][SENDER]], tasks[flow.step].output
            transfers.append(Transfer(output, tuple(batch), source, route, needed_s, problem.uplink_s))
    return transfers


def _routes(draft: Draft, flow: Flow) -> list[Route]:
    """Return the route of each batch in `flow`. A booked pass ends a little after the last batch that uses it."""
    names, routes = draft.problem.fleet.names, flow.routes()
    booked_until_s = {
        (hop[SENDER], hop[RECEIVER], hop[OPENS]): float(hop[ENDS] + draft.tier.net.booking.slack_s)
        for hops in routes
        for hop in hops
        if hop[BOOKED_FROM] != NEVER
    }

    def named(h: list[int]) -> Hop:
        until_s = booked_until_s.get((h[SENDER], h[RECEIVER], h[OPENS]), 0)
        return Hop(names[h[RECEIVER]], float(h[OPENS]), float(h[BEGINS]), float(h[ENDS]), until_s)

    return [tuple(map(named, hops)) for hops in routes]


def _final_rows(draft: Draft) -> Rows:
    """Return the reservations that `draft` has added, with intermediate outputs freed as early as they can be."""
    graph, rows = draft.graph, draft.rows()
    is_open_ended = rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0
    # A tile pipeline that runs on the aggregator can free its intermediate outputs once its final outputs have a
    # backup.
    for i in np.flatnonzero(is_open_ended & (rows[:, tl.PURPOSE] == tl.HOLD_INTERMEDIATE)):
        if (capture := graph.capture_of.get(graph.steps[rows[i, tl.STEP]].id)) is None:
            continue
        exports = graph.pipelines[capture].exports
        backups = [flow for flow in draft.flows if flow.step in exports and not flow.is_second]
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
