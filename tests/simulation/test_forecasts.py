"""A forecast that is handed in while jobs wait. The fleet has no other, so without it each takes its first chance."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.api.operations.backups import _snapshot
from overfly.ground.records.audit_log import entries_after
from overfly.ground.sequencer.operators.forecasts import _FORECAST
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry, TrailQuery, count_key
from overfly.model.future import spawn
from overfly.model.operations.cloud_forecast import ForecastStatus, GivenForecast
from overfly.weather.grib import read_forecast_file
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service
from tests.weather.files import write_grib

HOUR_S = 3600


@pytest.mark.parametrize("story", ["none", "given", "leader lost at once", "job comes under the next leader"])
def test_a_forecast_moves_a_waiting_capture_out_of_the_cloud(tmp_path: Path, story: str) -> None:
    grib = str(write_grib(tmp_path / "weather.grib2", {0: 100, 14: 100, 15: 0, 30: 0}))
    jobs = [
        chain(key, size_mb=40, not_before_s=10 * HOUR_S, deadline_s=12 * HOUR_S) for key in ("any", "clear")
    ]
    jobs[1]["steps"][0]["max_cloud_percent"] = 20
    gap_s = 5000 if story.startswith("job") else 0
    stage = Stage(tmp_path, *jobs, gap_s=gap_s, weather=f'grib = "{grib}"\nforecast_skill = 0')
    stage.busy_until_s = 22 * HOUR_S
    stage.run(600)
    if story != "none":
        forecast = read_forecast_file(grib, "", stage.world.fleet.epoch, stage.now_s)
        service(stage).set_forecast(forecast)
        stage.until("forecast_given")
    if "leader" in story:
        stage.strike("reboot", stage.leader(), for_s=300)
    stage.run(2000)
    assert (answer(stage, service(stage).forecast()).covers is None) == (story == "none")
    moved = [event["job"] for event in stage.all("replanned")]
    assert moved == (["clear"] if story in ("given", "leader lost at once") else [])
    assert stage.keeps_every_promise().figures["delivered"] == 2
    assert (stage.all("captured", job="clear")[0]["start"] < 14 * HOUR_S) == (story == "none")


@pytest.fixture
def given(tmp_path: Path) -> Stage:
    stage, grib = Stage(tmp_path, chain()), str(write_grib(tmp_path / "weather.grib2", {0: 100, 30: 0}))
    stage.until("booked")
    answer(stage, service(stage).set_forecast(read_forecast_file(grib, "", stage.world.fleet.epoch, 0)))
    return stage


def test_a_forecast_is_in_the_audit_trail(given: Stage) -> None:
    (entry,) = answer(given, service(given).trail(TrailQuery())).entries
    assert (entry.action, entry.by) == ("forecast_given", "(first token)")


def test_a_forecast_is_among_the_entries_that_a_restore_brings_back(given: Stage) -> None:
    snapshot = answer(given, spawn(_snapshot(given.world.machines[given.leader()].core, "")))
    assert snapshot.versions[_FORECAST] == given.world.cluster.get(_FORECAST).value


def test_a_setting_that_another_site_changes_just_then_deposes_no_leader(
    given: Stage, tmp_path: Path
) -> None:
    forecast = read_forecast_file(str(tmp_path / "weather.grib2"), "", given.world.fleet.epoch, 0)
    cluster, commit = given.world.cluster, given.world.cluster.commit
    count = cluster.get(count_key("settings"))

    def overtaken(expect: dict[str, int], put: dict[str, bytes], delete: tuple[str, ...]) -> int | None:
        if _FORECAST in put and cluster.get(count.key) == count:
            commit({}, entries_after(count, [AnyEntry(given.now_s, "bo", "expiry_changed")]), ())
        return commit(expect, put, delete)

    cluster.commit = overtaken
    assert isinstance(answer(given, service(given).set_forecast(forecast)), ForecastStatus)
    assert len(answer(given, service(given).trail(TrailQuery())).entries) == 3
    given.keeps_every_promise()
    assert len(given.all("elected")) == 1


def test_a_forecast_that_is_all_in_the_past_changes_nothing(given: Stage, tmp_path: Path) -> None:
    before = answer(given, service(given).forecast())
    forecast = read_forecast_file(str(tmp_path / "weather.grib2"), "", given.world.fleet.epoch, 0)
    said = answer(given, service(given).set_forecast(replace(forecast, times_s=(0.0, 1.0))))
    assert said.code == 422 and "give a newer forecast" in said.reason
    assert answer(given, service(given).forecast()) == before


def test_a_stored_forecast_that_cannot_be_used_counts_as_none(given: Stage) -> None:
    stored = codec.decode(given.world.cluster.get(_FORECAST).value, GivenForecast)
    flat = replace(stored.forecast, grid=replace(stored.forecast.grid, lat_step=-5e-324))
    given.world.cluster.commit({}, {_FORECAST: codec.encode(replace(stored, forecast=flat))}, ())
    given.strike("reboot", given.leader(), for_s=300)
    given.run(2000)
    assert answer(given, service(given).forecast()) == ForecastStatus()
    assert given.keeps_every_promise().figures["delivered"] == 1
