"""Stops after which nothing says what the new fleet file has changed."""

from pathlib import Path

from msgspec.structs import replace

from overfly.ground.sequencer.updates import Outlook
from overfly.ground.sequencer.version_records import first_orbits_entry
from overfly.model.almanac import Almanac
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_fleet_files import inherit, store_mb
from tests.simulation.test_refits import draft_of, with_stores
from tests.simulation.test_timelines import Flight


@known_issue_with_control("an earlier release's refit does not say for which fleet file it was made")
def test_the_hardware_of_a_file_that_comes_with_the_upgrade_holds(tmp_path: Path, is_triggered: bool) -> None:
    flight = Flight(tmp_path)
    old = with_stores(new := flight.world.fleet.first, 70_000)
    refit = Almanac().next_version(old, draft_of(with_stores(old, 90_000)), 0)
    inherit(
        flight, old, replace(refit, nodes=replace(refit.nodes, first_fittings=())) if is_triggered else refit
    )
    with promised():
        assert store_mb(flight.almanac, new) == new.satellite.storage_mb


@known_issue_with_control("a stop is noticed only by hardware that differs from the hosts' last file")
def test_a_stop_may_give_a_refitted_node_its_first_hardware_again(tmp_path: Path, is_triggered: bool) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = replace(
        new if is_triggered else with_stores(new, 70_000), ground_link=replace(new.ground_link, down_mbps=300)
    )
    inherit(flight, old, Almanac().next_version(old, draft_of(with_stores(old, 90_000)), 0))
    with promised():
        assert store_mb(flight.almanac, new) == new.satellite.storage_mb


@known_issue_with_control("earlier releases kept no record of the first file's orbits")
def test_fresh_orbits_outlast_an_upgrade_whose_file_has_other_nodes(
    tmp_path: Path, is_triggered: bool
) -> None:
    flight = Flight(tmp_path)
    old = replace(flight.world.fleet.first, satellites=flight.world.fleet.first.satellites[:-1])
    if not is_triggered:
        flight.world.cluster.commit({}, first_orbits_entry(Outlook(old, Almanac())), ())
    inherit(flight, old, replace(flight.draft(0, 0, 0.01), number=2))
    with promised():
        assert flight.degrees(0, 50_000) == [0.01]
