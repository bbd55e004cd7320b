"""Rereads a site's copy of the job records every few seconds to detect damage, and writes its checkpoints.

A running site has no other reason to read its copy, so damage would otherwise go unnoticed until the copy was needed.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from overfly.model.timeouts import SAMPLE_WALL_S
from overfly.runtime.etcd.checksums import Damaged, ReadError
from overfly.runtime.etcd.copies import Copy
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.wal import Bookmark

T = TypeVar("T")

SHORTEST_REST_S, LONGEST_REST_S = 5.0, 60.0
REST_PER_WORK = 20
"""The pause between two scrubs, as a multiple of the time that the last one took. This limits the load on the disk."""
CHECKPOINT_AFTER_BYTES = 16 << 20
CHECKPOINT_AFTER_COMMITS = 1000
CHECKPOINT_AFTER_ENTRIES = 5000
"""Reads add entries to the log too, and each scrub goes over all of them."""
UNREADABLE_SCRUBS = 4
"""A log is given up once this many scrubs in a row have met a read error. Until then the site serves from memory."""


async def in_thread(work: Callable[[], T]) -> T:
    """Run `work` in a thread. If cancelled, wait for it to end, so that two threads never work on one folder."""
    done = asyncio.get_running_loop().run_in_executor(None, work)
    try:
        return await asyncio.shield(done)
    except asyncio.CancelledError:
        with suppress(Exception):
            await done
        raise


class Scrubber:
    def __init__(
        self, copy: Copy, replica: Replica, place: Bookmark, alarm: Callable[[Damaged], None]
    ) -> None:
        """Prepare to scrub a copy whose checkpoint is at `place` and holds the replica's present state."""
        self._copy, self._replica, self._alarm = copy, replica, alarm
        self._place, self._applied, self._applied_bytes = place, replica.state.progress.applied, 0
        self._verified = place
        """How far the log had been applied at the last scrub that found it intact."""
        self._failed_scrubs = 0

    async def run(self) -> None:
        """Scrub until the log is found to be damaged, and then raise `Damaged`. Only a new member can repair that."""
        worked_s = 0.0
        while True:
            await asyncio.sleep(min(LONGEST_REST_S, max(SHORTEST_REST_S, REST_PER_WORK * worked_s)))
            began_s = time.monotonic()
            with suppress(OSError):  # The process is short of files or memory. The next scrub tries again.
                await self._scrub()
            worked_s = time.monotonic() - began_s

    async def keep_noting(self) -> None:
        """Keep noting in the copy how far its log has been applied, so that a log that loses its end is noticed."""
        noted = 0
        while True:
            if (applied := self._replica.state.progress.applied) > noted:
                await in_thread(partial(self._copy.note_applied, applied))
                noted = applied
            await asyncio.sleep(SAMPLE_WALL_S)

    async def _scrub(self) -> None:
        snapshot, applied_bytes = self._replica.state.snapshot(), self._replica.applied_bytes
        progress, place = snapshot.progress, self._place
        if progress.applied > self._applied:
            try:
                place = self._verified = await in_thread(lambda: self._copy.find(progress.last, self._place))
            except Damaged as damage:
                # The records in memory are at least as new as the log was at the last scrub, so it is safe to give
                # them that position.
                with suppress(OSError):
                    await in_thread(lambda: self._copy.rescue(snapshot, self._verified))
                self._failed_scrubs += 1
                if not isinstance(damage, ReadError) or self._failed_scrubs >= UNREADABLE_SCRUBS:
                    raise
                return self._alarm(damage)
            self._failed_scrubs = 0
        due = (
            progress.applied - self._applied > CHECKPOINT_AFTER_COMMITS
            or place.entry - self._place.entry > CHECKPOINT_AFTER_ENTRIES
            or applied_bytes - self._applied_bytes > CHECKPOINT_AFTER_BYTES
        )
        try:
            await in_thread(self._copy.verify_checkpoint)
        except Damaged as damage:
            self._alarm(damage)
            due = True
        if due:
            # The disk may be full. The log still has every commit, and the next scrub tries again.
            with suppress(OSError):
                await in_thread(lambda: self._copy.write_checkpoint(snapshot, place))
                self._place, self._applied, self._applied_bytes = place, progress.applied, applied_bytes
