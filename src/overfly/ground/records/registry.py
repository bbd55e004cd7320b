"""Looks up a job's record in the replicated records or, if it has been moved there, in the archive.

One linearizable read takes a job's keys together with the archive's head. A job leaves the records in the same
write that raises the head's count. So a job that this read does not find is either within that many segments,
or had not been admitted; and this site searches its own archive only after fetching that many segments.

The same read takes the job's tombstone and the horizon, so the record shows whether its product has been removed.

A leader can be stopped between writing a delivery and logging it. If the deadline passes meanwhile, the job is late,
and nobody has yet logged why. So until a leader has logged that delivery, clients that ask about the job are told to
ask again.
"""

from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.records import schema
from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import (
    DRAINING,
    HEAD,
    HISTORY,
    JOB,
    LIVE,
    ORDER,
    TOMBSTONE,
    UNLOGGED,
    Head,
    LiveJob,
    OrderHead,
)
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.identity import Era, JobId
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.ports import Entry, Reads, SiteHost

MAX_PER_READ = 500


class Expired(NamedTuple):
    """What is left of the history of a job that has expired."""

    record: JobRecord
    history: JobHistory


class KeyUse(NamedTuple):
    by_job: bool
    order: OrderHead | None


class Registry:
    def __init__(self, host: SiteHost, archive: Archive, reads: Reads | None = None) -> None:
        """With `reads` that may be stale, it serves only a new leader's recovery."""
        self._host, self._reads = host, reads or host.records
        self.archive = archive

    @property
    def era(self) -> Era:
        """The era of the records, as of the latest lookup that found no job."""
        return self.archive.era

    def latest_of(self, record: JobRecord) -> JobId:
        """Return an id whose end is that of all the jobs that have had the key of `record`.

        A job that was found again may hold its key against a forgotten one of a later era.
        """
        return JobId(record.key, max(record.era, self.era))

    async def record(self, key: str) -> JobRecord | None:
        """Return the job's record, or None if it was never admitted.

        Like every call here, it raises `Unavailable` if this site cannot be sure.
        """
        return (await self.records([key]))[0]

    async def records(self, keys: Sequence[str]) -> list[JobRecord | None]:
        found: list[JobRecord | None] = []
        parts = [keys[first : first + MAX_PER_READ] for first in range(0, len(keys), MAX_PER_READ)]
        names = ([kind + key for key in some for kind in (TOMBSTONE, JOB)] for some in parts)
        reads = [self._reads.get_many([HEAD, *some]) for some in names]
        for some, read in zip(parts, reads, strict=True):
            head_entry, *entries = await read
            head = schema.head_of(head_entry)
            latest = [tombstone or job for tombstone, job in zip(entries[::2], entries[1::2], strict=True)]
            if None in latest:
                await self.archive.follow(head)
            found += (self._record_in(key, entry, head) for key, entry in zip(some, latest, strict=True))
        return found

    async def use_of(self, key: str, read: Callable[[list[str]], Awaitable[list[Entry | None]]]) -> KeyUse:
        """Return what had this key in the snapshot that `read` takes."""
        head, tombstone, job, order = await read([HEAD, TOMBSTONE + key, JOB + key, ORDER + key])
        if not (tombstone or job):
            await self.archive.follow(schema.head_of(head))
        by_job = bool(tombstone or job) or self.archive.record(key) is not None
        return KeyUse(by_job, codec.decode(order.value, OrderHead) if order else None)

    async def records_of_plans(self, keys: Sequence[str]) -> list[JobRecord]:
        """Return the records of jobs that have plans. A job that has been archived left a copy beside its plan."""
        copies = {it.key.removeprefix(DRAINING): it for it in await self._reads.changed(DRAINING, 0)}
        records = await self.records([key for key in keys if key not in copies])
        records += (schema.decode_record(copies[key].value) for key in keys if key in copies)
        return [record for record in records if record]

    async def shown(self, key: str) -> JobRecord | None:
        """Return the job's record for showing to a client, or None if it was never admitted.

        Raise `Unavailable` if the job may have been delivered late and no leader has logged that yet.
        """
        record = await self.record(key)
        await self.check_logged([record] if record else [])
        return record

    async def check_logged(self, records: Sequence[JobRecord]) -> None:
        """Raise `Unavailable` if any of these jobs has a delivery that may be late and is not yet in the event log."""
        if any(self._host.now() > due_s for due_s in (await self.unlogged(records)).values()):
            raise Unavailable("ground control has yet to log a delivery")

    async def unlogged(self, records: Sequence[JobRecord]) -> dict[str, float]:
        """Find the delivered jobs in `records` whose delivery may not be in the event log yet.

        Return the earliest possible deadline of each, by job key.
        """
        keys, found = [record.key for record in records if record.delivery], {}
        parts = [keys[first : first + MAX_PER_READ] for first in range(0, len(keys), MAX_PER_READ)]
        reads = [self._reads.get_many([UNLOGGED + key for key in some]) for some in parts]
        for some, read in zip(parts, reads, strict=True):
            for key, entry in zip(some, await read, strict=True):
                if entry is not None:
                    found[key] = codec.decode(entry.value, float)
        return found

    async def history(self, key: str) -> JobHistory | Expired | tuple[JobRecord, LiveJob] | None:
        """Return the history of a job that has ended, or the record and the plan of one that has not."""
        head_entry, tombstone, job, live, history = await self._reads.get_many(
            [HEAD, TOMBSTONE + key, JOB + key, LIVE + key, HISTORY + key]
        )
        head = schema.head_of(head_entry)
        if history is not None:
            ended = schema.unpack(history.value)
        elif job is not None and live is not None:
            return schema.decode_record(job.value), schema.decode_live(live.value)
        else:
            await self.archive.follow(head)
            if self.archive.record(key) is None:
                return None
            ended = schema.unpack(await self.archive.history(key))
        await self.check_logged([ended.record])
        ended = replace(ended, record=self._record_in(key, tombstone or job, head) or ended.record)
        has_expired = (
            head.horizon.covers_job(ended.record) or ended.is_thinned
        )  # The horizon may have moved since.
        return Expired(ended.record, ended.thinned()) if has_expired else ended

    def _record_in(self, key: str, entry: Entry | None, head: Head) -> JobRecord | None:
        record = schema.decode_record(entry.value) if entry else self.archive.record(key)
        return head.horizon.shown(record) if record else None
