"""Sums up the latency of delivered jobs in a site's API process, so that ground control's loop does no work for it.

A job's shard writes its split into its record. The recent records are read anew for each report, in one linearizable
read. The older ones are in the segments of this site's archive, which never change, so their figures are kept.
"""

import asyncio
import math
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.aio.bridge import awaited
from overfly.ground.records.archive import GIVEN_UP, segment_in
from overfly.ground.records.registry import MAX_PER_READ
from overfly.ground.records.schema import HEAD, JOB, JOBS_AND_HEAD, decode_record, digest_key, head_of
from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError, Unavailable
from overfly.model.jobs.job import JobRecord
from overfly.model.operations.latency import CAUSES, PARTS, Latency, LatencyReport, Split
from overfly.model.ports import Records

MOST_SEGMENTS = 12_000
"""How many segments a report may cover, and how many are kept. They hold a week at 90,000 jobs a day."""
_RECORDS_PER_TURN = 200
_DISORDER_S = 3600
"""The archive is in the order in which ends were written. This much later than `ended_s` is allowed for that."""

_Rows = NDArray[np.float64]
"""One row for each delivered job: its end, its owner's number, its latency, and then its time for each cause."""
_ENDED, _OWNER, _WAIT, _FIRST_CAUSE = range(4)


class _Figures(NamedTuple):
    last_end_s: float | None
    """None if the segment holds no job."""
    rows: _Rows


class Deliveries:
    def __init__(self, records: Records, read_blob: Callable[[str, str], bytes | None]) -> None:
        """`read_blob` reads this site's disk as `Disk.get` does, from any thread."""
        self._records, self._read_blob = records, read_blob
        self._owners: dict[str, int] = {}
        self._by_digest: dict[bytes, _Figures] = {}
        self._in_thread = asyncio.Lock()
        """Keeps all reports together to one thread, since the loop that they share the process with serves Raft."""

    async def report(self, since_s: float, until_s: float, who: Principal) -> LatencyReport:
        """Raise `Unavailable` if this site lacks a part of the span, and `InputError` if that is too long."""
        entries = await awaited(self._records.changed(JOBS_AND_HEAD, 0))
        head = head_of(next((entry for entry in entries if entry.key == HEAD), None))
        since_s = min(max(since_s, head.horizon.jobs_s, 0), until_s)
        first = await self._first_to_reach(since_s - _DISORDER_S, head.count)
        last = min(await self._first_to_reach(until_s + _DISORDER_S, head.count), head.count)
        if len(numbers := range(first, last + 1)) > MOST_SEGMENTS:
            raise InputError(
                f"span_s: covers over {MOST_SEGMENTS:,} segments of the archive; ask for a shorter span"
            )
        parts = [self._rows(())]
        for at in range(0, len(numbers), MAX_PER_READ):
            parts += (figures.rows for figures in await self._segments(numbers[at : at + MAX_PER_READ]))
        for at in range(0, len(entries), _RECORDS_PER_TURN):
            some = entries[at : at + _RECORDS_PER_TURN]
            parts.append(
                self._rows(decode_record(entry.value) for entry in some if entry.key.startswith(JOB))
            )
            await asyncio.sleep(0)
        owners = {number: name for name, number in self._owners.items() if who.sees_all or name == who.owner}
        async with self._in_thread:
            return await asyncio.to_thread(_summed_up, parts, owners, since_s, until_s)

    async def _first_to_reach(self, time_s: float, count: int) -> int:
        """Return the number of the first segment with a job that ended at `time_s` or later, or else `count` + 1."""
        low, high = 1, count + 1
        while low < high:
            number = middle = (low + high) // 2
            while (end_s := (await self._segments([number]))[0].last_end_s) is None and number > low:
                number -= 1
            low, high = (middle + 1, high) if end_s is None or end_s < time_s else (low, number)
        return low

    async def _segments(self, numbers: Sequence[int]) -> list[_Figures]:
        found = []
        digests = await awaited(self._records.get_many([digest_key(number) for number in numbers]))
        for number, digest in zip(numbers, digests, strict=True):
            if digest is None:
                raise Unavailable(f"the records do not name segment {number} of the archive")
            figures = self._by_digest.pop(digest.value, None) or await self._read(number, digest.value)
            self._by_digest[digest.value] = figures  # So the one that was used longest ago is the first.
            if len(self._by_digest) > MOST_SEGMENTS:
                del self._by_digest[next(iter(self._by_digest))]
            found.append(figures)
        return found

    async def _read(self, number: int, digest: bytes) -> _Figures:
        def read() -> list[JobRecord]:
            segment = segment_in(self._read_blob, number)
            if segment is None or segment.digest() != digest:
                raise Unavailable(f"this site has no intact copy of segment {number} of the archive")
            return [job.record for job in segment.jobs if not job.record.removed]

        async with self._in_thread:
            records = [] if digest == GIVEN_UP else await asyncio.to_thread(read)
        return _Figures(max((record.ended_s or 0 for record in records), default=None), self._rows(records))

    def _rows(self, records: Iterable[JobRecord]) -> _Rows:
        rows = []
        for record in records:
            if record.status == "delivered" and record.ended_s is not None:
                owner = self._owners.setdefault(record.owner, len(self._owners))
                wait_s, spent_s = max(0, record.ended_s - record.start_s), record.spent_s or {}
                known_s = [spent_s.get(part, 0) for part in PARTS]
                rows.append((record.ended_s, owner, wait_s, *known_s, 0 if spent_s else wait_s))
        return np.array(rows, np.float64).reshape(-1, _FIRST_CAUSE + len(CAUSES))


def _summed_up(parts: list[_Rows], owners: dict[int, str], since_s: float, until_s: float) -> LatencyReport:
    rows = np.concatenate(parts)
    is_in_span = (since_s <= rows[:, _ENDED]) & (rows[:, _ENDED] < until_s)
    rows = rows[is_in_span & np.isin(rows[:, _OWNER].astype(int), list(owners))]
    rows = rows[np.argsort(rows[:, _OWNER], kind="stable")]
    numbers, firsts = np.unique(rows[:, _OWNER], return_index=True)
    names = (owners[int(number)] for number in numbers)
    customers = list(zip(names, map(_latency, np.split(rows, firsts)[1:]), strict=True))
    customers.sort(key=lambda pair: (-pair[1].all.jobs * pair[1].all.wait_s, pair[0]))
    return LatencyReport(since_s, until_s, _latency(rows), dict(customers))


def _latency(rows: _Rows) -> Latency:
    slowest_first = rows[np.lexsort((rows[:, _ENDED], -rows[:, _WAIT]))]
    return Latency(_split(slowest_first), _split(slowest_first[: math.ceil(len(rows) / 10)]))


def _split(rows: _Rows) -> Split:
    means_s = (rows.sum(axis=0) / max(1, len(rows))).tolist()
    return Split(len(rows), means_s[_WAIT], dict(zip(CAUSES, means_s[_FIRST_CAUSE:], strict=True)))
