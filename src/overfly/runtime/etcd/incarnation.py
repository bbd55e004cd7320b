"""The life of one etcd member: it gets the records, follows etcd's log, and keeps its copy on disk verified."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection

from overfly.model.errors import Unavailable
from overfly.runtime.etcd.checksums import Damaged, checksum_of, verified, with_checksum
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.copies import Copy
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.scrubber import Scrubber, in_thread
from overfly.runtime.etcd.state import Snapshot, State, encode_commit
from overfly.runtime.etcd.wal import Bookmark

SHARE_TIMEOUT_S = 3.0
COMPACT_EVERY_S = 5.0
RETRY_AFTER_S = 0.02


class BadSnapshot(Exception):
    """The database that the leader sent to this learner does not agree with the records."""


class Incarnation:
    def __init__(self, client: Client, copy: Copy, start: Snapshot | None) -> None:
        """Prepare a member. `start` has the records with which a new cluster starts, and is None for a joiner."""
        self.client = client
        self.replica = Replica(client, State(start)) if start else None
        """The records in memory. They are set once the copy on disk is complete."""
        self.answers, self.votes = asyncio.Event(), asyncio.Event()
        """`Member` sets the first once etcd has caught up, and the second once it is a voter."""
        self.took_snapshot = self.too_far_behind = False
        self._copy = copy
        self._to_compact = 0, time.monotonic()
        """The next revision to compact to, and when this site had applied it."""
        self._joined_at: dict[str, int] = {}
        """By label, the revision at which each recent learner appeared."""

    def takes_snapshot(self) -> bool:
        """Return whether the member may take the leader's database (rule 8). One that refuses must be replaced."""
        self.too_far_behind = self.replica is not None or self.answers.is_set()
        self.took_snapshot |= not self.too_far_behind
        return not self.too_far_behind

    async def run(self, fetch: Callable[[], Awaitable[bytes]], alarm: Callable[[Damaged], None]) -> None:
        """Run until the member is of no more use, and then raise `Damaged`, `BadSnapshot`, `Unavailable` or
        `OSError`.
        """
        place = Bookmark()
        if self.replica is None:
            await self.answers.wait()
            snapshot, place = await self._receive(fetch)
            self.replica = Replica(self.client, State(snapshot))
        scrubber = Scrubber(self._copy, self.replica, place, alarm)
        await self.votes.wait()  # etcd lets no learner watch.
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.replica.follow())
                group.create_task(scrubber.run())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None

    async def share(self) -> bytes:
        """Return the records for a joiner. They end with a new, empty commit, which the joiner's own log must have."""
        if self.replica is None:
            raise Unavailable("this site has no records yet")
        await self.replica.commit(encode_commit({}, {}, ()), SHARE_TIMEOUT_S)
        snapshot = self.replica.state.snapshot()
        return await asyncio.to_thread(lambda: with_checksum(snapshot.encode()))

    async def compact(self, learners: Collection[str]) -> None:
        """As the leader's site, keep only a few seconds of commits in etcd, and all that a joiner may still need."""
        if self.replica is None:
            return
        (earlier, since_s), applied = self._to_compact, self.replica.state.progress.applied
        self._joined_at = dict.fromkeys(learners, applied) | self._joined_at
        if time.monotonic() - since_s > COMPACT_EVERY_S:
            revision = min([earlier, *self._joined_at.values()])
            self._to_compact = applied, time.monotonic()
            self._joined_at = {label: self._joined_at[label] for label in learners}
            if 0 < revision < applied:
                await self.client.compact(revision)

    async def _receive(self, fetch: Callable[[], Awaitable[bytes]]) -> tuple[Snapshot, Bookmark]:
        sent = await _retry(fetch)
        snapshot = await in_thread(lambda: Snapshot.decode(verified(sent, "the records from another site")))
        progress = snapshot.progress
        if checksum_of(await _retry(lambda: self.client.commit_at(progress.applied))) != progress.last:
            raise BadSnapshot("the database from etcd's leader does not agree with the records")
        place = await in_thread(lambda: self._copy.find(progress.last, Bookmark()))
        await in_thread(lambda: self._copy.write_checkpoint(snapshot, place))
        await in_thread(self._copy.verify_checkpoint)
        return snapshot, place


async def _retry(call: Callable[[], Awaitable[bytes]]) -> bytes:
    """Retry a call for ever. A learner that makes no progress stands down by `rules.outlook`."""
    while True:
        try:
            return await call()
        except Unavailable:
            await asyncio.sleep(RETRY_AFTER_S)
