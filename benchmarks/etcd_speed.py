"""Five control sites at about 150 writes and 2,000 reads a second: what it costs, and how long faults take.

python -m benchmarks.etcd_speed --seconds 60
"""

import argparse
import itertools
import signal
import statistics
import tempfile
import time
from pathlib import Path

import psutil

from tests.cluster.etcd_sites import Sites


def steady(sites: Sites, seconds: float) -> None:
    groups = {
        "site": [psutil.Process(process.pid) for process in sites.processes.values()],
        "etcd": [sites.etcds(name)[0] for name in sites.names],
    }
    cpu_s = {process: sum(process.cpu_times()[:2]) for group in groups.values() for process in group}
    began_s = time.monotonic()
    time.sleep(seconds)
    for name, group in groups.items():
        cores = [(sum(process.cpu_times()[:2]) - cpu_s[process]) / seconds for process in group]
        memory_mb = max(process.memory_info().rss for process in group) / 1e6
        print(f"{name}: {min(cores):.2f} to {max(cores):.2f} cores each, at most {memory_mb:.0f} MB")
    for kind in ("wrote", "read"):
        ms = [1000 * (call["t"] - call["sent"]) for call in sites.events(sites.names, kind, since_s=began_s)]
        cuts = statistics.quantiles(ms, n=100)
        print(f"{kind}: {len(ms) / seconds:.0f}/s, p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms")
    print(f"disk: {sum(path.stat().st_size for path in (sites.root / 'a').rglob('*')) / 1e6:.0f} MB a site")


def longest_gap_s(sites: Sites, names: str, since_s: float) -> float:
    """The longest that any of these sites went without a write, or without a read."""
    return max(
        later - earlier
        for name, kind in itertools.product(names, ("wrote", "read"))
        for earlier, later in itertools.pairwise(
            [since_s, *(call["t"] for call in sites.events(name, kind, since_s=since_s)), time.monotonic()]
        )
    )


def faults(sites: Sites, rounds: int) -> None:
    taken_s: dict[str, list[float]] = {
        "leader killed": [],
        "rejoin": [],
        "leader paused": [],
        "all restart": [],
    }

    def start(names: str) -> float:
        began_s = time.monotonic()
        sites.start(names)
        sites.wait_for_writes(names, 1)
        return time.monotonic() - began_s

    for _ in range(rounds):
        for fault in ("leader killed", "leader paused"):
            victim, struck_s = sites.leader(sites.names), time.monotonic()
            rest = sites.names.replace(victim, "")
            sites.kill(victim) if fault == "leader killed" else sites.signal(victim, signal.SIGSTOP)
            sites.wait_for_writes(rest, 20)
            taken_s[fault].append(longest_gap_s(sites, rest, struck_s))
            if fault == "leader killed":
                taken_s["rejoin"].append(start(victim))
            else:
                sites.signal(victim, signal.SIGCONT)
            sites.wait_for_writes(sites.names)
        sites.kill(sites.names)
        taken_s["all restart"].append(start(sites.names))
    for fault, times_s in taken_s.items():
        print(f"{fault}:", " ".join(f"{s:.1f}" for s in sorted(times_s)), "s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--value-bytes", type=int, default=8000)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as root,
        Sites(Path(root), 5, options.value_bytes, write_gap_s=0.028, readers=9) as sites,
    ):
        sites.wait_for_writes(sites.names)
        for _ in range(2):  # Twice, to show whether memory and disk have levelled off.
            steady(sites, options.seconds / 2)
        faults(sites, options.rounds)
        print(f"{sites.check()} acknowledged writes, none lost")


if __name__ == "__main__":
    main()
