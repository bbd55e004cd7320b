"""Nodes that join and retire on real processes: in a run, under `overfly up`, and on a new host of a cluster."""

import shutil
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

from overfly.client import Client
from overfly.model.operations.overview import Overview
from overfly.runtime.cluster.file import read_cluster
from overfly.runtime.etcd.copies import RECORDS_FOLDER
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission, write_workload
from tests.cluster.browser import CHROMIUM, sign_in
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly, three_site_fleet
from tests.cluster.hosts import NAMES, command, hosts_in
from tests.cluster.test_hosts import SPEED
from tests.cluster.test_run import JOBS, play
from tests.cluster.test_up import Up, up
from tests.fleets import JOB, small
from tests.new_orbits import Shift, write_changing_fleet

NEW, OLD = str(len(small().satellites)), "5"
LIMA = {"name": "lima", "lat": -12, "lon": -77, "antennas": 2}
CHANGE = Shift(300, 600, {}, {"0": 700}, [OLD], LIMA, {"satellites": ["1"], "capture_s": 8})


def changing_fleet(folder: Path) -> tuple[Path, Path]:
    return write_changing_fleet(folder, three_site_fleet(folder).read_text(), [CHANGE])


def are_heard(operator: Client) -> bool:
    """Tell whether the leader has had word from both new nodes, which are the last satellite and the last station."""
    heard_s = operator._ask(Overview, "GET", "/v1/fleet/overview").heard_s
    return len(heard_s) == len(small().names) + 2 and None not in (heard_s[int(NEW)], heard_s[-1])


def test_a_run_has_nodes_join_and_retire_under_load(tmp_path: Path) -> None:
    fleet, changes = changing_fleet(tmp_path)
    summary = play(tmp_path, [Fault(900, "dropout", NEW, for_s=300)], "--changes", str(changes), fleet=fleet)
    assert (summary["delivered"], summary["crashes"]) == (JOBS, 0)
    assert [event["node"] for event in events(tmp_path / "out", "started")].count(NEW) == 2


def test_nodes_that_have_joined_outlast_a_restart_and_a_restore(tmp_path: Path) -> None:
    (fleet, _), data = changing_fleet(tmp_path), tmp_path / "data"
    with (tmp_path / "version-2.toml").open("a") as file:
        file.write("# This makes it as large as the file of thousands of satellites.\n" * 30_000)
    with up(fleet, data) as first, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        assert operator.change_fleet(tmp_path / "version-2.toml", dry_run=True).joining == (NEW, "lima")
        command("fleet", "change", tmp_path / "version-2.toml", "--from", "+1", "--data", data)
        eventually(lambda: operator.fleet_versions().versions[0].settled_s is not None, first.launcher)
        assert "has been retired" in command("fleet", "change", fleet, "--data", data, fails=True)
        first.launcher.terminate()
        assert first.launcher.wait(PATIENCE_WALL_S) == 0
    with up(fleet, data) as second, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        eventually(lambda: are_heard(operator), second.launcher)
        command("backup", tmp_path / "backup", "--data", data)
    command("restore", tmp_path / "backup", "--fleet", fleet, "--data", data := tmp_path / "restored")
    with up(fleet, data) as third, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        eventually(lambda: are_heard(operator), third.launcher)


@pytest.mark.skipif(CHROMIUM is None, reason="Chromium is not installed")
def test_a_console_that_is_open_follows_the_nodes_that_join_and_retire(tmp_path: Path) -> None:
    (fleet, _), data = changing_fleet(tmp_path), tmp_path / "data"
    with up(fleet, data) as running, sync_playwright() as driver:
        page = driver.chromium.launch(executable_path=CHROMIUM).new_page()
        page.set_default_timeout(patience_ms := 1000 * PATIENCE_WALL_S)
        page.goto(running.urls[-1])
        sign_in(page, running.token)
        header = expect(page.locator("#fleet"))
        header.to_contain_text(f"{NEW} satellites · 6 stations", timeout=patience_ms)
        command("fleet", "change", tmp_path / "version-2.toml", "--from", "+1", "--data", data)
        header.to_contain_text(f"{NEW} satellites · 7 stations", timeout=patience_ms)


def test_the_sites_restart_after_every_first_plain_station_has_been_replaced(tmp_path: Path) -> None:
    change = Shift(300, 600, {}, leaving=["singapore", "mingenew"], station=LIMA)
    fleet, _ = write_changing_fleet(tmp_path, three_site_fleet(tmp_path).read_text(), [change])
    data = tmp_path / "data"

    def have_retired() -> bool:
        listed = operator.fleet_versions()
        return (settled_s := listed.versions[0].settled_s) is not None and settled_s + 600 < listed.now_s

    with up(fleet, data) as first, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        command("fleet", "change", tmp_path / "version-2.toml", "--from", "+1", "--data", data)
        eventually(have_retired, first.launcher)
        eventually((data / "disks" / "nodes" / "lima" / "witness").exists, first.launcher)
        first.launcher.terminate()
        assert first.launcher.wait(PATIENCE_WALL_S) == 0
    with up(fleet, data), Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        assert have_retired()


def test_a_host_joins_and_a_satellite_retires_under_load(tmp_path: Path) -> None:
    def others_files() -> dict[Path, bytes]:
        paths = (path for name in NAMES for path in (hosts.bundles / "hosts" / name).rglob("*"))
        return {path: path.read_bytes() for path in paths if path.is_file()}

    second, played = tmp_path / "version-2.toml", tmp_path / "played"
    with hosts_in(tmp_path) as hosts:
        hosts.fleet, _ = changing_fleet(tmp_path)
        hosts.init(SPEED)
        hosts.start(*NAMES)
        hosts.await_serving()
        files, nodes = others_files(), sum(hosts.status(name)["nodes"] for name in NAMES)
        address = read_cluster(hosts.bundles / "cluster.toml").hosts[0].address + "0"
        assert "cluster add-host" in command("fleet", "change", second, "--data", hosts.bundles, fails=True)
        command("cluster", "add-host", hosts.bundles, f"new={address}", "--fleet", second)
        hosts.start("new")
        from_s = hosts.soon_s()
        jobs = [Submission(from_s + 200 * i, JOB | {"key": f"job-{i}"}) for i in range(8)]
        write_workload(workload := tmp_path / "jobs.jsonl", jobs)
        with (
            overfly("play", hosts.bundles, "--workload", workload, "--out", played) as load,
            hosts.client() as operator,
        ):
            eventually(lambda: any(operator.jobs()), load)
            command("fleet", "change", second, "--from", "+1", "--data", hosts.bundles)
            assert load.wait(PATIENCE_WALL_S) == 0
            eventually(lambda: are_heard(operator))
            assert {job.status for job in operator.jobs()} == {"delivered"}
        eventually(lambda: sum(hosts.status(name)["nodes"] for name in NAMES) == nodes - 1)
        assert others_files() == files
        assert [hosts.status(name)["crashes"] for name in (*NAMES, "new")] == [0] * 4
        hosts.check_record(played)


def test_a_change_that_an_accepted_loss_has_forgotten_can_be_made_again(tmp_path: Path) -> None:
    (fleet, _), data = changing_fleet(tmp_path), tmp_path / "data"

    def change(running: Up) -> None:
        command("fleet", "change", tmp_path / "version-2.toml", "--from", "+1", "--data", data)
        with Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
            settled_s = eventually(lambda: operator.fleet_versions().versions[0].settled_s, running.launcher)
            eventually(
                lambda: operator.fleet_versions().now_s > settled_s and are_heard(operator), running.launcher
            )

    with up(fleet, data) as first:
        change(first)
        first.launcher.terminate()
        assert first.launcher.wait(PATIENCE_WALL_S) == 0
    for records in data.glob(f"disks/nodes/*/{RECORDS_FOLDER}"):
        shutil.rmtree(records)
    with up(fleet, data) as second:
        command("accept-loss", "--data", data)
        change(second)
