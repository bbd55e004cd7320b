"""A site's records in memory, kept up to date from its etcd's log of commits.

A read first asks etcd how long the log is, which takes a quorum, and waits until it has applied that much. So
reads are linearizable, and no answer comes from a disk.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from overfly.model.errors import Unavailable
from overfly.runtime.etcd.checksums import Damaged, checksum_of
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.state import State


class Replica:
    def __init__(self, client: Client, state: State) -> None:
        self.state = state
        self.applied_bytes = 0
        self._client = client
        self._advanced = asyncio.Event()
        self._outcomes: dict[bytes, asyncio.Future[int | None]] = {}
        """The results that this site is waiting for, by the checksum of the commit."""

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
        async with _within(timeout_s):
            needed = await self._client.last_revision(timeout_s)
            while self.state.progress.applied < needed:
                await self._advanced.wait()
        return self.state

    async def commit(self, commit: bytes, timeout_s: float) -> int | None:
        """Append an encoded commit to etcd's log, and return the records' revision once it has been applied.

        Return None if it was rejected because a key did not have the revision that the commit expected.
        """
        name = checksum_of(commit)
        outcome: asyncio.Future[int | None] = asyncio.Future()
        self._outcomes[name] = outcome
        try:
            async with _within(timeout_s):
                await self._client.append(commit, timeout_s)
                return await outcome
        finally:
            del self._outcomes[name]


@asynccontextmanager
async def _within(timeout_s: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        raise Unavailable("this site's etcd did not answer in time") from None
