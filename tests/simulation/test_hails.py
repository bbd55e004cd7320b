"""A station hails a satellite that knows none of its passes any more."""

import csv
import math
from pathlib import Path

import pytest

from overfly.model.fleets.contact import Contact
from overfly.orbits.ephemeris import Orbit
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_booked_passes import run_to
from tests.simulation.test_joining_and_leaving import LIMA
from tests.simulation.test_outages import answer, service, take_out
from tests.simulation.test_passes import _without_crosslinks  # noqa: F401
from tests.simulation.test_schedules import denial
from tests.simulation.test_signatures import control_bundles  # noqa: F401
from tests.swarm.fleets import ALL_SHAPES

HOUR_S = 3600
HALF_ORBIT_S = 3550
MOVED_S = 600


def moved_unheard(folder: Path, ahead_s: float = HALF_ORBIT_S) -> Stage:
    """Move satellite 7 far along its orbit, while it is paused for the pass in which it could have heard of that."""
    move = Shift(300, MOVED_S, {"7": ahead_s})
    stage = Stage(folder, chain(), shape="no-crosslinks", shifts=[move])
    stage.run(200)
    stage.strike("pause", "7", for_s=MOVED_S)
    run_to(stage, MOVED_S + 300)
    assert not stage.all("fleet_heard", node="7")
    return stage


def next_pass(stage: Stage, from_s: float = 0) -> Contact:
    from_s = max(from_s, stage.now_s)
    return next(c for c in stage.world.contacts.of("7", from_s, from_s + 24 * HOUR_S) if c.start_s >= from_s)


def assert_hears_in(stage: Stage, its: Contact) -> None:
    """The satellite hears in this pass, and its confirmation is back by the end of it."""
    run_to(stage, its.end_s)
    assert [its.start_s < heard["t"] for heard in stage.all("fleet_heard", node="7")] == [True]
    assert "7" not in stage.ground_control.state.behind


def recorded_hails(folder: Path) -> list[tuple[str, float]]:
    with (folder / "record" / "contacts.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if (row["a"], row["hail"]) == ("7", "1")]
    assert all(float(row["control_mb"]) > 0 and row["added_s"] for row in rows)
    return [(row["b"], float(row["start_s"])) for row in rows]


@pytest.mark.parametrize("is_triggered", [True, False])
def test_an_erased_satellite_that_is_far_from_its_first_orbit_is_reached_again(
    tmp_path: Path, is_triggered: bool
) -> None:
    move = Shift(300, 4 * HOUR_S, {"7": HALF_ORBIT_S if is_triggered else 1})
    stage = Stage(tmp_path, chain(), shape="no-crosslinks", shifts=[move])
    stage.run(5 * HOUR_S)
    assert len(stage.all("fleet_heard", node="7")) == 1
    stage.strike("dropout", "7", for_s=60)
    stage.run(24 * HOUR_S)
    assert len(stage.all("fleet_heard", node="7")) > 1
    stage.keeps_every_promise()
    assert len(recorded_hails(tmp_path)) == is_triggered


@pytest.mark.usefixtures("control_bundles")
@pytest.mark.parametrize("trouble", ["", "reboot", "dropout", "leader"])
def test_a_satellite_that_has_missed_word_of_a_move_hears_in_its_next_pass(
    tmp_path: Path, trouble: str
) -> None:
    its = next_pass(stage := moved_unheard(tmp_path))
    run_to(stage, its.start_s - 900)
    if trouble == "leader":
        stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
    elif trouble:
        stage.strike(trouble, "7", for_s=60)
    assert_hears_in(stage, its)
    run_to(stage, next_pass(stage).end_s)
    stage.keeps_every_promise()
    assert recorded_hails(tmp_path) == [(its.peer, its.start_s)]


@pytest.fixture
def _over_the_equator(monkeypatch: pytest.MonkeyPatch) -> None:
    """Of the first stations, these satellites see only Singapore."""
    shape = ALL_SHAPES["no-crosslinks"]._replace(planes=1, stations=5, inclination_deg=0.1)
    monkeypatch.setitem(ALL_SHAPES, "equatorial", shape)


@pytest.mark.usefixtures("_over_the_equator", "control_bundles")
def test_an_erased_satellite_answers_a_station_that_has_joined(tmp_path: Path) -> None:
    shifts = [Shift(100, 100, {}, station=LIMA), Shift(200, 4 * HOUR_S, {}, leaving=["singapore"])]
    stage = Stage(tmp_path, chain(lat=0), shape="equatorial", shifts=shifts)
    run_to(stage, 5 * HOUR_S)
    assert stage.world.machines["7"].core.fleet.is_station("lima")
    stage.strike("dropout", "7", for_s=60)
    its = next(c for c in stage.world.contacts.of("7", stage.now_s, 24 * HOUR_S) if c.peer == "lima")
    run_to(stage, its.end_s)
    assert [e["version"] for e in stage.all("fleet_heard", node="7") if e["t"] > its.start_s] == [2, 3]
    assert "7" not in stage.ground_control.state.behind
    stage.keeps_every_promise()
    assert recorded_hails(tmp_path)[-1] == ("lima", its.start_s)


@pytest.mark.usefixtures("_over_the_equator", "control_bundles")
def test_a_satellite_hears_from_the_station_that_has_replaced_its_only_one(tmp_path: Path) -> None:
    swap = Shift(100, 200, {}, leaving=["singapore"], station=LIMA)
    stage = Stage(tmp_path, chain(lat=0), shape="equatorial", shifts=[swap])
    run_to(stage, 300)
    assert not stage.all("fleet_heard", node="7")
    assert_hears_in(stage, its := next_pass(stage))
    run_to(stage, next_pass(stage).end_s)
    stage.keeps_every_promise()
    assert recorded_hails(tmp_path) == [("lima", its.start_s)]


def test_no_job_is_planned_on_the_rest_of_a_hail(tmp_path: Path) -> None:
    its = next_pass(stage := moved_unheard(tmp_path, 2700))  # No other satellite is near it there.
    run_to(stage, its.start_s + 30)
    assert stage.all("hailed", peer="7") and "7" not in stage.ground_control.state.behind
    plan = stage.world.contacts
    x, y, z = Orbit(plan.fleet, plan.almanac.elements_at(plan.fleet.satellites[7], stage.now_s)).position_km(
        its.start_s + 100
    )
    quick = job("quick", ("cap", "capture"), size_mb=40, deadline_s=12 * HOUR_S)
    quick["steps"][0] |= {
        "lat": math.degrees(math.atan2(z, math.hypot(x, y))),
        "lon": math.degrees(math.atan2(y, x)),
    }
    assert stage.ask(stage.leader(), "submit", "quick", quick).code == 201
    stage.until("delivered", job="quick")
    assert not stage.all("replanned", job="quick")


def test_no_station_hails_in_a_denied_pass(tmp_path: Path) -> None:
    until_s = next_pass(stage := moved_unheard(tmp_path)).end_s
    for station in stage.world.fleet.stations:
        denied = denial(stage, "7", station.name, stage.now_s, until_s - stage.now_s)
        assert answer(stage, service(stage).deny(denied)).code == 201
    assert_hears_in(stage, its := next_pass(stage, until_s))
    stage.keeps_every_promise()
    assert recorded_hails(tmp_path) == [(its.peer, its.start_s)]


@pytest.mark.parametrize("is_announced", [True, False])
def test_a_satellite_that_moves_in_a_long_outage_hears_in_its_first_pass_after_it(
    tmp_path: Path, is_announced: bool
) -> None:
    stage = moved_unheard(tmp_path)
    its = next_pass(stage, next_pass(stage, 25 * HOUR_S).end_s)
    for_s = its.start_s - 20 - stage.now_s
    if is_announced:
        take_out(stage, "7", stage.now_s + 60, for_s - 60)
    stage.strike("blackout", "7", for_s=for_s)
    assert_hears_in(stage, its)


def test_a_hail_carries_none_of_the_pieces_that_its_satellite_holds(tmp_path: Path) -> None:
    """It has the only copy of a product, which it would give to any station."""
    stage = Stage(tmp_path, chain(), shape="no-crosslinks")
    captured = stage.until("captured")
    move = Shift(
        captured["t"] + 1,
        captured["t"] + 1,
        {captured["node"].removeprefix("s-").lstrip("0") or "0": HALF_ORBIT_S},
    )
    (folder := tmp_path / "moved").mkdir()
    stage = Stage(folder, chain(), shape="no-crosslinks", shifts=[move])
    satellite = stage.until("captured")["node"]
    stage.strike("blackout", satellite, for_s=900)
    hail = stage.until("hailed", peer=satellite)
    assert stage.world.machines[satellite].core.store.jobs
    run_to(stage, hail["end_s"] + 10)
    assert not stage.all("stored", **{"from": satellite})
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"


def test_satellites_without_crosslinks_are_hailed_where_others_compete_for_the_antennas(
    tmp_path: Path,
) -> None:
    moved = dict.fromkeys(map(str, range(7, ALL_SHAPES["dense"].satellites, 10)), HALF_ORBIT_S / 2)
    policy = '[[variant]]\nsatellites = ["*7"]\nterminals = 0'
    stage = Stage(tmp_path, chain(), shape="dense", policy=policy, shifts=[Shift(300, 300, moved)])
    stage.run(12 * HOUR_S)
    assert {event["peer"] for event in stage.all("hailed")} & moved.keys()
    assert {event["node"] for event in stage.all("fleet_heard")} >= moved.keys()
    stage.keeps_every_promise()


def test_a_satellite_pays_for_a_hail_once(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(ALL_SHAPES, "lone-flight", ALL_SHAPES["flight"]._replace(terminals=0))
    stage = Stage(tmp_path, chain(), shape="lone-flight", shifts=[Shift(300, 300, {"7": HALF_ORBIT_S})])
    stage.run(200)
    stage.strike("blackout", "7", for_s=900)
    hail = stage.until("hailed", peer="7")

    def booked_s() -> float:
        loads = stage.world.machines["7"].gauge.read().loads
        return sum(end_s - start_s for start_s, end_s, *_ in loads if start_s == hail["start_s"])

    assert booked_s() == hail["end_s"] - hail["start_s"]
    stage.run(20)
    assert stage.all("fleet_heard", node="7") and booked_s() == 0  # The pass is now in its standing drain.
    stage.keeps_every_promise()
