"""Nodes that join, leave or get other hardware while jobs run."""

import csv
from pathlib import Path

import msgspec
import pytest

from overfly.audit.check import check
from overfly.audit.context import Audit
from overfly.audit.events import Failure, Fault
from overfly.audit.record import read_record
from overfly.audit.service import was_given_up
from overfly.audit.variation import check_variation
from overfly.audit.verdict import Rule
from overfly.ground.network import messages as msg
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry, TrailQuery
from overfly.model.fleets.almanac import FleetVersion, OrbitsChanged
from overfly.workloads.changes import read_changes
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain, early_and_late_capture
from tests.simulation.test_new_orbits import AT_S, CROWD, last_camera, planned, touched
from tests.simulation.test_outages import answer, service
from tests.swarm.seeds import plain_clients

LIMA = {"name": "lima", "lat": -12, "lon": -77, "antennas": 2}
STREAM = [chain(f"j{i}", lon=-170 + 29 * i % 340) for i in range(30)]


def contacts_of(folder: Path, node: str) -> list[dict[str, str]]:
    rows = csv.DictReader((folder / "record" / "contacts.csv").read_text().splitlines())
    return [row for row in rows if node in (row["a"], row["b"])]


def retired_s(stage: Stage) -> float:
    return stage.all("fleet_changed")[-1]["from_s"]


def test_nodes_that_join_are_put_to_work_and_no_job_is_touched(tmp_path: Path) -> None:
    shift = Shift(AT_S, 1000, {}, {str(i): 700 for i in range(4)}, station=LIMA)
    stage = Stage(tmp_path, *STREAM, shape="dense", gap_s=400, shifts=[shift])
    figures = stage.keeps_every_promise().figures
    assert figures["delivered"] == figures["admitted"] > len(STREAM) / 2
    assert stage.all("failure") == stage.all("replanned") == []
    assert {event["node"] for event in stage.all("captured")} & {"24", "25", "26", "27"}
    assert stage.all("stored", node="lima")


def test_a_satellite_is_drained_by_its_time_and_only_its_jobs_are_planned_again(tmp_path: Path) -> None:
    jobs = [*CROWD, chain("later", not_before_s=20_000)]
    camera = planned(tmp_path, *jobs)[1]["later"].tasks[0].node
    stage = Stage(tmp_path, *jobs, shape="crowded", shifts=[Shift(AT_S, 9000, {}, leaving=[camera])])
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"], retired_s(stage)) == (len(jobs), 0, 9000)
    assert {event["job"] for event in stage.all("replanned")} == {"later"}
    assert max(float(row["end_s"]) for row in contacts_of(tmp_path, camera)) <= 9000


def test_a_removal_is_put_off_until_the_satellite_is_empty_and_outlasts_a_leader(tmp_path: Path) -> None:
    _, plans = planned(tmp_path, *CROWD)
    key, camera = last_camera(plans)
    at_s = plans[key].tasks[0].end_s + 1
    stage = Stage(tmp_path, *CROWD, shape="crowded", shifts=[Shift(at_s, at_s, {}, leaving=[camera])])
    stage.until("fleet_changed")
    stage.strike("dropout", stage.leader(), for_s=600)
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    assert retired_s(stage) > stage.all("released", node=camera)[-1]["t"] > at_s


def test_a_removal_waits_for_a_job_that_is_about_to_finish(tmp_path: Path) -> None:
    _, camera = last_camera(planned(tmp_path, *CROWD)[1])
    stage = Stage(tmp_path, *CROWD, shape="crowded", shifts=[Shift(AT_S, AT_S, {}, leaving=[camera])])
    stage.keeps_every_promise()
    assert stage.all("replanned") == [] and retired_s(stage) > stage.all("captured", node=camera)[-1]["t"]


def test_a_satellite_that_is_lost_for_good_can_be_retired(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", shifts=[Shift(AT_S, 1000, {}, leaving=["7"])])
    stage.strike("dropout", "7")
    stage.run(8 * 3600)
    assert stage.ground_control.state.fleet.retired == {}
    nothing = FleetVersion.of(0, 0, 0, ())
    codes = [answer(stage, service(stage).change_orbits(nothing, give_up=(node,))).code for node in "87"]
    assert codes == [422, 200]
    stage.strike("reboot", stage.leader(), for_s=600)
    stage.keeps_every_promise()
    assert stage.ground_control.state.fleet.retired.keys() == {"7"}
    assert stage.ground_control.state.down() == {}


def test_the_trail_says_once_who_gave_a_satellite_up(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", shifts=[Shift(AT_S, 1000, {}, leaving=["7"])])
    stage.strike("dropout", "7")
    stage.run(2000)
    for by, is_dry_run in (("ann", True), ("bob", False), ("cy", False)):
        nothing = FleetVersion.of(0, 0, 0, (), by)
        answer(stage, service(stage).change_orbits(nothing, is_dry_run=is_dry_run, give_up=("7",)))
    entries = (codec.decode(one.value, AnyEntry) for one in stage.world.cluster.changed("trail/settings/", 0))
    assert [(one.by, one.subject, one.detail) for one in entries][1:] == [("bob", "version 2", "given up: 7")]


def test_a_silent_satellite_does_not_retire_with_the_only_copy(tmp_path: Path) -> None:
    job = early_and_late_capture("01:00") | {"deadline_s": 20 * 3600}
    job["steps"][1]["window"] = ["2027-01-04T10:00:00Z", "2027-01-04T16:00:00Z"]
    rehearsal = Stage(tmp_path / "rehearsal", job, shape="dense", shifts=[Shift(9000, 9000, {})])
    struck_s = rehearsal.until("saved", step="cap")["t"] + 3600
    rehearsal.run(3600)
    silent, other = sorted(rehearsal.holders("a", "cap"))
    stage = Stage(
        tmp_path, job, shape="dense", shifts=[Shift(struck_s + 60, struck_s + 60, {}, leaving=[silent])]
    )
    stage.run(struck_s)
    assert stage.holders("a", "cap") == {silent, other}
    stage.strike("blackout", silent, for_s=7 * 3600)
    stage.strike("dropout", other, for_s=600)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert retired_s(stage) > struck_s + 7 * 3600


def test_a_station_that_has_retired_is_rejected_and_not_missed(tmp_path: Path) -> None:
    shifts = [Shift(100, 100, {}, station=LIMA), Shift(6000, 9000, {}, leaving=["lima"])]
    stage = Stage(tmp_path, *STREAM, shape="dense", gap_s=400, shifts=shifts)
    stage.run(20_000)
    site, lima = (stage.world.machines[name].core for name in (stage.leader(), "lima"))
    assert site.read("lima", msg.encode(lima.heartbeat())) is None
    assert [event["why"] for event in stage.all("rejected")][-1] == "it is not in the fleet"
    stage.keeps_every_promise()


def test_a_satellite_that_has_joined_outlasts_the_loss_of_its_disk(tmp_path: Path) -> None:
    shifts = [Shift(100, 100, {}, {"0": 700}), Shift(3000, 5000, {"24": 720})]
    stage = Stage(tmp_path, chain(), shape="dense", shifts=shifts)
    stage.run(6000)
    stage.strike("dropout", "24", for_s=600)
    stage.keeps_every_promise()
    assert stage.all("fleet_heard", node="24", version=3)[-1]["heard_s"] > 6600


@pytest.mark.parametrize(
    ("keys", "takes_something"),
    [
        ({"storage_mb": 20_000}, False),
        ({"storage_mb": 90_000, "capture_s": 5, "speedup": 3, "max_off_nadir_deg": 70}, False),
        ({"capture_s": 40}, True),
        ({"speedup": 0.5}, True),
        ({"max_off_nadir_deg": 25}, True),
        ({"terminals": 1}, True),
        ({"slew_deg_per_s": 0.5, "settle_s": 20}, True),
    ],
)
def test_all_satellites_get_other_hardware(
    tmp_path: Path, keys: dict[str, float], takes_something: bool
) -> None:
    shift = Shift(3000, 3300, {}, variant={"satellites": ["*"], **keys})
    stage = Stage(tmp_path, *STREAM, shape="dense", gap_s=200, shifts=[shift])
    figures = stage.keeps_every_promise().figures
    assert figures["delivered"] == figures["admitted"] > len(STREAM) / 2
    assert bool(touched(stage)) == takes_something


def test_a_dry_run_names_the_nodes_and_the_jobs(tmp_path: Path) -> None:
    jobs = [*CROWD, chain("later", not_before_s=20_000)]
    camera = planned(tmp_path, *jobs)[1]["later"].tasks[0].node
    stage = Stage(
        tmp_path, *jobs, shape="crowded", shifts=[Shift(9000, 9000, {}, {"0": 700}, [camera], LIMA)]
    )
    stage.run(AT_S)
    (change,) = read_changes(tmp_path / "changes.jsonl", stage.world.fleet)
    draft = msgspec.structs.replace(change.draft, from_s=AT_S)
    said = answer(stage, service(stage).change_orbits(draft, is_dry_run=True))
    foreseen = msgspec.json.decode(said.body, type=OrbitsChanged)
    assert (foreseen.joining, foreseen.leaving) == (("48", "lima"), (camera,))
    assert foreseen.jobs == ("later",)
    assert stage.all("fleet_changed") == []


def test_the_check_finds_a_contact_out_of_service(tmp_path: Path) -> None:
    stage = Stage(
        tmp_path, chain(not_before_s=5000), shape="dense", shifts=[Shift(100, 3000, {}, {"0": 700}, ["7"])]
    )
    stage.keeps_every_promise()
    with (tmp_path / "record" / "contacts.csv").open("a") as file:
        file.write("7,8,2900,3100,1,0,\n0,24,2900,3100,1,0,100\n")
    found = [v.message for v in check(tmp_path / "record").violations if v.rule == Rule.CONTACT]
    assert sum("is not in the fleet at that time" in message for message in found) == 2


@pytest.mark.parametrize("shape", ["crowded", "dense"])
def test_the_new_term_sets_back_no_job_that_comes_or_lands_meanwhile(tmp_path: Path, shape: str) -> None:
    jobs = [chain(f"j{i}", lon=-170 + 29 * i % 340, size_mb=100, deadline_s=1500) for i in range(150)]
    shifts = [Shift(at_s, at_s, {}, {"0": at_s}) for at_s in (900, 1200, 1500)]
    stage = Stage(tmp_path, *jobs, shape=shape, gap_s=10, shifts=shifts)
    with plain_clients():
        stage.keeps_every_promise()
    assert len(stage.all("elected")) == 1 + len(shifts)


def test_each_version_is_in_the_trail_and_old_ones_leave_the_records(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.contacts.plan.PUBLISHED_S", 3600)
    monkeypatch.setattr("overfly.model.fleets.almanac._KEPT_S", 11 * 3600)
    shifts = [Shift(hour * 3600, hour * 3600, {"3": hour / 10}) for hour in (1, 2, 3, 15)]
    stage = Stage(tmp_path, chain(), shape="sparse", shifts=shifts)
    stage.run(16 * 3600)
    stage.strike("dropout", "3", for_s=600)
    stage.keeps_every_promise()
    trail = answer(stage, service(stage).trail(TrailQuery(("fleet_changed",))))
    assert [entry.subject for entry in trail.entries] == [f"version {number}" for number in (5, 4, 3, 2)]
    assert [one.version for one in answer(stage, service(stage).fleet_versions()).versions] == [4, 5]
    assert {machine.core.almanac.numbers for machine in stage.world.machines.values()} == {(1, 4, 5)}


def test_more_antennas_take_no_line_between_stations_from_a_job(tmp_path: Path) -> None:
    shifts = [Shift(AT_S, AT_S, {}, station={"name": name, "antennas": 4}) for name in ("svalbard", "oregon")]
    stage = Stage(tmp_path, *CROWD, shape="ground-crowded", shifts=shifts)
    stage.keeps_every_promise()
    assert touched(stage) == set()


def test_the_check_lets_no_fault_excuse_an_undrained_node(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", shifts=[Shift(5000, 6000, {}, leaving=["7"])])
    stage.keeps_every_promise()
    record, decided_s = read_record(tmp_path / "record"), stage.all("fleet_changed")[-1]["t"]
    for since_s in (decided_s - 300, decided_s - 4000):
        record.faults = [Fault(t=since_s, node="7", kind="blackout", at=since_s, phase="begin")]
        assert not was_given_up(Audit(record), "7")


def test_the_check_calls_no_step_slow_that_was_booked_for_a_slower_processor(tmp_path: Path) -> None:
    shift = Shift(3000, 3300, {}, variant={"satellites": ["*"], "speedup": 0.5})
    stage = Stage(tmp_path, chain("before"), chain("after"), shape="dense", gap_s=5000, shifts=[shift])
    stage.keeps_every_promise()
    record = read_record(tmp_path / "record")
    for key in ("before", "after"):
        step = stage.all("computed", job=key)[0]["step"]
        record.failures = [Failure(t=9000, node="0", kind="slow_step", about=("0",), job=key, step=step)]
        check_variation(audit := Audit(record))
        assert bool(audit.verdict.violations) == (key == "after")
