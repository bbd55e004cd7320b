"""A fleet is backed up under load, goes on, is lost, and is restored: all with the real commands."""

import hashlib
import json
import shutil
import stat
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count, islice
from pathlib import Path
from threading import Event

import httpx
import pytest
from msgspec.structs import replace

from overfly.backup.folder import Backup, write_manifest
from overfly.backup.later_events import read_logs
from overfly.backup.lost_folders import find_leftovers
from overfly.client import Client
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import Principal
from overfly.model.calls.sessions import RUN, Session
from overfly.model.errors import InputError, NotFound, Refused
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.pause import Pause
from overfly.runtime.etcd.owner import OWNER, read_owner
from overfly.workloads.generate import make_workload
from tests.cluster.fleets import (
    PATIENCE_WALL_S,
    events,
    eventually,
    family,
    overfly,
    survivors,
    three_site_fleet,
)
from tests.fleets import JOB as ANY_LIGHT_JOB

JOB = ANY_LIGHT_JOB | {"deadline_s": 30_000}
OUTAGE = PlannedOutage("a-001", 1e7, 600)
PAUSE = Pause("bo", 1, "moving house")
SPEED = 300


def run(*arguments: object, code: int = 0) -> str:
    command = [sys.executable, "-m", "overfly", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_WALL_S, check=False)
    assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
    return " ".join((done.stdout + done.stderr).split())


@contextmanager
def up(fleet: Path, data: Path) -> Iterator[Client]:
    """It ends with a kill."""
    with overfly("up", "--fleet", fleet, "--data", data, "--speed", SPEED) as launcher:
        eventually((data / "endpoints.json").exists, launcher)
        with connect(data) as client:
            yield client
        processes = family(launcher)
    eventually(lambda: not survivors(processes))
    (data / "endpoints.json").unlink()


def connect(data: Path, token: str | None = None) -> Client:
    return Client.from_folder(data, token=token, retry_for_s=PATIENCE_WALL_S)


def get(data: Path, path: str, token: str | None = None) -> httpx.Response:
    endpoints = json.loads((data / "endpoints.json").read_text())
    headers = {"Authorization": f"Bearer {token or endpoints['token']}"}

    def sure() -> httpx.Response | None:
        answer = httpx.get(endpoints["urls"][1] + path, headers=headers, timeout=PATIENCE_WALL_S)
        return None if answer.status_code == 503 else answer

    return eventually(sure)


def deliver(client: Client, key: str) -> bytes:
    client.submit(JOB | {"key": key})
    assert client.wait(key, poll_s=0.1).status == "delivered"
    return client.product(key)


def delivered(client: Client) -> set[str]:
    return {job.key for job in client.jobs(Query(frozenset(["delivered"])))}


def keep_busy(data: Path, stop: Event) -> None:
    jobs = make_workload(1, 50, 1, max_tiles=1, max_lat_deg=60, deadline_s=30_000)
    with connect(data) as client:
        for number in count():
            job = jobs[number % len(jobs)].job
            assert isinstance(job, dict)
            with suppress(Refused):
                client.submit(job | {"key": f"load-{number}"})
            if stop.wait(0.2):
                return


@dataclass
class Loss:
    """What the clients of the lost fleet saw."""

    folder: Path
    fleet: Path
    tokens: dict[str, str] = field(default_factory=dict)
    delivered_before_backup: set[str] = field(default_factory=set)
    products: dict[str, bytes] = field(default_factory=dict)
    records: dict[str, JobRecord] = field(default_factory=dict)
    histories: dict[str, JobHistory] = field(default_factory=dict)
    cursor: int = 0

    @property
    def backup(self) -> Path:
        return self.folder / "backup"

    def in_backup(self) -> dict[str, JobRecord]:
        backup = Backup.verified(self.backup)
        jobs = [*backup.recent_jobs(), *(job for segment in backup.segments() for job in segment)]
        records = {job.history.record.key: job.history.record for job in jobs}
        assert len(records) == len(jobs)
        return records


@pytest.fixture(scope="module")
def loss(tmp_path_factory: pytest.TempPathFactory) -> Loss:
    folder = tmp_path_factory.mktemp("loss")
    loss, data = Loss(folder, three_site_fleet(folder, "archive_after_h = 0.1")), folder / "lost"
    with up(loss.fleet, data) as client, ThreadPoolExecutor() as pool:
        loss.tokens = {name: client.add_token(Principal(name, "analyst")) for name in ("ada", "eve")}
        loss.tokens["founder"] = json.loads((data / "state.json").read_text())["token"]
        client.add_outage(OUTAGE)
        stop = Event()
        load = pool.submit(keep_busy, data, stop)
        try:
            with connect(data, loss.tokens["ada"]) as ada:
                deliver(ada, "ada's")
            eventually(lambda: events(data, "archived"))
            loss.delivered_before_backup = delivered(client)
            run("backup", loss.backup, "--data", data)
        finally:
            stop.set()
        load.result()

        assert "operator" in run(
            "backup", folder / "no", "--data", data, "--token", loss.tokens["ada"], code=2
        )
        assert [entry.by for entry in client.trail(TrailQuery(action=("backup_taken",)))] == ["(first token)"]
        client.revoke_token("eve")
        deliver(client, "after the backup")
        under_way = {key for key, record in loss.in_backup().items() if not record.ended}
        eventually(lambda: under_way & delivered(client))
        loss.products = {key: client.product(key) for key in delivered(client)}
        loss.histories = {key: client.history(key) for key in loss.products}
        loss.records = {job.key: job for job in client.jobs()}
        loss.cursor = client.page().cursor
    (data / "disks").rename(folder / "disks")
    return loss


@dataclass
class Restored:
    data: Path
    said: str
    client: Client


@pytest.fixture(scope="module")
def restored(loss: Loss) -> Iterator[Restored]:
    data, events = loss.folder / "restored", loss.folder / "lost"
    options = ("--fleet", loss.fleet, "--data", data, "--events", events, "--keep-token", "ada")
    said = run("restore", loss.backup, *options)
    with up(loss.fleet, data) as client:
        yield Restored(data, said, client)


def test_every_job_that_the_backup_calls_delivered_comes_back_whole(loss: Loss, restored: Restored) -> None:
    backup = Backup.verified(loss.backup)
    saved = {key: record for key, record in loss.in_backup().items() if record.status == "delivered"}
    assert backup.manifest.segments and loss.delivered_before_backup <= saved.keys()
    assert delivered(restored.client) - {"new"} == saved.keys()
    for key in saved:
        assert restored.client.status(key) == loss.records[key]
        assert restored.client.product(key) == loss.products[key]
        assert restored.client.history(key) == loss.histories[key]
    assert restored.client.outages().outages == (OUTAGE,)


def test_the_log_of_every_node_names_the_fleet(loss: Loss) -> None:
    names = read_logs(find_leftovers(events=[loss.folder / "lost"]).logs).names
    assert {name for _, name in names} == {Backup.verified(loss.backup).manifest.fleet_id}
    assert len(names) >= len(load_fleet(loss.fleet).capabilities)


def test_with_the_disks_and_no_log_a_restore_has_every_job_and_every_product(
    loss: Loss, tmp_path: Path
) -> None:
    data, left = tmp_path / "restored", shutil.copytree(loss.folder / "disks/nodes", tmp_path / "left")
    assert read_owner(left / "oregon" / OWNER) == Backup.verified(loss.backup).manifest.fleet_id
    shutil.rmtree(left / "oregon")
    said = run("restore", loss.backup, "--fleet", loss.fleet, "--data", data, "--disks", left)
    assert "are as the surviving disks have them" in said and "could not be read" not in said
    with up(loss.fleet, data) as client:
        assert {job.key for job in client.jobs()} == loss.records.keys()
        for key, product in loss.products.items():
            assert (client.status(key), client.product(key)) == (loss.records[key], product)
            assert client.history(key) == loss.histories[key]
        assert client.submit(JOB | {"key": "after the backup"}).status == "delivered"
        assert deliver(client, "new") and client.status("new").era > client.status("after the backup").era


def test_a_token_comes_back_only_if_the_operator_names_it(loss: Loss, restored: Restored) -> None:
    for name in ("eve", "founder"):
        with connect(restored.data, loss.tokens[name]) as client, pytest.raises(InputError, match="token"):
            client.page()
    with connect(restored.data, loss.tokens["ada"]) as ada:
        assert [job.key for job in ada.jobs()] == ["ada's"]
    assert "may have been revoked since: 'eve'" in restored.said


def test_a_session_for_a_port_of_the_original_does_not_open_the_restored_fleet(
    loss: Loss, restored: Restored
) -> None:
    def ports_of(data: Path) -> set[int]:
        nodes = json.loads((data / "state.json").read_text())["layout"]["ports"].values()
        return {own["api"] for own in nodes if "api" in own}

    url = json.loads((restored.data / "endpoints.json").read_text())["urls"][0] + "/v1/jobs"

    def answer_to(run: str, port: int) -> httpx.Response:
        session = Session.of(loss.tokens["ada"].encode(), run, str(port))
        return httpx.get(url, headers={"Authorization": f"Bearer {session}"}, timeout=PATIENCE_WALL_S)

    own = ports_of(restored.data)
    run = answer_to("", min(own)).headers[RUN]
    eventually(lambda: answer_to(run, min(own)).status_code == 200)
    for port in ports_of(loss.folder / "lost") - own:
        assert "has left the port" in answer_to(run, port).text


def test_the_audit_trail_outlasts_a_restore_and_tells_of_it(restored: Restored) -> None:
    entries = reversed(list(restored.client.trail(TrailQuery(limit=2))))
    assert [(entry.by, entry.action, entry.subject) for entry in entries][:4] == [
        ("(first token)", "token_added", "ada"),
        ("(first token)", "token_added", "eve"),
        ("(first token)", "outage_planned", OUTAGE.node),
        ("(overfly restore)", "restored", ""),
    ]
    said = run("trail", "--action", "restored", "--action", "token_revoked", "--data", restored.data)
    assert said.endswith("tokens kept: ada") and "token_added" not in said
    for path in ("action=restore", "who=ada", "after=1.2"):
        assert get(restored.data, f"/v1/trail?{path}").status_code == 422


def test_an_observer_watches_everything_and_gets_no_secret_and_no_product(restored: Restored) -> None:
    token = run("token", "add", "prometheus", "--observer", "--data", restored.data)
    watched = (
        "/metrics",
        "/v1/fleet/overview",
        "/v1/incidents",
        "/v1/outages",
        "/v1/admission",
        "/v1/jobs?owner=ada",
        "/v1/jobs/ada's",
    )
    withheld = (
        "/v1/tokens",
        "/v1/trail",
        "/v1/backup",
        *(f"/v1/jobs/ada's/{part}" for part in ("product", "quicklook")),
    )
    assert {get(restored.data, path, token).status_code for path in watched} == {200}
    assert {get(restored.data, path, token).status_code for path in withheld} == {403}
    with connect(restored.data, token) as observer:
        for change in (
            lambda: observer.submit(JOB),
            observer.resume_admission,
            lambda: observer.remove_outage(OUTAGE.node),
        ):
            with pytest.raises(InputError, match="may only read"):
                change()
    [added] = restored.client.trail(TrailQuery(subject="prometheus"))
    assert (added.number, added.detail) == (3, "observer")


def test_a_product_that_was_fetched_after_the_backup_is_never_made_again(
    loss: Loss, restored: Restored
) -> None:
    client, saved = restored.client, loss.in_backup()
    since = {key: data for key, data in loss.products.items() if key not in saved or not saved[key].ended}
    assert since.keys() & saved.keys() and "after the backup" in since
    for key, product in since.items():
        job = client.status(key)
        assert job.status == "failed" and hashlib.sha256(product).hexdigest() in (job.reason or "")
        with pytest.raises(NotFound, match="has no product"):
            client.product(key)
    assert not list(client.jobs(Query(frozenset(["accepted", "capturing", "processing", "downlinking"]))))
    with pytest.raises(Refused, match="is taken"):
        client.submit(JOB | {"key": "after the backup"})
    with pytest.raises(Refused, match="no history"):
        client.history("after the backup")
    assert "What a restore cannot undo" in restored.said


def test_time_and_cursors_go_on_and_the_fleet_works_and_is_backed_up_again(
    loss: Loss, restored: Restored
) -> None:
    client = restored.client
    failed = {
        job.key for job in client.jobs(Query(frozenset(["failed"]))) if "restored" in (job.reason or "")
    }
    assert client.page().cursor > loss.cursor
    product = deliver(client, "new")
    assert client.status("new").submitted_s >= max(job.ended_s or 0 for job in loss.records.values())
    eventually(lambda: events(restored.data, "archived"))
    changes = list(islice(client.changes(loss.cursor), len(failed) + 1))
    assert {change.job.key for change in changes} == {*failed, "new"} and changes[
        -1
    ].job.status == "delivered"

    assert "paused since" in run("admission", "pause", "moving house", "--data", restored.data)
    with pytest.raises(Refused, match=r"paused admission \(moving house\)"):
        client.submit(JOB | {"key": "paused"})
    run("backup", loss.folder / "again", "--data", restored.data, "--reuse", loss.backup)
    assert "admits jobs" in run("admission", "resume", "--data", restored.data)
    again, delivery = Backup.verified(loss.folder / "again"), client.status("new").delivery
    assert delivery and (path := again.product(delivery)) and path.read_bytes() == product
    assert sum(again.manifest.statuses.values()) == len(loss.records) + 1
    assert again.manifest.pause and again.manifest.pause.reason == "moving house"


def test_a_restored_fleet_denies_no_job_whatever_its_databases_lose_before_its_first_start(
    loss: Loss, tmp_path: Path
) -> None:
    data = tmp_path / "restored"
    run("restore", loss.backup, "--fleet", loss.fleet, "--data", data)
    for database in data.glob("disks/nodes/*/disk.sqlite"):
        database.unlink()
    with up(loss.fleet, data):
        endpoints = json.loads((data / "endpoints.json").read_text())
        headers = {"Authorization": f"Bearer {endpoints['token']}"}
        for url in endpoints["urls"]:
            answer = httpx.get(f"{url}/v1/jobs/ada's", headers=headers, timeout=PATIENCE_WALL_S)
            assert answer.status_code == 503


def test_a_restored_site_that_loses_its_records_before_its_first_start_gets_them_from_the_others(
    loss: Loss, tmp_path: Path
) -> None:
    data, copy = tmp_path / "restored", shutil.copytree(loss.backup, tmp_path / "copy")
    write_manifest(copy, replace(Backup.verified(copy).manifest, pause=PAUSE))
    run("restore", copy, "--fleet", loss.fleet, "--data", data)
    erased, garbled, _ = data.glob("disks/nodes/*")
    shutil.rmtree(erased)
    next(garbled.glob("etcd/*/checkpoint")).write_bytes(b"garbled")
    with up(loss.fleet, data) as client:
        assert client.accept_loss()  # Two of three sites is past the limit.
        assert client.status("ada's") == loss.records["ada's"]
        assert [entry.action for entry in client.trail()][:2] == ["loss_accepted", "restored"]
        assert client.admission().pause == PAUSE


def test_only_its_owner_can_read_a_backup_or_a_restored_folder(loss: Loss, restored: Restored) -> None:
    for path in (loss.backup, *loss.backup.rglob("*"), restored.data):
        assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO), path


def test_the_commands_name_a_damaged_file_and_write_nothing(loss: Loss, tmp_path: Path) -> None:
    copy = shutil.copytree(loss.backup, tmp_path / "copy")
    assert "is verified" in run("restore", copy, "--verify")
    product = next((copy / "products").iterdir())
    product.write_bytes(product.read_bytes()[:-1])
    assert product.name in run("restore", copy, "--verify", code=1)
    assert product.name in run("restore", copy, "--fleet", loss.fleet, "--data", tmp_path / "new", code=1)
    assert list(tmp_path.iterdir()) == [copy]


def test_watchers_miss_nothing_through_restores_and_an_accepted_loss(tmp_path: Path) -> None:
    fleet, backup = three_site_fleet(tmp_path), tmp_path / "backup"
    first, second, third = (tmp_path / name for name in "123")
    with up(fleet, first) as client:
        token = client.add_token(Principal("ada", "analyst"))
        with connect(first, token) as ada:
            ada.submit(JOB | {"key": "tomorrow", "not_before_s": 200_000})
        hidden = get(first, "/v1/jobs", token).json()["cursor"]
        run("backup", backup, "--data", first)
    run("restore", backup, "--fleet", fleet, "--data", second)
    for site in ("svalbard", "oregon"):
        shutil.rmtree(second / "disks/nodes" / site / "etcd")
    with up(fleet, second) as client:
        assert client.accept_loss()
        plain = get(second, "/v1/jobs").json()["cursor"]

    run("restore", backup, "--fleet", fleet, "--data", third, "--keep-token", "ada")
    with up(fleet, third), connect(third, token) as ada:
        assert get(third, "/v1/jobs").json()["cursor"] > plain
        assert next(iter(ada.changes(after=hidden))).job.status == "failed"
        assert get(third, "/v1/changes?after=nonsense", token).status_code == 422
