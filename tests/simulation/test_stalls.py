"""A host stalls between a node's decision and its event. `tests/dtn/test_custody.py` has stalls in a contact."""

from pathlib import Path

import pytest

from overfly.dtn.store import cut
from overfly.ground.network.notes import Forward
from overfly.model.plan import Output
from overfly.satellite.core import SatelliteCore
from tests.simulation.stage import Stage, chain

STALL_S = 300


def test_a_capture_is_dated_by_the_reading_that_found_it_within_its_look(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, made = Stage(tmp_path, chain()), SatelliteCore.made

    def made_after_a_stall(*arguments: object, **fields: object) -> None:
        stage.world.timeline.now_s += STALL_S
        made(*arguments, **fields)

    monkeypatch.setattr(SatelliteCore, "made", made_after_a_stall)
    captured = stage.until("captured")
    assert captured["t"] <= stage.plan("a").tasks[0].target.until_s


def test_a_depot_gives_up_a_piece_that_is_durable_too_late(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]
    sync = machine.disk.sync

    def slow_sync() -> None:
        sync()
        stage.world.timeline.now_s += STALL_S

    machine.disk.sync = slow_sync
    machine.core.heed(Forward("punta-arenas", *cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)[0]))
    assert not stage.all("stored")
    assert not machine.disk.after_crash().holds_pieces()
    assert stage.all("failure", kind="overrun", jobs=["x"])
