"""Sends a fleet a multiple of the jobs that it bears for a minute, and says what rate it keeps and when it is calm.

The small fleet runs as a cluster at speed 1, with each site on cores of its own. It needs seven cores, and twelve or
more give each site two. The usual rate is measured first, with 16 requests at a time. Forty analysts then send new jobs
at the multiple of it, whatever becomes of their earlier ones, and afterwards two a second.
The figures count if the clients themselves kept up.
"""

import asyncio
import math
import os
import random
import time
from argparse import ArgumentParser, Namespace
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np
import uvloop

from benchmarks.harness import print_table
from benchmarks.local_cluster import FLEET, HOSTS, Access, Analysts, Place, local_cluster
from overfly.model.errors import InputError
from overfly.runtime.launch.local import raise_file_limit

ANALYSTS, AT_A_TIME, LIGHT_RATE = 40, 16, 2
WARM_UP_S, USUAL_S, CROWD_S = 5, 15, 60
CALM_WAIT_S, STARVED_S, ROW_S, TICK_S = 2, 1, 10, 0.02
T = TypeVar("T")


class Surge(NamedTuple):
    """What the clients on one core have seen."""

    jobs: list[tuple[float, float]]
    """When each job came, and when it was decided, which is infinite if it never was."""
    codes: Counter[int | None]
    lag_s: float
    """How late their own timers were, at p99."""


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("--times", type=float, default=2, help="the multiple of the usual rate; default: 2")
    parser.add_argument("--patience", type=float, default=150, help="seconds to wait for calm; default: 150")


def run(args: Namespace) -> bool:
    raise_file_limit()
    places, client_cores = _share_cores()
    with local_cluster(places) as cluster:
        access = cluster.add_analysts(ANALYSTS)
        on_each_core = partial(_on_each_core, client_cores, access)
        usual = sum(on_each_core("usual", partial(_press, AT_A_TIME // len(client_cores))))
        terms = len(cluster.events("elected"))
        rates = args.times * usual / len(client_cores), LIGHT_RATE / len(client_cores)
        surges = on_each_core("crowd", partial(_surge, *rates, args.patience))
        elections, failures = len(cluster.events("elected")) - terms, cluster.failures()
    came_s, decided_s = np.array([job for surge in surges for job in surge.jobs]).T

    def rate(times_s: np.ndarray, from_s: float, for_s: float) -> float:
        return float(np.sum((from_s <= times_s) & (times_s < from_s + for_s))) / for_s

    rows = (
        (
            at_s,
            rate(came_s, at_s, ROW_S),
            rate(decided_s, at_s, ROW_S),
            np.sum((came_s < at_s) & (at_s < decided_s)),
        )
        for at_s in range(0, int(came_s.max()), ROW_S)
    )
    print_table(("second", "came a second", "decided a second", "waiting"), rows)
    print(f"\nAnswers: {dict(sum((surge.codes for surge in surges), Counter()))}. Failures: {failures}.")
    slow_s = decided_s[(decided_s - came_s > CALM_WAIT_S) & (came_s < came_s.max() - CALM_WAIT_S)]
    kept, calm_s = rate(decided_s, 0, CROWD_S), max(0.0, float(slow_s.max(initial=0)) - CROWD_S)
    lag_s, least_s = (
        max(surge.lag_s for surge in surges),
        (args.times - 1) * usual * CROWD_S / (usual - LIGHT_RATE),
    )
    header = "usual rate", "kept, %", "calm after, s", "at the usual rate, s", "elections", "clients' lag, ms"
    print_table(header, [(usual, 100 * kept / usual, calm_s, max(0.0, least_s), elections, 1e3 * lag_s)])
    return lag_s < STARVED_S


def _share_cores() -> tuple[dict[str, Place], list[int]]:
    """Return each host's place, and the clients' cores. The satellites and the plain station share a core."""
    cores = sorted(os.sched_getaffinity(0))
    if (each := min(2, (len(cores) - 2) // len(FLEET.sites))) < 1:
        raise InputError(f"this needs {len(FLEET.sites) + 2} cores, and has {len(cores)}")
    own = {site: [cores.pop() for _ in range(each)] for site in FLEET.sites}
    shared, net = [cores.pop()], f"127.{random.randrange(20, 250)}.{random.randrange(250)}"
    places = {
        host: Place(f"{net}.{number}", ("taskset", "-c", ",".join(map(str, own.get(host, shared)))))
        for number, host in enumerate(HOSTS, 1)
    }
    return places, cores[: 2 ** int(math.log2(min(len(cores), 8)))]


def _on_each_core(
    cores: list[int], access: Access, name: str, work: Callable[[Analysts], Awaitable[T]]
) -> list[T]:
    with ProcessPoolExecutor(len(cores)) as pool:
        return list(pool.map(partial(_on_one_core, access, name, work), cores, range(len(cores))))


def _on_one_core(
    access: Access, name: str, work: Callable[[Analysts], Awaitable[T]], core: int, number: int
) -> T:
    async def play() -> T:
        # uvloop reports each handshake that fails after its try was given up.
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        async with Analysts(access, f"{name}-{number}", own_addresses=True) as analysts:
            return await work(analysts)

    os.sched_setaffinity(0, {core})
    return uvloop.run(play())


async def _press(at_a_time: int, analysts: Analysts) -> float:
    """Keep some requests open, and return the jobs that were decided in a second."""
    from_s, decided = time.monotonic() + WARM_UP_S, 0

    async def one_after_another() -> None:
        nonlocal decided
        while time.monotonic() < from_s + USUAL_S:
            await analysts.submit(analysts.new_job())
            decided += from_s <= time.monotonic() < from_s + USUAL_S

    await asyncio.gather(*(one_after_another() for _ in range(at_a_time)))
    return decided / USUAL_S


async def _surge(rate: float, light_rate: float, patience_s: float, analysts: Analysts) -> Surge:
    began_s, lags_s = time.monotonic(), []
    jobs: list[tuple[float, asyncio.Task[float]]] = []
    waiting: set[asyncio.Task[float]] = set()
    while (now_s := time.monotonic() - began_s) < CROWD_S + (patience_s if waiting else 0):
        while len(jobs) < rate * min(now_s, CROWD_S) + light_rate * max(0, now_s - CROWD_S):
            waiting.add(task := asyncio.create_task(analysts.submit(analysts.new_job())))
            task.add_done_callback(waiting.discard)
            jobs.append((now_s, task))
        await asyncio.sleep(TICK_S)
        lags_s.append(time.monotonic() - began_s - now_s - TICK_S)
    times_s = [(at_s, at_s + task.result() if task.done() else math.inf) for at_s, task in jobs]
    for task in waiting:
        task.cancel()
    await asyncio.gather(*waiting, return_exceptions=True)
    return Surge(times_s, analysts.codes, float(np.percentile(lags_s, 99)))
