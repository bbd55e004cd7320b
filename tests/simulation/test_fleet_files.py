"""What a fleet file merely repeats undoes nothing that has been said since, and what a stop has ended stays ended."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from overfly.ground.fleet import file_record
from overfly.ground.fleet.updates import FleetUpdates, Update
from overfly.ground.fleet.version_records import (
    first_orbits_entry,
    outlook_in,
    read_fleet_records,
    stem_of,
    writes_for,
)
from overfly.ground.records.schema import VERSION
from overfly.model import codec
from overfly.model.fleets.almanac import Almanac, FleetVersion, OrbitsChanged, basis_of
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.roster import RosterChange
from overfly.model.future import spawn
from tests.simulation.starts import change_from, described, leave_records, start_on, stated
from tests.simulation.test_outages import answer, service
from tests.simulation.test_refits import draft_of, with_stores
from tests.simulation.test_timelines import Flight
from tests.swarm.fleets import fleet_of


def hand_in_file(
    flight: Flight, degrees: float, antennas: int | None = None, from_s: float = 0
) -> OrbitsChanged:
    """The file is the first one, but for its first satellite and its first station."""
    (satellite, *satellites), (station, *stations) = (
        flight.world.fleet.first.satellites,
        flight.world.fleet.first.stations,
    )
    file = replace(
        flight.world.fleet.first,
        satellites=(replace(satellite, mean_anomaly_deg=satellite.mean_anomaly_deg + degrees), *satellites),
        stations=(replace(station, antennas=antennas or station.antennas), *stations),
    )
    draft = FleetVersion.of(0, 0, from_s, file.satellites, nodes=RosterChange.listing(file))
    said = answer(flight, service(flight).change_orbits(draft, may_wait=not from_s))
    flight.run(1000)
    return msgspec.json.decode(said.body, type=OrbitsChanged)


def store_mb(almanac: Almanac, file: Fleet) -> float:
    return almanac.roster(replace(file), 1e6).capabilities["s-000"].storage_mb


@pytest.mark.parametrize(("degrees", "antennas"), [(0, 9), (0.02, 9), (0.02, None)])
def test_a_file_that_is_handed_in_again_undoes_no_refresh(
    tmp_path: Path, degrees: float, antennas: int | None
) -> None:
    flight = Flight(tmp_path)
    hand_in_file(flight, degrees, antennas)
    flight.hand_in(0, 0, 0.01)
    flight.restart()
    assert hand_in_file(flight, degrees, antennas).satellites == ()
    assert hand_in_file(flight, degrees, 8).satellites == ()
    assert (flight.almanac.latest, flight.degrees(0, 50_000)) == (4, [0.01])


@pytest.mark.parametrize("degrees", [0, 0.02])
def test_nor_does_one_that_an_earlier_release_took_without_noting_its_orbits(
    tmp_path: Path, degrees: float
) -> None:
    flight = Flight(tmp_path)
    hand_in_file(flight, degrees, 9)
    flight.hand_in(0, 0, 0.01)
    key = f"{stem_of(flight.world.fleet)}.filed"
    assert flight.world.cluster.get(key)
    flight.world.cluster.commit({}, {}, (key,))
    start_on(flight, None)
    assert hand_in_file(flight, degrees, 9).satellites == ()
    assert flight.degrees(0, 50_000) == [0.01]


def test_a_copy_of_the_first_file_that_is_handed_in_twice_undoes_no_later_file(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    hand_in_file(flight, 0.02)
    assert [hand_in_file(flight, 0, 9).version for _ in range(2)] == [3, 3]
    assert flight.degrees(0, 50_000) == [0.02]


def test_the_first_file_takes_back_the_orbits_of_a_wrong_one(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    hand_in_file(flight, 0.02)
    hand_in_file(flight, 0)
    assert flight.degrees(0, 50_000) == [0]


def test_a_file_may_be_brought_forward(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    hand_in_file(flight, 0.02, from_s=50_000)
    hand_in_file(flight, 0.02, from_s=5000)
    assert flight.degrees(0, 4999, 5000) == [0, 0.02]


def test_a_repeat_that_fixes_no_time_brings_no_orbit_forward(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    hand_in_file(flight, 0.02, from_s=50_000)
    assert hand_in_file(flight, 0.02, 9).satellites == ()
    assert flight.degrees(0, 49_999, 50_000) == [0, 0.02]


def test_a_refit_does_not_return_when_a_later_one_is_ended_by_a_stop() -> None:
    first, almanac = fleet_of("dense"), Almanac()
    second = with_stores(first, 90_000)
    for running, wanted in ((first, second), (second, first)):
        almanac.hear([almanac.next_version(running, draft_of(wanted), 0)])
    assert store_mb(almanac, first) == first.satellite.storage_mb


def test_a_refit_that_a_stop_has_ended_does_not_return_with_the_old_file(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    old = with_stores(running := flight.world.fleet.first, 70_000)
    change_from(flight, old, Almanac().next_version(old, draft_of(with_stores(old, 90_000)), 0))
    latest = flight.almanac.latest
    flight.restart()
    assert flight.almanac.latest == latest
    assert [store_mb(flight.almanac, file) for file in (running, old)] == [
        running.satellite.storage_mb,
        70_000,
    ]


def test_a_refit_of_an_earlier_release_holds_until_a_stop_changes_that_hardware(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    first = flight.world.fleet.first
    refit = Almanac().next_version(first, draft_of(with_stores(first, 90_000)), 0)
    leave_records(flight, first, replace(refit, nodes=replace(refit.nodes, first_fittings=())))
    start_on(flight, described(with_stores(first, 80_000)))
    assert store_mb(flight.almanac, first) == 90_000
    start_on(flight, stated(first))
    assert store_mb(flight.almanac, first) == first.satellite.storage_mb


def test_the_orbits_of_an_earlier_release_are_carried_over_a_later_stop(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    first, fresh = flight.world.fleet.first, replace(flight.draft(0, 0, 0.01), number=2)
    leave_records(flight, first, fresh)
    start_on(flight, described(first))
    assert flight.almanac.latest == 2
    records = answer(flight, spawn(read_fleet_records(flight.world.machines[flight.leader()].records)))
    fewer = replace(first, satellites=first.satellites[:-1])
    found = outlook_in(file_record.start_on(records, fewer, stated(fewer), 0).records, fewer)
    assert found.waiting and found.waiting.timelines() == fresh.timelines()


def test_the_orbits_of_an_earlier_release_are_carried_over_to_a_file_with_its_joiners(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    latest = flight.world.fleet.first
    old = replace(latest, satellites=latest.satellites[:-1])
    file = FleetVersion.of(0, 0, 0, latest.satellites, nodes=RosterChange.listing(latest))
    planned = codec.encode([flight.draft(1, 30_000, 5)])
    flight.world.cluster.commit({}, {f"{VERSION}{basis_of(old)}.planned": planned}, ())
    change_from(
        flight, old, Almanac().next_version(old, file, 0), replace(flight.draft(0, 0, 0.01), number=3)
    )
    assert flight.degrees(0, 50_000) == [0.01]
    flight.hand_in(1, 20_000, 0.02)
    assert flight.degrees(1, 29_999, 30_000) == [0.02, 5]


def test_a_stop_with_the_latest_file_keeps_fresh_orbits_after_its_version_is_squashed(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    satellite, *others = (latest := flight.world.fleet.first).satellites
    old = FleetUpdates(replace(latest, satellites=(replace(satellite, raan_deg=77), *others)), Almanac())
    file = FleetVersion.of(0, 0, 0, latest.satellites, nodes=RosterChange.listing(latest))
    filed, _ = old.updated(Update(file, 0), 0, 0)
    squashed = filed._replace(almanac=Almanac([replace(flight.draft(0, 0, 0.01), number=3, squashed=(1, 7))]))
    flight.world.cluster.commit({}, writes_for(old, squashed)[0] | first_orbits_entry(squashed), ())
    start_on(flight, stated(latest))
    assert flight.degrees(0, 50_000) == [0.01]
