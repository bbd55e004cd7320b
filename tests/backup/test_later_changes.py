"""A restore, after a deletion while the backup was taken, or a cancellation since."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.lost_folders import Leftovers, find_leftovers
from overfly.backup.restore import restore_fleet
from overfly.backup.take import take_backup
from overfly.desk import progress
from overfly.ground.records.schema import BACKED_UP, HEAD, Head
from overfly.model import codec
from overfly.model.calls.audit_log import Act, AnyEntry, records_of
from overfly.model.calls.backup import Snapshot, TokenHash
from overfly.model.calls.principal import Principal, Quota
from overfly.model.errors import InputError
from overfly.orders.order import Order
from overfly.runtime.etcd import state
from overfly.runtime.migrations.records import read_copies
from overfly.security.tokens import hashes_in, initial_records
from tests.backup.test_backups import Api
from tests.backup.test_removed_products import Removing, fates
from tests.backup.test_since_the_backup import site
from tests.desk.test_clerk import HOUR_S, OVER_QUOTA, place, played
from tests.desk.world import World
from tests.fleets import SMALL, small

DELETION = Act(11, "ada", "product_deleted", "recent").numbered(1)


def restored_records(data: Path) -> state.Snapshot:
    ((_, records, _),) = read_copies(data / "disks/nodes" / small().sites[0])
    return records


class DeletingMeanwhile(Removing):
    """A product is deleted just before the trail is read. Every later answer shows that."""

    def trail(self, query: object = None) -> Iterator[AnyEntry]:
        self._deleted = (DELETION.subject,)
        yield DELETION
        yield from super().trail(query)


def test_a_restored_fleet_has_no_product_that_its_own_trail_calls_deleted(tmp_path: Path) -> None:
    backup, data = take_backup(DeletingMeanwhile(), tmp_path / "backup"), tmp_path / "data"
    (removed,) = fates(backup, data, Leftovers(), DELETION.subject)
    is_in_trail = records_of([DELETION]).keys() <= {entry.key for entry in restored_records(data).entries}
    assert removed == ("deleted" if is_in_trail else None)


@played
async def test_an_order_that_was_cancelled_since_the_backup_goes_on_after_a_restore_without_disks(
    tmp_path: Path,
) -> None:
    """This is a stated limit, since a backup alone knows nothing later than itself."""
    lost, api = World(), Api()
    lost.refusal_of = lambda _: OVER_QUOTA
    await place(lost, "port", 2)
    await lost.play(600)
    snapshot = replace(api.snapshot(), desk={it.key: it.value for it in lost.state.changed("desk/", 0)})
    api.snapshot = lambda: snapshot
    backup = take_backup(api, tmp_path / "backup")
    await lost.books.change(Order, "port", progress.cancelling)
    await lost.play(2 * HOUR_S)
    assert [order.status for order in lost.books.all(Order)] == ["cancelled"] and not lost.admitted

    restore_fleet(backup, SMALL, tmp_path / "data", (), Leftovers())
    new = World()
    new.restore(restored_records(tmp_path / "data"))
    await new.play(3 * HOUR_S)
    assert [order.key for order in new.books.all(Order)] == ["port"]
    assert len(new.admitted) == 2


class DeletedBeforeItsCopy(Removing):
    """Another product, which had been copied already, was deleted just before."""

    def trail(self, query: object = None) -> Iterator[AnyEntry]:
        yield replace(DELETION, number=2)
        yield replace(DELETION, subject="archived")
        yield from super().trail(query)


def test_a_deletion_that_a_backup_holds_is_in_its_trail_though_the_snapshot_lacks_it(tmp_path: Path) -> None:
    api, data = DeletedBeforeItsCopy(DELETION.subject, is_shown=False), tmp_path / "data"
    assert fates(take_backup(api, tmp_path / "backup"), data, Leftovers(), DELETION.subject) == ["deleted"]
    assert records_of([DELETION]).keys() <= {entry.key for entry in restored_records(data).entries}


def test_a_kept_token_is_the_one_that_the_latest_disk_has(tmp_path: Path) -> None:
    backup = take_backup(Api(), tmp_path / "backup")
    successor = TokenHash("11" * 32, Principal("ada", "analyst", Quota(jobs=1)))
    later = {BACKED_UP: codec.encode(backup.manifest.mission_s)}
    site(tmp_path / "replaced/site", also=later | initial_records([successor]))
    restore_fleet(backup, SMALL, tmp_path / "data", ["ada"], find_leftovers(disks=[tmp_path / "replaced"]))
    assert hashes_in({it.key: it.value for it in restored_records(tmp_path / "data").entries}) == (successor,)

    site(tmp_path / "revoked/site", also=later)
    with pytest.raises(InputError, match="has no token of 'ada'"):
        restore_fleet(backup, SMALL, tmp_path / "none", ["ada"], find_leftovers(disks=[tmp_path / "revoked"]))


def test_a_token_stays_revoked_though_an_earlier_restore_has_kept_it(tmp_path: Path) -> None:
    backup = take_backup(Api(), tmp_path / "backup")
    successor = TokenHash("11" * 32, Principal("ada", "analyst"))
    later = {BACKED_UP: codec.encode(backup.manifest.mission_s)}
    site(tmp_path / "lost/first/site", also=later | initial_records([successor]))
    revived = later | initial_records(backup.tokens()) | {HEAD: codec.encode(Head(era=1))}
    site(tmp_path / "lost/second/site", also=revived)
    restore_fleet(backup, SMALL, tmp_path / "data", ["ada"], find_leftovers(disks=[tmp_path / "lost"]))
    assert hashes_in({it.key: it.value for it in restored_records(tmp_path / "data").entries}) == (successor,)


@pytest.mark.parametrize("has_more", ["first", "second"])
def test_of_two_eras_tokens_from_after_the_backup_the_replaced_one_is_not_kept(
    tmp_path: Path, has_more: str
) -> None:
    """The second era began on a disk of the first. One of them has since replaced bob's token."""
    backup = take_backup(Api(), tmp_path / "backup")
    old, new = (TokenHash(digits * 32, Principal("bob", "analyst")) for digits in ("11", "22"))
    acts = [
        Act(50 + n, "first", f"token_{what}", "bob") for n, what in enumerate(("added", "revoked", "added"))
    ]
    for era, name in enumerate(("first", "second")):
        token, trail = (new, acts) if name == has_more else (old, acts[:1])
        records = {BACKED_UP: codec.encode(backup.manifest.mission_s), HEAD: codec.encode(Head(era=era))}
        records |= initial_records([token]) | records_of(it.numbered(n) for n, it in enumerate(trail, 1))
        site(tmp_path / f"lost/{name}/site", also=records)
    restore_fleet(backup, SMALL, tmp_path / "data", ["bob"], find_leftovers(disks=[tmp_path / "lost"]))
    assert hashes_in({it.key: it.value for it in restored_records(tmp_path / "data").entries}) == (new,)


def test_a_token_stays_revoked_though_the_backup_is_of_a_restore_that_had_kept_it(tmp_path: Path) -> None:
    class Restored(Api):
        def snapshot(self) -> Snapshot:
            return replace(super().snapshot(), era=1)

    backup = take_backup(Restored(), tmp_path / "backup")
    trail = *backup.trail(), Act(2, "(first token)", "token_revoked", "ada").numbered(2)
    site(tmp_path / "lost/site", also=initial_records([]) | records_of(trail))
    with pytest.raises(InputError, match="no token of 'ada'"):
        restore_fleet(backup, SMALL, tmp_path / "data", ["ada"], find_leftovers(disks=[tmp_path / "lost"]))


def test_a_disk_of_an_era_before_the_backups_brings_no_token_back(tmp_path: Path) -> None:
    """The successor has not worked since the restore that began the backup's era, and may have been revoked before."""

    class Restored(Api):
        def snapshot(self) -> Snapshot:
            return replace(super().snapshot(), era=1)

    backup = take_backup(Restored(), tmp_path / "backup")
    acts = (Act(n, "(first token)", f"token_{what}", "ada") for n, what in ((2, "revoked"), (3, "added")))
    trail = *backup.trail(), *(act.numbered(int(act.at_s)) for act in acts)
    successor = TokenHash("11" * 32, Principal("ada", "analyst"))
    site(tmp_path / "lost/site", also=initial_records([successor]) | records_of(trail))
    with pytest.raises(InputError, match="no token of 'ada'"):
        restore_fleet(backup, SMALL, tmp_path / "data", ["ada"], find_leftovers(disks=[tmp_path / "lost"]))
