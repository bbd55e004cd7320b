"""Reads statuses at a steady rate from all sites of the small fleet, while one client submits jobs.

It prints how long the reads and the submissions took, and the CPU that the API processes and their etcds used.
"""

import argparse
import asyncio
import itertools
import json
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
import psutil
import uvloop

from benchmarks.harness import EXAMPLES, print_table
from tests.cluster.fleets import eventually, family, overfly

JOB = json.loads((EXAMPLES / "job.json").read_text()) | {"deadline_s": 43_200}
BATCH_WALL_S = 0.002


async def read_and_submit(endpoints: dict[str, Any], rate: int, wall_s: float) -> list[list[float]]:
    """Return how long each read took, and each submission, in milliseconds."""
    reads, submissions, urls = list[float](), list[float](), itertools.cycle(endpoints["urls"])
    headers = {"Authorization": f"Bearer {endpoints['token']}"}
    async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session:

        async def call(took_ms: list[float], method: str, path: str, body: object = None) -> None:
            began_s = time.monotonic()
            async with session.request(method, f"{next(urls)}/v1/jobs{path}", json=body) as response:
                await response.read()
                took_ms.append(1000 * (time.monotonic() - began_s) if response.ok else np.inf)

        await call([], "POST", "", JOB)
        began_s, asked, submitted = time.monotonic(), 0, 0
        async with asyncio.TaskGroup() as calls:
            while (passed_s := time.monotonic() - began_s) < wall_s:
                for _ in range(int(rate * passed_s) - asked):
                    calls.create_task(call(reads, "GET", f"/{JOB['key']}"))
                    asked += 1
                if submitted < passed_s:
                    calls.create_task(call(submissions, "POST", "", JOB | {"key": f"{rate}-{submitted}"}))
                    submitted += 1
                await asyncio.sleep(BATCH_WALL_S)
    return [reads, submissions]


def records_cpu_s(processes: list[psutil.Process]) -> float:
    total_s = 0.0
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if process.name() == "etcd" or "overfly api" in process.name():
                total_s += sum(process.cpu_times()[:2])
    return total_s


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rates", type=int, nargs="+", default=[10, 400, 2000], help="reads a second")
    parser.add_argument("--seconds", type=float, default=10, help="for each rate; default: 10")


def run(args: argparse.Namespace) -> bool:
    rows = []
    with (
        tempfile.TemporaryDirectory() as data,
        overfly("up", "--fleet", EXAMPLES / "small.toml", "--data", data, "--speed", 60) as launcher,
    ):
        eventually((file := Path(data) / "endpoints.json").exists, launcher)
        for rate in args.rates:
            before_s = records_cpu_s(family(launcher))
            reads, submissions = uvloop.run(read_and_submit(json.loads(file.read_text()), rate, args.seconds))
            cores = (records_cpu_s(family(launcher)) - before_s) / args.seconds
            took_ms = *np.percentile(reads, (50, 99), method="higher"), np.median(submissions)
            rows.append((rate, *took_ms, 100 * cores))
        launcher.terminate()
        launcher.wait()
    print_table(("reads a second", "p50, ms", "p99, ms", "submission p50, ms", "CPU, % of a core"), rows)
    return all(np.isfinite(row[2]) for row in rows)
