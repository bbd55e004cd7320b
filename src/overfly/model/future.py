"""A minimal future and coroutine runner, so that node logic can use async/await on real and on simulated time.

Ground control and the clients wait for answers, and read best as coroutines. They cannot use asyncio, which
owns a real clock. These futures resume their coroutine at once, inside whatever call resolves them, so the
order of events is the driver's alone.
"""

from collections.abc import Awaitable, Callable, Coroutine, Generator
from functools import partial
from typing import Any, Generic, TypeVar, cast

T = TypeVar("T")


class Future(Generic[T]):
    """A result that is set once. Later results are ignored, so an answer and its timeout may race."""

    __slots__ = ("_callbacks", "_error", "_value", "done")

    def __init__(self) -> None:
        self.done = False
        self._value: T | None = None
        self._error: Exception | None = None
        self._callbacks: list[Callable[[], None]] = []

    def resolve(self, value: T) -> None:
        self._settle(value, None)

    def fail(self, error: Exception) -> None:
        self._settle(None, error)

    def result(self) -> T:
        assert self.done
        if self._error is not None:
            raise self._error
        return cast(T, self._value)

    def when_done(self, callback: Callable[[], None]) -> None:
        if self.done:
            callback()
        else:
            self._callbacks.append(callback)

    def __await__(self) -> Generator["Future[T]", None, T]:
        if not self.done:
            yield self
        return self.result()

    def _settle(self, value: T | None, error: Exception | None) -> None:
        if self.done:
            return
        self.done, self._value, self._error = True, value, error
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback()


def spawn(coroutine: Coroutine[Any, Any, T]) -> Future[T]:
    """Start a coroutine at once, and return a future for its result.

    An exception in the coroutine is treated as a bug, and propagates to the driver.
    """
    outcome: Future[T] = Future()
    _advance(coroutine, outcome)
    return outcome


def attempt(work: Awaitable[T], outcome: Future[T] | None = None) -> Future[T]:
    """As `spawn`, but an exception fails the future. That may be given, if something else can settle it sooner."""
    future = outcome or Future[T]()

    async def settle() -> None:
        try:
            result = await work
        except Exception as error:
            return future.fail(error)
        future.resolve(result)

    spawn(settle())
    return future


def _advance(coroutine: Coroutine[Any, Any, T], outcome: Future[T], _awaited: object = None) -> None:
    # This is not a closure: one that referred to itself would keep the result alive until the next garbage collection.
    try:
        awaited = coroutine.send(None)
    except StopIteration as stop:
        outcome.resolve(stop.value)
    else:
        # The future holds itself until it is settled. If it never is, the garbage collector may close the innermost
        # coroutine first. That must not free the future, and with it the outer one, while the inner is still closing.
        awaited.when_done(partial(_advance, coroutine, outcome, awaited))
