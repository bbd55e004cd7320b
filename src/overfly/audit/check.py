"""`overfly check`: checks the record of a run against the contract.

Nearly every rule is about one job, so jobs are checked one at a time. Only the use of cameras, processors, links and
stores is accumulated across jobs.
"""

from collections.abc import Sequence
from pathlib import Path

from overfly.audit.answers import check_answers
from overfly.audit.commands import check_commands
from overfly.audit.contacts import check_contacts
from overfly.audit.context import Audit
from overfly.audit.crossings import Crossings
from overfly.audit.custody import Custody
from overfly.audit.events import OutputEvent, PieceEvent
from overfly.audit.executions import Executions
from overfly.audit.feasibility import check_feasibility
from overfly.audit.figures import Figures, check_summary, job_figures, percentiles, repair_figures
from overfly.audit.geometry import Orbits
from overfly.audit.holdings import trace_outputs
from overfly.audit.injection import check_inactive_nodes, check_injection
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.products import Products
from overfly.audit.record import gc_paused, read_record
from overfly.audit.status import check_status
from overfly.audit.stores import Stores
from overfly.audit.tolerance import SIZE_MB
from overfly.audit.verdict import Rule, Verdict
from overfly.model.job import DOWNLINK, Job
from overfly.model.job_format import output_sizes_mb


@gc_paused()
def check(folder: Path) -> Verdict:
    """Check the record in `folder`. Raises `InputError` if it is not the readable record of a run."""
    audit = Audit(read_record(folder))
    logs = gather_job_logs(audit.record)
    orbits = Orbits(audit.fleet)
    check_contacts(audit, orbits)
    check_injection(audit)
    for log in logs:
        check_inactive_nodes(audit, log.events)
        check_answers(audit, log)
        check_status(audit, log)
        check_feasibility(audit, log)
    check_commands(audit, logs)
    data_figures = _follow_data(audit, orbits, logs)
    audit.verdict.figures = job_figures(audit, logs) | data_figures | repair_figures(audit, logs)
    check_summary(audit, logs)
    return audit.verdict


def _follow_data(audit: Audit, orbits: Orbits, logs: Sequence[JobLog]) -> Figures:
    """Check the rules about executions, transfers, storage, custody and products, and return their statistics."""
    executions, crossings, stores = Executions(audit), Crossings(audit), Stores(audit)
    custody, products = Custody(audit), Products(audit)
    for log in logs:
        job = log.job
        if job is None or not log.events:
            continue
        sizes_mb = output_sizes_mb(job, audit.fleet)
        if _makes_sense(audit, log, job, sizes_mb):
            traces = trace_outputs(audit, log, sizes_mb)
            executions.add(log, job, sizes_mb, traces)
            crossings.add(traces)
            stores.add(log, traces)
            custody.add(log, job, traces)
            products.add(log, job, sizes_mb, traces)
    executions.finish(orbits)
    crossings.finish()
    stores.finish()
    products.finish()
    return {
        **percentiles("exposure_p{}_s", custody.exposures_s, (50, 95)),
        "moved_tb": (crossings.moved_mb["crosslinks"] + crossings.moved_mb["passes"]) / 1e6,
        **{f"moved_{way}_tb": size_mb / 1e6 for way, size_mb in crossings.moved_mb.items()},
        "control_tb": sum(contact.control_mb for contact in audit.record.contacts) / 1e6,
        "peak_storage_mb": stores.peak_mb,
        "left_in_orbit_mb": stores.left_mb,
        "saved_outputs_lost": custody.saved_outputs_lost,
        "second_copies_remade": len(custody.remakes_s),
        **percentiles("second_copy_p{}_s", custody.remakes_s, (50, 95, 100)),
        "product_copies_remade": len(products.remakes_s),
        **percentiles("product_copy_p{}_s", products.remakes_s, (50, 100)),
    }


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
