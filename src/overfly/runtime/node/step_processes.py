"""Runs a station's steps in processes of their own, one for each of its processors (the `PlugIns` port).

A control site's main process may be ground control, which must not wait while pixels are computed. Nor can it fork for
each step, as a satellite does for a plug-in, since it is far larger. So these processes are forked before the node
starts, and run at a lower priority. Each computes the built-in operations itself, and forks for a plug-in.

A process with a step must show that it is alive, by answering or by computing. One that does neither is first woken, in
case a signal has stopped it, and then killed. The node then restarts, and ground control has the step run again.
"""

import asyncio
import os
import socket
import sys
from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import count
from typing import NamedTuple

import psutil
import uvloop

from overfly.aio.rpc import Channel, Message
from overfly.imaging.imager import Imager
from overfly.model.errors import OverflyError, SceneUnreadable
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.ports import PlugInCall
from overfly.model.timeouts import BEAT_WALL_S
from overfly.processes.forks import fork
from overfly.runtime.node.plug_ins import ForkedPlugIns

WAKE_AFTER, KILL_AFTER = 4, 40
"""After how many looks in a row without a sign of life a process is woken, and killed.

Looks are counted, and not time, so that a pause of the whole node counts only once.
"""
_NICENESS = 5


class _Run(Message, frozen=True):
    number: int
    call: PlugInCall


class _Cancel(Message, frozen=True):
    number: int


class _Ping(Message, frozen=True):
    """Asks a process for a sign of life, which is this message again."""


class _Done(Message, frozen=True):
    number: int
    output: bytes
    error: str | None = None
    may_pass: bool = False


class Forked(NamedTuple):
    """A process that runs steps, and the connection to it."""

    pid: int
    connection: socket.socket


def fork_step_processes(fleet: Fleet, name: str) -> list[Forked]:
    """Fork a process for each of the station's processors."""
    forked = []
    for _ in range(fleet.capabilities[name].processors):
        ours, theirs = socket.socketpair()
        with theirs:
            forked.append(Forked(fork("overfly steps", partial(_work, fleet, theirs)), ours))
    return forked


class _Watched:
    """One process that runs steps, and the signs of life that it has given."""

    def __init__(self, pid: int, channel: Channel[_Done | _Ping]) -> None:
        self.channel, self._process = channel, psutil.Process(pid)
        self.owes_answer = False
        self._cpu_s, self._still = 0.0, 0

    def look(self) -> None:
        """Ask for a sign of life, and wake or kill the process if it has given none for too long."""
        cpu_s = sum(self._process.cpu_times()[:2])
        # A process that waits for a processor counts as running.
        is_computing = cpu_s > self._cpu_s or self._process.status() == psutil.STATUS_RUNNING
        self._cpu_s, self._still = cpu_s, self._still + 1 if self.owes_answer and not is_computing else 0
        if not self.owes_answer:
            self.owes_answer = True
            self.channel.send(_Ping())
        elif self._still == WAKE_AFTER:
            self._process.resume()
        elif self._still == KILL_AFTER:
            self._process.kill()
            print("A process that runs this station's steps was stuck, and is killed.", file=sys.stderr)


class StepProcesses:
    """Gives each step to the process that has the fewest."""

    def __init__(self, processes: list[_Watched]) -> None:
        self._processes, self._numbers = processes, count()
        self._running: dict[int, tuple[Future[bytes], _Watched]] = {}

    @classmethod
    async def open(cls, forked: list[Forked]) -> "StepProcesses":
        return cls([_Watched(pid, await Channel.open(ours, _Done | _Ping)) for pid, ours in forked])

    async def collect(self) -> None:
        """Take in the results for ever. Raises `OverflyError` if a process ends, so that the node restarts."""
        await asyncio.gather(self._watch(), *map(self._collect_from, self._processes))

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        load = Counter(process for _, process in self._running.values())
        number, process = next(self._numbers), min(self._processes, key=lambda process: load[process])
        output: Future[bytes] = Future()
        self._running[number] = output, process
        process.channel.send(_Run(number, call))
        return output

    def cancel(self, output: Future[bytes]) -> None:
        output.fail(OverflyError("the step was cancelled"))
        for number, (running, process) in self._running.items():
            if running is output:
                process.channel.send(_Cancel(number))

    async def _watch(self) -> None:
        while self._processes:
            await asyncio.sleep(BEAT_WALL_S)
            for process in {process for _, process in self._running.values()}:
                with suppress(psutil.NoSuchProcess):
                    process.look()

    async def _collect_from(self, process: _Watched) -> None:
        while (done := await process.channel.receive()) is not None:
            if isinstance(done, _Ping):
                process.owes_answer = False
                continue
            output, _ = self._running.pop(done.number)
            if done.error is None:
                output.resolve(done.output)
            else:
                output.fail((SceneUnreadable if done.may_pass else OverflyError)(done.error))
        raise OverflyError("a process that runs this station's steps has ended")


def _work(fleet: Fleet, connection: socket.socket) -> None:
    os.nice(_NICENESS)
    uvloop.run(_serve(fleet, connection))


async def _serve(fleet: Fleet, connection: socket.socket) -> None:
    channel: Channel[_Run | _Cancel | _Ping] = await Channel.open(connection, _Run | _Cancel | _Ping)
    imager, plug_ins = Imager(fleet), ForkedPlugIns(fleet)
    running: dict[int, Future[bytes]] = {}

    def answer(number: int) -> None:
        try:
            channel.send(_Done(number, running.pop(number).result()))
        except OverflyError as error:
            channel.send(_Done(number, b"", str(error), isinstance(error, SceneUnreadable)))

    while (message := await channel.receive()) is not None:
        if isinstance(message, _Ping):
            channel.send(message)
            continue
        if isinstance(message, _Cancel):
            if message.number in running:
                plug_ins.cancel(running[message.number])
            continue
        call = message.call
        if imager.is_plug_in(call.op):
            output = plug_ins.run(call, 0)
        else:
            output = Future()
            try:
                output.resolve(imager.run(call))
            except OverflyError as error:
                output.fail(error)
        running[message.number] = output
        output.when_done(partial(answer, message.number))
