import asyncio
import ctypes
import os
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop

from overfly.aio.duties import start_duty
from overfly.aio.waiting import in_time
from overfly.ground.network.stand_in import StandIn
from overfly.model.errors import OverflyError
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, HUNG_WALL_S, POLL_WALL_S
from overfly.processes.forks import fork
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node.stand_in import StandInProcess
from overfly.runtime.node.terrestrial import Terrestrial
from tests.credentials import identity_of
from tests.fleets import small


def compute() -> None:
    until_s = time.monotonic() + CALL_WALL_S
    while time.monotonic() < until_s:
        pass


def hold_the_interpreters_lock() -> None:
    ctypes.PyDLL(None).sleep(int(CALL_WALL_S))


@pytest.mark.parametrize(
    ("work", "kills"), [(compute, 0), (hold_the_interpreters_lock, 0), (hold_the_interpreters_lock, 2)]
)
def test_a_heartbeat_is_repeated_while_the_station_works(work: Callable[[], None], kills: int) -> None:
    """So it is after its stand-in has been killed."""
    ours, theirs = identity_of("oregon"), identity_of("svalbard")

    async def be_busy(process: StandInProcess) -> None:
        start_duty(process.run(stand_in := StandIn(lambda: 0), addresses, lambda _: False))
        for _ in range(kills):
            os.kill(killed := process.pid, signal.SIGKILL)
            while process.pid == killed:
                await asyncio.sleep(POLL_WALL_S)
        while True:
            await asyncio.sleep(POLL_WALL_S)
            stand_in.brief(lambda: {"svalbard": b"alive"})
            work()
            stand_in.brief(dict)

    async def listen() -> tuple[str, bytes]:
        heard = asyncio.Queue[tuple[str, bytes]]()
        Terrestrial("svalbard", addresses, lambda a, b: False, theirs).start(
            lambda *word: heard.put_nowait(word)
        )
        return await in_time(heard.get(), HUNG_WALL_S)

    with ExitStack() as held:
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        station = fork("oregon", lambda: uvloop.run(be_busy(StandInProcess("oregon", ours))))
        held.callback(os.waitpid, station, 0)
        held.callback(os.kill, station, signal.SIGKILL)
        assert uvloop.run(listen()) == ("oregon", b"alive")


def test_a_stand_in_that_was_paused_with_its_station_says_nothing_until_it_is_briefed_again() -> None:
    wall_s = 0.0
    stand_in = StandIn(lambda: wall_s)
    stand_in.brief(lambda: {"svalbard": b"old"})
    for wall_s in (CALL_WALL_S, CALL_WALL_S + BEAT_WALL_S):  # noqa: B007
        assert not stand_in.look()
    stand_in.brief(lambda: {"svalbard": b"new"})
    wall_s += BEAT_WALL_S
    assert not stand_in.look()
    wall_s += BEAT_WALL_S
    assert stand_in.look() == {"svalbard": b"new"}


def test_a_station_does_not_go_on_if_the_line_of_its_stand_in_fails() -> None:
    async def be_busy(stand_in: StandIn) -> None:
        running = asyncio.create_task(process.run(stand_in, addresses, lambda _: False))
        while not running.done():
            stand_in.brief(lambda: {"svalbard": b"alive"})
            await asyncio.wait([running], timeout=CALL_WALL_S)
        await running

    with ExitStack() as held:
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        process = StandInProcess("oregon", Mock(call=AsyncMock(side_effect=KeyError)))
        with pytest.raises(OverflyError, match="stand-in has ended"):
            uvloop.run(in_time(be_busy(StandIn(lambda: 0)), HUNG_WALL_S))
