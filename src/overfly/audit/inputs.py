"""Checks the rules for a *reader*, which is a job that has other jobs' products as inputs.

- It was admitted only if each such *source* had been.
- A `product` step yields only after its source is delivered, at a station that had the product or had it sent.
- That step, and all that come of it, run at stations.
- If a source ends without a product, the reader fails with that reason.

`removals.py` sees that no source is removed meanwhile, `products.py` that the bytes are the source's, and
`feasibility.py` that a reader is late or fails only if it or a source has had a cause.
"""

import math

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Computed, Delivered, Failed, Output, Relayed, Uploaded
from overfly.audit.holdings import trace_outputs
from overfly.audit.job_log import JobLog
from overfly.audit.outages import TROUBLES
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.jobs.job import PRODUCT, Job


def check_inputs(audit: Audit, log: JobLog, job: Job) -> None:
    if not (job.product_steps and (plans := log.all(Booked))):
        return
    for step in job.product_steps:
        source = audit.job_logs.get(step.job)
        if source is None or source.job is None or not source.may_be_admitted_by(plans[0].t):
            audit.flag(Rule.INPUT_NAMED, f"job {log.key}: was admitted before its input {step.job}")
            continue
        for taken in (event for event in log.all(Computed) if event.step == step.id):
            if wrong := _wrong_taking(audit, source, source.job, taken):
                audit.flag(Rule.INPUT_TAKEN, f"job {log.key}: {taken.output} on {taken.node} {wrong}")
    _check_places(audit, log, job)
    _check_ending(audit, log)


def _wrong_taking(audit: Audit, source: JobLog, job: Job, taken: Computed) -> str | None:
    if taken.inputs:
        return "has inputs"
    if not (deliveries := source.all(Delivered)) or source.accepted_s > taken.t + SKEW_S:
        return f"yields at {taken.t:.1f} s, before {source.key} has a product"
    if audit.fleet.settings.product_store and any(
        event.t <= taken.t + SKEW_S for event in source.all(Uploaded)
    ):
        return None
    product = Output(job.product, deliveries[0].attempts.get(job.product, 0))
    trace = trace_outputs(audit.without_verdict(), source, audit.sizes_mb(job)).get(product)
    held = (
        part.size_mb
        for part in (trace.parts if trace else ())
        if any(h.node == taken.node and h.from_s <= taken.t + SKEW_S for h in part.holdings)
    )
    sent = (it.size_mb for it in source.all(Relayed) if it.node == taken.node and it.t <= taken.t + SKEW_S)
    if sum(held) + sum(sent) < audit.sizes_mb(job)[job.product] - SIZE_MB:
        return f"yields at {taken.t:.1f} s, but the product of {source.key} had not come there"
    return None


def _check_places(audit: Audit, log: JobLog, job: Job) -> None:
    on_ground: set[str] = set()
    for step in job.steps:
        if step.op == PRODUCT or not on_ground.isdisjoint(step.inputs):
            on_ground.add(step.id)
    for event in log.all(Computed):
        if event.step in on_ground and event.node not in audit.stations:
            audit.flag(
                Rule.INPUT_TAKEN, f"job {log.key}: {event.output} comes of a product, but ran on {event.node}"
            )


def _check_ending(audit: Audit, log: JobLog) -> None:
    lost = [source for source in audit.sources_of(log) if source.ending in ("failed", "cancelled")]
    if not lost or log.ending == "cancelled" or failed_with_source(audit, log):
        return
    first = min(lost, key=lambda source: source.ended_s)
    # A job may fail for a cause of its own before word of its source's end has reached it.
    if log.ending != "failed" or not _may_be_unheard(audit, first, log.ended_s):
        what = f"has {log.ending} at {log.ended_s:.1f} s" if log.ending else "has not ended"
        if log.ending or not audit.ends_without_control:
            audit.flag(
                Rule.INPUT_REASON,
                f"job {log.key}: {what}, and has not failed with the reason for which {first.key} has no product",
            )


def _may_be_unheard(audit: Audit, source: JobLog, at_s: float) -> bool:
    """A cancellation is dated by its first request, which may have been lost, so its answer counts here."""
    answers_s = (call.returned for call in source.calls if (call.call, call.code) == ("cancel", 200))
    ended_s = min(answers_s, default=math.inf) if source.ending == "cancelled" else source.ended_s
    is_troubled = any(audit.outages.during(site, ended_s, at_s, TROUBLES) for site in audit.fleet.sites)
    return at_s <= ended_s + audit.tolerance.recovery_s or is_troubled


def failed_with_source(audit: Audit, log: JobLog) -> bool:
    """Return whether a job has failed after a source that has no product, and gives that one's reason."""
    reasons = [event.reason or "" for event in log.all(Failed)]
    for source in audit.sources_of(log) if reasons else ():
        if source.ending in ("failed", "cancelled") and source.ended_s <= log.ended_s + audit.tolerance.act_s:
            own = [event.reason or "" for event in source.all(Failed)] or [f"{source.key!r} was cancelled"]
            if all(own[0] in reason for reason in reasons):
                return True
    return False
