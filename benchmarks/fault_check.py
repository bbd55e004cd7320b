"""Runs independent clients against real processes, while ground control is attacked and satellites churn.

    python -m benchmarks fault_check OUT [--seed N] [--parts]

Three clients race to submit each job, others clash with its key, cancel it, poll, list and fetch at all five sites.
The faults are aimed at the leader of the moment. `fault_verdict.py` then judges what the clients saw, and OUT is
a record for `overfly check` as well. On a slow machine the faults fall behind, so jobs and churn go on until they are
over. The run fails if a fault struck only after the last new job all the same, since that was no test under load.

With `--parts`, each fault strikes just one of the leader's processes, and every fifth job has a deadline that may be
refused. A fault file cannot state such faults, so that run is not for `overfly check`.
"""

import argparse
import asyncio
import hashlib
import json
import random
import shutil
import signal
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path
from typing import Any

import aiohttp
import psutil

from benchmarks.fault_verdict import ENDINGS, Exchange, judge
from benchmarks.harness import add_seed
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runs.events import EventLog, read_event_file
from overfly.runs.record import WORKLOAD, Record
from overfly.runtime.host.injector import Injector
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.launch.local import deploy_locally, renew_credentials
from overfly.runtime.layout import Folders
from overfly.runtime.stats import Stat
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.workload import Submission, write_workload

SMALL = Path(__file__).parents[1] / "examples" / "small.toml"
SPEED, HOURS, JOBS, POLLERS = 120, 7, 800, 6
MAX_HOURS = 240
ACTS = ("reboot", "pause", "isolate", "dropout", "all", "isolate two", "rollback", "two")
PARTS = ("overfly api", "site", "etcd", "overfly planner", "overfly shard", "overfly forks")


class Clients:
    def __init__(self, http: aiohttp.ClientSession, supervisor: Supervisor, seed: int) -> None:
        self.http, self.clock, self.urls = http, supervisor.clock, supervisor.deployment.urls()
        self.chance = random.Random(seed)
        self.seen: list[Exchange] = []
        self.known: dict[str, str] = {}

    async def ask(self, client: str, call: str, key: str, job: Any = None, site: str = "") -> Exchange:
        site = site or self.chance.choice(list(self.urls))
        method, path = {
            "submit": ("POST", ""),
            "clash": ("POST", ""),
            "status": ("GET", f"/{key}"),
            "product": ("GET", f"/{key}/product"),
            "cancel": ("DELETE", f"/{key}"),
            "list": ("GET", "?limit=1000"),
        }[call]
        seen = Exchange(client, call, key, site, self.clock.now(), time.monotonic())
        try:
            async with self.http.request(method, f"{self.urls[site]}/v1/jobs{path}", json=job) as response:
                body = await response.read()
            seen.code = response.status
        except (aiohttp.ClientError, TimeoutError):
            body = b""
        seen.returned, seen.returned_wall_s = self.clock.now(), time.monotonic()
        if seen.code == 200 and call == "product":
            seen.sha256 = hashlib.sha256(body).hexdigest()
        elif seen.code == 200 and call == "list":
            page = json.loads(body)
            seen.listed, seen.whole = [(j["key"], j["status"]) for j in page["jobs"]], page["next"] is None
        elif seen.code in (200, 201, 409):
            said = json.loads(body)
            seen.status, seen.reason = said.get("status"), said.get("reason")
            if seen.status and self.known.get(key) not in ENDINGS:
                self.known[key] = seen.status
        self.seen.append(seen)
        return seen

    async def insist(self, client: str, call: str, key: str, job: Any = None, tries: int = 10**6) -> None:
        for _ in range(tries):
            if (await self.ask(client, call, key, job)).code not in (None, 503):
                return
            await asyncio.sleep(0.1)

    async def order(self, line: Submission) -> None:
        job: Any = line.job
        key = job["key"]
        await asyncio.gather(*(self.insist(f"racer-{n}", "submit", key, job) for n in range(3)))
        if key not in self.known:
            return
        await self.insist("racer-0", "clash", key, job | {"priority": "urgent", "deadline_s": 40_000})
        if self.chance.random() < 0.2:
            await self.until(line.at_s + self.chance.uniform(0, 5000))
            await asyncio.gather(*(self.insist(f"racer-{n}", "cancel", key) for n in range(2)))
        while self.known[key] not in ENDINGS:
            await asyncio.sleep(0.3)
            await self.ask("racer-0", "status", key)
        if self.known[key] == "delivered":
            await self.insist("racer-0", "product", key, tries=300)
        await self.until(self.clock.now() + self.chance.uniform(0, 1200))
        await self.insist("racer-1", "submit", key, job)
        await self.insist("racer-1", "clash", key, job | {"deadline_s": 40_000})

    async def poll(self, client: str) -> None:
        while True:
            await asyncio.sleep(0.02)
            if self.known:
                call = self.chance.choices(("status", "product", "list"), (20, 4, 1))[0]
                await self.ask(client, call, self.chance.choice(list(self.known)))

    async def sweep(self) -> None:
        """Ask every site for every job and product."""

        async def at(site: str) -> None:
            for key, status in list(self.known.items()):
                await self.ask(f"sweep-{site}", "status", key, site=site)
                if status == "delivered":
                    await self.ask(f"sweep-{site}", "product", key, site=site)

        await asyncio.gather(*map(at, self.urls))

    async def until(self, time_s: float) -> None:
        while self.clock.now() < time_s:
            await asyncio.sleep(max(0.005, (time_s - self.clock.now()) / SPEED))


def aim(act: str, now_s: float, leader: str, others: list[str]) -> list[Fault]:
    at_s = round(now_s + 5)
    return {
        "reboot": [Fault(at_s, "reboot", leader, for_s=500)],
        "pause": [Fault(at_s, "pause", leader, for_s=900)],
        "isolate": [Fault(at_s, "isolate", nodes=(leader,), for_s=900)],
        "isolate two": [Fault(at_s, "isolate", nodes=(leader, others[0]), for_s=900)],
        "dropout": [Fault(at_s, "dropout", leader, for_s=300)],
        "rollback": [Fault(at_s + 900, "rollback", leader, for_s=100, age_s=900)],
        "all": [Fault(at_s, "reboot", site, for_s=200) for site in (leader, *others)],
        "two": [
            Fault(at_s + 900, "rollback", leader, for_s=200, age_s=900),
            Fault(at_s + 900, "dropout", others[0], for_s=200),
        ],
    }[act]


async def leader_at(supervisor: Supervisor, clients: Clients, share_of_run: float) -> str:
    """Wait for this share of the run, and until every site serves. Then return the leader."""
    sites, events = list(clients.urls), supervisor.deployment.folders.events
    await clients.until(share_of_run * HOURS * 3600)
    while not all(supervisor.stats[site, Stat.SERVING] for site in sites):
        await asyncio.sleep(0.1)
    reservations = (e for site in sites for e in read_event_file(events / f"{site}.jsonl", ("booked",)))
    return str(max(reservations, key=lambda event: event["t"])["node"])


async def attack_parts(supervisor: Supervisor, clients: Clients, log: EventLog) -> None:
    acts = [(part, number) for number in (signal.SIGSTOP, signal.SIGKILL) for part in PARTS]
    for turn, (part, number) in enumerate(acts, 1):
        leader = await leader_at(supervisor, clients, turn / (len(acts) + 1))
        site, now_s = psutil.Process(supervisor.pid(leader)), clients.clock.now()
        family = site.children(recursive=True)
        struck = [site] if part == "site" else [p for p in family if p.name().startswith(part[:15])]
        assert struck, f"{leader} has no {part}"
        print(f"{now_s:7.0f} s  {number.name} {part}: {leader}; {len(clients.known)} jobs", flush=True)
        log.write(now_s, leader, "fault", {"at": now_s, "kind": f"{number.name} {part}", "phase": "begin"})
        for sent, for_s in ((number, 900), (signal.SIGCONT, 600)):
            for process in struck:
                with suppress(psutil.NoSuchProcess):
                    process.send_signal(sent)
            await clients.until(clients.clock.now() + for_s)
        await clients.sweep()


def orphans_among(family: dict[psutil.Process, str], sites: int) -> list[str]:
    """Return the processes that are missing, surplus or still running.

    `family` was listed just before the fleet stopped.
    """
    names = Counter(name[:15] for name in family.values())
    surplus = [name for name in ("overfly api", "etcd", "overfly forks") if names[name] != sites]
    return [*(f"{names[name]} of {name}" for name in surplus), *(str(p) for p in family if p.is_running())]


async def attack(supervisor: Supervisor, clients: Clients, log: EventLog, faults: list[Fault]) -> None:
    sites = list(clients.urls)
    for number, act in enumerate(ACTS, 1):
        leader = await leader_at(supervisor, clients, number / (len(ACTS) + 1))
        others = clients.chance.sample([site for site in sites if site != leader], len(sites) - 1)
        aimed = aim(act, clients.clock.now(), leader, others)
        print(f"{aimed[0].at:7.0f} s  {act}: {leader}; {len(clients.known)} jobs", flush=True)
        faults += aimed
        playing = asyncio.create_task(Injector(supervisor, aimed, log).play())
        await clients.until(max(fault.at + (fault.for_s or 0) for fault in aimed) + 600)
        playing.cancel()
        await clients.sweep()


def endless_workload(seed: int, parts: bool) -> Iterator[Submission]:
    """Yield the seed's `JOBS` jobs, and then those of further seeds at the same rate."""
    for turn in count():
        for number, line in enumerate(
            make_workload(seed + turn, JOBS, HOURS, max_tiles=3, deadline_s=14_400)
        ):
            job: Any = line.job
            tight = {"deadline_s": 1200} if parts and number % 5 == 0 else {}
            yield Submission(line.at_s + turn * HOURS * 3600, job | tight)


async def play(
    supervisor: Supervisor, log: EventLog, seed: int, parts: bool
) -> tuple[list[Exchange], list[str]]:
    deployment = supervisor.deployment
    churn, to_come = Injector(supervisor, [], log), make_churn(deployment.fleet, seed, MAX_HOURS, 0.1)
    faults: list[Fault] = []
    work: list[Submission] = []
    http = aiohttp.ClientSession(
        headers={"Authorization": f"Bearer {deployment.token}"}, timeout=aiohttp.ClientTimeout(2)
    )
    async with http, supervisor.started(founding=True) as tasks:
        clients = Clients(http, supervisor, seed)
        supervisor.run_clock()
        pollers = [tasks.create_task(clients.poll(f"poller-{n}")) for n in range(POLLERS)]
        attacking = tasks.create_task(
            attack_parts(supervisor, clients, log) if parts else attack(supervisor, clients, log, faults)
        )
        orders = []
        for line in endless_workload(seed, parts):
            if len(work) >= JOBS and attacking.done():
                break
            while to_come and to_come[0].at <= line.at_s:
                faults.append(to_come.pop(0))
                tasks.create_task(churn.inject(faults[-1]))
            await clients.until(line.at_s)
            work.append(line)
            orders.append(tasks.create_task(clients.order(line)))
        await asyncio.gather(*orders)
        for poller in pollers:
            poller.cancel()
        limit_s = work[-1].at_s + 12 * 3600
        satellites = [satellite.name for satellite in deployment.fleet.satellites]
        while clients.clock.now() < limit_s and any(map(churn.may_hold_pieces, satellites)):
            await asyncio.sleep(0.5)
        await clients.sweep()
        family = {}
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                family[process] = process.name()
    write_faults(deployment.folders.events.parent / "faults.jsonl", sorted(faults, key=lambda f: f.at))
    write_workload(deployment.folders.events.parent / WORKLOAD, work)
    return clients.seen, orphans_among(family, len(clients.urls))


def attack_and_judge(out: Path, seed: int, parts: bool) -> int:
    with tempfile.TemporaryDirectory() as temporary:
        inputs = Path(temporary)
        (inputs / "fleet.toml").write_text(SMALL.read_text() + "\n[overfly]\narchive_after_h = 0.05\n")
        write_workload(inputs / "workload.jsonl", [])
        record = Record.create(out, inputs / "fleet.toml", inputs / "workload.jsonl", None)
    fleet, began_s = load_fleet(out / "fleet.toml"), time.monotonic()
    folders = Folders(out / "disks", out / "events", out / "logs")
    shutil.rmtree(folders.work, ignore_errors=True)
    with ExitStack() as held:
        renew_credentials(deployment := deploy_locally(fleet, folders, held))
        supervisor = Supervisor(deployment, fleet.names, SPEED, 0.0)
        seen, orphans = asyncio.run(play(supervisor, record.events("_injector"), seed, parts))
    for name, calls in (
        ("exchanges", seen),
        ("history", [s for s in seen if s.call not in ("list", "clash")]),
    ):
        (out / f"{name}.jsonl").write_text("".join(json.dumps(vars(call)) + "\n" for call in calls))
    end_s, wall_s = seen[-1].returned, time.monotonic() - began_s
    record.write_contacts(ContactPlan(fleet, folders.contacts).rows(0, supervisor.clock.now()), Counter())
    record.finish(speed=SPEED, wall_s=wall_s, cpu_s=0, peak_memory_mb=0, crashes=supervisor.crashes)
    print(f"{end_s / 3600:.1f} mission hours in {wall_s:.0f} s; {supervisor.crashes} crashes")
    print("orphans:", orphans)
    return judge(out) or int(bool(orphans))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("out", type=Path, metavar="OUT")
    add_seed(parser, 1)
    parser.add_argument("--parts", action="store_true", help="strike one of the leader's processes at a time")
    parser.add_argument(
        "--judge-only", action="store_true", help="run nothing, and judge the record in OUT again"
    )


def run(args: argparse.Namespace) -> bool:
    out = args.out.absolute()
    return not (judge(out) if args.judge_only else attack_and_judge(out, args.seed, args.parts))
