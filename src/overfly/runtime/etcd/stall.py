"""Notices an etcd leader that keeps its office and commits nothing.

Raft's heartbeats are small and have a connection of their own. If only they arrive, as on a path that loses large
packets, no follower calls an election and reads succeed, but no write ever does.

A slow disk or a slow member is not taken for this. It holds up heartbeats and reads too, and a look counts only while
reads succeed. One commit, however late, starts the count again. Looks are counted instead of seconds, so that a pause
counts for nothing.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from overfly.model.errors import Unavailable
from overfly.runtime.etcd.client import Client

LOOK_EVERY_S = 2.0
QUIET_LOOKS = 2
"""From this many looks without a commit, the leader proposes an entry at each, to tell a stall from an idle cluster."""
STALLED_LOOKS = 9
"""With the waits for those entries, this takes about 25 s.

That is less than `member.DOUBTFUL_FOR_S`, after which a follower that lacks the last commit would stand down first.
"""


async def wait_for_stall(client: Client, can_be_spared: Callable[[], bool]) -> None:
    """Return once the local member has led for long without a commit, while the others could have done without it."""
    last, looks = None, 0
    while looks < STALLED_LOOKS:
        if looks >= QUIET_LOOKS:
            with suppress(Unavailable):
                await client.propose_nothing()
        await asyncio.sleep(LOOK_EVERY_S)
        with suppress(Unavailable):
            committed = await client.committed_as_leader()
            if committed is None or committed != last:
                last, looks = committed, 0
            elif can_be_spared():
                looks += 1
