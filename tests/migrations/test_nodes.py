"""The nodes of the stored examples are upgraded whole, whatever interrupts that."""

import errno
import os
import shutil
from contextlib import ExitStack, closing
from itertools import count
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec
import pytest
from msgspec.structs import replace

from overfly.dtn.index import Held
from overfly.dtn.packs import is_intact, pieces_in
from overfly.dtn.proofs import Warrantor, is_genuine, matches_digest
from overfly.ground.products.parts import label_of, products_in, read_part
from overfly.ground.records.schema import JOB, LIVE, decode_live, decode_record
from overfly.model import codec
from overfly.model.errors import InputError, Unreadable
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.inventory import damage_row
from overfly.model.jobs.job import Delivery
from overfly.model.ports import DAMAGE, PARTS, PIECES, PRODUCTS, SEGMENTS, GaugeReading
from overfly.runtime.etcd.checksums import ReadError
from overfly.runtime.etcd.copies import Copies
from overfly.runtime.etcd.rules import Position
from overfly.runtime.launch.local import deploy_locally
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations import disks
from overfly.runtime.migrations.disks import read_labels, upgrade_disk
from overfly.runtime.migrations.folders import take_over, upgrade_files
from overfly.runtime.migrations.values import is_current
from overfly.runtime.node.disk import SqliteDisk, read_data
from overfly.runtime.node.gauge import FileGauge
from overfly.security.trust import sealing_key
from tests.migrations.stored import FORMATS, REWRITTEN, SITES, folders_of, open_folder, unpack

SITE = "oregon"


class Killed(BaseException):
    pass


def deployment_of(data: Path) -> Deployment:
    with ExitStack() as held:
        return deploy_locally(load_fleet(data / "fleet.toml"), folders_of(data), held, token="the token")


def start_node(data: Path, name: str) -> None:
    """Upgrade a node as its own process does."""
    upgrade_files(folders_of(data), name)
    with closing(SqliteDisk(folders_of(data).node(name))) as disk:
        upgrade_disk(disk, deployment_of(data))


def copies_of(data: Path, site: str) -> Copies:
    return Copies(folders_of(data).node(site) / "etcd", alarm=lambda _: None)


def all_of(data: Path, site: str) -> object:
    with closing(SqliteDisk(folders_of(data).node(site))) as disk:
        rows = {b: [(key, label, disk.get(b, key)) for key, label in disk.labels(b)] for b in disk.buckets()}
    copies = copies_of(data, site)
    return rows, copies.keep_newest(), copies.is_whole


@pytest.mark.parametrize("number", FORMATS)
def test_every_site_has_the_records_and_every_piece_is_intact(tmp_path: Path, number: int) -> None:
    expected, data = unpack(number, "up", tmp_path), tmp_path / "data"
    open_folder(data)
    position, snapshot = max(
        (copies_of(data, site).keep_newest() for site in SITES), key=lambda found: found[0]
    )
    records = {entry.key: entry.value for entry in snapshot.entries}
    assert position > Position(0, 1, 1)
    for old in (old for old in expected["jobs"] if old["key"] in ("under-way", "accepted")):
        assert decode_record(records[JOB + old["key"]]).fingerprint == old["fingerprint"]
        assert decode_live(records[LIVE + old["key"]]).job.key == old["key"]
    pieces = []
    for node in folders_of(data).nodes.iterdir():
        with closing(SqliteDisk(node)) as disk:
            rows = ((pieces_in(label), disk.get(PIECES, key)) for key, label in disk.labels(PIECES))
            pieces += [(held.piece, data[held.extent]) for row, data in rows for held in row]
    assert pieces and all(is_intact(piece, content) for piece, content in pieces)


@pytest.mark.parametrize("number", REWRITTEN)
def test_old_pieces_are_signed_and_a_host_that_cannot_sign_them_is_refused(
    tmp_path: Path, number: int
) -> None:
    unpack(number, "up", tmp_path)
    deployment = deployment_of(data := tmp_path / "data")
    with pytest.raises(InputError, match="Copy the file `token`"):
        take_over(data, replace(deployment, token=""), deployment.fleet.names)
    assert int((data / "format").read_bytes()) == number
    take_over(data, deployment, deployment.fleet.names)
    keys = Warrantor(sealing_key(deployment.secret), b"any signing key").keys_for("any node")
    pieces = [
        (codec.decode(label, Held).piece, read_data(node, PIECES, key))
        for node in folders_of(data).nodes.iterdir()
        for key, label in read_labels(node, PIECES)
    ]
    assert pieces and all(
        is_genuine(piece, keys) and matches_digest(piece, content) for piece, content in pieces
    )


@pytest.mark.parametrize("number", REWRITTEN)
def test_an_upgrade_that_is_killed_at_any_write_ends_as_one_that_is_not(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, number: int
) -> None:
    unpack(number, "up", tmp_path / "undisturbed")
    start_node(tmp_path / "undisturbed/data", SITE)
    unpack(number, "up", tmp_path)
    left = 0

    def killing(write: Any) -> Any:
        def write_or_die(*arguments: Any) -> Any:
            nonlocal left
            if (left := left - 1) < 0:
                raise Killed
            return write(*arguments)

        return write_or_die

    with monkeypatch.context() as patch:
        patch.setattr(disks, "_ROWS_PER_COMMIT", 1)
        for owner, name in ((os, "fsync"), (Path, "rename"), (Path, "replace"), (SqliteDisk, "sync")):
            patch.setattr(owner, name, killing(getattr(owner, name)))
        for kills in count():
            left = kills
            try:
                start_node(tmp_path / "data", SITE)
            except Killed:
                continue
            break
    assert kills > 10
    assert all_of(tmp_path / "data", SITE) == all_of(tmp_path / "undisturbed/data", SITE)


def test_a_damaged_copy_of_the_records_still_counts_as_damaged_and_is_kept(tmp_path: Path) -> None:
    unpack(2, "up", tmp_path)
    data = tmp_path / "data"
    (log,) = folders_of(data).node(SITE).rglob("*.wal")
    os.truncate(log, 8000)
    start_node(data, SITE)
    copies = copies_of(data, SITE)
    assert copies.keep_newest()[0] > Position() and not copies.is_whole
    assert list(folders_of(data).node(SITE).glob("etcd/damaged/member/wal/*.wal"))


def test_a_copy_that_cannot_be_read_for_now_is_left_for_a_later_start(tmp_path: Path) -> None:
    unpack(2, "up", tmp_path)
    data = tmp_path / "data"
    (log,) = folders_of(data).node(SITE).rglob("*.wal")
    aside = log.rename(tmp_path / "log")
    log.mkdir()
    start_node(data, SITE)
    copies = copies_of(data, SITE)
    assert isinstance(copies[copies.labels()[0]].read()[2], ReadError)
    assert copies.keep_newest()[0] == Position() and not copies.is_whole
    log.rmdir()
    aside.rename(log)
    start_node(data, SITE)
    assert copies.keep_newest()[0] > Position() and copies.is_whole


def test_a_segment_that_cannot_be_read_for_now_is_left_for_a_later_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail(*_: object) -> bytes:
        raise Unreadable("Input/output error")

    unpack(2, "up", tmp_path)
    node = folders_of(tmp_path / "data").node(SITE)
    with monkeypatch.context() as patch:
        patch.setattr(SqliteDisk, "get", fail)
        start_node(tmp_path / "data", SITE)
    start_node(tmp_path / "data", SITE)
    segments = [read_data(node, SEGMENTS, key) for key, _ in read_labels(node, SEGMENTS)]
    assert segments and all(is_current(segment[32:]) for segment in segments)


def test_an_old_row_that_a_salvage_brings_back_is_upgraded(tmp_path: Path) -> None:
    unpack(2, "up", tmp_path)
    start_node(tmp_path / "data", SITE)
    product = Delivery("mosaic", {"mosaic": 1}, "", 1)
    with closing(SqliteDisk(folders_of(tmp_path / "data").node(SITE))) as disk:
        disk.put(PRODUCTS, "old", codec.encode_bare(product), b"")
        disk.put(DAMAGE, DAMAGE, damage_row("a sector can be read again", 1).label, b"")
        upgrade_disk(disk, deployment_of(tmp_path / "data"))
        assert codec.decode(disk.label(PRODUCTS, "old"), Delivery) == product


def test_the_parts_of_large_products_are_read_in_each_form_that_their_labels_have_had(tmp_path: Path) -> None:
    """The stored examples have no product that is large enough to have parts."""
    unpack(1, "up", tmp_path)
    node = folders_of(tmp_path / "data").node(SITE)
    old = {
        "step": "m",
        "attempts": {"m": 1},
        "sha256": "",
        "size_mb": 1.0,
        "parts": {"count": 3, "size_bytes": 3},
    }
    crc, product = google_crc32c.value(b"x").to_bytes(4), msgspec.convert(old, Delivery)
    with closing(SqliteDisk(node)) as disk:
        disk.put(PARTS, "0/large", crc, b"x")
        disk.put(PARTS, "1/large", crc + codec.encode_bare(old), b"x")
        disk.put(PARTS, "2/large", crc + codec.encode_bare(old | {"is_unchecked": True}), b"x")
        disk.put(PARTS, "0/without an entry", crc, b"x")
        disk.put(PRODUCTS, "large", codec.encode_bare(old), b"")
        disk.sync()
    foreseen = read_labels(node, PARTS)
    start_node(tmp_path / "data", SITE)
    with closing(SqliteDisk(node)) as disk:
        assert list(disk.labels(PARTS)) == foreseen and products_in(disk.labels)["large"] == product
        assert [read_part(disk, "large", product, index) for index in range(3)] == [b"x"] * 3
        assert [label_of(disk, "large", product, index).is_unchecked for index in range(3)] == [
            False,
            False,
            True,
        ]


def test_a_gauge_keeps_its_reading(tmp_path: Path) -> None:
    folders, reading = folders_of(tmp_path), GaugeReading(5.0, 80.0, ())
    folders.gauges.mkdir(parents=True)
    (folders.gauges / "a-000").write_bytes(codec.encode_bare(reading))
    upgrade_files(folders, "a-000")
    assert FileGauge(folders.gauges / "a-000").read() == reading


def test_a_full_disk_gives_up_its_scratch_space_for_an_upgrade(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    unpack(9, "up", tmp_path)
    deployment = deployment_of(data := tmp_path / "data")
    member = next(data.rglob("member-*/member"))
    (scratch := member / "wal" / "0.tmp").touch()
    usage, replace_file = shutil.disk_usage(data), Path.replace

    def replace_if_room(draft: Path, path: Path) -> Path:
        if scratch.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        return replace_file(draft, path)

    monkeypatch.setattr(Path, "replace", replace_if_room)
    with pytest.raises(InputError, match=r"has not been upgraded .*make room on its disk"):
        take_over(data, deployment, deployment.fleet.names)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage._replace(free=0) if scratch.exists() else usage)
    take_over(data, deployment, deployment.fleet.names)
    assert int((data / "format").read_bytes()) == codec.FORMAT
