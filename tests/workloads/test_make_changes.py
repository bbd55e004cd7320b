"""Changes of a fleet that are made from a seed."""

from pathlib import Path

import pytest

from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet_file import load_fleet
from overfly.workloads.changes import read_changes, versions_of
from overfly.workloads.make_changes import Happenings, write_changes
from tests.fleets import SMALL, small


def test_a_week_has_all_that_was_asked_for(tmp_path: Path) -> None:
    assert write_changes(SMALL, tmp_path, 0, Happenings(168, 12, 3, 10, 10, 1)) == 13 + 3 + 3
    first = load_fleet(tmp_path / "fleet.toml")
    versions = versions_of(read_changes(tmp_path / "changes.jsonl", first))
    roster = Almanac(versions).roster(first)
    assert [one.title for one in first.satellites] == [one.name for one in small().satellites]
    assert (len(roster.joined), len(roster.leaving), len(roster.stations)) == (
        11,
        10,
        len(first.stations) + 1,
    )
    assert sum(len(version.satellites) == 1 for version in versions) == 3


def test_no_change_is_written_that_a_fleet_would_refuse(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="--retire"):
        write_changes(SMALL, tmp_path, 0, Happenings(24, 12, 0, 0, 21, 0))
    write_changes(SMALL, tmp_path, 0, Happenings(24, 12, 0, 0, 20, 0))
    assert read_changes(tmp_path / "changes.jsonl", load_fleet(tmp_path / "fleet.toml"))
