"""Admissions a second on real processes, when the leader plans alone and when the other sites lend it workers.

python -m benchmarks.lending examples/kestrel-x10.toml FOLDER

Each control site is a host on loopback, held to three cores so that it has one planner worker. The leader plans
alone if they share an address. No satellite runs, and at speed 1 few are missed in so short a time. Jobs are sent
as fast as they are answered, each not to start before its time in the workload.
"""

import argparse
import os
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import cast

from overfly.client import Client
from overfly.model.errors import Refused
from overfly.model.fleet_file import load_fleet
from overfly.runtime.cluster import kits
from overfly.runtime.cluster.file import Cluster, Host
from overfly.traffic.events import skim
from overfly.traffic.generate import make_workload
from overfly.traffic.workload import Submission

CLIENTS, CORES_EACH = 16, 3
KESTREL_JOBS_AN_HOUR = 375
PATIENCE_WALL_S = 1800


def measure(fleet_path: Path, folder: Path, jobs: int, *, lending: bool) -> None:
    fleet, here = load_fleet(fleet_path), folder / ("lending" if lending else "alone")
    stations = tuple(station.name for station in fleet.stations if not station.control)
    satellites = fleet.names[: len(fleet.satellites)]
    hosts = [
        Host(site, f"127.61.0.{1 + i * lending}", 8000 + 10 * i, (site,))
        for i, site in enumerate(fleet.sites)
    ]
    hosts += [Host("stations", "127.61.1.1", 8100, stations), Host("absent", "127.61.2.1", 1100, satellites)]
    kits.create(here / "kits", fleet_path, Cluster(1, datetime.now(UTC), tuple(hosts)))
    (folder / "contacts").mkdir(exist_ok=True)
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as held:
        for i, host in enumerate(hosts[:-1]):
            (here / host.name / "disks").mkdir(parents=True)
            (here / host.name / "disks/contacts").symlink_to(folder.absolute() / "contacts")
            command = f"-m overfly host kits/hosts/{host.name} --data {host.name}".split()
            own = [cores[(CORES_EACH * i + k) % len(cores)] for k in range(CORES_EACH)]
            pin = partial(os.sched_setaffinity, 0, own)
            process = held.enter_context(
                subprocess.Popen([sys.executable, *command], cwd=here, preexec_fn=pin)
            )
            held.callback(process.terminate)
        while not all((here / host.name / "status.json").exists() for host in hosts[:-1]):
            time.sleep(1)
        hours = jobs / (KESTREL_JOBS_AN_HOUR * len(satellites) / 480)
        with ThreadPoolExecutor(CLIENTS) as clients:
            lines = make_workload(0, jobs, hours)
            shares = clients.map(partial(submit, here / "kits"), (lines[i::CLIENTS] for i in range(CLIENTS)))
            answered_s = sorted(time_s for share in shares for time_s in share)
    warm_s = answered_s[len(lines) // 4 :]
    plans = [e for site in fleet.sites for e in skim(here / site / "record/events", ("planned",))]
    print(
        f"{here.name}: {(len(warm_s) - 1) / (warm_s[-1] - warm_s[0]):.1f} jobs a second, after the first quarter"
    )
    print(f"  {len(lines)} jobs took these plans:", dict(Counter(e.get("lender", "own") for e in plans)))
    print(f"  of {sum(e['ms'] for e in plans) / len(plans):.0f} ms on average")


def submit(kit: Path, lines: list[Submission]) -> list[float]:
    """When each was answered."""
    answered_s = []
    with Client.from_folder(kit, patience_s=PATIENCE_WALL_S) as client:
        for line in lines:
            with suppress(Refused):
                client.submit(cast(dict[str, object], line.job) | {"not_before_s": line.at_s})
            answered_s.append(time.monotonic())
    return answered_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--jobs", type=int, default=1500)
    args = parser.parse_args()
    for lending in (False, True):
        measure(args.fleet, args.folder, args.jobs, lending=lending)


if __name__ == "__main__":
    main()
