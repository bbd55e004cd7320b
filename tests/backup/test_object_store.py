"""A restore of a fleet whose later products are only in its object store."""

from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
import tomli_w
from msgspec.structs import asdict, replace

from overfly.backup import stored
from overfly.backup.lost_folders import find_leftovers
from overfly.ground.products.known_stores import StoreRecord
from overfly.ground.products.objects import NO_OWNER, name_of
from overfly.ground.records.schema import STORES
from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.jobs.receipt import RECEIPTS, Receipt
from overfly.runtime.node.disk import SqliteDisk
from tests.backup import test_since_the_backup
from tests.backup.test_backups import product_of
from tests.backup.test_since_the_backup import NewFleet, delivered, site
from tests.fleets import SMALL
from tests.plain_s3 import PlainServer, plain_server


@pytest.fixture
def server(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[PlainServer]:
    with closing(SqliteDisk(site(tmp_path / "lost/one", recent=[delivered("later")]))) as disk:
        disk.put("owner in the object store", "theirs", b"", b"")
        disk.sync()
    with plain_server(tmp_path) as running:
        table = tomli_w.dumps(asdict(running.settings))
        (file := tmp_path / "fleet.toml").write_text(f"{SMALL.read_text()}\n[overfly.product_store]\n{table}")
        monkeypatch.setattr(test_since_the_backup, "SMALL", file)
        yield running


@pytest.mark.parametrize("owner", ["theirs", NO_OWNER])
def test_the_restored_fleet_gets_a_copy_of_its_own(tmp_path: Path, server: PlainServer, owner: str) -> None:
    server.objects[name_of(owner, "later", delivered("later").delivery, 0)] = product_of("later")
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert fleet.product("later") == product_of("later") and len(server.objects) == 1


def test_a_store_that_only_the_records_name_is_asked_too(tmp_path: Path) -> None:
    with plain_server(tmp_path) as server:
        server.objects[name_of(NO_OWNER, "later", delivered("later").delivery, 0)] = product_of("later")
        stores = {STORES: codec.encode(StoreRecord().with_filled(server.settings))}
        site(tmp_path / "lost/one", recent=[delivered("later")], also=stores)
        assert NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"])).product("later") == product_of(
            "later"
        )


def test_a_job_whose_product_the_store_lacks_is_not_called_delivered(
    tmp_path: Path, server: PlainServer
) -> None:
    fleet = NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert (fleet.jobs["later"].status, fleet.told.ended_later) == ("failed", ())


def test_a_store_that_does_not_say_stops_the_restore(tmp_path: Path, server: PlainServer) -> None:
    server.not_found = b"404 page not found"
    with pytest.raises(InputError, match="Nothing was restored"):
        NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"]))
    assert not (tmp_path / "data").exists()


def test_a_store_that_is_lost_for_good_can_be_given_up(tmp_path: Path, server: PlainServer) -> None:
    server.not_found, disks = b"404 page not found", [tmp_path / "lost"]
    with pytest.raises(InputError, match=f"--lost-store {server.settings.url}"):
        NewFleet(tmp_path, find_leftovers(disks=disks, lost_stores=["http://127.0.0.1:2/another"]))
    (again := tmp_path / "again").mkdir()
    fleet = NewFleet(again, find_leftovers(disks=disks, lost_stores=[server.settings.url]))
    assert fleet.jobs["later"].status == "failed"


def test_a_store_that_only_a_receipt_names_is_not_passed_over(tmp_path: Path, server: PlainServer) -> None:
    old, delivery, disks = "http://127.0.0.1:2/old", delivered("later").delivery, [tmp_path / "lost"]
    with closing(SqliteDisk(tmp_path / "lost/one")) as disk:
        disk.put(RECEIPTS, "later", codec.encode(Receipt(delivery, old, "theirs", (), ())), b"")
        disk.sync()
    with pytest.raises(InputError, match=f"--lost-store {old}"):
        NewFleet(tmp_path, find_leftovers(disks=disks))
    (without := tmp_path / "without").mkdir()
    assert NewFleet(without, find_leftovers(disks=disks, lost_stores=[old])).jobs["later"].status == "failed"
    server.objects[name_of("theirs", "later", delivery, 0)] = product_of("later")
    (copied := tmp_path / "copied").mkdir()
    assert NewFleet(copied, find_leftovers(disks=disks)).product("later") == product_of("later")


def test_an_old_store_is_not_asked_for_what_the_fleet_file_s_has(
    tmp_path: Path, server: PlainServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, asked, save = replace(server.settings, bucket="old"), list[str](), stored._save_from
    monkeypatch.setattr(stored, "_save_from", lambda it, *more: asked.append(it.url) or save(it, *more))
    site(
        tmp_path / "changing/one",
        recent=[delivered("later")],
        also={STORES: codec.encode(StoreRecord().with_filled(old))},
    )
    server.objects[name_of(NO_OWNER, "later", delivered("later").delivery, 0)] = product_of("later")
    NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "changing"]))
    assert asked == [server.settings.url]


def test_a_store_that_only_a_disk_describes_is_asked_too(tmp_path: Path) -> None:
    delivery = delivered("later").delivery
    with (
        plain_server(tmp_path) as server,
        closing(SqliteDisk(site(tmp_path / "lost/one", recent=[delivered("later")]))) as disk,
    ):
        server.objects[name_of(NO_OWNER, "later", delivery, 0)] = product_of("later")
        disk.put(
            RECEIPTS, "later", codec.encode(Receipt(delivery, server.settings.url, NO_OWNER, (), ())), b""
        )
        disk.put(
            "filled object stores", STORES, codec.encode(StoreRecord().with_filled(server.settings)), b""
        )
        disk.sync()
        assert NewFleet(tmp_path, find_leftovers(disks=[tmp_path / "lost"])).product("later") == product_of(
            "later"
        )
