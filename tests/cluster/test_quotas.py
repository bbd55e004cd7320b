"""Quotas and fair shares on real processes, through the command line and both APIs."""

import json
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import pytest
from msgspec.structs import replace

from overfly.client import InputError, Terms
from overfly.workloads.generate import make_workload
from tests.cluster.fleets import eventually, overfly, three_site_fleet
from tests.cluster.test_desk import connect
from tests.fleets import EXAMPLES

AREA = json.loads((EXAMPLES / "port.geojson").read_text())["geometry"]
SEARCH = {"datetime": "2027-01-04T00:00:00Z/2027-01-07T00:00:00Z", "geometry": AREA}
MOSAIC = "/v1/stapi/products/mosaic"


def test_a_greedy_analyst_is_held_to_a_quota_and_a_modest_one_gets_in(tmp_path: Path) -> None:
    data = tmp_path / "data"

    def token(*arguments: object) -> "subprocess.CompletedProcess[str]":
        command = [sys.executable, "-m", "overfly", "token", *map(str, arguments), "--data", str(data)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def post(holder: str, path: str, body: object, site: int = 0) -> httpx.Response:
        def sure() -> httpx.Response | None:
            headers = {"Authorization": f"Bearer {holder}"}
            response = client.post(urls[site % len(urls)] + path, json=body, headers=headers)
            return None if response.status_code == 503 else response

        return eventually(sure)

    def submit(holder: str, seed: int, count: int) -> Counter[int | str]:
        jobs = [submission.job for submission in make_workload(seed, count, hours=1)]
        with ThreadPoolExecutor(12) as pool:
            answers = list(pool.map(lambda i: post(holder, "/v1/jobs", jobs[i], site=i), range(count)))
        return Counter("admitted" if a.is_success else a.json().get("limit", a.status_code) for a in answers)

    with (
        overfly("up", "--fleet", three_site_fleet(tmp_path), "--data", data, "--speed", 10) as launcher,
        httpx.Client(timeout=60) as client,
    ):
        eventually((data / "endpoints.json").exists, launcher)
        urls = json.loads((data / "endpoints.json").read_text())["urls"]
        eve, ada = (token("add", *more).stdout.strip() for more in (["eve", "--capture-gb", 1000], ["ada"]))
        greedy, modest = submit(eve, 1, 400), submit(ada, 2, 20)
        assert modest == {"admitted": 20}
        assert greedy["admitted"] > 20 and greedy["capture_gb"] > 200

        bo = token("add", "bo", "--jobs", 0, "--capture-gb", 50).stdout.strip()
        order = SEARCH | {"order_parameters": {"key": "port"}}
        for refused in (post(bo, f"{MOSAIC}/orders", order), post(bo, f"{MOSAIC}/opportunities", SEARCH)):
            assert refused.status_code == 409 and "over quota" in refused.text
        assert "1 jobs and 50 GB" in token("quota", "bo", "--jobs", 1).stdout
        eventually(lambda: post(bo, f"{MOSAIC}/orders", order, site=1).status_code == 201)
        assert post(bo, f"{MOSAIC}/orders", order, site=2).status_code == 201
        assert post(bo, f"{MOSAIC}/orders", SEARCH | {"order_parameters": {}}).status_code == 409

        assert token("quota", "bo", "--jobs", 9, "--token", bo).returncode == 2
        assert token("add", "root", "--operator", "--jobs", 1).returncode == 2
        listed = json.loads(token("list", "--json").stdout)
        assert listed["bo"]["quota"] == {"jobs": 1, "capture_gb": 50}
        assert listed["ada"]["quota"] == {"jobs": 10_000, "capture_gb": 10**9}

        fay = connect(data, token("add", "fay").stdout.strip())
        terms = Terms(key="flood", priority="urgent", deadline_s=86_400, not_before_s=86_400, tile_mb=3000)
        fay.place_order("mosaic", (100, 10, 102.5, 12.5), replace(terms, min_sun_elevation_deg=None))

        def held_back() -> set[str]:
            parts = fay.order_status("flood").parts
            return {
                part.job for part in parts if part.status == "waiting" and "fair share" in (part.reason or "")
            }

        waiting = eventually(held_back)
        with pytest.raises(InputError, match="only an operator"):
            fay.expedite_order("flood")
        assert connect(data).expedite_order("flood").expedited_by == "(first token)"
        connect(data).expedite_order("flood")
        entries = [it for it in connect(data).trail() if it.action == "order_expedited"]
        assert [(it.by, it.subject) for it in entries] == [("(first token)", "flood")]
        eventually(lambda: waiting & {job.key for job in fay.jobs()})
    assert [log.read_text() for log in (data / "logs").iterdir() if log.stat().st_size] == []
