"""Schedules for other systems, their feed of changes, and passes that are denied."""

import csv
from pathlib import Path

import msgspec
import pytest

from overfly.ground.sequencer.operators import schedules as book
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.jobs.plan import hops_of
from overfly.model.operations.schedule import Activity, DeniedPass, Schedules, as_csv, date_at
from overfly.reports.from_history import explain_history
from overfly.reports.text import render
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk
from tests.simulation.test_outages import CROWD, answer, service


def schedules(stage: Stage, *nodes: str, since: str | None = None, after: str | None = None) -> Schedules:
    return msgspec.json.decode(
        answer(stage, service(stage).schedules(nodes, 5, since, after)).body, type=Schedules
    )


def last_pass(stage: Stage, key: str) -> tuple[str, str, float]:
    """Return the satellite, the station and the start of the pass that brings a job's product down."""
    hops = (
        each for transfer in stage.plan(key).transfers for each in hops_of(transfer.source, transfer.route)
    )
    return max(
        ((sender, hop.to, hop.opens_s) for sender, hop in hops if stage.world.fleet.is_station(hop.to)),
        key=lambda found: found[2],
    )


def denial(stage: Stage, satellite: str | None, station: str, from_s: float, for_s: float = 1) -> DeniedPass:
    epoch = stage.world.fleet.epoch
    return DeniedPass(station, date_at(epoch, from_s), date_at(epoch, from_s + for_s), satellite)


def contacts_in(folder: Path) -> set[tuple[str, str, float]]:
    rows = csv.DictReader((folder / "record" / "contacts.csv").read_text().splitlines())
    return {(row["a"], row["b"], float(row["start_s"])) for row in rows}


def test_the_schedules_are_what_then_happens(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(book, "_PER_PAGE", 100)
    stage = Stage(tmp_path, *(job | {"not_before_s": 900} for job in CROWD), shape="crowded")
    stage.run(600)
    pages = [schedules(stage)]
    while pages[-1].next:
        pages.append(schedules(stage, after=pages[-1].next))
    assert len(pages) > 1 and [node for page in pages for node in page.nodes] == sorted(
        stage.world.fleet.names
    )
    listed = [one for page in pages for activities in page.nodes.values() for one in activities]
    stage.keeps_every_promise()

    def start_s(one: Activity) -> float:
        return (one.start - stage.world.fleet.epoch).total_seconds()

    assert {(one.node, one.job, start_s(one)) for one in listed if one.kind == "capture"} == {
        (event["node"], event["job"], event["start"]) for event in stage.all("captured")
    }
    is_station, end_s = stage.world.fleet.is_station, stage.all("delivered")[-1]["t"]
    flown = {(a, b, at_s) for a, b, at_s in contacts_in(tmp_path) if is_station(b) and 900 < at_s < end_s}
    passes = {(one.node, one.peer, start_s(one)) for one in listed if one.peer and 900 < start_s(one) < end_s}
    assert passes == flown | {(b, a, at_s) for a, b, at_s in flown}
    assert {one.kind for one in listed} == {"capture", "pass", "booked_pass"}


def test_the_feed_has_the_nodes_that_changed_and_misses_none_with_a_new_leader(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=3000))
    stage.run(300)
    camera, first = stage.plan("a").tasks[0].node, schedules(stage)
    assert "a" in {one.job for one in first.nodes[camera]}
    assert schedules(stage, since=first.cursor).nodes == {}
    stage.ask(stage.leader(), "cancel", "a")
    changed = schedules(stage, since=first.cursor)
    assert list(changed.nodes) == [camera] and not any(one.job for one in changed.nodes[camera])
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.run(1500)
    assert camera in schedules(stage, since=first.cursor).nodes


@pytest.mark.parametrize("shape", ["five-sites", "crowded"])
@pytest.mark.parametrize("not_before_s", [2400, 40_000])
def test_a_job_that_had_a_denied_pass_is_repaired_at_once(
    tmp_path: Path, shape: str, not_before_s: float
) -> None:
    stage = Stage(tmp_path, *(job | {"not_before_s": not_before_s} for job in CROWD), shape=shape)
    stage.run(300)
    key = max((job["key"] for job in CROWD), key=lambda key: len(stage.plan(key).booked_passes()))
    satellite, station, opens_s = lost = last_pass(stage, key)
    assert [answer(stage, service(stage).deny(denial(stage, *lost))).code for _ in range(2)] == [201, 200]
    start = date_at(stage.world.fleet.epoch, opens_s)
    assert (satellite, start) not in {
        (one.peer, one.start) for one in schedules(stage, station).nodes[station]
    }
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (len(CROWD), 0)
    assert stage.all("replanned", job=key)[0]["t"] < 400 and lost not in contacts_in(tmp_path)
    setbacks = [event for event in stage.all("failure") if event["jobs"]]
    assert {(event["kind"], *event["about"]) for event in setbacks} == {("pass_denied", station)}
    assert len(setbacks) < len(CROWD) and not stage.all("failure", kind="node_down")


def test_a_denial_outlasts_its_leader_and_a_restart_of_its_station(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, shape="crowded", gap_s=900)
    stage.until("booked")
    station = last_pass(stage, "j0")[1]
    assert answer(stage, service(stage).deny(denial(stage, None, station, 3000, 9000))).code == 201
    stage.strike("reboot", *{stage.leader(), station}, for_s=300)
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    starts_s = [start_s for _, peer, start_s in contacts_in(tmp_path) if peer == station]
    assert starts_s and not any(3000 <= start_s < 12_000 for start_s in starts_s)
    assert not [event for event in stage.all("failure") if event["t"] > 3000 and event["jobs"]]


def test_a_denial_that_is_withdrawn_lets_the_pass_take_place(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=2400))
    stage.run(300)
    denied = denial(stage, *(lost := last_pass(stage, "a")))
    answer(stage, service(stage).deny(denied))
    assert answer(stage, service(stage).denials()) == [denied]
    assert [answer(stage, service(stage).deny(denied, is_withdrawn=True)).code for _ in range(2)] == [
        200,
        404,
    ]
    stage.keeps_every_promise()
    assert lost in contacts_in(tmp_path)


def test_a_key_is_no_formula_in_a_spreadsheet(tmp_path: Path) -> None:
    date = date_at(Stage(tmp_path, chain()).world.fleet.epoch, 0)
    (row,) = csv.DictReader(
        as_csv([Activity("a", "capture", date, date, None, '=1,"x"', "cap", -5.0)]).splitlines()
    )
    assert (row["job"], row["lat"], row["start"]) == ('\'=1,"x"', "-5.0", "2027-01-04T00:00:00Z")


def test_no_schedule_has_a_pass_of_a_satellite_after_it_retires(tmp_path: Path) -> None:
    shifts = [Shift(300, 7000, {}, leaving=["7"])]
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="dense", shifts=shifts)
    stage.run(8000)
    assert stage.ground_control.state.fleet.retired == {"7": 7000}
    nodes = schedules(stage, "7", *(station.name for station in stage.world.fleet.stations)).nodes
    peers = {one.peer for activities in nodes.values() for one in activities}
    assert nodes["7"] == [] and "7" not in peers and "8" in peers


def test_the_audit_trail_tells_a_denial_from_an_outage(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    denied = denial(stage, None, stage.leader(), 9000)
    for is_withdrawn in (False, False, True):
        answer(stage, service(stage).deny(denied, is_withdrawn=is_withdrawn))
    entries = answer(stage, service(stage).trail(TrailQuery(subject=denied.station))).entries
    assert [entry.action for entry in entries] == ["denial_withdrawn", "passes_denied"]
    (logged,) = stage.all("passes_denied")
    assert stage.all("denial_withdrawn", **{key: logged[key] for key in ("station", "from_s", "until_s")})


def test_a_job_that_is_still_on_time_is_told_that_its_pass_was_denied(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=2400))
    stage.run(300)
    answer(stage, service(stage).deny(denial(stage, *last_pass(stage, "a"))))
    stage.run(300)
    explanation = explain_history(at_desk(stage, stage.leader(), "history", "a"))
    assert not explanation.late and "pass_denied" in render(explanation)
