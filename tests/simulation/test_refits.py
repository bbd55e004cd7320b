"""Changes of the hardware and of the nodes, against what jobs have booked and against later fleet files."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.fleet.updates import FleetUpdates
from overfly.ground.fleet.version_records import first_orbits_entry, writes_for
from overfly.ground.records.schema import VERSION
from overfly.model import codec
from overfly.model.fleets.almanac import Almanac, FleetVersion, basis_of
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.roster import RosterChange
from overfly.resources.ledger import Ledger
from tests.simulation.stage import Stage, chain
from tests.simulation.starts import hosts_with, stated
from tests.simulation.test_outages import answer, service
from tests.swarm.fleets import fleet_of


def with_stores(fleet: Fleet, size_mb: float) -> Fleet:
    return replace(fleet, satellite=replace(fleet.satellite, storage_mb=size_mb))


def draft_of(fleet: Fleet) -> FleetVersion:
    return FleetVersion.of(0, 0, 0, (), nodes=RosterChange.listing(fleet))


def test_a_store_may_not_shrink_under_what_a_job_has_booked(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(size_mb=9000, not_before_s=20_000), shape="dense")
    stage.run(400)
    said = answer(stage, service(stage).change_orbits(draft_of(with_stores(stage.world.fleet, 8000))))
    assert said.code == 422 and "`storage_mb`" in said.reason
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_new_leader_lets_no_store_shrink_under_its_data(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(size_mb=9000), shape="dense")
    stage.until("captured")
    stage.strike("blackout", *(one.name for one in stage.world.fleet.satellites), for_s=3000)
    stage.strike("reboot", stage.leader(), for_s=600)
    stage.until("elected")
    stage.run(60)
    said = answer(stage, service(stage).change_orbits(draft_of(with_stores(stage.world.fleet, 3000))))
    assert said.code == 422 and "`storage_mb`" in said.reason


@pytest.mark.parametrize("sizes_mb", [(32_000,), (128_000, 32_000)])
def test_a_booking_keeps_its_size_when_its_store_changes(tmp_path: Path, sizes_mb: tuple[float, ...]) -> None:
    stage = Stage(tmp_path, chain(size_mb=9000, not_before_s=20_000), shape="dense")
    stage.run(400)
    first, almanac, plan, booked_mb = stage.world.fleet, Almanac(), stage.plan("a"), []
    camera, reservations = plan.tasks[0].node, plan.reservations
    for size_mb in (first.satellite.storage_mb, *sizes_mb):
        almanac.hear([almanac.next_version(first, draft_of(with_stores(first, size_mb)), 0)])
        almanac.settle({almanac.latest: 0})
        (ledger := Ledger(fleet := almanac.roster(first))).apply([reservations])
        booked_mb.append(fleet.plannable_storage_mb(camera) - ledger.free_mb(camera, 400))
        reservations = ledger.pack("a", ledger.unpack(reservations))
    assert booked_mb[0] >= 9000 and booked_mb == pytest.approx([booked_mb[0]] * len(booked_mb), abs=1)


def test_a_fleet_file_that_takes_a_stop_holds_over_an_earlier_change_of_hardware() -> None:
    first = fleet_of("dense")
    almanac = Almanac([Almanac().next_version(first, draft_of(with_stores(first, 90_000)), 0)])
    later = replace(first, satellite=replace(first.satellite, storage_mb=80_000, capture_s=33))
    kept, changed = (almanac.roster(replace(file), 10).capabilities["s-000"] for file in (first, later))
    assert (kept.storage_mb, changed.storage_mb, changed.camera.capture_s) == (90_000, 80_000, 33)


def test_the_versions_of_an_earlier_fleet_file_end_once_another_one_serves(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="sparse")
    stage.run(400)
    fleet, records = stage.world.fleet, stage.world.cluster
    answer(
        stage,
        service(stage).change_orbits(FleetVersion.of(0, 0, 0, [replace(fleet.satellites[0], raan_deg=1)])),
    )
    own = [entry.key for entry in records.changed(VERSION, 0)]
    earlier = basis_of(replace(fleet, satellites=fleet.satellites[1:]))
    records.commit({}, {f"{VERSION}{earlier}/00000002": codec.encode(FleetVersion.of(2, 0, 0, ()))}, ())
    stage.strike("reboot", stage.leader(), for_s=600)
    stage.run(2000)
    assert [entry.key for entry in records.changed(VERSION, 0)] == own != []


def test_a_stop_keeps_the_fresh_orbits_of_the_satellites_whose_elements_it_leaves_alone(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(), shape="sparse")
    stage.run(400)
    same, edited, *others = (fleet := stage.world.fleet).satellites
    earlier = FleetUpdates(
        replace(fleet, satellites=(same, replace(edited, raan_deg=77), *others)), Almanac()
    )
    fresh = FleetVersion.of(2, 0, 0, [replace(one, raan_deg=0.01) for one in (same, edited)])
    refreshed = earlier._replace(almanac=Almanac([fresh]))
    stage.world.cluster.commit({}, writes_for(earlier, refreshed)[0] | first_orbits_entry(refreshed), ())
    file = stated(fleet.first)
    for _ in range(2):
        with hosts_with(file):
            stage.strike("reboot", stage.leader(), for_s=600)
            stage.run(2000)
        flown = stage.ground_control.state.contacts.almanac.fleet_at(fleet, stage.now_s).satellites
        assert flown[:2] == (replace(same, raan_deg=0.01), edited)
