"""Computes the summary figures of a run from what the clients and nodes logged.

Valid submissions with the same key count as one job. A job starts `not_before_s` after it is first submitted, or at
the `start_s` of its `booked` and `delivered` events if it has waited for daylight or for a time window. Its
latency is the time from that start to its first `delivered` event. A job that was not delivered has infinite latency,
which is written as None. A refused key may be submitted again, so if several workload lines share a key, the first line
that was admitted defines the job.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import msgspec
from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.job_format import parse_job
from overfly.runs.history import HistoryEntry
from overfly.workloads.workload import Submission

EVENTS = ("booked", "delivered", "failed", "planned", "pooled", "previewed")
"""The kinds of event that a summary reads."""


class Summary(Struct, frozen=True, kw_only=True):
    jobs: int
    admitted: int
    refused: int
    delivered: int
    failed: int
    cancelled: int
    late: int
    invalid_lines: int
    wait_p50_s: float | None
    wait_p95_s: float | None
    wait_p99_s: float | None
    first_preview_p50_s: float | None = None
    first_preview_p95_s: float | None = None
    """Both are of the time from a job's start to its first preview. A job with none counts its whole wait."""
    plan_ms_p50: float | None
    plan_ms_p99: float | None
    """Both percentiles of planning time cover the first planning of a job, even if it is refused, but not repairs."""
    speed: float
    wall_s: float
    cpu_s: float
    peak_memory_mb: float
    more: dict[str, object] = {}
    """Extra fields that only some runs report, such as a simulation's seed. `to_json` puts them at the top level."""

    def to_json(self) -> dict[str, object]:
        fields = msgspec.structs.asdict(self)
        del fields["more"]
        return {**fields, **self.more}


class Cost(Struct, frozen=True):
    """The time and memory that the run took on its host."""

    speed: float
    wall_s: float
    cpu_s: float
    peak_memory_mb: float


class _Line(Struct):
    job: Job
    sent_s: float
    code: int | None = None


def nearest_rank(ordered: Sequence[float], percent: int) -> float | None:
    """Return the `percent`th percentile of the sorted values `ordered`, by the nearest-rank method.

    Return None if there are no values, or if that percentile is infinite.
    """
    if not ordered:
        return None
    value = ordered[-(-len(ordered) * percent // 100) - 1]
    return round(value, 3) if math.isfinite(value) else None


def summarize(
    fleet: Fleet,
    workload: Sequence[Submission],
    history: Sequence[HistoryEntry],
    events: Iterable[Mapping[str, Any]],
    cost: Cost,
    more: Mapping[str, object],
) -> Summary:
    lines = _valid_lines(fleet, workload, history)
    jobs: dict[str, _Line] = {}
    for line in sorted(lines, key=lambda line: line.code not in (200, 201)):
        jobs.setdefault(line.job.key, line)

    delivered_s: dict[str, float] = {}
    starts_s = {key: line.sent_s + line.job.not_before_s for key, line in jobs.items()}
    failed = {call.key for call in history if call.status == "failed"}
    previewed_s: dict[str, float] = {}
    plan_ms = []
    for event in events:
        if "start_s" in event:
            starts_s[event["job"]] = event["start_s"]
        if event["event"] == "delivered":
            delivered_s[event["job"]] = min(event["t"], delivered_s.get(event["job"], math.inf))
        elif event["event"] == "failed":
            failed.add(event["job"])
        elif event["event"] == "previewed":
            previewed_s[event["job"]] = min(event["t"], previewed_s.get(event["job"], math.inf))
        elif event["event"] == "planned" and not event.get("repair"):
            plan_ms.append(event["ms"])
    plan_ms.sort()

    waits_s = {key: delivered_s.get(key, math.inf) - starts_s[key] for key in jobs}
    ordered_s = sorted(waits_s.values())
    firsts_s = sorted(
        previewed_s[key] - starts_s[key] if key in previewed_s else waits_s[key] for key in jobs
    )
    admitted = {call.key for call in history if call.code in (200, 201)} | delivered_s.keys() | failed
    return Summary(
        jobs=len(jobs),
        admitted=len(admitted & jobs.keys()),
        refused=sum(line.code == 409 and key not in admitted for key, line in jobs.items()),
        delivered=len(delivered_s.keys() & jobs.keys()),
        failed=len(failed & jobs.keys()),
        cancelled=len({call.key for call in history if call.status == "cancelled"}),
        late=sum(line.job.deadline_s < waits_s[key] < math.inf for key, line in jobs.items()),
        invalid_lines=len(workload) - len(lines),
        wait_p50_s=nearest_rank(ordered_s, 50),
        wait_p95_s=nearest_rank(ordered_s, 95),
        wait_p99_s=nearest_rank(ordered_s, 99),
        first_preview_p50_s=nearest_rank(firsts_s, 50),
        first_preview_p95_s=nearest_rank(firsts_s, 95),
        plan_ms_p50=nearest_rank(plan_ms, 50),
        plan_ms_p99=nearest_rank(plan_ms, 99),
        speed=round(cost.speed, 2),
        wall_s=round(cost.wall_s, 2),
        cpu_s=round(cost.cpu_s, 2),
        peak_memory_mb=round(cost.peak_memory_mb, 1),
        more=dict(more),
    )


def _valid_lines(
    fleet: Fleet, workload: Sequence[Submission], history: Sequence[HistoryEntry]
) -> list[_Line]:
    """Return each valid job in `workload`, with the time when it was first sent and the last HTTP status it got."""
    first_sent_s: dict[int | None, float] = {}
    last_code: dict[int | None, int | None] = {}
    for call in history:
        first_sent_s.setdefault(call.line, call.sent)
        last_code[call.line] = call.code
    lines = []
    for number, submission in enumerate(workload):
        try:
            job = parse_job(submission.job, fleet)
        except InputError:
            continue
        lines.append(_Line(job, first_sent_s.get(number, submission.at_s), last_code.get(number)))
    return lines
