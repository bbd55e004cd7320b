"""A restore on another fleet file ends the refits of an earlier release, as a stop does."""

import json
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from overfly.backup.lost_folders import find_leftovers
from overfly.backup.restore import restore_fleet
from overfly.backup.take import take_backup
from overfly.ground.records.schema import LAST_FILE
from overfly.ground.sequencer.stops import start_after
from overfly.model import codec
from overfly.model.almanac import Almanac, basis_of
from overfly.model.backup import Snapshot
from overfly.model.errors import InputError
from overfly.model.fleet import Fleet
from overfly.runtime.migrations.records import read_copies
from overfly.runtime.same_world import describe_file, describe_world
from tests.backup.test_backups import Api
from tests.backup.test_families import lose
from tests.fleets import SMALL, small
from tests.simulation.test_refits import draft_of, with_stores


def leave_folder(folder: Path, ran_on: Fleet, name: str = "state.json", **more: float) -> None:
    lose(folder / "lost/disks/nodes", 1, {})
    (folder / "lost" / name).write_text(json.dumps({"world": describe_world(ran_on), **more}))


def is_taken_for_a_stop(folder: Path, api: type[Api] = Api, ran_on: Fleet | None = None) -> bool:
    left = find_leftovers(disks=list(folder.glob("lost")))
    restore_fleet(take_backup(api(), folder / "backup"), SMALL, folder / "data", (), left, ran_on)
    ((_, snapshot, _),) = read_copies(folder / "data/disks/nodes" / small().sites[0])
    record = {entry.key: entry.value for entry in snapshot.entries}.get(LAST_FILE)
    host = Mock(fleet_file=describe_file(small(), describe_world(small())), unrecorded_world={})
    return start_after(record, host, ()).is_after_stop


@pytest.mark.parametrize("is_other", [True, False])
def test_the_lost_fleets_folder_shows_whether_the_file_is_another(tmp_path: Path, is_other: bool) -> None:
    leave_folder(tmp_path, with_stores(small(), 70_001) if is_other else small())
    assert is_taken_for_a_stop(tmp_path) == is_other


@pytest.mark.parametrize("stopped_s", [0, 1e6])
def test_a_host_that_stopped_before_the_backup_shows_nothing(tmp_path: Path, stopped_s: float) -> None:
    leave_folder(tmp_path, with_stores(small(), 70_001), "status.json", mission_s=stopped_s)
    assert is_taken_for_a_stop(tmp_path) == bool(stopped_s)


class Refitted(Api):
    """A fleet of an earlier release, whose stores have been made larger."""

    def snapshot(self) -> Snapshot:
        refit = Almanac().next_version(small(), draft_of(with_stores(small(), 90_000)), 0)
        stored = codec.encode(replace(refit, nodes=replace(refit.nodes, first_fittings=())))
        return replace(super().snapshot(), versions={f"fleet/{basis_of(small())}/00000002": stored})


@pytest.mark.parametrize("is_other", [True, False])
def test_a_restore_from_an_earlier_releases_backup_alone_does_not_guess_the_file(
    tmp_path: Path, is_other: bool
) -> None:
    with pytest.raises(InputError, match="--ran-on"):
        is_taken_for_a_stop(tmp_path / "refused", Refitted)
    assert not (tmp_path / "refused/data").exists()
    assert (
        is_taken_for_a_stop(tmp_path, Refitted, with_stores(small(), 70_001) if is_other else small())
        == is_other
    )
