"""Each contact and capture is held to the world of its time, and a new orbit excuses only the jobs that it touches."""

import json
from datetime import timedelta
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from overfly.audit import geometry
from overfly.audit.verdict import Rule
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.fleet_file import load_fleet
from tests.audit.records import CAMERA, SPARE, WORKER, Draft, Line
from tests.audit.test_feasibility import blame, make_late


def change(draft: Draft, at_s: float, from_s: float, ahead_s: float, *, has_file: bool = True) -> None:
    (folder := draft.folder / "fleets" / "2").mkdir(parents=True)
    (folder / "fleet.toml").write_text(f"orbits_ahead_s = {ahead_s}\n{draft.fleet}")
    if has_file:
        line = {"at": at_s, "from": from_s, "fleet": "fleets/2/fleet.toml"}
        (draft.folder / "changes.jsonl").write_text(json.dumps(line))
    draft.log(at_s + 1, "alpha", "fleet_changed", version=2, from_s=from_s)


def test_what_was_over_before_the_change_stays_legal(draft: Draft) -> None:
    change(draft, 20, 501, 600)
    draft.passes()


@pytest.mark.parametrize("has_file", [True, False])
def test_a_pass_by_the_old_orbit(draft: Draft, has_file: bool) -> None:
    change(draft, 20, 400, 600, has_file=has_file)
    draft.breaks(Rule.CONTACT, "(300.0 to 500.0 s) sinks to")


def test_a_capture_by_the_old_orbit(draft: Draft) -> None:
    change(draft, 20, 150, 100)
    draft.breaks(Rule.CAPTURE, "off nadir", also=(Rule.CONTACT,))


def test_ground_control_cannot_put_the_change_off(draft: Draft) -> None:
    change(draft, 20, 400, 600)
    draft.event("fleet_changed")["from_s"] = 501
    draft.breaks(Rule.EVENTS, "but it was handed in at 20 s, from 400 s", also=(Rule.CONTACT,))


def test_ground_control_cannot_know_of_it_early(draft: Draft) -> None:
    change(draft, 300, 501, 1)
    draft.event("fleet_changed")["t"] = 200
    draft.breaks(Rule.EVENTS, "but it was handed in at 300 s")


def test_ground_control_cannot_ignore_it(draft: Draft) -> None:
    change(draft, 20, 501, 1)
    draft.drop("fleet_changed")
    draft.call(9000, "status", 200, status="delivered")
    draft.breaks(Rule.EVENTS, "never committed")


@pytest.mark.parametrize(
    ("blamed", "noticed_s", "objection"),
    [
        (CAMERA, 60, None),
        (SPARE, 60, "names no satellite that the job had booked"),
        ("alpha", 60, "names no satellite that the job had booked"),
        (CAMERA, 40, "names no satellite that the job had booked"),
        (CAMERA, 324, "was logged only once the job was late"),
    ],
)
def test_a_new_orbit_excuses_only_if_real_booked_and_in_time(
    draft: Draft, blamed: str, noticed_s: float, objection: str | None
) -> None:
    make_late(draft)
    change(draft, 50, 50, 2)
    blame(draft, noticed_s, blamed, "orbit_changed")
    if objection:
        draft.breaks(Rule.LATE, objection)
    else:
        assert draft.passes().figures["late"] == 1


def test_an_orbit_that_begins_after_the_plan_sets_nothing_back(draft: Draft) -> None:
    change(draft, 50, 5000, 100)
    draft.event("booked")["spans"] = {node: [10, 330] for node in draft.event("booked")["nodes"]}
    blame(draft, 60, CAMERA, "orbit_changed")
    draft.breaks(Rule.SET_BACK, "orbit_changed about e-001")


def test_a_new_orbit_takes_nothing_from_a_plan_that_had_been_replaced(draft: Draft) -> None:
    make_late(draft)
    change(draft, 50, 50, 2)
    blame(draft, 60, CAMERA, "orbit_changed")
    draft.passes()
    draft.log(20, "alpha", "booked", job="j", nodes=[WORKER, "alpha"])
    draft.breaks(Rule.LATE, "names no satellite that the job had booked")


def capture_at(start_s: float) -> Line:
    return {"nodes": [CAMERA], "step": "cap", "start_s": start_s, "end_s": start_s + 15}


@pytest.mark.parametrize(
    ("ahead_s", "lost", "is_cause"),
    [
        (20, capture_at(195), True),
        (20, capture_at(145), False),  # It is still in view.
        (20, capture_at(300), False),  # It never was.
        (0.001, capture_at(195), False),
        (20, {"nodes": [CAMERA, "alpha"], "start_s": 100, "end_s": 290}, True),
        (20, {"nodes": [CAMERA, "beta"], "start_s": 100, "end_s": 290}, False),  # The plan has no such node.
        (20, {"nodes": [CAMERA, "alpha"], "start_s": 100, "end_s": 200}, False),
        (20, {"nodes": [CAMERA, WORKER], "start_s": 50, "end_s": 500, "needed_s": 210, "mbps": 200}, False),
        (0.001, None, False),
    ],
)
def test_a_new_orbit_excuses_only_if_it_took_something_away(
    draft: Draft, ahead_s: float, lost: Line | None, is_cause: bool
) -> None:
    make_late(draft)
    change(draft, 50, 50, ahead_s)
    blame(draft, 60, CAMERA, "orbit_changed")
    draft.event("failure")["lost"] = [lost] if lost else []
    if is_cause:
        draft.passes()
    else:
        draft.breaks(Rule.LATE, "no new orbit that took away anything")


_CROSSLINK = {"nodes": [CAMERA, WORKER], "start_s": 210, "end_s": 300}
_MASK = {"nodes": [CAMERA], "step": "mask", "start_s": 210, "end_s": 235}


@pytest.mark.parametrize(
    ("hardware", "lost", "is_cause"),
    [
        ("capture_s = 30", capture_at(195), True),
        ("capture_s = 30", capture_at(145), False),  # That was before the change.
        ("capture_s = 30", _CROSSLINK, False),
        ("capture_s = 30", _MASK, False),
        ("capture_s = 30", None, False),  # The job's only capture had been taken.
        ("max_off_nadir_deg = 25", capture_at(195), True),
        ("max_off_nadir_deg = 25", capture_at(162), False),  # It is still in view.
        ("speedup = 0.5", _MASK, True),
        ("speedup = 0.5", None, True),
        ("speedup = 0.5", capture_at(195), False),
        ("terminals = 1", _CROSSLINK, True),
        ("terminals = 1", _CROSSLINK | {"start_s": 50, "end_s": 500}, False),  # It took place.
        ("terminals = 1", _CROSSLINK | {"nodes": [CAMERA, "alpha"]}, False),
        ("terminals = 1", _CROSSLINK | {"nodes": [CAMERA, SPARE]}, False),  # The plan has no such node.
    ],
)
def test_less_hardware_excuses_only_a_job_that_needed_it(
    draft: Draft, hardware: str, lost: Line | None, is_cause: bool
) -> None:
    make_late(draft)
    change(draft, 50, 162, 0)
    with (draft.folder / "fleets" / "2" / "fleet.toml").open("a") as file:
        file.write(f'[[variant]]\nsatellites = ["{CAMERA}"]\n{hardware}\n')
    blame(draft, 170, CAMERA, "orbit_changed")
    draft.event("failure")["lost"] = [lost] if lost else []
    if is_cause:
        draft.passes()
    else:
        draft.breaks(Rule.LATE, "no lost hardware that the job had booked")


@pytest.mark.parametrize(("given_back_s", "is_cause"), [(175, True), (60, False)])
@pytest.mark.parametrize(
    ("hardware", "lost"),
    [
        ("capture_s = 30", capture_at(195)),
        ("max_off_nadir_deg = 25", capture_at(195)),
        ("speedup = 0.5", _MASK),
        ("antennas", {"nodes": [WORKER, "alpha"], "start_s": 300, "end_s": 500}),  # It takes place.
    ],
)
def test_hardware_that_is_given_back_was_lost_to_a_job_that_was_named_before(
    draft: Draft, hardware: str, lost: Line, given_back_s: float, is_cause: bool
) -> None:
    make_late(draft)
    draft.fleet = draft.fleet.replace("antennas = 1", "antennas = 2")
    change(draft, 50, 180, 0)
    (second := draft.folder / "fleets/3").mkdir()
    (second / "fleet.toml").write_text(text := (first := draft.folder / "fleets/2/fleet.toml").read_text())
    if hardware == "antennas":
        first.write_text(text.replace("antennas = 2", "antennas = 1"))
    else:
        first.write_text(f'{text}[[variant]]\nsatellites = ["{CAMERA}"]\n{hardware}\n')
    with (draft.folder / "changes.jsonl").open("a") as file:
        file.write("\n" + json.dumps({"at": given_back_s, "from": 180, "fleet": "fleets/3/fleet.toml"}))
    draft.log(given_back_s + 1, "alpha", "fleet_changed", version=3, from_s=180)
    blame(draft, 170, lost["nodes"][-1], "orbit_changed")
    draft.event("failure")["lost"] = [lost]
    if is_cause:
        draft.passes()
    else:
        draft.breaks(Rule.LATE, "no lost hardware that the job had booked")


def test_versions_of_other_satellites_add_no_work_to_judging_a_loss(draft: Draft) -> None:
    make_late(draft)
    draft.write()
    orbits = {one.name: one for one in load_fleet(draft.folder / "fleet.toml").satellites}
    for number, name in enumerate([SPARE] * 50 + [CAMERA], 2):
        moved = replace(orbits[name], epoch=orbits[name].epoch - timedelta(seconds=number / 1000))
        draft.log(
            51, "alpha", "fleet_changed", **FleetVersion.of(number, 50, 50, [moved]).for_log().line()[1]
        )
    blame(draft, 60, CAMERA, "orbit_changed")
    draft.event("failure")["lost"] = [capture_at(300)]
    with (
        patch.object(geometry, "Satrec", wraps=geometry.Satrec) as set_up,
        patch.object(
            geometry.Orbits, "positions", autospec=True, side_effect=geometry.Orbits.positions
        ) as flown,
    ):
        draft.breaks(Rule.LATE, "no new orbit that took away anything")
    assert set_up.call_count == len(orbits) + 51
    assert flown.call_count < 50
