"""Lets coroutines of one node do something one or a few at a time, in the order in which they ask."""

from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial

from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Clock
from overfly.model.timeouts import LEADER_WALL_S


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

    @asynccontextmanager
    async def held_for_a_caller(self) -> AsyncIterator[None]:
        """As `held`, for a call to the leader. Raise `Unavailable` if its site has stopped waiting by its turn."""
        until_s = self._clock.now() + LEADER_WALL_S * self._clock.speed
        async with self.held():
            if self._clock.now() > until_s:
                raise Unavailable("nobody waits for the answer")
            yield


class Semaphore:
    """Lets some through at a time: urgent requests first, and each kind in the order in which they came."""

    def __init__(self, clock: Clock, at_once: Callable[[], int] = lambda: 1) -> None:
        self._clock, self._at_once = clock, at_once
        self.running = 0
        self._urgent, self._others = deque[Future[None]](), deque[Future[None]]()

    async def enter(self, *, is_urgent: bool = False) -> None:
        if self.running < self._at_once() and not (self._urgent or self._others):
            self.running += 1
        else:
            (self._urgent if is_urgent else self._others).append(turn := Future[None]())
            await turn

    def leave(self) -> None:
        self.running -= 1
        while (waiting := self._urgent or self._others) and self.running < self._at_once():
            self.running += 1
            self._clock.at(self._clock.now(), partial(waiting.popleft().resolve, None))

    async def __aenter__(self) -> None:
        await self.enter()

    async def __aexit__(self, *_: object) -> None:
        self.leave()
