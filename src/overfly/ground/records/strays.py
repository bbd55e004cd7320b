"""Deals with *strays*: the commands, pieces and products of jobs that the records do not have.

Nothing of a job leaves ground control before the job is in the records, so a stray shows that they have lost it.

- If it is from before an accepted loss, that is no news. Its job gets a record again, which keeps the key taken: as
  `delivered` if the stray is its product, and otherwise as `failed`, so that the nodes are told to free the rest.
  The products come first, at every site, since an ending is for good.
- A report counts only if it bears the job's *seal*, which only a control site can make, and makes only for a job
  that it admits. Otherwise one dishonest node could take any key.
- Any other stray is left alone, since one dishonest node could have made it up. If the loss is real, the mark that came
  with the job's commands proves it: see `runtime/etcd/witnesses.py`.
- A new job may take a forgotten key before any stray is reported. Its revisions, and so its attempts, begin above the
  forgotten job's (`Head.first_revision`), and whatever is reported of lower ones is left out.
"""

import hmac
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Protocol, TypeVar

from msgspec.structs import replace

from overfly.ground.network.messages import StationReport
from overfly.ground.records.archive import Archive
from overfly.ground.records.loss import found_again
from overfly.ground.records.schema import HEAD, HISTORY, JOB, TAKEN_IN, encode, head_of, pack
from overfly.model import codec
from overfly.model.bundles import SEAL_BYTES
from overfly.model.errors import Unavailable
from overfly.model.job import Delivery
from overfly.model.messages import Report
from overfly.model.plan import Output, Plan
from overfly.model.ports import DAMAGE, PRODUCTS, Disk, SiteHost

PRODUCTS_PER_READ = 100
_TAKEN_IN = "products taken in"


class _OfOutput(Protocol):
    @property
    def output(self) -> Output: ...


T = TypeVar("T", bound=_OfOutput)


@dataclass(eq=False)
class Strays:
    """The leader's handling of reports on jobs that it has not found in the records."""

    _host: SiteHost
    _sites: Sequence[str]
    _archive: Archive
    _is_being_submitted: Callable[[str], bool]

    async def reported(self, report: Report | StationReport) -> None:
        head = self._archive.head
        is_from_before = head.lost_s is not None and _revision_in(report) < head.first_revision
        if not (is_from_before and hmac.compare_digest(report.seal, seal_of(self._host, report.job))):
            return
        taken_in = await self._host.records.get_many([TAKEN_IN + site for site in self._sites])
        has_products = all(entry and entry.value == encode(head.lost_s) for entry in taken_in)
        if has_products and not self._is_being_submitted(report.job):
            await _write_again(self._host, self._archive, {report.job: None})


def seal_of(site: SiteHost, key: str) -> bytes:
    return hmac.digest(site.sealing_key, key.encode(), "sha256")[:SEAL_BYTES]


async def take_in_products(host: SiteHost, archive: Archive) -> None:
    """Give a record to each product on this site's disk that has none, once for each accepted loss.

    Such a product was in a segment that has been given up, or on a disk that has come back since.
    """
    lost_s = archive.head.lost_s
    if lost_s is None or host.disk.label(_TAKEN_IN, _TAKEN_IN) == encode(lost_s):
        return
    after = ""
    while labels := dict(islice(host.disk.labels(PRODUCTS, after), PRODUCTS_PER_READ)):
        await _write_again(host, archive, {k: codec.decode(v, Delivery) for k, v in labels.items()})
        after = max(labels)
    await host.records.commit({}, {TAKEN_IN + host.name: encode(lost_s)})
    host.disk.put(_TAKEN_IN, _TAKEN_IN, encode(lost_s), b"")


def expect_products_back(disk: Disk) -> None:
    """Have a site's products taken in again if its disk has just been salvaged, which may have brought some back."""
    if disk.label(DAMAGE, DAMAGE) is not None:
        disk.delete(_TAKEN_IN, _TAKEN_IN)


async def _write_again(host: SiteHost, archive: Archive, jobs: Mapping[str, Delivery | None]) -> None:
    """Write a record for each of these jobs that is neither in the records nor in the archive."""
    head, *entries = await host.records.get_many([HEAD, *(JOB + key for key in jobs)])
    await archive.follow(head_of(head))
    expect, put = {HEAD: head.revision if head else 0}, dict[str, bytes]()
    for key, entry in zip(jobs, entries, strict=True):
        if entry is None and archive.record(key) is None:
            record, history = found_again(key, jobs[key], host.now())
            expect[JOB + key] = 0
            put |= {JOB + key: encode(record), HISTORY + key: pack(history)}
    if put and await host.records.commit(expect, put) is None:
        raise Unavailable("the records have changed meanwhile")


def _revision_in(report: Report | StationReport) -> int:
    """Return the latest revision of its job's plan that a report shows."""
    if isinstance(report, Report):
        return max([report.revision, *(holding.output.attempt for holding in report.held)])
    outputs = [arrival.output for arrival in report.arrivals] + [spare.output for spare in report.spares]
    return max((output.attempt for output in outputs), default=0)


def own_report(report: Report, plan: Plan) -> Report:
    """Return a satellite's report without what it says of a forgotten job that had the key of `plan`'s."""
    if not (before := plan.revision - plan.ordinal):
        return report
    return replace(
        report,
        revision=report.revision if report.revision > before else 0,
        held=_above(before, report.held),
        runs=_above(before, report.runs),
        saved=tuple(output for output in report.saved if output.attempt > before),
        dropped=tuple(output for output in report.dropped if output.attempt > before),
        detours=_above(before, report.detours),
        errors=_above(before, report.errors),
        behind=_above(before, report.behind),
        sending=_above(before, report.sending),
        cloudy=tuple(look for look in report.cloudy if look[0].attempt > before),
    )


def own_station_report(report: StationReport, plan: Plan) -> StationReport:
    """As `own_report`, for what a station holds."""
    if not (before := plan.revision - plan.ordinal):
        return report
    return replace(report, arrivals=_above(before, report.arrivals), spares=_above(before, report.spares))


def _above(attempt: int, items: Iterable[T]) -> tuple[T, ...]:
    return tuple(item for item in items if item.output.attempt > attempt)
