"""Runs a station's `StandIn` in a child process, with connections of its own, which it opens when it first speaks.

A thread would wait for the interpreter's lock, which a busy station holds. The station sends each brief to the child,
and learns of its looks through shared memory. Neither goes on without the other.
"""

import asyncio
import math
import mmap
import os
import socket
import time
from collections.abc import Callable, Mapping
from contextlib import closing

import uvloop

from overfly.aio.duties import until_a_duty_fails
from overfly.aio.rpc import Channel, Message
from overfly.ground.network.stand_in import Beats, StandIn
from overfly.model.errors import OverflyError
from overfly.model.timeouts import BEAT_WALL_S
from overfly.processes.forks import fork
from overfly.runtime.node.frozen import is_stopped
from overfly.runtime.node.terrestrial import Terrestrial
from overfly.security.identity import Address, Identity


class _Brief(Message, frozen=True):
    beats: list[tuple[bytes, dict[str, Address]]]
    """Each heartbeat, and the stations that should get it."""


class StandInProcess:
    def __init__(self, name: str, identity: Identity) -> None:
        """Fork the child. Call this before any thread or event loop starts."""
        self._looks = memoryview(mmap.mmap(-1, 16)).cast("d")
        self._looks[0] = self._looks[1] = -math.inf
        self._connection, theirs = socket.socketpair()

        def work() -> None:
            self._connection.close()
            uvloop.run(until_a_duty_fails(self._speak(name, identity, theirs)))

        with theirs:
            self.pid = fork("overfly beats", work)

    async def run(
        self, stand_in: StandIn, addresses: Mapping[str, Address], is_cut: Callable[[str], bool]
    ) -> None:
        """Pass the briefs of the station's `stand_in` on for ever. Raises `OverflyError` if the child ends."""
        with closing(await Channel[None].open(self._connection, None)) as child:

            def pass_on(beats: Beats) -> None:
                hearers: dict[bytes, dict[str, Address]] = {}
                for station, beat in beats().items():
                    if not is_cut(station):
                        hearers.setdefault(beat, {})[station] = addresses[station]
                if not child.streams[1].transport.get_write_buffer_size():
                    child.send(_Brief(list(hearers.items())))

            stand_in.wall_s, stand_in.looks, stand_in.on_brief = time.monotonic, self._looks, pass_on
            stand_in.brief(dict)  # An earlier brief was dated by the mission clock.
            await child.receive()
        raise OverflyError("this station's stand-in has ended")

    async def _speak(self, name: str, identity: Identity, connection: socket.socket) -> None:
        stand_in, addresses = StandIn(time.monotonic), dict[str, Address]()
        stand_in.looks = self._looks
        network = Terrestrial(name, addresses, lambda a, b: False, identity)
        station = await Channel[_Brief].open(connection, _Brief)

        async def look() -> None:
            while True:
                await asyncio.sleep(BEAT_WALL_S)
                if not is_stopped(os.getppid()):
                    for hearer, beat in stand_in.look().items():
                        network.tell(hearer, beat)

        async with asyncio.TaskGroup() as tasks:
            looking = tasks.create_task(look())
            while brief := await station.receive():
                for _, hearers in brief.beats:
                    addresses.update(hearers)
                stand_in.brief({hearer: beat for beat, hearers in brief.beats for hearer in hearers}.copy)
            looking.cancel()
