"""Runs plug-in operations for simulated satellites, by implementing the `PlugIns` interface on virtual time.

A plug-in runs in a child process while the simulation continues. When virtual time reaches the planned end of the step,
the simulation waits until that process has ended. A simulated plug-in is therefore never late, and the result of a run
does not depend on the host's speed.
"""

import os
from functools import partial

from overfly.imaging.imager import Imager, PlugInProcess
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.ports import PlugInCall
from overfly.simulation.timeline import Timeline

MAX_AT_ONCE = 8
"""The maximum number of plug-in processes at once. It bounds memory use, since each may reach its own limit."""


class SimulatedPlugIns:
    def __init__(self, fleet: Fleet, timeline: Timeline) -> None:
        self._imager = Imager(fleet)
        self._timeline = timeline
        self._max_running = min(MAX_AT_ONCE, os.cpu_count() or 1)
        self._running: dict[Future[bytes], PlugInProcess] = {}

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        if len(self._running) >= self._max_running:
            self._collect(next(iter(self._running)))
        output: Future[bytes] = Future()
        self._running[output] = self._imager.start_plug_in(call)
        self._timeline.at(due_s, partial(self._collect, output))
        return output

    def cancel(self, output: Future[bytes]) -> None:
        if output in self._running:
            self._running[output].cancel()
            self._collect(output)

    def _collect(self, output: Future[bytes]) -> None:
        if output in self._running:
            self._running.pop(output).settle(output)
