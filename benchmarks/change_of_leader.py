"""Measures for how long admission pauses when the sequencer's site is killed, with thousands of jobs under way.

It runs a fleet's stations on real processes, at speed 1 and without satellites, and fills the fleet with jobs. Then it
kills the leader a few times, and each time submits a few jobs at once, so that every shard gets one.
"""

import argparse
import asyncio
import shutil
import time
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import httpx
import uvloop

from overfly.client import Client
from overfly.ground.key_slots import shard_of
from overfly.ground.workers import shards_wanted
from overfly.model.fleet_file import load_fleet
from overfly.model.timeouts import FROZEN_WALL_S, PATIENCE_WALL_S, SAMPLE_WALL_S
from overfly.runs.events import read_events
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.launch.local import deploy_locally, renew_credentials
from overfly.runtime.launch.up import publish_endpoints
from overfly.runtime.layout import Deployment, Folders
from overfly.workloads.generate import make_workload

_SPAN_HOURS = 1


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("fleet", type=Path)
    parser.add_argument("out", type=Path, help="a folder, whose contact plan is kept for the next run")
    parser.add_argument("--jobs", type=int, default=4000)
    parser.add_argument("--kills", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)


def run(args: argparse.Namespace) -> bool:
    out = args.out.absolute()
    folders = Folders(out / "disks", out / "events", out / "logs")
    for stale in (folders.nodes, folders.events, folders.logs):
        shutil.rmtree(stale, ignore_errors=True)
    with ExitStack() as held:
        deployment = deploy_locally(load_fleet(args.fleet), folders, held)
        renew_credentials(deployment)
        uvloop.run(_play(deployment, held, args))
    return True


async def _play(deployment: Deployment, held: ExitStack, args: argparse.Namespace) -> None:
    fleet, folders, shards = deployment.fleet, deployment.folders, shards_wanted(deployment.fleet)
    supervisor = Supervisor(deployment, [station.name for station in fleet.stations], 1, 0)
    lines = make_workload(args.seed, args.jobs, _SPAN_HOURS)
    jobs = [line.job | {"not_before_s": round(line.at_s)} for line in lines]
    keys = (f"probe-{number}" for number in count())
    async with supervisor.started(founding=True):
        publish_endpoints(deployment, folders.work, held)
        supervisor.run_clock()
        with Client.from_folder(folders.work) as client:
            answers = await asyncio.to_thread(lambda: list(client.submit_all(jobs)))
        admitted = [jobs[answer.line - 1] for answer in answers if not answer.error]
        print(f"{len(admitted)} jobs are under way in {shards} shards.", flush=True)
        smallest = min(admitted, key=lambda job: len(str(job)))
        for _ in range(args.kills):
            await asyncio.sleep(PATIENCE_WALL_S)
            leader = max(read_events(folders.events, ("elected",)), key=lambda event: event["t"])["node"]
            url = next(url for site, url in deployment.urls().items() if site != leader)
            own = [next(key for key in keys if shard_of(key, shards) == number) for number in range(shards)]
            await supervisor.kill(leader)
            killed_s = supervisor.clock.now()
            waits = await _waits_wall_s(url, deployment.token, [smallest | {"key": key} for key in own])
            print(
                f"Without {leader}, the shards admitted after {', '.join(f'{wait:.2f}' for wait in waits)} s."
            )
            _show_events(folders, killed_s)
            await supervisor.revive(leader)


async def _waits_wall_s(url: str, token: str, jobs: list[dict[str, object]]) -> list[float]:
    began_wall_s = time.monotonic()

    async def submit(job: dict[str, object]) -> float:
        while (await site.post("/v1/jobs", json=job)).status_code == 503:
            await asyncio.sleep(SAMPLE_WALL_S)
        wait_wall_s = time.monotonic() - began_wall_s
        (await site.get(f"/v1/jobs/{job['key']}")).raise_for_status()
        return wait_wall_s

    headers = {"Authorization": f"Bearer {token}"}
    async with httpx.AsyncClient(base_url=url, headers=headers, timeout=FROZEN_WALL_S) as site:
        return await asyncio.gather(*map(submit, jobs))


def _show_events(folders: Folders, since_s: float) -> None:
    for event in read_events(folders.events, ("elected", "shard_resumed", "shard_lost")):
        if (after_s := event.pop("t") - since_s) > 0:
            print(f"  after {after_s:.2f} s: {event}", flush=True)
