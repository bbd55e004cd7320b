"""A node's almanac, through repeated and overtaken word, restarts, damage, another fleet file and a restore."""

from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from overfly.contacts.notices import COMMITTED, RESTORED, Notice, NoticeFile, install_for_other_file
from overfly.dtn.almanac_keeper import AlmanacKeeper
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.roster import RosterChange
from overfly.model.messaging.messages import NewVersions
from overfly.simulation.disk import MemoryDisk
from tests.simulation.starts import installed
from tests.swarm.fleets import fleet_of

FLEET = fleet_of("sparse")
SECOND, THIRD, FOURTH = (FleetVersion.of(n, 0, 100 * n, FLEET.satellites[:n]) for n in (2, 3, 4))
NOW_S = 1000


def start(
    disk: MemoryDisk, *words: NewVersions, fleet: Fleet = FLEET, given: tuple[FleetVersion, ...] = ()
) -> tuple[FleetVersion, ...]:
    """Start a node on `disk`, have it hear `words`, and return the versions that it then has."""
    almanac = Almanac()
    host = SimpleNamespace(name=FLEET.names[0], disk=disk, now=lambda: NOW_S, log=lambda *_, **__: None)
    keeper = AlmanacKeeper(host, fleet, almanac)
    keeper.installed = given
    keeper.load()
    for word in words:
        keeper.hear(word)
    return almanac.versions


def full_disk() -> MemoryDisk:
    start(disk := MemoryDisk(), NewVersions((SECOND, THIRD, FOURTH), 4, 0))
    return disk.after_crash()


def test_old_word_takes_nothing_away_and_a_gap_adds_nothing() -> None:
    assert start(full_disk(), NewVersions((SECOND,), 2, 0)) == (SECOND, THIRD, FOURTH)
    assert start(MemoryDisk(), NewVersions((THIRD, FOURTH), 4, 0)) == ()


def test_a_damaged_version_is_left_out_with_all_after_it() -> None:
    key, label = list((disk := full_disk()).labels("versions"))[1]
    disk.put("versions", key, label, disk.get("versions", key)[:-1] + b"x")
    assert start(disk) == (SECOND,)


def test_versions_of_another_fleet_file_do_not_count() -> None:
    assert start(full_disk(), fleet=replace(FLEET, satellites=FLEET.satellites[1:])) == ()


def test_after_a_restore_the_records_decide() -> None:
    other = replace(THIRD, from_s=777.0)
    assert start(disk := full_disk(), NewVersions((SECOND, other), 3, 0)) == start(disk) == (SECOND, other)
    assert start(disk := full_disk(), NewVersions((SECOND,), 2, NOW_S + 1)) == start(disk) == (SECOND,)


def test_a_satellite_carries_over_the_orbits_whose_elements_a_stop_leaves_alone(tmp_path: Path) -> None:
    same, edited, *others = FLEET.satellites
    fresh = FleetVersion.of(2, 0, 0, [replace(one, raan_deg=0.01) for one in (same, edited)])
    start(disk := MemoryDisk(), NewVersions((fresh,), 2, 0))
    file = replace(FLEET, satellites=(same, replace(edited, raan_deg=77), *others))
    for given in (installed(tmp_path, Notice.of(FLEET, (0, 0), [fresh]), file, NOW_S), ()):
        (carried,) = start(disk := disk.after_crash(), fleet=file, given=given)
        assert list(carried.elements()) == [replace(same, raan_deg=0.01)]


@pytest.mark.parametrize("is_any_orbit_kept", [True, False])
def test_a_satellite_that_goes_back_to_its_earlier_file_has_its_versions_again(
    tmp_path: Path, is_any_orbit_kept: bool
) -> None:
    moved = FleetVersion.of(2, 0, 0, [replace(FLEET.satellites[0], raan_deg=0.01)])
    last = Notice.of(FLEET, (0, 0), versions := (moved, THIRD, FOURTH) if is_any_orbit_kept else (moved,))
    start(disk := MemoryDisk(), NewVersions(versions, versions[-1].number, 0))
    NoticeFile(tmp_path / COMMITTED, FLEET).write(last)
    others = (
        replace(FLEET, satellites=FLEET.satellites[not is_any_orbit_kept : -dropped]) for dropped in (1, 1, 2)
    )
    for file in (*others, FLEET):
        install_for_other_file(tmp_path, file, NOW_S)
        start(disk, fleet=file, given=NoticeFile(tmp_path / RESTORED, file).read().versions)
        disk.sync()
    assert start(disk) == start(disk.after_crash()) == versions


def test_an_erased_satellite_gets_nothing_from_its_host() -> None:
    assert start(MemoryDisk(), given=(SECOND,)) == ()


def test_versions_stay_ended_once_ground_control_has_spoken_for_another_file() -> None:
    start(disk := full_disk(), NewVersions((), 1, 0), fleet=replace(FLEET, satellites=FLEET.satellites[:-1]))
    assert start(disk.after_crash()) == ()


def keeper_of(name: str, disk: MemoryDisk, almanac: Almanac) -> AlmanacKeeper:
    host = SimpleNamespace(name=name, disk=disk, now=lambda: NOW_S, log=lambda *_, **__: None)
    (keeper := AlmanacKeeper(host, almanac.living(FLEET), almanac)).load()
    return keeper


def test_a_node_that_joins_anew_drops_the_version_that_first_had_it() -> None:
    file = replace(FLEET, stations=(*FLEET.stations, replace(FLEET.stations[0], name="new", control=False)))
    disk = MemoryDisk()
    for from_s in (100, 900):
        version = Almanac().next_version(
            FLEET, FleetVersion.of(0, 0, from_s, (), nodes=RosterChange.listing(file)), 0
        )
        keeper_of("new", disk, almanac := Almanac([version]))
        assert almanac.versions == (version,)


def test_a_satellite_that_serves_again_forgets_only_its_retirement() -> None:
    retirement = replace(THIRD, nodes=RosterChange(leaving=FLEET.names[:1]), settled_s=300.0)
    start(disk := MemoryDisk(), NewVersions((SECOND, retirement), 3, 0))
    keeper_of(FLEET.names[0], disk, Almanac()).serve_again()
    assert start(disk.after_crash()) == (SECOND,)
