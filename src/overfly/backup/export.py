"""`overfly export`: writes a running fleet's demand and faults as files, which a study or a simulation plays again."""

import math
from bisect import bisect_left
from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct

from overfly.client import Client
from overfly.model.calls.backup import Snapshot
from overfly.model.errors import Gone, InputError, Refused
from overfly.model.inputs.own_files import is_foreign, refuse_taken
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.workloads.faults import write_faults
from overfly.workloads.replay import MAX_HOURS, faults_of, origin_s, submission_of
from overfly.workloads.workload import write_workload

WORKLOAD, FAULTS, STUDY = "workload.jsonl", "faults.jsonl", "study.toml"
_SIGN = "# Written by `overfly export`."
_DISORDER_S = 3600
"""The archive is in the order in which ends were written, which may be this much later than they happened."""


class Exported(Struct, frozen=True):
    study: str
    since_s: float
    until_s: float
    jobs: int
    faults: int
    left_out: int
    """The jobs whose steps have expired, or that read other jobs' products, or that name their satellite."""
    refused: int
    """The refusals in the span. A refused job leaves no record, so the workload lacks these."""
    unread_sites: tuple[str, ...]
    """The control sites that did not answer. The faults lack the times at which they led."""


def export(client: Client, folder: Path, span_s: float, until_s: float | None = None) -> Exported:
    if is_foreign(folder / STUDY, _SIGN.encode()) or not (folder / STUDY).exists():
        refuse_taken(folder, (WORKLOAD, FAULTS, STUDY), "export", "--out")
    snapshot = client.snapshot()
    until_s = snapshot.now_s if until_s is None else min(until_s, snapshot.now_s)
    since_s = max(0, until_s - span_s)
    lines = [
        submission_of(history.record, history.job, origin_s(since_s)) if history else None
        for history in _histories(client, snapshot, since_s, until_s)
    ]
    if not (workload := sorted(filter(None, lines), key=lambda line: line.at_s)):
        raise InputError("--last: the fleet has no job to export from that span; give a longer one")
    logbook, hosts = client.logbook(span_s, until_s, outages=True), client.fleet_status().hosts
    nodes = {node for host in hosts for node in host.nodes}
    down = {node for host in hosts for node in host.down or ()}
    faults = faults_of((it for it in logbook.outages if it.node in nodes), down, since_s, until_s)
    folder.mkdir(parents=True, exist_ok=True)
    settings = [_SIGN, 'title = "What to buy next"', "purchases = true", f'workload = "{WORKLOAD}"']
    # Both are rounded outward, so that the span has every job at its rounded time.
    from_s = math.floor(since_s)
    hours = math.ceil((until_s + 0.1 - from_s) / 3.6) / 1000
    settings += [f"since_s = {from_s}", *[f"hours = {hours}"] * (hours <= MAX_HOURS)]
    (folder / STUDY).write_text("\n".join([*settings, *[f'faults = "{FAULTS}"'] * bool(faults), ""]))
    write_workload(folder / WORKLOAD, workload)
    write_faults(folder / FAULTS, faults)
    counts = len(workload), len(faults), len(lines) - len(workload), sum(it.count for it in logbook.refusals)
    return Exported(str(folder / STUDY), since_s, until_s, *counts, logbook.unread_sites)


def _histories(
    client: Client, snapshot: Snapshot, since_s: float, until_s: float
) -> Iterator[JobHistory | None]:
    """Yield the history of each job that was submitted in the span, or None if that is gone."""

    def is_wanted(record: JobRecord) -> bool:
        return since_s <= record.submitted_s <= until_s

    def may_have_any(number: int) -> bool:
        # A tombstone is filed long after its job has ended, and says nothing of the order.
        records = (job.history.record for job in client.segment(number))
        ends_s = [record.ended_s or 0 for record in records if not record.removed]
        return not ends_s or max(ends_s) >= since_s - _DISORDER_S

    def history_of(key: str) -> JobHistory | None:
        try:
            return client.history(key)
        except (Gone, Refused):  # It has expired, or was found again after a loss.
            return None

    numbers = range(1, snapshot.segments + 1)
    keys = {change.job.key for change in snapshot.jobs if is_wanted(change.job)}
    yield from map(history_of, sorted(keys))
    for number in numbers[bisect_left(numbers, True, key=may_have_any) :]:
        for job in client.segment(number):
            if is_wanted(record := job.history.record) and record.key not in keys:
                keys.add(record.key)
                yield job.history
