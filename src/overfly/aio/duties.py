"""Gives an owner to a task that nobody awaits. A `TaskGroup` is better wherever one scope outlasts the task.

asyncio tells of such a task's exception only once the task is collected, which is never if anything refers to it.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any

from overfly.aio.loop_errors import report_loop_error

_running: set[asyncio.Task[None]] = set()


def start_duty(work: Coroutine[object, None, None]) -> asyncio.Task[None]:
    """Run `work` in the background. If it raises, the loop's exception handler hears at once, with the key `duty`.

    In a node, that logs a crash and ends the process, which its supervisor then starts again.
    """
    _running.add(task := asyncio.create_task(work))
    task.add_done_callback(_report)
    return task


async def until_a_duty_fails(work: Coroutine[object, None, None]) -> None:
    """Run the whole `work` of a loop that is not a node's. If a duty fails, cancel it and raise that duty's error."""
    task, failures = asyncio.create_task(work), list[BaseException]()

    def handle(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if "duty" not in context or failures:
            return report_loop_error(loop, context)
        failures.append(context["exception"])
        task.cancel()

    asyncio.get_running_loop().set_exception_handler(handle)
    try:
        await task
    finally:
        if failures:
            raise failures[0]


def _report(task: asyncio.Task[None]) -> None:
    _running.discard(task)
    if not task.cancelled() and (error := task.exception()):
        task.get_loop().call_exception_handler({"message": "a duty failed", "exception": error, "duty": task})
