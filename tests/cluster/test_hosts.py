"""Each procedure of docs/operations.md, on real processes."""

import json
import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import render
from overfly.client import Client
from overfly.model.errors import InputError, NoAnswer
from overfly.model.fleets.variation import EXACT, Variation
from overfly.runtime.cluster.credentials import HostBundle
from overfly.runtime.etcd.lineage import Mark
from overfly.runtime.etcd.witnesses import SatelliteWitness, Witnesses, marking_key
from overfly.security.tokens import new_token
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.generate import make_workload
from overfly.workloads.workload import Submission, write_workload
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly
from tests.cluster.hosts import NAMES, Hosts, command, hosts_in
from tests.cluster.on_duty import lose_a_host_and_then_the_leader
from tests.fleets import JOB

SPEED = 150


@pytest.fixture
def hosts(tmp_path: Path) -> Iterator[Hosts]:
    with hosts_in(tmp_path) as hosts:
        hosts.init(SPEED)
        yield hosts


def deliver(hosts: Hosts, key: str) -> bytes:
    with hosts.client() as client:
        client.submit(JOB | {"key": key, "deadline_s": 30_000})
        assert client.wait(key).status == "delivered"
        return client.product(key)


def product(hosts: Hosts, key: str) -> bytes:
    with hosts.client() as client:
        return client.product(key)


def restarts(hosts: Hosts) -> set[str]:
    with hosts.client() as client:
        incidents = client.incidents(limit=500).incidents
    return {it.about[0] for it in incidents if it.state == "restarted" or "restarted" in it.failures}


def test_a_late_first_start_is_no_restart_and_an_operator_sees_hosts_die(tmp_path: Path) -> None:
    with hosts_in(tmp_path) as hosts:
        hosts.init(SPEED, names=(*NAMES, "early", "late"))
        hosts.start(*NAMES, "early")
        hosts.await_ready()
        hosts.start("late")
        late = HostBundle.open(hosts.bundles).cluster.hosts[-1]
        eventually(lambda: any(map(hosts.has_heard, late.nodes)))
        assert restarts(hosts) == set()
        lose_a_host_and_then_the_leader(hosts, "late")


def test_a_first_start_is_no_restart_and_a_second_is(hosts: Hosts) -> None:
    hosts.start(*NAMES)
    deliver(hosts, "first")
    assert restarts(hosts) == set()
    bundle = HostBundle.open(hosts.bundles)
    # A restart shows only against an earlier start, so take a satellite that has been heard.
    satellite = eventually(
        lambda: next((s.name for s in bundle.fleet.satellites if hosts.has_heard(s.name)), None)
    )
    hosts.kill_node(satellite)
    assert eventually(lambda: restarts(hosts)) == {satellite}


def test_a_replaced_site_never_founds_and_old_disks_bring_all_back(hosts: Hosts, tmp_path: Path) -> None:
    hosts.start(*NAMES)
    first = deliver(hosts, "first")

    backups = {}
    for name in NAMES:
        hosts.await_serving()
        (site,) = hosts.status(name)["serving"]
        hosts.stop(name)
        backups[name] = shutil.make_archive(
            str(tmp_path / site), "tar", tmp_path / name / "disks/nodes", site
        )
        hosts.start(name)
    hosts.await_serving()

    # Two empty machines are a majority, and must still wait for the one that remembers.
    hosts.stop(*NAMES, kill=True)
    hosts.erase("h1")
    hosts.erase("h2")
    hosts.start("h1", "h2")
    hosts.status("h1"), hosts.status("h2")
    with Client.from_folder(hosts.bundles, retry_for_s=5) as client, pytest.raises(NoAnswer):
        client.status("first")
    hosts.start("h0")
    with hosts.client() as client:
        assert client.accept_loss()  # The one that remembers may have lagged.
        assert client.status("first").status == "delivered"

    hosts.stop(*NAMES)
    for name in NAMES:
        hosts.erase(name)
        shutil.unpack_archive(backups[name], tmp_path / name / "disks/nodes")
    hosts.start(*NAMES)
    with hosts.client() as client:
        assert client.accept_loss()  # The plain stations are empty, so none can vouch for these disks.
    assert product(hosts, "first") == first
    assert deliver(hosts, "second")


def test_a_new_first_token_hides_no_old_disks_and_keeps_no_sound_ones_waiting(
    hosts: Hosts, tmp_path: Path
) -> None:
    def run_with_a_new_token(key: str | None) -> None:
        (hosts.bundles / "token").write_text(new_token())
        command("cluster", "update", hosts.bundles)
        hosts.start(*NAMES)
        if key:
            deliver_and_stop(key)

    def deliver_and_stop(key: str) -> None:
        deliver(hosts, key)
        eventually(lambda: not any(hosts.status(name)["busy"] for name in NAMES))
        hosts.await_ready()
        hosts.stop(*NAMES)

    hosts.start(*NAMES)
    deliver_and_stop("early")
    old = HostBundle.open(hosts.bundles)
    forger = Witnesses(marking_key((hosts.bundles / "token").read_bytes().strip()), (), (), Mock())
    for satellite in old.fleet.satellites:
        [folder] = tmp_path.glob(f"h?/disks/nodes/{satellite.name}")
        SatelliteWitness(folder).hear(satellite.name, forger.seal(Mark(1 << 60, 1)))
    run_with_a_new_token("after a new token")
    sites = [
        path
        for site in HostBundle.open(hosts.bundles).fleet.sites
        for path in tmp_path.glob(f"h?/disks/nodes/{site}")
    ]
    for site in sites:
        shutil.copytree(site, tmp_path / "old" / site.name)
    hosts.start(*NAMES)
    deliver_and_stop("late")
    for site in sites:
        shutil.rmtree(site)
        shutil.copytree(tmp_path / "old" / site.name, site)
    run_with_a_new_token(None)
    alarms = eventually(
        lambda: [one for one in events(tmp_path / "h0/record", "failure") if one["kind"] == "records_lost"]
    )
    assert "no plain station" not in alarms[0]["reason"]
    with Client.from_folder(hosts.bundles, retry_for_s=0) as client, pytest.raises(NoAnswer):
        client.status("late")


def test_a_cluster_from_before_ids_goes_on_once_its_folders_are_adopted(hosts: Hosts, tmp_path: Path) -> None:
    for file in hosts.bundles.rglob("cluster.toml"):
        file.write_text(re.sub(r"(?m)^id = .*", "", file.read_text()))
    hosts.start(*NAMES)
    first = deliver(hosts, "first")
    hosts.stop(*NAMES)
    for path in list(tmp_path.glob("h?/disks/nodes/**/cluster*")):
        path.unlink()
    for name in NAMES:
        assert "names no cluster" in command(*hosts.arguments(name), fails=True)
        command("cluster", "adopt", *hosts.arguments(name)[1:])
    hosts.start(*NAMES)
    assert product(hosts, "first") == first


def test_hosts_that_have_all_lost_their_folders_are_no_new_fleet(hosts: Hosts) -> None:
    hosts.start(*NAMES)
    hosts.await_serving()
    hosts.stop(*NAMES)
    for name in NAMES:
        hosts.erase(name)
    hosts.start(*NAMES)
    with hosts.client() as client:
        assert client.accept_loss()


def test_a_backup_of_a_serving_cluster_restores_it_and_shuts_the_lost_one_out(
    hosts: Hosts, tmp_path: Path
) -> None:
    hosts.start(*NAMES)
    first, old_token = deliver(hosts, "first"), HostBundle.open(hosts.bundles).token
    with hosts.client() as client:
        client.submit(JOB | {"key": "under way", "not_before_s": 30_000})
    command("backup", tmp_path / "backup", "--data", hosts.bundles)
    hosts.await_serving()
    restore = "restore", tmp_path / "backup", "--bundles", hosts.bundles, "--data", tmp_path / "restored"
    assert "still answers" in command(*restore, fails=True)
    assert HostBundle.open(hosts.bundles).token == old_token and not (tmp_path / "restored").exists()
    hosts.stop(*NAMES, kill=True)

    command(*restore)
    assert "move the folder aside" in command(*hosts.arguments("h0"), fails=True)
    for name in NAMES:
        hosts.erase(name)
        shutil.move(tmp_path / "restored" / name, tmp_path / name)
    hosts.start(*NAMES)
    assert product(hosts, "first") == first
    with hosts.client() as client:
        assert client.status("under way").status == "failed"
    with (
        Client.from_folder(hosts.bundles, token=old_token) as client,
        pytest.raises(InputError, match="token"),
    ):
        client.status("first")
    second = deliver(hosts, "second")

    # It is a fleet like any other: a site that is replaced needs no backup, and a restart repeats no restore.
    hosts.stop(*NAMES)
    hosts.erase("h1")
    hosts.start(*NAMES)
    assert [product(hosts, "first"), product(hosts, "second")] == [first, second]


def test_the_fleet_changes_between_jobs(hosts: Hosts, tmp_path: Path) -> None:
    changed = tmp_path / "changed.toml"
    lone = '{ name = "new", altitude_km = 800, inclination_deg = 60.0, satellites = 1, planes = 1, phasing = 0 },'
    text = hosts.fleet.read_text().replace("shell = [", f"shell = [ {lone}")
    changed.write_text(text.replace('"punta-arenas", lat = -52.94', '"santiago", lat = -33.15'))
    hosts.start(*NAMES)
    first = deliver(hosts, "first")

    with hosts.client() as client:
        client.submit(JOB | {"key": "waiting", "not_before_s": 30_000})
    authority = (hosts.bundles / "credentials/ca.pem").read_bytes()
    update = ("cluster", "update", hosts.bundles, "--fleet", changed)
    assert "only while no job is under way" in command(*update, fails=True)
    assert (hosts.bundles / "credentials/ca.pem").read_bytes() == authority
    sites = set(HostBundle.open(hosts.bundles).fleet.sites)
    leader = eventually(lambda: next((n for n in NAMES if sites & set(hosts.status(n)["busy"])), None))
    hosts.stop(leader, *(name for name in NAMES if name != leader))
    assert "are kept under" in command(*update)
    assert "jobs were under way" in command(*hosts.arguments(leader), fails=True)

    updated, hosts.bundles = hosts.bundles, hosts.bundles / "earlier/1"
    hosts.start(*NAMES)
    with hosts.client() as client:
        client.cancel("waiting")
    eventually(lambda: not any(hosts.status(name)["busy"] for name in NAMES))
    hosts.stop(*NAMES)
    hosts.bundles = updated
    hosts.start(*NAMES)
    assert product(hosts, "first") == first
    assert deliver(hosts, "second")
    started = [event["node"] for name in NAMES for event in events(tmp_path / name / "record", "started")]
    assert [started.count(node) for node in ("new-000", "santiago", "punta-arenas", "a-000")] == [1, 1, 2, 3]


def test_a_changed_fleet_is_refused_by_a_host_that_stopped_last_or_has_since_run_alone(
    hosts: Hosts, tmp_path: Path
) -> None:
    """Such a host's site does not lead when it stops, but the job is still in the records."""
    changed = tmp_path / "changed.toml"
    changed.write_text(
        hosts.fleet.read_text().replace('"punta-arenas", lat = -52.94', '"santiago", lat = -33.15')
    )
    hosts.start(*NAMES)
    with hosts.client() as client:
        client.submit(JOB | {"key": "waiting", "not_before_s": 30_000})
    sites = set(HostBundle.open(hosts.bundles).fleet.sites)
    last = eventually(lambda: next((n for n in NAMES if sites & set(hosts.status(n)["busy"])), None))
    hosts.stop(*(name for name in NAMES if name != last))
    eventually(lambda: not hosts.status(last)["serving"])
    hosts.stop(last)
    hosts.start(last)
    assert all(sites & set(hosts.status(last)["busy"]) for _ in range(2))
    hosts.stop(last)
    command("cluster", "update", hosts.bundles, "--fleet", changed)
    assert "jobs were under way" in command(*hosts.arguments(last), fails=True)


def test_a_node_starts_alone(hosts: Hosts, tmp_path: Path) -> None:
    bundle = HostBundle.open(hosts.bundles)
    node, foreign = bundle.cluster.hosts[0].nodes[-1], bundle.cluster.hosts[1].nodes[-1]
    assert "is not on h0" in command(*hosts.arguments("h0"), "--node", foreign, fails=True)
    hosts.start("h0", options=("--node", node))
    hosts.status("h0")
    assert [event["node"] for event in events(tmp_path / "h0/record", "started")] == [node]


@pytest.mark.parametrize(
    "variation", [EXACT, Variation(1, (0.9, 1.3), (0.8, 1.2), (0.8, 1))], ids=["exact", "varied"]
)
def test_a_played_run_with_a_replaced_host_passes_the_check(
    hosts: Hosts, tmp_path: Path, variation: Variation
) -> None:
    bundle, faults, workload = (
        HostBundle.open(hosts.bundles),
        tmp_path / "faults.jsonl",
        tmp_path / "workload.jsonl",
    )
    began_wall_s = time.monotonic()
    hosts.start(*NAMES)
    hosts.await_serving()
    start_s = SPEED * (time.monotonic() - began_wall_s)
    hosts.stop(*NAMES)
    for name in NAMES:  # That only warmed their caches, and showed how long they take to start.
        shutil.rmtree(tmp_path / name / "record")

    # A host injects nothing until its nodes run, and the check wants each fault on time.
    from_s = hosts.soon_s() + round(start_s)
    on_h1 = bundle.cluster.hosts[1].nodes[-1]
    write_faults(
        faults, [Fault(from_s, "dropout", on_h1, for_s=9000), Fault(from_s + 1, "miss", "a-001")], variation
    )
    jobs = make_workload(1, 12, 1, max_tiles=2, deadline_s=30_000)
    write_workload(workload, [Submission(from_s + line.at_s, line.job) for line in jobs])
    options = ("--faults", faults, "--sync-events")
    hosts.start(*NAMES, options=options)
    host_faults = []
    with overfly("play", hosts.bundles, "--workload", workload, "--out", tmp_path / "played") as player:
        eventually(lambda: hosts.status("h1")["mission_s"] > from_s + 900, player)
        hosts.stop("h1", kill=True)
        host_faults.append({"kind": "reboot", "host": "h1", "from": time.time()})
        hosts.start("h1", options=options)
        assert hosts.status("h1")["down"] == [on_h1] or bundle.cluster.mission_s(time.time()) > from_s + 9000
        hosts.await_serving()
        hosts.stop("h2", kill=True)
        host_faults.append({"kind": "dropout", "host": "h2", "from": time.time()})
        shutil.move(tmp_path / "h2/record", tmp_path / "old-h2")
        hosts.erase("h2")
        hosts.start("h2", options=options)
        assert player.wait(PATIENCE_WALL_S) == 0
    eventually(lambda: not any(hosts.status(name)["busy"] for name in NAMES))
    hosts.stop(*NAMES)

    (tmp_path / "host_faults.jsonl").write_text("\n".join(map(json.dumps, host_faults)))
    parts = [tmp_path / "old-h2", *(tmp_path / name / "record" for name in NAMES)]
    merging = ("merge", hosts.bundles, tmp_path / "played", "--out", tmp_path / "run")
    assert "host h0" in command(*merging, parts[0], fails=True)
    command(*merging, *parts, "--faults", faults, "--host-faults", tmp_path / "host_faults.jsonl")
    verdict = check(tmp_path / "run")
    assert verdict.ok, render(verdict)
    assert json.loads((tmp_path / "run/summary.json").read_text())["delivered"] > 0
