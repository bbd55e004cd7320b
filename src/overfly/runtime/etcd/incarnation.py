"""One run of an etcd member: obtains the job records, follows etcd's log, and keeps verifying the copy on disk."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection

from overfly.model.errors import Unavailable
from overfly.model.timeouts import POLL_WALL_S, RECORDS_WALL_S
from overfly.runtime.etcd.checksums import Damaged, checksum_of, verified, with_checksum
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.copies import Copy
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.roll_call import RollCall
from overfly.runtime.etcd.scrubber import Scrubber, in_thread
from overfly.runtime.etcd.state import Snapshot, State, encode_commit
from overfly.runtime.etcd.wal import Bookmark

COMPACT_EVERY_S = 5.0


class BadSnapshot(Exception):
    """Raised when the database that etcd's leader sent to this learner does not agree with the job records."""


class Incarnation:
    def __init__(self, client: Client, roll_call: RollCall, copy: Copy, start: Snapshot | None) -> None:
        """Prepare to run a member.

        `start` holds the initial records of a new cluster, or is None if the member joins one.
        """
        self.client, self._roll_call = client, roll_call
        self.replica = Replica(client, roll_call, State(start)) if start else None
        """The job records in memory. This is None until the member's copy on disk is complete."""
        self.answers, self.votes = asyncio.Event(), asyncio.Event()
        """`Member` sets `answers` once etcd has caught up, and `votes` once this member has become a voter."""
        self.took_snapshot = self.too_far_behind = False
        self._copy = copy
        self._to_compact = 0, time.monotonic()
        """The next revision to compact to, and when this site had applied it."""
        self._joined_at: dict[str, int] = {}
        """For each recent learner's label, the revision that this site had applied when it first saw that learner."""

    def takes_snapshot(self) -> bool:
        """Decide whether to accept the database snapshot that etcd's leader is offering (rule 8 in `rules.py`).

        Only a learner that has no records yet accepts it. Any other member is marked `too_far_behind`, and must be
        replaced.
        """
        self.too_far_behind = self.replica is not None or self.answers.is_set()
        self.took_snapshot |= not self.too_far_behind
        return not self.too_far_behind

    async def run(self, fetch: Callable[[], Awaitable[bytes]], alarm: Callable[[Damaged], None]) -> None:
        """Keep the records up to date and verified, after getting them with `fetch` if this member is joining.

        This never returns. It raises `Damaged`, `BadSnapshot`, `Unavailable` or `OSError` when the member must be
        replaced.
        """
        place = Bookmark()
        if self.replica is None:
            await self.answers.wait()
            snapshot, place = await self._receive(fetch)
            self.replica = Replica(self.client, self._roll_call, State(snapshot))
        scrubber = Scrubber(self._copy, self.replica, place, alarm)
        await self.votes.wait()  # etcd does not serve watches on a learner.
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self.replica.follow())
                group.create_task(scrubber.run())
                group.create_task(scrubber.keep_noting())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None

    async def share(self) -> bytes:
        """Return the job records, encoded with a checksum, for a site that is joining the cluster.

        An empty commit is appended first, so that the records end at a commit that the joining site can find in its own
        log.
        """
        if self.replica is None:
            raise Unavailable("this site has no records yet")
        await self.replica.commit(encode_commit({}, {}, ()), 2 * RECORDS_WALL_S)
        snapshot = self.replica.state.snapshot()
        return await asyncio.to_thread(lambda: with_checksum(snapshot.encode()))

    async def compact(self, learners: Collection[str]) -> None:
        """Compact etcd's history to the last few seconds of commits, but keep what `learners` may still need.

        Only the site of etcd's leader calls this.
        """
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
    """Repeat `call` until it no longer raises `Unavailable`, and return its result.

    No limit is needed here, because `rules.outlook` has a learner that makes no progress stopped.
    """
    while True:
        try:
            return await call()
        except Unavailable:
            await asyncio.sleep(POLL_WALL_S)
