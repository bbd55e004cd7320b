"""A plug-in's step in its child process: every way in which it can end, and what it leaves behind."""

import asyncio
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.imaging import plug_ins
from overfly.imaging.imager import Imager, check_ops
from overfly.imaging.registry import installed_plug_ins
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.fleet import Fleet, OpCost
from overfly.model.ports import PlugInCall
from overfly.runtime.node.plug_ins import MOST_TRIES, ForkedPlugIns
from tests.cluster.fleets import eventually, survivors
from tests.imaging.scenes import FARMLAND, capture, fleet_with
from tests.plug_ins import FAILURES, install

pytestmark = pytest.mark.timeout(300)  # Only the limits under test end a plug-in that hangs.


@pytest.fixture
def op(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    monkeypatch.setenv("PYTHONPATH", install(tmp_path, [request.param]))
    monkeypatch.syspath_prepend(tmp_path)
    installed_plug_ins.cache_clear()
    yield request.param
    installed_plug_ins.cache_clear()


def limited(op: str, memory_limit_mb: float = 200, time_limit_s: float = 2) -> Fleet:
    return replace(fleet_with(), ops={op: OpCost(40, 0.5, time_limit_s, memory_limit_mb)})


def compute(op: str, place: tuple[float, float] = FARMLAND, **limits: float) -> bytes:
    return Imager(limited(op, **limits)).compute(op, [capture(*place)], 1500, product=False)


@pytest.mark.parametrize(
    ("op", "reason"),
    [
        *FAILURES.items(),
        ("stops", "did not finish within 2 s"),
        ("quits", "failed: SystemExit(3)"),
        ("kills_itself", "crashed (Killed)"),
        ("kills_its_group_outright", "crashed (Killed)"),
        ("stops_its_group", "did not finish within 2 s"),
        ("returns_a_point", "must return an area that covers some ground"),
        ("returns_no_grid", "must return a Raster with a Grid"),
        ("returns_too_much", "that its `output_ratio` declares"),
        ("swarms", "ran more than 32 processes"),
        ("escapes", "moved a process out of its process group"),
        ("import_hangs", "did not finish within 2 s"),
        ("import_crashes", "crashed (Aborted)"),
    ],
    indirect=["op"],
)
def test_a_plug_in_that_goes_wrong_is_named_and_leaves_no_process(
    op: str, reason: str, tmp_path: Path
) -> None:
    before = psutil.Process().children(recursive=True)
    with pytest.raises(OverflyError, match=f"^the plug-in for {op} ") as raised:
        compute(op)
    assert reason in str(raised.value)
    assert set(psutil.Process().children(recursive=True)) <= set(before)
    if (tmp_path / "program").exists():
        assert not psutil.pid_exists(int((tmp_path / "program").read_text()))


@pytest.mark.parametrize("op", ["peaks"], indirect=True)
def test_the_limit_on_memory_holds_for_a_short_peak_too(op: str) -> None:
    assert compute(op, memory_limit_mb=300)
    with pytest.raises(OverflyError, match="used more than 100 MB"):
        compute(op, memory_limit_mb=100)


@pytest.mark.parametrize("op", ["peaks", "eats_memory"], indirect=True)
def test_heap_that_the_node_has_freed_is_no_room_for_a_plug_in(op: str) -> None:
    chunks = [b"x" * (64_000 + number % 2) for number in range(11_000)]
    del chunks[:-1]  # The last one keeps the allocator from giving the rest back.
    with pytest.raises(OverflyError, match="used more than 100 MB"):
        compute(op, memory_limit_mb=100, time_limit_s=20)


@pytest.mark.parametrize("op", ["works"], indirect=True)
@pytest.mark.parametrize("place", [(90, 0), (-90, 180), (0, -180), (0, 179.99)])
def test_a_sound_result_is_accepted_anywhere_on_earth(op: str, place: tuple[float, float]) -> None:
    assert compute(op, place=place)


@pytest.mark.parametrize("op", ["leaves_a_program"], indirect=True)
def test_what_a_plug_in_leaves_running_ends_with_its_step(op: str, tmp_path: Path) -> None:
    assert compute(op)
    assert not psutil.pid_exists(int((tmp_path / "program").read_text()))


@pytest.mark.parametrize("op", ["killed_once"], indirect=True)
def test_a_kill_by_the_host_is_not_held_against_the_plug_in(op: str) -> None:
    assert compute(op)


@pytest.mark.parametrize("op", ["loses_its_monitor"], indirect=True)
def test_a_step_whose_monitor_is_killed_runs_again_but_not_for_ever(op: str, tmp_path: Path) -> None:
    async def run(kills: int) -> bytes:
        (tmp_path / "kills").write_text(str(kills))
        (tmp_path / "tries").write_text("")
        call = PlugInCall(op, [capture(*FARMLAND)], 1500, False)
        return await awaited(ForkedPlugIns(limited(op, time_limit_s=20)).run(call, 0))

    assert asyncio.run(run(kills=MOST_TRIES - 1))
    with pytest.raises(OverflyError, match="lost the process that monitors it"):
        asyncio.run(run(kills=MOST_TRIES))


@pytest.mark.parametrize("op", ["import_hangs", "import_crashes"], indirect=True)
def test_an_import_that_hangs_or_crashes_is_found_before_the_run(op: str) -> None:
    with pytest.raises(InputError, match=rf"\[op\] {op}: its plug-in cannot be loaded: its import"):
        check_ops(limited(op))


def caller_of(
    op: str, folder: Path, time_limit_s: float
) -> tuple["subprocess.Popen[bytes]", list[psutil.Process]]:
    """A process in a group of its own, as a satellite is, once its plug-in is under way; and its descendants."""
    code = (
        f"from tests.imaging.test_plug_in_limits import compute; compute({op!r}, time_limit_s={time_limit_s})"
    )
    caller = subprocess.Popen([sys.executable, "-c", code], cwd=Path(__file__).parents[2], process_group=0)
    eventually(lambda: any(folder.glob("waiting-*")) or caller.poll() is not None)
    return caller, psutil.Process(caller.pid).children(recursive=True)


@pytest.mark.parametrize("op", ["waits"], indirect=True)
def test_a_pause_stops_the_plug_in_and_does_not_count_against_its_time(op: str, tmp_path: Path) -> None:
    caller, children = caller_of(op, tmp_path, time_limit_s=4)
    [plug_in] = (child for child in children if child.name() == "overfly plug-in")
    os.killpg(caller.pid, signal.SIGSTOP)
    try:
        eventually(lambda: plug_in.status() == psutil.STATUS_STOPPED)
        time.sleep(5)
        assert plug_in.status() == psutil.STATUS_STOPPED
    finally:
        os.killpg(caller.pid, signal.SIGCONT)
    time.sleep(0.3)  # for the monitor to look at it again
    (tmp_path / "go").touch()
    assert (len(children), caller.wait()) == (2, 0)


@pytest.mark.parametrize("op", ["waits"], indirect=True)
def test_a_caller_that_is_killed_takes_its_plug_in_with_it(op: str, tmp_path: Path) -> None:
    caller, children = caller_of(op, tmp_path, time_limit_s=1000)
    caller.kill()
    caller.wait()
    assert len(children) == 2
    eventually(lambda: not survivors(children))


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("op", ["waits_with_a_program"], indirect=True)
def test_faults_of_the_callers_process_group_reach_the_programs_of_its_plug_in(
    op: str, is_paused: bool, tmp_path: Path
) -> None:
    caller, children = caller_of(op, tmp_path, time_limit_s=1000)
    program = psutil.Process(int((tmp_path / "program").read_text()))
    try:
        if is_paused:
            os.killpg(caller.pid, signal.SIGSTOP)
            eventually(lambda: program.status() == psutil.STATUS_STOPPED)
    finally:
        os.killpg(caller.pid, signal.SIGKILL)
    caller.wait()
    assert program in children
    eventually(lambda: not survivors(children))


@pytest.mark.parametrize("op", ["sleeps"], indirect=True)
@pytest.mark.parametrize(("captures", "limit_s"), [(1, 1), (2, 2)])
def test_a_detectors_default_time_counts_the_finds_of_each_capture(
    op: str, monkeypatch: pytest.MonkeyPatch, captures: int, limit_s: int
) -> None:
    monkeypatch.setattr(plug_ins, "TIME_S", 0)
    monkeypatch.setattr(plug_ins, "TIME_S_PER_MB", 1 / 64)
    fleet = replace(fleet_with(), ops={op: OpCost(40, 0.01, yields="detections", finds_mb=64)})
    inputs = [capture(FARMLAND[0] + number, FARMLAND[1]) for number in range(captures)]
    with pytest.raises(OverflyError, match=rf"did not finish within {limit_s}(\.0\d*)? s"):
        Imager(fleet).compute(op, inputs, 30, product=False)
