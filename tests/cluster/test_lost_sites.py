"""`overfly up` with control sites that lose their disks: one at a time, and more at once than the promises cover."""

import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx
import psutil

from tests.cluster.fleets import eventually, survivors, three_site_fleet
from tests.cluster.test_up import JOB, Up, up

SITES = ("svalbard", "oregon", "puertollano")


def erase(fleet: Up, data: Path, *sites: str) -> None:
    """Kill these sites, which then start again on empty disks."""
    processes = [
        p for site in sites for top in fleet.named(site) for p in (top, *top.children(recursive=True))
    ]
    assert processes
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.suspend()
    for site in sites:
        shutil.rmtree(data / "disks/nodes" / site)
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    eventually(lambda: not survivors(processes))


def readiness(fleet: Up, url: str) -> dict[str, Any]:
    with suppress(httpx.TransportError):
        return dict(fleet.http.get(f"{url}/readyz").json())
    return {}


def deliver(fleet: Up, *keys: str) -> dict[str, bytes]:
    for key in keys:
        assert fleet.ask("POST", "", JOB | {"key": key}).is_success
    return {key: fleet.product(key) for key in keys}


def test_replacing_each_site_once_the_last_is_ready_loses_no_product(tmp_path: Path) -> None:
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:
        products = deliver(fleet, "a", "b")
        fetched = 0
        for site, url in zip(SITES, fleet.urls, strict=True):
            erase(fleet, data, site)
            eventually(lambda url=url: readiness(fleet, url).get("status") == "ready", fleet.launcher)
            assert fleet.http.get(f"{url}/v1/jobs/a").status_code == 200
            fetched += readiness(fleet, url)["repair"]["products_fetched"]
        assert fetched >= 2 * len(products)
        assert {key: fleet.product(key) for key in products} == products
