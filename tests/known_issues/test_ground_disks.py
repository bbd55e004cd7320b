"""Stations' disks that are short of room or slow, and copies that come late."""

from functools import partial
from pathlib import Path

import pytest

from overfly.model.plan import Output
from overfly.runtime.node.ports import store_deadline_s
from overfly.simulation.machine import Machine
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut
from tests.simulation import test_full_disks
from tests.simulation.stage import Stage, chain
from tests.simulation.test_full_disks import Disks, delivered, used_bytes


@known_issue_with_control("a piece from orbit whose write is over two wall seconds late is discarded")
def test_a_station_whose_syncs_take_seconds_keeps_a_piece_from_a_satellite(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(100)
    machine = stage.world.machines[stage.leader()]

    def sync() -> None:
        stage.world.timeline.now_s += 3 * machine.speed if is_triggered else 1

    machine.disk.sync, machine.store_deadline_s = sync, partial(store_deadline_s, machine)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for _ in range(2):
        held = machine.core.store.take(
            piece, data, stage.world.fleet.satellites[0].name, closes_s=stage.now_s + 600
        )
    with promised():
        assert held is not None


@known_issue_with_control("a site does not know what admission has promised of its disk")
def test_repairs_leave_the_room_that_an_admitted_job_needs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    disks = Disks()
    monkeypatch.setattr(Machine, "room", lambda machine: disks.room(machine))
    monkeypatch.setattr(test_full_disks, "RESERVE_BYTES", 1000)
    stage, (lost, holder, stand_in, roomy, last) = delivered(tmp_path)
    size_bytes = used_bytes(stage.world.machines[holder])
    monkeypatch.setattr(
        "overfly.model.real_sizes._HEADER_BYTES", size_bytes
    )  # The estimate is close, as if large.
    disks.leave(stage, 0, holder, last)
    disks.leave(stage, 1.5 * size_bytes, stand_in, roomy)
    stage.run(100)
    assert stage.ask(stage.leader(), "submit", "b", chain("b", not_before_s=2000)).code == 201
    if is_triggered:
        stage.strike("dropout", lost)
    else:
        disks.leave(stage, 0, lost)
    stage.run(stage.record("b").due_s - stage.now_s)
    with promised():
        assert stage.all("delivered", job="b")
