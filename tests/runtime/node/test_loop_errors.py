"""What is left of an ended term can be collected without crashing its site."""

import asyncio
import gc
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from unittest.mock import Mock

import uvloop

from overfly.model.future import Future, spawn
from overfly.runtime.node.ports import crash_on_loop_errors


def test_a_submission_that_still_waited_for_its_turn_is_collected_without_a_crash() -> None:
    crash = Mock()

    @asynccontextmanager
    async def turn() -> AsyncIterator[None]:
        await Future[None]()
        yield

    async def submit() -> None:
        async with turn():
            pass

    async def end_a_term() -> None:
        crash_on_loop_errors(crash)
        spawn(submit())
        for _ in range(5):
            gc.collect()
            await asyncio.sleep(0)

    uvloop.run(end_a_term())
    crash.assert_not_called()
