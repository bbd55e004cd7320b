"""python -m tests.pools [OPTIONS OF PYTEST]     runs every test, in two pools

Tests that start real fleets or a browser keep to the real clock, so they get cores of their own, on which nothing else
holds them up. All others take one core each. On a small machine the two pools take turns.
"""

import os
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import psutil

from tests.cluster.releases import EARLIER_COMMITS
from tests.commits import ROOT, checkout

REAL_TIME = ("tests/campaign/test_*.py", "tests/cluster/test_*.py", "tests/*/test_console.py")
LONGEST = (
    "etcd_stale_reads",
    "hosts",
    "manual",
    "campaign",
    "lending",
    "orbit_updates",
    "etcd_damage",
    "fleet_changes",
    "mixed_releases",
    "desk",
    "removals",
    "catalogue",
    "lost_sites",
    "backup",
)
"""These files have the longest tests with real fleets. They go first, so that none of those runs alone at the end."""
_CORES_FOR_BOTH, _REAL_TIME_SHARE = 8, 0.56
_CORES_FOR_A_FLEET, _BYTES_FOR_A_WORKER = 1.2, 3e9
_SLOWEST = 12


class Pool(NamedTuple):
    name: str
    cores: Sequence[int]
    workers: int
    selection: Sequence[str]


def pools(cores: Sequence[int], memory_bytes: float) -> tuple[Pool, Pool]:
    """Return the two pools. Either they have no core in common, or each has all of them."""
    cores = cores[: max(1, int(memory_bytes / _BYTES_FOR_A_WORKER))]
    own = round(len(cores) * _REAL_TIME_SHARE)
    real, others = (cores[-own:], cores[:-own]) if len(cores) >= _CORES_FOR_BOTH else (cores, cores)
    files = sorted({str(path.relative_to(ROOT)) for some in REAL_TIME for path in ROOT.glob(some)}, key=_rank)
    stolen, in_order = ["--dist=worksteal"], ["--dist=load", "--maxschedchunk=1"]
    return (
        Pool("without real fleets", others, len(others), [*stolen, *(f"--ignore={file}" for file in files)]),
        Pool("with real fleets", real, max(1, int(len(real) / _CORES_FOR_A_FLEET)), [*in_order, *files]),
    )


def _rank(file: str) -> tuple[int, str]:
    return next(
        (n for n, name in enumerate(LONGEST) if file.endswith(f"/test_{name}.py")), len(LONGEST)
    ), file


def _run(pool: Pool, options: Sequence[str]) -> bool:
    """Run one pool, and return whether it passed. Its output is printed at its end, so that the two are not mixed."""
    title, began_s = f"The tests {pool.name}", time.monotonic()
    print(f"{title} begin, with {pool.workers} workers on {len(pool.cores)} cores.", flush=True)
    os.sched_setaffinity(0, pool.cores)  # It holds for this thread and its children.
    command = [sys.executable, "-m", "pytest", "-q", f"-n{pool.workers}", f"--durations={_SLOWEST}"]
    ended = subprocess.run(
        [*command, *pool.selection, *options],
        cwd=ROOT,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(f"\n{title} took {(time.monotonic() - began_s) / 60:.1f} min:\n{ended.stdout}", flush=True)
    return ended.returncode == 0


def main(options: Sequence[str]) -> bool:
    others, real = pools(sorted(os.sched_getaffinity(0)), psutil.virtual_memory().total)
    os.sched_setaffinity(0, others.cores)
    with ThreadPoolExecutor(len(EARLIER_COMMITS)) as compilers:
        # Each takes minutes to compile, and a test that needs one would hold a worker meanwhile.
        for commit in EARLIER_COMMITS:
            compilers.submit(checkout, commit)
        with ThreadPoolExecutor(1 if others.cores == real.cores else 2) as runners:
            return all(list(runners.map(_run, (others, real), (options, options))))


if __name__ == "__main__":
    sys.exit(0 if main(sys.argv[1:]) else 1)
