"""`overfly check`: holds the record of a run against the contract, from outside.

Nearly every rule is about one job, so jobs are taken one at a time and only what spans them is kept:
the use of cameras, processors, links and stores.
"""

from collections.abc import Sequence
from pathlib import Path

from overfly.audit.answers import check_answers
from overfly.audit.case import Case
from overfly.audit.contacts import check_contacts
from overfly.audit.crossings import Crossings
from overfly.audit.custody import Custody
from overfly.audit.events import OutputEvent, PieceEvent
from overfly.audit.executions import Executions
from overfly.audit.feasibility import check_feasibility
from overfly.audit.figures import Figures, check_summary, job_figures, percentiles, repair_figures
from overfly.audit.geometry import Orbits
from overfly.audit.holdings import trace_outputs
from overfly.audit.injection import check_injection, check_stillness
from overfly.audit.job_log import JobLog, gather_job_logs
from overfly.audit.orders import check_orders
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
    """Raises `InputError` if the folder is not the readable record of a run."""
    case = Case(read_record(folder))
    logs = gather_job_logs(case.record)
    orbits = Orbits(case.fleet)
    check_contacts(case, orbits)
    check_injection(case)
    for log in logs:
        check_stillness(case, log.events)
        check_answers(case, log)
        check_status(case, log)
        check_feasibility(case, log)
    check_orders(case, logs)
    data_figures = _follow_data(case, orbits, logs)
    case.verdict.figures = job_figures(case, logs) | data_figures | repair_figures(case, logs)
    check_summary(case, logs)
    return case.verdict


def _follow_data(case: Case, orbits: Orbits, logs: Sequence[JobLog]) -> Figures:
    executions, crossings, stores = Executions(case), Crossings(case), Stores(case)
    custody, products = Custody(case), Products(case)
    for log in logs:
        job = log.job
        if job is None or not log.events:
            continue
        sizes_mb = output_sizes_mb(job, case.fleet)
        if _makes_sense(case, log, job, sizes_mb):
            traces = trace_outputs(case, log, sizes_mb)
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
        "control_tb": sum(contact.control_mb for contact in case.record.contacts) / 1e6,
        "peak_storage_mb": stores.peak_mb,
        "left_in_orbit_mb": stores.left_mb,
        "saved_outputs_lost": custody.saved_outputs_lost,
        "second_copies_remade": len(custody.remakes_s),
        **percentiles("second_copy_p{}_s", custody.remakes_s, (50, 95, 100)),
        "product_copies_remade": len(products.remakes_s),
        **percentiles("product_copy_p{}_s", products.remakes_s, (50, 100)),
    }


def _makes_sense(case: Case, log: JobLog, job: Job, sizes_mb: dict[str, float]) -> bool:
    """Whether the events name only nodes, steps and bytes that exist. The other rules count on it."""
    limits_mb = {step.id: sizes_mb[step.id] + SIZE_MB for step in job.steps if step.op != DOWNLINK}
    for event in log.events:
        if event.node not in case.fleet.index:
            wrong = "is from no node of the fleet"
        elif isinstance(event, OutputEvent) and event.step not in limits_mb:
            wrong = "names no step of the job that has an output"
        elif isinstance(event, PieceEvent) and not (
            event.size_mb > 0 and -SIZE_MB <= event.offset_mb <= limits_mb[event.step] - event.size_mb
        ):
            wrong = f"lies outside the output's {sizes_mb[event.step]:.2f} MB"
        else:
            continue
        case.flag(Rule.EVENTS, f"job {log.key}: {event!r} {wrong}")
        return False
    return True
