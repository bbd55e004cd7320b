"""A station keeps to its denials though no leader can remind it."""

from pathlib import Path

import pytest

from overfly.ground.network.messages import BookedPasses
from overfly.model.fleets.contact import Contact
from overfly.simulation.disk import MemoryDisk
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_foreign_disks import restart
from tests.simulation.test_outages import answer, service
from tests.simulation.test_schedules import denial, last_pass


@pytest.mark.parametrize("back_after_s", [-100, 20], ids=["before a pass", "during a pass"])
def test_a_station_that_restarts_while_cut_off_takes_no_denied_pass(
    tmp_path: Path, back_after_s: float
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=9000))
    stage.run(300)
    station = stage.world.fleet.sites[0]
    assert answer(stage, service(stage).deny(denial(stage, None, station, 2000, 7000))).code == 201
    denied = next(one for one in stage.world.contacts.of(station, 2000, 8000) if one.start_s > 2000)
    stage.isolate(station, for_s=8000)
    stage.strike("reboot", station, for_s=denied.start_s + back_after_s - stage.now_s)
    stage.run(denied.start_s + 30 - stage.now_s)
    while stage.now_s < 8000:
        assert not stage.world.machines[station].core.links.up
        stage.run(20)
    stage.keeps_every_promise()


def test_a_pass_that_is_denied_once_it_has_carried_data_stays_in_the_record_after_a_restart(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(size_mb=40))
    stage.until("booked")
    satellite, station, start_s = last_pass(stage, "a")
    stage.until("delivered")
    assert answer(stage, service(stage).deny(denial(stage, satellite, station, start_s, 900))).code == 201
    stage.run(35)
    stage.strike("reboot", station, for_s=5)
    stage.keeps_every_promise()
    assert stage.all("link_cancelled", node=station, start_s=start_s)


def test_an_erased_station_takes_no_denied_pass_that_new_orbits_have_added(tmp_path: Path) -> None:
    moved = Shift(300, 400, dict.fromkeys(map(str, range(15)), 1000))
    stage = Stage(tmp_path, chain(not_before_s=30_000), shifts=[moved])
    stage.run(600)
    station = stage.world.fleet.stations[-1].name
    assert answer(stage, service(stage).deny(denial(stage, None, station, 2000, 20_000))).code == 201
    denied = next(one for one in stage.world.contacts.of(station, 9000, 20_000) if one.start_s > 9000)
    stage.run(denied.start_s - 200 - stage.now_s)
    restart(stage, {station: MemoryDisk()})
    stage.run(denied.start_s - stage.now_s)
    while stage.now_s < denied.end_s:
        assert not stage.world.machines[station].core.links.up
        stage.run(20)
    assert stage.all("link_cancelled", node=station, peer=denied.peer, start_s=denied.start_s)


def erased_before_a_trimmed_pass(folder: Path, ahead_s: float) -> tuple[Stage, str, Contact]:
    moved = Shift(300, 400, dict.fromkeys(map(str, range(15)), ahead_s))
    stage = Stage(folder, chain(not_before_s=12_000), shifts=[moved])
    stage.run(600)
    station, plan = stage.world.fleet.stations[-1].name, stage.world.contacts
    trimmed = next(
        one
        for one in plan.of(station, 2000, 12_000)
        if (whole := plan.as_of(1).around(station, one.peer, one.start_s, one.end_s))
        and (one.end_s < whole.end_s if ahead_s > 0 else one.start_s > whole.start_s)
    )
    stage.run(trimmed.start_s - 300 - stage.now_s)
    stage.isolate(station, for_s=1200)
    stage.strike("dropout", station, for_s=10)
    stage.run(20)
    return stage, station, trimmed


@pytest.mark.parametrize("ahead_s", [40, -40], ids=["at its end", "at its start"])
def test_an_erased_station_takes_no_pass_that_new_orbits_have_trimmed(tmp_path: Path, ahead_s: float) -> None:
    stage, station, trimmed = erased_before_a_trimmed_pass(tmp_path, ahead_s)
    while stage.now_s < trimmed.end_s:
        assert not stage.world.machines[station].core.links.up
        stage.run(20)
    assert not stage.all("failure", node=station, kind="missed_contact")
    stage.keeps_every_promise()
    assert (
        f"\n{trimmed.peer},{station},{trimmed.start_s}," not in (tmp_path / "record/contacts.csv").read_text()
    )


def test_a_trimmed_pass_that_is_taken_up_late_is_not_logged_as_missed(tmp_path: Path) -> None:
    stage, station, trimmed = erased_before_a_trimmed_pass(tmp_path, -40)
    stage.run(trimmed.start_s + 5 - stage.now_s)
    (core := stage.world.machines[station].core)._passes.follow(BookedPasses((1, 1), ()))
    stage.run(30)
    assert trimmed.peer in core.links.up
    assert not stage.all("failure", node=station, kind="missed_contact")
