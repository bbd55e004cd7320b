"""Flies a fleet for a month on real processes, as its operator would, and measures what grows.

The hosts are loopback addresses. Satellites fail all the time, and new orbits come twice a day. Three satellites
manoeuvre, a tenth of them are replaced, and a station is added. One order stands, and each day three overlap.
Products and jobs expire, and each day has a backup. After a third of the days, the fleet is restored from one.

Each figure is the mean of a day's samples. The hosts' records grow by design, and are kept whole here for the check.
"""

import argparse
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from operator import itemgetter
from pathlib import Path

from benchmarks.harness import add_fleet, add_seed, print_table
from benchmarks.month.growth import DAY_S, print_samples, sampled
from benchmarks.month.hosts import OVERFLY, Hosts
from benchmarks.month.lives import to_merge
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.workloads.changes import FleetChange, read_changes
from overfly.workloads.faults import write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.make_changes import Happenings, write_changes
from overfly.workloads.workload import write_workload

Chore = tuple[float, Callable[[], object]]
_QUIET_S = DAY_S / 2
"""No job or fault comes for so long at the end of a life, so that its record is complete."""
_GROUND = "\n[ground]\nspeedup = 10\nbackhaul_mbps = 1000\n"


def hand_in(hosts: Hosts, change: FleetChange) -> None:
    version = change.version
    if version.nodes and version.nodes.joining:
        hosts.add(change.fleet_path)
    notice = f"+{version.from_s - version.at_s:.0f}"
    hosts.call("fleet change" if version.nodes else "orbits update", change.fleet_path, "--from", notice)


def back_up(hosts: Hosts) -> Path:
    """Take a whole backup with the last one's help, and then delete that."""
    earlier, folder = (
        sorted(hosts.folder.glob("backups/[0-9]*")),
        hosts.folder / f"backups/{hosts.now_s():09.0f}",
    )
    hosts.call("backup", folder, *(f"--reuse={last}" for last in earlier[-1:]))
    for old in earlier:
        shutil.rmtree(old)
    return folder


def order(hosts: Hosts, west: float, *options: str) -> None:
    box = f"--bbox={west},-23.7,{west + 0.3},-23.5"
    hosts.call("order mosaic", box, "--tile-mb", 500, "--deadline", "8h", *options)


def chores(hosts: Hosts, changes: Sequence[FleetChange], days: int) -> Iterator[Chore]:
    yield 0, partial(order, hosts, 15, "--every", "day")
    for change in changes:
        yield change.version.at_s, partial(hand_in, hosts, change)
    for day in range(days):
        yield (day + 0.9) * DAY_S, partial(back_up, hosts)
        for number in range(3):
            yield (day + 0.2) * DAY_S, partial(order, hosts, 20 + day / 2 + number / 10)


def operate(hosts: Hosts, due: Sequence[Chore]) -> int:
    """Do each chore at its time, or after the one before it. Return how many have failed."""
    failed = 0
    for at_s, chore in sorted(due, key=itemgetter(0)):
        time.sleep(hosts.wall_s_until(at_s))
        try:
            chore()
        except OverflyError as error:
            failed += 1
            print(f"On day {hosts.now_s() / DAY_S + 1:.1f}, {error}", flush=True)
    return failed


def live(hosts: Hosts, due: Sequence[Chore], until_s: float, args: argparse.Namespace) -> int:
    """Play one life of the fleet, back it up and stop it. Return how many things went wrong."""
    life, hours = hosts.life, 24 * args.days
    life.mkdir(exist_ok=True)
    from_s, last_s = max(0, hosts.now_s() + 60 * args.speed), until_s - _QUIET_S
    jobs = make_workload(args.seed, args.days * args.jobs_a_day, hours, max_tiles=6)
    write_workload(life / "workload.jsonl", [job for job in jobs if from_s <= job.at_s < last_s])
    faults = make_churn(hosts.fleet, args.seed, hours)
    write_faults(life / "churn.jsonl", [fault for fault in faults if from_s <= fault.at < last_s])
    with ExitStack() as held:
        held.callback(hosts.stop)
        hosts.start(*hosts.names)
        hosts.await_status(hosts.names[0], "serving")
        hosts.call("expiry keep", "--products-days", args.keep_days, "--jobs-days", 2 * args.keep_days)
        files = "--workload", life / "workload.jsonl", "--out", life / "played"
        clients = held.enter_context(hosts.spawn("clients", "play", hosts.bundles, *files))
        held.callback(clients.terminate)
        failed = operate(hosts, due) + bool(clients.wait())
        back_up(hosts)
        ended = [name for name, launcher in hosts.launchers.items() if launcher.poll() is not None]
    print(f"Commands that failed: {failed}. Hosts that ended by themselves: {len(ended)}.", flush=True)
    return failed + len(ended)


def write_fleets(args: argparse.Namespace) -> tuple[Path, list[FleetChange]]:
    fleet, folder = load_fleet(args.fleet), args.out / "fleets"
    args.out.mkdir(parents=True)
    (start := args.out / "fleet.toml").write_text(args.fleet.read_text() + ("" if fleet.ground else _GROUND))
    tenth = len(fleet.satellites) // 10
    write_changes(start, folder, args.seed, Happenings(24 * args.days, 12, 3, tenth, tenth, 1))
    return folder / "fleet.toml", read_changes(folder / "changes.jsonl", load_fleet(folder / "fleet.toml"))


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("out", type=Path, help="a new folder, for the hosts' data and the merged record")
    add_fleet(parser, "small.toml")
    add_seed(parser, 0)
    parser.add_argument("--days", type=int, default=30, help="3 or more")
    parser.add_argument("--jobs-a-day", type=int, default=100)
    parser.add_argument("--speed", type=float, default=250)
    parser.add_argument("--keep-days", type=float, default=2, help="of products; jobs are kept twice as long")


def run(args: argparse.Namespace) -> bool:
    fleet_path, changes = write_fleets(args)
    hosts, restore_s = Hosts(args.out, fleet_path, args.speed), args.days // 3 * DAY_S
    due, first = list(chores(hosts, changes, args.days)), hosts.life
    with sampled(hosts, args.days):
        wrong = live(hosts, [chore for chore in due if chore[0] < restore_s], restore_s, args)
        hosts.restore(max(args.out.glob("backups/[0-9]*")))
        wrong += live(hosts, [chore for chore in due if chore[0] >= restore_s], args.days * DAY_S, args)
    print_samples(args.out / "samples.jsonl")
    times = [(words, len(each), statistics.median(each), max(each)) for words, each in hosts.took_s.items()]
    print_table(("command", "runs", "median, s", "longest, s"), times)
    parts, record = to_merge((first, hosts.life), args.out / "played"), args.out / "record"
    print(hosts.run("merge", hosts.bundles, *parts, "--out", record), flush=True)
    return not (subprocess.run([*OVERFLY, "check", record]).returncode or wrong)
