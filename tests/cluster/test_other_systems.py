"""Schedules, denied passes and forecasts on real processes, by HTTP, from Python and on the command line."""

import csv
import subprocess
import sys
from datetime import timedelta
from pathlib import Path

import pytest

from overfly.client import Client, DeniedPass
from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError, OverflyError
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, three_site_fleet
from tests.cluster.test_up import up
from tests.simulation.stage import chain
from tests.weather.files import write_grib

HOUR_S = 3600


def test_another_system_follows_the_schedules_denies_a_pass_and_gives_a_forecast(tmp_path: Path) -> None:
    job, data = (
        chain(size_mb=40, lon=-60, not_before_s=10 * HOUR_S, deadline_s=12 * HOUR_S),
        tmp_path / "data",
    )
    job["steps"][0] |= {"max_cloud_percent": 20, "min_sun_elevation_deg": 5}
    grib = write_grib(tmp_path / "forecast.grib2", {0: 100, 14: 100, 15: 0, 60: 0})

    def overfly(*words: object) -> str:
        line = [sys.executable, "-m", "overfly", *map(str, words), "--data", data]
        done = subprocess.run(line, capture_output=True, check=False, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    with (
        up(three_site_fleet(tmp_path), data, "--speed", "10") as fleet,
        Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator,
    ):

        def ask(method: str, path: str, body: bytes | None = None) -> tuple[int, str]:
            def once() -> tuple[int, str] | None:
                said = fleet.http.request(method, fleet.urls[0] + path, content=body, timeout=None)
                return None if said.status_code == 503 else (said.status_code, said.text)

            return eventually(once, fleet.launcher)

        operator.submit(job)
        captures = (one for one in operator.follow_schedules(hours=24) if one.activity.kind == "capture")
        first = next(captures).activity
        for text in (
            overfly("schedule", "get", "--hours", 24),
            ask("GET", "/v1/schedules?hours=24&format=csv")[1],
        ):
            assert [row["node"] for row in csv.DictReader(text.splitlines()) if row["step"]] == [first.node]

        for torn in (b"", grib.read_bytes()[:-1]):
            assert ask("PUT", "/v1/forecast", torn)[0] == 422
        assert "No forecast" in overfly("forecast", "status")
        assert "4 times" in overfly("forecast", "update", grib)
        moved = {one.change: one.activity for one in (next(captures), next(captures))}
        assert moved["removed"] == first and moved["added"].start > operator.epoch + timedelta(hours=14)
        assert ask("PUT", "/v1/forecast", grib.read_bytes())[0] == 200

        booked = eventually(lambda: [event for event in events(data, "booked") if event["revision"] > 1])
        station = next(node for node in booked[-1]["nodes"] if "-0" not in node)
        denied = DeniedPass(station, first.start, first.start + timedelta(hours=12))
        words = station, "--from", denied.start.isoformat(), "--until", denied.end.isoformat()
        overfly("schedule", "deny", *words)
        eventually(lambda: any(event["kind"] == "pass_denied" for event in events(data, "failure")))
        assert operator.denials() == [denied]
        assert not any(
            denied.start < one.start < denied.end
            for one in operator.schedules(station, hours=24).nodes[station]
        )
        overfly("schedule", "allow", *words)
        assert "No pass" in overfly("schedule", "denials")

        with pytest.raises(InputError, match="station: there is no"):
            operator.deny_pass(DeniedPass(first.node, denied.start, denied.end))
        for query in ("node=nobody", "hours=25", "hours=nan", "since=x", "after=1", "format=csv&since=1-1-1"):
            assert ask("GET", f"/v1/schedules?{query}")[0] == 422
        observer, analyst = (
            Client(fleet.urls, operator.add_token(Principal(role, role)), retry_for_s=PATIENCE_WALL_S)
            for role in ("observer", "analyst")
        )
        with observer, analyst:
            assert observer.schedules(station).nodes[station] and observer.forecast().covers
            changes = (lambda: observer.deny_pass(denied), lambda: observer.update_forecast(grib))
            for call in (analyst.schedules, analyst.denials, analyst.forecast, *changes):
                with pytest.raises(OverflyError, match=r"operator|may only read"):
                    call()
