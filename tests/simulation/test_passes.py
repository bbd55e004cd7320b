"""Stations, planners and followers agree on the passes that are denied, booked or moved."""

from pathlib import Path

import pytest

from overfly.ground.sequencer.operators import schedules as book
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_booked_passes import booking, pointed, run_to
from tests.simulation.test_outages import answer, service
from tests.simulation.test_schedules import contacts_in, denial, schedules
from tests.simulation.test_untouched_jobs import below
from tests.swarm.fleets import ALL_SHAPES, SHAPES

HOUR_S = 3600


HOUR_S = 3600


@pytest.fixture(autouse=True)
def _without_crosslinks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(ALL_SHAPES, "no-crosslinks", SHAPES["sparse"]._replace(terminals=0))


@pytest.mark.parametrize("is_triggered", [True, False])
def test_no_job_is_admitted_on_a_dead_pass_whose_denial_was_withdrawn_too_late(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=40_000), shape="no-crosslinks")
    stage.run(300)
    station = stage.leader()
    passes = stage.world.contacts.of(station, 1000, 9000)
    its = next(one for one in passes if one.start_s > 1000 and one.end_s > one.start_s + 500)
    denied = denial(stage, None, station, its.start_s, HOUR_S)
    assert answer(stage, service(stage).deny(denied)).code == 201
    run_to(stage, its.start_s + (10 if is_triggered else -120))
    assert answer(stage, service(stage).deny(denied, is_withdrawn=True)).code == 200
    run_to(stage, its.start_s + 20)
    quick = job("quick", ("cap", "capture"), size_mb=40, deadline_s=600)
    quick["steps"][0] |= below("no-crosslinks", its.peer, its.start_s + 200)
    code = stage.ask(station, "submit", "quick", quick).code
    assert code == 201 or (is_triggered and code == 409)
    stage.run(600)
    assert code == 409 or stage.record("quick").status == "delivered"
    assert not stage.all("failure", jobs=["quick"])


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_follower_gets_back_the_passes_that_were_denied_between_two_of_its_pages(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setattr(book, "_PER_PAGE", 20)
    stage = Stage(tmp_path, chain(not_before_s=40_000))
    stage.run(300)
    station = max(station.name for station in stage.world.fleet.stations)
    denied, pages = denial(stage, None, station, 2 * HOUR_S, 2 * HOUR_S), [schedules(stage)]
    assert station not in pages[0].nodes

    def read_on(since: str | None) -> None:
        while pages[-1].next:
            pages.append(schedules(stage, since=since, after=pages[-1].next))

    if not is_triggered:
        read_on(None)
    assert answer(stage, service(stage).deny(denied)).code == 201
    read_on(None)
    assert answer(stage, service(stage).deny(denied, is_withdrawn=True)).code == 200
    cursor = pages[-1].cursor
    pages.append(schedules(stage, since=cursor))
    read_on(cursor)
    followed = [page.nodes[station] for page in pages if station in page.nodes][-1]
    fresh = schedules(stage, station).nodes[station]
    assert followed == fresh


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_station_that_comes_back_empty_while_cut_off_takes_no_denied_pass(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    stage.run(300)
    station = stage.world.fleet.stations[-1].name
    assert answer(stage, service(stage).deny(denial(stage, None, station, 2000, 7000))).code == 201
    denied = next(one for one in stage.world.contacts.of(station, 2000, 8000) if one.start_s > 2000)
    stage.run(300)
    stage.isolate(station, for_s=9000)
    stage.strike("dropout" if is_triggered else "reboot", station, for_s=300)
    run_to(stage, (denied.start_s + denied.end_s) / 2)
    assert not stage.world.machines[station].core.links.up


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_station_that_restarts_while_no_leader_reaches_it_points_for_its_booked_pass(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage, transfer = booking(tmp_path)
    booked = transfer.booked_pass
    run_to(stage, booked.start_s - 300)
    stage.isolate(booked.station, for_s=HOUR_S)
    if is_triggered:
        stage.strike("reboot", booked.station, for_s=1)
    run_to(stage, booked.end_s)
    assert booked.station in pointed(stage, booked)


def test_a_station_that_hears_late_takes_up_the_pass_that_it_had_dropped(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=5000))
    station = stage.world.fleet.stations[-1].name
    passes = stage.world.contacts.of(station, 1000, 9000)
    its = next(one for one in passes if one.start_s > 1000 and one.end_s > one.start_s + 500)
    run_to(stage, its.start_s - 300)
    stage.isolate(station, for_s=400)
    stage.strike("dropout", station, for_s=100)
    run_to(stage, its.start_s + 90)
    assert not stage.world.machines[station].core.links.up
    run_to(stage, its.start_s + 400)
    assert its.peer in stage.world.machines[station].core.links.up
    stage.keeps_every_promise()
    assert (its.peer, station, its.start_s) in contacts_in(tmp_path)
