"""Flies a fleet for a month on real processes, as its operator would, and measures what grows.

The hosts are loopback addresses. Satellites fail all the time, and new orbits come twice a day. Three satellites
manoeuvre, a tenth of them are replaced, and a station is added. Products and jobs expire, and each day has a backup.
With `--upgrade-from`, the hosts begin on that release, and are upgraded one at a time on the first day.

All of it is done with the `overfly` command. Each figure is the mean of a day's samples. The hosts' records grow
by design, up to `--keep-mb`, and are kept whole here for the check.
"""

import argparse
import json
import random
import shutil
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from operator import itemgetter
from pathlib import Path

import psutil

from benchmarks.harness import add_fleet, add_seed, print_table
from overfly.model.errors import OverflyError
from overfly.model.fleet_file import load_fleet
from overfly.model.timeouts import HUNG_WALL_S, ROUND_WALL_S
from overfly.runtime.cluster.file import read_cluster
from overfly.workloads.changes import FleetChange, read_changes
from overfly.workloads.faults import write_faults
from overfly.workloads.generate import make_churn, make_workload
from overfly.workloads.make_changes import Happenings, write_changes
from overfly.workloads.workload import write_workload

DAY_S = 86400
SAMPLES_A_DAY = 6
THIS_RELEASE = (sys.executable, "-m", "overfly")


class Hosts:
    """A cluster on loopback, with a host for each control site. All its files are in `folder`."""

    def __init__(self, folder: Path, fleet_path: Path, speed: float, release: Sequence[str]) -> None:
        self.folder, self.bundles, self.fleet = folder, folder / "bundles", load_fleet(fleet_path)
        self.launchers: dict[str, subprocess.Popen[bytes]] = {}
        self.took_s: defaultdict[str, list[float]] = defaultdict(list)
        """The wall time of each command, by its first words."""
        self._net = f"127.{random.randrange(2, 255)}.{random.randrange(256)}"
        hosts = [f"--host=h{number}={self._net}.{number}" for number in range(1, len(self.fleet.sites) + 1)]
        timing = "--speed", speed, "--start-in", 45
        self.run("cluster init", self.bundles, "--fleet", fleet_path, *hosts, *timing, release=release)
        self._cluster = read_cluster(self.bundles / "cluster.toml")
        self.first_names = [host.name for host in self._cluster.hosts]

    def now_s(self) -> float:
        return self._cluster.mission_s(time.time())

    def wall_s_until(self, time_s: float) -> float:
        return max(0.0, time_s - self.now_s()) / self._cluster.speed

    def run(self, words: str, *arguments: object, release: Sequence[str] = THIS_RELEASE) -> str:
        began_s = time.monotonic()
        done = subprocess.run(
            [*release, *words.split(), *map(str, arguments)], capture_output=True, text=True
        )
        if done.returncode:
            raise OverflyError(f"`overfly {words}` ended with {done.returncode}: {done.stdout}{done.stderr}")
        self.took_s[words].append(time.monotonic() - began_s)
        return done.stdout

    def spawn(self, name: str, *line: object) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("ab") as log:
            return subprocess.Popen(list(map(str, line)), stdout=log, stderr=log)

    def start(self, name: str, release: Sequence[str] = THIS_RELEASE) -> None:
        options = "--data", self.folder / name, "--faults", self.folder / "churn.jsonl"
        self.launchers[name] = self.spawn(name, *release, "host", self.bundles / "hosts" / name, *options)

    def stop(self, *names: str) -> None:
        """Stop these hosts, or all."""
        for name in names or self.launchers:
            self.launchers[name].terminate()
        for name in names or self.launchers:
            self.launchers[name].wait()

    def add(self, fleet_path: Path) -> None:
        """Start a host for the nodes that this fleet file adds."""
        number = len(self.launchers) + 1
        self.run("cluster add-host", self.bundles, f"h{number}={self._net}.{number}", "--fleet", fleet_path)
        self.start(f"h{number}")
        self.await_status(f"h{number}", "mission_s")

    def await_status(self, name: str, field: str) -> None:
        """Wait until a host writes a status in which `field` is not empty."""
        since_s, give_up_s = self.now_s(), time.monotonic() + 3 * HUNG_WALL_S
        while time.monotonic() < give_up_s and self.launchers[name].poll() is None:
            with suppress(FileNotFoundError):
                status = json.loads((self.folder / name / "status.json").read_bytes())
                if status["mission_s"] > since_s and status[field]:
                    return
            time.sleep(ROUND_WALL_S)
        raise OverflyError(f"{name} has not come up; see {self.folder / name}.log")


def upgrade(hosts: Hosts) -> None:
    for name in hosts.first_names:
        hosts.stop(name)
        with (hosts.folder / "restarts.jsonl").open("a") as restarts:
            print(json.dumps({"kind": "reboot", "host": name, "from": time.time()}), file=restarts)
        hosts.start(name)
        hosts.await_status(name, "serving")


def hand_in(hosts: Hosts, change: FleetChange) -> None:
    version = change.version
    if version.nodes and version.nodes.joining:
        hosts.add(change.fleet_path)
    options = "--from", f"+{version.from_s - version.at_s:.0f}", "--data", hosts.bundles
    hosts.run("fleet change" if version.nodes else "orbits update", change.fleet_path, *options)


def back_up(hosts: Hosts, day: int) -> None:
    """Take a whole backup with the last one's help, and then delete that."""
    earlier = sorted((hosts.folder / "backups").glob("[0-9]*"))
    reuse = [f"--reuse={last}" for last in earlier[-1:]]
    hosts.run("backup", hosts.folder / "backups" / f"{day:04}", *reuse, "--data", hosts.bundles)
    for folder in earlier:
        shutil.rmtree(folder)


def operate(hosts: Hosts, changes: Sequence[FleetChange], args: argparse.Namespace) -> int:
    """Do each of the operator's chores at its time, or after the one before it. Return how many have failed."""
    days = "--products-days", args.keep_days, "--jobs-days", 2 * args.keep_days
    chores: list[tuple[float, Callable[[], object]]] = [
        *[(DAY_S / 4, partial(upgrade, hosts))] * bool(args.upgrade_from),
        (DAY_S / 4, partial(hosts.run, "expiry keep", *days, "--data", hosts.bundles)),
        *((max(DAY_S / 4, change.version.at_s), partial(hand_in, hosts, change)) for change in changes),
        *((day * DAY_S, partial(back_up, hosts, day)) for day in range(1, args.days + 1)),
    ]
    failed = 0
    for at_s, chore in sorted(chores, key=itemgetter(0)):
        time.sleep(hosts.wall_s_until(at_s))
        try:
            chore()
        except OverflyError as error:
            failed += 1
            print(f"On day {hosts.now_s() / DAY_S + 1:.1f}, {error}", flush=True)
    return failed


def memory_mb(hosts: Hosts) -> dict[str, float]:
    """Return the mean memory of each kind of process. What they share is split between them."""
    nodes = {folder.name for folder in hosts.folder.glob("h*/disks/nodes/*")}
    sizes = defaultdict[str, list[float]](list)
    for launcher in list(hosts.launchers.values()):
        for process in _family(launcher.pid):
            with suppress(psutil.Error):
                kind = "launcher" if process.pid == launcher.pid else process.name()
                if kind in nodes or kind.isdigit():
                    kind = (
                        "site" if kind in hosts.fleet.sites else "satellite" if kind.isdigit() else "station"
                    )
                elif process.ppid() == launcher.pid:
                    kind = "fork server"
                sizes[kind].append(process.memory_full_info().pss / 1e6)
    means = {f"memory: each {kind}": statistics.fmean(each) for kind, each in sizes.items()}
    return means | {"memory: in all": sum(map(sum, sizes.values()))}


def _family(pid: int) -> list[psutil.Process]:
    with suppress(psutil.Error):
        return [process := psutil.Process(pid), *process.children(recursive=True)]
    return []


def disk_mb(hosts: Hosts) -> dict[str, float]:
    """Return the room that each kind of folder takes, on all hosts together."""
    blocks = Counter[str]()
    for top in ("backups", *hosts.launchers):
        # A folder may vanish while it is listed, as that of a satellite which drops out.
        with suppress(FileNotFoundError):
            for path in (hosts.folder / top).rglob("*"):
                with suppress(FileNotFoundError):
                    blocks[_kind_of(path.relative_to(hosts.folder), hosts.fleet.sites)] += (
                        path.lstat().st_blocks
                    )
    return {f"disk: {kind}": count * 512 / 1e6 for kind, count in blocks.items()}


def _kind_of(path: Path, sites: Sequence[str]) -> str:
    match path.parts:
        case ("backups", *_):
            return "backups"
        case (_, "record", *_):
            return "record"
        case (_, "disks", "nodes", node, name, *_) if node in sites:
            return f"sites' {name.partition('.')[0]}"
        case (_, "disks", "nodes", *_):
            return "other nodes"
        case (_, "disks", "contacts" | "catalogues" as name, *_):
            return name
    return "the rest"


@contextmanager
def sampled(hosts: Hosts, days: int) -> Iterator[None]:
    """Add a line to `samples.jsonl` every few mission hours, until the block ends."""
    over = threading.Event()

    def sample() -> None:
        for number in range(days * SAMPLES_A_DAY):
            if over.wait(hosts.wall_s_until((number + 0.5) * DAY_S / SAMPLES_A_DAY)):
                return
            with (hosts.folder / "samples.jsonl").open("a") as file:
                print(json.dumps([number // SAMPLES_A_DAY + 1, memory_mb(hosts) | disk_mb(hosts)]), file=file)

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield
    finally:
        over.set()
        sampler.join()


def print_samples(path: Path) -> None:
    samples = defaultdict[str, defaultdict[int, list[float]]](lambda: defaultdict(list))
    for day, figures in map(json.loads, path.read_text().splitlines()):
        for name, figure in figures.items():
            samples[name][day].append(figure)
    shown = sorted({1, *range(day, 0, -max(1, day // 6))})
    rows = [
        [name, *(statistics.fmean(samples[name][day] or [0]) for day in shown)] for name in sorted(samples)
    ]
    print_table(("MB on day", *map(str, shown)), rows)


def write_inputs(args: argparse.Namespace) -> list[FleetChange]:
    hours, tenth = 24 * args.days, len(load_fleet(args.fleet).satellites) // 10
    write_changes(args.fleet, args.out / "fleets", args.seed, Happenings(hours, 12, 3, tenth, tenth, 1))
    fleet = load_fleet(args.out / "fleets" / "fleet.toml")
    jobs = make_workload(args.seed, args.days * args.jobs_a_day, hours, max_tiles=6)
    write_workload(args.out / "workload.jsonl", jobs)
    write_faults(args.out / "churn.jsonl", make_churn(fleet, args.seed, hours))
    (args.out / "restarts.jsonl").touch()
    return read_changes(args.out / "fleets" / "changes.jsonl", fleet)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("out", type=Path, help="a new folder, for the hosts' data and the merged record")
    add_fleet(parser, "small.toml")
    add_seed(parser, 0)
    parser.add_argument("--days", type=int, default=30)
    parser.add_argument("--jobs-a-day", type=int, default=100)
    parser.add_argument("--speed", type=float, default=400)
    parser.add_argument("--keep-days", type=float, default=2, help="of products; jobs are kept twice as long")
    parser.add_argument("--upgrade-from", metavar="PROGRAM", help="the `overfly` of the release before")


def run(args: argparse.Namespace) -> bool:
    out, changes = args.out, write_inputs(args)
    release = [args.upgrade_from] if args.upgrade_from else THIS_RELEASE
    hosts = Hosts(out, out / "fleets" / "fleet.toml", args.speed, release)
    with ExitStack() as held:
        held.callback(hosts.stop)
        for name in hosts.first_names:
            hosts.start(name, release)
        files = "--workload", out / "workload.jsonl", "--out", out / "played"
        clients = held.enter_context(hosts.spawn("clients", *THIS_RELEASE, "play", hosts.bundles, *files))
        held.callback(clients.terminate)
        with sampled(hosts, args.days):
            failed = operate(hosts, changes, args) + bool(clients.wait())
        ended = [name for name, launcher in hosts.launchers.items() if launcher.poll() is not None]
    print_samples(out / "samples.jsonl")
    parts = (out / name / "record" for name in hosts.launchers)
    faults = "--faults", out / "churn.jsonl", "--host-faults", out / "restarts.jsonl"
    print(hosts.run("merge", hosts.bundles, out / "played", *parts, *faults, "--out", out / "record"))
    times = [(words, len(each), statistics.median(each), max(each)) for words, each in hosts.took_s.items()]
    print_table(("command", "runs", "median, s", "longest, s"), times)
    print(f"Commands that failed: {failed}. Hosts that ended by themselves: {len(ended)}.", flush=True)
    is_broken = subprocess.run([*THIS_RELEASE, "check", out / "record"]).returncode
    return not (is_broken or failed or ended)
