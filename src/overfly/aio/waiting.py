"""Waits for something for a limited time."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

T = TypeVar("T")


async def in_time(work: Awaitable[T], wall_s: float) -> T:
    """Return the result of `work`, or raise `TimeoutError`. Unlike `asyncio.wait_for`, this loses no cancellation."""
    async with asyncio.timeout(wall_s):
        return await work
