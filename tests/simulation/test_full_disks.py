"""No writer takes a station's last bytes, a full site stops no other, and surplus copies go."""

import math
from pathlib import Path
from typing import Any

import pytest

from overfly.ground.network.messages import ReplicateProduct
from overfly.ground.products.crowded_out import CrowdedOut
from overfly.ground.site import SiteCore
from overfly.model.future import spawn
from overfly.model.messaging.real_sizes import product_bytes
from overfly.model.ports import PARTS, PIECES, PRODUCTS, Room, sleep
from overfly.simulation.machine import Machine
from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk, until_archived
from tests.simulation.test_capture_terms import asking
from tests.simulation.test_ground_processing import merging_on_the_ground, two_tiles
from tests.simulation.test_removals import holders, remove, result
from tests.swarm.removing import with_settings
from tests.weather.files import write_grib

RESERVE_BYTES = 1_000_000
NOT_A_BYTE = -RESERVE_BYTES / 2
"""With this to spare, even a job under way gets nothing."""
SETTLING_S = 5000


class Disks:
    def __init__(self) -> None:
        self._most_bytes: dict[str, float] = {}

    def leave(self, stage: Stage, spare_bytes: float, *stations: str) -> None:
        self._most_bytes |= {name: used_bytes(stage.world.machines[name]) + spare_bytes for name in stations}

    def room(self, machine: Machine) -> Room:
        spare_bytes = self._most_bytes.get(machine.name, math.inf) - used_bytes(machine)
        return Room(spare_bytes + RESERVE_BYTES, math.inf, spare_bytes, spare_bytes + RESERVE_BYTES / 2)


def used_bytes(machine: Machine) -> int:
    disk = machine.disk
    return sum(len(disk.get(it, key)) for it in (PIECES, PRODUCTS, PARTS) for key, _ in disk.labels(it))


@pytest.fixture
def disks(monkeypatch: pytest.MonkeyPatch) -> Disks:
    disks = Disks()
    monkeypatch.setattr(Machine, "room", lambda machine: disks.room(machine))
    return disks


def site(stage: Stage, name: str) -> Any:
    return stage.world.machines[name].core


def is_ready(stage: Stage, name: str) -> bool:
    return result(stage, spawn(site(stage, name).why_not_ready())) is None


def delivered(folder: Path) -> tuple[Stage, list[str]]:
    """Return a stage with one product, and the sites in that product's order."""
    stage = Stage(folder, chain())
    stage.until("delivered")
    stage.run(300)
    return stage, site(stage, stage.leader()).membership.product_sites("a")


def test_a_repair_passes_over_a_site_that_has_no_room(tmp_path: Path, disks: Disks) -> None:
    stage, (first, second, full, fourth, _) = delivered(tmp_path)
    disks.leave(stage, 100, full)
    stage.strike("pause", first, for_s=2000)
    stage.run(1500)
    assert set(holders(stage)) == {first, second, fourth} and is_ready(stage, full)
    stage.keeps_every_promise()


def test_a_copy_that_has_room_nowhere_is_made_once_there_is_some(tmp_path: Path, disks: Disks) -> None:
    stage, (first, second, *others) = delivered(tmp_path)
    stage.strike("dropout", first, for_s=100)
    stage.run(1)
    disks.leave(stage, 0, first, *others)
    stage.run(SETTLING_S)
    assert holders(stage) == [second] and not is_ready(stage, first)
    assert all(is_ready(stage, name) for name in (second, *others))
    disks.leave(stage, math.inf, others[1])
    stage.run(1500)
    assert set(holders(stage)) == {second, others[1]} and is_ready(stage, first)
    disks.leave(stage, math.inf, first)
    stage.run(SETTLING_S)
    assert set(holders(stage)) == {first, second}


@pytest.mark.parametrize("remedy", ["return", "room", "deletion"])
def test_a_stand_in_is_not_ready_while_a_second_copy_has_room_nowhere(
    tmp_path: Path, disks: Disks, remedy: str
) -> None:
    stage, (away, holder, stand_in, *others) = delivered(tmp_path)
    until_archived(stage)
    stage.run(SETTLING_S)
    disks.leave(stage, 100, stand_in, *others)
    stage.strike("pause", away, for_s=2000 if remedy == "return" else 10_000)
    stage.run(1500)
    assert set(holders(stage)) == {away, holder} and not is_ready(stage, stand_in)
    if remedy == "room":
        disks.leave(stage, math.inf, others[-1])
    elif remedy == "deletion":
        remove(stage, "deleted")
    stage.run(2000)
    assert is_ready(stage, stand_in)


def test_a_site_that_fills_up_keeps_its_products_and_deletes_them(tmp_path: Path, disks: Disks) -> None:
    stage, sites = delivered(tmp_path)
    disks.leave(stage, NOT_A_BYTE, sites[0])
    stage.strike("reboot", sites[-2], for_s=100)
    stage.run(SETTLING_S)
    assert set(holders(stage)) == set(sites[:2])
    remove(stage, "deleted")
    stage.run(600)
    assert holders(stage) == []


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
def test_one_full_site_stops_no_job(tmp_path: Path, disks: Disks, shape: str) -> None:
    rehearsal = Stage(tmp_path / "rehearsal", two_tiles(), shape=shape)
    rehearsal.until("delivered")
    rehearsal.run(300)
    full, stage = holders(rehearsal)[0], Stage(tmp_path, two_tiles(), shape=shape)
    disks.leave(stage, NOT_A_BYTE, full)
    stage.until("delivered")
    stage.run(SETTLING_S)
    assert len(holders(stage)) == 2 and not stage.all("stored", node=full) and not stage.all("failure")
    assert all(is_ready(stage, name) for name in stage.world.fleet.sites)
    stage.keeps_every_promise()


def test_a_site_that_stands_in_for_a_full_one_is_not_ready_without_the_product(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, pass_on = Stage(tmp_path, chain()), CrowdedOut.pass_on

    async def pass_on_slowly(*given: Any) -> bool:
        await sleep(stage.world.machines[full], 1500)
        return await pass_on(*given)

    monkeypatch.setattr(CrowdedOut, "pass_on", pass_on_slowly)
    stage.until("booked")
    full, second, third, *_ = site(stage, stage.leader()).membership.product_sites("a")
    disks.leave(stage, 0, full)
    until_archived(stage)
    for erased in (third, second, third):
        assert {second, third} <= set(holders(stage))
        stage.strike("dropout", erased, for_s=10)
        stage.until("started", node=erased)
        while not is_ready(stage, erased):
            stage.run(1)
    assert full not in holders(stage)
    stage.keeps_every_promise()


@pytest.mark.parametrize("spare_bytes", [0, 100])
def test_a_bad_copy_is_mended_that_is_kept_for_a_site_with_too_little_room(
    tmp_path: Path, disks: Disks, spare_bytes: int
) -> None:
    stage, (small, second, third, *_) = delivered(tmp_path)
    until_archived(stage)
    stage.strike("dropout", small, for_s=10)
    stage.run(1)
    disks.leave(stage, spare_bytes, small)
    stage.run(SETTLING_S)
    assert set(holders(stage)) == {second, third}
    disk = stage.world.machines[third].disk
    product = disk.get(PRODUCTS, "a")
    disk.put(PRODUCTS, "a", disk.label(PRODUCTS, "a"), b"bad")
    assert stage.ask(third, "product", "a").body == product
    stage.run(600)
    assert disk.get(PRODUCTS, "a") == product and is_ready(stage, third)


def test_a_job_goes_elsewhere_if_the_disk_of_its_station_fills_up(tmp_path: Path, disks: Disks) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    disks.leave(stage, NOT_A_BYTE, join.node)
    stage.until("delivered")
    assert not stage.all("stored", node=join.node)


def test_repairs_leave_a_full_station_that_has_only_some_of_the_inputs(tmp_path: Path, disks: Disks) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    stage.until("stored", node=join.node)
    disks.leave(stage, NOT_A_BYTE, join.node)
    stage.run(6 * 3600)
    assert stage.record("a").status == "delivered" and len(stage.all("replanned")) <= 3


def test_a_station_writes_no_output_that_has_no_room(tmp_path: Path, disks: Disks) -> None:
    stage, join = merging_on_the_ground(tmp_path)
    while not all(map(site(stage, join.node).store.label, join.inputs)):
        stage.run(1)
    disks.leave(stage, NOT_A_BYTE, join.node)
    stage.until("delivered")
    assert not stage.all("stored", node=join.node, step="join")


def test_a_look_that_was_settled_for_is_not_masked_again_where_there_is_no_room(
    tmp_path: Path, disks: Disks
) -> None:
    asked = chain(deadline_s=3000, if_cloudy="deliver_best", lon=-120, size_mb=40)
    weather = f'grib = "{write_grib(tmp_path / "weather.grib2", {0: 60, 12: 60})}"\nforecast_skill = 0'
    stage = Stage(tmp_path, asking(asked, lat=44, max_cloud_percent=5), shape="ground", weather=weather)
    stage.until("replanned", cause="cloudy")
    mask = stage.plan("a").tasks[1]
    assert stage.world.fleet.is_station(mask.node) and stage.all("stored", node=mask.node, step="cap")
    disks.leave(stage, NOT_A_BYTE, mask.node)
    stage.run(3 * 3600)
    assert stage.record("a").status == "delivered" and len(stage.all("failure", kind="store_full")) == 1


def test_a_job_is_refused_if_only_its_product_would_fit_the_stations(tmp_path: Path, disks: Disks) -> None:
    stage = Stage(tmp_path, chain("first"), shape="ground")
    until_archived(stage)
    disks.leave(stage, product_bytes(stage.world.fleet.settings, 2000), *stage.world.fleet.sites)
    stage.run(600)
    refusal = stage.ask(stage.leader(), "submit", "a", two_tiles())
    assert (refusal.code, refusal.limit) == (409, "disk")
    assert stage.ask(stage.leader(), "submit", "b", chain("b", size_mb=600)).code == 201


@pytest.mark.parametrize("copies", [2, 3])
def test_a_surplus_copy_goes_and_is_made_again_for_the_next_outage(tmp_path: Path, copies: int) -> None:
    with with_settings(f"product_copies = {copies}"):
        stage, sites = delivered(tmp_path)
    until_archived(stage)
    for _ in range(2):
        stage.strike("pause", sites[0], for_s=4000)
        stage.run(3900)
        assert set(holders(stage)) == set(sites[: copies + 1])
        stage.run(SETTLING_S)
        assert set(holders(stage)) == set(sites[:copies])
    stage.keeps_every_promise()


def test_a_lower_number_of_copies_deletes_no_stand_ins_copy(tmp_path: Path) -> None:
    with with_settings("product_copies = 3"):
        stage, sites = delivered(tmp_path)
    until_archived(stage)
    stage.strike("dropout", sites[0])
    stage.run(SETTLING_S)
    assert set(holders(stage)) == set(sites[1:4])
    for name in sites[1:]:
        site(stage, name).membership.copies = 2
    stage.run(2 * SETTLING_S)
    assert set(holders(stage)) == set(sites[1:4])


def with_a_surplus_copy(folder: Path) -> tuple[Stage, list[str]]:
    stage, sites = delivered(folder)
    stage.strike("pause", sites[0], for_s=1000)
    stage.run(1100)
    assert set(holders(stage)) == set(sites[:3])
    return stage, sites


def test_a_surplus_copy_stays_until_a_usual_sites_bad_copy_is_mended(tmp_path: Path, disks: Disks) -> None:
    stage, (first, second, third, *_) = with_a_surplus_copy(tmp_path)
    disk = stage.world.machines[first].disk
    disk.put(PRODUCTS, "a", disk.label(PRODUCTS, "a"), b"bad")
    disks.leave(stage, NOT_A_BYTE, first)
    stage.run(SETTLING_S)
    assert not [it for it in stage.all("released", node=third) if it["t"] > stage.now_s - SETTLING_S]
    stage.strike("reboot", third, for_s=10)
    disks.leave(stage, math.inf, first)
    stage.run(SETTLING_S)
    assert set(holders(stage)) == {first, second}


@pytest.mark.parametrize("kind", ["dropout", "reboot"])
def test_a_surplus_copy_stays_if_word_of_the_others_has_waited_out_a_pause(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: Kind
) -> None:
    stage, (first, _, third, *_) = with_a_surplus_copy(tmp_path)
    replicate = SiteCore._replicate

    async def answer_and_fail(core: SiteCore, request: ReplicateProduct) -> None:
        await replicate(core, request)
        if (core.host.name, request.caller) == (first, third):
            monkeypatch.undo()
            stage.strike("pause", third, for_s=200)
            stage.world.timeline.at(stage.now_s + 1, lambda: stage.strike(kind, first, for_s=3000))

    monkeypatch.setattr(SiteCore, "_replicate", answer_and_fail)
    paused_s = stage.until("fault", kind="pause", phase="begin")["t"]
    stage.run(2000)
    assert not [it for it in stage.all("released", node=third) if it["t"] >= paused_s]
    stage.keeps_every_promise()


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_site_drops_the_orphans_of_a_salvage_only_once_it_lacks_no_product(
    tmp_path: Path, is_lost: bool
) -> None:
    stage, (first, second, *_) = delivered(tmp_path)
    stage.strike("dropout", *[first, second][: 1 + is_lost], for_s=10)
    stage.until("started", node=first)
    held_at_drops = list[bool]()
    stage.world.machines[first].disk.drop_orphans = lambda: held_at_drops.append(first in holders(stage))
    stage.run(SETTLING_S)
    assert set(held_at_drops) == (set() if is_lost else {True})


def with_room_for_one_more_product(
    folder: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch, not_before_s: int = 2000
) -> tuple[Stage, list[str]]:
    """Return a stage on which job `b` is open, and two sites without `a` have room for a product and a half."""
    monkeypatch.setitem(globals(), "RESERVE_BYTES", 1000)
    stage, sites = delivered(folder)
    _, holder, stand_in, roomy, last = sites
    size_bytes = used_bytes(stage.world.machines[holder])
    # The estimate is close, as if the product were large.
    monkeypatch.setattr("overfly.model.messaging.real_sizes._HEADER_BYTES", size_bytes)
    disks.leave(stage, 0, holder, last)
    disks.leave(stage, 1.5 * size_bytes, stand_in, roomy)
    stage.run(100)
    assert stage.ask(stage.leader(), "submit", "b", chain("b", not_before_s=not_before_s)).code == 201
    return stage, sites


@pytest.mark.parametrize("is_triggered", [True, False])
def test_repairs_leave_the_room_that_an_admitted_job_needs(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage, (lost, _, stand_in, *_) = with_room_for_one_more_product(tmp_path, disks, monkeypatch)
    if is_triggered:
        stage.strike("dropout", lost)
    else:
        disks.leave(stage, 0, lost)
    stage.run(stage.record("b").due_s - stage.now_s)
    assert stage.all("delivered", job="b")
    assert is_ready(stage, stand_in) != is_triggered


def test_a_later_job_whose_room_has_gone_to_a_copy_is_moved_and_named(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, (lost, holder, stand_in, *_) = with_room_for_one_more_product(tmp_path, disks, monkeypatch, 30_000)
    stage.strike("dropout", lost)
    stage.run(stage.record("b").due_s - stage.now_s)
    assert set(holders(stage)) - {lost} == {holder, stand_in}
    assert lost not in stage.all("booked", job="b")[-1]["nodes"]
    assert any(lost in failure["about"] for failure in stage.all("failure", jobs=["b"]))


def test_a_copy_that_was_held_back_gets_the_room_before_any_new_job(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, (lost, holder, stand_in, *_) = with_room_for_one_more_product(tmp_path, disks, monkeypatch)
    stage.strike("dropout", lost)
    stage.run(1000)
    assert set(holders(stage)) - {lost} == {holder}
    assert at_desk(stage, stage.leader(), "cancel", "b").record.ended
    assert stage.ask(stage.leader(), "submit", "c", chain("c", not_before_s=4000)).limit == "disk"
    stage.run(1500)
    assert set(holders(stage)) - {lost} == {holder, stand_in}


def test_a_lone_product_is_copied_into_room_that_is_needed_only_in_five_days(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, (lost, holder, stand_in, *_) = with_room_for_one_more_product(
        tmp_path, disks, monkeypatch, not_before_s=5 * 86_400
    )
    stage.strike("dropout", lost)
    stage.run(1000)
    assert set(holders(stage)) - {lost} == {holder, stand_in} and is_ready(stage, stand_in)
    assert stage.ask(stage.leader(), "submit", "c", chain("c")).limit == "disk"


def test_the_room_of_a_later_job_is_kept_once_its_time_is_near(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, (lost, *_) = with_room_for_one_more_product(tmp_path, disks, monkeypatch, not_before_s=30_000)
    stage.run(28_000)
    stage.strike("dropout", lost)
    stage.run(stage.record("b").due_s - stage.now_s)
    assert stage.all("delivered", job="b")


@pytest.mark.parametrize("rooms", [(1.5, 1.5, 1.5, 1.5), (10, 1.5, 1.5, 1.5), (1.2, 1.5, 1.5, 0)])
def test_a_copy_takes_room_that_an_admitted_job_can_find_at_other_sites(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch, rooms: tuple[float, ...]
) -> None:
    stage, (lost, *others) = with_room_for_one_more_product(tmp_path, disks, monkeypatch)
    size_bytes = used_bytes(stage.world.machines[others[0]])
    for name, products in zip(others, rooms, strict=True):
        disks.leave(stage, products * size_bytes, name)
    stage.strike("dropout", lost)
    stage.run(1500)
    assert len(set(holders(stage)) - {lost}) == 2 and not stage.all("delivered", job="b")
    stage.run(stage.record("b").due_s - stage.now_s)
    assert stage.all("delivered", job="b")


def test_a_disk_that_is_too_small_for_the_admitted_jobs_takes_a_copy(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, (lost, holder, small, roomy, _) = with_room_for_one_more_product(tmp_path, disks, monkeypatch)
    disks.leave(stage, 2.5 * used_bytes(stage.world.machines[holder]), holder, roomy)
    stage.run(100)
    assert stage.ask(stage.leader(), "submit", "c", chain("c", not_before_s=2000)).code == 201
    stage.strike("dropout", lost)
    stage.run(1500)
    assert set(holders(stage)) - {lost} == {holder, small}
    stage.run(stage.record("c").due_s - stage.now_s)
    assert stage.all("delivered", job="b") and stage.all("delivered", job="c")
