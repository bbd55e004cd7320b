"""How jobs and leadership are laid out in the replicated records.

    leader       the site that leads. The revision at which it was written is the *term*.
    job/KEY      what clients are told of a job, until it is archived.
    live/KEY     the job and its plan, until its end has been logged. A new leader rebuilds everything from these.
    story/KEY    what happened to it, from its end until it is archived.
    unlogged/KEY its earliest possible deadline, from its delivery until that has been logged: see `registry.py`.
    job.archive  the archive's head: how many segments there are.
    segment/N    the latest segment, until enough sites have it on their disks.

Every write by a leader expects `leader` still to be at its term. So a leader that was paused or cut off can
change nothing once another has taken over, whatever it believes.
"""

import zlib
from collections import deque
from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple

from msgspec import Struct, msgpack

from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.job import Job, JobRecord
from overfly.model.messages import Run
from overfly.model.plan import Plan
from overfly.model.ports import Entry, Records
from overfly.model.story import Chapter, Story, placed, shipped

LEADER = "leader"
JOB = "job/"
LIVE = "live/"
STORY = "story/"
UNLOGGED = "unlogged/"
HEAD = "job.archive"
SEGMENT = "segment/"
JOBS_AND_HEAD = "job"
"""One prefix, so that one read sees a job either in the records or counted in the archive."""

BATCH_WRITES, BATCH_BYTES = 40, 1_000_000
"""etcd takes 128 operations and 1.5 MB in one transaction."""


class Live(Struct, frozen=True):
    job: Job
    plan: Plan
    relied_on: frozenset[str]
    """Every node in any revision of the plan."""
    reruns: int = 0
    """How many repairs have ordered a step again."""
    unseen_s: float = 0.0
    """How long the client may have been trying before any site saw the job: see `network/first_try.py`."""
    chapters: tuple[Chapter, ...] = ()
    runs: tuple[Run, ...] = ()
    """What had been reported when this plan was made."""
    held_up_by: tuple[str, ...] = ()
    """The sites that were in trouble during `unseen_s`."""
    planned_by: str = ""
    """The site that led when this plan was made, and sent its orders."""

    def story(self, record: JobRecord, since: tuple[Run, ...], piece_mb: float) -> Story:
        tasks = placed(self.plan, self.runs + since)
        return Story(record, self.job, self.chapters, tasks, shipped(self.plan, piece_mb))


class Head(Struct, frozen=True):
    count: int = 0
    cursor_base: int = 0
    """Revisions start again in a restored fleet. This keeps its cursors above those of the fleet that was lost."""

    def cursor(self, revision: int) -> int:
        return self.cursor_base + revision


class Deposed(Exception):
    """This site no longer leads, or cannot tell whether its last write happened."""


encode = msgpack.Encoder().encode
decode_record = msgpack.Decoder(JobRecord).decode
decode_live = msgpack.Decoder(Live).decode


def head_of(entry: Entry | None) -> Head:
    return msgpack.decode(entry.value, type=Head) if entry else Head()


def pack(story: Story) -> bytes:
    return zlib.compress(encode(story), 1)


def unpack(story: bytes) -> Story:
    return msgpack.decode(zlib.decompress(story), type=Story)


async def read_all(records: Records, prefix: str, per_page: int = 100) -> AsyncIterator[Entry]:
    after = ""
    while True:
        page = await records.scan(prefix, after, per_page)
        for entry in page:
            yield entry
        if len(page) < per_page:
            return
        after = page[-1].key


class _Write(NamedTuple):
    put: dict[str, bytes]
    delete: tuple[str, ...] = ()
    absent: tuple[str, ...] = ()

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.put.values()))


class Pen:
    """The right to write, for one term.

    Writes reach the records in the order in which they were asked for, and none after one that failed: a plan may
    have booked what an earlier repair gave up. Those that gather during one commit go together in the next.
    """

    def __init__(self, records: Records, term: int) -> None:
        self._records = records
        self.term = term
        self._queue: deque[tuple[_Write, Future[None]]] = deque()
        self._writing = False
        self._deposed = False

    async def check(self) -> None:
        """Raises `Deposed` unless this is still the latest term."""
        try:
            entry = await self._records.get(LEADER)
        except Unavailable as error:
            raise Deposed from error
        if entry is None or entry.revision != self.term:
            raise Deposed

    async def open(self, record: JobRecord, live: Live) -> None:
        key = JOB + record.key
        await self._write(_Write({key: encode(record), LIVE + record.key: encode(live)}, absent=(key,)))

    async def update(self, record: JobRecord, live: Live | None = None) -> None:
        put = {JOB + record.key: encode(record)}
        await self._write(_Write(put if live is None else put | {LIVE + record.key: encode(live)}))

    async def end(self, story: Story, earliest_due_s: float) -> None:
        key = story.record.key
        put = {JOB + key: encode(story.record), STORY + key: pack(story)}
        await self._write(
            _Write(put | {UNLOGGED + key: encode(earliest_due_s)} if story.record.delivery else put)
        )

    async def logged(self, key: str) -> None:
        """The job's end has been logged. `close` says so too."""
        await self._write(_Write({}, delete=(UNLOGGED + key,)))

    async def close(self, key: str) -> None:
        await self._write(_Write({}, delete=(LIVE + key, UNLOGGED + key)))

    async def write(self, put: dict[str, bytes], delete: tuple[str, ...] = ()) -> None:
        """For what is not about a job. It goes alone, since a batch cannot both put and delete one key."""
        await self._commit(put, delete, ())

    def _write(self, write: _Write) -> Future[None]:
        written: Future[None] = Future()
        self._queue.append((write, written))
        if not self._writing:
            spawn(self._drain())
        return written

    async def _drain(self) -> None:
        self._writing = True
        while self._queue:
            batch = self._next_batch()
            put = {key: value for write, _ in batch for key, value in write.put.items()}
            delete = tuple(key for write, _ in batch for key in write.delete)
            try:
                if not self._deposed:
                    await self._commit(put, delete, [key for write, _ in batch for key in write.absent])
            except Deposed:
                self._deposed = True
            for _, written in batch:
                if self._deposed:
                    written.fail(Deposed())
                else:
                    written.resolve(None)
        self._writing = False

    def _next_batch(self) -> list[tuple[_Write, Future[None]]]:
        batch = [self._queue.popleft()]
        size = batch[0][0].size_bytes
        while (
            self._queue
            and len(batch) < BATCH_WRITES
            and (size := size + self._queue[0][0].size_bytes) < BATCH_BYTES
        ):
            batch.append(self._queue.popleft())
        return batch

    async def _commit(self, put: dict[str, bytes], delete: tuple[str, ...], absent: Sequence[str]) -> None:
        expect = {LEADER: self.term} | dict.fromkeys(absent, 0)
        try:
            revision = await self._records.commit(expect, put, delete)
        except Unavailable as error:
            # The write may still land. A new term fences it, and rereading settles what happened.
            raise Deposed from error
        if revision is None:
            raise Deposed
