"""Computes a run's statistics from its record, and checks that `summary.json` agrees with them."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Sequence

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Delivered, Replanned
from overfly.audit.feasibility import explained, overran, relied_on
from overfly.audit.job_log import ANSWERED, JobLog
from overfly.audit.outages import Outage
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Figure, Rule
from overfly.model.job import CAPTURE

Figures = dict[str, Figure]

_SIZES = {"1": range(1, 2), "2_to_4": range(2, 5), "5_to_8": range(5, 9), "9_or_more": range(9, 1 << 30)}
_MISS_ECHO_S = 3 * 3600
"""How long after a `miss` fault a new plan may still be attributed to that fault."""


def percentiles(name: str, values: Iterable[float], ranks: Sequence[int] = (50, 95, 99)) -> Figures:
    """Return the nearest-rank percentiles `ranks` of `values`, each under the key `name.format(rank)`.

    The result is empty if there are no values. An infinite percentile is given as None.
    """
    ordered = sorted(values)
    picked = {name.format(p): ordered[math.ceil(p * len(ordered) / 100) - 1] for p in ranks if ordered}
    return {key: value if value < math.inf else None for key, value in picked.items()}


def job_figures(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    jobs = [(log, log.job) for log in logs if log.job]
    late = [log for log, _ in jobs if log.late()]
    figures: Figures = {
        "jobs": len(jobs),
        "admitted": sum(log.admission is not None for log, _ in jobs),
        "refused": sum(log.refused for log, _ in jobs),
        **{end: sum(log.ending == end for log, _ in jobs) for end in ("delivered", "failed", "cancelled")},
        "late": len(late),
        "late_through_overrun": sum(overran(audit, log) and not explained(audit, log) for log in late),
        **percentiles("wait_p{}_s", (log.wait_s for log, _ in jobs)),
    }
    for priority in ("urgent", "routine"):
        waits_s = (log.wait_s for log, job in jobs if job.priority == priority)
        figures |= percentiles(f"{priority}_wait_p{{}}_s", waits_s)
    captures = [(log, sum(step.op == CAPTURE for step in job.steps)) for log, job in jobs]
    for label, counts in _SIZES.items():
        waits_s = (log.wait_s for log, count in captures if count in counts)
        figures |= percentiles(f"captures_{label}_wait_p{{}}_s", waits_s)
    if steps := sum(len({output.step for output in log.made}) for log, _ in jobs):
        figures["executions_per_step"] = sum(len(log.made) for log, _ in jobs) / steps
    if (met := likely_by_met(logs)) is not None:
        figures["likely_by_met_share"] = met
    gap_s = _longest_admission_gap_s(logs)
    figures["longest_admission_gap_s"] = gap_s
    if not audit.record.summary.simulated:
        figures["longest_admission_gap_wall_s"] = gap_s / audit.record.summary.speed
    return figures


def likely_by_met(logs: Iterable[JobLog]) -> float | None:
    """Return the share of the jobs that were delivered by the nine-in-ten time that they were given at admission.

    Cancelled jobs do not count. Return None if no job was given such a time.
    """
    firsts = ((log, min(log.all(Booked), key=lambda e: e.t, default=None)) for log in logs)
    met = [
        log.ending == "delivered" and log.ended_s <= first.likely_by_s
        for log, first in firsts
        if first and first.likely_by_s is not None and log.ending != "cancelled"
    ]
    return sum(met) / len(met) if met else None


def repair_figures(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    """Return the run's statistics about faults and replanned jobs.

    A `replanned` event names the nodes that it blames, but not the fault. So the statistics per `miss` fault are
    valid only for a run that has no other kind of fault.
    """
    figures: Figures = {
        "faults": len(audit.outages.all),
        "overruns": len(audit.overruns_s),
        "jobs_replanned": sum(bool(log.all(Replanned)) for log in logs),
    }
    misses = [o for o in audit.outages.all if o.kind == "miss" and o.end_s < math.inf]
    if not misses:
        return figures
    peers = [_peers(audit, miss) for miss in misses]
    depended: dict[tuple[int, str], bool] = {}
    for log in logs:
        for event in log.all(Replanned):
            # A new plan may blame either end of the failed contact. Prefer a miss whose own node is blamed.
            causes = [
                (miss.nodes[0] in event.about, miss.end_s, i)
                for i, miss in enumerate(misses)
                if -audit.tolerance.act_s < event.t - miss.end_s < _MISS_ECHO_S
                and not peers[i].isdisjoint(event.about)
            ]
            if causes:
                i = max(causes)[2]
                depended.setdefault((i, log.key), misses[i].nodes[0] in relied_on(log, event.t - 1e-6))
    return figures | {
        "misses_struck": len(misses),
        "jobs_replanned_per_miss": len(depended) / len(misses),
        "jobs_replanned_not_depending_on_miss": sum(not depends for depends in depended.values()),
    }


def check_summary(audit: Audit, logs: Sequence[JobLog]) -> None:
    summary, figures = audit.record.summary, audit.verdict.figures
    for name in ("jobs", "admitted", "refused", "delivered", "failed"):
        if getattr(summary, name) != figures[name]:
            audit.flag(
                Rule.SUMMARY, f"{name} is {getattr(summary, name)}, but the record shows {figures[name]}"
            )
    # Clients can learn of a delivery before it is logged, if a site dies just then. Either time will do.
    jobs = [(log, log.job) for log in logs if log.job]
    act_s = audit.tolerance.act_s
    min_s = [log.wait_s - SKEW_S for log, _ in jobs]
    max_s = [min((e.t for e in log.all(Delivered)), default=math.inf) - log.start_s for log, _ in jobs]
    max_late = sum(job.deadline_s - act_s < s < math.inf for (_, job), s in zip(jobs, max_s, strict=True))
    if not sum(log.late(by_s=SKEW_S) for log, _ in jobs) <= summary.late <= max_late:
        audit.flag(Rule.SUMMARY, f"late is {summary.late}, but the record shows {figures['late']}")
    least, most = percentiles("wait_p{}_s", min_s), percentiles("wait_p{}_s", max_s)
    for name in least:
        said = getattr(summary, name)
        if not _number(least[name]) <= _number(said) <= _number(most[name]) + act_s:
            audit.flag(Rule.SUMMARY, f"{name} is {said}, but the record shows {figures[name]}")


def _number(figure: Figure) -> float:
    return math.inf if figure is None else figure


def _peers(audit: Audit, miss: Outage) -> set[str]:
    """Return the node of a `miss` fault, and every node that it was in contact with when the fault struck."""
    contacts = audit.record.contacts
    opened = bisect_right(contacts, miss.end_s + SKEW_S, key=lambda contact: contact.start_s)
    node, since_s = miss.nodes[0], miss.end_s - audit.tolerance.act_s
    return {node}.union(*((c.a, c.b) for c in contacts[:opened] if c.end_s >= since_s and node in (c.a, c.b)))


def _longest_admission_gap_s(logs: Sequence[JobLog]) -> float:
    """Return the longest time for which a submission was waiting and no valid submission was answered."""
    waits = []
    for log in logs:
        answer = next((call for call in log.submits if call.code in ANSWERED), None)
        if answer and answer.code != 422:
            waits.append((log.submits[0].sent, answer.returned))
    answers_s = sorted(answered_s for _, answered_s in waits)
    longest_s, since_s = 0.0, math.inf
    waiting_since = {}
    for sent_s, answered_s in sorted(waits, key=lambda wait: -wait[1]):
        waiting_since[answered_s] = since_s = min(since_s, sent_s)
    for before_s, answered_s in zip([-math.inf, *answers_s], answers_s, strict=False):
        longest_s = max(longest_s, answered_s - max(before_s, waiting_since[answered_s]))
    return longest_s
