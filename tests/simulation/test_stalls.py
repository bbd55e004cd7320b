"""A host stalls between a node's decision and its event. `tests/dtn/test_custody.py` has stalls in a contact."""

from functools import partial
from pathlib import Path

import pytest

from overfly.ground.network.messages import Forward
from overfly.model.plan import Output
from overfly.runtime.node.ports import store_deadline_s
from overfly.satellite.core import SatelliteCore
from overfly.simulation.machine import Machine
from tests.pieces import cut
from tests.simulation.stage import STEP_S, Stage, chain

STALL_S = 300


def test_a_capture_is_dated_by_the_reading_that_found_it_within_its_access_window(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, made = Stage(tmp_path, chain()), SatelliteCore.made

    def made_after_a_stall(*arguments: object, **fields: object) -> None:
        stage.world.timeline.now_s += STALL_S
        made(*arguments, **fields)

    monkeypatch.setattr(SatelliteCore, "made", made_after_a_stall)
    captured = stage.until("captured")
    assert captured["t"] <= stage.plan("a").tasks[0].target.until_s


def test_a_capture_that_a_slow_host_spoils_is_an_overrun_and_costs_only_time(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700), shape="dense")
    stage.until("booked")
    capture = stage.plan("a").tasks[0]
    stage.run(capture.end_s - stage.now_s - STEP_S)
    stage.world.timeline.now_s = capture.target.until_s + 1  # The timer for its end fires only now.
    failure = stage.until("failure", node=capture.node, step="cap")
    assert (failure["kind"], failure["about"], failure["jobs"]) == ("overrun", [capture.node], ["a"])
    outcome = stage.judge()
    assert [problem for problem in outcome.problems if not problem.startswith("calm:")] == []
    assert stage.record("a").delivery.attempts["cap"] > 1
    assert outcome.figures["late_through_overrun"] == 1


def test_a_product_site_gives_up_a_piece_that_is_durable_too_late(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]
    sync = machine.disk.sync

    def slow_sync() -> None:
        sync()
        stage.world.timeline.now_s += STALL_S

    machine.disk.sync = slow_sync
    machine.store_deadline_s = partial(store_deadline_s, machine)  # As on a real host.
    machine.core.handle(Forward("punta-arenas", *cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)[0]))
    assert not stage.all("stored")
    assert not machine.disk.after_crash().holds_pieces()
    assert stage.all("failure", kind="overrun", jobs=["x"], work="store")[0]["lag_s"] >= STALL_S


def test_a_pause_during_the_write_of_a_piece_is_no_overrun(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]

    def paused_sync() -> None:
        stage.world.timeline.now_s += STALL_S
        machine.frozen_s += STALL_S

    machine.disk.sync, machine.store_deadline_s = paused_sync, partial(store_deadline_s, machine)
    machine.core.handle(Forward("punta-arenas", *cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)[0]))
    assert [(e["kind"], e["about"]) for e in stage.all("failure")] == [("store_suspended", [machine.name])]


def with_slow_syncs(tmp_path: Path) -> tuple[Stage, Machine]:
    """Each sync of the leader takes half a wall second, where a piece has a quarter from its last byte to `stored`."""
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]

    def slow_sync() -> None:
        stage.world.timeline.now_s += 0.5 * machine.speed

    machine.disk.sync, machine.store_deadline_s = slow_sync, partial(store_deadline_s, machine)
    return stage, machine


@pytest.mark.parametrize("source", ["station", "satellite"])
def test_a_site_whose_syncs_are_slow_stores_a_piece_in_time_when_it_comes_again(
    tmp_path: Path, source: str
) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for times_stored in (0, 1):
        came_s = stage.now_s
        if source == "station":
            machine.core.handle(Forward("punta-arenas", piece, data))
        else:
            machine.core.store.take(piece, data, stage.world.fleet.satellites[0].name, closes_s=came_s + 600)
        assert len(stage.all("stored", job="x")) == times_stored
    assert stage.all("stored", job="x")[0]["t"] <= came_s + 0.25 * machine.speed
    assert machine.core.store.read_whole(piece.output) == data


def test_a_slow_piece_that_never_comes_again_is_deleted(tmp_path: Path) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    machine.core.handle(Forward("punta-arenas", *cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)[0]))
    del machine.disk.sync
    assert machine.disk.holds_pieces()
    stage.until("delivered")
    stage.run(3000)
    assert not machine.disk.holds_pieces() and not stage.all("stored", job="x")


def test_a_job_is_delivered_though_no_station_ever_writes_a_piece_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def deadline_s(machine: Machine, _: float) -> float:
        return machine.now() - machine.core.fleet.is_station(machine.name)

    monkeypatch.setattr(Machine, "store_deadline_s", deadline_s)
    stage = Stage(tmp_path, chain())
    outcome = stage.judge()
    assert [problem for problem in outcome.problems if not problem.startswith("calm:")] == []
    assert stage.record("a").status == "delivered"
