"""`overfly check`: checks the record of a run against the contract.

Nearly every rule is about one job, so jobs are checked one at a time. Only the use of cameras, processors, links and
stores is accumulated across jobs. The rules fall into groups that share nothing but the record, and the groups of a
large record run side by side.
"""

from collections.abc import Callable, Iterator, Sequence
from copy import copy
from functools import partial
from pathlib import Path

from overfly.audit.answers import check_answers
from overfly.audit.cloud import check_cloud
from overfly.audit.commands import check_added_contacts, check_commands
from overfly.audit.contacts import check_contacts
from overfly.audit.context import Audit
from overfly.audit.crossings import Crossings
from overfly.audit.custody import Custody
from overfly.audit.events import OutputEvent, PieceEvent
from overfly.audit.executions import Executions
from overfly.audit.feasibility import check_feasibility
from overfly.audit.figures import Figures, check_summary, job_figures, percentiles, repair_figures
from overfly.audit.flight import check_flight
from overfly.audit.geometry import Orbits
from overfly.audit.holdings import Traces, trace_outputs
from overfly.audit.injection import check_inactive_nodes, check_injection
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.orbit_changes import check_versions
from overfly.audit.products import Products
from overfly.audit.record import gc_paused, read_record
from overfly.audit.status import check_status
from overfly.audit.stores import Stores
from overfly.audit.tolerance import SIZE_MB
from overfly.audit.variation import check_variation
from overfly.audit.verdict import Rule, Verdict
from overfly.model.job import DOWNLINK, Job
from overfly.processes.parallel import side_by_side
from overfly.weather.truth import cloud_cover

FORK_FROM_CONTACTS = 20_000
"""A smaller record is checked sooner than processes can be forked for it."""

_Group = Callable[[Audit, Sequence[JobLog]], Figures]
"""A group of rules. It flags violations in the audit, and returns its figures."""


@gc_paused()
def check(folder: Path) -> Verdict:
    """Check the record in `folder`. Raises `InputError` if it is not the readable record of a run."""
    audit = Audit(read_record(folder))
    cloud_cover(audit.fleet)  # A GRIB file that cannot be read spoils the record, and is no breach.
    logs = gather_job_logs(audit.record)
    groups = (
        _check_jobs,
        _check_contacts,
        _check_executions,
        _check_custody,
        _check_crossings,
        _check_products,
        check_flight,
    )
    tasks = [partial(_verdict_of, group, audit, logs) for group in groups]
    is_large = len(audit.record.contacts) >= FORK_FROM_CONTACTS
    verdict = Verdict()
    for part in side_by_side(tasks) if is_large else [task() for task in tasks]:
        verdict.add(part)
    return verdict


def _verdict_of(group: _Group, audit: Audit, logs: Sequence[JobLog]) -> Verdict:
    audit.verdict = Verdict()
    audit.verdict.figures |= group(audit, logs)
    return audit.verdict


def _check_jobs(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    for log in logs:
        check_inactive_nodes(audit, log.events)
        check_answers(audit, log)
        check_status(audit, log)
        check_feasibility(audit, log)
    check_variation(audit)
    check_commands(audit, logs)
    check_added_contacts(audit)
    audit.verdict.figures |= job_figures(audit, logs)
    check_summary(audit, logs)
    return repair_figures(audit, logs)


def _check_contacts(audit: Audit, _: Sequence[JobLog]) -> Figures:
    check_contacts(audit, Orbits(audit.fleet, audit.record.versions))
    check_injection(audit)
    check_versions(audit)
    return {"control_tb": sum(contact.control_mb for contact in audit.record.contacts) / 1e6}


def _check_executions(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    executions, stores = Executions(audit), Stores(audit)
    for log, job, sizes_mb, traces in _traced(audit, logs, flag=True):
        executions.add(log, job, sizes_mb, traces)
        stores.add(log, traces)
    executions.finish(Orbits(audit.fleet, audit.record.versions))
    stores.finish()
    return {"peak_storage_mb": stores.peak_mb, "left_in_orbit_mb": stores.left_mb}


def _check_custody(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    custody = Custody(audit)
    for log, job, _, traces in _traced(audit, logs):
        custody.add(log, job, traces)
    return {
        **percentiles("exposure_p{}_s", custody.exposures_s, (50, 95)),
        "saved_outputs_lost": custody.saved_outputs_lost,
        "second_copies_remade": len(custody.remakes_s),
        **percentiles("second_copy_p{}_s", custody.remakes_s, (50, 95, 100)),
    }


def _check_crossings(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    crossings = Crossings(audit)
    for *_, traces in _traced(audit, logs):
        crossings.add(traces)
    crossings.finish()
    return {
        "moved_tb": (crossings.moved_mb["crosslinks"] + crossings.moved_mb["passes"]) / 1e6,
        **{f"moved_{way}_tb": size_mb / 1e6 for way, size_mb in crossings.moved_mb.items()},
    }


def _check_products(audit: Audit, logs: Sequence[JobLog]) -> Figures:
    products = Products(audit)
    for log, job, sizes_mb, traces in _traced(audit, logs):
        products.add(log, job, sizes_mb, traces)
    products.finish()
    check_cloud(audit, logs)
    return {
        "product_copies_remade": len(products.remakes_s),
        **percentiles("product_copy_p{}_s", products.remakes_s, (50, 100)),
    }


def _traced(
    audit: Audit, logs: Sequence[JobLog], *, flag: bool = False
) -> Iterator[tuple[JobLog, Job, dict[str, float], Traces]]:
    """Yield each job whose events make sense, with the sizes of its outputs and their paths from node to node.

    Several groups do this, so only the one that asks with `flag` keeps the violations that tracing finds.
    """
    tracer = audit if flag else copy(audit)
    tracer.verdict = audit.verdict if flag else Verdict()
    for log in logs:
        if (job := log.job) is not None and log.events:
            sizes_mb = audit.sizes_mb(job)
            if _makes_sense(tracer, log, job, sizes_mb):
                yield log, job, sizes_mb, trace_outputs(tracer, log, sizes_mb)


def _makes_sense(audit: Audit, log: JobLog, job: Job, sizes_mb: dict[str, float]) -> bool:
    """Return whether the job's events name only nodes, steps and byte ranges that exist, and flag one that does not.

    The other rules assume that they do.
    """
    limits_mb = {step.id: sizes_mb[step.id] + SIZE_MB for step in job.steps if step.op != DOWNLINK}
    for event in log.events:
        if event.node not in audit.fleet.index:
            wrong = "is from no node of the fleet"
        elif isinstance(event, OutputEvent) and event.step not in limits_mb:
            wrong = "names no step of the job that has an output"
        elif isinstance(event, PieceEvent) and not (
            event.size_mb > 0 and -SIZE_MB <= event.offset_mb <= limits_mb[event.step] - event.size_mb
        ):
            wrong = f"lies outside the output's {sizes_mb[event.step]:.2f} MB"
        else:
            continue
        audit.flag(Rule.EVENTS, f"job {log.key}: {event!r} {wrong}")
        return False
    return True
