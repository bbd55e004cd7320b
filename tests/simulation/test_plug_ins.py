"""An operation of the user's own that raises, or takes longer than its step may."""

import math
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.dtn.store import Store
from overfly.ground.network.line import Backhaul, Crossing
from overfly.imaging import imager, registry
from overfly.imaging.operations import Operation, mosaic
from overfly.imaging.registry import BUILT_IN, GROUP
from overfly.model.errors import OverflyError
from overfly.model.fleets.variation import Variation
from overfly.model.future import Future
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.messaging.real_sizes import bundle_bytes
from overfly.model.ports import PlugInCall, Room
from overfly.satellite.worker import Worker
from overfly.simulation.machine import Machine
from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_ground_processing import merging_on_the_ground
from tests.swarm.fleets import ALL_SHAPES, SHAPES

WITH_A_PLUG_IN = SHAPES["five-sites"]._replace(tables="\n[op.own]\nmb_per_s = 10\noutput_ratio = 1\n")


def play(folder: Path) -> tuple[Stage, list[str]]:
    """The fleet has `change`, so each test makes that the operation that fails."""
    stage = Stage(folder, job("a", ("cap", "capture"), ("own", "change", "cap")), chain("b", lon=60))
    problems = [problem for problem in stage.judge().problems if not problem.startswith("calm:")]
    assert (stage.record("a").status, stage.record("b").status) == ("failed", "delivered")
    return stage, problems


def test_a_plug_in_that_raises_fails_its_job_at_once_and_says_why(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delitem(BUILT_IN, "change")
    plug_in = EntryPoint("change", "own:change", GROUP)
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: EntryPoints([plug_in]))
    monkeypatch.setattr(imager, "find_operation", lambda _: lambda *_: 1 / 0)
    stage, problems = play(tmp_path)
    assert problems == []
    assert stage.record("a").reason.startswith("step own: the plug-in for change failed: ZeroDivisionError")
    assert [event["kind"] for event in stage.all("failure", jobs=["a"])] == [
        "operation_failed",
        "plug_in_failed",
    ]
    assert not stage.all("replanned")


def test_a_plug_ins_long_error_does_not_flood_the_log(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delitem(BUILT_IN, "change")
    monkeypatch.setattr(
        registry, "installed_plug_ins", lambda: EntryPoints([EntryPoint("change", "", GROUP)])
    )
    monkeypatch.setattr(imager, "find_operation", lambda _: lambda *_: (b"\xff" * 100_000).decode())
    [event] = play(tmp_path)[0].all("failure", kind="operation_failed")
    assert "UnicodeDecodeError" in event["detail"] and len(event["detail"]) < 5000


def test_a_plug_in_varies_like_any_other_step(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    change = BUILT_IN["change"]
    monkeypatch.delitem(BUILT_IN, "change")
    monkeypatch.setattr(
        registry, "installed_plug_ins", lambda: EntryPoints([EntryPoint("change", "", GROUP)])
    )
    monkeypatch.setattr(imager, "find_operation", lambda _: change)
    own = job("a", ("cap", "capture"), ("own", "change", "cap"))
    stage = Stage(tmp_path, own, variation=Variation(1, step_time=(1.5, 1.5), output_size=(1.25, 1.25)))
    assert stage.keeps_every_promise().figures["delivered"] == 1
    (computed,) = stage.all("computed")
    assert (computed["t"] - computed["start"], stage.all("stored", step="own")[0]["size_mb"]) == (180, 300)


@pytest.mark.parametrize("is_stand_in", [False, True])
def test_only_a_plug_in_may_fail_a_job_without_a_fault(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_stand_in: bool
) -> None:
    def broken(*_: object) -> None:
        raise OverflyError("a bug of our own")

    if is_stand_in:
        monkeypatch.delitem(BUILT_IN, "change")
        monkeypatch.setattr(imager, "mosaic", broken)
    else:
        monkeypatch.setitem(BUILT_IN, "change", broken)
    (problem,) = play(tmp_path)[1]
    assert problem.startswith("promise-5") and "job a: failed" in problem


class SlowPlugIns:
    """As on a real host: each answer comes long after its step's time is up."""

    def __init__(self, stage: Stage, overrun_s: float) -> None:
        self._world, self._overrun_s = stage.world, overrun_s
        self.runs = self.cancels = 0
        for machine in stage.world.machines.values():
            machine.plug_ins = self

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        self.runs += 1
        return self._world.plug_ins.run(call, due_s + self._overrun_s)

    def cancel(self, output: Future[bytes]) -> None:
        self.cancels += 1
        self._world.plug_ins.cancel(output)


def beside_a_slow_plug_in(
    folder: Path, monkeypatch: pytest.MonkeyPatch, operation: Operation, overrun_s: float
) -> tuple[Stage, SlowPlugIns]:
    """Job a has the plug-in. The others are of the same place, so that some follow it on the same processor."""
    monkeypatch.delitem(BUILT_IN, "change", raising=False)
    monkeypatch.setattr(
        registry, "installed_plug_ins", lambda: EntryPoints([EntryPoint("change", "", GROUP)])
    )
    monkeypatch.setattr(imager, "find_operation", lambda _: operation)
    own = job("a", ("cap", "capture"), ("own", "change", "cap"), ("ortho", "orthorectify", "own"))
    stage = Stage(folder, own, *map(chain, "bcde"), gap_s=1)
    return stage, SlowPlugIns(stage, overrun_s)


@pytest.mark.parametrize("overrun_s", [300, 3600])
@pytest.mark.parametrize(("operation", "ending"), [(mosaic, "delivered"), (lambda *_: 1 / 0, "failed")])
def test_a_plug_in_that_overruns_runs_once_and_holds_up_no_other_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, operation: Operation, ending: str, overrun_s: float
) -> None:
    calm, _ = beside_a_slow_plug_in(tmp_path / "calm", monkeypatch, mosaic, 0)
    calm.keeps_every_promise()
    stage, plug_ins = beside_a_slow_plug_in(tmp_path / "slow", monkeypatch, operation, overrun_s)
    assert [problem for problem in stage.judge().problems if not problem.startswith("calm:")] == []
    assert (stage.record("a").status, plug_ins.runs) == (ending, 1)
    noticed, overrun = stage.all("failure", kind="overrun", jobs=["a"])
    assert (noticed["lag_s"], overrun["lag_s"]) == pytest.approx((ON_TIME_S, overrun_s), abs=1)
    steps, planned = ([e for e in s.all("computed") if e["job"] != "a"] for s in (stage, calm))
    assert any(e["node"] == overrun["node"] and 0 < overrun["t"] - e["start"] <= overrun_s for e in steps)
    assert steps == planned
    assert {event["job"] for event in stage.all("replanned")} <= {"a"}


def test_a_cancelled_job_stops_its_plug_in(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage, plug_ins = beside_a_slow_plug_in(tmp_path, monkeypatch, mosaic, 3 * 3600)
    stage.until("failure", kind="overrun")
    stage.ask(stage.leader(), "cancel", "a")
    stage.run(4 * 3600)
    assert (plug_ins.cancels, stage.all("computed", job="a")) == (1, [])


@pytest.mark.parametrize("kind", ["reboot", "pause"])
def test_a_fault_during_a_plug_ins_step_does_not_fail_its_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: Kind
) -> None:
    stage, _ = beside_a_slow_plug_in(tmp_path, monkeypatch, mosaic, 0)
    node = stage.until("captured", job="a")["node"]
    stage.run(20)
    assert not stage.all("computed", job="a")
    stage.strike(kind, node, for_s=300)
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"


@pytest.mark.parametrize("overrun_s", [2 * 3600, 24 * 3600])
def test_a_job_whose_plug_in_hangs_is_seldom_planned_again_and_fails_for_that_reason(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, overrun_s: float
) -> None:
    """The time limit is in wall time, so at a high speed it can outlast the job."""
    stage, _ = beside_a_slow_plug_in(tmp_path, monkeypatch, lambda *_: 1 / 0, overrun_s)
    assert [problem for problem in stage.judge().problems if not problem.startswith("calm:")] == []
    assert stage.record("a").reason.startswith("step own: the plug-in for change")
    hung_s = stage.record("a").ended_s - stage.all("failure", kind="overrun")[0]["t"]
    assert len(stage.all("replanned", job="a")) <= math.log2(hung_s / ON_TIME_S)  # Once for each doubling.


@pytest.mark.parametrize("is_heard_at_once", [True, False], ids=["right after it", "much later"])
@pytest.mark.usefixtures("no_rides")
def test_a_plug_in_runs_once_though_its_failure_is_heard_only_after_a_repair(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_heard_at_once: bool
) -> None:
    stage, plug_ins = beside_a_slow_plug_in(tmp_path, monkeypatch, lambda *_: 1 / 0, 0)
    node = stage.until("failure", kind="operation_failed")["node"]
    failed = next(task.output for task in stage.plan("a").tasks if task.output.step == "own")
    report = Worker._report
    with monkeypatch.context() as unheard:
        unheard.setattr(Worker, "_report", lambda *a, **more: replace(report(*a, **more), errors=()))
        stage.until("replanned", job="a")
        [again] = [task for task in stage.plan("a").tasks if task.output.step == "own"]
        assert (again.node, again.output == failed) == (node, False)
        if not is_heard_at_once:
            stage.run(again.end_s + 60 - stage.now_s)
    stage.world.machines[node].core.report_setback("a")
    assert stage.until("failed", job="a")["reason"].startswith("step own: the plug-in for change failed")
    assert (plug_ins.runs, len(stage.all("failure", kind="operation_failed"))) == (1, 1)


def grow(monkeypatch: pytest.MonkeyPatch, op: str, size_bytes: int) -> list[int]:
    """Have `op` return that much more, which the next step takes off. Return the sizes of the pieces that arrive."""
    compute, take, growth, sizes = imager.Imager.compute, Store.take, bytes(size_bytes), []

    def grown(self: imager.Imager, name: str, inputs: list[bytes], *args: object, **more: object) -> bytes:
        shrunk = [bytes(data).removesuffix(growth) for data in inputs]
        return compute(self, name, shrunk, *args, **more) + growth * (name == op)

    monkeypatch.setattr(imager.Imager, "compute", grown)
    monkeypatch.setattr(Store, "take", lambda *a, **more: sizes.append(len(a[2])) or take(*a, **more))
    monkeypatch.setitem(ALL_SHAPES, "with-a-plug-in", WITH_A_PLUG_IN)
    return sizes


@pytest.mark.parametrize("free_bytes", [math.inf, 1e9])
def test_only_its_hosts_memory_limits_what_a_step_reads_of_grown_outputs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, free_bytes: float
) -> None:
    sizes = grow(monkeypatch, "cloud_mask", 270_000_000)
    monkeypatch.setattr(Machine, "room", lambda _: Room(math.inf, free_bytes))
    stage = Stage(tmp_path, chain(size_mb=400, deadline_s=20_000), shape="with-a-plug-in")
    if free_bytes == math.inf:
        stage.until("delivered")
    else:
        reason = stage.until("failed")["reason"]
        assert reason.startswith("step ortho: its inputs") and "`output_ratio`" in reason
    assert 1_000_000 < max(sizes) < bundle_bytes(stage.world.fleet.settings)


@pytest.mark.parametrize(
    ("step", "op"), [("diff", "change"), ("join", "mosaic")], ids=["it leaves", "it stays"]
)
def test_a_station_sends_no_piece_that_is_too_large_to_store_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, step: str, op: str
) -> None:
    """A piece that comes over a line has the same time to become durable as one that comes by radio."""
    stage, join = merging_on_the_ground(tmp_path)
    (task,) = (task for task in stage.plan("a").tasks if task.output.step == step)
    assert task.node == join.node
    sizes = grow(monkeypatch, op, stage.world.fleet.artifact(task.size_mb).piece_count * 2_000_000)
    monkeypatch.setattr("overfly.model.messaging.real_sizes.bundle_bytes", lambda _: 1_500_000)
    stage.until("delivered")
    assert max(sizes) < 1_500_000
    if step == "join":
        assert stage.keeps_every_promise().figures["delivered"] == 1
    else:
        assert len(stage.ask(stage.leader(), "product", "a").body) > 2_000_000


@pytest.mark.parametrize("piece_bytes", [1_000_000, 2_000_000])
def test_a_grown_output_on_a_station_gets_a_spare_though_no_other_can_store_so_large_a_piece_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, piece_bytes: int
) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    carry, most_bytes = Backhaul.carry, 1_500_000
    grow(monkeypatch, "mosaic", stage.world.fleet.artifact(join.size_mb).piece_count * piece_bytes)

    def carry_if_stored_in_time(self: Backhaul, crossing: Crossing, *args: object) -> None:
        if not crossing.bundle or len(crossing.bundle.loaded().data) <= most_bytes:
            carry(self, crossing, *args)

    monkeypatch.setattr(Backhaul, "carry", carry_if_stored_in_time)
    monkeypatch.setattr("overfly.model.messaging.real_sizes.bundle_bytes", lambda _: most_bytes)
    stage.until("computed", step="join")
    stage.strike("pause", join.node, for_s=250)
    stage.until("delivered")
    assert stage.all("saved", step="join")


@pytest.mark.parametrize(
    ("shape", "size_mb", "size_bytes", "stays"),
    [
        ("with-a-plug-in", 400, 33_000_000, False),
        ("with-a-plug-in", 1600, 70_000_000, False),
        ("passes-only", 1600, 70_000_000, True),
    ],
    ids=["more than a radio takes", "more than a step read", "more than a step reads, but it stays"],
)
def test_an_output_that_no_radio_takes_fails_no_job_if_it_is_shrunk_where_it_was_made(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shape: str, size_mb: float, size_bytes: int, stays: bool
) -> None:
    """Nor does it if the plan has it shrunk on another satellite."""
    grow(monkeypatch, "cloud_mask", size_bytes)
    monkeypatch.setitem(ALL_SHAPES, "passes-only", SHAPES["five-sites"]._replace(terminals=0))
    stage = Stage(tmp_path, chain(size_mb=size_mb, deadline_s=20_000), shape=shape)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert (len({computed["node"] for computed in stage.all("computed")}) == 1) == stays


@pytest.mark.parametrize("is_large", [True, False])
def test_a_step_reads_an_input_that_has_grown_to_a_fifth_of_the_free_memory(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_large: bool
) -> None:
    """One step stands for the chain. Bundles are small, so that little growth reaches the limit."""
    grow(monkeypatch, "cloud_mask", 20_000_000 if is_large else 2_000_000)
    monkeypatch.setattr("overfly.model.messaging.real_sizes.bundle_bytes", lambda _: 1_500_000)
    monkeypatch.setattr(Machine, "room", lambda _: Room(math.inf, 100_000_000))
    stage = Stage(tmp_path, chain(size_mb=400, deadline_s=20_000), shape="with-a-plug-in")
    stage.until("booked")
    *_, maker, reader = stage.plan("a").tasks
    assert maker.node != reader.node
    stage.run(20_000)
    record = stage.record("a")
    assert record.status == "delivered", record.reason


def test_a_clock_that_jumps_ahead_fails_no_running_plug_in(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, plug_ins = beside_a_slow_plug_in(tmp_path, monkeypatch, mosaic, 3600)
    machine = stage.world.machines[stage.until("failure", kind="overrun", work="plug_in")["node"]]
    with monkeypatch.context() as jumped:
        jumped.setattr(machine, "now", lambda: stage.now_s + 12 * 3600)
        jumped.setattr(machine, "frozen_s", machine.frozen_s + 12 * 3600)  # So a real clock counts a jump.
        machine.core._sweep(1)
        jumped.setattr(machine, "now", lambda: stage.now_s + 12 * 3600 + 3000)
        machine.core._sweep(1)
    assert plug_ins.cancels == 0
