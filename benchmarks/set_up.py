"""Times compiling the kernels into an empty cache and a second set-up, then the first start and a restart of fleets.

A fleet is up when `overfly up` has written its endpoints. It has answered when its first site has listed the jobs and
that site's desk has listed the orders. Use `taskset` to choose the cores.

python -m benchmarks set_up --only examples/tutorial.toml
"""

import argparse
import os
import resource
import signal
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.harness import EXAMPLES, print_table
from overfly.client import Client
from overfly.model.calls.endpoints import ENDPOINTS
from overfly.model.errors import OverflyError
from overfly.processes.parallel import usable_cores

Row = tuple[str, float]


def _compile(folder: Path) -> Iterator[Row]:
    command = [sys.executable, "-m", "overfly.runtime.host.kernels"]
    environment = os.environ | {"NUMBA_CACHE_DIR": str(folder)}
    for name in ("compiling", "a second set-up"):
        began_s, cpu_s = time.monotonic(), _children_cpu_s()
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
        yield name, time.monotonic() - began_s
        yield f"{name}, CPU", _children_cpu_s() - cpu_s


def _children_cpu_s() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def _start(fleet: Path, data: Path) -> Iterator[Row]:
    command = [sys.executable, "-m", "overfly", "up", "--fleet", fleet, "--data", data]
    for name in (f"{fleet.stem}, first start", f"{fleet.stem}, restart"):
        began_s = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as up:
            try:
                while not (data / ENDPOINTS).exists():
                    if up.poll() is not None:
                        raise OverflyError(f"{fleet}: did not start")
                    time.sleep(0.02)
                yield f"{name}: up", time.monotonic() - began_s
                with Client.from_folder(data) as client:
                    list(client.jobs())
                    list(client.orders())
                yield f"{name}: answered", time.monotonic() - began_s
            finally:
                up.send_signal(signal.SIGINT)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--only", help="`kernels`, or a fleet file; default: those, the tutorial's and Kestrel"
    )
    parser.add_argument("--runs", type=int, default=3, help="default: 3")


def run(args: argparse.Namespace) -> bool:
    parts = [args.only] if args.only else ["kernels", EXAMPLES / "tutorial.toml", EXAMPLES / "kestrel.toml"]
    times_s = defaultdict(list)
    for part in parts * args.runs:
        with TemporaryDirectory(prefix="overfly-") as folder:
            rows = _compile(Path(folder)) if part == "kernels" else _start(Path(part), Path(folder))
            for name, time_s in rows:
                times_s[name].append(time_s)
    print_table(
        (f"seconds, on {usable_cores()} cores", "least", "median", "most"),
        [(name, min(some), statistics.median(some), max(some)) for name, some in times_s.items()],
    )
    return True
