"""Moves jobs that ended long ago from the replicated records to the archive, leaving one digest for each segment.

A job moves in two writes, and either may be repeated, or made by any site:

1. *Seal.* One compare-and-swap on the head takes the oldest ended jobs out of their own keys, puts them back as
   `segment/N` with a checksum, notes its digest, and raises the head's count to N. Ended jobs never change, so what
   was read is what is removed, and the swap lets only one segment N ever exist.
2. *Prune.* `segment/N` is deleted once most sites, and all that are reachable, have just said that the first N
   segments are synced to their disks.

Why no admitted job is ever forgotten (promise 1 in `docs/promises.md`):

- **Nothing is lost.** Until it is pruned a segment is as safe as any record. From then on it is on most disks,
  three of five at least, so two erased or rolled-back disks leave one. A site that starts compares its count with
  the head's and copies the segments that it lacks.
- **No site forgets.** The count is in the records, and not on the disk that may be old. A site that has fewer
  segments than a linearizable read has just shown it says 503 and not 404 (`registry.py`).
- **No key is used twice.** Admission looks up a key in the same way, in a snapshot that has all of the leader's own
  writes. Between that and its fenced write only the same leader could admit the key, one submission at a time.

An ended job keeps its plan until its satellites know of the end, which can take days. It is archived in its turn all
the same. A copy of its record stays with the plan, so that a new leader takes over without the archive.

A tombstone moves in the same way. It was written after its job's end, so it is never archived before its job.

Only one segment is in the records at a time. If too few sites can store it, only archiving stalls.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Alarm, ReplicateSegments
from overfly.ground.records.archive import Archive, ArchivedJob, Segment, SegmentLost
from overfly.ground.records.carrying_over import bare_history
from overfly.ground.records.reaper import Reaper
from overfly.ground.records.removals import DELETIONS, Removals
from overfly.ground.records.schema import (
    DRAINING,
    EXPIRY,
    HEAD,
    HISTORY,
    JOB,
    JOBS_AND_HEAD,
    LIVE,
    NEEDS,
    SEGMENT,
    TOMBSTONE,
    decode_record,
    digest_key,
    encode,
    head_of,
    pack,
    revision_of,
)
from overfly.ground.records.strays import take_in_products
from overfly.model.errors import Unavailable
from overfly.model.events.sites import Archived
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import Entry, SiteHost, sleep
from overfly.model.timeouts import CALL_WALL_S, SILENT_WALL_S, STUCK_WALL_S

SCANS = 6
"""How many times the records are scanned for old jobs in each period of `archive_after_h`."""
EXPIRY_STEP_S = 1800
"""The horizon of expiry moves in steps of at most this, however seldom jobs are archived."""
SEGMENT_JOBS = 64
"""The most jobs in one segment. Writing that many blocks a site's event loop for about ten milliseconds."""
_MOST_FAILED_READS = 3
SEGMENT_BYTES = 1_000_000


@dataclass(eq=False)
class Archiver:
    _host: SiteHost
    _fleet: Fleet
    _membership: Membership
    _calls: Calls
    _archive: Archive
    _removals: Removals
    _reaper: Reaper
    _report: Callable[[Alarm], None]
    _next_scan_s: float = 0.0
    _is_lost: bool = False
    _failed_reads: int = 0

    @property
    def lacks_records(self) -> bool:
        return self._failed_reads > _MOST_FAILED_READS

    async def work(self) -> None:
        """Run for ever, fetching any archive segments that this site lacks, and telling the reaper of removals.

        One site also moves old jobs into new segments, and moves the horizon: the first that can read the records, not
        counting the leader unless it is alone.
        """
        host, after_s = self._host, self._fleet.settings.archive_after_h * 3600
        while True:
            try:
                self._failed_reads += 1
                head, policy, deletions, needs = await host.records.get_many([HEAD, EXPIRY, DELETIONS, NEEDS])
                await self._archive.follow(head_of(head))
                self._failed_reads = 0
                gap_s = max(after_s / SCANS, STUCK_WALL_S * host.speed)
                self._reaper.follow(head_of(head), revision_of(deletions))
                await take_in_products(host, self._archive)
                if self._membership.sites_with_records()[:1] == [host.name]:
                    await self._removals.move_horizon(head, policy, min(gap_s, EXPIRY_STEP_S), needs)
                    if host.now() >= self._next_scan_s:
                        await self._move_old_jobs(after_s)
                        self._next_scan_s = host.now() + gap_s
                await self._archive.mend_lost()
                self._is_lost = False
            except SegmentLost:
                if not self._is_lost:
                    self._is_lost = True
                    self._report(Alarm(host.name, "archive_lost", [], [], host.now()))
            except Unavailable:
                pass  # The next round starts from what the records say then.
            await sleep(host, SILENT_WALL_S * host.speed)

    async def _move_old_jobs(self, after_s: float) -> None:
        head = await self._host.records.get(HEAD)
        await self._prune(head_of(head).count)
        old = await self._old_jobs(after_s)
        while old:
            head, sealed = await self._seal(head, old[:SEGMENT_JOBS])
            await self._prune(head_of(head).count)
            old = old[sealed:]

    async def _old_jobs(self, after_s: float) -> list[Entry]:
        """Return the entries of jobs that ended at least `after_s` ago, in the order in which their ends were written.

        The list stops at the first job that ended more recently, so the archive keeps that order.
        """
        entries = [entry for entry in await self._host.records.changed(JOBS_AND_HEAD, 0) if entry.key != HEAD]
        before_s = self._host.now() - after_s
        old = []
        for entry in sorted(entries, key=lambda entry: entry.revision):
            if (ended_s := decode_record(entry.value).ended_s) is not None:
                if ended_s > before_s:
                    break
                old.append(entry)
        return old

    async def _seal(self, head: Entry | None, entries: list[Entry]) -> tuple[Entry, int]:
        """Move as many of the first `entries` as possible into a new segment.

        Return the new head, and how many moved.
        """
        await self._archive.follow(head_of(head))
        records = [decode_record(entry.value) for entry in entries]
        keys = [record.key for record in records]
        found = await self._host.records.get_many([kind + key for key in keys for kind in (HISTORY, LIVE)])
        jobs: list[ArchivedJob] = []
        expect, put = {HEAD: revision_of(head)}, dict[str, bytes]()
        size, last_cursor = 0, self._archive.last_cursor(head_of(head).count)
        for entry, record, stored, live in zip(entries, records, found[::2], found[1::2], strict=True):
            history = pack(bare_history(record)) if record.removed else stored.value if stored else None
            if history is None or size > SEGMENT_BYTES:
                break
            cursor = max(head_of(head).cursor(entry.revision), last_cursor)
            jobs.append(ArchivedJob(cursor, record, history))
            size += len(entry.value) + len(history)
            if live is not None and not record.removed:
                expect[live.key], put[DRAINING + record.key] = live.revision, entry.value
        if not jobs:
            raise Unavailable("another site has sealed the oldest job")
        number = head_of(head).count + 1
        segment = Segment(number, tuple(jobs))
        put |= {
            HEAD: encode(replace(head_of(head), count=segment.number)),
            SEGMENT + str(segment.number): segment.encoded(),
            digest_key(segment.number): segment.digest(),
        }
        delete = [kind + key for key in segment.keys for kind in (JOB, HISTORY)]
        delete += [TOMBSTONE + key for key in segment.deleted]
        revision = await self._host.records.commit(expect, put, delete)
        if revision is None:
            raise Unavailable(
                "another site has sealed this segment, or one of its jobs has given up its plan"
            )
        self._host.log(Archived(segment=segment.number, jobs=len(jobs)))
        return Entry(HEAD, put[HEAD], revision), len(jobs)

    async def _prune(self, count: int) -> None:
        """Delete the latest segment from the records, once enough sites have it on their disks."""
        if await self._host.records.get(SEGMENT + str(count)) is None:
            return
        sites = self._membership.sites_with_records()
        asked = [self._calls.ask(site, CALL_WALL_S, ReplicateSegments, count) for site in sites]
        holders = [answer for answer in asked if (await answer).code == 200]
        if len(holders) < len(sites) or 2 * len(holders) <= len(self._fleet.sites):
            raise Unavailable(f"too few sites have segment {count} yet")
        await self._host.records.commit({}, {}, [SEGMENT + str(count)])
