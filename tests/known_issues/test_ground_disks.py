"""Stations' disks that are short of room or slow, and copies that come late."""

import shutil
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from overfly.model.plan import Output
from overfly.model.ports import PRODUCTS
from overfly.runtime.node.database import DATABASE, SET_ASIDE
from overfly.runtime.node.disk import SqliteDisk
from overfly.runtime.node.ports import store_deadline_s
from overfly.runtime.node.room import RoomGauge
from overfly.runtime.node.salvage import salvage
from overfly.simulation.machine import Machine
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut
from tests.simulation import test_full_disks
from tests.simulation.stage import Stage, chain
from tests.simulation.test_full_disks import Disks, delivered, site, used_bytes
from tests.simulation.test_removals import holders
from tests.swarm.removing import with_settings


@known_issue_with_control("the third site reads the deliveries only once a second")
def test_a_site_that_is_ready_has_the_third_copy_of_a_product_that_has_just_come(
    tmp_path: Path, is_triggered: bool
) -> None:
    with with_settings("product_copies = 3"):
        stage = Stage(tmp_path, chain(not_before_s=2000))
    stage.until("delivered")
    if not is_triggered:
        stage.run(300)
    third = site(stage, stage.leader()).membership.usual_sites("a")[2]
    with promised():
        assert third in holders(stage) or not site(stage, third).scrubber.has_share


@known_issue_with_control("no room is kept for a copy of the database's free pages")
def test_a_disk_with_room_to_spare_has_room_for_a_salvage(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    with closing(SqliteDisk(tmp_path)) as disk:
        for number in range(50):
            disk.put(PRODUCTS, str(number), b"", bytes(100_000))
        disk.sync()
        for number in range(50 if is_triggered else 0):
            disk.delete(PRODUCTS, str(number))
        disk.sync()
    usage = shutil.disk_usage(tmp_path)._replace(total=20_000_000, free=2_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with closing(SqliteDisk(tmp_path)) as disk:
        spare_bytes = RoomGauge(tmp_path, disk).read().spare_bytes
    salvage(tmp_path, "A sector is bad.")
    copied_bytes = (tmp_path / SET_ASIDE / DATABASE).stat().st_size
    with promised():
        assert spare_bytes <= 0 or copied_bytes <= usage.free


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
