"""What earlier formats said of accepted losses becomes an era, and their disks serve a restore as they are."""

import hashlib
from contextlib import closing
from pathlib import Path

import pytest

from overfly.backup.folder import Backup
from overfly.backup.lost_folders import find_leftovers
from overfly.backup.restore import restore_fleet
from overfly.backup.survivors import Survivors
from overfly.ground.records.archive import GIVEN_UP, UNVOUCHED, segment_in, summaries_in
from overfly.ground.records.schema import HEAD, Head, digests_in
from overfly.model import codec
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.migrations.records import read_copies
from overfly.runtime.migrations.values import upgraded_records
from overfly.runtime.node.disk import SqliteDisk
from tests.ground.test_loss import segment
from tests.migrations.stored import FORMATS, SITES, open_folder, unpack


def test_the_digests_of_an_archive_that_has_been_through_losses_are_those_that_its_head_chose() -> None:
    head = {"count": 5, "lost_s": 70.0, "eras": [[3, 50.0], [6, 70.0]], "given_up": [[2, 2]]}
    old = {HEAD: codec.encode_bare(head), "taken-in/oregon": codec.encode_bare(70.0)}
    old |= {f"digest/{name}": name.encode() for name in ("0.0/1", "0.0/2", "0.0/3", "50.0/3")}
    new = upgraded_records(old | {"segment/4": segment(4, "a").encoded()})
    del new["segment/4"]
    assert codec.decode(new.pop(HEAD), Head) == Head(5, era=1)
    expected = {1: b"0.0/1", 2: GIVEN_UP, 3: b"50.0/3", 4: segment(4, "a").digest(), 5: UNVOUCHED}
    assert digests_in(new.items()) == expected and len(new) == 5


@pytest.mark.parametrize("number", FORMATS)
def test_the_upgraded_records_vouch_for_the_upgraded_archive_only_as_they_did_before(
    tmp_path: Path, number: int
) -> None:
    unpack(number, "up", tmp_path)
    open_folder(tmp_path / "data")
    for site in (tmp_path / "data/disks/nodes" / name for name in SITES):
        ((_, snapshot, _),) = read_copies(site)
        with closing(SqliteDisk(site)) as disk:
            here = {n: summary.digest for n, summary in summaries_in(disk.labels).items()}
            assert here and all(segment_in(disk.get, n).digest() == digest for n, digest in here.items())
        records = {entry.key: entry.value for entry in snapshot.entries}
        had_digest = {n: number > 1 or f"segment/{n}" in records for n in here}
        expected = {n: digest if had_digest[n] else UNVOUCHED for n, digest in here.items()}
        assert expected.items() <= digests_in(records.items()).items()


@pytest.mark.parametrize("number", FORMATS)
def test_a_restore_reads_the_surviving_disks_of_an_earlier_format(tmp_path: Path, number: int) -> None:
    expected, fleet = unpack(number, "up", tmp_path), tmp_path / "fleet.toml"
    left = find_leftovers(disks=[tmp_path / "data/disks"])
    disks = Survivors(left.nodes, tmp_path / "scratch")
    records = {mention.record.key: mention.record for mention in disks.mentions(load_fleet(fleet))}
    assert records.keys() == {job["key"] for job in expected["jobs"]}
    for key in ("archived", "delivered"):
        assert disks.save_product(key, records[key].delivery, tmp_path / key)
        assert hashlib.sha256((tmp_path / key).read_bytes()).hexdigest() == records[key].delivery.sha256
    told = restore_fleet(Backup.verified(tmp_path / "backup"), fleet, tmp_path / "restored", (), left)
    assert (sorted(told.admitted_later), told.damaged) == (["accepted", "under-way"], ())
