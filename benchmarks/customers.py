"""Serves 1,000 customers with 5,000 tokens on real processes, through a batch and through a crowd.

python -m benchmarks customers batch     one customer sends 3,000 reference jobs in one call
python -m benchmarks customers crowd     all order a job in the same second, with 5,000 streams open
python -m benchmarks customers batch --operator     the batch has no fair share, so every job is planned

Meanwhile another customer submits urgent jobs, one after another, and cancels each. The figures count if all jobs are
answered in two minutes with no election, and the urgent ones in two seconds at p99.
"""

import argparse
import asyncio
import io
import json
import multiprocessing
import resource
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import numpy as np
import uvloop

from benchmarks.harness import add_fleet, add_seed, print_table
from benchmarks.process_times import cpu_so_far
from overfly.client import Client, Principal, Refused
from overfly.model.calls.batch import BATCHES
from overfly.model.calls.confirming import WAITED
from overfly.model.fleets.fleet_file import load_fleet
from overfly.workloads.generate import make_workload
from tests.cluster.fleets import events, eventually, overfly

TOKENS_EACH = 5
ALL_WALL_S, URGENT_WALL_S = 120, 2

Job = dict[str, object]
Outcome = tuple[float, Counter[str]]
"""How long all the answers took, and how many there were of each kind."""


def kind_of(code: int, error: dict[str, str] | None) -> str:
    return "admitted" if code < 300 or not error else f"{code} {error.get('limit', '')}".strip()


def bearer(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}"}


def new_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout())


async def batch(urls: list[str], tokens: list[str], jobs: list[Job]) -> Outcome:
    body, began_s = "\n".join(map(json.dumps, jobs)), time.monotonic()
    async with (
        new_session() as session,
        session.post(urls[-1] + BATCHES, data=io.StringIO(body), headers=bearer(tokens[0])) as response,
    ):
        answers = [json.loads(line) async for line in response.content if line.strip()]
    return time.monotonic() - began_s, Counter(kind_of(it["code"], it.get("error")) for it in answers)


async def crowd(urls: list[str], tokens: list[str], jobs: list[Job]) -> Outcome:
    """Each customer asks again after a 503, and has a stream open with each of their tokens."""
    heard, admitted, opening = set[tuple[int, str]](), list[object](), asyncio.Semaphore(100)

    async def watch(number: int, token: str) -> None:
        async with opening:
            response = await session.get(f"{urls[number % len(urls)]}/v1/changes", headers=bearer(token))
        response.raise_for_status()
        await all_open.wait()
        async for line in response.content:
            if line.startswith(b"data: "):
                heard.add((number, json.loads(line[6:])["key"]))

    async def order(number: int, job: Job) -> str:
        customer = number % (len(tokens) // TOKENS_EACH)
        await asyncio.sleep(number / len(jobs))
        while True:
            headers = bearer(tokens[customer * TOKENS_EACH]) | {WAITED: str(time.monotonic() - began_s)}
            async with session.post(
                f"{urls[customer % len(urls)]}/v1/jobs", json=job, headers=headers
            ) as response:
                answer = await response.json()
            if response.status != 503:
                admitted.extend([job["key"]] if response.ok else [])
                return kind_of(response.status, answer)
            await asyncio.sleep(int(response.headers.get("Retry-After", 1)))

    async with new_session() as session, asyncio.TaskGroup() as tasks:
        all_open = asyncio.Barrier(len(tokens) + 1)
        watching = [tasks.create_task(watch(*numbered)) for numbered in enumerate(tokens)]
        await all_open.wait()
        began_s = time.monotonic()
        kinds = Counter(await asyncio.gather(*(order(*numbered) for numbered in enumerate(jobs))))
        took_s = time.monotonic() - began_s
        await asyncio.sleep(URGENT_WALL_S)
        still_open = sum(task.cancel() for task in watching)
    print(
        f"{still_open} streams stayed open, and told {len(heard)} of {TOKENS_EACH * len(admitted)} admissions"
    )
    return took_s, kinds


def play(load: str, urls: list[str], tokens: list[str], jobs: list[Job]) -> Outcome:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return uvloop.run((batch if load == "batch" else crowd)(urls, tokens, jobs))


def make_tokens(operator: Client, customers: int) -> tuple[list[str], str]:
    """Return the customers' tokens and that of the urgent jobs, and print how long they took."""
    holders = [
        Principal(f"c{i}", "analyst", team=f"t{i // TOKENS_EACH}") for i in range(customers * TOKENS_EACH)
    ]
    times_s, tokens = [time.monotonic()], list[str]()
    for first in range(0, len(holders), 1000):
        tokens += operator.add_tokens(holders[first : first + 1000]).values()
    times_s.append(time.monotonic())
    one_more = operator.add_token(Principal("urgent", "analyst"))
    times_s.append(time.monotonic())
    operator.token_holders()
    times_s.append(time.monotonic())
    print_table(
        ("tokens", "making all, ms", "one more", "listing"), [(len(tokens), *1000 * np.diff(times_s))]
    )
    return tokens, one_more


def time_urgent_job(client: Client, job: Job) -> tuple[float, bool]:
    """Return how long the answer took, and whether the job was admitted."""
    began_s = time.monotonic()
    try:
        record = client.submit(job | {"key": f"urgent-{job['key']}", "priority": "urgent"})
    except Refused:
        return time.monotonic() - began_s, False
    took_s = time.monotonic() - began_s
    client.cancel(record.key)
    return took_s, True


def measure(args: argparse.Namespace, data: Path) -> bool:
    fleet, endpoints = load_fleet(args.fleet), json.loads((data / "endpoints.json").read_text())
    jobs, others = (
        [it.job for it in make_workload(seed, args.jobs, 24)] for seed in (args.seed, args.seed + 1)
    )
    with Client.from_folder(data, retry_for_s=ALL_WALL_S) as operator:
        tokens, token = make_tokens(operator, args.customers)
    with (
        Client.from_folder(data, token=token, retry_for_s=ALL_WALL_S) as client,
        ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool,
    ):
        time_urgent_job(client, others.pop())
        elected, before_s, urgent = events(data, "elected"), cpu_so_far(fleet), []
        load = pool.submit(
            play, args.load, endpoints["urls"], [endpoints["token"]] if args.operator else tokens, jobs
        )
        while not load.done() and others:
            urgent.append(time_urgent_job(client, others.pop()))
            time.sleep(0.1)
        (took_s, kinds), cpu_s = load.result(), cpu_so_far(fleet)
    elections, (urgent_s, are_admitted) = (
        sum(event not in elected for event in events(data, "elected")),
        zip(*urgent, strict=True),
    )
    p50_s, p99_s, most_s = np.percentile(urgent_s, (50, 99, 100), method="higher")
    print_table(("process", "CPU s"), sorted((kind, s - before_s.get(kind, 0)) for kind, s in cpu_s.items()))
    print(f"\n{kinds.total()} answers in {took_s:.1f} s, with {elections} elections: {dict(kinds)}")
    print(
        f"{len(urgent)} urgent, {sum(are_admitted)} admitted: p50 {p50_s:.2f} s, p99 {p99_s:.2f}, most {most_s:.2f}"
    )
    is_answered = kinds.total() - kinds["503"] == len(jobs)
    return bool(is_answered and took_s <= ALL_WALL_S and not elections and p99_s <= URGENT_WALL_S)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("load", choices=("batch", "crowd"))
    parser.add_argument("--operator", action="store_true", help="send the batch with the operator's token")
    parser.add_argument(
        "--jobs", type=int, help="default: 3000 in a batch, and one for each customer in a crowd"
    )
    parser.add_argument("--customers", type=int, default=1000, help="default: 1000")
    parser.add_argument("--speed", type=float, default=10, help="default: 10")
    add_fleet(parser)
    add_seed(parser, 1)


def run(args: argparse.Namespace) -> bool:
    args.jobs = args.jobs or (3000 if args.load == "batch" else args.customers)
    with tempfile.TemporaryDirectory() as scratch:
        data = Path(scratch, "data")
        with overfly("up", "--fleet", args.fleet, "--data", data, "--speed", args.speed) as launcher:
            eventually((data / "endpoints.json").exists, launcher)
            return measure(args, data)
