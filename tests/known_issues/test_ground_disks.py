"""Stations' disks that are short of room or slow, and copies that come late."""

from pathlib import Path

import pytest

from overfly.simulation.machine import Machine
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation import test_full_disks
from tests.simulation.stage import chain
from tests.simulation.test_full_disks import Disks, delivered, used_bytes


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
        "overfly.model.messaging.real_sizes._HEADER_BYTES", size_bytes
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
