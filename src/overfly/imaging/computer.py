"""A node's computer, as both drivers supply it. It alone knows how long a step will take, and its size.

A step's output is computed when the step starts, so that the computation overlaps the step's duration. If it were
computed at the end, each step would finish late, and the delays would add up along a chain of steps.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from overfly.imaging.imager import Imager
from overfly.model.errors import OverflyError
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Fleet, OpCost
from overfly.model.fleets.variation import Variation
from overfly.model.future import Future, spawn
from overfly.model.jobs.job_format import limited_mb
from overfly.model.messaging.real_sizes import step_bytes
from overfly.model.ports import Countdown, Host, PlugInCall, PlugIns, StepCall, start_early


class ComputerHost(Host, Protocol):
    """The part of a driver that the computer runs on."""

    @property
    def plug_ins(self) -> PlugIns: ...


class OnBoardComputer:
    """Implements the `Computer` port in a world that has the versions in `world`, and varies by `variation`."""

    def __init__(
        self, host: ComputerHost, fleet: Fleet, variation: Variation, world: Almanac, *, apart: bool = False
    ) -> None:
        """With `apart`, the built-in operations run outside the node's own process, as plug-ins always do."""
        self._host, self._apart = host, apart
        self._world = world
        self._imager = Imager(fleet)
        self._variation, self._fleet = variation, fleet

    def operations(self, time_s: float) -> dict[str, OpCost]:
        return self._world.roster(self._fleet, time_s).capabilities[self._host.name].operations

    def most_bytes(self, planned_mb: float) -> float:
        return step_bytes(self._fleet, planned_mb) * max(1, self._variation.output_size[1])

    def cloud_in(self, capture: bytes) -> float:
        return self._imager.cloud_in(capture)

    def start(self, call: StepCall) -> "_Step":
        host, cost, name = (
            self._host,
            self.operations(call.start_s)[call.op],
            (call.output.job, call.output.step),
        )
        takes_s = cost.duration_s(limited_mb(call.input_mb * cost.output_ratio))
        takes_s *= self._variation.time_factor(*name)
        size_mb = limited_mb(call.input_mb * cost.output_ratio * self._variation.size_factor(*name))
        work = Countdown(host, takes_s, call.start_s)
        inputs = () if isinstance(call.inputs, Future) else call.inputs
        asked = PlugInCall(call.op, inputs, size_mb, call.product, call.parameters, call.pixel_m)
        if isinstance(call.inputs, Future):
            output: Future[bytes] = Future()
            step = _Step(host, output.result, takes_s, size_mb, output)
            spawn(self._run_once_read(asked, call.inputs, work.end_s, output))
        elif self._runs_apart(call.op):
            plug_in = host.plug_ins.run(asked, work.end_s)
            step = _Step(host, plug_in.result, takes_s, size_mb, plug_in)
        else:
            step = _Step(host, start_early(host, partial(self._imager.run, asked)), takes_s, size_mb)
        if takes_s > call.booked_s + _ROUNDING_S:
            Countdown(host, call.booked_s, call.start_s).when_over(partial(step.overran.resolve, None))
        work.when_over(partial(step.ended.resolve, None))
        return step

    def _runs_apart(self, op: str) -> bool:
        return self._apart or self._imager.is_plug_in(op)

    async def _run_once_read(
        self, call: PlugInCall, inputs: Future[Sequence[bytes]], due_s: float, output: Future[bytes]
    ) -> None:
        """Settle `output`, unless the step is stopped first, which fails it."""
        plug_ins = self._host.plug_ins
        try:
            call = replace(call, inputs=await inputs)
            if output.done:
                return
            if not self._runs_apart(call.op):
                return output.resolve(self._imager.run(call))
            running = plug_ins.run(call, max(due_s, self._host.now()))
            output.when_done(lambda: None if running.done else plug_ins.cancel(running))
            output.resolve(await running)
        except OverflyError as error:
            output.fail(error)


_ROUNDING_S = 1e-6


class _Step:
    """Implements `StepRun`."""

    def __init__(
        self,
        host: ComputerHost,
        data: Callable[[], bytes],
        takes_s: float,
        size_mb: float,
        plug_in: Future[bytes] | None = None,
    ) -> None:
        self._host, self._data, self._takes_s, self._size_mb = host, data, takes_s, size_mb
        self.plug_in = plug_in
        self.overran: Future[None] = Future()
        self.ended: Future[None] = Future()

    def result(self) -> tuple[bytes, float]:
        assert self.ended.done, "a step's size is not known before it has ended"
        return self._data(), self._size_mb

    def took_s(self) -> float:
        assert self.ended.done, "a step's time is not known before it has ended"
        return self._takes_s

    def stop(self) -> None:
        if self.plug_in is not None:
            self._host.plug_ins.cancel(self.plug_in)
            self.plug_in.fail(OverflyError("the step was cancelled"))
