"""Which errors on a node's event loop end the node."""

import asyncio
import gc
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import NoReturn
from unittest.mock import Mock

import pytest
import uvloop

from overfly.model.future import Future, spawn
from overfly.runtime.node.ports import crash_on_loop_errors


async def errors_that_crash(error: Exception | None) -> list[BaseException]:
    """Report an error as uvloop's TLS layer does. By default it is that of a write to a closed connection."""
    loop, crashes = asyncio.get_running_loop(), list[BaseException]()

    def crash(cause: BaseException) -> NoReturn:
        crashes.append(cause)
        raise RuntimeError("the node would end here")

    crash_on_loop_errors(crash)
    ours, theirs = socket.socketpair()
    with theirs:
        _, writer = await asyncio.open_connection(sock=ours)
        writer.close()
        await writer.wait_closed()
    with pytest.raises(RuntimeError) as closed:
        writer.transport.write(b"late")
    loop.call_exception_handler(
        {
            "message": "Fatal error on SSL protocol",
            "exception": error or closed.value,
            "transport": writer.transport,
        }
    )
    return crashes


def test_a_write_to_a_connection_that_has_closed_does_not_end_the_node(
    caplog: pytest.LogCaptureFixture,
) -> None:
    assert uvloop.run(errors_that_crash(None)) == []
    assert not caplog.records


def test_any_other_error_on_a_connection_ends_the_node() -> None:
    bug = RuntimeError("dictionary changed size during iteration")
    assert uvloop.run(errors_that_crash(bug)) == [bug]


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


def test_a_failed_lookup_ends_the_node_only_if_a_duty_was_waiting_for_it() -> None:
    async def crashes_for(context: dict[str, object]) -> int:
        crash_on_loop_errors(crash := Mock())
        error = socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        asyncio.get_running_loop().call_exception_handler({"exception": error, **context})
        return crash.call_count

    assert uvloop.run(crashes_for({"message": "Future exception was never retrieved"})) == 0
    assert uvloop.run(crashes_for({"message": "a duty failed", "duty": Mock()})) == 1
