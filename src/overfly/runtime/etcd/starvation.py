"""Tells whether this site gets so little processor time that its etcd should not lead.

Raft replaces a leader only if it is silent for a whole election timeout. One that runs now and then stays in office,
and every write at every site waits for it.
"""

import asyncio
import time
from collections import deque

from overfly.model.timeouts import CALL_WALL_S, ROUND_WALL_S, SAMPLE_WALL_S


class Starvation:
    def __init__(self) -> None:
        self._overslept_wall_s = deque[float](maxlen=round(CALL_WALL_S / SAMPLE_WALL_S))

    async def sleep(self) -> None:
        """Sleep for `SAMPLE_WALL_S`, and note how much longer that took. A single pause counts for little."""
        due_wall_s = time.monotonic() + SAMPLE_WALL_S
        await asyncio.sleep(SAMPLE_WALL_S)
        self._overslept_wall_s.append(min(time.monotonic() - due_wall_s, ROUND_WALL_S))

    @property
    def is_starved(self) -> bool:
        """Whether the latest sleeps took over twice as long as they should."""
        return sum(self._overslept_wall_s) > CALL_WALL_S
