"""Serves lists of jobs and the stream of changes, from one site's mirror of the records and from its archive.

- Before each answer, the mirror reads everything that has changed, in one linearizable call that starts after the
  request arrived. So a list is as fresh as a status. When nobody asks, nothing is read.
- A change's *cursor* follows from the revision of its write. Revisions rise over the whole store and are the same at
  every site, so a watcher can continue at any site, and never sees a job move backward.
- Changes that were written in one commit share a cursor, so an answer has all of them or none.
- An answer has a bounded number of jobs and of bytes, because it shares an event loop with ground control.
"""

import heapq
from bisect import bisect_left, bisect_right, insort
from collections.abc import Collection, Iterator
from itertools import islice, takewhile

from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import HEAD, JOBS_AND_HEAD, TOMBSTONE, Head, decode_record, head_of
from overfly.model.calls.listing import Change, Changes, Page, Query, place_at, place_of
from overfly.model.codec import encode
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.jobs.expiry import DELETED, Horizon
from overfly.model.jobs.job import UNDER_WAY, JobRecord
from overfly.model.ports import PAGE_BYTES, Entry, Records

MAX_SCANNED = 2000
CHANGES_BYTES = 1_000_000
"""An answer of changes ends once its records come to this size, since each lagging watcher holds one."""


class Catalogue:
    def __init__(self, records: Records, archive: Archive) -> None:
        self._records = records
        self._archive = archive
        self._latest: dict[str, Change] = {}
        """The latest change of each job in the records, in the order of their cursors."""
        self._places: list[tuple[str, str]] = []
        """The (sort key, job key) pair of each job in `_latest`, in sorted order."""
        self._tombstones: dict[str, Change] = {}
        """Those in the records, likewise. Each is a change of its own, so it never hides its job's end."""
        self._head = Head()
        self._revision = self._cursor = 0
        self._segments = 0
        """How many segments the archive had at the current cursor."""
        self._reading = False
        self._next: Future[None] | None = None

    async def page(self, query: Query, owners: Collection[str | None]) -> Page:
        """List the jobs of `owners`, in which None stands for everybody."""
        await self._refreshed()
        jobs, size_bytes = list[JobRecord](), 0
        after, oldest = max(query.after, place_at(query.until_s)), place_at(query.since_s) + "/"
        for scanned, (place, record) in enumerate(self._newest_first(query, owners, after)):
            if place > oldest:
                break
            if place != after:  # A job that has just been archived is in both the mirror and the archive.
                if len(jobs) == query.limit or scanned >= MAX_SCANNED or size_bytes >= PAGE_BYTES:
                    return Page(tuple(jobs), after, self._cursor)
                after = place
                if query.admits(record) and not self._head.horizon.covers_job(record):
                    tombstone = self._tombstones.get(record.key)
                    jobs.append(tombstone.job if tombstone else self._head.horizon.shown(record))
                    size_bytes += len(encode(record))
        return Page(tuple(jobs), None, self._cursor)

    async def changes(self, after: int | None) -> Changes:
        """Return the job changes after the cursor `after`. If `after` is None, return just the current cursor."""
        await self._refreshed()
        if after is None:
            return Changes((), self._cursor, more=False)
        cursor, horizon = self._cursor, self._head.horizon
        recent = [
            list(takewhile(lambda change: change.cursor > after, reversed(mirror.values())))[::-1]
            for mirror in (self._latest, self._tombstones)
        ]
        old = await self._archive.ended_after(after, self._segments)
        changes = heapq.merge(old, *recent, key=lambda change: change.cursor)
        until = old[-1].cursor if old else cursor
        some, size_bytes = list[Change](), 0
        for change in changes:
            if change.cursor > until:
                break
            some.append(Change(change.cursor, self._shown(change.job, horizon)))
            if (size_bytes := size_bytes + len(encode(change.job))) >= CHANGES_BYTES or len(
                some
            ) == MAX_SCANNED:
                until = change.cursor
        return Changes(tuple(some), max(after, until), until < cursor, horizon.products_s, horizon.spared)

    def _shown(self, record: JobRecord, horizon: Horizon) -> JobRecord:
        """A product that was deleted has never expired. Its deletion is a later change."""
        if (shown := horizon.shown(record)) is record:
            return record
        is_deleted = (
            record.key in self._tombstones or (self._archive.record(record.key) or record).removed == DELETED
        )
        return record if is_deleted else shown

    def _newest_first(
        self, query: Query, owners: Collection[str | None], after: str
    ) -> Iterator[tuple[str, JobRecord]]:
        first = bisect_right(self._places, after, key=lambda pair: pair[0])
        recent = ((place, self._latest[key].job) for place, key in islice(self._places, first, None))
        if None not in owners:  # Otherwise a page's `next` could name somebody else's job.
            recent = (pair for pair in recent if pair[1].owner in owners)
        if query.statuses and query.statuses.issubset(UNDER_WAY):
            return recent
        archived = (self._archive.newest_first(owner, after) for owner in owners)
        return heapq.merge(*archived, recent, key=lambda pair: pair[0])

    def _refreshed(self) -> Future[None]:
        """Return a future that resolves once this site's mirror of the records is up to date.

        Callers that arrive while a read is in progress all wait for the next read, which they share.
        """
        refreshed = self._next = self._next or Future()
        if not self._reading:
            spawn(self._refresh())
        return refreshed

    async def _refresh(self) -> None:
        self._reading = True
        while (refreshed := self._next) is not None:
            self._next = None
            try:
                entries = await self._records.changed(JOBS_AND_HEAD, self._revision)
                head = next((entry for entry in entries if entry.key == HEAD), None)
                if head and head_of(head).era != self._head.era:
                    entries = await self._records.changed(JOBS_AND_HEAD, 0)
                    head = next(entry for entry in entries if entry.key == HEAD)
                    self._latest, self._tombstones, self._places, self._revision = {}, {}, [], 0
                self._head = head_of(head) if head else self._head
                await self._archive.follow(self._head)
            except Unavailable as error:
                refreshed.fail(error)
            else:
                self._forget_archived(self._head.count)
                self._take(entries)
                refreshed.resolve(None)
        self._reading = False

    def _forget_archived(self, segments: int) -> None:
        for number in range(self._segments + 1, segments + 1):
            if not (self._latest or self._tombstones):
                break
            summary = self._archive.summary(number)
            for key in summary.deleted:
                self._tombstones.pop(key, None)
            for key in summary.keys:
                if change := self._latest.pop(key, None):
                    del self._places[bisect_left(self._places, (place_of(change.job), key))]
        self._segments = segments

    def _take(self, entries: list[Entry]) -> None:
        for entry in sorted(entries, key=lambda entry: entry.revision):
            self._revision, self._cursor = entry.revision, self._head.cursor(entry.revision)
            if entry.key.startswith(TOMBSTONE):
                self._tombstones[entry.key.removeprefix(TOMBSTONE)] = Change(
                    self._cursor, decode_record(entry.value)
                )
            elif entry.key != HEAD:
                record = decode_record(entry.value)
                if self._latest.pop(record.key, None) is None:
                    insort(self._places, (place_of(record), record.key))
                self._latest[record.key] = Change(self._cursor, record)
