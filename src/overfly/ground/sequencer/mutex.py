"""Lets coroutines of one node do something one at a time, in the order in which they ask."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from overfly.model.future import Future
from overfly.model.ports import Clock


class Mutex:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._last: Future[None] | None = None

    @asynccontextmanager
    async def held(self) -> AsyncIterator[None]:
        before, done = self._last, Future[None]()
        self._last = done
        try:
            if before is not None:
                await before
            yield
        finally:
            self._clock.at(self._clock.now(), partial(done.resolve, None))
