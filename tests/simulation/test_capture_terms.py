"""A capture keeps to its daylight, time window and steepest view, and a job can wait for them before it starts."""

import json
from datetime import timedelta
from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from overfly.model.jobs.job import Answer
from overfly.simulation.run import simulate
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, run_limit_s, write_workload
from tests.simulation.stage import SUBMITTED_S, Stage, chain, slow_join
from tests.swarm.fleets import fleet_of
from tests.swarm.jobs import Json

HOUR_S = 3600
FLEET = fleet_of("five-sites")
NIGHT_LON, DUSK_LON = 30, -95
"""At the fleet's epoch it is 02:00 at the first longitude, and at the second the Sun will be too low in ten minutes."""


def asking(job: Json, **terms: object) -> Json:
    return job | {"steps": [step | terms if step["op"] == "capture" else step for step in job["steps"]]}


def window(from_h: float, until_h: float) -> list[str]:
    return [(FLEET.epoch + timedelta(hours=hours)).isoformat() for hours in (from_h, until_h)]


def rules_broken_if_it_had_asked(stage: Stage, folder: Path, job: Json) -> set[Rule]:
    stage.keeps_every_promise()
    write_workload(folder / "record/workload.jsonl", [Submission(SUBMITTED_S, job)])
    return {violation.rule for violation in check(folder / "record").violations}


@pytest.mark.parametrize(("lon", "dawn_h"), [(NIGHT_LON, 4.3), (DUSK_LON, 12.7)])
def test_a_job_that_waits_for_daylight_has_its_whole_deadline_from_the_next_morning(
    tmp_path: Path, lon: float, dawn_h: float
) -> None:
    waits = asking(chain(lon=lon, deadline_s=7200, start="when_possible"), min_sun_elevation_deg=10)
    stage = Stage(tmp_path, waits)
    stage.busy_until_s = dawn_h * HOUR_S
    stage.keeps_every_promise()
    record = stage.record("a")
    assert (record.status, record.start_s) == ("delivered", pytest.approx(dawn_h * HOUR_S, abs=900))
    summary = json.loads((tmp_path / "record/summary.json").read_text())
    assert summary["late"] == 0 and summary["wait_p50_s"] < 7200
    assert run_limit_s([Submission(SUBMITTED_S, waits)], FLEET) == pytest.approx(record.start_s + 12 * HOUR_S)


def test_a_job_waits_until_one_deadline_spans_the_daylight_of_its_captures(tmp_path: Path) -> None:
    waits = asking(slow_join() | {"start": "when_possible"}, min_sun_elevation_deg=10, size_mb=200)
    waits["steps"][1] |= {"lat": -20, "lon": -88}  # It is dark there, and afternoon at the first capture.
    stage = Stage(tmp_path, waits)
    stage.busy_until_s = 20 * HOUR_S
    assert Rule.LATE in rules_broken_if_it_had_asked(stage, tmp_path, waits | {"deadline_s": 20 * HOUR_S})
    record = stage.record("a")
    assert (record.status, record.start_s) == ("delivered", pytest.approx(12.2 * HOUR_S, abs=900))


def test_an_outage_of_ground_control_is_not_passed_off_as_a_wait_for_daylight(tmp_path: Path) -> None:
    any_light = chain(start="when_possible", deadline_s=6 * HOUR_S)
    meets_dusk = asking(any_light | {"key": "dusk"}, min_sun_elevation_deg=10)
    stage = Stage(tmp_path, any_light, meets_dusk)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=3 * HOUR_S)
    stage.busy_until_s = 16 * HOUR_S
    assert stage.keeps_every_promise().figures["wait_p95_s"] > 3 * HOUR_S - SUBMITTED_S
    assert stage.record("dusk").start_s > 12 * HOUR_S


@pytest.mark.parametrize(("lon", "is_put_off"), [(-126, True), (NIGHT_LON, False)])
def test_an_outage_is_logged_if_it_has_put_a_start_off_until_the_next_morning(
    tmp_path: Path, lon: float, is_put_off: bool
) -> None:
    """At the first longitude, just over two hours of daylight are left at the client's first try."""
    stage = Stage(tmp_path, asking(chain(lon=lon, start="when_possible"), min_sun_elevation_deg=10))
    stage.run(SUBMITTED_S - 1)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=900)
    stage.until("booked")
    assert stage.record("a").start_s > 4 * HOUR_S
    assert len(stage.all("failure", kind="admission_held_up", jobs=["a"])) == is_put_off
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_new_leader_does_not_log_again_that_a_start_was_put_off(tmp_path: Path) -> None:
    stage = Stage(tmp_path, asking(chain(lon=-126, start="when_possible"), min_sun_elevation_deg=10))
    stage.run(SUBMITTED_S - 1)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=900)
    stage.until("booked")
    stage.run(1800)
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.run(1800)
    assert len(stage.all("failure", kind="admission_held_up", jobs=["a"])) == 1


def test_a_simulation_waits_for_a_job_whose_start_an_outage_has_put_off(tmp_path: Path) -> None:
    stage = Stage(tmp_path, asking(chain(lon=-126, start="when_possible"), min_sun_elevation_deg=10))
    outage = [Fault(SUBMITTED_S - 1, "reboot", site, for_s=900) for site in stage.world.fleet.sites]
    write_faults(tmp_path / "outage.jsonl", outage)
    inputs = (tmp_path / name for name in ("fleet.toml", "workload.jsonl", "outage.jsonl", "again"))
    assert simulate(Scenario(*inputs), 0, cores=1).delivered == 1


def test_the_check_finds_a_start_that_was_put_off_for_no_reason(tmp_path: Path) -> None:
    job = chain(lon=NIGHT_LON, start="when_possible")
    stage = Stage(tmp_path, asking(job, min_sun_elevation_deg=10))
    assert rules_broken_if_it_had_asked(stage, tmp_path, job) == {Rule.LATE}


def test_a_capture_and_the_one_that_replaces_it_keep_to_their_window(tmp_path: Path) -> None:
    job = chain(start="when_possible")
    stage = Stage(tmp_path, asking(job, window=window(1, 3)))
    stage.strike("dropout", stage.until("captured")["node"], for_s=HOUR_S)
    assert rules_broken_if_it_had_asked(stage, tmp_path, asking(job, window=window(1, 1.01))) == {
        Rule.CAPTURE
    }
    starts_s = [event["start"] for event in stage.all("captured")]
    assert len(starts_s) == 2 and HOUR_S <= min(starts_s) <= max(starts_s) <= 3 * HOUR_S


def test_a_capture_waits_for_a_view_that_is_steep_enough(tmp_path: Path) -> None:
    stage = Stage(tmp_path, asking(chain(deadline_s=6 * HOUR_S), max_off_nadir_deg=25))
    assert rules_broken_if_it_had_asked(stage, tmp_path, asking(chain(), max_off_nadir_deg=5)) >= {
        Rule.CAPTURE
    }
    assert 5 < stage.all("captured")[0]["off_nadir_deg"] <= 25


@pytest.mark.parametrize(
    ("terms", "reason"),
    [
        ({"window": window(-2, -1)}, "is over before the capture could begin, which is at 2027-"),
        ({"window": window(1, 1.001)}, "within its window"),
        ({"window": window(48, 50)}, "opens after the job's deadline"),
        ({"window": window(31 * 24, 32 * 24)}, "opens over 30 days from now"),
        ({"min_sun_elevation_deg": 10}, "when_possible"),
    ],
)
def test_a_refusal_names_the_terms_that_cannot_be_met(tmp_path: Path, terms: Json, reason: str) -> None:
    stage = Stage(tmp_path, asking(chain(lon=NIGHT_LON), **terms))
    assert reason in stage.until("refused")["reason"]


@pytest.mark.parametrize(("from_h", "reason"), [(-50, "is over before"), (31 * 24, "over 30 days")])
def test_a_job_that_would_wait_is_told_that_its_window_is_past_or_too_far_ahead(
    tmp_path: Path, from_h: float, reason: str
) -> None:
    stage = Stage(tmp_path, asking(chain(start="when_possible"), window=window(from_h, from_h + 24)))
    assert reason in stage.until("refused")["reason"]


def test_a_change_is_refused_if_it_would_look_back_to_its_own_future(tmp_path: Path) -> None:
    stage = Stage(tmp_path, asking(chain(), baseline_s=2 * HOUR_S))
    assert "a change looks back" in stage.until("refused")["reason"]
    later = asking(chain("b", deadline_s=6 * HOUR_S), baseline_s=2 * HOUR_S, window=window(2, 6))
    assert stage.ask(stage.leader(), "submit", "b", later).code == 201


@pytest.mark.parametrize("is_booked", [False, True])
def test_a_refusal_says_if_the_only_satellite_with_the_view_is_down(tmp_path: Path, is_booked: bool) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("admitted")

    def within(key: str, **terms: object) -> Answer:
        return stage.ask(stage.leader(), "submit", key, asking(chain(key, deadline_s=12 * HOUR_S), **terms))

    assert within("b", window=window(5, 8)).code == 201
    capture = next(
        task for task in stage.ground_control.sequencer.jobs.saved["b"].live.plan.tasks if task.target
    )
    glimpse = window((capture.start_s - 60) / HOUR_S, (capture.end_s + 60) / HOUR_S)
    for number in range(100 * is_booked):
        if within(f"crowd-{number}", window=glimpse, lat=-20 + 0.3 * (-1) ** number + number / 50).is_refusal:
            break
    stage.strike("reboot", capture.node, for_s=4 * HOUR_S)
    while capture.node not in stage.ground_control.state.to_avoid():
        stage.run(60)
    refusal = within("c", window=glimpse, lat=-20 - is_booked)
    assert refusal.is_refusal and refusal.may_pass and (is_booked or capture.node in refusal.reason), refusal
    refusal = within("d", window=glimpse, lon=-50, max_off_nadir_deg=5)
    assert refusal.is_refusal and not refusal.may_pass, refusal


def test_a_refusal_may_pass_if_another_job_holds_the_one_overflight_after_a_long_wait(tmp_path: Path) -> None:
    def submit(key: str, deadline_s: float, lon: float) -> Answer:
        job = asking(chain(key, size_mb=100, deadline_s=deadline_s), lon=lon, max_off_nadir_deg=6)
        return stage.ask(stage.leader(), "submit", key, job)

    stage = Stage(tmp_path, chain())
    stage.until("admitted")
    first = submit("first", 12 * HOUR_S, -104).record
    deadline_s = first.expected_s - first.start_s + 1500
    refusal, hopeless = submit("second", deadline_s, -103.998), submit("third", deadline_s - 4000, -103.998)
    assert refusal.is_refusal and refusal.may_pass and "fully booked" in refusal.reason, refusal
    assert hopeless.is_refusal and not hopeless.may_pass, hopeless


def test_a_refusal_says_whether_other_jobs_may_be_its_cause(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("admitted")
    places = ({"lat": 30 + n % 25 * 0.02, "lon": 50 + n // 25 * 0.02} for n in range(300))
    crowd = (asking(chain(f"j{n}", size_mb=10, deadline_s=3000), **it) for n, it in enumerate(places))
    answers = (stage.ask(stage.leader(), "submit", job["key"], job) for job in crowd)
    refusal = next(answer for answer in answers if answer.is_refusal)
    assert refusal.may_pass and refusal.retry_after_s is None and refusal.limit is None, refusal
    too_late = stage.ask(stage.leader(), "submit", "b", asking(chain("b"), window=window(-24, 0)))
    assert too_late.is_refusal and not too_late.may_pass


def test_the_check_excuses_a_job_whose_only_satellite_was_lost_long_before_its_slot(tmp_path: Path) -> None:
    one_camera = (
        '[[variant]]\nsatellites = ["*"]\ncamera = false\n[[variant]]\nsatellites = ["s-000"]\ncamera = true'
    )
    stage = Stage(tmp_path, asking(chain(deadline_s=86_400), window=window(12, 24)), policy=one_camera)
    stage.until("booked")
    capture = stage.plan("a").tasks[0]
    stage.run(3600)
    stage.strike("dropout", capture.node)
    stage.run(90_000)
    assert stage.keeps_every_promise().figures["failed"] == 1
    assert max(event["t"] for event in stage.all("failure", jobs=["a"])) < capture.start_s
