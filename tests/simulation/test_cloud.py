"""Captures with a limit on cloud, under weather that each story scripts. All end with the record being checked."""

import re
from itertools import pairwise
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from overfly.ground.records.schema import LIVE, decode_live
from overfly.ground.sequencer.booking.throttle import Throttle
from overfly.model.jobs.plan import Output
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission, write_workload
from tests.simulation.own_fleet import OwnFleet
from tests.simulation.stage import SUBMITTED_S, Stage, chain, job
from tests.simulation.test_capture_terms import asking, window
from tests.swarm.jobs import Json
from tests.swarm.trial import is_cloudy
from tests.weather.files import WORLD, write_grib

HOUR_S = 3600
SHORT_S = 2000
CLEARS_UP = {0: 100, 2: 100, 3: 0, 12: 0}
OVERCAST = {0: 100, 12: 100}
THINS_FOR_A_WHILE = {0: 100, 1: 90, 2: 45, 4: 45, 5: 90, 12: 100}


def order(**more: object) -> Json:
    return asking(chain(deadline_s=8 * HOUR_S, **more), max_cloud_percent=20)


def under(folder: Path, percent_by_hour: dict, asked: Json, skill: float = 0) -> Stage:
    weather = f'grib = "{write_grib(folder / "weather.grib2", percent_by_hour)}"\nforecast_skill = {skill}'
    return Stage(folder, asked, weather=weather, policy="cloud.persistence_s = 3600")


def impatient(folder: Path, percent_by_hour: dict, asked: Json) -> Stage:
    """Every chance of a look is taken."""
    weather = f'grib = "{write_grib(folder / "weather.grib2", percent_by_hour)}"\nforecast_skill = 0'
    return Stage(folder, asked, weather=weather, policy="cloud = { persistence_s = 1, patience_s = 600 }")


def looks(stage: Stage) -> dict[int, float]:
    """The cloud of each attempt that was too cloudy."""
    return {event["attempt"]: event["cloud_percent"] for event in stage.all("failure", kind="cloudy")}


def holders_of(stage: Stage, attempt: int) -> list[str]:
    """The satellites that have pieces of that capture."""
    output, machines = Output("a", "cap", attempt), stage.world.machines
    satellites = (name for name in machines if not stage.world.fleet.is_station(name))
    return [name for name in satellites if machines[name].alive and machines[name].core.store.pieces(output)]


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


@pytest.mark.parametrize(
    ("hours", "bounds", "key"),
    [
        ((0, 12), (100, -80, 116, -72), "clear_elsewhere"),
        ((0, 6), WORLD, "repeats"),
        ((2, 12), WORLD, "repeats"),
        ((0, 48), WORLD, "repeats"),
    ],
)
def test_a_limit_on_cloud_needs_weather_or_else_a_key(tmp_path: Path, hours, bounds, key: str) -> None:
    weather = f'grib = "{write_grib(tmp_path / "w.grib2", dict.fromkeys(hours, 0), bounds)}"'
    cases = {"refused": (order(), ""), "allowed": (order(), f"\n{key} = true"), "unlimited": (chain(), "")}
    for name, (asked, more) in cases.items():
        (tmp_path / name).mkdir()
        stage = Stage(tmp_path / name, asked, weather=weather + more)
        if name == "refused":
            assert f"`{key} = true` under [weather]" in stage.until("refused")["reason"]
        else:
            stage.until("delivered")
        stage.keeps_every_promise()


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
    stage.strike("dropout", *holders_of(stage, best), for_s=600)
    stage.keeps_every_promise()
    assert stage.all("delivered")[0]["attempts"]["cap"] in looks(stage).keys() - {best}


def test_the_clearest_capture_is_saved_and_outlasts_its_satellite(tmp_path: Path) -> None:
    stage = under(tmp_path, THINS_FOR_A_WHILE, order(if_cloudy="deliver_best"))
    stage.run(5 * HOUR_S)
    best = min(looks(stage), key=looks(stage).get)
    [captured], [saved] = stage.all("captured", attempt=best), stage.all("saved", step="cap", attempt=best)
    assert saved["t"] < captured["t"] + 1200
    stage.strike("dropout", captured["node"], for_s=600)
    stage.keeps_every_promise()
    assert stage.all("delivered")[0]["attempts"]["cap"] == best


def test_looks_that_clearer_ones_have_overtaken_are_freed(tmp_path: Path) -> None:
    stage = impatient(tmp_path, {0: 100, 8: 45, 12: 45}, order(if_cloudy="deliver_best"))
    stage.run(6 * HOUR_S)
    assert len({event["attempt"] for event in stage.all("saved", step="cap")}) > 4
    assert sum(bool(holders_of(stage, attempt)) for attempt in looks(stage)) <= 4
    stage.keeps_every_promise()


def test_no_capture_is_deleted_in_favour_of_one_that_is_lost(tmp_path: Path) -> None:
    asked = asking(order(if_cloudy="deliver_best"), window=window(0, 5))
    stage = under(tmp_path, OVERCAST, asked)
    stage.strike("dropout", stage.until("failure", kind="cloudy")["node"], for_s=600)
    stage.until("failure", kind="cloudy")
    stage.until("replanned")
    stage.strike("dropout", *holders_of(stage, max(looks(stage))), for_s=600)
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"


def test_a_new_leader_waits_for_word_of_the_clearest_capture_before_it_settles(tmp_path: Path) -> None:
    stage = under(tmp_path, THINS_FOR_A_WHILE, asking(order(if_cloudy="deliver_best"), window=window(0, 6)))
    stage.listeners.append(
        lambda event: (
            is_cloudy(event) and event["t"] > 5 * HOUR_S and stage.strike("reboot", stage.leader(), for_s=20)
        )
    )
    stage.keeps_every_promise()
    assert stage.faults
    assert stage.all("delivered")[0]["attempts"]["cap"] == min(looks(stage), key=looks(stage).get)


@pytest.mark.parametrize("short", ["west", "east"])
def test_a_tile_is_not_settled_for_because_another_has_run_out_of_time(tmp_path: Path, short: str) -> None:
    tiles = ("west", "capture"), ("east", "capture"), ("w", "cloud_mask", "west"), ("e", "cloud_mask", "east")
    mosaic = job("a", *tiles, ("join", "mosaic", "w", "e"), deadline_s=8 * HOUR_S, if_cloudy="deliver_best")
    mosaic = asking(mosaic, max_cloud_percent=20)
    # Tiles of one place are found cloudy together. Of two places, one has its next capture booked by then.
    mosaic["steps"][short == "east"] |= {"window": window(0, 2 / 3), "lon": -95 if short == "east" else -140}
    stage = under(tmp_path, CLEARS_UP, mosaic)
    stage.keeps_every_promise()
    attempts = stage.all("delivered")[0]["attempts"]
    cloudy = {(event["step"], event["attempt"]) for event in stage.all("failure", kind="cloudy")}
    assert {step for step, _ in cloudy} == {"west", "east"}
    assert {step for step in ("west", "east") if (step, attempts[step]) in cloudy} == {short}


@pytest.mark.parametrize(("if_cloudy", "status"), [("fail", "failed"), ("deliver_best", "delivered")])
def test_a_cloudy_job_ends_once_its_window_has_closed(tmp_path: Path, if_cloudy: str, status: str) -> None:
    asked = asking(order(if_cloudy=if_cloudy), window=window(0, 1)) | {"deadline_s": 240 * HOUR_S}
    stage = under(tmp_path, OVERCAST, asked)
    stage.run(2 * HOUR_S)
    assert stage.record("a").status == status
    stage.keeps_every_promise()


def test_the_records_keep_only_a_few_looks_of_a_tile_and_still_count_them_all(tmp_path: Path) -> None:
    ring = [[-140.05, -20.05], [-139.95, -20.05], [-139.95, -19.95], [-140.05, -19.95], [-140.05, -20.05]]
    stage = impatient(tmp_path, OVERCAST, asking(order(), outline=[ring]))
    stage.run(4 * HOUR_S)
    kept = decode_live(stage.world.cluster.get(LIVE + "a").value).looks
    assert len(kept) <= 4 < len(looks(stage)) and not any(look.capture.target.outline for look in kept)
    stage.strike("reboot", stage.leader(), for_s=20)
    stage.keeps_every_promise()
    assert f"in {len(looks(stage))} captures" in stage.record("a").reason


def test_a_job_whose_clearest_capture_cannot_come_down_fails_for_cloud(tmp_path: Path) -> None:
    fleet = """
name = "No crosslinks"
epoch = 2027-01-04T00:00:00Z
shell = [{ name = "s0", altitude_km = 1600, inclination_deg = 65.0, satellites = 12, planes = 3, phasing = 0 }]
station = [
  { name = "g0", lat = 45.85, lon = -119.63, antennas = 6, control = true },
  { name = "g1", lat = 45.85, lon = -119.63, antennas = 1, control = true },
]
satellite = { storage_mb = 64000, max_off_nadir_deg = 51, capture_s = 15 }
ground_link = { min_elevation_deg = 10, down_mbps = 400, up_mbps = 2, repoint_s = 30 }
weather = { dark = false, seed = 663 }
overfly = { byte_scale = 1_000_000, archive_after_h = 0.02 }
op = { cloud_mask = { mb_per_s = 12, output_ratio = 0.6 }, mosaic = { mb_per_s = 20, output_ratio = 0.9 } }
"""
    tiles = ("c0", "capture"), ("c1", "capture"), ("m0", "cloud_mask", "c0"), ("m1", "cloud_mask", "c1")
    asked = job("a", *tiles, ("join", "mosaic", "m0", "m1"), size_mb=300, deadline_s=6 * HOUR_S)
    for step, (lat, lon) in zip(asked["steps"], [(-38.464, 110.671), (-38.385, 110.453)], strict=False):
        step |= {"lat": lat, "lon": lon, "max_cloud_percent": 60, "min_sun_elevation_deg": 10}
    stage = OwnFleet(tmp_path, fleet, 2995, asked | {"if_cloudy": "deliver_best"})
    stage.busy_until_s = 14 * HOUR_S
    stage.keeps_every_promise()
    assert re.fullmatch("too cloudy: .*, nor could the clearest", stage.record("a").reason)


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


def test_a_look_whose_spare_has_reached_only_a_station_still_outlasts_its_satellite(tmp_path: Path) -> None:
    """It is taken during a pass. Nothing is sent up from a station, so the job could not settle for that copy."""
    asked = asking(order(if_cloudy="deliver_best", lon=115), lat=-29, window=window(0, 5))
    stage = under(tmp_path, {0: 50, 1: 60, 2: 100, 12: 100}, asked)
    camera = stage.until("saved", step="cap", attempt=1)["node"]
    assert any(stage.world.fleet.is_station(event["node"]) for event in stage.all("stored", step="cap"))
    stage.run(1200)
    stage.strike("dropout", camera, for_s=600)
    stage.keeps_every_promise()
    assert stage.all("delivered")[0]["attempts"]["cap"] == 1 == min(looks(stage), key=looks(stage).get)


def test_no_run_of_leaders_supersedes_the_clearest_look_that_is_saved(tmp_path: Path) -> None:
    """Each leader dies as it frees a look, and the next does not hear of the clearest, whose holders are paused."""
    stage = impatient(tmp_path, {0: 100, 8: 45, 12: 45}, order(if_cloudy="deliver_best"))
    for _ in range(3):
        freed = stage.until("superseded", step="cap")["attempt"]
        saved = {event["attempt"] for event in stage.all("saved", step="cap")} & looks(stage).keys()
        best = min(saved, key=lambda attempt: (looks(stage)[attempt], attempt))
        assert freed != best and not stage.all("superseded", step="cap", attempt=best)
        stage.run(5)
        stage.strike("reboot", stage.leader(), for_s=20)
        stage.strike("pause", *holders_of(stage, best), for_s=1200)
        stage.run(1300)
        assert holders_of(stage, best)
    stage.keeps_every_promise()
    assert stage.all("delivered")


@pytest.mark.parametrize("leaders", [1, 30])
def test_a_new_leader_knows_of_a_cloudy_look_that_led_to_no_plan(tmp_path: Path, leaders: int) -> None:
    """No leader lasts long enough to give the job up, and the satellite forgets its verdict."""
    stage = under(tmp_path, OVERCAST, asking(order(), window=window(0, 0.5)) | {"deadline_s": HOUR_S})
    stage.until("booked")
    stage.strike("reboot", stage.leader(), for_s=60)
    camera = stage.until("failure", kind="cloudy")["node"]
    while not stage.shard.jobs.controllers["a"].telemetry.cloudy:
        stage.run(10)
    stage.strike("reboot", camera, for_s=60)
    for _ in range(leaders):
        stage.run(200)
        stage.strike("reboot", stage.leader(), for_s=60)
        stage.until("elected")
        stage.run(500)
    stage.keeps_every_promise()
    assert stage.record("a").reason.startswith("too cloudy: 'cap' had 100% cloud at best, in 1 capture,")
    assert not stage.all("replanned")


def test_a_cloudy_job_settles_in_time_while_repairs_take_turns(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Throttle, "limits_repairs", property(lambda _: True, lambda *_: None), raising=False)
    monkeypatch.setattr(Throttle, "take_for_repair", AsyncMock(return_value=True))
    asked = asking(chain(deadline_s=SHORT_S, if_cloudy="deliver_best"), max_cloud_percent=20)
    stage = under(tmp_path, OVERCAST, asked)
    planned = stage.until("booked")
    assert planned["expected_s"] > SUBMITTED_S + SHORT_S - stage.world.fleet.policy.cloud.reserve_s
    assert stage.until("delivered")["t"] < SUBMITTED_S + SHORT_S
