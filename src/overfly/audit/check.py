"""`overfly check`: checks the record of a run against the promises.

Nearly every rule is about one job, so jobs are checked first, in batches (see `batch.py`). The use of cameras,
processors, links and stores is then checked across jobs, from what the batches have found. In a large record the
batches run side by side, and so do the rules that follow them.
"""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from overfly.audit.batch import Findings, check_batch, joined_stores
from overfly.audit.clocks import name_clocks
from overfly.audit.commands import check_added_contacts, check_commands
from overfly.audit.contacts import check_contacts
from overfly.audit.context import Audit
from overfly.audit.crossings import Crossings, LinkGroups
from overfly.audit.denials import check_denied_hails
from overfly.audit.executions import check_runs
from overfly.audit.figures import (
    Figures,
    Repairs,
    admission_figures,
    check_summary,
    job_figures,
    percentiles,
)
from overfly.audit.flight import check_flight
from overfly.audit.injection import check_injection
from overfly.audit.orbit_changes import check_versions
from overfly.audit.pool import check_pool
from overfly.audit.previews import check_preview_volume
from overfly.audit.record import gc_paused, read_record
from overfly.audit.variation import check_variation
from overfly.audit.verdict import Verdict
from overfly.processes.parallel import side_by_side
from overfly.weather.truth import cloud_cover

FORK_FROM_CONTACTS = 20_000
"""A smaller record is checked sooner than processes can be forked for it."""
BATCHES_PER_GROUP = 15
"""The links, and the cameras and processors, are checked in one group for every so many batches of jobs."""

T = TypeVar("T")


@gc_paused()
def check(folder: Path) -> Verdict:
    """Check the record in `folder`. Raises `InputError` if it is not the readable record of a run."""
    audit, verdict = Audit(read_record(folder)), Verdict()
    cloud_cover(audit.fleet)  # A GRIB file that cannot be read spoils the record, and is no breach.
    batches, repairs = audit.job_logs.batches(), Repairs(audit)
    groups = LinkGroups(audit, 1 + len(batches) // BATCHES_PER_GROUP)
    found = _run(audit, verdict, [partial(check_batch, audit, groups, repairs, logs) for logs in batches])
    rules: list[Callable[[], Figures | None]] = [
        lambda: check_commands(audit, [command for batch in found for command in batch.commands]),
        partial(check_added_contacts, audit),
        partial(check_variation, audit),
        partial(check_pool, audit),
        partial(_check_outcomes, audit, repairs, found),
        partial(_check_contacts, audit),
        partial(check_preview_volume, audit, sum(batch.previewed_mb for batch in found)),
        partial(_check_stores, audit, found),
        partial(_custody_figures, found),
        lambda: check_flight(audit, [work for batch in found for work in batch.flight]),
        *(partial(_check_group, audit, groups, group, found) for group in range(groups.count)),
    ]
    for figures in _run(audit, verdict, rules):
        for name, figure in (figures or {}).items():
            so_far = verdict.figures.get(name)  # Only the groups give figures of one name, and those add up.
            verdict.figures[name] = figure if so_far is None else so_far + (figure or 0)
    name_clocks(audit, verdict)
    return verdict


def _run(audit: Audit, verdict: Verdict, rules: Sequence[Callable[[], T]]) -> list[T]:
    """Return the results of `rules`, and add what they flag in the audit to `verdict`."""

    def judged(rule: Callable[[], T]) -> tuple[T, Verdict]:
        audit.verdict = Verdict()
        return rule(), audit.verdict

    tasks = [partial(judged, rule) for rule in rules]
    is_large = len(audit.record.contacts) >= FORK_FROM_CONTACTS
    results = side_by_side(tasks) if is_large else [task() for task in tasks]
    for _, part in results:
        verdict.add(part)
    return [result for result, _ in results]


def _check_outcomes(audit: Audit, repairs: Repairs, found: list[Findings]) -> Figures:
    outcomes = [outcome for batch in found for outcome in batch.outcomes]
    check_summary(audit, outcomes, figures := job_figures(outcomes))
    if (run := audit.record.pooled_run).submitted:
        figures |= {"orders_pooled": len(run.orders), "cells": len(run.cells)}
    figures |= admission_figures(audit, [wait for batch in found for wait in batch.admissions])
    return figures | repairs.figures([misses for batch in found for misses in batch.replanned])


def _check_contacts(audit: Audit) -> Figures:
    check_contacts(audit, audit.orbits)
    check_denied_hails(audit)
    check_injection(audit)
    check_versions(audit)
    return {"control_tb": sum(contact.control_mb for contact in audit.record.contacts) / 1e6}


def _check_stores(audit: Audit, found: list[Findings]) -> Figures:
    stores = joined_stores(audit, (batch.held for batch in found))
    stores.finish()
    return {"peak_storage_mb": stores.peak_mb, "left_in_orbit_mb": sum(batch.left_mb for batch in found)}


def _custody_figures(found: list[Findings]) -> Figures:
    copies_s = [time_s for batch in found for time_s in batch.second_copies_s]
    products_s = [time_s for batch in found for time_s in batch.product_copies_s]
    return {
        **percentiles(
            "exposure_p{}_s", (time_s for batch in found for time_s in batch.exposures_s), (50, 95)
        ),
        "saved_outputs_lost": sum(batch.saved_outputs_lost for batch in found),
        "second_copies_remade": len(copies_s),
        **percentiles("second_copy_p{}_s", copies_s, (50, 95, 100)),
        "product_copies_remade": len(products_s),
        **percentiles("product_copy_p{}_s", products_s, (50, 100)),
    }


def _check_group(audit: Audit, groups: LinkGroups, group: int, found: list[Findings]) -> Figures:
    check_runs(audit, (run for batch in found for run in batch.runs[group]))
    crossings = Crossings(audit, groups, group)
    arrivals = (arrival for batch in found for arrival in batch.arrivals[group])
    crossings.check(arrivals, (part for batch in found for part in batch.downloads))
    return {
        "moved_tb": (crossings.moved_mb["crosslinks"] + crossings.moved_mb["passes"]) / 1e6,
        **{f"moved_{way}_tb": size_mb / 1e6 for way, size_mb in crossings.moved_mb.items()},
    }
