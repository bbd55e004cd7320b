"""A process that runs a station's steps cannot keep one for ever by standing still."""

import asyncio
import os
import random
import signal
import time
from collections.abc import Callable

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from overfly.aio import rpc
from overfly.aio.bridge import awaited
from overfly.aio.frames import frame
from overfly.imaging.imager import Imager
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import Ground
from overfly.model.ports import PlugInCall
from overfly.runtime.node import step_processes
from overfly.runtime.node.step_processes import StepProcesses, fork_step_processes
from tests.fleets import small

PATIENCE_WALL_S = 60


def run_step(monkeypatch: pytest.MonkeyPatch, mishap: Callable[[], None]) -> bytes:
    """Run a built-in step whose process meets `mishap` in the middle of it."""
    monkeypatch.setattr(Imager, "compute", lambda *_, **__: mishap() or b"pixels")
    return run_on(monkeypatch, [])


def run_on(monkeypatch: pytest.MonkeyPatch, inputs: list[bytes]) -> bytes:
    monkeypatch.setattr(step_processes, "BEAT_WALL_S", 0.1, raising=False)
    station = replace(small().stations[0], processors=1)
    fleet = replace(small(), stations=(station,), ground=Ground(speedup=10, backhaul_mbps=100))
    before = set(psutil.Process().children())
    forked = fork_step_processes(fleet, station.name)

    async def scenario() -> bytes:
        steps = await StepProcesses.open(forked)
        output = awaited(steps.run(PlugInCall("cloud_mask", inputs, 1, False), 0))
        return await next(asyncio.as_completed([steps.collect(), output], timeout=PATIENCE_WALL_S))

    try:
        return uvloop.run(scenario())
    finally:
        for child in set(psutil.Process().children()) - before:
            child.kill()
            child.wait()


def test_a_step_may_read_and_write_more_than_a_frame_holds(monkeypatch: pytest.MonkeyPatch) -> None:
    """Frames hold 2 MiB here, in place of 4 GiB."""

    def short_frame(message: bytes) -> bytes:
        if len(message) >= 2**21:
            raise OverflowError
        return frame(message)

    monkeypatch.setattr(rpc, "frame", short_frame)
    monkeypatch.setattr(Imager, "compute", lambda _self, _op, inputs, *_, **__: b"|".join(inputs))
    inputs = [random.Random(size).randbytes(size) for size in (5_000_001, 0, 2**20, 7, 2**21)]
    assert run_on(monkeypatch, inputs) == b"|".join(inputs)


def test_a_step_process_that_a_signal_has_stopped_is_woken(monkeypatch: pytest.MonkeyPatch) -> None:
    assert run_step(monkeypatch, lambda: os.kill(os.getpid(), signal.SIGSTOP)) == b"pixels"


def test_a_step_process_that_is_stuck_restarts_its_station(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(OverflyError, match="has ended"):
        run_step(monkeypatch, lambda: time.sleep(1e6))


def test_a_step_process_that_computes_for_long_is_left_alone(monkeypatch: pytest.MonkeyPatch) -> None:
    def compute() -> None:
        while time.process_time() < 5:
            pass

    assert run_step(monkeypatch, compute) == b"pixels"
