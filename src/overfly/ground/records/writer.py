"""The fenced writer, through which a leader makes every change to the records.

Each write expects the `leader` key still to be at this leader's term, which serves as a fencing token (Burrows,
"The Chubby lock service", 2006, calls it a sequencer). So a leader that was paused or cut off can change nothing once
another has taken over, whatever it believes.

Writes reach the records in the order in which they were asked for, and all writes after a failed one fail too.
Otherwise a plan could be stored without the earlier repair that freed its resources. Writes that queue up during one
commit are batched into the next. Each batch expects the one before it, so the records can safely try it twice.

A new job's write also expects its *premises*, which other sites can change: that the tokens are as its site presumed,
and that no order has its key. Raft then orders it against every revocation and every new order. If a premise fails,
that job alone is left out, which does no harm, since a new job has freed nothing. Jobs that it has moved stay moved.
"""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from overfly.ground.records.audit_log import counts_in, entries_after
from overfly.ground.records.schema import (
    BATCH,
    DRAINING,
    HISTORY,
    JOB,
    LEADER,
    LIVE,
    ORDER,
    UNLOGGED,
    VACATING,
    LiveJob,
    encode,
    revision_of,
)
from overfly.model.calls.audit_log import Act, AnyEntry, add, count_key
from overfly.model.calls.principal import TOKENS
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Reservations
from overfly.model.ports import Entry, Records

BATCH_KEYS, BATCH_BYTES = 2000, 1_000_000
"""The limits of one batch of writes. A larger write goes alone, and `MAX_PLAN_BYTES` keeps it within etcd's limit."""


class Deposed(Exception):
    """This site no longer leads, or cannot tell whether its last write happened."""


class LeftOut(Unavailable):
    """A premise of a request no longer holds, so the request was not carried out."""


class TokensChanged(LeftOut):
    """The tokens are not as a request's site presumed."""


class KeyTaken(LeftOut):
    """An order in parts has been placed under a new job's key."""


class Premises(NamedTuple):
    """What the admission of a new job rests on."""

    key: str
    has_no_order: bool
    """Whether no order has that key. A job may share its key with an order that its sender cannot see."""
    tokens_revision: int = 0
    """The revision of the tokens, if it was only presumed. A job that has moved others must have checked it."""


class _Write(NamedTuple):
    put: dict[str, bytes]
    delete: tuple[str, ...] = ()
    expect: Mapping[str, int] = {}
    """The revisions that keys must have, which is 0 for a key that is absent."""
    tokens_revision: int = 0
    """If it is given, the write is left out unless the tokens still have it."""
    free_key: str = ""
    """If it is given, the new job with this key is left out unless no order has it."""

    def without_new_job(self) -> "_Write":
        own = JOB + self.free_key, LIVE + self.free_key
        return self._replace(put={key: it for key, it in self.put.items() if key not in own}, free_key="")

    @property
    def keys(self) -> int:
        return len(self.put) + len(self.delete)

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.put.values()))


class FencedWriter:
    def __init__(self, records: Records, term: int, has_stepped: Callable[[], bool] = bool) -> None:
        """Once the clock `has_stepped` in this term, nothing is written, since it may rest on a wrong time."""
        self._records, self.has_stepped = records, has_stepped
        self.term = term
        self._queue: deque[tuple[_Write, Future[None]]] = deque()
        self._writing = False
        self._deposed = False
        self._last_batch: dict[str, int] = {}
        self._notes: Callable[[], dict[str, bytes]] | None = None
        self._trail_counts: dict[str, int] = {}
        self.battery_records: Callable[[], dict[str, bytes]] = dict
        """Returns the entries that keep what outlasts a plan. They are written with each plan's end or replacement."""

    def continue_trail(self, counts: Sequence[Entry | None]) -> None:
        """Number this term's entries in the audit trail after earlier terms'. `counts` were read under `COUNT_KEYS`."""
        self._trail_counts = counts_in(*counts)

    async def check(self) -> None:
        """Raise `Deposed` unless the replicated records confirm that this writer's term is still the latest."""
        try:
            entry = await self._records.get(LEADER)
        except Unavailable as error:
            raise Deposed from error
        if entry is None or entry.revision != self.term or self.has_stepped():
            raise Deposed

    async def check_with_tokens(self, tokens_revision: int) -> None:
        """As `check`, and raise `TokensChanged` unless the tokens still have this revision, if it is given."""
        tokens = self._records.get(TOKENS) if tokens_revision else None
        await self.check()
        if tokens and revision_of(await tokens) != tokens_revision:
            raise TokensChanged

    async def read_own(self, keys: Sequence[str]) -> list[Entry | None]:
        """Return these entries as of this writer's last finished write, or later. That seldom takes a round trip."""
        written = self._last_batch.get(BATCH, 0)
        leader, batch, *entries = await self._records.get_applied([LEADER, BATCH, *keys])
        if revision_of(leader) == self.term and revision_of(batch) >= written:
            return entries
        return await self._records.get_many(keys)

    async def save(self, *jobs: tuple[JobRecord, LiveJob | None], new: Premises | None = None) -> None:
        """Write these jobs in one transaction: each one's record, and its plan if that is new.

        If a job has its first plan and its key is already in the records, the transaction fails with `Deposed`.
        If a premise of the `new` job fails, the others are written, and `LeftOut` is raised.
        """
        put = {JOB + record.key: encode(record) for record, _ in jobs}
        put |= {LIVE + record.key: encode(live) for record, live in jobs if live}
        absent = {JOB + record.key: 0 for record, live in jobs if live and live.plan.is_first}
        if any(live and not live.plan.is_first for _, live in jobs):
            put |= self.battery_records()
        free_key = new.key if new and new.has_no_order else ""
        await self._write(_Write(put, (), absent, new.tokens_revision if new else 0, free_key))

    async def end(
        self,
        record: JobRecord,
        history: bytes,
        earliest_due_s: float,
        act: Act | None = None,
        delete: tuple[str, ...] = (),
    ) -> None:
        """Write a job's final record, its packed history, and the audit trail's entry if an `act` ended it."""
        key = record.key
        put = {JOB + key: encode(record), HISTORY + key: history} | (self._entry(act) if act else {})
        await self._write(
            _Write(put | {UNLOGGED + key: encode(earliest_due_s)} if record.delivery else put, delete)
        )

    async def mark_logged(self, key: str) -> None:
        """Record that the end of job `key` is in the event log, by deleting its `unlogged/` marker.

        `close` does this too.
        """
        await self._write(_Write({}, delete=(UNLOGGED + key,)))

    async def close(self, remaining: Reservations) -> None:
        """Replace an ended job's plan in the records by the storage that it has yet to vacate, which may be none."""
        key = remaining.owner
        put = {VACATING + key: remaining.packed} if remaining.packed else {}
        await self._write(
            _Write(put | self.battery_records(), delete=(LIVE + key, DRAINING + key, UNLOGGED + key))
        )

    async def save_battery_records(self) -> None:
        if put := self.battery_records():
            await self._write(_Write(put))

    async def enact(self, act: Act, put: dict[str, bytes], delete: tuple[str, ...] = ()) -> None:
        """Make the change that an operator has asked for, in one transaction with its entry in the audit trail."""
        await self._write(_Write(put | self._entry(act), delete))

    async def enact_if(self, act: Act, put: dict[str, bytes], read: Entry) -> None:
        """As `enact`, for a change that rests on the entry `read`, which other sites write too."""
        await self._write(_Write(put | self._entry(act), expect={read.key: read.revision}))

    async def change_settings(
        self, acts: Sequence[AnyEntry], put: dict[str, bytes], delete: tuple[str, ...]
    ) -> None:
        """As `enact`, for the topic `settings`, which other sites write too."""
        while True:
            count = await self._records.get(key := count_key("settings")) if acts else None
            expect = {key: count.revision if count else 0} if acts else {}
            if await self._try_to_commit(put | entries_after(count, acts), delete, expect) is not None:
                return
            await self.check()

    async def write_in_order(self, put: dict[str, bytes], delete: tuple[str, ...]) -> None:
        """As `write`, for a reservation. It must not be stored before the plan that has freed its room."""
        await self._write(_Write(put, delete))

    async def write(self, put: dict[str, bytes], delete: tuple[str, ...] = ()) -> None:
        """Write or delete keys that belong to no job, such as what has been learned.

        The write does not wait for others, and so is in no order with them.
        """
        if await self._try_to_commit(put, delete, {}) is None:
            raise Deposed

    def add_to_next_batch(self, notes: Callable[[], dict[str, bytes]]) -> None:
        """Have the small entries that `notes` will return written with the next batch of writes in order."""
        self._notes = notes

    async def flush(self) -> None:
        """Write what waits for the next batch, if anything does."""
        if self._notes:
            await self._write(_Write({}))

    def _entry(self, act: Act) -> dict[str, bytes]:
        return add(act, self._trail_counts)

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
            writes, notes, self._notes = [write for write, _ in batch], self._notes, None
            writes += [_Write(notes())] if notes else []
            tokens_revision, taken = max(write.tokens_revision for write in writes), set[str]()
            try:
                while not (self._deposed or await self._commit_batch(writes, tokens_revision)):
                    if tokens_revision:
                        tokens_revision = 0
                    elif newly_taken := await self._taken_keys(writes):
                        taken |= newly_taken
                        writes = [it.without_new_job() if it.free_key in taken else it for it in writes]
                    else:
                        raise Deposed
            except Deposed:
                self._deposed = True
            for write, written in batch:
                if self._deposed:
                    written.fail(Deposed())
                elif write.tokens_revision not in (0, tokens_revision):
                    written.fail(TokensChanged())
                elif write.free_key in taken:
                    written.fail(KeyTaken())
                else:
                    written.resolve(None)
        self._writing = False

    async def _taken_keys(self, writes: list[_Write]) -> set[str]:
        """Return the keys that these writes expect to be free, and that orders have."""
        keys = [write.free_key for write in writes if write.free_key]
        try:
            orders = await self._records.get_many([ORDER + key for key in keys]) if keys else []
        except Unavailable as error:
            raise Deposed from error
        return {key for key, order in zip(keys, orders, strict=True) if order}

    async def _commit_batch(self, writes: list[_Write], tokens_revision: int) -> bool:
        """Commit the writes that presume this revision of the tokens, or none. Return whether that held."""
        latest: dict[str, bytes | None] = {}
        expect = {TOKENS: tokens_revision} if tokens_revision else {}
        for write in (write for write in writes if write.tokens_revision in (0, tokens_revision)):
            latest |= write.put | dict.fromkeys(write.delete)
            expect |= write.expect
            expect |= {ORDER + write.free_key: 0} if write.free_key else {}
        put = {key: value for key, value in latest.items() if value is not None}
        delete = tuple(key for key, value in latest.items() if value is None)
        revision = await self._try_to_commit(put | {BATCH: b""}, delete, expect | self._last_batch)
        if revision is not None:
            self._last_batch = {BATCH: revision}
        return revision is not None

    def _next_batch(self) -> list[tuple[_Write, Future[None]]]:
        batch = [self._queue.popleft()]
        keys, size = batch[0][0].keys, batch[0][0].size_bytes
        while (
            self._queue
            and (keys := keys + self._queue[0][0].keys) <= BATCH_KEYS
            and (size := size + self._queue[0][0].size_bytes) < BATCH_BYTES
        ):
            batch.append(self._queue.popleft())
        return batch

    async def _try_to_commit(
        self, put: dict[str, bytes], delete: tuple[str, ...], expect: Mapping[str, int]
    ) -> int | None:
        if self.has_stepped():
            raise Deposed
        try:
            return await self._records.commit({LEADER: self.term, **expect}, put, delete)
        except Unavailable as error:
            # The write may still take effect. The next leader's term blocks it, or that leader reads its result.
            raise Deposed from error
