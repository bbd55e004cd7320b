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
from contextlib import nullcontext
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.folder import Backup, DamagedBackup, write_manifest
from overfly.backup.later_events import LaterEvents, read_later_events
from overfly.backup.restore import restore_cluster, restore_fleet
from overfly.backup.take import take_backup
from overfly.client import Client
from overfly.ground.records.archive import record_in, summaries_in
from overfly.ground.records.schema import Head
from overfly.model.backup import SavedJob, Snapshot, TokenHash
from overfly.model.errors import InputError, NoAnswer, OverflyError, Refused
from overfly.model.history import JobHistory
from overfly.model.job import Delivery, Job, JobRecord, Parts, Step
from overfly.model.listing import Change
from overfly.model.ports import PARTS
from overfly.model.principal import Principal
from overfly.model.trail import TrailEntry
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
        return Snapshot("small", small().epoch, 10, 1, jobs, (), tokens)

    def trail(self, query: object = None) -> Iterator[TrailEntry]:
        yield TrailEntry(1, "(first token)", "token_added", "ada", number=1)

    def segment(self, number: int) -> list[SavedJob]:
        return [SavedJob(number, self.history("archived"))]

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
    restored = restore_fleet(
        take_backup(api, tmp_path / "backup"), SMALL, tmp_path / "data", (), LaterEvents()
    )
    assert (restored.under_way, restored.tokens_dropped) == (("under way",), ("ada",))
    disks = [SqliteDisk(tmp_path / "data/disks/nodes" / site) for site in small().sites]
    copies = [[disk.get(PARTS, f"{index}/recent") for index in range(3)] for disk in disks]
    assert copies.count([product[:7], product[7:14], product[14:]]) == 2


def test_a_restore_tells_of_a_key_s_latest_job_alone(tmp_path: Path) -> None:
    logs = {
        "first": [(30, "admitted", "twice", "bob", ""), (40, "booked", "booked again", "bob", "")],
        "second": [(11, "admitted", key, "ada", "") for key in ("twice", "booked again")]
        + [(20, "delivered", key, "ada", "earlier") for key in ("twice", "booked again")]
        + [(2, "delivered", "under way", "ada", "earlier"), (50, "delivered", "once", "ada", "latest")],
    }
    (tmp_path / "events").mkdir()
    for site, events in logs.items():
        lines = (dict(zip(("t", "event", "job", "owner", "sha256"), e, strict=True)) for e in events)
        (tmp_path / "events" / f"{site}.jsonl").write_text("\n".join(map(json.dumps, lines)))
    api = Api()
    api.records["under way"] = replace(api.records["under way"], submitted_s=5)
    restore_fleet(
        take_backup(api, tmp_path / "backup"), SMALL, tmp_path / "data", (), read_later_events([tmp_path])
    )
    disk = SqliteDisk(tmp_path / "data/disks/nodes" / small().sites[0])
    *reused, once = (
        record_in(disk.label, key, Head()) for key in ("twice", "booked again", "under way", "once")
    )
    assert [record.owner for record in reused[:2]] == ["bob", "bob"] and "SHA-256 latest" in once.reason
    assert not any("earlier" in record.reason for record in reused)


@pytest.mark.parametrize("kind", ["stored", "ordered", "captured", "replanned", "cancelled", "failed"])
def test_a_key_stays_taken_though_the_log_of_the_leader_that_admitted_it_is_lost(
    tmp_path: Path, kind: str
) -> None:
    events = [{"t": 30, "event": kind, "job": key} for key in ("later", "archived", "recent", "under way")]
    for other in ("planned", "planner_hung", "planner_died", "refused"):
        events.append({"t": 31, "event": other, "job": "never admitted"})
    (tmp_path / "lost/events").mkdir(parents=True)
    (tmp_path / "lost/events/other.jsonl").write_text("\n".join(map(json.dumps, events)))
    backup, later = take_backup(Api(), tmp_path / "backup"), read_later_events([tmp_path / "lost"])
    restored = restore_fleet(backup, SMALL, tmp_path / "data", (), later)
    assert (restored.admitted_later, restored.products, restored.mission_s) == (("later",), 2, 30)
    disk = SqliteDisk(tmp_path / "data/disks/nodes" / small().sites[0])
    assert record_in(disk.label, "later", Head()).status == "failed"


def log_admission(data: Path, key: str, at_s: float, logged_s: float = 0) -> None:
    (data / "events").mkdir(parents=True)
    event = {"t": max(at_s, logged_s), "event": "admitted", "job": key, "submitted_s": at_s}
    (data / "events/site.jsonl").write_text(json.dumps(event))


@pytest.mark.parametrize("key", ["archived", "recent", "under way"])
@pytest.mark.parametrize("has_own_log", [True, False])
def test_a_restore_drops_no_job_of_the_backup_for_one_that_may_be_an_earlier_fleet_s(
    tmp_path: Path, key: str, has_own_log: bool
) -> None:
    """Mission time went back when the backup's fleet was itself restored."""
    lost, data = tmp_path / "lost", tmp_path / "data"
    log_admission(lost / "first", key, 29)
    log_admission(lost / "second", key if has_own_log else "another", 0)
    backup = take_backup(Api(), tmp_path / "backup")
    with pytest.raises(InputError, match=f"'{key}' in .*first.*leave"):
        restore_fleet(backup, SMALL, data, (), read_later_events([lost]))
    assert restore_fleet(backup, SMALL, data, (), read_later_events([lost / "second"])).products == 2


def test_a_restore_does_not_guess_the_later_job_of_a_key_that_the_backup_lacks(tmp_path: Path) -> None:
    lost, data = tmp_path / "lost", tmp_path / "data"
    log_admission(lost / "first", "new", 29)
    log_admission(lost / "second", "new", 7)
    backup = take_backup(Api(), tmp_path / "backup")
    with pytest.raises(InputError, match=r"'new' in .*first and .*second.*leave"):
        restore_fleet(backup, SMALL, data, (), read_later_events([lost]))
    assert restore_fleet(backup, SMALL, data, (), read_later_events([lost / "second"])).admitted_later == (
        "new",
    )


def test_a_restore_does_not_guess_that_a_job_which_was_found_again_is_the_later(tmp_path: Path) -> None:
    """After an accepted loss, such a job has its product, but neither its steps nor its own `submitted_s`."""
    api, lost, data = Api(), tmp_path / "lost", tmp_path / "data"
    api.records["recent"] = replace(api.records["recent"], fingerprint="", submitted_s=9)
    log_admission(lost / "first", "recent", 4)
    log_admission(lost / "second", "recent", 2)
    backup = take_backup(api, tmp_path / "backup")
    with pytest.raises(InputError, match=r"'recent' in .*first and .*second"):
        restore_fleet(backup, SMALL, data, (), read_later_events([lost]))
    with pytest.raises(InputError, match=r"'recent' in .*second"):
        restore_fleet(backup, SMALL, data, (), read_later_events([lost / "second"]))
    event = {"t": 3, "event": "delivered", "job": "recent", "sha256": "another", "submitted_s": 2}
    (lost / "second/events/other.jsonl").write_text(json.dumps(event))
    with pytest.raises(InputError, match=r"'recent' in .*second"):
        restore_fleet(backup, SMALL, data, (), read_later_events([lost / "second"]))
    delivery = api.records["recent"].delivery
    assert delivery
    event |= {"t": 5, "sha256": delivery.sha256, "submitted_s": 4}
    (lost / "first/events/other.jsonl").write_text(json.dumps(event))
    assert restore_fleet(backup, SMALL, data, (), read_later_events([lost / "first"])).products == 2


def test_a_job_that_an_earlier_restore_knew_only_from_the_logs_is_told_from_another(tmp_path: Path) -> None:
    api, lost = Api(), tmp_path / "lost"
    log_admission(lost / "first", "new", 8, logged_s=9)
    log_admission(lost / "second", "new", 2)
    first = read_later_events([lost / "first"])
    restore_fleet(take_backup(api, tmp_path / "earlier"), SMALL, tmp_path / "between", (), first)
    disk = SqliteDisk(tmp_path / "between/disks/nodes" / small().sites[0])
    api.records["new"] = record_in(disk.label, "new", Head())
    backup = take_backup(api, tmp_path / "backup")
    with pytest.raises(InputError, match=r"'new' in .*second"):
        restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events([lost / "second"]))
    assert restore_fleet(backup, SMALL, tmp_path / "data", (), first).admitted_later == ()


def test_a_job_that_an_earlier_release_restored_from_the_logs_is_known_by_its_event(tmp_path: Path) -> None:
    """That release gave its record the time of the event as `submitted_s`."""
    api, lost = Api(), tmp_path / "lost"
    api.records["recent"] = record = replace(api.records["recent"], fingerprint="", submitted_s=9.0)
    log_admission(lost / "own", record.key, 8, logged_s=9)
    log_admission(lost / "other", record.key, 8, logged_s=10)
    backup = take_backup(api, tmp_path / "backup")
    with pytest.raises(InputError, match=r"'recent' in .*other"):
        restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events([lost / "other"]))
    own = read_later_events([lost / "own"])
    assert restore_fleet(backup, SMALL, tmp_path / "data", (), own).admitted_later == ()


@pytest.mark.parametrize("given", ["data/events", "data/archive", "data/archive/events", "links"])
def test_a_restore_reads_all_logs_of_a_data_folder_however_that_is_named(tmp_path: Path, given: str) -> None:
    log_admission(tmp_path / "data", "current", 2)
    log_admission(tmp_path / "data" / ARCHIVE, "rotated", 1)
    log_admission(tmp_path / "links", "current", 2)
    (tmp_path / "links/data").symlink_to(tmp_path / "data")
    (tmp_path / "links/loop").symlink_to(tmp_path / "links")
    assert read_later_events([tmp_path / given]).admitted.keys() == {"current", "rotated"}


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
        read_later_events([tmp_path])


@pytest.mark.parametrize("link", ["data", "data/archive", "data/archive/events", "data/events"])
def test_a_restore_stops_at_a_link_to_logs_that_leads_nowhere(tmp_path: Path, link: str) -> None:
    """So it is when a volume is not mounted."""
    log_admission(tmp_path / "other", "current", 2)
    (tmp_path / link).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / link).symlink_to(tmp_path / "unmounted")
    with pytest.raises(InputError, match=f"{link}: is a link"):
        read_later_events([tmp_path])


def test_a_restore_stops_at_an_archive_that_leads_nowhere_beside_the_logs_it_is_given(tmp_path: Path) -> None:
    log_admission(tmp_path, "current", 2)
    (tmp_path / ARCHIVE).symlink_to(tmp_path / "unmounted")
    with pytest.raises(InputError, match="archive: is a link"):
        read_later_events([tmp_path / "events"])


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
        read_later_events([lost])
    (mount / "lost+found").mkdir()
    assert read_later_events([lost]).admitted.keys() == read_later_events([lost / "own"]).admitted.keys()


@pytest.mark.parametrize("place", ["record", "record/events"])
def test_a_restore_stops_at_a_host_s_own_folder_of_logs_if_that_is_empty(tmp_path: Path, place: str) -> None:
    """A host that has run always has a log there. Its archive may well have none."""
    log_admission(tmp_path / "g0/record", "current", 2)
    (tmp_path / "g0/record" / ARCHIVE / "events").mkdir(parents=True)
    (mount := tmp_path / "g1" / place).mkdir(parents=True)
    with pytest.raises(InputError, match=f"g1/{place}: is empty"):
        read_later_events([tmp_path])
    (mount / "note").touch()
    assert read_later_events([tmp_path]).admitted.keys() == {"current"}


def test_a_restore_reads_a_compressed_log_to_its_end_or_stops(tmp_path: Path) -> None:
    lines = (json.dumps({"t": 1, "event": "admitted", "job": key}) + "\n" for key in ("a", "b"))
    first, second = (gzip.compress(line.encode()) for line in lines)
    (tmp_path / "events").mkdir()
    log = tmp_path / "events/site.jsonl@1.gz"
    for damaged in (first[:20], first[:1], b"", bytes(20) + first[20:]):
        log.write_bytes(damaged)
        with pytest.raises(InputError, match=r"@1\.gz: is damaged"):
            read_later_events([tmp_path])
    log.write_bytes(gzip.decompress(first))  # As the error advises.
    assert read_later_events([tmp_path]).admitted.keys() == {"a"}
    log.write_bytes(first + second)
    assert read_later_events([tmp_path]).admitted.keys() == {"a", "b"}


@pytest.mark.parametrize("is_reused", [True, False])
@pytest.mark.parametrize(("kind", "field"), [("admitted", "owner"), ("delivered", "sha256")])
def test_older_logs_show_a_reused_key_by_another_owner_or_product(
    tmp_path: Path, kind: str, field: str, is_reused: bool
) -> None:
    """They have no `submitted_s`."""
    own = {"owner": "", "sha256": hashlib.sha256(product_of("recent")).hexdigest()}[field]
    event = {"t": 30, "event": kind, "job": "recent", field: "another" if is_reused else own}
    (tmp_path / "lost/events").mkdir(parents=True)
    (tmp_path / "lost/events/site.jsonl").write_text(json.dumps(event))
    backup = take_backup(Api(), tmp_path / "backup")
    with pytest.raises(InputError, match=r"'recent' in .*lost") if is_reused else nullcontext():
        restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events([tmp_path / "lost"]))


def test_a_job_in_the_logs_changes_nothing_only_once_they_show_that_it_is_earlier(tmp_path: Path) -> None:
    """An older backup may have been restored meanwhile, so that the key's later job has the smaller mission time."""
    api = Api()
    api.records["recent"] = replace(api.records["recent"], submitted_s=4)
    log_admission(tmp_path / "lost", "recent", 2)
    backup = take_backup(api, tmp_path / "backup")
    with pytest.raises(InputError, match=r"'recent' in .*lost"):
        restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events([tmp_path / "lost"]))
    log_admission(tmp_path / "lost" / ARCHIVE, "recent", 4)
    restored = restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events([tmp_path / "lost"]))
    assert (restored.products, restored.admitted_later) == (2, ())


@pytest.mark.parametrize("key", ["archived", "recent", "under way"])
@pytest.mark.parametrize("is_reused", [True, False])
@pytest.mark.parametrize("kind", ["admitted", "delivered"])
def test_a_job_of_the_backup_is_not_restored_under_a_key_that_a_later_job_has_taken(
    tmp_path: Path, key: str, is_reused: bool, kind: str
) -> None:
    """Otherwise the event is of the backup's own job, and was logged late by a leader that had been paused."""
    event = {"t": 30, "event": kind, "job": key, "owner": "bob", "submitted_s": 29 * is_reused}
    log_admission(tmp_path / ARCHIVE, key, 0)
    (tmp_path / "events").mkdir()
    (tmp_path / "events/site.jsonl").write_text(json.dumps(event))
    backup = take_backup(Api(), tmp_path / "backup")
    restored = restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events([tmp_path]))
    record = record_in(SqliteDisk(tmp_path / "data/disks/nodes" / small().sites[0]).label, key, Head())
    assert restored.admitted_later == (key,) * is_reused
    assert (record.owner == "bob") == is_reused
    assert (record.delivery is None) == (is_reused or key == "under way")


@pytest.mark.parametrize(
    ("fields", "is_told"), [({"submitted_s": 5.1}, True), ({"submitted_s": 2}, False), ({}, False)]
)
def test_a_job_of_the_backup_is_told_of_no_delivery_but_its_own(
    tmp_path: Path, fields: dict[str, float], is_told: bool
) -> None:
    """Its key has had another job, and the log that would show that job's admission is gone."""
    (tmp_path / "events").mkdir()
    event = {"t": 50, "event": "delivered", "job": "under way", "sha256": "abc", **fields}
    log_admission(tmp_path / ARCHIVE, "under way", 5.1)
    (tmp_path / "events" / "site.jsonl").write_text(json.dumps(event))
    api = Api()
    api.records["under way"] = replace(api.records["under way"], submitted_s=5.1)
    restore_fleet(
        take_backup(api, tmp_path / "backup"), SMALL, tmp_path / "data", (), read_later_events([tmp_path])
    )
    disk = SqliteDisk(tmp_path / "data/disks/nodes" / small().sites[0])
    assert ("SHA-256 abc" in record_in(disk.label, "under way", Head()).reason) == is_told


def test_the_cursors_of_a_restored_archive_never_go_back(tmp_path: Path) -> None:
    """After an accepted loss, the records may have a job that ended before those of the archive."""

    class AfterLoss(Api):
        def segment(self, number: int) -> list[SavedJob]:
            return [replace(job, cursor=7) for job in super().segment(number)]

    restore_fleet(take_backup(AfterLoss(), tmp_path / "backup"), SMALL, tmp_path / "data", (), LaterEvents())
    disk = SqliteDisk(tmp_path / "data/disks/nodes" / small().sites[0])
    cursors = [summary.last_revision for summary in summaries_in(disk.labels).values()]
    assert cursors == sorted(cursors)


def test_a_restore_with_bad_input_says_what_is_wrong_and_writes_nothing(tmp_path: Path) -> None:
    backup, data = take_backup(Api(), tmp_path / "backup"), tmp_path / "data"
    with pytest.raises(InputError, match="no token of 'adda'"):
        restore_fleet(backup, SMALL, data, ["adda"], LaterEvents())
    other = replace(backup, manifest=replace(backup.manifest, epoch=small().epoch + timedelta(days=1)))
    with pytest.raises(InputError, match="epoch"):
        restore_fleet(other, SMALL, data, (), LaterEvents())
    with pytest.raises(InputError, match="is not empty"):
        restore_fleet(backup, SMALL, backup.folder, (), LaterEvents())
    with pytest.raises(InputError, match="no event logs"):
        read_later_events([backup.folder])
    assert list(tmp_path.iterdir()) == [Backup.verified(backup.folder).folder]


def test_a_cluster_whose_bundles_were_lost_is_restored_as_the_refusal_says(tmp_path: Path) -> None:
    """It was made with `--start-in`, so in the new bundles its mission time has only just begun."""
    backup, bundles, data = take_backup(Api(), tmp_path / "backup"), tmp_path / "bundles", tmp_path / "data"
    hosts = place(small(), [Host(f"h{i}", f"192.0.2.{i + 1}") for i in range(5)])
    credentials.create(bundles, SMALL, Cluster(2, datetime.now(UTC) + timedelta(hours=1), hosts))
    with pytest.raises(InputError, match="mission time would go back") as refusal:
        restore_cluster(backup, bundles, data, (), LaterEvents())
    [advice], file = re.findall(r"`(starts = .*)`", str(refusal.value)), bundles / "cluster.toml"
    file.write_text(re.sub(r"starts = .*", advice, file.read_text()))
    assert restore_cluster(backup, bundles, data, (), LaterEvents()).products == 2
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
    assert restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events(())).products == 1


def test_a_restore_onto_a_full_disk_says_so_and_leaves_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def with_no_room(path: Path) -> sqlite3.Connection:
        db = connect(path)
        db.execute("PRAGMA max_page_count = 1")
        return db

    api = Api()
    for number in range(50):
        api.deliver(f"job {number}")
    backup = take_backup(api, tmp_path / "backup")
    monkeypatch.setattr("overfly.runtime.node.disk.connect", with_no_room)
    with pytest.raises(OverflyError, match=r"disk is full.*make room"):
        restore_fleet(backup, SMALL, tmp_path / "data", (), read_later_events(()))
    assert [path.name for path in tmp_path.iterdir()] == ["backup"]
