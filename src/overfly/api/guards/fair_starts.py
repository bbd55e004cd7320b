"""Lets only a few of one token's requests queue for an event loop at a time, whatever its role.

The rest of a flood then waits in its token's own queue, and not ahead of everybody else's work. This sets no rate,
and a request that has started holds up no other.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack

STARTS_AT_ONCE = 8


class FairStarts:
    def __init__(self) -> None:
        self._queues = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(STARTS_AT_ONCE))

    async def wait(self, name: str) -> Callable[[], None]:
        """Wait until a request of `name` may start. Return what to call, at least once, when it has."""
        place, queue = ExitStack(), self._queues[name]
        await queue.acquire()
        place.callback(queue.release)
        return place.close
