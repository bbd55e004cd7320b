"""Downloads one product of real bytes from each control site of `overfly up`, of which one does not hold it.

The fleet is that of `full_size`. The first run makes the product, which takes a minute or two, and later runs in the
same folder use it again. At 1,000 MB the folder needs 7 GB. The client is on loopback, without TLS, and checks the
SHA-256 of one more download that is not timed.
"""

import argparse
import hashlib
import http.client
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import httpx
import psutil

from benchmarks.full_size import write_inputs
from benchmarks.harness import print_table
from overfly.ground.products.parts import entry_of
from overfly.runtime.node.disk import DiskReader
from tests.cluster.fleets import eventually, family, overfly

_JOB = "/v1/jobs/raw"
_SITES = ("east-1", "east-5", "east-9")


def download(url: str, headers: dict[str, str], take: Callable[[memoryview], object] = len) -> int:
    """Give `take` all the product's bytes, and return how many they were."""
    buffer, size_bytes = memoryview(bytearray(1 << 20)), 0
    with closing(http.client.HTTPConnection(url.removeprefix("http://"))) as connection:
        connection.request("GET", f"{_JOB}/product", headers=headers)
        answer = connection.getresponse()
        assert answer.status == 200, answer.read()
        while count := answer.readinto(buffer):
            take(buffer[:count])
            size_bytes += count
        assert size_bytes == int(answer.headers["Content-Length"])
    return size_bytes


def _cpu_s(processes: list[psutil.Process], names: tuple[str, ...]) -> float:
    total_s = 0.0
    for process in processes:
        with suppress(psutil.Error):
            total_s += sum(process.cpu_times()[:2]) if process.name() in names else 0
    return total_s


def _time(web: httpx.Client, url: str, clients: int, processes: list[psutil.Process]) -> list[object]:
    groups = _SITES, ("overfly api",)
    before_s, began_s, slowest_s = [_cpu_s(processes, names) for names in groups], time.perf_counter(), 0.0

    def timed() -> tuple[int, float]:
        return download(url, {"Authorization": web.headers["Authorization"]}), time.perf_counter()

    with ThreadPoolExecutor(clients) as threads:
        downloads = [threads.submit(timed) for _ in range(clients)]
        while not all(one.done() for one in downloads):
            slowest_s = max(slowest_s, web.get(url + _JOB).elapsed.total_seconds())
            time.sleep(0.05)
    sizes, ends_s = zip(*(one.result() for one in downloads), strict=True)
    size_gb = sum(sizes) / 1e9
    used = [(_cpu_s(processes, names) - s) / size_gb for names, s in zip(groups, before_s, strict=True)]
    return [clients, 8 * size_gb / (max(ends_s) - began_s), *used, 1e3 * slowest_s]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path)
    parser.add_argument("--size-mb", type=float, default=1000, help="default: 1000")
    parser.add_argument("--runs", type=int, default=3, help="default: 3")


def run(args: argparse.Namespace) -> bool:
    write_inputs(args.folder, args.size_mb)
    fleet, data = args.folder / "row.toml", args.folder / "data"
    (endpoints := data / "endpoints.json").unlink(missing_ok=True)
    with overfly("up", "--fleet", fleet, "--data", data, "--speed", 2) as launcher:
        eventually(endpoints.exists, launcher)
        found: dict[str, Any] = json.loads(endpoints.read_text())
        urls, headers = found["urls"], {"Authorization": f"Bearer {found['token']}"}
        with httpx.Client(headers=headers, trust_env=False, timeout=30) as web:
            job = json.loads((args.folder / "workload.jsonl").read_text())["job"]
            eventually(lambda: web.post(f"{urls[0]}/v1/jobs", json=job).is_success, launcher)
            while (record := web.get(urls[0] + _JOB).json()).get("status") != "delivered":
                assert record.get("status") != "failed", record
                time.sleep(1)
            time.sleep(5)  # The sites check their copies once more.
            rows, is_right, processes = [], True, family(launcher)
            for site, url in zip(_SITES, urls, strict=True):
                has_it = entry_of(DiskReader(data / "disks" / "nodes" / site), "raw")
                for clients in (*[1] * args.runs, 4):
                    rows.append(
                        [f"{site} {'holds' if has_it else 'lacks'} it", *_time(web, url, clients, processes)]
                    )
                download(url, headers, (digest := hashlib.sha256()).update)
                is_right &= digest.hexdigest() == record["delivery"]["sha256"]
        launcher.terminate()
        launcher.wait()
    header = "site", "clients", "Gbit/s", "sites' loops, CPU s/GB", "API processes", "slowest status, ms"
    print_table(header, rows)
    return is_right
