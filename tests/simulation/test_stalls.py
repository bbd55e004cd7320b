"""A host stalls between a node's decision and its event. `tests/dtn/test_custody.py` has stalls in a contact."""

from functools import partial
from pathlib import Path

import pytest

from overfly.ground.network.messages import Forward
from overfly.model.jobs.plan import Output
from overfly.runtime.node.ports import store_deadline_s
from overfly.satellite.core import SatelliteCore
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
