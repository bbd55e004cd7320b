"""Captures with a limit on cloud, under weather that each story scripts. All end with the record being checked."""

import re
from itertools import pairwise
from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission, write_workload
from tests.simulation.stage import SUBMITTED_S, Stage, chain, job
from tests.simulation.test_capture_terms import asking
from tests.swarm.jobs import Json
from tests.weather.files import write_grib

HOUR_S = 3600
CLEARS_UP = {0: 100, 2: 100, 3: 0, 12: 0}
OVERCAST = {0: 100, 12: 100}
THINS_FOR_A_WHILE = {0: 100, 1: 90, 2: 45, 4: 45, 5: 90, 12: 100}


def order(**more: object) -> Json:
    return asking(chain(deadline_s=8 * HOUR_S, **more), max_cloud_percent=20)


def under(folder: Path, percent_by_hour: dict, asked: Json, skill: float = 0) -> Stage:
    weather = f'grib = "{write_grib(folder / "weather.grib2", percent_by_hour)}"\nforecast_skill = {skill}'
    return Stage(folder, asked, weather=weather, policy="cloud.persistence_s = 3600")


def looks(stage: Stage) -> dict[int, float]:
    """The cloud of each attempt that was too cloudy."""
    return {event["attempt"]: event["cloud_percent"] for event in stage.all("failure", kind="cloudy")}


def rules_broken(folder: Path) -> set[Rule]:
    return {violation.rule for violation in check(folder / "record").violations}


def test_a_cloudy_tile_goes_no_further_and_is_captured_again(tmp_path: Path) -> None:
    stage = under(tmp_path, CLEARS_UP, order())
    stage.keeps_every_promise()
    [delivered] = stage.all("delivered")
    assert looks(stage) and delivered["attempts"]["cap"] not in looks(stage)
    assert {event["attempt"] for event in stage.all("computed")} == {delivered["attempts"]["cap"]}
    assert {event["from"] for event in stage.all("stored", step="cap")} == {None}
    assert stage.all("released", step="cap", attempt=1)[0]["t"] < stage.all("replanned")[0]["t"]
    assert {(event["cause"], *event["about"]) for event in stage.all("replanned")} == {("cloudy",)}


def test_with_a_forecast_no_capture_is_wasted_on_an_overcast_sky(tmp_path: Path) -> None:
    stage = under(tmp_path, CLEARS_UP, order(), skill=0.95)
    stage.keeps_every_promise()
    assert stage.all("delivered") and stage.all("captured")[0]["start"] > 2.5 * HOUR_S


def test_only_the_cloudy_tile_of_a_mosaic_is_captured_again(tmp_path: Path) -> None:
    tiles = ("west", "capture"), ("east", "capture"), ("w", "cloud_mask", "west"), ("e", "cloud_mask", "east")
    mosaic = asking(
        job("a", *tiles, ("join", "mosaic", "w", "e"), deadline_s=8 * HOUR_S), max_cloud_percent=20
    )
    mosaic["steps"][1] |= {"lon": -95}
    cloud_in_the_east = [0, 0, 100, 0, 0, 0, 0, 0]
    stage = under(tmp_path, {0: cloud_in_the_east, 2: cloud_in_the_east, 3: 0, 12: 0}, mosaic)
    stage.keeps_every_promise()
    assert (
        len(stage.all("captured", step="west"))
        == len(stage.all("delivered"))
        == 1
        < len(stage.all("captured", step="east"))
    )


def test_a_job_that_never_gets_a_clear_look_fails_with_that_reason(tmp_path: Path) -> None:
    stage = under(tmp_path, OVERCAST, order())
    stage.keeps_every_promise()
    record = stage.record("a")
    assert re.match(
        rf"too cloudy: 'cap' had 100% cloud at best, in {len(looks(stage))} captures", record.reason
    )
    assert record.due_s - 2 * HOUR_S < record.ended_s <= record.due_s
    assert min(b["start"] - a["start"] for a, b in pairwise(stage.all("captured"))) >= 1800

    # The check takes neither the job's word for its limit nor the satellite's for the cloud.
    write_workload(
        tmp_path / "record/workload.jsonl", [Submission(SUBMITTED_S, chain(deadline_s=8 * HOUR_S))]
    )
    assert rules_broken(tmp_path) == {Rule.CLOUD, Rule.FAILED}
    write_workload(tmp_path / "record/workload.jsonl", [Submission(SUBMITTED_S, order())])
    write_grib(tmp_path / "record/weather.grib", {0: 0, 12: 0})
    assert rules_broken(tmp_path) == {Rule.CLOUD}


@pytest.mark.parametrize("struck", ["nobody", "leader", "holder"])
def test_a_job_that_may_delivers_its_clearest_capture_in_time(tmp_path: Path, struck: str) -> None:
    stage = under(tmp_path, THINS_FOR_A_WHILE, order(if_cloudy="deliver_best"))
    stage.run(5 * HOUR_S)
    best = min(looks(stage), key=looks(stage).get)
    if struck != "nobody":
        holder = stage.all("captured", attempt=best)[0]["node"]
        stage.strike("reboot", stage.leader() if struck == "leader" else holder, for_s=300)
    stage.keeps_every_promise()
    assert min(looks(stage)) < best < max(looks(stage))
    assert stage.all("delivered")[0]["attempts"]["cap"] == best
    assert stage.record("a").ended_s <= stage.record("a").due_s

    write_workload(tmp_path / "record/workload.jsonl", [Submission(SUBMITTED_S, order())])
    assert rules_broken(tmp_path) == {Rule.CLOUD}, "the same product is wrong for a job that did not allow it"


def test_a_job_whose_clearest_capture_is_lost_delivers_the_next_best(tmp_path: Path) -> None:
    stage = under(tmp_path, THINS_FOR_A_WHILE, order(if_cloudy="deliver_best"))
    stage.run(5 * HOUR_S)
    best = min(looks(stage), key=looks(stage).get)
    stage.strike("dropout", stage.all("captured", attempt=best)[0]["node"], for_s=600)
    stage.keeps_every_promise()
    assert stage.all("delivered")[0]["attempts"]["cap"] in looks(stage).keys() - {best}


def test_a_satellite_that_forgets_its_verdict_does_not_let_the_tile_through(tmp_path: Path) -> None:
    stage = under(tmp_path, CLEARS_UP, order(if_cloudy="deliver_best"))
    stage.strike("reboot", stage.until("failure", kind="cloudy")["node"], for_s=60)
    stage.keeps_every_promise()
    assert stage.all("delivered")[0]["attempts"]["cap"] not in looks(stage)


def test_a_cloudy_tile_that_a_restart_brings_back_is_not_used(tmp_path: Path) -> None:
    stage = under(tmp_path, CLEARS_UP, order())
    stage.until("booked")
    mask = stage.plan("a").tasks[1]
    stage.inject(Fault(mask.end_s + 60, "rollback", mask.node, for_s=60, age_s=100))
    stage.keeps_every_promise()
    assert stage.all("kept", step="cap", attempt=1) and 1 in looks(stage)
    assert stage.all("delivered")[0]["attempts"]["cap"] not in looks(stage)
