"""Finds a job's record, wherever it is by now: in the replicated records, or in the archive.

One linearizable read takes a job's keys together with the archive's head. A job leaves the records in the same
write that raises the head's count. So a job that this read does not find is either within that many segments,
or had not been admitted; and this site looks in its own archive only once it has that many.
"""

from collections.abc import Sequence

from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import (
    HEAD,
    JOB,
    LIVE,
    STORY,
    Live,
    decode_live,
    decode_record,
    head_of,
    unpack,
)
from overfly.model.job import JobRecord
from overfly.model.ports import Entry, SiteHost
from overfly.model.story import Story

MOST_PER_READ = 500


class Registry:
    def __init__(self, host: SiteHost, archive: Archive) -> None:
        self._host = host
        self._archive = archive

    async def record(self, key: str) -> JobRecord | None:
        """None only if it was never admitted. Like every call here, it raises `Unavailable` if it cannot be sure."""
        return (await self.records([key]))[0]

    async def records(self, keys: Sequence[str]) -> list[JobRecord | None]:
        found: list[JobRecord | None] = []
        for first in range(0, len(keys), MOST_PER_READ):
            some = keys[first : first + MOST_PER_READ]
            head, *entries = await self._host.records.get_many([HEAD, *(JOB + key for key in some)])
            if None in entries:
                await self._archive.catch_up(head_of(head).count)
            found += map(self._record_in, some, entries)
        return found

    async def story(self, key: str) -> Story | tuple[JobRecord, Live] | None:
        """The story of a job that has ended, or what the records have of one that has not."""
        head, job, live, story = await self._host.records.get_many([HEAD, JOB + key, LIVE + key, STORY + key])
        if story is not None:
            return unpack(story.value)
        if job is not None and live is not None:
            return decode_record(job.value), decode_live(live.value)
        await self._archive.catch_up(head_of(head).count)
        return unpack(await self._archive.story(key)) if self._archive.record(key) else None

    def _record_in(self, key: str, entry: Entry | None) -> JobRecord | None:
        return decode_record(entry.value) if entry else self._archive.record(key)
