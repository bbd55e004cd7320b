"""A site's records in memory, kept up to date from its etcd's log of commits.

A read first passes a *barrier*, and waits until every commit before that has been applied. While all sites answer, the
barrier is a roll call (`roll_call.py`). Otherwise it is an entry in Raft's log that changes nothing. So reads are
linearizable just as writes are, and no answer comes from a disk. All reads that wait share the next barrier.

etcd loses, without a word, what it has passed to a leader that then fails. So a barrier is proposed again to the next
leader, and so is a commit that cannot take effect twice. Another site's failure would otherwise time out the calls.
"""

import asyncio
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Any, TypeVar

from overfly.model.errors import Unavailable
from overfly.model.timeouts import REST_WALL_S, SAMPLE_WALL_S, STUCK_WALL_S
from overfly.runtime.etcd.checksums import Damaged, checksum_of
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.lineage import Mark
from overfly.runtime.etcd.roll_call import RollCall
from overfly.runtime.etcd.state import State, encode_commit, twin_of

_Answer = TypeVar("_Answer")
_Proposal = Callable[[], Coroutine[Any, Any, _Answer]]

BARRIERS_PER_COMMIT = 500
"""One barrier in so many of those in the log is an empty commit, since the log can be cut short only at a commit."""

BYTES_PER_ENTRY = 32 * 1024
"""etcd keeps the latest 5,000 to 6,000 entries of its log in memory, however large they are. So a commit is followed by
an empty entry for each so many of its bytes, which bounds that memory at 200 MB."""


class Replica:
    def __init__(self, client: Client, roll_call: RollCall, state: State) -> None:
        self.state = state
        self.applied_bytes = 0
        self._client, self._roll_call = client, roll_call
        self._advanced = asyncio.Event()
        self._outcomes: dict[bytes, asyncio.Future[int | None]] = {}
        """The results that this site is waiting for, by the checksum of the commit."""
        self._next_barrier: asyncio.Task[Unavailable | None] | None = None
        """The barrier that has yet to be proposed. A read that joined a proposed one could miss a later write."""
        self._barriers: set[asyncio.Task[Unavailable | None]] = set()
        self._fillers: set[asyncio.Task[None]] = set()
        self._numbers = itertools.count(1)
        self._proposed_s = 0.0
        self._commits = 0
        """How many commits are under way."""
        self._may_commit = asyncio.Event()
        self._may_commit.set()

    async def follow(self) -> None:
        """Apply each new commit from etcd to the records in memory.

        Raises `Unavailable` when etcd stops, and `Damaged` if a commit is corrupt or missing.
        """
        async for revision, commit in self._client.commits_after(self.state.progress.applied):
            if revision != self.state.progress.applied + 1:
                raise Damaged("a commit is missing from etcd's database")
            outcome = self.state.apply(commit)
            self.applied_bytes += len(commit)
            if (waiting := self._outcomes.get(checksum_of(commit))) and not waiting.done():
                waiting.set_result(outcome)
            self._advanced.set()
            self._advanced.clear()

    async def current(self, timeout_s: float) -> State:
        """Return the records once they have every commit that was acknowledged before this call."""
        if self._next_barrier is None:
            self._next_barrier = asyncio.create_task(self._pass_barrier())
            self._barriers.add(self._next_barrier)
            self._next_barrier.add_done_callback(self._barriers.discard)
        async with _within(timeout_s):
            if failure := await asyncio.shield(self._next_barrier):
                raise Unavailable(str(failure))
        return self.state

    async def _pass_barrier(self) -> Unavailable | None:
        """Gather reads for a moment, and pass one barrier for them all. Return why that failed, if it did.

        It does not wait for the barrier before, which a change of leader may have lost.
        """
        loop = asyncio.get_running_loop()
        await asyncio.sleep(self._proposed_s + 2 * REST_WALL_S - loop.time())
        self._next_barrier, self._proposed_s = None, loop.time()
        try:
            async with _within(STUCK_WALL_S):
                if (highest := await self._roll_call.highest(self.state.progress.generation)) is not None:
                    await self._reach(highest)
                elif next(self._numbers) % BARRIERS_PER_COMMIT:
                    agree = partial(self._client.agreed_revision, STUCK_WALL_S)
                    await self._reach(await self._propose(agree, again=agree))
                else:
                    await self.commit(encode_commit({}, {}, ()), STUCK_WALL_S)
        except Unavailable as failure:
            return failure
        return None

    async def keep_up(self, timeout_s: float) -> None:
        """Raise `Unavailable` unless this member has a quorum and follows the log. This writes nothing."""
        async with _within(timeout_s):
            await self._reach(await self._client.recent_revision(timeout_s))

    async def _reach(self, revision: int) -> None:
        while self.state.progress.applied < revision:
            await self._advanced.wait()

    async def reach(self, mark: Mark) -> None:
        """Return once the records have got as far as another site's have."""
        while self.state.progress.mark < mark:
            await self._advanced.wait()

    @asynccontextmanager
    async def without_commits(self) -> AsyncIterator[None]:
        """Open a block in which no commit of this site is under way. New ones wait for its end."""
        self._may_commit.clear()
        try:
            while self._commits:
                await asyncio.sleep(REST_WALL_S)
            yield
        finally:
            self._may_commit.set()

    async def commit(self, commit: bytes, timeout_s: float) -> int | None:
        """Append an encoded commit to etcd's log, and return the records' revision once it has been applied.

        Return None if it was rejected because a key did not have the revision that the commit expected.
        """
        outcome: asyncio.Future[int | None] = asyncio.Future()
        names: list[bytes] = []

        async def append(encoded: bytes | None) -> int | None:
            if encoded:
                names.append(checksum_of(encoded))
                self._outcomes[names[-1]] = outcome
                await self._client.append(encoded, timeout_s)
                for _ in range(len(encoded) // BYTES_PER_ENTRY):
                    self._fillers.add(filler := asyncio.create_task(self._add_empty_entry()))
                    filler.add_done_callback(self._fillers.discard)
            return await asyncio.shield(outcome)

        async with _within(timeout_s):
            await self._may_commit.wait()
            self._commits += 1
            try:
                revision = await self._propose(partial(append, commit), again=lambda: append(twin_of(commit)))
            finally:
                self._commits -= 1
                for name in names:
                    del self._outcomes[name]
        if revision is None and len(names) > 1:
            raise Unavailable("a commit was rejected, but its twin may yet hold")
        return revision

    async def _add_empty_entry(self) -> None:
        with suppress(Unavailable):
            await self._client.agreed_revision(STUCK_WALL_S)

    async def _propose(self, first: _Proposal[_Answer], again: _Proposal[_Answer]) -> _Answer:
        """Return the answer to `first`, or to `again` if etcd gets another leader before that."""

        async def repeat(term: int) -> _Answer:
            while True:
                await asyncio.sleep(SAMPLE_WALL_S)
                await self._client.until_led_after(term)
                term = self._client.led_term
                with suppress(Unavailable):
                    return await again()

        tries = [asyncio.create_task(first()), asyncio.create_task(repeat(self._client.led_term))]
        try:
            await asyncio.wait(tries, return_when=asyncio.FIRST_COMPLETED)
            return next(one for one in tries if one.done()).result()
        finally:
            for one in tries:
                one.cancel()
                one.add_done_callback(lambda ended: ended.cancelled() or ended.exception())


@asynccontextmanager
async def _within(timeout_s: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise Unavailable("this site's etcd did not answer in time") from None
