"""Turns a finished draft into a Plan: names, attempts, orders, and the bookings in their final form."""

import math
from collections import Counter

import numpy as np

from overfly.model.job import CAPTURE
from overfly.model.plan import Hop, OrderRoute, Output, Plan, Shipment, Target, Task
from overfly.planning.draft import Draft
from overfly.planning.ledger import encode
from overfly.planning.repair import Remains
from overfly.planning.search import RELEASE_S
from overfly.planning.shipping import BEGINS, ENDS, OPENS, RECEIVER, SENDER
from overfly.planning.timeline import END, FLAGS, FULL, TO_THE_END, Rows, try_book

TASK_BYTES, HOP_BYTES, ORDER_BYTES = 150, 40, 200
_PRODUCT_GRACE_S = 60
_BACKUP_GRACE_S = 1200


class UplinkFull(Exception):
    """An order that was to leave the ground at this time finds no room on its way up."""

    def __init__(self, leaves_s: float) -> None:
        self.leaves_s = leaves_s


def publish(draft: Draft, delivery_s: int, protected: set[str], remains: Remains | None) -> Plan:
    """Raises `UplinkFull`."""
    job = draft.shape.job
    revision = remains.plan.revision + 1 if remains else 1
    tasks = _tasks(draft, revision, remains)
    shipments = _shipments(draft, tasks, delivery_s)
    if remains:
        retimed = {tasks[step].output for step in remains.again}
        shipments[:0] = (shipment for shipment in remains.shipments if shipment.output not in retimed)
    orders = _orders(draft, _duties(list(tasks.values()), shipments), remains)
    return Plan(
        job=job.key,
        revision=revision,
        tasks=tuple(tasks.values()),
        shipments=tuple(shipments),
        orders=orders,
        protected=tuple(task.output for step, task in tasks.items() if step in protected),
        delivery_s=float(delivery_s),
        bookings=encode(_bookings(draft, shipments, remains)),
        copies=tuple(remains.copies()) if remains else (),
    )


def _tasks(draft: Draft, revision: int, remains: Remains | None) -> dict[str, Task]:
    shape, situation = draft.shape, draft.situation
    runs = {run.step: run for run in draft.runs}
    tasks: dict[str, Task] = {}
    for step in shape.steps:
        old = remains.tasks[step.id] if remains else None
        if old and step.id not in runs:
            tasks[step.id] = old
            continue
        run = runs[step.id]
        node, inputs = situation.fleet.names[run.node], tuple(tasks[name].output for name in step.inputs)
        output, issued_s = Output(shape.job.key, step.id, revision), situation.request.now_s
        if remains and old and step.id in remains.resumable and (old.node, old.inputs) == (node, inputs):
            output, issued_s = old.output, old.issued_s
        look_end_s = run.look_end_s + situation.fleet.settings.look_guard_s
        tasks[step.id] = Task(
            output,
            step.op,
            node,
            start_s=float(run.start_s),
            end_s=run.start_s + shape.duration_s[step.id],
            size_mb=shape.size_mb[step.id],
            issued_s=issued_s,
            inputs=inputs,
            target=Target(step.lat, step.lon, float(look_end_s)) if step.op == CAPTURE else None,
        )
    return tasks


def _shipments(draft: Draft, tasks: dict[str, Task], delivery_s: int) -> list[Shipment]:
    situation, job = draft.situation, draft.shape.job
    names, placed = situation.fleet.names, {run.step for run in draft.runs}
    shipments = []
    for sending in draft.sendings:
        readers = [tasks[step] for step in job.readers[sending.step] if step in placed]
        for lot, hops in zip(sending.lots, sending.routes(), strict=True):
            route = tuple(
                Hop(names[h[RECEIVER]], float(h[OPENS]), float(h[BEGINS]), float(h[ENDS])) for h in hops
            )
            if hops[-1][RECEIVER] >= situation.ground:
                needed_s = float(delivery_s + _PRODUCT_GRACE_S)
            else:
                reads_s = (task.start_s for task in readers if task.node == route[-1].to)
                needed_s = max(route[-1].end_s, min(reads_s, default=route[-1].end_s + _BACKUP_GRACE_S))
            source, output = names[hops[0][SENDER]], tasks[sending.step].output
            shipments.append(Shipment(output, tuple(lot), source, route, needed_s, situation.request.now_s))
    return shipments


def _duties(tasks: list[Task], shipments: list[Shipment]) -> dict[str, list[Task | Shipment]]:
    """By satellite: what its order holds."""
    duties: dict[str, list[Task | Shipment]] = {}
    for task in tasks:
        duties.setdefault(task.node, []).append(task)
    for shipment in shipments:
        duties.setdefault(shipment.source, []).append(shipment)
    return duties


def _orders(
    draft: Draft, duties: dict[str, list[Task | Shipment]], remains: Remains | None
) -> dict[str, OrderRoute]:
    before = _duties(list(remains.plan.tasks), list(remains.plan.shipments)) if remains else {}
    orders = {}
    for satellite in duties | before:
        now, then = duties.get(satellite, []), before.get(satellite, [])
        if then and Counter(now) == Counter(then):
            continue
        # Only a satellite that merely loses work can be out of reach here.
        if order := draft.situation.reach.order_route(satellite):
            size = sum(TASK_BYTES if isinstance(d, Task) else HOP_BYTES * (1 + len(d.route)) for d in now)
            if not _book_order(draft, order, ORDER_BYTES + size + HOP_BYTES * len(order.route)):
                raise UplinkFull(order.route[0].start_s)
            orders[satellite] = order
    return orders


def _book_order(draft: Draft, order: OrderRoute, size_bytes: int) -> bool:
    """The orders that a node sends in one bin may queue for half the order guard between them."""
    situation, sender = draft.situation, order.station
    fleet, table = situation.fleet, situation.contacts
    for hop in order.route:
        if fleet.is_station(sender):
            mbps = fleet.ground_link.up_mbps
        else:
            contacts = table.of(sender, hop.opens_s, hop.opens_s + 1)
            mbps = next(c.out_mbps for c in contacts if c.peer == hop.to)
        share = size_bytes * 8e-6 / mbps / max(1.0, fleet.settings.order_guard_s / 2)
        pool, start_s = situation.ledger.outbox(fleet.index[sender]), int(hop.start_s)
        if not try_book(draft.books, pool, start_s, start_s + 1, math.ceil(min(share, 0.25) * FULL), 0):
            return False
        sender = hop.to
    return True


def _bookings(draft: Draft, shipments: list[Shipment], remains: Remains | None) -> Rows:
    """The journal, with each store held no longer than is now known to be needed."""
    rows = draft.books.journal[: draft.books.length[0]].copy()
    if remains:
        taken_over = remains.bookings(draft.hold_until_s, shipments)
        rows[: len(taken_over)] = taken_over
    rows[np.flatnonzero(rows[:, FLAGS] & TO_THE_END), END] = draft.hold_until_s
    shape = draft.shape
    for run in draft.runs:
        if run.working_rows:
            exports = shape.strands[run.step].exports
            backups = [sending for sending in draft.sendings if sending.step in exports]
            if sum(len(lot) for b in backups for lot in b.lots) == sum(len(shape.pieces[s]) for s in exports):
                freed_s = max(backup.arrival_s for backup in backups) + RELEASE_S
                rows[run.working_rows, END], rows[run.working_rows, FLAGS] = freed_s, 0
    return rows
