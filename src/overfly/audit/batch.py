"""Applies every rule that is about one job to a batch of jobs, and keeps what the rules across jobs will need."""

import pickle
from array import array
from collections.abc import Callable, Iterable, Iterator
from typing import Generic, NamedTuple, TypeVar

from overfly.audit.answers import check_answers
from overfly.audit.cloud import check_cloud
from overfly.audit.commands import Issued, first_commands
from overfly.audit.context import Audit
from overfly.audit.crossings import Arrival, LinkGroups, arrivals_in, check_kept
from overfly.audit.custody import Custody
from overfly.audit.dependencies import Span
from overfly.audit.events import OutputEvent, PieceEvent, Relayed, Replanned
from overfly.audit.executions import Executions, Run
from overfly.audit.feasibility import check_feasibility
from overfly.audit.figures import Outcome, Repairs, admission_waits, outcome_of
from overfly.audit.flight import FlightWork, flight_work
from overfly.audit.holdings import trace_outputs
from overfly.audit.injection import check_inactive_nodes
from overfly.audit.inputs import check_inputs
from overfly.audit.job_log import JobLog
from overfly.audit.pool import check_order
from overfly.audit.previews import check_previews
from overfly.audit.products import Products
from overfly.audit.status import check_status
from overfly.audit.stores import Stores
from overfly.audit.tolerance import SIZE_MB
from overfly.audit.verdict import Rule
from overfly.model.jobs.job import DOWNLINK, Job

T = TypeVar("T")


class Packed(Generic[T]):
    """A list that stays pickled until it is read, so that it takes little memory and forked processes share it."""

    def __init__(self, items: Iterable[T]) -> None:
        self._pickled = pickle.dumps(list(items))

    def __iter__(self) -> Iterator[T]:
        yield from pickle.loads(self._pickled)


Held = Packed[tuple[str, "array[float]"]]
"""The items of one batch's `Stores.held`."""


def joined_stores(audit: Audit, batches: Iterable[Held]) -> Stores:
    stores = Stores(audit)
    for batch in batches:
        for node, held in batch:
            stores.held[node] += held
    return stores


class Findings(NamedTuple):
    outcomes: Packed[Outcome]
    admissions: Packed[Span]
    replanned: list[list[bool]]
    commands: Packed[Issued]
    flight: Packed[FlightWork]
    runs: list[Packed[Run]]
    arrivals: list[Packed[Arrival]]
    """These two are divided into groups that can be checked apart."""
    downloads: Packed[Relayed]
    held: Held
    left_mb: float
    exposures_s: list[float]
    saved_outputs_lost: int
    second_copies_s: list[float]
    product_copies_s: list[float]
    previewed_mb: float


def check_batch(audit: Audit, groups: LinkGroups, repairs: Repairs, batch: Iterable[JobLog]) -> Findings:
    logs = list(batch)
    executions, stores, custody, products = Executions(audit), Stores(audit), Custody(audit), Products(audit)
    arrivals: list[Arrival] = []
    previewed_mb = 0.0
    for log in logs:
        check_inactive_nodes(audit, log.events)
        check_answers(audit, log)
        check_status(audit, log)
        check_feasibility(audit, log)
        check_order(audit, log)
        if (job := log.job) and log.events and _makes_sense(audit, log, job, sizes_mb := audit.sizes_mb(job)):
            traces = trace_outputs(audit, log, sizes_mb)
            executions.add(log, job, sizes_mb, traces)
            check_inputs(audit, log, job)
            stores.add(log, traces)
            custody.add(log, job, traces)
            arrivals += arrivals_in(audit, traces)
            check_kept(audit, log, traces)
            products.add(log, job, sizes_mb, traces)
            previewed_mb += check_previews(audit, log, job)
    products.finish()
    check_cloud(audit, logs)
    ordered = [log for log in logs if audit.has_client(log.key)]
    count, index = groups.count, audit.fleet.index
    return Findings(
        outcomes=Packed(outcome_of(audit, log, log.job) for log in ordered if log.job),
        admissions=Packed(wait for log in ordered for wait in admission_waits(log)),
        replanned=[repairs.misses_behind(log) for log in logs if log.all(Replanned)],
        commands=Packed(command for log in logs for command in first_commands(audit, log)),
        flight=Packed(work for log in logs for work in flight_work(audit, log)),
        runs=_divided(executions.runs, count, lambda run: index[run.event.node] % count),
        arrivals=_divided(arrivals, count, lambda came: groups.of(str(came.event.source), came.event.node)),
        downloads=Packed(part for log in logs for part in log.all(Relayed)),
        held=Packed(stores.held.items()),
        left_mb=stores.left_mb,
        exposures_s=custody.exposures_s,
        saved_outputs_lost=custody.saved_outputs_lost,
        second_copies_s=custody.remakes_s,
        product_copies_s=products.remakes_s,
        previewed_mb=previewed_mb,
    )


def _divided(items: Iterable[T], count: int, group_of: Callable[[T], int]) -> list[Packed[T]]:
    groups: list[list[T]] = [[] for _ in range(count)]
    for item in items:
        groups[group_of(item)].append(item)
    return [Packed(group) for group in groups]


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
