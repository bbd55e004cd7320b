"""Runs a station's steps in processes of their own, one for each of its processors (the `PlugIns` port).

A control site's main process may be ground control, which must not wait while pixels are computed. Nor can it fork for
each step, as a satellite does for a plug-in, since it is far larger. So these processes are forked before the node
starts, and run at a lower priority. Each computes the built-in operations itself, and forks for a plug-in.

Inputs and outputs travel in slices, ahead of the message that uses them. So none outgrows a frame or holds a loop up.

A process with a step must show that it is alive, by answering or by computing. One that does neither is first woken, in
case a signal has stopped it, and then killed. The node then restarts, and ground control has the step run again.
"""

import asyncio
import io
import os
import socket
import sys
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import count
from typing import NamedTuple

import psutil
import uvloop
from msgspec.structs import replace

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
_SLICE_BYTES = 1 << 20


class _Slice(Message, frozen=True):
    """Part of an input of the next `_Run`, or of the output of the next `_Done`."""

    data: bytes
    is_last: bool


class _Run(Message, frozen=True):
    number: int
    call: PlugInCall
    """The call without its inputs."""


class _Cancel(Message, frozen=True):
    number: int


class _Ping(Message, frozen=True):
    """Asks a process for a sign of life, which is this message again."""


class _Done(Message, frozen=True):
    number: int
    error: str | None = None
    may_pass: bool = False


_Word = _Run | _Cancel | _Ping | _Done


class _Pipe:
    """One end of the connection to a process. Messages arrive in order, each with the data that was sent with it."""

    def __init__(self, channel: Channel[_Word | _Slice]) -> None:
        self._channel = channel
        self._waiting = asyncio.Queue[tuple[_Word, Sequence[bytes]]]()
        self._sender = asyncio.create_task(self._keep_sending())

    @classmethod
    async def open(cls, connection: socket.socket) -> "_Pipe":
        return cls(await Channel.open(connection, _Word | _Slice))

    def send(self, message: _Word, data: Sequence[bytes] = ()) -> None:
        self._waiting.put_nowait((message, data))

    async def flushed(self) -> None:
        await self._waiting.join()

    async def receive(self) -> tuple[_Word, list[bytes]] | None:
        data, partial_data = [], io.BytesIO()
        while isinstance(message := await self._channel.receive(), _Slice):
            partial_data.write(message.data)
            if message.is_last:
                data.append(partial_data.getvalue())
                partial_data = io.BytesIO()
        return None if message is None else (message, data)

    async def _keep_sending(self) -> None:
        while True:
            await self._send(*await self._waiting.get())
            self._waiting.task_done()

    async def _send(self, message: _Word, data: Sequence[bytes]) -> None:
        for whole in data:
            for start in range(0, len(whole) or 1, _SLICE_BYTES):
                end = start + _SLICE_BYTES
                await self._channel.send_and_drain(_Slice(whole[start:end], end >= len(whole)))
                await asyncio.sleep(0)
        self._channel.send(message)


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

    def __init__(self, pid: int, pipe: _Pipe) -> None:
        self.pipe, self._process = pipe, psutil.Process(pid)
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
            self.pipe.send(_Ping())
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
        return cls([_Watched(pid, await _Pipe.open(ours)) for pid, ours in forked])

    async def collect(self) -> None:
        """Take in the results for ever. Raises `OverflyError` if a process ends, so that the node restarts."""
        await asyncio.gather(self._watch(), *map(self._collect_from, self._processes))

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        load = Counter(process for _, process in self._running.values())
        number, process = next(self._numbers), min(self._processes, key=lambda process: load[process])
        output: Future[bytes] = Future()
        self._running[number] = output, process
        process.pipe.send(_Run(number, replace(call, inputs=())), call.inputs)
        return output

    def cancel(self, output: Future[bytes]) -> None:
        output.fail(OverflyError("the step was cancelled"))
        for number, (running, process) in self._running.items():
            if running is output:
                process.pipe.send(_Cancel(number))

    async def _watch(self) -> None:
        while self._processes:
            await asyncio.sleep(BEAT_WALL_S)
            for process in {process for _, process in self._running.values()}:
                with suppress(psutil.NoSuchProcess):
                    process.look()

    async def _collect_from(self, process: _Watched) -> None:
        while received := await process.pipe.receive():
            self._hear(process, *received)
            del received  # An output may be large, and the next message may be long in coming.
        raise OverflyError("a process that runs this station's steps has ended")

    def _hear(self, process: _Watched, message: _Word, data: list[bytes]) -> None:
        if not isinstance(message, _Done):
            process.owes_answer = False
            return
        output, _ = self._running.pop(message.number)
        if message.error is None:
            output.resolve(data[0])
        else:
            output.fail((SceneUnreadable if message.may_pass else OverflyError)(message.error))


def _work(fleet: Fleet, connection: socket.socket) -> None:
    os.nice(_NICENESS)
    uvloop.run(_serve(fleet, connection))


async def _serve(fleet: Fleet, connection: socket.socket) -> None:
    pipe = await _Pipe.open(connection)
    imager, plug_ins = Imager(fleet), ForkedPlugIns(fleet)
    running: dict[int, Future[bytes]] = {}

    def answer(number: int) -> None:
        try:
            pipe.send(_Done(number), [running.pop(number).result()])
        except OverflyError as error:
            pipe.send(_Done(number, str(error), isinstance(error, SceneUnreadable)))

    def start(number: int, call: PlugInCall) -> None:
        if imager.is_plug_in(call.op):
            output = plug_ins.run(call, 0)
        else:
            output = Future()
            try:
                output.resolve(imager.run(call))
            except OverflyError as error:
                output.fail(error)
        running[number] = output
        output.when_done(partial(answer, number))

    while received := await pipe.receive():
        match received[0]:
            case _Ping():
                pipe.send(_Ping())
            case _Cancel(number) if number in running:
                plug_ins.cancel(running[number])
            case _Run(number, call):
                start(number, replace(call, inputs=received[1]))
        del received
        await (
            pipe.flushed()
        )  # The next step may compute for long, and this one's output must not wait for it.
