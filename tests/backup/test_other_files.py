"""A restore makes its file the fleet's own, and takes no version back that still applies to that file."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.lost_folders import Leftovers
from overfly.backup.restore import restore_fleet
from overfly.backup.take import take_backup
from overfly.ground.fleet.file_record import LastFile, start_on, unstated_change
from overfly.ground.fleet.version_records import outlook_in, stem_of
from overfly.ground.records.schema import LAST_FILE
from overfly.model import codec
from overfly.model.calls.backup import Snapshot
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.file_description import CHECKSUM, OF_NAMED_FILES, FileDescription
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.roster import RosterChange
from overfly.runtime.recorded_fleet import newest_records
from tests.backup.test_backups import Api
from tests.fleets import SMALL
from tests.simulation.starts import described, stated
from tests.simulation.test_refits import draft_of, with_stores

FLEET = load_fleet(SMALL)


def restored(
    folder: Path, lost: Fleet, version: FleetVersion, file: FileDescription | None
) -> dict[str, bytes]:
    """Return the records after a restore on the small fleet's file. Without a `file`, the backup is an old one."""
    versions = {f"{stem_of(lost)}/00000002": codec.encode(version)}
    versions |= {LAST_FILE: codec.encode(LastFile(file))} if file else {}

    class Changed(Api):
        def snapshot(self) -> Snapshot:
            return replace(super().snapshot(), versions=versions)

    restore_fleet(take_backup(Changed(), folder / "backup"), SMALL, folder / "data", (), Leftovers())
    return newest_records([folder / "data/disks/nodes" / FLEET.sites[0]])


@pytest.mark.parametrize("key", [*OF_NAMED_FILES, "ground_link.up_mbps", None])
def test_a_restore_on_another_file_keeps_the_versions_and_lets_that_file_start(
    tmp_path: Path, key: str | None
) -> None:
    refit = Almanac().next_version(FLEET, draft_of(with_stores(FLEET, 90_000)), 0)
    records = restored(tmp_path, FLEET, refit, described(FLEET, **{key: CHECKSUM}) if key else None)
    assert outlook_in(records, FLEET).almanac.versions == (refit,)
    assert unstated_change(records, described(FLEET)) is None
    assert not start_on(records, FLEET, described(FLEET), 0).is_change
    assert "storage_mb" in unstated_change(records, described(with_stores(FLEET, 70_000)))
    assert start_on(records, FLEET, stated(with_stores(FLEET, 70_000)), 0).is_change


def test_a_restore_on_other_nodes_keeps_the_orbits_and_the_retired_names(tmp_path: Path) -> None:
    lost = replace(FLEET, stations=(*FLEET.stations, replace(FLEET.stations[-1], name="gone")))
    moved = replace(FLEET.satellites[0], raan_deg=0.01)
    version = FleetVersion.of(2, 0, 0, [moved], nodes=RosterChange(leaving=("gone",)))
    start = start_on(restored(tmp_path, lost, version, described(lost)), FLEET, described(FLEET), 0)
    assert list(outlook_in(start.records, FLEET).waiting.elements()) == [moved]
    assert start.retired == ("gone",) and not any(key.startswith(stem_of(lost)) for key in start.records)
