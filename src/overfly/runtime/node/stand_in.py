"""Runs a station's `StandIn` in a child process, with connections of its own, which it opens when it first speaks.

A thread would wait for the interpreter's lock, which a busy station holds. The station sends each brief to the child,
and learns of its looks through shared memory. A child that is killed is replaced. One that fails ends the station.
"""

import asyncio
import math
import mmap
import os
import socket
import time
from collections.abc import Callable, Mapping
from contextlib import closing
from functools import partial
from pathlib import Path

import uvloop

from overfly.aio.duties import until_a_duty_fails
from overfly.aio.rpc import Channel, Message
from overfly.ground.network.stand_in import Beats, StandIn
from overfly.model.errors import OverflyError
from overfly.model.events.event import ignore
from overfly.model.timeouts import BEAT_WALL_S, POLL_WALL_S
from overfly.processes.forks import fork, how_it_ended, say, set_title
from overfly.processes.memory_file import memory_file
from overfly.processes.spawn import spawn
from overfly.runtime.node.frozen import is_stopped
from overfly.runtime.node.terrestrial import Terrestrial
from overfly.security.identity import Address, Identity
from overfly.security.rejections import Rejections

_LOOKS_BYTES = 16


class _Brief(Message, frozen=True):
    beats: list[tuple[bytes, dict[str, Address]]]
    """Each heartbeat, and the stations that should get it."""


class StandInProcess:
    def __init__(self, name: str, identity: Identity) -> None:
        """Fork the child. Call this before any thread or event loop starts."""
        self._name, self._credentials = name, identity.folder
        self._memory = memory_file("looks")
        os.ftruncate(self._memory, _LOOKS_BYTES)
        self._looks = _looks_in(self._memory)
        self._looks[0] = self._looks[1] = -math.inf
        self._connection, theirs = socket.socketpair()

        def work() -> None:
            self._connection.close()
            uvloop.run(until_a_duty_fails(_speak(name, identity, theirs, self._looks)))

        with theirs:
            self.pid = fork("overfly beats", work)
        self._exit_code: Callable[[], int | None] = partial(_exit_code_of, self.pid)

    async def run(
        self, stand_in: StandIn, addresses: Mapping[str, Address], is_cut: Callable[[str], bool]
    ) -> None:
        """Pass the briefs of the station's `stand_in` on for ever. Raises `OverflyError` if the child fails."""
        stand_in.wall_s, stand_in.looks = time.monotonic, self._looks
        while True:
            await self._brief_child(stand_in, addresses, is_cut)
            stand_in.on_brief = lambda _: None
            while (code := self._exit_code()) is None:
                await asyncio.sleep(POLL_WALL_S)
            if code >= 0:
                raise OverflyError("this station's stand-in has ended")
            say(f"Process {self.pid} (overfly beats) {how_it_ended(code)}, and is replaced.")
            await asyncio.sleep(BEAT_WALL_S)
            self._replace_child()

    async def _brief_child(
        self, stand_in: StandIn, addresses: Mapping[str, Address], is_cut: Callable[[str], bool]
    ) -> None:
        with closing(await Channel[None].open(self._connection, None)) as child:

            def pass_on(beats: Beats) -> None:
                hearers: dict[bytes, dict[str, Address]] = {}
                for station, beat in beats().items():
                    if not is_cut(station):
                        hearers.setdefault(beat, {})[station] = addresses[station]
                if not child.streams[1].transport.get_write_buffer_size():
                    child.send(_Brief(list(hearers.items())))

            stand_in.on_brief = pass_on
            stand_in.brief(dict)  # An earlier brief may have been dated by the mission clock.
            await child.receive()

    def _replace_child(self) -> None:
        """The station has threads by now, and cannot fork."""
        self._connection, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(self._connection, [b"."], [self._memory])
            child = spawn(_as_replacement, self._name, str(self._credentials), stdin=theirs.fileno())
        self.pid, self._exit_code = child.pid, child.poll


def _exit_code_of(pid: int) -> int | None:
    ended, status = os.waitpid(pid, os.WNOHANG)
    return os.waitstatus_to_exitcode(status) if ended else None


def _looks_in(memory: int) -> "memoryview[float]":
    return memoryview(mmap.mmap(memory, _LOOKS_BYTES)).cast("d")


def _as_replacement(name: str, credentials: str) -> None:
    set_title("overfly beats")
    connection = socket.socket(fileno=os.dup(0))
    _, [memory], *_ = socket.recv_fds(connection, 1, 1)
    identity = Identity(Path(credentials), name, Rejections(ignore))
    uvloop.run(until_a_duty_fails(_speak(name, identity, connection, _looks_in(memory))))


async def _speak(
    name: str, identity: Identity, connection: socket.socket, looks: "memoryview[float]"
) -> None:
    stand_in, addresses = StandIn(time.monotonic), dict[str, Address]()
    stand_in.looks = looks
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
