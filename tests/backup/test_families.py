"""What a restore and an accepted loss make of orders, permissions and settings."""

import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.lost_folders import find_leftovers
from overfly.backup.restore import restore_fleet
from overfly.backup.take import take_backup
from overfly.ground.records import schema
from overfly.ground.records.families import is_declared
from overfly.ground.records.loss import records_after_loss
from overfly.ground.records.schema import BACKED_UP, EXPIRY, HEAD, LAST_FILE, STORE_MARK, Head
from overfly.model import codec
from overfly.model.calls import preconditions
from overfly.model.calls.backup import Snapshot
from overfly.orders.order import StandingOrder
from overfly.orders.recipes import Terms
from overfly.runtime.etcd.copies import RECORDS_FOLDER, write_first_copy
from overfly.runtime.etcd.owner import OWNER, write_owner
from overfly.runtime.migrations.records import read_copies
from overfly.runtime.node.disk import SqliteDisk
from tests.backup.test_backups import Api
from tests.cluster.fleets import three_site_fleet
from tests.fleets import SMALL, small

ORIGINS, HOOK, WATCH = "desk/books/destinations/", "desk/books/webhook/ada/h", "desk/books/standing/watch"
ORDER, AREA = "desk/books/order/port", "desk/area/order/port"


def watch(status: str) -> bytes:
    now = datetime(2027, 1, 4, tzinfo=UTC)
    return codec.encode(
        StandingOrder("watch", status, "ada", "mosaic", Terms(), "", now, "FREQ=DAILY", now, None)
    )


SAVED = {ORIGINS: b"old", HOOK: b"old", WATCH: watch("active"), "fleet/denied-passes": b"old"}
LATER = {ORIGINS: b"new", WATCH: watch("cancelled"), ORDER: b"new", AREA: b"new", "fleet/forecast": b"new"}
DOUBTED = {HOOK: b"old", WATCH: watch("paused"), "fleet/denied-passes": b"old"}


class WithDesk(Api):
    def snapshot(self) -> Snapshot:
        desk = {key: value for key, value in SAVED.items() if key.startswith("desk/")}
        return replace(super().snapshot(), desk=desk, versions=dict(SAVED.items() - desk.items()))


def lose(folder: Path, sites: int, records: dict[str, bytes], era: int = 0, backed_up_s: float = 10) -> None:
    more = {
        HEAD: codec.encode(Head(era=era)),
        BACKED_UP: codec.encode(backed_up_s),
        EXPIRY: b"",
        STORE_MARK: b"",
    }
    for name in small().sites[:sites]:
        SqliteDisk(folder / name).close()
        write_first_copy(folder / name / RECORDS_FOLDER, records | more)
        write_owner(folder / name / OWNER, "ours")


def settings_in(records: dict[str, bytes]) -> dict[str, bytes]:
    return {key: it for key, it in records.items() if key.startswith(("desk/", "fleet/", EXPIRY, STORE_MARK))}


def restored(folder: Path, fleet: Path = SMALL) -> dict[str, bytes]:
    left = find_leftovers(disks=list(folder.glob("lost*")))
    restore_fleet(take_backup(WithDesk(), folder / "backup"), fleet, folder / "data", (), left)
    ((_, snapshot, _),) = read_copies(folder / "data/disks/nodes" / small().sites[0])
    return settings_in({entry.key: entry.value for entry in snapshot.entries if entry.key != LAST_FILE})


def most() -> int:
    return len(small().sites) // 2 + 1


def test_most_sites_disks_bring_every_later_change_and_removal(tmp_path: Path) -> None:
    lose(tmp_path / "lost", most(), LATER)
    assert restored(tmp_path) == LATER


def test_fewer_disks_bring_their_changes_but_no_permission(tmp_path: Path) -> None:
    lose(tmp_path / "lost", most() - 1, SAVED | {ORDER: b"new"})
    assert restored(tmp_path) == DOUBTED | {ORDER: b"new"}


def test_most_sites_are_counted_by_the_lost_fleet_and_not_by_the_new(tmp_path: Path) -> None:
    lose(tmp_path / "lost", most() - 1, SAVED)
    assert restored(tmp_path, three_site_fleet(tmp_path)) == DOUBTED


@pytest.mark.parametrize("has_older_disks", [False, True])
def test_a_backup_alone_brings_back_no_permission(tmp_path: Path, has_older_disks: bool) -> None:
    if has_older_disks:
        lose(tmp_path / "lost", most(), {ORIGINS: b"older"}, backed_up_s=3)
    assert restored(tmp_path) == DOUBTED


def test_a_second_restore_has_the_orders_of_both_eras_and_the_settings_of_the_later(tmp_path: Path) -> None:
    only_earlier = {"desk/books/order/other": b"old"}
    lose(tmp_path / "lost first", most(), SAVED | {ORDER: b"under way", AREA: b"tiles"} | only_earlier)
    lose(tmp_path / "lost second", most(), {ORDER: b"ended"}, era=5)
    assert restored(tmp_path) == {ORDER: b"ended", WATCH: watch("paused")} | only_earlier


def test_disks_that_an_accepted_loss_has_emptied_take_nothing_from_the_backup(tmp_path: Path) -> None:
    emptied = records_after_loss({}, small().sites[0], {}, small(), 20, 5)
    lose(tmp_path / "lost", most(), emptied, era=5, backed_up_s=0)
    assert restored(tmp_path) == DOUBTED
    ((_, snapshot, _),) = read_copies(tmp_path / "data/disks/nodes" / small().sites[0])
    entries = {entry.key for entry in snapshot.entries}
    assert {"trail/tokens/1", "trail/backups/1", "trail/backups/2"} <= entries


def test_an_accepted_loss_keeps_no_permission() -> None:
    old = SAVED | {EXPIRY: b"", STORE_MARK: b"", "tokens": b""}
    records = records_after_loss(old, small().sites[0], {}, small(), 20, time.time())
    assert settings_in(records) == DOUBTED | {STORE_MARK: b""} and "tokens" not in records


def test_every_key_of_the_records_has_its_family() -> None:
    names = {name: it for name, it in vars(schema).items() if name.isupper() and isinstance(it, str)}
    names |= {name: it for name, it in vars(preconditions).items() if name.endswith("_VERSION")}
    assert {name for name, key in names.items() if not is_declared(key)} == {"JOBS_AND_HEAD", "LOAN_OWNER"}
