"""Turns a service's coroutines into calls that a driver can make, and their errors into answers."""

from collections.abc import Awaitable, Callable
from typing import ParamSpec, TypeVar

from overfly.ground.network.calls import UNSURE
from overfly.model.errors import InputError, Unavailable
from overfly.model.future import Future, attempt
from overfly.model.jobs.job import Answer

P = ParamSpec("P")
T = TypeVar("T")


def answered(call: Callable[P, Awaitable[T]]) -> Callable[P, Future[T | Answer]]:
    """Decorate a coroutine function so that calling it starts it and returns a future.

    `Unavailable` becomes an `Answer` with code 503, and `InputError` one with code 422. Others fail the future.
    """

    async def answer(*args: P.args, **kwargs: P.kwargs) -> T | Answer:
        try:
            return await call(*args, **kwargs)
        except Unavailable:
            return UNSURE
        except InputError as error:
            return Answer(422, reason=str(error))

    return lambda *args, **kwargs: attempt(answer(*args, **kwargs))
