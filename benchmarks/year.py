"""Times a site's start, a status read, a list and a backup's increment on real processes, with a large archive.

Each of three sites gets made-up ended jobs of 1,000 owners, and all their tiny products: about 3 kB a job at each site.
The jobs lie before the stream of changes, so the catalogue stays empty. The benchmark `catalogue` times that.
"""

import argparse
import hashlib
import random
import shutil
import tempfile
import time
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import UTC, datetime
from pathlib import Path

import httpx
import numpy as np

from benchmarks.harness import print_table
from overfly.backup import folder as files
from overfly.backup.take import take_backup
from overfly.client import Client, Query
from overfly.ground.products.parts import write_part
from overfly.ground.records.archive import ArchivedJob, Segment, append_segment
from overfly.ground.records.archiver import SEGMENT_JOBS
from overfly.ground.records.carrying_over import bare_history
from overfly.ground.records.schema import HEAD, Head, digest_key, encode, pack
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.runtime.etcd.copies import RECORDS_FOLDER, write_first_copy
from overfly.runtime.launch.up import prepare_restored
from overfly.runtime.node.disk import SqliteDisk
from tests.cluster.fleets import three_site_fleet
from tests.cluster.test_up import up

OWNERS = 1000


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--jobs", type=int, nargs="+", default=[9000, 300_000], help="the sizes to compare")


def key_of(number: int) -> str:
    return hashlib.sha256(b"%d" % number).hexdigest()[:16]


def fill(fleet_path: Path, data: Path, jobs: int) -> None:
    folders, sites = prepare_restored(fleet_path, data, 3600, ""), load_fleet(fleet_path).sites
    records = {}
    with closing(SqliteDisk(folders.node(sites[0]))) as disk:
        disk._db.executescript("PRAGMA synchronous = OFF; PRAGMA cache_size = -1000000")
        for first in range(0, jobs, SEGMENT_JOBS):
            archived = []
            for number in range(first, min(first + SEGMENT_JOBS, jobs)):
                key, at_s = key_of(number), 3600 * number / jobs
                delivery = Delivery(
                    "ortho", {"cap": 1, "ortho": 1}, hashlib.sha256(key.encode()).hexdigest(), 1.6
                )
                more = {"delivery": delivery, "owner": f"owner-{number % OWNERS}", "submitted_s": at_s}
                record = JobRecord(key, "delivered", key, "routine", at_s, at_s, at_s, at_s, **more)  # type: ignore[arg-type]
                write_part(disk, key, delivery, 0, key.encode())
                archived.append(ArchivedJob(0, record, pack(bare_history(record))))
            append_segment(disk, segment := Segment(first // SEGMENT_JOBS + 1, tuple(archived)))
            records[digest_key(segment.number)] = segment.digest()
        disk._store_large_inventory()
    records[HEAD] = encode(Head(len(records)))
    for site in sites[1:]:
        shutil.copytree(folders.node(sites[0]), folders.node(site))
    for site in sites:
        write_first_copy(folders.node(site) / RECORDS_FOLDER, records)


def took_s(work: Callable[[], object]) -> float:
    began_s = time.monotonic()
    work()
    return time.monotonic() - began_s


def percentiles_ms(work: Callable[[], object]) -> str:
    return " / ".join(f"{1000 * s:.1f}" for s in np.percentile([took_s(work) for _ in range(300)], (50, 99)))


def stand_in_backup(client: Client, folder: Path) -> Path:
    """Write all that an increment reads of the backup before it, as if that had the whole archive."""
    shown = client.snapshot()
    folder.mkdir()
    (folder / files.JOBS).write_bytes(files.encode_jobs([]))
    described = shown.fleet, shown.epoch, datetime.now(UTC), shown.now_s, shown.segments
    checksums = {files.JOBS: files.sha256_of(folder / files.JOBS)}
    files.write_manifest(
        folder, files.Manifest(files.FORMAT, *described, {}, (), checksums, fleet_id=shown.fleet_id)
    )
    return folder


def measure(folder: Path, jobs: int) -> dict[str, str]:
    fill(fleet_path := three_site_fleet(folder), data := folder / "data", jobs)
    site, draw = load_fleet(fleet_path).sites[-1], random.Random(0)
    with (
        up(fleet_path, data, "--speed", "10") as fleet,
        Client([url := fleet.urls[-1]], fleet.token) as client,
    ):

        def wait_for(path: str, code: int) -> None:
            while True:
                with suppress(httpx.TransportError):
                    if fleet.http.get(url + path).status_code == code:
                        return
                time.sleep(0.05)

        first_s = took_s(lambda: wait_for("/readyz", 200))
        time.sleep(3)  # The site notes that it has its share.
        (process,) = fleet.named(site)
        process.kill()
        process.wait()
        serves_s = took_s(lambda: wait_for("/v1/jobs/unknown", 404))
        ready_s = serves_s + took_s(lambda: wait_for("/readyz", 200))
        earlier = stand_in_backup(client, folder / "earlier")
        return {
            "a site's disk, MB": f"{sum(p.stat().st_size for p in (data / 'disks/nodes' / site).iterdir()) / 1e6:.0f}",
            "its first check of its share, s": f"{first_s:.1f}",
            "from a kill until it serves, s": f"{serves_s:.1f}",
            "until it has its share, s": f"{ready_s:.1f}",
            "a status, p50 / p99 ms": percentiles_ms(lambda: client.status(key_of(draw.randrange(jobs)))),
            "a list of 100, p50 / p99 ms": percentiles_ms(
                lambda: client.page(Query(until_s=draw.uniform(600, 3600)))
            ),
            "an increment, s": f"{took_s(lambda: take_backup(client, folder / 'next', after=earlier)):.2f}",
            "its main process, MB": f"{fleet.named(site)[0].memory_info().rss / 1e6:.0f}",
        }


def run(args: argparse.Namespace) -> bool:
    columns = []
    for jobs in args.jobs:
        with tempfile.TemporaryDirectory() as folder:
            columns.append(measure(Path(folder), jobs))
    rows = [(name, *(column[name] for column in columns)) for name in columns[0]]
    print_table(("ended jobs", *(f"{jobs:,}" for jobs in args.jobs)), rows)
    return True
