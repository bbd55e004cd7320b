"""Computes the statistics that a report shows for one run. The record is trusted: `overfly check` verifies it."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.audit.batch import Held, Packed, joined_stores
from overfly.audit.context import Audit
from overfly.audit.critical_path import critical_path, time_spent_s
from overfly.audit.events import Replanned, Stored
from overfly.audit.holdings import trace_outputs
from overfly.audit.job_log import JobLog
from overfly.audit.outages import ONE_SHOT
from overfly.audit.record import Summary, gc_paused, read_record
from overfly.audit.stores import Stores
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.operations.latency import PARTS
from overfly.processes.parallel import side_by_side
from overfly.reports.incidents import Comparison, compare

Floats = NDArray[np.float64]

_STEPS_S = (300, 600, 900, 1800, 3600, 7200, 14400, 43200, 86400)
_MAX_STEPS = 64


class Jobs(NamedTuple):
    """Statistics of a run's valid jobs, as parallel arrays with one row for each job."""

    keys: list[str]
    start_s: Floats
    wait_s: Floats
    """The latency, which is infinite for a job that was not delivered."""
    captures: Floats
    replanned: NDArray[np.bool_]
    spent_s: Floats
    """Seconds on the critical path, with one column for each of `PARTS`. The row of an undelivered job is zero."""


class Use(NamedTuple):
    """The share of each of the fleet's resources that is in use, from 0 to 1, in each time bin."""

    crosslinks: Floats
    passes: Floats
    processors: Floats
    mean_store: Floats
    fullest_store: Floats


class Measures(NamedTuple):
    name: str
    fleet: Fleet
    summary: Summary
    jobs: Jobs
    edges_s: Floats
    """The edges of the time bins."""
    use: Use
    nodes_down: Floats
    new_plans_per_hour: Floats
    faults: Counter[str]
    incidents: Comparison
    refusals: Counter[str]


class _Batch(NamedTuple):
    """What some of the jobs add to the measures."""

    jobs: Jobs
    moved_mb: Floats
    """The job data that crossed in each time bin, with a row for crosslinks and one for passes."""
    held: Held
    replans_s: list[float]
    refusals: list[str]


@gc_paused()
def measure(folder: Path, name: str) -> Measures:
    audit = Audit(record := read_record(folder))
    fleet, outages = record.fleet, audit.outages
    step_s = next((s for s in _STEPS_S if record.end_s <= s * _MAX_STEPS), _STEPS_S[-1])
    edges_s = np.arange(0, max(1, record.end_s) + step_s, step_s, dtype=np.float64)
    batches = side_by_side([partial(_batch, audit, edges_s, logs) for logs in audit.job_logs.batches()])
    keys, *columns = zip(*(batch.jobs for batch in batches), strict=True)
    down = [(o.begin_s, o.end_s, len(o.nodes)) for o in outages.all if o.kind not in ONE_SHOT]
    busy = [(*step, 1) for steps in record.steps_at.values() for step in steps]
    return Measures(
        name,
        fleet,
        record.summary,
        Jobs(list(chain(*keys)), *map(np.concatenate, columns)),
        edges_s,
        Use(
            *_link_use(audit, np.sum([batch.moved_mb for batch in batches], axis=0), edges_s),
            _mean_level(busy, edges_s) / sum(node.processors for node in fleet.capabilities.values()),
            *_store_use(audit, batches, edges_s),
        ),
        _mean_level(down, edges_s),
        np.histogram([t for batch in batches for t in batch.replans_s], edges_s)[0] * 3600 / step_s,
        Counter(outage.kind for outage in outages.all),
        compare(record, outages),
        Counter(reason for batch in batches for reason in batch.refusals),
    )


def _batch(audit: Audit, edges_s: Floats, batch: Iterable[JobLog]) -> _Batch:
    logs, stores = [], Stores(audit)
    for log in batch:
        if log.job:
            log.require_known_steps()
            stores.add(log, trace_outputs(audit, log, audit.sizes_mb(log.job)))
            logs.append(log)
    pieces = [p for log in logs for p in log.all(Stored) if p.source and p.source not in audit.stations]
    ways = ([piece for piece in pieces if (piece.node in audit.stations) == down] for down in (False, True))
    moved_mb = [
        np.histogram([p.t for p in way], edges_s, weights=[p.size_mb for p in way])[0] for way in ways
    ]
    refusals = (call for log in logs if log.refused for call in log.submits[-1:])
    return _Batch(
        _jobs(logs, audit.fleet),
        np.array(moved_mb),
        Packed(stores.held.items()),
        [event.t for log in logs for event in log.all(Replanned)],
        [(call.reason or "no reason given").removeprefix("refused: ") for call in refusals],
    )


def _jobs(logs: Sequence[JobLog], fleet: Fleet) -> Jobs:
    spent_s = [list(time_spent_s(critical_path(log, fleet)).values()) for log in logs]
    return Jobs(
        [log.key for log in logs],
        np.array([log.start_s for log in logs]),
        np.array([log.wait_s for log in logs]),
        np.array([sum(step.op == CAPTURE for step in log.job.steps) for log in logs if log.job]),
        np.array([bool(log.all(Replanned)) for log in logs], bool),
        np.array(spent_s).reshape(-1, len(PARTS)),
    )


def _link_use(audit: Audit, moved_mb: Floats, edges_s: Floats) -> tuple[Floats, Floats]:
    """Return the share of crosslink capacity, and of downlink capacity, that job data used in each time bin."""
    shares, contacts = [], [c for c in audit.record.contacts if not c.is_hail]
    for down, ways in ((False, 2), (True, 1)):
        rates = [(c.start_s, c.end_s, ways * c.mbps / 8) for c in contacts if (c.b in audit.stations) == down]
        room_mb = _mean_level(rates, edges_s) * np.diff(edges_s)
        shares.append(np.divide(moved_mb[int(down)], room_mb, out=np.zeros(len(room_mb)), where=room_mb > 1))
    return shares[0], shares[1]


def _store_use(audit: Audit, batches: Sequence[_Batch], edges_s: Floats) -> tuple[Floats, Floats]:
    """Return the share of storage in use in each time bin: the mean over all satellites, and the maximum."""
    fleet, stores = audit.fleet, joined_stores(audit, (batch.held for batch in batches))
    levels = [
        np.zeros(len(edges_s) - 1),
        *(
            _mean_level(held_mb, edges_s) / fleet.capabilities[node].storage_mb
            for node, held_mb in stores.held.items()
        ),
    ]
    shares = np.array(levels)
    return shares.sum(axis=0) / len(fleet.satellites), shares.max(axis=0)


def _mean_level(spans: Sequence[Sequence[float]] | Sequence[float], edges_s: Floats) -> Floats:
    """Return the time average of a sum of rectangular pulses, in each bin between `edges_s`.

    Each of `spans` is one pulse: its start, its end and its height.
    """
    start_s, end_s, height = np.array(spans, np.float64).reshape(-1, 3).T
    time_s = np.concatenate([edges_s[:1], start_s, end_s, edges_s[-1:]]).clip(edges_s[0], edges_s[-1])
    order = np.argsort(time_s, kind="stable")
    level = np.cumsum(np.concatenate([[0], height, -height, [0]])[order])
    area = np.concatenate([[0], np.cumsum(level[:-1] * np.diff(time_s[order]))])
    means: Floats = np.diff(np.interp(edges_s, time_s[order], area)) / np.diff(edges_s)
    return means


def rank(values: Floats, percent: float) -> float:
    """Return a percentile by nearest rank. Returns NaN if there are no values."""
    return float(np.sort(values)[math.ceil(percent * len(values) / 100) - 1]) if len(values) else math.nan
