"""`overfly up` with control sites that lose their disks: one at a time, and more at once than the promises cover."""

import json
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Any

import httpx
import psutil
import pytest

from overfly.client import Client
from overfly.ground.records.archive import ArchivedJob, Segment, append_segment, note_era
from overfly.ground.records.carrying_over import found_again
from overfly.model.calls.principal import Principal
from overfly.model.errors import Refused
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.identity import JobId
from overfly.model.ports import PRODUCTS
from overfly.runtime.etcd.witnesses import Witness
from overfly.runtime.node.disk import DiskReader, SqliteDisk
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly, survivors, three_site_fleet
from tests.cluster.test_damaged_nodes import running
from tests.cluster.test_up import JOB, Up, up
from tests.simulation.stage import early_and_late_capture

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


def test_most_sites_name_the_silent_one_without_which_they_cannot_go_on(tmp_path: Path) -> None:
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:
        assert fleet.ask("POST", "", JOB).is_success
        silent = [p for top in fleet.named(SITES[2]) for p in (top, *top.children(recursive=True))]
        for process in silent:
            process.suspend()
        try:
            erase(fleet, data, SITES[1])
            for url in fleet.urls[:2]:
                eventually(lambda url=url: f"waits for {SITES[2]}." in str(readiness(fleet, url)))
                eventually(lambda url=url: readiness(fleet, url).keys() == {"reason", "repair"})
        finally:
            for process in silent:
                process.resume()
        assert fleet.product(JOB["key"]).startswith(b"II")


def test_ending_the_wait_for_a_witness_is_in_the_audit_trail_and_gives_nothing_up(tmp_path: Path) -> None:
    file, data = three_site_fleet(tmp_path), tmp_path / "data"
    plain = [
        name for name in load_fleet(file).names if load_fleet(file).is_station(name) and name not in SITES
    ]
    with up(file, data) as fleet, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as client:
        client.add_token(Principal("ada", "operator"))
        for witness in [process for name in plain for process in fleet.named(name)]:
            witness.suspend()
        for site in [process for name in SITES for process in fleet.named(name)]:
            site.kill()
        eventually(
            lambda: all("no plain station answers" in str(readiness(fleet, url)) for url in fleet.urls)
        )
        assert client.accept_loss()
        accepted, added = client.trail()
        assert (accepted.action, accepted.by, added.action) == (
            "loss_accepted",
            "(first token)",
            "token_added",
        )
        assert "nothing was given up" in accepted.detail
        assert [holder.name for holder in client.token_holders()] == ["ada"]


def accept_loss(fleet: Up, data: Path, *keys: str) -> None:
    """See that every site has raised the alarm and answers 503, and then run the operator's command."""
    for url in fleet.urls:
        eventually(
            lambda url=url: readiness(fleet, url).get("status") or "accept-loss" in str(readiness(fleet, url))
        )
        answers = [fleet.http.get(f"{url}/v1/jobs/{key}") for key in keys]
        answers += [fleet.http.post(f"{url}/v1/jobs", json=JOB | {"key": key}) for key in keys]
        assert {answer.status_code for answer in answers} == {503}
    log = [json.loads(line) for line in (data / "overfly.log").read_text().split("\n")[:-1]]
    assert "error" in {line["level"] for line in log if line.get("kind") == "records_lost"}
    stranger = {"Authorization": "Bearer wrong"}
    assert not fleet.http.post(f"{fleet.urls[0]}/v1/records/accept-loss", headers=stranger).is_success
    for _ in range(2):  # The second time there is nothing to accept.
        with overfly("accept-loss", "--data", data) as command:
            assert command.wait(PATIENCE_WALL_S) == 0, command.communicate()[1]
    assert len(events(data, "loss_accepted")) == 1
    for url in fleet.urls:
        eventually(lambda url=url: readiness(fleet, url).get("status") == "ready", fleet.launcher)


@pytest.mark.parametrize("archive_after_h", [0.01, 1000], ids=["archived", "recent"])
@pytest.mark.parametrize("lagging", [True, False], ids=["one site lagged", "no records are left"])
def test_past_the_limit_a_fleet_answers_503_and_then_goes_on_with_what_is_left(
    tmp_path: Path, archive_after_h: float, lagging: bool
) -> None:
    file, data = three_site_fleet(tmp_path, f"archive_after_h = {archive_after_h}"), tmp_path / "data"
    waiting = JOB | {"key": "waiting", "not_before_s": 200_000}
    records = [data / "disks/nodes" / site / "etcd" for site in SITES]
    with running(file, data) as fleet:
        with Client.from_folder(data) as client:
            token = client.add_token(Principal("ada", "operator"))
        assert fleet.ask("POST", "", JOB | {"key": "early"}).is_success
        assert fleet.ask("POST", "", waiting).is_success
    shutil.copytree(records[0], tmp_path / "old")
    with running(file, data) as fleet:
        with Client.from_folder(data) as client:
            client.revoke_token("ada")
        products = deliver(fleet, "early", "late")
        if archive_after_h < 1:
            eventually(lambda: sum(event["jobs"] for event in events(data, "archived")) == 2)
        eventually(lambda: all(len(holders(data, key)) >= 2 for key in products))
    for folder in records:
        shutil.rmtree(folder)
    if lagging:
        shutil.copytree(tmp_path / "old", records[0])

    with running(file, data) as fleet:
        accept_loss(fleet, data, *products)
        assert {key: fleet.product(key) for key in products} == products
        assert fleet.ask("POST", "", JOB | {"key": "late"}).status_code in (200, 409)
        assert fleet.ask("GET", "/waiting").json().get("status") == ("failed" if lagging else None)
        revoked = {"Authorization": f"Bearer {token}"}
        assert fleet.http.get(f"{fleet.urls[0]}/v1/jobs", headers=revoked).status_code == 401
        assert deliver(fleet, "new")
        listed = [job["key"] for job in fleet.ask("GET", "").json()["jobs"]]
        assert sorted(listed) == ["early", "late", "new", "waiting"][: 3 + lagging]
    assert [event for event in events(data, "failure") if event["kind"] == "crash"] == []


def test_a_forgotten_job_is_failed_though_the_fleet_has_restarted_with_new_keys(tmp_path: Path) -> None:
    file, data = three_site_fleet(tmp_path), tmp_path / "data"
    with running(file, data) as fleet:
        assert fleet.ask("POST", "", early_and_late_capture(until="05:00")).is_success
        eventually(lambda: events(data, "stored"), fleet.launcher)
    for site in SITES:
        shutil.rmtree(data / "disks/nodes" / site)
    with running(file, data) as fleet:
        accept_loss(fleet, data, "a")
        eventually(lambda: fleet.ask("GET", "/a").json().get("status") == "failed", fleet.launcher)


def test_a_loss_is_not_accepted_while_a_folder_of_another_history_would_displace_the_archive(
    tmp_path: Path,
) -> None:
    file, data = three_site_fleet(tmp_path, "archive_after_h = 0.01"), tmp_path / "data"
    with running(file, data) as fleet:
        assert fleet.ask("POST", "", JOB | {"key": "own", "not_before_s": 200_000}).is_success
        assert fleet.ask("DELETE", "/own").is_success
        eventually(lambda: events(data, "archived"))
    _, second, third = (data / "disks/nodes" / site for site in SITES)
    shutil.rmtree(second / "etcd")
    shutil.rmtree(third)
    disk = SqliteDisk(third)
    append_segment(disk, Segment(1, (ArchivedJob(1, found_again(JobId("theirs", 0), None, 1).record, b""),)))
    note_era(disk, 50)
    disk.close()
    with running(file, data) as fleet, Client.from_folder(data) as client:
        eventually(lambda: all("accept-loss" in str(readiness(fleet, url)) for url in fleet.urls))
        with pytest.raises(Refused, match=f"the folders of {third.name} would displace"):
            client.accept_loss()
        assert not events(data, "loss_accepted")
    shutil.rmtree(third)
    with running(file, data) as fleet:
        accept_loss(fleet, data, "own")
        assert fleet.ask("GET", "/own").json()["status"] == "cancelled"
        assert fleet.ask("GET", "/theirs").status_code == 404


def holders(data: Path, key: str) -> list[str]:
    return [site for site in SITES if DiskReader(data / "disks/nodes" / site).label(PRODUCTS, key)]


def test_a_running_fleet_that_loses_most_of_its_sites_waits_for_the_operator(tmp_path: Path) -> None:
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:
        deliver(fleet, "a")
        eventually(lambda: len(holders(data, "a")) >= 2)
        product = fleet.product("a")
        erase(fleet, data, *SITES[:2])
        eventually(lambda: readiness(fleet, fleet.urls[2]).get("reason"))
        accept_loss(fleet, data, "a")
        assert fleet.product("a") == product
        assert deliver(fleet, "b")


def roll_back_past_a_job(file: Path, data: Path, old: Path) -> None:
    """Leave every control site with its disk as it was before the job `late` was acknowledged."""
    nodes, waiting = data / "disks/nodes", JOB | {"not_before_s": 200_000}
    with running(file, data) as fleet:
        assert fleet.ask("POST", "", waiting | {"key": "early"}).is_success
    shutil.copytree(nodes, old)
    with running(file, data) as fleet:
        assert fleet.ask("POST", "", waiting | {"key": "late"}).is_success
        before = remembered(old)
        eventually(lambda: remembered(nodes) != before)
    for site in SITES:
        shutil.rmtree(nodes / site)
        shutil.copytree(old / site, nodes / site)


def remembered(nodes: Path) -> bytes:
    return Witness(nodes / "singapore", SITES).held


def test_a_station_shows_that_all_sites_are_on_old_disks(tmp_path: Path) -> None:
    file, data = three_site_fleet(tmp_path), tmp_path / "data"
    roll_back_past_a_job(file, data, tmp_path / "old")
    with running(file, data) as fleet:
        eventually(lambda: "accept-loss" in str(readiness(fleet, fleet.urls[0])))
        accept_loss(fleet, data, "late")
        assert fleet.ask("GET", "/early").json()["status"] == "failed"
    with running(file, data) as fleet:  # What the stations remember of the lost records is now past.
        assert fleet.ask("GET", "/early").json()["status"] == "failed"


def test_a_station_that_is_heard_only_after_the_recovery_stops_the_sites(tmp_path: Path) -> None:
    file, data = three_site_fleet(tmp_path), tmp_path / "data"
    nodes = data / "disks/nodes"
    roll_back_past_a_job(file, data, tmp_path / "old")
    (nodes / "singapore").rename(tmp_path / "witness")
    for other in set(load_fleet(file).names) - {*SITES, "singapore"}:
        shutil.rmtree(nodes / other)
    with running(file, data) as fleet:
        # The stations that answer have lost their marks, so only an operator can let the sites go on.
        eventually(
            lambda: any(word in str(readiness(fleet, fleet.urls[0])) for word in ("accept-loss", "'ready'"))
        )
        assert fleet.http.get(f"{fleet.urls[0]}/v1/jobs/late").status_code == 503
        with Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as client:
            assert client.accept_loss()
        assert fleet.ask("GET", "/early").status_code == 200
        (station,) = fleet.named("singapore")
        station.suspend()
        shutil.rmtree(nodes / "singapore")
        (tmp_path / "witness").rename(nodes / "singapore")
        station.kill()
        eventually(lambda: all("accept-loss" in str(readiness(fleet, url)) for url in fleet.urls))
        accept_loss(fleet, data, "late")
        assert deliver(fleet, "new")


def test_a_satellite_shows_that_the_whole_ground_is_on_old_disks(tmp_path: Path) -> None:
    file, data = three_site_fleet(tmp_path), tmp_path / "data"
    nodes, old = data / "disks/nodes", tmp_path / "old"
    with running(file, data):
        pass
    shutil.copytree(nodes, old)
    with running(file, data) as fleet:
        assert fleet.ask("POST", "", JOB | {"key": "late", "deadline_s": 30_000}).is_success
        eventually(lambda: events(data, "ordered"))
    for station in load_fleet(file).stations:
        shutil.rmtree(nodes / station.name)
        shutil.copytree(old / station.name, nodes / station.name)
    with running(file, data) as fleet:
        eventually(lambda: all("accept-loss" in str(readiness(fleet, url)) for url in fleet.urls))
