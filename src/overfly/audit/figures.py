"""Computes a run's statistics from its record, and checks that `summary.json` agrees with them."""

import math
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import UNSET

from overfly.audit.context import Audit
from overfly.audit.dependencies import Span, relied_on
from overfly.audit.events import Booked, Delivered, Replanned
from overfly.audit.feasibility import explained
from overfly.audit.job_log import ANSWERED, JobLog
from overfly.audit.outages import Outage
from overfly.audit.overruns import overran
from overfly.audit.previews import first_preview_s
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Figure, Rule
from overfly.model.jobs.job import CAPTURE, Job
from overfly.model.jobs.job_format import job_for_any_fleet

Figures = dict[str, Figure]

_SIZES = {"1": range(1, 2), "2_to_4": range(2, 5), "5_to_8": range(5, 9), "9_or_more": range(9, 1 << 30)}
_FIRST_PREVIEW = "first_preview_p{}_s"
_MISS_ECHO_S = 3 * 3600
"""How long after a `miss` fault a new plan may still be attributed to that fault."""


def percentiles(name: str, values: Iterable[float], ranks: Sequence[int] = (50, 95, 99)) -> Figures:
    """Return the nearest-rank percentiles `ranks` of `values`, each under the key `name.format(rank)`.

    The result is empty if there are no values. An infinite percentile is given as None.
    """
    ordered = sorted(values)
    picked = {name.format(p): ordered[math.ceil(p * len(ordered) / 100) - 1] for p in ranks if ordered}
    return {key: value if value < math.inf else None for key, value in picked.items()}


class Outcome(NamedTuple):
    """All that the statistics need to know of one valid job."""

    priority: str
    captures: int
    is_admitted: bool
    is_refused: bool
    ending: str | None
    wait_s: float
    logged_wait_s: float
    """The time until the delivery was logged. Clients can learn of it sooner, if a site dies just then."""
    deadline_s: float
    is_late: bool
    is_surely_late: bool
    is_late_through_overrun: bool
    steps: int
    executions: int
    met_likely_by: bool | None
    """Whether it was delivered by the nine-in-ten time given at admission, if it had one and was not cancelled."""
    asks_for_previews: bool
    first_preview_s: float | None

    def until_preview_s(self, wait_s: float) -> float:
        """Return the time to its first preview. A job with none counts its whole wait."""
        return wait_s if self.first_preview_s is None else self.first_preview_s


def outcome_of(audit: Audit, log: JobLog, job: Job) -> Outcome:
    likely_by_s = next((plan.likely_by_s for plan in log.all(Booked) if log.ending != "cancelled"), None)
    line = audit.record.pooled_run.orders.get(log.key)
    ordered = (line and job_for_any_fleet(line.job)) or job
    return Outcome(
        priority=job.priority,
        captures=sum(step.op == CAPTURE for step in ordered.steps),
        is_admitted=log.admission is not None,
        is_refused=log.refused,
        ending=log.ending,
        wait_s=log.wait_s,
        logged_wait_s=min((event.t for event in log.all(Delivered)), default=math.inf) - log.start_s,
        deadline_s=job.deadline_s,
        is_late=log.late(),
        is_surely_late=log.late(by_s=SKEW_S),
        is_late_through_overrun=log.late() and overran(audit, log) and not explained(audit, log),
        steps=len({output.step for output in log.made}),
        executions=len(log.made),
        met_likely_by=None
        if likely_by_s is None
        else log.ending == "delivered" and log.ended_s <= likely_by_s,
        asks_for_previews=job.preview,
        first_preview_s=first_preview_s(log),
    )


def job_figures(jobs: Sequence[Outcome]) -> Figures:
    figures: Figures = {
        "jobs": len(jobs),
        "admitted": sum(job.is_admitted for job in jobs),
        "refused": sum(job.is_refused for job in jobs),
        **{end: sum(job.ending == end for job in jobs) for end in ("delivered", "failed", "cancelled")},
        "late": sum(job.is_late for job in jobs),
        "late_through_overrun": sum(job.is_late_through_overrun for job in jobs),
        **percentiles("wait_p{}_s", (job.wait_s for job in jobs)),
    }
    if any(job.asks_for_previews for job in jobs):
        figures |= percentiles(_FIRST_PREVIEW, (job.until_preview_s(job.wait_s) for job in jobs), (50, 95))
    for priority in ("urgent", "routine"):
        waits_s = (job.wait_s for job in jobs if job.priority == priority)
        figures |= percentiles(f"{priority}_wait_p{{}}_s", waits_s)
    for label, counts in _SIZES.items():
        waits_s = (job.wait_s for job in jobs if job.captures in counts)
        figures |= percentiles(f"captures_{label}_wait_p{{}}_s", waits_s)
    if steps := sum(job.steps for job in jobs):
        figures["executions_per_step"] = sum(job.executions for job in jobs) / steps
    if met := [job.met_likely_by for job in jobs if job.met_likely_by is not None]:
        figures["likely_by_met_share"] = sum(met) / len(met)
    return figures


def admission_waits(log: JobLog) -> list[Span]:
    """Return the time from the job's first submission until its answer, unless it had none or was called invalid."""
    answer = next((call for call in log.submits if call.code in ANSWERED), None)
    return [Span(log.submits[0].sent, answer.returned)] if answer and answer.code != 422 else []


def admission_figures(audit: Audit, waits: Sequence[Span]) -> Figures:
    figures: Figures = {"longest_admission_gap_s": (gap_s := _longest_admission_gap_s(waits))}
    if not audit.record.summary.simulated:
        figures["longest_admission_gap_wall_s"] = gap_s / audit.record.summary.speed
    return figures


class Repairs:
    """Computes the statistics about faults and replanned jobs.

    A `replanned` event names the nodes that it blames, but not the fault. So the statistics per `miss` fault are
    valid only for a run that has no other kind of fault.
    """

    def __init__(self, audit: Audit) -> None:
        self._audit = audit
        self._misses = [o for o in audit.outages.all if o.kind == "miss" and o.end_s < math.inf]
        self._peers = [_peers(audit, miss) for miss in self._misses]

    def misses_behind(self, log: JobLog) -> list[bool]:
        """Return, for each miss after which the job was planned again, whether it had relied on that node."""
        depended: dict[int, bool] = {}
        for event in log.all(Replanned):
            # A new plan may blame either end of the failed contact. Prefer a miss whose own node is blamed.
            causes = [
                (miss.nodes[0] in event.about, miss.end_s, i)
                for i, miss in enumerate(self._misses)
                if -self._audit.tolerance.act_s < event.t - miss.end_s < _MISS_ECHO_S
                and not self._peers[i].isdisjoint(event.about)
            ]
            if causes:
                i = max(causes)[2]
                depended.setdefault(i, self._misses[i].nodes[0] in relied_on(log, event.t - 1e-6))
        return list(depended.values())

    def figures(self, replanned: Sequence[list[bool]]) -> Figures:
        """`replanned` has the `misses_behind` each job that was planned again."""
        figures: Figures = {
            "faults": len(self._audit.outages.all),
            "overruns": len(self._audit.overruns),
            "jobs_replanned": len(replanned),
        }
        if not self._misses:
            return figures
        return figures | {
            "misses_struck": len(self._misses),
            "jobs_replanned_per_miss": sum(map(len, replanned)) / len(self._misses),
            "jobs_replanned_not_depending_on_miss": sum(misses.count(False) for misses in replanned),
        }


def check_summary(audit: Audit, jobs: Sequence[Outcome], figures: Figures) -> None:
    summary = audit.record.summary
    for name in ("jobs", "admitted", "refused", "delivered", "failed"):
        if getattr(summary, name) != figures[name]:
            audit.flag(
                Rule.SUMMARY, f"{name} is {getattr(summary, name)}, but the record shows {figures[name]}"
            )
    # Clients can learn of a delivery before it is logged, if a site dies just then. Either time will do.
    act_s = audit.tolerance.act_s
    min_s, max_s = [job.wait_s - SKEW_S for job in jobs], [job.logged_wait_s for job in jobs]
    max_late = sum(job.deadline_s - act_s < job.logged_wait_s < math.inf for job in jobs)
    if not sum(job.is_surely_late for job in jobs) <= summary.late <= max_late:
        audit.flag(Rule.SUMMARY, f"late is {summary.late}, but the record shows {figures['late']}")
    least, most = percentiles("wait_p{}_s", min_s), percentiles("wait_p{}_s", max_s)
    if any(job.asks_for_previews for job in jobs):
        least |= percentiles(
            _FIRST_PREVIEW, (job.until_preview_s(job.wait_s) - SKEW_S for job in jobs), (50, 95)
        )
        most |= percentiles(
            _FIRST_PREVIEW, (job.until_preview_s(job.logged_wait_s) for job in jobs), (50, 95)
        )
    for name in least:
        if (said := getattr(summary, name)) is UNSET:
            audit.flag(Rule.SUMMARY, f"{name} is missing")
        elif not _number(least[name]) <= _number(said) <= _number(most[name]) + act_s:
            audit.flag(Rule.SUMMARY, f"{name} is {said}, but the record shows {figures[name]}")


def _number(figure: Figure) -> float:
    return math.inf if figure is None else figure


def _peers(audit: Audit, miss: Outage) -> set[str]:
    """Return the node of a `miss` fault, and every node that it was in contact with when the fault struck."""
    contacts = audit.contacts_of[miss.nodes[0]]
    opened = bisect_right(contacts, miss.end_s + SKEW_S, key=lambda contact: contact.start_s)
    node, since_s = miss.nodes[0], miss.end_s - audit.tolerance.act_s
    return {node}.union(*((c.a, c.b) for c in contacts[:opened] if c.end_s >= since_s))


def _longest_admission_gap_s(waits: Sequence[Span]) -> float:
    """Return the longest time for which a submission was waiting and no valid submission was answered."""
    answers_s = sorted(answered_s for _, answered_s in waits)
    longest_s, since_s = 0.0, math.inf
    waiting_since = {}
    for sent_s, answered_s in sorted(waits, key=lambda wait: -wait[1]):
        waiting_since[answered_s] = since_s = min(since_s, sent_s)
    for before_s, answered_s in zip([-math.inf, *answers_s], answers_s, strict=False):
        longest_s = max(longest_s, answered_s - max(before_s, waiting_since[answered_s]))
    return longest_s
