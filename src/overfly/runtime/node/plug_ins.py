"""Runs each plug-in step in a child process, so that the node's event loop is not blocked (the `PlugIns` port)."""

import asyncio

from overfly.imaging.imager import Imager, PlugInProcess
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.ports import PlugInCall
from overfly.model.timeouts import SILENT_WALL_S

MOST_TRIES = 3
"""A step whose monitor is killed is run again. It fails in the end, since the plug-in itself may be the killer."""


class ForkedPlugIns:
    def __init__(self, fleet: Fleet) -> None:
        self._imager = Imager(fleet)
        self._running: dict[Future[bytes], PlugInProcess] = {}

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        output: Future[bytes] = Future()
        asyncio.get_running_loop().call_soon(self._start, call, output)
        return output

    def cancel(self, output: Future[bytes]) -> None:
        output.fail(OverflyError("the step was cancelled"))
        if output in self._running:
            self._running[output].cancel()

    def _start(self, call: PlugInCall, output: Future[bytes], tries: int = MOST_TRIES) -> None:
        if output.done:
            return
        loop = asyncio.get_running_loop()
        try:
            self._running[output] = process = self._imager.start_plug_in(call)
        except OSError:  # The host is out of memory or processes, which is not the plug-in's fault.
            loop.call_later(SILENT_WALL_S, self._start, call, output, tries)
        else:
            loop.add_reader(process.fileno(), self._collect, call, output, tries)
            self._keep_awake(output)

    def _keep_awake(self, output: Future[bytes]) -> None:
        if output in self._running:
            self._running[output].wake()
            asyncio.get_running_loop().call_later(SILENT_WALL_S, self._keep_awake, output)

    def _collect(self, call: PlugInCall, output: Future[bytes], tries: int) -> None:
        process = self._running.pop(output)
        asyncio.get_running_loop().remove_reader(process.fileno())
        try:
            output.resolve(process.result())
        except OverflyError as error:
            if process.lost_its_monitor and tries > 1:
                self._start(call, output, tries - 1)
            else:
                output.fail(error)
