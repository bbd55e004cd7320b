"""Checks the rules for the orders that have shared tiles.

- `submitted.jsonl` and the `pooled` events say what was run, and an order without such an event was run as it is.
- A cell is a job of one tile, and all lie on one grid.
- An order's cells cover all its ground, with no fewer MB for each km², and its product shows no other ground.
- Each is captured at or after the order's start, and on its terms.
- The order keeps its priority, its start and its deadline, and every step that it asked for is run.
- No cell is cancelled while an order needs it.

`pooled.py` has put the jobs that merge in the orders' places, so all other rules hold for them and for the cells.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import combinations

import shapely
from msgspec.structs import replace
from shapely.geometry.base import BaseGeometry

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Captured
from overfly.audit.executions import check_start
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.imaging.camera import TILE_DEG, window_of
from overfly.imaging.footprints import ground_of
from overfly.imaging.grid import lon_stretch, wrap_lon
from overfly.model.errors import InputError
from overfly.model.jobs.job import CAPTURE, MOSAIC, PRODUCT, Job, Step
from overfly.model.jobs.job_format import fingerprint, parse_job
from overfly.workloads.workload import Submission

_ROUNDING_DEG = 2e-5
_APART_DEG = 0.9 * TILE_DEG
"""Two cells of one grid are at least this far apart, one way or the other."""


def check_pool(audit: Audit) -> None:
    """Apply the rules that are not about one job."""
    run, places = audit.record.pooled_run, set[tuple[float, float]]()
    for key in sorted({event.job for event in audit.record.pooled} - run.orders.keys()):
        audit.flag(Rule.POOL_RECORD, f"job {key}: is pooled, but is not both in the workload and submitted")
    for key in sorted(run.cells):
        if (cell := audit.job(key)) and (capture := _tile_of(cell)):
            places.add((capture.lat, capture.lon))
        else:
            audit.flag(Rule.POOL_CELL, f"job {key}: is not in the workload, and is no job of one whole tile")
    rows = defaultdict[int, list[tuple[float, float]]](list)
    for place in sorted(places):
        for row in (math.floor(place[0] / _APART_DEG), math.floor(place[0] / _APART_DEG) + 1):
            rows[row].append(place)
    for one, other in sorted(
        {pair for row in rows.values() for pair in combinations(row, 2) if _overlap(*pair)}
    ):
        audit.flag(Rule.POOL_CELL, f"the cells at {one} and {other} are not of one grid")


def _overlap(one: tuple[float, float], other: tuple[float, float]) -> bool:
    is_level = abs(one[0] - other[0]) < _APART_DEG
    return is_level and abs(wrap_lon(one[1] - other[1])) < _APART_DEG * lon_stretch(one[0])


def check_order(audit: Audit, log: JobLog) -> None:
    """Compare the job that was run under a key with what was ordered."""
    run = audit.record.pooled_run
    if not (run.submitted and (job := log.job) and log.all(Booked)):
        return
    if (ran := _job_of(audit, run.submitted.get(log.key))) is None or fingerprint(ran) != fingerprint(job):
        return audit.flag(Rule.POOL_RECORD, f"job {log.key}: was admitted, but is not among those submitted")
    if log.key not in run.orders:
        return
    if (order := _job_of(audit, run.orders[log.key])) is None:
        return audit.flag(Rule.POOL_RECORD, f"job {log.key}: is pooled, but is invalid")
    named = {frozenset(event.cells) for event in audit.pooled[log.key]}
    if named != {keys := frozenset(step.job for step in job.product_steps)} or not keys <= run.cells:
        return audit.flag(
            Rule.POOL_RECORD, f"job {log.key}: does not merge just the cells that its event names"
        )
    cells = {key: cell for key in sorted(keys) if (cell := audit.job(key)) and _tile_of(cell)}
    if len(cells) < len(keys):
        return  # `check_pool` says so.
    if order.start != "now":
        check_start(audit, log, order)
    for rule, wrongs in (
        (Rule.POOL_GROUND, _wrong_ground(order, job, cells)),
        (Rule.POOL_TERMS, _wrong_terms(audit, log, order, job, cells)),
        (Rule.POOL_STEPS, _wrong_steps(order, job, cells)),
        (Rule.POOL_CANCELLED, _wrong_cancellations(audit, log, cells)),
    ):
        if wrong := next(wrongs, None):
            audit.flag(rule, f"job {log.key}: {wrong}")


def _job_of(audit: Audit, line: Submission | None) -> Job | None:
    with suppress(InputError):
        return parse_job(line.job, audit.fleet) if line else None
    return None


def _captures(job: Job) -> list[Step]:
    return [step for step in job.steps if step.op == CAPTURE]


def _tile_of(cell: Job) -> Step | None:
    sources = [step for step in cell.steps if not step.inputs]
    return sources[0] if [(it.op, it.outline) for it in sources] == [(CAPTURE, ())] else None


def _wrong_ground(order: Job, job: Job, cells: dict[str, Job]) -> Iterator[str]:
    def density(capture: Step) -> float:
        return capture.size_mb / window_of(capture).ground

    def is_within(part: BaseGeometry, whole: list[BaseGeometry]) -> bool:
        return bool(shapely.union_all(whole).buffer(_ROUNDING_DEG, join_style="mitre").covers(part))

    tiles = [(step, cells[step.job].steps[0]) for step in job.product_steps]
    shown = [(tile, ground_of(tile) & ground_of(replace(tile, outline=step.outline))) for step, tile in tiles]
    for capture in _captures(order):
        if not is_within(ground := ground_of(capture), [part for _, part in shown]):
            yield f"its cells do not cover {capture.id}"
        elif not is_within(
            ground, [part for tile, part in shown if density(tile) >= 0.9999 * density(capture)]
        ):
            yield f"a cell has fewer MB for each km² than {capture.id}"
    if not is_within(shapely.union_all([part for _, part in shown]), list(map(ground_of, _captures(order)))):
        yield "shows ground that was not ordered"


def _wrong_terms(audit: Audit, log: JobLog, order: Job, job: Job, cells: dict[str, Job]) -> Iterator[str]:
    if (job.priority, job.deadline_s, job.start) != (order.priority, order.deadline_s, "now"):
        yield "has not kept its priority and its deadline"
    if job.not_before_s < order.not_before_s or (
        order.start == "now" and job.not_before_s > order.not_before_s
    ):
        yield "has not kept its start"
    for key, cell in cells.items():
        for event in audit.job_logs[key].all(Captured):
            if event.start < log.start_s - SKEW_S:
                yield f"{key} is captured at {event.start:.1f} s, before its start at {log.start_s:.1f} s"
        for capture in _captures(order):
            if not _keeps_to(cell.steps[0], capture, audit):
                yield f"{key} is not on the terms of {capture.id}"
            if capture.max_cloud_percent is not None and (order.if_cloudy, cell.if_cloudy) == (
                "fail",
                "deliver_best",
            ):
                yield f"{key} may be cloudier than {capture.id} allows"


def _keeps_to(tile: Step, asked: Step, audit: Audit) -> bool:
    def limits(step: Step) -> list[float]:
        """Each is the stricter, the lower it is."""
        from_s, until_s = step.window_s(audit.fleet.epoch)
        sun_deg = None if step.min_sun_elevation_deg is None else -step.min_sun_elevation_deg
        given = -from_s, until_s, sun_deg, step.max_off_nadir_deg, step.max_cloud_percent
        return [math.inf if it is None else it for it in given]

    is_alike = len({(it.baseline_s, it.before_baseline, it.baseline_boxes) for it in (tile, asked)}) == 1
    return is_alike and all(ours <= theirs for ours, theirs in zip(limits(tile), limits(asked), strict=True))


def _wrong_steps(order: Job, job: Job, cells: dict[str, Job]) -> Iterator[str]:
    """An order of one tile needs a mosaic that it has not asked for."""
    asked, run = _ways(order, {}), _ways(job, cells)
    if len(_captures(order)) == 1 and all(MOSAIC not in way for way in asked):
        run = {tuple(op for op in way if op != MOSAIC) for way in run}
    if run != asked:
        yield f"asked for {' and '.join(map(', '.join, sorted(asked)))}, but has other steps"
    for key, cell in cells.items():
        if any(len(step.inputs) > 1 for step in cell.steps):
            yield f"{key} merges in orbit"


def _ways(job: Job, cells: dict[str, Job]) -> set[tuple[str, ...]]:
    """Return the operations on each way from a capture to the product."""
    ways: dict[str, set[tuple[str, ...]]] = {}
    for step in job.steps[:-1]:
        if step.op == PRODUCT and step.job in cells:
            ways[step.id] = _ways(cells[step.job], {})
        else:
            before = {way for source in step.inputs for way in ways[source]} or {()}
            ways[step.id] = {(*way, step.op) for way in before}
    return ways[job.product]


def _wrong_cancellations(audit: Audit, log: JobLog, cells: dict[str, Job]) -> Iterator[str]:
    for cell in map(audit.job_logs.__getitem__, cells):
        if cell.ending == "cancelled" and cell.ended_s < log.ended_s - (log.ending == "cancelled") * SKEW_S:
            yield f"needed {cell.key}, which was cancelled at {cell.ended_s:.1f} s"
