"""Lets asyncio code await a `Future` of the kind that the nodes' I/O-free cores use."""

import asyncio
from typing import TypeVar

from overfly.model.future import Future

T = TypeVar("T")


async def awaited(future: Future[T]) -> T:
    if not future.done:
        settled = asyncio.Event()
        future.when_done(settled.set)
        await settled.wait()
    return future.result()
