"""A restored fleet knows which `ipn:` numbers the original has used."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.folder import Backup
from overfly.backup.lost_folders import Leftovers
from overfly.backup.restore import restore_cluster, restore_fleet
from overfly.backup.take import take_backup
from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.numbering import Numbering
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.file import Cluster, Host
from overfly.runtime.cluster.placement import place
from tests.backup.test_backups import Api
from tests.runtime.test_stops_of_a_cluster import write_fleet


def backup_with(folder: Path, **fields: object) -> Backup:
    api = Api()
    snapshot = replace(api.snapshot(), **fields)
    api.snapshot = lambda: snapshot
    return take_backup(api, folder / "backup")


@pytest.mark.parametrize(
    ("stations", "is_refused"), [("ab", False), ("abc", False), ("b", True), ("ac", True)]
)
def test_a_restore_gives_no_node_the_number_of_another(
    tmp_path: Path, stations: str, is_refused: bool
) -> None:
    old = load_fleet(write_fleet(tmp_path / "old.toml", "ab"))
    backup, file = (
        backup_with(tmp_path, numbering=Numbering.of(old)),
        write_fleet(tmp_path / "new.toml", stations),
    )
    if is_refused:
        unused = old.ipn_number("b") + 1
        with pytest.raises(InputError, match=f"set `first_ipn` to {unused} or more"):
            restore_fleet(backup, file, tmp_path / "data", (), Leftovers())
        write_fleet(file, stations, unused)
    assert restore_fleet(backup, file, tmp_path / "data", (), Leftovers()).products == 2


def test_nor_does_a_restore_into_new_bundles(tmp_path: Path) -> None:
    backup = backup_with(
        tmp_path, numbering=Numbering.of(load_fleet(write_fleet(tmp_path / "old.toml", "ab")))
    )
    file = write_fleet(tmp_path / "new.toml", "b")
    hosts = place(load_fleet(file), [Host(f"h{i}", f"127.0.0.{i + 1}") for i in range(6)])
    credentials.create(tmp_path / "bundles", file, Cluster(2, datetime.now(UTC) - timedelta(hours=1), hosts))
    with pytest.raises(InputError, match="first_ipn"):
        restore_cluster(backup, tmp_path / "bundles", tmp_path / "data", (), Leftovers())
