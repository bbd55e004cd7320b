"""Runs a station's steps in processes of their own, one for each of its processors (the `PlugIns` port).

A control site's main process may be ground control, which must not wait while pixels are computed. Nor can it fork for
each step, as a satellite does for a plug-in, since it is far larger. So these processes are forked before the node
starts, and run at a lower priority. Each computes the built-in operations itself, and forks for a plug-in.
"""

import asyncio
import os
import socket
from collections import Counter
from functools import partial
from itertools import count

import uvloop

from overfly.aio.rpc import Channel, Message
from overfly.imaging.imager import Imager
from overfly.model.errors import OverflyError
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.ports import PlugInCall
from overfly.processes.forks import fork
from overfly.runtime.node.plug_ins import ForkedPlugIns

_NICENESS = 5


class _Run(Message, frozen=True):
    number: int
    call: PlugInCall


class _Cancel(Message, frozen=True):
    number: int


class _Done(Message, frozen=True):
    number: int
    output: bytes
    error: str | None = None


def fork_step_processes(fleet: Fleet, name: str) -> list[socket.socket]:
    """Fork a process for each of the station's processors, and return the connections to them."""
    connections = []
    for _ in range(fleet.capabilities[name].processors):
        ours, theirs = socket.socketpair()
        with theirs:
            fork("overfly steps", partial(_work, fleet, theirs))
        connections.append(ours)
    return connections


class StepProcesses:
    """Gives each step to the process that has the fewest."""

    def __init__(self, channels: list[Channel[_Done]]) -> None:
        self._channels, self._numbers = channels, count()
        self._running: dict[int, tuple[Future[bytes], Channel[_Done]]] = {}

    @classmethod
    async def open(cls, connections: list[socket.socket]) -> "StepProcesses":
        return cls([await Channel.open(connection, _Done) for connection in connections])

    async def collect(self) -> None:
        """Take in the results for ever. Raises `OverflyError` if a process ends, so that the node restarts."""
        await asyncio.gather(*map(self._collect_from, self._channels))

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        load = Counter(channel for _, channel in self._running.values())
        number, channel = next(self._numbers), min(self._channels, key=lambda channel: load[channel])
        output: Future[bytes] = Future()
        self._running[number] = output, channel
        channel.send(_Run(number, call))
        return output

    def cancel(self, output: Future[bytes]) -> None:
        output.fail(OverflyError("the step was cancelled"))
        for number, (running, channel) in self._running.items():
            if running is output:
                channel.send(_Cancel(number))

    async def _collect_from(self, channel: Channel[_Done]) -> None:
        while (done := await channel.receive()) is not None:
            output, _ = self._running.pop(done.number)
            if done.error is None:
                output.resolve(done.output)
            else:
                output.fail(OverflyError(done.error))
        raise OverflyError("a process that runs this station's steps has ended")


def _work(fleet: Fleet, connection: socket.socket) -> None:
    os.nice(_NICENESS)
    uvloop.run(_serve(fleet, connection))


async def _serve(fleet: Fleet, connection: socket.socket) -> None:
    channel: Channel[_Run | _Cancel] = await Channel.open(connection, _Run | _Cancel)
    imager, plug_ins = Imager(fleet), ForkedPlugIns(fleet)
    running: dict[int, Future[bytes]] = {}

    def answer(number: int) -> None:
        try:
            channel.send(_Done(number, running.pop(number).result()))
        except OverflyError as error:
            channel.send(_Done(number, b"", str(error)))

    while (message := await channel.receive()) is not None:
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
                output.resolve(imager.compute(call.op, call.inputs, call.size_mb, product=call.product))
            except OverflyError as error:
                output.fail(error)
        running[message.number] = output
        output.when_done(partial(answer, message.number))
