"""Lends planner workers to a leader of release 0.2.0, which calls a site once for each worker that it wants."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from msgspec import Raw

from overfly.aio.rpc import Channel, Message
from overfly.aio.waiting import in_time
from overfly.model import codec
from overfly.model.plan import Proposal, Reservations
from overfly.model.timeouts import HUNG_WALL_S
from overfly.runtime.node.planner_messages import Apply, Outcome, Reset, Solve, Solved
from overfly.runtime.node.planners import PlannerPool

BORROWING = b"stream"
"""The purpose that such a leader gives for its call."""


class _Reset(Message, frozen=True):
    pass


class _Apply(Message, frozen=True):
    change: Sequence[Reservations]


class _Solve(Message, frozen=True):
    request: Raw


class Ready(Message, frozen=True):
    pid: int


class _Result(Message, frozen=True):
    proposal: Proposal
    ms: float


class _Raised(Message, frozen=True):
    """Ends the loan. The leader then gives the request to another worker."""


async def lend_one_worker(
    new_pool: Callable[[], PlannerPool], _: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    pool, leader = new_pool(), Channel[_Reset | _Apply | _Solve]((reader, writer), _Reset | _Apply | _Solve)

    def answer(outcome: Outcome) -> None:
        if isinstance(outcome, Solved) and outcome.ms is not None:
            leader.send(_Result(codec.decode(outcome.proposal, Proposal), outcome.ms))
        else:
            leader.send(_Raised())

    running = asyncio.create_task(pool.run(1))
    leader.send(Ready(0))
    with suppress(TimeoutError):
        while command := await in_time(leader.receive(), HUNG_WALL_S):
            if isinstance(command, _Solve):
                pool.solve(pool, Solve(0, 0, "", True, command.request), answer)
            else:
                pool.update(pool, Apply(command.change) if isinstance(command, _Apply) else Reset())
    running.cancel()
