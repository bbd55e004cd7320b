"""Times admissions, status reads, batches and a change of leader, with the control sites far apart.

The small fleet runs as a cluster at speed 1, with Kestrel's two shards and eight plans at once. Packets between
stations are delayed. Clients and satellites are no distance from any station. It needs root and four cores.

    python -m benchmarks distance               at estimates of the real distances
    python -m benchmarks distance --ms 0 kills  only the change of leader, with all sites in one room
"""

import asyncio
import json
import time
from argparse import ArgumentParser, Namespace
from collections import Counter, defaultdict
from contextlib import suppress

import numpy as np
import uvloop

from benchmarks.distance.network import lay_out
from benchmarks.harness import print_table
from benchmarks.local_cluster import FLEET, HOSTS, Access, Analysts, LocalCluster, local_cluster
from overfly.model.calls.batch import BATCHES
from overfly.model.errors import InputError
from overfly.runtime.launch.local import raise_file_limit

REAL_MS = {
    "svalbard": {"oregon": 190, "puertollano": 85, "singapore": 210, "mingenew": 260, "punta-arenas": 290},
    "oregon": {"puertollano": 150, "singapore": 170, "mingenew": 215, "punta-arenas": 210},
    "puertollano": {"singapore": 170, "mingenew": 220, "punta-arenas": 230},
    "singapore": {"mingenew": 55, "punta-arenas": 350},
    "mingenew": {"punta-arenas": 330},
}
"""Round trips. They are estimates for ordinary routes over the Internet."""
PARTS = ("calls", "batches", "kills")
ANALYSTS, JOBS_AT_EACH_SITE, GAP_S, READS = 200, 20, 0.33, 3
BATCH_JOBS, BATCHES_AT_ONCE, BATCH_PATIENCE_S = 200, 3, 120
KILLS, PROBES, PROBE_GAP_S = 3, 12, 0.25


def add_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("parts", nargs="*", metavar="PART", help=f"of {', '.join(PARTS)}; default: all")
    parser.add_argument("--ms", type=float, help="one round trip between all stations")
    parser.add_argument("--jobs", type=int, default=3000, help="under way at the kills; default: 3000")


def run(args: Namespace) -> bool:
    def round_trip_s(a: str, b: str) -> float:
        real_ms = REAL_MS.get(a, {}).get(b) or REAL_MS.get(b, {}).get(a, 0)
        return (real_ms if args.ms is None or not real_ms else args.ms) / 1000

    if unknown := set(args.parts) - set(PARTS):
        raise InputError(f"there is no part `{min(unknown)}`; name any of {', '.join(PARTS)}")
    raise_file_limit()
    with local_cluster(lay_out(HOSTS, round_trip_s), "[policy.queue]\nmin_workers = 8\n") as cluster:
        access, leader = cluster.add_analysts(ANALYSTS), cluster.leader()
        trips_ms = {site: round(1000 * round_trip_s(site, leader)) for site in FLEET.sites}
        uvloop.run(_play(cluster, access, trips_ms, args))
        print(f"\nFailures: {cluster.failures()}.")
    return True


async def _play(cluster: LocalCluster, access: Access, trips_ms: dict[str, int], args: Namespace) -> None:
    parts = args.parts or PARTS
    async with Analysts(access, "job") as analysts:
        await asyncio.gather(*(analysts.submit(analysts.new_job(), [site]) for site in FLEET.sites * 2))
        if "calls" in parts:
            await _calls(analysts, trips_ms)
        if "batches" in parts:
            await _batches(analysts, max(trips_ms, key=trips_ms.__getitem__))
        if "kills" in parts:
            await _kills(analysts, cluster, args.jobs)


async def _calls(analysts: Analysts, trips_ms: dict[str, int]) -> None:
    """Send each site a job now and then, so that nothing queues, and read its status there."""
    admissions_s, reads_s = defaultdict(list), defaultdict(list)

    async def call(site: str, after_s: float) -> None:
        await asyncio.sleep(after_s)
        admissions_s[site].append(
            await analysts.submit(job := analysts.new_job(), [site], owner := next(owners))
        )
        for _ in range(READS):
            began_s = time.monotonic()
            async with owner.get(f"{analysts.urls[site]}/v1/jobs/{job['key']}") as said:
                await said.read()
                if said.ok:
                    reads_s[site].append(time.monotonic() - began_s)

    sites, owners = FLEET.sites * JOBS_AT_EACH_SITE, iter(analysts.sessions)
    await asyncio.gather(*(call(site, number * GAP_S) for number, site in enumerate(sites)))
    header = "site", "from the leader, ms", "admission p50, ms", "longest", "status p50, ms", "p99"
    rows = (
        (site, trips_ms[site], *_ms(admissions_s[site], 50, 100), *_ms(reads_s[site], 50, 99))
        for site in sorted(trips_ms, key=trips_ms.__getitem__)
    )
    print_table(header, rows)


async def _batches(analysts: Analysts, site: str) -> None:
    """Have a few analysts each send one batch to the farthest site, at the same time."""

    async def send(number: int) -> tuple[object, ...]:
        body = "\n".join(json.dumps(analysts.new_job()) for _ in range(BATCH_JOBS))
        began_s, codes, url = time.monotonic(), Counter[int](), analysts.urls[site] + BATCHES
        with suppress(TimeoutError):
            async with (
                asyncio.timeout(BATCH_PATIENCE_S),
                analysts.sessions[-number].post(url, data=body) as said,
            ):
                async for line in said.content:
                    codes.update([json.loads(line)["code"]] if line.strip() else [])
        decided = codes.total() - codes[503]
        return number, time.monotonic() - began_s, decided, codes[503], BATCH_JOBS - codes.total()

    rows = await asyncio.gather(*map(send, range(1, BATCHES_AT_ONCE + 1)))
    print_table((f"batch of {BATCH_JOBS} at {site}", "s", "decided", "503", "unanswered"), rows)


async def _kills(analysts: Analysts, cluster: LocalCluster, jobs: int) -> None:
    """Fill the fleet, and kill its leader's host a few times. A client's longest wait is the pause."""
    missing = iter(range(jobs - len(cluster.events("admitted"))))

    async def fill() -> None:
        for _ in missing:
            await analysts.submit(analysts.new_job())

    async def probe(after_s: float, sites: list[str]) -> float:
        await asyncio.sleep(after_s)
        return await analysts.submit(analysts.new_job(), sites)

    await asyncio.gather(*(fill() for _ in range(ANALYSTS // 2)))
    rows = []
    for _ in range(KILLS):
        leader, terms = cluster.leader(), len(cluster.events("elected"))
        live = len(cluster.events("admitted")) - len(cluster.events("delivered"))
        cluster.kill(leader)
        others = [site for site in FLEET.sites if site != leader]
        waits_s = await asyncio.gather(*(probe(number * PROBE_GAP_S, others) for number in range(PROBES)))
        began_s = time.monotonic()
        cluster.start(leader)
        await asyncio.to_thread(cluster.await_ready)
        rows.append(
            (leader, live, max(waits_s), len(cluster.events("elected")) - terms, time.monotonic() - began_s)
        )
    print_table(("killed", "live jobs", "longest wait, s", "elections", "ready again after, s"), rows)


def _ms(times_s: list[float], *ranks: int) -> list[int]:
    return [round(1000 * time_s) for time_s in np.percentile(times_s, ranks)]
