"""Random faults on control sites under load, then a check of all that clients were told.

    python -m benchmarks.etcd_torture --seed 1 --minutes 10 --sites 5

Faults come a second or so apart, so most strike in the middle of a join or a recovery. The only limit is the
contract's: fewer than half of the disks are erased, rolled back or damaged, and not yet repaired. The database
files of running members are damaged without any limit, since nothing may depend on them.
"""

import argparse
import os
import random
import shutil
import signal
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

from tests.cluster.etcd_sites import Sites


class Torture:
    def __init__(self, sites: Sites, seed: int) -> None:
        self.sites, self.random = sites, random.Random(seed)
        self.paused: set[str] = set()
        self.spoiled_s: dict[str, float] = {}
        self.struck: Counter[str] = Counter()

    def strike(self) -> None:
        sites, pick = self.sites, self.random.choice
        site = pick(sites.names)
        weights = {"kill": 4, "start": 8, "pause": 1, "wake": 3, "cut": 1, "heal": 3, "back up": 1}
        weights |= {"kill etcd": 1, "kill all": 1, "damage database": 2}
        (fault,) = self.random.choices(list(weights), list(weights.values()))
        match fault:
            case "kill" if site in sites.processes:
                self.kill(site)
            case "kill all":
                self.kill("".join(sites.processes))
                sites.start(sites.names)
            case "kill etcd" if site in sites.processes:
                for etcd in sites.etcds(site):
                    with suppress(psutil.NoSuchProcess):
                        etcd.kill()
            case "damage database":
                self.damage(site, "db", flips=200)
            case "start":
                sites.start([name for name in sites.names if name not in sites.processes])
            case "pause" if site in sites.processes:
                sites.signal(site, signal.SIGSTOP)
                self.paused.add(site)
            case "wake":
                self.wake()
            case "cut":
                sites.isolate(site + pick(sites.names))
            case "heal":
                sites.isolate("")
            case "back up" if site in sites.processes.keys() - self.paused and (sites.root / site).exists():
                sites.back_up(site)
            case _:
                return
        self.struck[fault] += 1

    def kill(self, names: str) -> None:
        sites = self.sites
        sites.kill(names)
        self.paused -= set(names)
        for name, since_s in list(self.spoiled_s.items()):
            if sites.events(name, "wrote", since_s=since_s):
                del self.spoiled_s[name]
        for name in self.random.sample(names, len(names)):
            if 2 * len({*self.spoiled_s, name}) < len(sites.names) and self.random.random() < 0.7:
                self.spoiled_s[name] = time.monotonic()
                spoil = {"erase": sites.erase, "roll back": sites.roll_back, "damage": self.damage}
                fault = self.random.choice([*spoil, "damage"])
                spoil[fault](name)
                self.struck[fault] += 1

    def damage(self, site: str, pattern: str = "*", flips: int = 1) -> None:
        """Flip bits in, cut off or delete about half of the site's files, in the part that has been written."""
        for path in (self.sites.root / site).rglob(pattern):
            with suppress(OSError), path.open("r+b") as file:
                written = len(file.read().rstrip(b"\0"))
                (harm,) = self.random.choices(["flip", "cut", "delete", "none"], [4, 1, 1, 4])
                if harm == "delete":
                    path.unlink()
                elif harm == "cut":
                    file.truncate(self.random.randint(0, written))
                elif harm == "flip" and written:
                    for at in self.random.choices(range(written), k=flips):
                        byte = int.from_bytes(os.pread(file.fileno(), 1, at)) ^ 1 << self.random.randrange(8)
                        os.pwrite(file.fileno(), bytes([byte]), at)

    def wake(self) -> None:
        self.sites.signal(self.paused, signal.SIGCONT)
        self.paused.clear()

    def settle(self) -> float:
        began_s = time.monotonic()
        self.wake()
        self.sites.isolate("")
        self.sites.start([name for name in self.sites.names if name not in self.sites.processes])
        self.sites.wait_for_writes(self.sites.names, 1)
        return time.monotonic() - began_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=5)
    parser.add_argument("--sites", type=int, default=5)
    options = parser.parse_args()
    root = Path(tempfile.mkdtemp(prefix="etcd-torture-"))
    print(f"journals in {root}, kept if the check fails", flush=True)
    with Sites(root, options.sites, write_gap_s=0.005) as sites:
        sites.wait_for_writes(sites.names)
        sites.back_up(sites.names)
        torture, settled_s = Torture(sites, options.seed), []
        end_s = time.monotonic() + 60 * options.minutes
        while time.monotonic() < end_s:
            for _ in range(20):
                torture.strike()
                time.sleep(torture.random.expovariate(1.2))
            settled_s.append(torture.settle())
            sites.check()
        print(f"{sites.check()} acknowledged writes, none lost; faults: {dict(torture.struck)}")
        steps = sites.events(
            sites.names, "etcd_recovering", "etcd_standing_down", "etcd_join_failed", "failure"
        )
        print(
            dict(Counter(f"{step['event']} {step.get('outlook', step.get('reason', ''))}" for step in steps))
        )
        print("seconds until all sites served again:", " ".join(f"{s:.1f}" for s in sorted(settled_s)))
    shutil.rmtree(root)


if __name__ == "__main__":
    main()
