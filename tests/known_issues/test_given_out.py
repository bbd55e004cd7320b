"""A name or an `ipn:` number, of which a fleet is not told that it has been used."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from overfly.backup.lost_folders import Leftovers
from overfly.backup.restore import restore_fleet
from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.numbering import Numbering
from tests.backup.test_what_was_given_out import backup_with
from tests.known_issues.marks import known_issue, known_issue_with_control, promised
from tests.runtime.test_stops_of_a_cluster import write_fleet
from tests.simulation.test_stops import retire_under
from tests.simulation.test_timelines import Flight


@known_issue("without `first_ipn`, a node's number is its place in the fleet file, and no stop is refused")
def test_a_stop_gives_no_node_the_number_of_one_that_has_retired(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = replace(new, stations=(replace(new.stations[0], name="gone", control=False), *new.stations))
    retire_under(flight, old, "gone")
    fleet = flight.ground_control.state.fleet
    with promised():
        assert old.ipn_number("gone") not in map(fleet.ipn_number, new.names)


@known_issue_with_control("an earlier release's backup does not say which numbers were given out")
def test_a_restore_of_an_earlier_backup_gives_no_number_out_again(tmp_path: Path, is_triggered: bool) -> None:
    old = load_fleet(write_fleet(tmp_path / "old.toml", "ab"))
    backup = backup_with(tmp_path, numbering=None if is_triggered else Numbering.of(old))
    with suppress(InputError):
        restore_fleet(backup, write_fleet(tmp_path / "new.toml", "b"), tmp_path / "data", (), Leftovers())
    with promised():
        assert not (tmp_path / "data").exists()
