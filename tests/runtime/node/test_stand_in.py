import asyncio
import ctypes
import threading
from contextlib import ExitStack
from unittest.mock import Mock

import pytest

from overfly.ground.network.stand_in import StandIn
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S
from overfly.runtime.layout import lay_out_locally
from overfly.runtime.node.stand_in import start_stand_in
from overfly.runtime.node.terrestrial import Terrestrial
from tests.credentials import identity_of
from tests.fleets import small


def test_a_heartbeat_is_repeated_while_the_main_thread_computes() -> None:
    heard, ended, stand_in = list[tuple[str, bytes]](), threading.Event(), StandIn(lambda: 0)
    with ExitStack() as held:
        addresses = lay_out_locally(small(), held).addresses("terrestrial")
        oregon, svalbard = (
            Terrestrial(name, addresses, lambda a, b: False, identity_of(name))
            for name in ("oregon", "svalbard")
        )

        async def listen() -> None:
            svalbard.start(lambda sender, message: heard.append((sender, message)))
            await asyncio.to_thread(ended.wait)

        listener = threading.Thread(target=asyncio.run, args=[listen()])
        listener.start()
        held.callback(listener.join)
        held.callback(start_stand_in(stand_in, oregon, ended).join)
        held.callback(ended.set)
        while not heard:
            stand_in.brief(lambda: {"svalbard": b"alive"})
            briefed_wall_s = stand_in.wall_s()
            while not heard and stand_in.wall_s() < briefed_wall_s + CALL_WALL_S:
                pass
    assert set(heard) == {("oregon", b"alive")}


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


@pytest.mark.xfail(strict=True, reason="the stand-in is a thread, and needs the interpreter's lock")
def test_a_heartbeat_is_repeated_during_one_long_call_that_holds_the_interpreters_lock() -> None:
    ended, stand_in, network = threading.Event(), StandIn(lambda: 0), Mock()
    thread = start_stand_in(stand_in, network, ended)
    hold_the_lock = ctypes.PyDLL(None).sleep
    stand_in.brief(lambda: {"svalbard": b"alive"})
    hold_the_lock(int(CALL_WALL_S))
    ended.set()
    thread.join()
    assert network.tell.called
