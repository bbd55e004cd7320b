"""A leader with one planner worker, and more jobs than that can plan, while the sites that lend it more fail."""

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
from tests.cluster.hosts import NAMES, Hosts, hosts_in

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


def test_lenders_plan_and_may_be_frozen_or_killed_under_load(tmp_path: Path) -> None:
    def logged(event: str) -> list[dict[str, str]]:
        found = (e for name in NAMES for e in events(tmp_path / name / "record", event))
        return sorted(found, key=lambda e: e["t"])

    def await_plans(lender: str | None = None) -> str:
        """Waits for new plans by this lender, or by any, and tells who made the last."""

        def lenders() -> list[str]:
            return [e["lender"] for e in logged("planned") if "lender" in e and lender in (None, e["lender"])]

        before = len(lenders())
        eventually(lambda: len(lenders()) >= before + 5)
        return lenders()[-1]

    def await_return(lender: str, before: int) -> None:
        eventually(lambda: lender in (e["lender"] for e in logged("planner_returned")[before:]))

    with hosts_in(tmp_path) as hosts, on_two_cores(), ThreadPoolExecutor(CLIENTS) as clients:
        hosts.init(SPEED)
        host_of = {
            node: host.name for host in HostBundle.open(hosts.bundles).cluster.hosts for node in host.nodes
        }
        hosts.start(*NAMES)
        hosts.await_serving()
        enough = threading.Event()
        load = [clients.submit(submit_and_cancel, hosts, number, enough) for number in range(CLIENTS)]
        try:
            lender, before = await_plans(), len(logged("planner_returned"))
            with hosts.frozen(host_of[lender]):
                await_return(lender, before)
                await_plans()
            hosts.await_serving()
            lender = await_plans()
            hosts.stop(host_of[lender], kill=True)
            await_plans()
            hosts.start(host_of[lender])
            await_plans(lender)
        finally:
            enough.set()
        admitted = [key for keys in load for key in keys.result()]
        with hosts.client() as client:
            assert {client.status(key).status for key in admitted} == {"cancelled"}
        assert not [e for e in logged("failure") if e["kind"] == "crash"] + logged("planner_died")
