"""A leader with one planner worker, and more jobs than that can plan, while the hosts that lend it more fail."""

import itertools
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from overfly.model.errors import Refused
from overfly.runtime.cluster.credentials import HostBundle
from overfly.workloads.generate import make_workload
from tests.cluster.fleets import events, eventually
from tests.cluster.hosts import NAMES, Hosts, command, hosts_in

CLIENTS, SPEED = 8, 30


@contextmanager
def on_two_cores() -> Iterator[None]:
    """A host that is started here has one planner worker."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def submit_and_cancel(hosts: Hosts, client_number: int, enough: threading.Event) -> list[str]:
    admitted: list[str] = []
    lines = itertools.cycle(make_workload(client_number, 50, 1, deadline_s=30_000))
    with hosts.client() as client:
        for serial, line in enumerate(itertools.takewhile(lambda _: not enough.is_set(), lines)):
            with suppress(Refused):
                admitted.append(
                    client.submit(line.job | {"key": f"{client_number}-{serial}", "not_before_s": 20_000}).key
                )
                client.cancel(admitted[-1])
    return admitted


def logged(folder: Path, event: str) -> list[dict[str, str]]:
    # A host that is starting makes its record before the folder of logs in it.
    found = (e for logs in folder.glob("*/record/events") for e in events(logs.parent, event))
    return sorted(found, key=lambda e: e["t"])


def await_plans(folder: Path, lender: str | None = None) -> str:
    """Waits for new plans by this lender, or by any, and tells who made the last."""

    def lenders() -> list[str]:
        return [
            e["lender"] for e in logged(folder, "planned") if "lender" in e and lender in (None, e["lender"])
        ]

    before = len(lenders())
    eventually(lambda: len(lenders()) >= before + 5)
    return lenders()[-1]


@contextmanager
def under_load(hosts: Hosts) -> Iterator[None]:
    enough = threading.Event()
    with ThreadPoolExecutor(CLIENTS) as clients:
        load = [clients.submit(submit_and_cancel, hosts, number, enough) for number in range(CLIENTS)]
        try:
            yield
        finally:
            enough.set()
    admitted = [key for keys in load for key in keys.result()]
    with hosts.client() as client:
        assert {client.status(key).status for key in admitted} == {"cancelled"}
    assert not [e for e in logged(hosts.folder, "failure") if e["kind"] == "crash"]
    assert not logged(hosts.folder, "planner_died")


@contextmanager
def frozen_until_returned(hosts: Hosts, host: str, lender: str) -> Iterator[None]:
    before = len(logged(hosts.folder, "planner_returned"))
    with hosts.frozen(host):
        eventually(lambda: lender in (e["lender"] for e in logged(hosts.folder, "planner_returned")[before:]))
        yield


def test_lenders_plan_and_may_be_frozen_or_killed_under_load(tmp_path: Path) -> None:
    with hosts_in(tmp_path) as hosts, on_two_cores():
        hosts.init(SPEED)
        host_of = {
            node: host.name for host in HostBundle.open(hosts.bundles).cluster.hosts for node in host.nodes
        }
        hosts.start(*NAMES)
        hosts.await_serving()
        with under_load(hosts):
            lender = await_plans(tmp_path)
            with frozen_until_returned(hosts, host_of[lender], lender):
                await_plans(tmp_path)
            hosts.await_serving()
            lender = await_plans(tmp_path)
            hosts.stop(host_of[lender], kill=True)
            await_plans(tmp_path)
            hosts.start(host_of[lender])
            await_plans(tmp_path, lender)


def test_hosts_that_only_plan_come_and_go_while_the_fleet_serves(tmp_path: Path) -> None:
    def bundles() -> dict[Path, bytes]:
        files = (path for name in NAMES for path in (hosts.bundles / "hosts" / name).rglob("*"))
        return {path: path.read_bytes() for path in files if path.is_file()}

    with hosts_in(tmp_path) as hosts:
        hosts.init(SPEED, 0, "--planner", "first")
        hosts.start(*NAMES, "first")
        hosts.await_serving()
        with under_load(hosts):
            await_plans(tmp_path, "first@planner")
            before = bundles()
            command("cluster", "add-planner", hosts.bundles, "second")
            assert bundles() == before
            hosts.start("second")
            await_plans(tmp_path, "second@planner")
            with frozen_until_returned(hosts, "first", "first@planner"):
                await_plans(tmp_path, "second@planner")
            hosts.stop("second", kill=True)
            await_plans(tmp_path, "first@planner")
            hosts.kill_node(logged(tmp_path, "elected")[-1]["node"])
            await_plans(tmp_path, "first@planner")
        assert "a name of its own" in command("cluster", "add-planner", hosts.bundles, "h0", fails=True)
        secrets = {
            path.name for path in (hosts.bundles / "hosts" / "second").rglob("*") if path.suffix == ".key"
        }
        assert secrets == {"second@planner.key"} and not (hosts.bundles / "hosts/second/token").exists()
