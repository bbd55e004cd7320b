"""Lets asyncio code await a `Future` or a coroutine of the kind that the nodes' I/O-free cores use."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

from overfly.model.future import Future, attempt

T = TypeVar("T")


async def awaited(work: Awaitable[T]) -> T:
    """Return the result of a core's work. An error is raised here, and not in whatever has resumed that work."""
    future = work if isinstance(work, Future) else attempt(work)
    if not future.done:
        settled = asyncio.Event()
        future.when_done(settled.set)
        await settled.wait()
    result: T = future.result()
    return result
