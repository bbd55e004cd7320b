"""A backup, a restore and `reclaim` bring back no product that they can know to be removed."""

import re
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.folder import Backup
from overfly.backup.lost_folders import Leftovers, find_leftovers
from overfly.backup.restore import restore_cluster, restore_fleet
from overfly.backup.take import take_backup
from overfly.backup.unclaimed import reclaim_product
from overfly.ground.products.parts import output_of, products_in
from overfly.ground.records.archive import record_in
from overfly.ground.records.schema import HEAD, TOMBSTONE, Head, head_of
from overfly.model import codec
from overfly.model.calls.backup import Snapshot
from overfly.model.calls.listing import Change
from overfly.model.errors import Gone, InputError, NotFound
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Job, JobRecord, Step
from overfly.model.ports import UNCLAIMED
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.file import Cluster, Host
from overfly.runtime.cluster.placement import place
from overfly.runtime.migrations.records import read_copies
from overfly.runtime.node.disk import SqliteDisk
from tests.backup.test_backups import Api, product_of
from tests.backup.test_since_the_backup import delivered, log, site
from tests.fleets import SMALL, small
from tests.pieces import cut


class Removing(Api):
    def __init__(self, *deleted: str, horizon_s: float = 0, is_shown: bool = True) -> None:
        super().__init__()
        self._deleted, self._horizon, self._is_shown = deleted, Horizon(horizon_s), is_shown

    def status(self, key: str) -> JobRecord:
        record = self.records[key]
        return replace(record, removed="deleted") if key in self._deleted else self._horizon.shown(record)

    def snapshot(self) -> Snapshot:
        plain, tombstones = super().snapshot(), tuple(Change(99, self.status(key)) for key in self._deleted)
        return (
            replace(plain, jobs=plain.jobs + tombstones, horizon=self._horizon) if self._is_shown else plain
        )

    def fetch_product(self, key: str, path: Path) -> Path:
        if self.status(key).removed:
            raise Gone
        return super().fetch_product(key, path)


def fates(backup: Backup, data: Path, left: Leftovers, *keys: str) -> list[str | None]:
    """Restore a backup, and return why each product is removed. Only the others may be anywhere in the new folder."""
    assert restore_fleet(backup, SMALL, data, (), left).set_aside == {}
    held = set[str]()
    for folder in (data / "disks/nodes" / name for name in small().sites):
        with closing(SqliteDisk(folder)) as disk:
            records = [record_in(disk.label, key) for key in keys]
            held.update(products_in(disk.labels))
    ((_, snapshot, _),) = read_copies(folder)
    horizon = head_of(next(entry for entry in snapshot.entries if entry.key == HEAD)).horizon
    found = [horizon.shown(record).removed for record in records]
    assert [key not in held for key in keys] == list(map(bool, found))
    return found


@pytest.mark.parametrize("is_shown", [True, False])
def test_a_backup_keeps_a_removal_from_before_or_after_its_snapshot(tmp_path: Path, is_shown: bool) -> None:
    backup = take_backup(Removing("archived", is_shown=is_shown), tmp_path / "deleted")
    assert backup.manifest.statuses == {"delivered": 2, "processing": 1}
    assert fates(backup, tmp_path / "a", Leftovers(), "archived", "recent") == ["deleted", None]
    backup = take_backup(Removing(horizon_s=6, is_shown=is_shown), tmp_path / "expired")
    assert fates(backup, tmp_path / "b", Leftovers(), "archived", "recent") == ["expired", "expired"]


def test_a_backup_keeps_the_captures_of_a_job_that_has_expired_before_it_was_archived(tmp_path: Path) -> None:
    captures = (Step("cap", "capture", lat=52, lon=4),)

    class Expired(Api):
        def history(self, key: str, *, or_captures: bool = False) -> JobHistory:
            if key != "recent":
                return super().history(key)
            if not or_captures:
                raise Gone
            return replace(super().history(key), job=Job(key, captures))

    saved = take_backup(Expired(), tmp_path / "backup").recent_jobs()
    assert [job.history.job.steps for job in saved if job.history.record.key == "recent"] == [captures]


def tombstone(record: JobRecord) -> dict[str, bytes]:
    return {TOMBSTONE + record.key: codec.encode(replace(record, removed="deleted"))}


def test_a_restore_learns_of_later_deletions_from_any_disk(tmp_path: Path) -> None:
    backup, later = take_backup(api := Api(), tmp_path / "backup"), delivered("later")
    site(tmp_path / "lost/behind", recent=[later], products=[later])
    site(
        tmp_path / "lost/ahead",
        archived=[later, replace(later, removed="deleted")],
        also=tombstone(api.records["recent"]),
    )
    left = find_leftovers(disks=[tmp_path / "lost"])
    assert fates(backup, tmp_path / "data", left, "archived", "recent", "later") == [
        None,
        "deleted",
        "deleted",
    ]


def test_a_restore_keeps_the_deletion_of_a_failed_jobs_product(tmp_path: Path) -> None:
    failed = replace(delivered("later"), status="failed", delivery=None, reason="too cloudy")
    site(tmp_path / "lost/site", archived=[failed], also=tombstone(failed))
    backup, left = take_backup(Api(), tmp_path / "backup"), find_leftovers(disks=[tmp_path / "lost"])
    assert fates(backup, tmp_path / "data", left, "later") == ["deleted"]


def test_a_restore_sets_no_product_aside_that_had_expired_with_its_failed_job(tmp_path: Path) -> None:
    made = delivered("later")
    site(
        tmp_path / "lost/site",
        archived=[replace(made, status="failed", delivery=None, ended_s=5)],
        products=[made],
    )
    backup = take_backup(Removing(horizon_s=6), tmp_path / "backup")
    assert (
        restore_fleet(
            backup, SMALL, tmp_path / "data", (), find_leftovers(disks=[tmp_path / "lost"])
        ).set_aside
        == {}
    )


def test_a_restore_learns_of_later_removals_from_the_logs(tmp_path: Path) -> None:
    left = log(
        tmp_path / "lost",
        {"event": "product_deleted", "job": "recent", "era": 0},
        {"event": "expired", "products_s": 6, "jobs_s": 0, "era": 0, "spared": []},
    )
    backup = take_backup(Api(), tmp_path / "backup")
    assert fates(backup, tmp_path / "data", left, "archived", "recent") == ["expired", "deleted"]


class Sparing(Removing):
    """The horizon has passed both products, and a job under way reads one."""

    def __init__(self) -> None:
        super().__init__()
        self._horizon = Horizon(6, spared=frozenset({"archived"}))


@pytest.mark.parametrize(
    ("later", "fate"),
    [
        ({}, None),
        ({"products_s": 8, "spared": ["archived"]}, None),
        ({"products_s": 8}, None),
        ({"products_s": 4, "spared": []}, None),
        ({"products_s": 6, "spared": []}, "expired"),
        ({"products_s": 8, "spared": []}, "expired"),
    ],
)
def test_a_restore_keeps_a_spared_product_unless_it_is_shown_to_have_expired_since(
    tmp_path: Path, later: dict[str, object], fate: str | None
) -> None:
    left = (
        log(tmp_path / "lost", {"event": "expired", "jobs_s": 0, "era": 0} | later) if later else Leftovers()
    )
    backup = take_backup(Sparing(), tmp_path / "backup")
    assert fates(backup, tmp_path / "data", left, "archived", "recent") == [fate, "expired"]


def test_a_log_that_does_not_say_what_was_spared_leaves_that_to_the_disks(tmp_path: Path) -> None:
    backup, horizon = take_backup(Api(), tmp_path / "backup"), Horizon(6, spared=frozenset({"archived"}))
    site(tmp_path / "lost/site", also={HEAD: codec.encode(Head(horizon=horizon))})
    log(tmp_path / "logs", {"event": "expired", "products_s": 6, "jobs_s": 0, "era": 0})
    left = find_leftovers(disks=[tmp_path / "lost"], events=[tmp_path / "logs"])
    assert fates(backup, tmp_path / "data", left, "archived", "recent") == [None, "expired"]


@pytest.mark.parametrize("spared", [{}, {"spared": ["archived"]}], ids=["of 0.4.0", "of today"])
def test_a_restore_with_logs_alone_keeps_a_spared_product(tmp_path: Path, spared: dict[str, object]) -> None:
    left = log(tmp_path / "logs", {"event": "expired", "products_s": 6, "jobs_s": 0, "era": 0} | spared)
    assert fates(take_backup(Api(), tmp_path / "backup"), tmp_path / "data", left, "archived") == [None]


@pytest.mark.parametrize("told", [[], [{"event": "delivered", "job": "later"}]], ids=["forgotten", "failed"])
def test_a_second_restore_has_a_spared_product_that_the_first_had_no_disk_for(
    tmp_path: Path, told: list[dict[str, object]]
) -> None:
    backup, later = take_backup(Api(), tmp_path / "backup"), delivered("later")
    horizon = Horizon(later.ended_s + 1, spared=frozenset({"later"}))
    expired = {
        "event": "expired",
        "products_s": horizon.products_s,
        "jobs_s": 0,
        "era": 0,
        "spared": ["later"],
    }
    restore_fleet(backup, SMALL, tmp_path / "first", (), log(tmp_path / "logs", expired, *told))
    site(
        tmp_path / "lost/site",
        recent=[later],
        products=[later],
        also={HEAD: codec.encode(Head(horizon=horizon))},
    )
    disks = [tmp_path / "lost", tmp_path / "first"]
    assert fates(backup, tmp_path / "data", find_leftovers(disks=disks, same_fleet=disks), "later") == [None]


def test_an_increment_is_taken_though_a_spared_products_job_is_forgotten(tmp_path: Path) -> None:
    class Forgetful(Removing):
        def status(self, key: str) -> JobRecord:
            if key not in self.records:
                raise NotFound(key)
            return super().status(key)

    take_backup(api := Forgetful(), tmp_path / "0")
    api._horizon = Horizon(1, spared=frozenset({"forgotten"}))
    assert take_backup(api, tmp_path / "1", after=tmp_path / "0").manifest.horizon.spared == {"forgotten"}


def test_an_increment_has_a_spared_product_that_had_expired_in_another_copy(tmp_path: Path) -> None:
    take_backup(Removing(horizon_s=6), tmp_path / "0")
    take_backup(Sparing(), tmp_path / "1", after=tmp_path / "0")
    backup = Backup.verified(tmp_path / "1")
    assert fates(backup, tmp_path / "data", Leftovers(), "archived", "recent") == [None, "expired"]


def test_reclaim_gives_no_product_that_a_sites_folder_shows_removed(tmp_path: Path) -> None:
    record = delivered("a")
    with closing(SqliteDisk(station := tmp_path / "station")) as disk:
        for piece, data in cut(
            output_of("a", record.delivery), product_of("a"), 1, 1, {"cap": 1}, 9, is_product=True
        ):
            disk.put(UNCLAIMED, f"a/{piece.index}", codec.encode(piece), data)
        disk.sync()
    reclaim_product("a", [station, site(tmp_path / "before", recent=[record])], tmp_path / "kept.tif")
    with pytest.raises(Gone):
        reclaim_product(
            "a", [station, site(tmp_path / "after", also=tombstone(record))], tmp_path / "gone.tif"
        )


def test_an_earlier_eras_horizon_expires_its_own_products_and_no_later_one(tmp_path: Path) -> None:
    log(tmp_path / "first", {"event": "expired", "products_s": 100, "jobs_s": 100, "era": 0, "spared": []})
    old, new = replace(delivered("old"), ended_s=50), delivered("new", era=1)
    site(tmp_path / "first/site", recent=[old], products=[old])
    site(tmp_path / "second/site", recent=[new], products=[new])
    backup = take_backup(Api(), tmp_path / "backup")
    left = find_leftovers(disks=[tmp_path / "first", tmp_path / "second"])
    assert fates(backup, tmp_path / "data", left, "recent", "old", "new") == ["expired", "expired", None]


def test_a_job_of_which_only_the_tombstone_is_left_keeps_its_key(tmp_path: Path) -> None:
    left = find_leftovers(disks=[site(tmp_path / "lost/site", also=tombstone(delivered("later")))])
    assert fates(take_backup(Api(), tmp_path / "backup"), tmp_path / "data", left, "later") == ["deleted"]


def test_a_restored_cluster_s_clock_is_past_all_that_the_old_disks_show_expired(tmp_path: Path) -> None:
    backup, bundles, data = take_backup(Api(), tmp_path / "backup"), tmp_path / "bundles", tmp_path / "data"
    hosts = place(small(), [Host(f"h{i}", f"192.0.2.{i + 1}") for i in range(5)])
    credentials.create(bundles, SMALL, Cluster(1, datetime.now(UTC) - timedelta(hours=1), hosts))
    site(tmp_path / "lost/oregon", also={HEAD: codec.encode(Head(horizon=Horizon(50_000)))})
    left, file = find_leftovers(disks=[tmp_path / "lost"]), bundles / "cluster.toml"
    with pytest.raises(InputError, match="mission time would go back from 50000 s") as refusal:
        restore_cluster(backup, bundles, data, (), left)
    assert not data.exists()
    [advice] = re.findall(r"`(starts = .*)`", str(refusal.value))
    file.write_text(re.sub(r"starts = .*", advice, file.read_text()))
    assert restore_cluster(backup, bundles, data, (), left).mission_s >= 50_000


@pytest.mark.parametrize("is_shown", [True, False])
def test_a_deleted_product_is_not_reused_from_an_earlier_backup(tmp_path: Path, is_shown: bool) -> None:
    earlier, api = take_backup(Api(), tmp_path / "earlier"), Removing("archived", is_shown=is_shown)
    backup = take_backup(api, tmp_path / "backup", reuse=earlier.folder)
    assert [path.read_bytes() for path in backup.folder.glob("products/*")] == [product_of("recent")]
