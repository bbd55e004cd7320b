"""Floods the leader of the small fleet with requests.

For each kind of flood it prints what the flood was answered, how long an operator's call that needs the leader's
loop took meanwhile, how many elections there were, and the most memory that the site and its API process have had.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import aiohttp
import httpx
import numpy as np

from overfly.client import Client
from overfly.model.calls.principal import Principal
from tests.cluster.fleets import events, eventually, family, overfly, three_site_fleet
from tests.cluster.test_hostile_clients import DAYS, SEARCH, SITE, crossing_lines

FLOOD_WALL_S = 6
CONNECTIONS = 200

Flood = tuple[str, str, object, bool]
"""A method, a path, a body, and whether it comes with an analyst's token."""


def floods() -> dict[str, Flood]:
    luck = random.Random(1)

    def misspelt(chars: int) -> dict[str, object]:
        ids = ["".join(luck.choices("ab", k=chars)) for _ in range(499)]
        steps = [{"id": name, "op": "capture", "lat": 0, "lon": 0, "size_mb": 1} for name in ids[1:]]
        return {"key": "k", "steps": [*steps, {"id": "out", "op": "downlink", "inputs": ids[:1]}]}

    ids = [str(number) for number in range(499)]
    dense = [{"id": name, "op": "mosaic", "inputs": ids[:35]} for name in ids]
    return {
        "none": ("", "", None, False),
        "health checks": ("GET", "/healthz", None, False),
        "a 1.5 MB script": ("GET", "/docs/assets/swagger-ui-bundle.js", None, False),
        "lists": ("GET", "/v1/jobs?limit=1000", None, True),
        "1 MB of empty lists": ("POST", "/v1/jobs", [[]] * 250_000, True),
        "a job with 17,000 inputs": ("POST", "/v1/jobs", {"key": "k", "steps": dense}, True),
        "a misspelt id of 40 characters": ("POST", "/v1/jobs", misspelt(40), True),
        "a misspelt id of 199 characters": ("POST", "/v1/jobs", misspelt(199), True),
        "a search over 1,000 lines": (
            "POST",
            SEARCH,
            {"datetime": DAYS, "geometry": crossing_lines(1000)},
            True,
        ),
    }


def flood(url: str, token: str, kind: Flood) -> Counter[object]:
    method, path, body, has_token = kind
    codes, until_s = Counter[object](), time.monotonic() + FLOOD_WALL_S
    data = json.dumps(body).encode() if body else None
    headers = {"Content-Type": "application/json"} | (
        {"Authorization": f"Bearer {token}"} if has_token else {}
    )

    async def ask_again_and_again(session: aiohttp.ClientSession) -> None:
        while time.monotonic() < until_s:
            with suppress(aiohttp.ClientError):
                async with session.request(method, url + path, data=data, headers=headers) as response:
                    await response.read()
                    codes[response.status] += 1

    async def main() -> None:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            await asyncio.gather(*(ask_again_and_again(session) for _ in range(CONNECTIONS if path else 0)))
        await asyncio.sleep(until_s - time.monotonic())

    asyncio.run(main())
    return codes


def peak_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


def measure(folder: Path) -> None:
    data = folder / "data"
    with (
        multiprocessing.Pool(1) as pool,
        overfly("up", "--fleet", three_site_fleet(folder), "--data", data, "--speed", 60) as launcher,
    ):
        eventually((data / "endpoints.json").exists, launcher)
        endpoints = json.loads((data / "endpoints.json").read_text())
        with Client.from_folder(data) as operator:
            token = operator.add_token(Principal("mallory", "analyst"))
        site = next(process for process in family(launcher) if process.name() == SITE)
        api = next(process for process in site.children() if "overfly api" in process.name())
        url, headers = endpoints["urls"][0], {"Authorization": f"Bearer {endpoints['token']}"}
        with httpx.Client(base_url=url, headers=headers, timeout=60) as probe:
            for name, kind in floods().items():
                flooding, took_ms = pool.apply_async(flood, (url, token, kind)), []
                while not flooding.ready():
                    took_ms.append(1000 * probe.get("/v1/fleet/clock").elapsed.total_seconds())
                    time.sleep(0.02)
                print(
                    f"{name}: {dict(flooding.get())}; {np.median(took_ms):.0f} ms at the median and "
                    f"{max(took_ms):.0f} at most; {len(events(data, 'elected'))} elections so far; "
                    f"site {peak_mb(site.pid)} MB, API process {peak_mb(api.pid)} MB"
                )


def add_arguments(parser: argparse.ArgumentParser) -> None:
    """It takes none."""


def run(args: argparse.Namespace) -> bool:
    with tempfile.TemporaryDirectory() as scratch:
        measure(Path(scratch))
    return True
