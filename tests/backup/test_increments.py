"""An increment saves only what is new, and restores together with the backups before it."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.folder import Backup, DamagedBackup, product_name
from overfly.backup.lost_folders import Leftovers
from overfly.backup.take import take_backup
from overfly.model.calls.backup import SavedJob, Snapshot
from overfly.model.errors import InputError, OverflyError
from tests.backup.test_backups import Api, product_of, products_in
from tests.backup.test_removed_products import Removing, fates


class NextDay(Removing):
    """The job that was recent has been archived, and the one that was under way has been delivered."""

    def __init__(self, *deleted: str) -> None:
        super().__init__(*deleted)
        self.deliver("under way")
        self.lost = {"archived", "recent"}

    def snapshot(self) -> Snapshot:
        return replace(
            super().snapshot(),
            segments=2,
            archive_sha256=self.archive_digest(2),
            jobs=super().snapshot().jobs[1:],
        )

    def segment(self, number: int) -> list[SavedJob]:
        assert number == 2
        return [SavedJob(number, self.history("recent"))]


@pytest.fixture
def series(tmp_path: Path) -> Path:
    take_backup(Api(), tmp_path / "taken/0")
    take_backup(NextDay(), tmp_path / "taken/1", after=tmp_path / "taken/0")
    take_backup(NextDay("archived"), tmp_path / "taken/2", after=tmp_path / "taken/1")
    return (tmp_path / "taken").rename(tmp_path / "moved")


def test_each_product_is_saved_once_and_the_last_increment_restores_all(series: Path, tmp_path: Path) -> None:
    assert [len(list(series.glob(f"{day}/products/*"))) for day in range(3)] == [2, 1, 0]
    backup = Backup.verified(series / "2")
    assert backup.manifest.statuses == {"delivered": 3}
    keys = "archived", "recent", "under way"
    assert fates(backup, tmp_path / "data", Leftovers(), *keys) == ["deleted", None, None]


def test_damage_to_an_earlier_backup_is_found_and_so_is_another_in_its_place(series: Path) -> None:
    (series / "0" / product_name(Api().records["recent"].delivery)).write_bytes(b"spoilt")
    with pytest.raises(DamagedBackup, match="does not match its checksum"):
        Backup.verified(series / "2")
    shutil.rmtree(series / "0")
    take_backup(Api(), series / "0")
    with pytest.raises(DamagedBackup, match="is no longer in"):
        Backup.verified(series / "2")


def test_no_increment_follows_a_backup_of_another_era(series: Path) -> None:
    (api := NextDay()).era = 7
    with pytest.raises(InputError, match="take a whole backup"):
        take_backup(api, series / "3", after=series / "2")


class OtherCopy(NextDay):
    """It has archived another job in its first segment."""

    def __init__(self) -> None:
        super().__init__()
        self.deliver("other")

    def archive_digest(self, count: int) -> str:
        return f"of {count} other segments"

    def segment(self, number: int) -> list[SavedJob]:
        return super().segment(number) if number > 1 else [SavedJob(number, self.history("other"))]

    def snapshot(self) -> Snapshot:
        return replace(super().snapshot(), jobs=super().snapshot().jobs[:1])


@pytest.mark.parametrize(
    ("backed_up", "kept"),
    [(Api(), OtherCopy()), (Removing("archived"), Api()), (Removing(horizon_s=6), Api())],
    ids=["archived", "deleted", "expired"],
)
def test_no_increment_follows_a_backup_of_a_copy_that_has_gone_another_way(
    tmp_path: Path, backed_up: Api, kept: Api
) -> None:
    take_backup(backed_up, tmp_path / "0")
    with pytest.raises(InputError, match=r"another copy of this fleet.*take a whole backup"):
        take_backup(kept, tmp_path / "1", after=tmp_path / "0")


def test_an_increment_has_a_product_of_which_a_copy_had_made_another_under_that_key(tmp_path: Path) -> None:
    take_backup(api := Api(), tmp_path / "0")
    api.deliver("other")
    api.records["recent"] = replace(api.records.pop("other"), key="recent")
    api.fetch_product = lambda _, path: path.write_bytes(product_of("other"))
    take_backup(api, tmp_path / "1", after=tmp_path / "0")
    assert products_in(Backup.verified(tmp_path / "1"))["recent"] == product_of("other")


def test_an_increment_saves_the_archive_again_if_the_earlier_backup_has_no_digest(tmp_path: Path) -> None:
    (old := Api()).archive_digest = lambda _: ""  # So does a fleet of an earlier release answer.
    earlier = take_backup(old, tmp_path / "0")
    take_backup(OtherCopy(), tmp_path / "1", after=earlier.folder)
    backup = Backup.verified(tmp_path / "1")
    assert products_in(backup) == {key: product_of(key) for key in ("other", "recent", "under way")}
    assert backup.manifest.statuses == {"delivered": 3} and len(list(backup.folder.glob("products/*"))) == 2


def test_no_backup_is_made_across_an_accepted_loss(tmp_path: Path) -> None:
    api = Api()
    api.while_fetching = lambda: setattr(api, "era", 7)
    with pytest.raises(OverflyError, match="a loss was accepted meanwhile"):
        take_backup(api, tmp_path / "0")


@pytest.mark.parametrize("gone", ["0", "0/products"])
def test_no_increment_is_made_that_could_not_be_restored(series: Path, gone: str) -> None:
    shutil.rmtree(series / gone)
    with pytest.raises(DamagedBackup):
        take_backup(NextDay("archived"), series / "3", after=series / "2")
    assert not (series / "3").exists()


@pytest.mark.parametrize("is_back", [True, False])
def test_an_increment_saves_a_product_that_was_left_out_once_it_is_back(
    tmp_path: Path, is_back: bool
) -> None:
    take_backup(Api(), tmp_path / "0", without_product=["archived", "recent"])
    (api := NextDay()).lost = set() if is_back else {"archived", "recent"}
    take_backup(api, tmp_path / "1", after=tmp_path / "0")
    backup = Backup.verified(tmp_path / "1")
    lacking = {key for key, data in products_in(backup).items() if data is None}
    assert lacking == set(backup.manifest.without_product) == api.lost
