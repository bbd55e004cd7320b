"""Taking, verifying and restoring a backup, with a stand-in for the API that lets a test choose what happens when."""

import errno
import gzip
import hashlib
import json
import os
import re
import shutil
import sqlite3
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.folder import Backup, DamagedBackup, write_manifest
from overfly.backup.later_events import read_logs
from overfly.backup.lost_folders import Leftovers, find_leftovers
from overfly.backup.restore import restore_cluster, restore_fleet
from overfly.backup.take import take_backup
from overfly.client import Client
from overfly.ground.records.archive import summaries_in
from overfly.model.calls.audit_log import TOPICS, TrailEntry
from overfly.model.calls.backup import SavedJob, Snapshot, TokenHash
from overfly.model.calls.listing import Change
from overfly.model.calls.principal import Principal
from overfly.model.errors import InputError, NoAnswer, OverflyError, Refused
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Delivery, Job, JobRecord, Parts, Step
from overfly.model.ports import PARTS
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.file import Cluster, Host
from overfly.runtime.cluster.placement import place
from overfly.runtime.layout import ARCHIVE
from overfly.runtime.node.database import connect
from overfly.runtime.node.disk import SqliteDisk
from tests.fleets import SMALL, small

STEPS = (Step("cap", "capture", size_mb=1), Step("out", "downlink", ("cap",)))


def product_of(key: str) -> bytes:
    return f"the product of {key}".encode()


class Api(Client):
    """A fleet with one archived job, one that is delivered, and one that is under way."""

    def __init__(self) -> None:
        self.records: dict[str, JobRecord] = {}
        self.lost: set[str] = set()
        self.era, self.fleet_id = 0, "ours"
        self.while_fetching: Callable[[], None] = lambda: None
        self.deliver("archived")
        self.deliver("recent")
        self.records["under way"] = JobRecord("under way", "processing", "print", "routine", 0, 9, 5)

    def deliver(self, key: str, parts: Parts | None = None) -> None:
        delivery = Delivery("cap", {"cap": 1}, hashlib.sha256(product_of(key)).hexdigest(), 1, parts)
        self.records[key] = JobRecord(key, "delivered", "print", "routine", 0, 9, 5, 5, delivery=delivery)

    def snapshot(self) -> Snapshot:
        jobs = tuple(Change(cursor, record) for cursor, record in enumerate(self.records.values()))[1:]
        tokens = (TokenHash("00" * 32, Principal("ada", "analyst")),)
        snapshot = Snapshot(
            "small",
            small().epoch,
            10,
            1,
            jobs,
            (),
            tokens,
            era=self.era,
            archive_sha256=self.archive_digest(1),
        )
        return replace(snapshot, fleet_id=self.fleet_id, trail=dict.fromkeys(TOPICS, 0) | {"tokens": 1})

    def trail(self, query: object = None) -> Iterator[TrailEntry]:
        yield TrailEntry(1, "(first token)", "token_added", "ada", number=1)

    def segment(self, number: int) -> list[SavedJob]:
        return [SavedJob(number, self.history("archived"))]

    def archive_digest(self, count: int) -> str:
        return f"of {count} segments"

    def status(self, key: str) -> JobRecord:
        return self.records[key]

    def history(self, key: str) -> JobHistory:
        return JobHistory(self.records[key], Job(key, STEPS), (), (), ())

    def fetch_product(self, key: str, path: Path) -> Path:
        if key in self.lost:
            raise NoAnswer("this product is lost")
        self.while_fetching()
        path.write_bytes(product_of(key))
        return path


def products_in(backup: Backup) -> dict[str, bytes | None]:
    records = [job.history.record for jobs in (backup.recent_jobs(), *backup.segments()) for job in jobs]
    paths = {record.key: backup.product(record.delivery) for record in records if record.delivery}
    return {key: path.read_bytes() if path else None for key, path in paths.items()}


def test_a_product_that_is_delivered_while_the_backup_runs_is_in_it(tmp_path: Path) -> None:
    api = Api()
    api.while_fetching = lambda: api.deliver("under way")
    backup = take_backup(api, tmp_path / "backup")
    assert products_in(backup) == {key: product_of(key) for key in ("archived", "recent", "under way")}


def test_a_backup_ends_and_is_whole_though_deliveries_never_stop(tmp_path: Path) -> None:
    api = Api()
    api.while_fetching = lambda: api.deliver(f"job-{len(api.records)}")
    products = products_in(take_backup(api, tmp_path / "backup"))
    assert len(products) > 2 and products == {key: product_of(key) for key in products}


@pytest.mark.parametrize("damage", ["flip", "cut", "delete"])
def test_damage_to_any_file_is_refused_by_name(tmp_path: Path, damage: str) -> None:
    whole = take_backup(Api(), tmp_path / "whole").folder
    names = [path.relative_to(whole) for path in whole.rglob("*") if path.is_file()]
    assert len(names) == 9
    for number, name in enumerate(names):
        copy, data = shutil.copytree(whole, tmp_path / str(number)), (whole / name).read_bytes()
        if damage == "delete":
            (copy / name).unlink()
        else:
            (copy / name).write_bytes(data[:-1] if damage == "cut" else bytes([data[0] ^ 1]) + data[1:])
        with pytest.raises(DamagedBackup, match=str(name)):
            Backup.verified(copy)


def test_a_manifest_that_omits_a_product_is_refused(tmp_path: Path) -> None:
    backup = take_backup(Api(), tmp_path / "backup")
    sha256 = hashlib.sha256(product_of("archived")).hexdigest()
    files = {name: checksum for name, checksum in backup.manifest.files.items() if checksum != sha256}
    write_manifest(backup.folder, replace(backup.manifest, files=files))
    with pytest.raises(DamagedBackup, match="the product of 'archived'"):
        Backup.verified(backup.folder)


def test_a_lost_product_stops_a_backup_unless_an_earlier_one_has_it_or_it_is_left_out(tmp_path: Path) -> None:
    api = Api()
    earlier = take_backup(api, tmp_path / "earlier").folder
    api.lost.add("recent")
    with pytest.raises(NoAnswer, match="'recent' cannot be had"):
        take_backup(api, tmp_path / "stopped")
    assert list(tmp_path.iterdir()) == [earlier]

    (earlier / "products" / f"{hashlib.sha256(product_of('archived')).hexdigest()}.tif").write_text("damaged")
    mended = take_backup(api, tmp_path / "mended", reuse=earlier)
    assert products_in(mended) == {key: product_of(key) for key in ("archived", "recent")}
    without = take_backup(api, tmp_path / "without", without_product=["recent"])
    assert without.manifest.without_product == ("recent",) and products_in(without)["recent"] is None


def test_a_product_that_cannot_be_read_in_the_earlier_backup_is_fetched(tmp_path: Path) -> None:
    earlier = take_backup(Api(), tmp_path / "earlier").folder
    unreadable = next((earlier / "products").iterdir())
    unreadable.unlink()
    unreadable.symlink_to("/proc/self/mem")  # A file whose first byte gives an I/O error, to root too.
    backup = take_backup(Api(), tmp_path / "backup", reuse=earlier)
    assert products_in(backup) == {key: product_of(key) for key in ("archived", "recent")}


def test_a_restore_puts_a_large_product_at_two_sites_in_its_parts(tmp_path: Path) -> None:
    api, product = Api(), product_of("recent")
    api.deliver("recent", Parts(3, len(product)))
    restored = restore_fleet(take_backup(api, tmp_path / "backup"), SMALL, tmp_path / "data", (), Leftovers())
    assert (restored.under_way, restored.tokens_dropped) == (("under way",), ("ada",))
    disks = [SqliteDisk(tmp_path / "data/disks/nodes" / site) for site in small().sites]
    copies = [[disk.get(PARTS, f"{index}/recent") for index in range(3)] for disk in disks]
    assert copies.count([product[:7], product[7:14], product[14:]]) == 2


def log_admission(data: Path, key: str, at_s: float) -> None:
    (data / "events").mkdir(parents=True)
    event = {"t": at_s, "event": "admitted", "job": key, "submitted_s": at_s}
    (data / "events/site.jsonl").write_text(json.dumps(event))


def logged_keys(folder: Path) -> set[str]:
    mentions = read_logs(find_leftovers(events=[folder]).logs).mentions
    return {mention.record.key for mention in mentions}


@pytest.mark.parametrize("given", ["data/events", "data/archive", "data/archive/events", "links"])
def test_a_restore_reads_all_logs_of_a_data_folder_however_that_is_named(tmp_path: Path, given: str) -> None:
    log_admission(tmp_path / "data", "current", 2)
    log_admission(tmp_path / "data" / ARCHIVE, "rotated", 1)
    log_admission(tmp_path / "links", "current", 2)
    (tmp_path / "links/data").symlink_to(tmp_path / "data")
    (tmp_path / "links/loop").symlink_to(tmp_path / "links")
    assert logged_keys(tmp_path / given) == {"current", "rotated"}


def test_a_restore_stops_at_a_folder_of_logs_that_it_cannot_list(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def scandir(path: str, real: Callable[[str], object] = os.scandir) -> object:
        if Path(path).name == ARCHIVE:
            raise PermissionError(errno.EACCES, "Permission denied", path)
        return real(path)

    log_admission(tmp_path, "current", 2)
    log_admission(tmp_path / ARCHIVE, "rotated", 1)
    monkeypatch.setattr(os, "scandir", scandir)
    with pytest.raises(InputError, match="archive: cannot be listed"):
        logged_keys(tmp_path)


@pytest.mark.parametrize("link", ["data", "data/archive", "data/archive/events", "data/events"])
def test_a_restore_stops_at_a_link_to_logs_that_leads_nowhere(tmp_path: Path, link: str) -> None:
    """So it is when a volume is not mounted."""
    log_admission(tmp_path / "other", "current", 2)
    (tmp_path / link).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / link).symlink_to(tmp_path / "unmounted")
    with pytest.raises(InputError, match=f"{link}: is a link"):
        logged_keys(tmp_path)


def test_a_restore_stops_at_an_archive_that_leads_nowhere_beside_the_logs_it_is_given(tmp_path: Path) -> None:
    log_admission(tmp_path, "current", 2)
    (tmp_path / ARCHIVE).symlink_to(tmp_path / "unmounted")
    with pytest.raises(InputError, match="archive: is a link"):
        logged_keys(tmp_path / "events")


@pytest.mark.parametrize(
    ("place", "is_link"),
    [("own/archive", True), ("own/archive", False), ("own/archive/events", True), ("other", False)],
)
def test_a_restore_stops_at_an_empty_folder_where_a_volume_of_logs_may_belong(
    tmp_path: Path, place: str, is_link: bool
) -> None:
    log_admission((lost := tmp_path / "lost") / "own", "current", 2)
    (lost / "own/meters").mkdir()
    (mount := tmp_path / "mount" if is_link else lost / place).mkdir()
    if is_link:
        (lost / place).parent.mkdir(exist_ok=True)
        (lost / place).symlink_to(mount)
    with pytest.raises(InputError, match=f"{place}: is empty"):
        logged_keys(lost)
    (mount / "lost+found").mkdir()
    assert logged_keys(lost) == logged_keys(lost / "own")


@pytest.mark.parametrize("place", ["record", "record/events"])
def test_a_restore_stops_at_a_host_s_own_folder_of_logs_if_that_is_empty(tmp_path: Path, place: str) -> None:
    """A host that has run always has a log there. Its archive may well have none."""
    log_admission(tmp_path / "g0/record", "current", 2)
    (tmp_path / "g0/record" / ARCHIVE / "events").mkdir(parents=True)
    (mount := tmp_path / "g1" / place).mkdir(parents=True)
    with pytest.raises(InputError, match=f"g1/{place}: is empty"):
        logged_keys(tmp_path)
    (mount / "note").touch()
    assert logged_keys(tmp_path) == {"current"}


def test_a_restore_reads_a_compressed_log_to_its_end_or_stops(tmp_path: Path) -> None:
    lines = (json.dumps({"t": 1, "event": "admitted", "job": key}) + "\n" for key in ("a", "b"))
    first, second = (gzip.compress(line.encode()) for line in lines)
    (tmp_path / "events").mkdir()
    log = tmp_path / "events/site.jsonl@1.gz"
    for damaged in (first[:20], first[:1], b"", bytes(20) + first[20:]):
        log.write_bytes(damaged)
        with pytest.raises(InputError, match=r"@1\.gz: is damaged"):
            logged_keys(tmp_path)
    log.write_bytes(gzip.decompress(first))  # As the error advises.
    assert logged_keys(tmp_path) == {"a"}
    log.write_bytes(first + second)
    assert logged_keys(tmp_path) == {"a", "b"}


def test_the_cursors_of_a_restored_archive_never_go_back(tmp_path: Path) -> None:
    """After an accepted loss, the records may have a job that ended before those of the archive."""

    class AfterLoss(Api):
        def segment(self, number: int) -> list[SavedJob]:
            return [replace(job, cursor=7) for job in super().segment(number)]

    restore_fleet(take_backup(AfterLoss(), tmp_path / "backup"), SMALL, tmp_path / "data", (), Leftovers())
    disk = SqliteDisk(tmp_path / "data/disks/nodes" / small().sites[0])
    cursors = [summary.last_revision for summary in summaries_in(disk.labels).values()]
    assert cursors == sorted(cursors)


def test_a_restore_with_bad_input_says_what_is_wrong_and_writes_nothing(tmp_path: Path) -> None:
    backup, data = take_backup(Api(), tmp_path / "backup"), tmp_path / "data"
    with pytest.raises(InputError, match="no token of 'adda'"):
        restore_fleet(backup, SMALL, data, ["adda"], Leftovers())
    other = replace(backup, manifest=replace(backup.manifest, epoch=small().epoch + timedelta(days=1)))
    with pytest.raises(InputError, match="epoch"):
        restore_fleet(other, SMALL, data, (), Leftovers())
    with pytest.raises(InputError, match="is not empty"):
        restore_fleet(backup, SMALL, backup.folder, (), Leftovers())
    with pytest.raises(InputError, match="no event logs"):
        logged_keys(backup.folder)
    assert list(tmp_path.iterdir()) == [Backup.verified(backup.folder).folder]


def test_a_cluster_whose_bundles_were_lost_is_restored_as_the_refusal_says(tmp_path: Path) -> None:
    """It was made with `--start-in`, so in the new bundles its mission time has only just begun."""
    backup, bundles, data = take_backup(Api(), tmp_path / "backup"), tmp_path / "bundles", tmp_path / "data"
    hosts = place(small(), [Host(f"h{i}", f"192.0.2.{i + 1}") for i in range(5)])
    credentials.create(bundles, SMALL, Cluster(2, datetime.now(UTC) + timedelta(hours=1), hosts))
    with pytest.raises(InputError, match="mission time would go back") as refusal:
        restore_cluster(backup, bundles, data, (), Leftovers())
    [advice], file = re.findall(r"`(starts = .*)`", str(refusal.value)), bundles / "cluster.toml"
    file.write_text(re.sub(r"starts = .*", advice, file.read_text()))
    assert restore_cluster(backup, bundles, data, (), Leftovers()).products == 2
    assert credentials.HostBundle.open(bundles / "hosts/h0").cluster.mission_s(time.time()) >= 10


def test_a_job_that_has_no_history_since_a_loss_is_backed_up_and_restored(tmp_path: Path) -> None:
    class AfterLoss(Api):
        def history(self, key: str) -> JobHistory:
            if not self.records[key].fingerprint:
                raise Refused("it has no history")
            return super().history(key)

        def segment(self, number: int) -> list[SavedJob]:
            return []  # Its loss was accepted.

    api = AfterLoss()
    api.records["recent"] = replace(api.records["recent"], fingerprint="")
    backup = take_backup(api, tmp_path / "backup")
    assert products_in(backup) == {"recent": product_of("recent")}
    assert restore_fleet(backup, SMALL, tmp_path / "data", (), Leftovers()).products == 1


def test_a_restore_onto_a_full_disk_says_so_and_leaves_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def with_no_room(path: Path, cluster: str) -> sqlite3.Connection:
        db = connect(path, cluster)
        db.execute("PRAGMA max_page_count = 1")
        return db

    api = Api()
    for number in range(50):
        api.deliver(f"job {number}")
    backup = take_backup(api, tmp_path / "backup")
    monkeypatch.setattr("overfly.runtime.node.disk.connect", with_no_room)
    with pytest.raises(OverflyError, match=r"disk is full.*make room"):
        restore_fleet(backup, SMALL, tmp_path / "data", (), Leftovers())
    assert [path.name for path in tmp_path.iterdir()] == ["backup"]


def test_a_lost_product_is_reused_from_a_backup_that_an_increment_rests_on(tmp_path: Path) -> None:
    api = Api()
    increment = take_backup(api, tmp_path / "increment", after=take_backup(api, tmp_path / "whole").folder)
    api.lost.add("archived")
    backup = take_backup(api, tmp_path / "new", reuse=increment.folder)
    assert products_in(backup)["archived"] == product_of("archived")
