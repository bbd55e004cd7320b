"""Deals with *strays*: the commands, pieces and products of jobs that the records do not have.

Nothing of a job leaves ground control before the job is in the records, so a stray shows that they have lost it.

- If it is of an earlier era, that is no news. Its job gets a record again, which keeps the key taken: as
  `delivered` if the stray is its product, and otherwise as `failed`, so that the nodes are told to free the rest.
  The products come first, at every site, since an ending is for good.
- A report counts only if it bears the job's *seal*, which only a control site can make, and makes only for a job
  that it admits. Otherwise one dishonest node could take any key.
- Any other stray is left alone, since one dishonest node could have made it up. If the loss is real, the mark that came
  with the job's commands proves it: see `runtime/etcd/witnesses.py`.
- A new job may take a forgotten key before any stray is reported. It then has another id, and what is reported of the
  forgotten job is left out: see `jobs/credence.py`.
"""

import hmac
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice

from overfly.dtn.proofs import endorsement, seal_of
from overfly.ground.network.messages import StationReport
from overfly.ground.records.archive import Archive
from overfly.ground.records.carrying_over import entries_of, found_again
from overfly.ground.records.schema import HEAD, JOB, TAKEN_IN, TOMBSTONE, head_of
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.receipt import RECEIPTS, receipted
from overfly.model.messaging.messages import Report
from overfly.model.ports import DAMAGE, PRODUCTS, Disk, Entry, SiteHost

PRODUCTS_PER_READ = 100
_TAKEN_IN = "products taken in"


@dataclass(eq=False)
class Strays:
    """The leader's handling of reports on jobs that it has not found in the records."""

    _host: SiteHost
    _sites: Sequence[str]
    _archive: Archive
    _is_being_submitted: Callable[[str], bool]

    async def reported(self, report: Report | StationReport) -> None:
        job, era = _job_in(report), self._archive.era
        if job.era >= era or not self._is_seal_of(job.key, report.seal):
            return
        taken_in = await self._host.records.get_many([TAKEN_IN + site for site in self._sites])
        if are_all_of(era, taken_in) and not self._is_being_submitted(job.key):
            await _write_again(self._host, self._archive, {job: None})

    def _is_seal_of(self, key: str, seal: bytes) -> bool:
        is_endorsed = endorsement(seal, key) in self._host.maker_keys.endorsed
        return is_endorsed or hmac.compare_digest(seal, seal_of(self._host.sealing_key, key))


async def take_in_products(host: SiteHost, archive: Archive) -> None:
    """Give a record to each product of this site's that has none, once in each era but the first.

    Such a product was in a segment that has been given up, or on a disk that has come back since. Only an earlier
    era's counts, since one of this era or a later one that has no record is another fleet's.
    """
    era, done = archive.era, host.disk.label(_TAKEN_IN, _TAKEN_IN)
    if era == (codec.decode(done, Era) if done else FIRST_ERA):
        return
    for bucket in (PRODUCTS, RECEIPTS):
        after = ""
        while products := _products_after(host.disk, bucket, after):
            await _write_again(
                host, archive, {JobId(key, its.era): its for key, its in products.items() if its.era < era}
            )
            after = max(products)
    await host.records.commit({}, {TAKEN_IN + host.name: codec.encode(era)})
    host.disk.put(_TAKEN_IN, _TAKEN_IN, codec.encode(era), b"")


def are_all_of(era: Era, taken_in: Iterable[Entry | None]) -> bool:
    """Return whether each site's `TAKEN_IN` entry is of an era, so that no job without a record has a product."""
    return all(entry and codec.decode(entry.value, Era) == era for entry in taken_in)


def _products_after(disk: Disk, bucket: str, after: str) -> dict[str, Delivery]:
    rows = islice(disk.labels(bucket, after), PRODUCTS_PER_READ)
    if bucket == RECEIPTS:
        return receipted(rows)
    return {key: codec.decode(label, Delivery) for key, label in rows}


def expect_products_back(disk: Disk) -> None:
    """Have a site's products taken in again if its disk has just been salvaged, which may have brought some back."""
    if disk.label(DAMAGE, DAMAGE) is not None:
        disk.delete(_TAKEN_IN, _TAKEN_IN)


async def _write_again(host: SiteHost, archive: Archive, jobs: Mapping[JobId, Delivery | None]) -> None:
    """Write a record for each of these jobs that is neither in the records nor in the archive."""
    head, *entries = await host.records.get_many(
        [HEAD, *(kind + job.key for job in jobs for kind in (JOB, TOMBSTONE))]
    )
    await archive.follow(head_of(head))
    expect, put = {HEAD: head.revision if head else 0}, dict[str, bytes]()
    for job, entry, tombstone in zip(jobs, entries[::2], entries[1::2], strict=True):
        if not (entry or tombstone) and archive.record(job.key) is None:
            expect[JOB + job.key] = 0
            put |= entries_of(found_again(job, jobs[job], host.now()))
    if put and await host.records.commit(expect, put) is None:
        raise Unavailable("the records have changed meanwhile")


def _job_in(report: Report | StationReport) -> JobId:
    """Return the latest job of its key that a report tells of."""
    if isinstance(report, Report):
        eras = [report.era, *(holding.output.era for holding in report.held)]
    else:
        eras = [found.output.era for found in report.arrivals] + [spare.output.era for spare in report.spares]
    return JobId(report.job, max(eras, default=FIRST_ERA))
