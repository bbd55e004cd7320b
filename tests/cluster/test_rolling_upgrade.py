"""A cluster that the release before has made and started is upgraded one host at a time, while jobs flow."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import render
from overfly.client import Gone, Refused
from overfly.model.releases import OLDEST, THIS_RELEASE, release_text
from overfly.runtime.cluster.credentials import HostBundle
from overfly.workloads.generate import make_workload
from overfly.workloads.workload import Submission, write_workload
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly
from tests.cluster.hosts import NAMES, Hosts, command, hosts_in
from tests.cluster.releases import earlier_source

SPEED = 100
OLD, NEW = release_text(OLDEST), release_text(THIS_RELEASE)


class Upgrade:
    def __init__(self, hosts: Hosts, earlier: Path) -> None:
        self.hosts, self.earlier, self.folder = hosts, earlier, hosts.folder
        self._restarts: list[dict[str, object]] = []

    def restart(self, name: str, source: Path | None = None) -> None:
        """Stop a host, and start it from `source`, or else from this release."""
        self._restarts.append({"kind": "reboot", "host": name, "from": time.time()})
        self.hosts.stop(name)
        self.hosts.start(name, source=source)
        self.hosts.await_ready()

    @contextmanager
    def load(self) -> Iterator[None]:
        """Have the earlier release's client play a workload, and check the record of it afterwards."""
        hosts, folder = self.hosts, self.folder
        from_s = round(HostBundle.open(hosts.bundles).cluster.mission_s(time.time())) + 30 * SPEED
        jobs = make_workload(1, 60, 3, max_tiles=2, deadline_s=60_000)
        write_workload(folder / "jobs.jsonl", [Submission(from_s + line.at_s, line.job) for line in jobs])
        playing = ("play", hosts.bundles, "--workload", folder / "jobs.jsonl", "--out", folder / "played")
        with overfly(*playing, source=self.earlier) as player, hosts.client() as client:
            eventually(lambda: any(job.status == "delivered" for job in client.jobs()), player)
            yield
            assert player.wait(PATIENCE_WALL_S) == 0, player.communicate()[1]

    def check_record(self) -> Path:
        hosts, folder, faults = self.hosts, self.folder, self.folder / "host_faults.jsonl"
        eventually(lambda: not any(hosts.status(name)["busy"] for name in NAMES))
        hosts.stop(*NAMES)
        faults.write_text("\n".join(map(json.dumps, self._restarts)))
        parts = [folder / "played", *(folder / name / "record" for name in NAMES)]
        command("merge", hosts.bundles, *parts, "--out", run := folder / "run", "--host-faults", faults)
        verdict = check(run)
        assert verdict.ok, render(verdict)
        assert not {event["kind"] for event in events(run, "failure")} & {
            "damaged",
            "corrupt",
            "crash",
            "bug",
        }
        return run


@pytest.fixture
def upgrade(tmp_path: Path) -> Iterator[Upgrade]:
    if (earlier := earlier_source()) is None:
        pytest.skip("this checkout lacks the git history of the release before")
    with hosts_in(tmp_path) as hosts:
        hosts.init(SPEED, source=earlier)
        hosts.start(*NAMES, source=earlier)
        hosts.await_ready()
        yield Upgrade(hosts, earlier)


def test_hosts_are_upgraded_one_at_a_time_under_load(upgrade: Upgrade) -> None:
    hosts = upgrade.hosts
    with hosts.client() as client:
        with upgrade.load():
            upgrade.restart("h1")
            upgrade.restart("h0")
            upgrade.restart("h1", upgrade.earlier)
            upgrade.restart("h2")
            key = next(job.key for job in client.jobs() if job.status == "delivered")
            with pytest.raises(Refused, match=f"needs release {NEW} on every host, and .*h1"):
                client.delete_product(key)
            assert client.upgrade_status().level == OLD
            upgrade.restart("h1")
            eventually(lambda: client.upgrade_status().level == NEW)
        assert {job.status for job in client.jobs()} == {"delivered"}
        eventually(lambda: client.upgrade_status().hosts == dict.fromkeys(NAMES, NEW))
        client.delete_product(key)
        with pytest.raises(Gone):
            client.product(key)
    upgrade.check_record()
    assert "reads only formats" in command(*hosts.arguments("h0"), fails=True, source=upgrade.earlier)
