"""What an operator's other fleet file changes at the next start, keeps, and leaves in the audit trail."""

from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from overfly.contacts.notices import Notice
from overfly.dtn.almanac_keeper import AlmanacKeeper
from overfly.ground.fleet.updates import FleetUpdates, Update
from overfly.ground.fleet.version_records import first_orbits_entry, writes_for
from overfly.ground.records.audit_log import search
from overfly.ground.records.schema import VERSION
from overfly.ground.sequencer.fleet_versions.preparation import Preparation
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.file_description import CHECKSUM, OF_NAMED_FILES
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.roster import RosterChange
from overfly.model.future import Future, spawn
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.starts import (
    change_from,
    described,
    hosts_with,
    satellites_with,
    start_on,
    stated,
)
from tests.simulation.test_fleet_files import store_mb
from tests.simulation.test_outages import answer, service
from tests.simulation.test_passes import _without_crosslinks  # noqa: F401
from tests.simulation.test_refits import draft_of, with_stores
from tests.simulation.test_setbacks import submit
from tests.simulation.test_timelines import Flight
from tests.swarm.fleets import ALL_SHAPES

HOUR_S = 3600


@pytest.mark.parametrize("is_triggered", [True, False])
def test_the_hardware_of_a_file_that_comes_with_the_upgrade_holds(tmp_path: Path, is_triggered: bool) -> None:
    flight = Flight(tmp_path)
    old = with_stores(new := flight.world.fleet.first, 70_000)
    refit = Almanac().next_version(old, draft_of(with_stores(old, 90_000)), 0)
    change_from(
        flight, old, replace(refit, nodes=replace(refit.nodes, first_fittings=())) if is_triggered else refit
    )
    assert store_mb(flight.almanac, new) == new.satellite.storage_mb


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_stop_may_give_a_refitted_node_its_first_hardware_again(tmp_path: Path, is_triggered: bool) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = replace(
        new if is_triggered else with_stores(new, 70_000), ground_link=replace(new.ground_link, down_mbps=300)
    )
    change_from(flight, old, Almanac().next_version(old, draft_of(with_stores(old, 90_000)), 0))
    assert store_mb(flight.almanac, new) == new.satellite.storage_mb


@pytest.mark.parametrize("is_triggered", [True, False])
def test_fresh_orbits_outlast_an_upgrade_whose_file_has_other_nodes(
    tmp_path: Path, is_triggered: bool
) -> None:
    flight = Flight(tmp_path)
    old = replace(flight.world.fleet.first, satellites=flight.world.fleet.first.satellites[:-1])
    if not is_triggered:
        flight.world.cluster.commit({}, first_orbits_entry(FleetUpdates(old, Almanac())), ())
    change_from(flight, old, replace(flight.draft(0, 0, 0.01), number=2))
    assert flight.degrees(0, 50_000) == [0.01]


def test_no_schedule_goes_by_the_files_orbits_while_later_ones_are_carried_over(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def held_up(*given: Any) -> bool:
        await prepared
        return await is_done_soon(*given)

    flight, prepared, is_done_soon = Flight(tmp_path), Future[None](), Preparation.is_done_soon
    monkeypatch.setattr(Preparation, "is_done_soon", held_up)
    old = replace(flight.world.fleet.first, satellites=flight.world.fleet.first.satellites[:-1])
    change_from(flight, old, replace(flight.draft(0, 0, 0.01), number=2))
    assert answer(flight, service(flight).schedules((), 5, None, None)).code == 503
    prepared.resolve(None)
    flight.run(300)
    assert answer(flight, service(flight).schedules((), 5, None, None)).code == 200


def test_elements_of_a_later_epoch_that_come_with_the_upgrade_hold(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    stale = replace(new.satellites[0], epoch=new.satellites[0].epoch.replace(year=2020))
    change_from(flight, replace(new, satellites=new.satellites[:-1]), FleetVersion.of(2, 0, 0, [stale]))
    assert flight.almanac.elements_at(new.satellites[0], 50_000) == new.satellites[0]


def test_an_upgrade_alone_brings_back_nothing_that_an_earlier_stop_has_ended(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = FleetUpdates(replace(new, satellites=new.satellites[:-1]), Almanac())
    ended = replace(flight.draft(0, 0, 0.01), number=2, nodes=RosterChange(leaving=("s-001",)))
    flight.world.cluster.commit({}, *writes_for(old, old._replace(almanac=Almanac([ended]))))
    start_on(flight, described(new))
    assert not flight.almanac.versions


@pytest.mark.parametrize("is_stop", [True, False])
def test_the_records_tell_a_stop_from_a_restart_with_other_tuning(tmp_path: Path, is_stop: bool) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    links = replace(new.ground_link, down_mbps=300) if is_stop else new.ground_link
    start_on(flight, described(replace(new, name="before", ground_link=links)))
    assert answer(flight, service(flight).change_orbits(draft_of(with_stores(new, 90_000)))).code == 201
    flight.run(1000)
    start_on(flight, stated(new))
    assert store_mb(flight.almanac, new) == (new.satellite.storage_mb if is_stop else 90_000)


def test_a_refit_after_the_upgrades_stop_outlasts_a_restart(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    start_on(flight, file := stated(new := flight.world.fleet.first))
    assert answer(flight, service(flight).change_orbits(draft_of(with_stores(new, 90_000)))).code == 201
    flight.run(1000)
    start_on(flight, file)
    assert store_mb(flight.almanac, new) == 90_000


def test_each_change_of_the_file_between_starts_is_in_the_trail_once(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    second = with_stores(first := flight.world.fleet.first, 70_000)
    third = replace(second, settings=replace(second.settings, product_copies=3))
    change = stated(second)
    for file in (described(first), described(first), change, change, described(third)):
        start_on(flight, file)
    page = answer(flight, spawn(search(flight.world.machines[flight.leader()].records, TrailQuery())))
    assert [(one.by, one.action, one.detail) for one in page.entries] == [
        ("(fleet file)", "fleet_changed", "`overfly.product_copies` was not set and is now 3"),
        ("(fleet file)", "fleet_changed", "`satellite.storage_mb` was 64000 and is now 70000"),
    ]


def retire_under(flight: Flight, file: Fleet, node: str) -> None:
    """Restart after a stop, with the records of a fleet that ran on `file` until `node` had retired."""
    retirement = FleetVersion.of(2, 0, 0, (), nodes=RosterChange(leaving=(node,)))
    flight.world.cluster.commit({}, first_orbits_entry(FleetUpdates(file, Almanac())), ())
    change_from(flight, file, replace(retirement, settled_s=0.0), replace(flight.draft(0, 0, 0.01), number=3))
    flight.restart()


def test_a_retired_name_is_not_given_again_after_a_stop(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = replace(new, stations=(*new.stations, replace(new.stations[0], name="gone", control=False)))
    retire_under(flight, old, "gone")
    said = answer(flight, service(flight).change_orbits(draft_of(old)))
    assert said.code == 422 and "gone has been retired" in said.reason


@pytest.mark.parametrize("had_joined", [False, True])
def test_a_node_that_a_stop_has_retired_does_not_join_again(tmp_path: Path, had_joined: bool) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    old = replace(new, stations=(*new.stations, replace(new.stations[0], name="gone", control=False)))
    if had_joined:
        first = replace(new, stations=(*new.stations, replace(old.stations[-1], name="other")))
        grown = replace(first, stations=(*first.stations, old.stations[-1]))
        flight.world.cluster.commit({}, first_orbits_entry(FleetUpdates(first, Almanac())), ())
        change_from(flight, first, Almanac().next_version(first, draft_of(grown), 0))
    else:
        start_on(flight, described(old))
        start_on(flight, stated(new))
    said = answer(flight, service(flight).change_orbits(draft_of(old)))
    assert said.code == 422 and "gone has been retired" in said.reason


def test_a_stop_whose_file_still_lists_a_retired_node_does_not_bring_it_back(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    new = flight.world.fleet.first
    retire_under(flight, replace(new, satellites=new.satellites[:-1]), "s-001")
    assert list(flight.almanac.roster(new).leaving) == ["s-001"]
    assert flight.degrees(0, 50_000) == [0.01]


def after_a_stop_that_drops_a_station(folder: Path, ahead_s: float, *, is_upgrade: bool = False) -> Stage:
    """The records and the satellites' disks are made what they would be after a stop that has dropped a station."""
    names = [str(number) for number in range(8)]
    stage = Stage(
        folder, chain(), shape="no-crosslinks", shifts=[Shift(300, 400, dict.fromkeys(names, ahead_s))]
    )
    stage.run(600)
    new, (moved,) = stage.world.fleet.first, stage.world.contacts.almanac.versions
    old = replace(new, stations=(*new.stations, replace(new.stations[0], name="gone", control=False)))
    before = FleetUpdates(old, Almanac([moved]))
    put = writes_for(FleetUpdates(old, Almanac()), before)[0] | first_orbits_entry(before)
    stage.world.cluster.commit({}, put, [entry.key for entry in stage.world.cluster.changed(VERSION, 0)])
    for machine in map(stage.world.machines.get, names):
        AlmanacKeeper(machine, old, Almanac([moved])).keep()
    last = replace(Notice.of(old, (0, 0), [moved]), **{"first_orbits": {}} if is_upgrade else {})
    with hosts_with(stated(new)), satellites_with(folder, last, new):
        stage.strike("reboot", *new.names, for_s=60)
        stage.run(600)
    return stage


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_a_stop_strands_no_satellite_that_is_far_from_the_orbit_in_its_file(
    tmp_path: Path, is_upgrade: bool
) -> None:
    stage = after_a_stop_that_drops_a_station(tmp_path, 3550, is_upgrade=is_upgrade)
    names, (moved,) = [str(number) for number in range(8)], stage.world.contacts.almanac.versions
    stage.run(6 * 3600 - 600)
    latest = stage.ground_control.state.contacts.almanac
    assert latest.versions[0].orbits == moved.orbits
    assert {stage.world.machines[name].core.almanac.digest for name in names} == {latest.digest}
    assert not stage.ground_control.state.behind


def test_a_key_that_a_stop_adds_holds_for_a_refitted_station(tmp_path: Path) -> None:
    flight = Flight(tmp_path, next(name for name, shape in ALL_SHAPES.items() if shape.bookable))
    station, *others = (new := flight.world.fleet.first).stations
    old, refitted = (
        replace(new, stations=(replace(station, bookable=None, antennas=station.antennas + more), *others))
        for more in (0, 1)
    )
    change_from(flight, old, Almanac().next_version(old, draft_of(refitted), 0))
    assert flight.almanac.roster(new, 1e6).stations[0] == station


@pytest.mark.parametrize("is_stop", [True, False])
def test_a_stop_whose_file_leaves_out_a_node_that_had_joined_retires_it(
    tmp_path: Path, is_stop: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="sparse", shifts=[Shift(300, 400, {}, joining={"0": 500})])
    stage.run(600)
    first, (joiner,) = stage.world.fleet.first, stage.world.fleet.joined
    stage.strike("dropout", joiner)
    start_on(stage, described(with_stores(first, 70_000) if is_stop else first))
    start_on(stage, stated(first))
    stage.run(1000)
    assert (joiner in stage.ground_control.state.fleet.retired) == is_stop


def changed_fleet(folder: Path) -> Stage:
    shift = Shift(300, 400, {}, joining={"0": 500}, variant={"satellites": ["*"], "storage_mb": 90_000})
    stage = Stage(folder, chain(), shape="sparse", shifts=[shift])
    stage.run(600)
    return stage


@pytest.mark.parametrize("key", [*OF_NAMED_FILES, "ground_link.up_mbps"])
def test_a_start_on_a_file_that_nobody_has_stated_is_refused_and_undoes_no_change(
    tmp_path: Path, key: str
) -> None:
    stage = changed_fleet(tmp_path)
    first = stage.world.fleet.first
    start_on(stage, own := described(first, **{key: CHECKSUM + "1"}))
    with hosts_with(described(first, **{key: CHECKSUM + "2"})):
        stage.strike("reboot", *first.sites, for_s=60)
        refusal = stage.until("failure", kind="fleet_changed")
        stage.run(300)
        assert not any(stage.world.machines[site].core.leader for site in first.sites)
    assert f"other `{key}`" in refusal["reason"] and "overfly cluster update" in refusal["reason"]
    start_on(stage, own)
    stage.run(1000)
    fleet = stage.ground_control.state.fleet
    assert fleet.joined and not fleet.leaving and fleet.capabilities["0"].storage_mb == 90_000


@pytest.mark.parametrize("key", [*OF_NAMED_FILES, "ground_link.up_mbps"])
def test_a_stop_s_file_has_the_last_word_on_hardware_and_nodes(tmp_path: Path, key: str) -> None:
    stage = changed_fleet(tmp_path)
    start_on(stage, described(stage.world.fleet.first, **{key: CHECKSUM + "1"}))
    start_on(stage, stated(stage.world.fleet.first, **{key: CHECKSUM + "2"}))
    stage.run(1000)
    fleet = stage.ground_control.state.fleet
    assert fleet.capabilities["0"].storage_mb != 90_000 and fleet.retired.keys() == fleet.joined.keys()


def test_a_file_that_a_later_one_has_replaced_is_refused(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    first = flight.world.fleet.first
    start_on(flight, earlier := stated(with_stores(first, 70_000)))
    start_on(flight, stated(first))
    with hosts_with(earlier):
        flight.strike("reboot", *first.sites, for_s=60)
        assert "`satellite.storage_mb`" in flight.until("failure", kind="fleet_changed")["reason"]


def test_fresh_elements_in_a_stops_file_leave_a_planned_burn(tmp_path: Path) -> None:
    flight = Flight(tmp_path)
    satellite, *others = (new := flight.world.fleet.first).satellites
    old = FleetUpdates(replace(new, satellites=(replace(satellite, raan_deg=77), *others)), Almanac())
    planned, _ = old.updated(Update(flight.draft(0, 0, 0.01), 0, (flight.draft(0, 30_000, 5),)), 0, 0)
    flight.world.cluster.commit({}, first_orbits_entry(planned), ())
    change_from(flight, old.fleet, *planned.almanac.versions)
    assert flight.degrees(0, 29_999, 30_000) == [0, 5]


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_that_fits_is_admitted_soon_after_a_stop_with_stale_elements(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = after_a_stop_that_drops_a_station(tmp_path, 3550 if is_triggered else 1)
    said = submit(stage, chain("b", size_mb=100, deadline_s=12 * HOUR_S), waited_s=0)
    stage.run(HOUR_S)
    assert submit(stage, chain("c", size_mb=100, deadline_s=10 * HOUR_S), waited_s=0).code == 201
    assert said.code == 201, said.reason


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_stop_takes_a_refit_back_at_once_though_another_change_is_announced(
    tmp_path: Path, is_triggered: bool
) -> None:
    flight = Flight(tmp_path)
    station, *others = (new := flight.world.fleet.first).stations
    old = replace(new, ground_link=replace(new.ground_link, down_mbps=300))
    refit = Almanac().next_version(old, draft_of(larger := with_stores(old, 90_000)), 0)
    antenna = draft_of(replace(larger, stations=(replace(station, antennas=station.antennas + 1), *others)))
    announced = replace(antenna, from_s=20.0 * HOUR_S if is_triggered else 0.0)
    change_from(flight, old, refit, Almanac([refit]).next_version(old, announced, 0))
    assert store_mb(flight.almanac, new) == new.satellite.storage_mb
    soon = flight.almanac.roster(replace(new), flight.now_s + HOUR_S)
    assert soon.capabilities["s-000"].storage_mb == new.satellite.storage_mb


@pytest.mark.parametrize("others_ahead_s", [0, 1])
@pytest.mark.parametrize("starts_after_s", [1, 3000])
def test_a_satellite_whose_elements_change_much_in_the_upgrades_stop_is_reached(
    tmp_path: Path, others_ahead_s: float, starts_after_s: float
) -> None:
    """Its host does not know that the file's elements are new, so it keeps an orbit half a turn away."""
    flight = Flight(tmp_path, "no-crosslinks")
    *_, other, own = (new := flight.world.fleet.first).satellites
    stale = replace(own, epoch=own.epoch - timedelta(seconds=3550))
    old = replace(new, satellites=(*new.satellites[:-1], replace(stale, raan_deg=own.raan_deg + 0.01)))
    fresh = replace(other, epoch=other.epoch + timedelta(seconds=others_ahead_s))
    moved, machine = FleetVersion.of(2, 0, 0, [stale, fresh]), flight.world.machines[own.name]
    AlmanacKeeper(machine, old, Almanac([moved])).keep()
    with satellites_with(tmp_path, replace(Notice.of(old, (0, 0), [moved]), first_orbits={}), new):
        flight.strike("reboot", own.name, for_s=starts_after_s)
        change_from(flight, old, moved)
        flight.run(12 * HOUR_S)
    assert flight.almanac.elements_at(own, flight.now_s) == own
    assert flight.world.machines[own.name].core.almanac.digest == flight.almanac.digest
    assert not flight.ground_control.state.behind
