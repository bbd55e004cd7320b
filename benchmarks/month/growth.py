"""Samples what each kind of process and folder holds."""

import json
import statistics
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from benchmarks.harness import print_table
from benchmarks.month.hosts import Hosts

DAY_S = 86400
SAMPLES_A_DAY = 6


def of_processes(hosts: Hosts) -> dict[str, float]:
    """Return the mean memory and descriptors of each kind of process. What they share is split between them."""
    nodes = {folder.name for folder in hosts.life.glob("h*/disks/nodes/*")}
    found = defaultdict[str, list[float]](list)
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
                found[f"memory, MB: each {kind}"].append(process.memory_full_info().pss / 1e6)
                found[f"descriptors: each {kind}"].append(process.num_fds())
                found[f"threads: each {kind}"].append(process.num_threads())
    return {name: statistics.fmean(each) for name, each in found.items()}


def _family(pid: int) -> list[psutil.Process]:
    with suppress(psutil.Error):
        return [process := psutil.Process(pid), *process.children(recursive=True)]
    return []


def of_disks(hosts: Hosts) -> dict[str, float]:
    """Return the room that each kind of folder takes, on all hosts together."""
    blocks = Counter[str]()
    for top in (hosts.folder / "backups", *(hosts.life / name for name in hosts.names)):
        # A folder may vanish while it is listed, as that of a satellite which drops out.
        with suppress(FileNotFoundError):
            for path in top.rglob("*"):
                with suppress(FileNotFoundError):
                    blocks[_kind_of(path.relative_to(top.parent), hosts.fleet.sites)] += (
                        path.lstat().st_blocks
                    )
    return {f"disk, MB: {kind}": count * 512 / 1e6 for kind, count in blocks.items()}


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
            if not hosts.launchers:
                continue
            with (hosts.folder / "samples.jsonl").open("a") as file:
                print(
                    json.dumps([number // SAMPLES_A_DAY + 1, of_processes(hosts) | of_disks(hosts)]),
                    file=file,
                )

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
    shown = sorted({1, *range(day, 0, -max(1, day // 9))})
    rows = [
        [name, *(statistics.fmean(samples[name][day] or [0]) for day in shown)] for name in sorted(samples)
    ]
    print_table(("on day", *map(str, shown)), rows)
