"""Formats jobs and their dry runs as text."""

from collections.abc import Sequence
from datetime import datetime

from overfly.model.inputs.times import duration_text, mission_text
from overfly.model.jobs.job import JobRecord, Quote
from overfly.reports.units import minutes


def job_line(job: JobRecord) -> str:
    if job.status == "delivered" and job.ended_s is not None:
        detail = f" after {minutes(job.ended_s - job.start_s)}"
        detail += f", and since {job.removed}" if job.removed else ""
    elif job.ended:
        detail = f": {job.reason}" if job.reason else ""
    else:
        detail = f", expected {minutes(job.expected_s - job.start_s)} after its start"
        if job.status == "accepted" and job.submitted_s and job.start_s >= job.submitted_s + 60:
            wait = duration_text(60 * round((job.start_s - job.submitted_s) / 60))
            detail += f", which is {wait} after it was ordered"
        detail += _likely(job, job.start_s)
    setback = " (set back: `overfly explain` says why)" if job.setback and not job.reason else ""
    return f"{job.key}: {job.status}{detail}{setback}"


def job_table(jobs: Sequence[JobRecord], epoch: datetime) -> str:
    width = max(3, *(len(job.key) for job in jobs))
    lines = [f"{'KEY':<{width}}  {'STATUS':<11}  {'LATENCY':>10}  END"]
    for job in jobs:
        wait_s = (job.expected_s if job.ended_s is None else job.ended_s) - job.start_s
        arrives = job.status == "delivered" or not job.ended
        marks = {
            f"expected{_likely(job, job.start_s)}": not job.ended,
            "urgent": job.priority == "urgent",
            "set back": job.setback,
            "late": arrives and job.start_s + wait_s > job.due_s,
        }
        note = job.reason or ", ".join(mark for mark, holds in marks.items() if holds)
        wait = minutes(wait_s) if arrives else "-"
        end = mission_text(epoch, job.start_s + wait_s)
        lines.append(f"{job.key:<{width}}  {job.status:<11}  {wait:>10}  {end}  {note}".rstrip())
    return "\n".join(lines)


def quote_line(quote: Quote, epoch: datetime) -> str:
    steps: dict[str, list[str]] = {}
    for step, node in quote.nodes.items():
        steps.setdefault(f"at the station {node}" if node in quote.stations else f"on {node}", []).append(
            step
        )
    wait_s = quote.start_s - quote.submitted_s
    waits = f" It would wait {minutes(wait_s)} for its start." if wait_s >= 60 else ""
    captured = (
        f"Captured by {', '.join(quote.satellites)} from {mission_text(epoch, quote.first_capture_s)}. "
    )
    return (
        f"It fits: delivered at {mission_text(epoch, quote.expected_s)}, in "
        f"{minutes(quote.expected_s - quote.submitted_s)}{_likely(quote, quote.submitted_s)}.{waits} "
        f"{captured * bool(quote.satellites)}Nothing is reserved."
    ) + "".join(f"\n  {place}: {', '.join(there)}" for place, there in steps.items())


def _likely(job: JobRecord | Quote, from_s: float) -> str:
    by_s = job.likely_by_s
    return "" if by_s is None else f" (nine in ten take at most {minutes(by_s - from_s)})"
