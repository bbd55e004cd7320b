"""Nothing is deleted for an error in reading it, and no copy of a product goes before a good one is in hand."""

from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.dtn.store import UNREADABLE_WALL_S
from overfly.ground.network.messages import Ended, Fetch, ReplicateProduct
from overfly.ground.products import store, sweep
from overfly.model.errors import Unreadable
from overfly.model.fleets import fleet
from overfly.model.ports import PARTS, PIECES, PRODUCTS, UNCLAIMED
from overfly.simulation.disk import MemoryDisk
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, early_and_late_capture, job
from tests.simulation.test_readiness import is_ready, until_ready

HOUR_S = 3600


@pytest.fixture
def failing(monkeypatch: pytest.MonkeyPatch) -> list[Callable[[MemoryDisk, str, str], bool]]:
    """A read gives an error while one of these says so of its disk, bucket and key."""
    rules: list[Callable[[MemoryDisk, str, str], bool]] = []
    get = MemoryDisk.get

    def get_or_fail(disk: MemoryDisk, bucket: str, key: str) -> bytes | None:
        if disk.label(bucket, key) is not None and any(rule(disk, bucket, key) for rule in rules):
            raise Unreadable("Input/output error")
        return get(disk, bucket, key)

    monkeypatch.setattr(MemoryDisk, "get", get_or_fail)
    return rules


@pytest.fixture(params=["small", "large"])
def stage(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Stage:
    """A fleet in which the product of job `a` is at two sites."""
    if request.param == "large":
        monkeypatch.setattr(fleet, "LARGE_REAL_MB", 0)
    stage = Stage(tmp_path, job("a", ("cap", "capture")))
    stage.until("archived")
    stage.run(600)
    for surplus in keepers(stage)[2:]:
        stage.strike("dropout", surplus, for_s=1)
    stage.run(600)
    assert len(keepers(stage)) == 2
    return stage


def keepers(stage: Stage, key: str = "a") -> list[str]:
    machines = stage.world.machines
    sites = machines[stage.leader()].core.membership.product_sites(key, stage.record(key).delivery.sites)
    return [site for site in sites if machines[site].core.products.shelf.has(key)]


def downloads(stage: Stage) -> set[bytes | None]:
    return {stage.ask(site, "product", "a").body for site in stage.world.fleet.sites}


def flip(disk: MemoryDisk, bucket: str, key: str) -> None:
    data = disk.get(bucket, key)
    disk.put(bucket, key, disk.label(bucket, key), bytes([data[0] ^ 1]) + data[1:])
    disk.sync()


def test_read_errors_at_every_site_lose_no_product_and_raise_no_false_alarm(
    stage: Stage, failing: list
) -> None:
    product, holders = downloads(stage), keepers(stage)
    failing.append(lambda *_: True)
    assert downloads(stage) == {None}
    stage.run(3 * HOUR_S)
    stage.world.machines[holders[0]].disk.sync()
    stage.strike("reboot", holders[0], for_s=10)
    stage.run(600)
    failing.clear()
    assert downloads(stage) == product
    until_ready(stage, *stage.world.fleet.sites)
    assert keepers(stage) == holders
    assert not {"product_lost", "archive_lost"} & {event["kind"] for event in stage.all("failure")}


@pytest.mark.parametrize("order", [1, -1], ids=["at the first site", "at the second"])
@pytest.mark.parametrize("ending", ["the errors pass", "the disk is replaced"])
def test_a_last_copy_that_cannot_be_read_is_reported(
    stage: Stage, failing: list, order: int, ending: str
) -> None:
    product, (holder, erased), sites = downloads(stage), keepers(stage)[::order], stage.world.fleet.sites
    disk = stage.world.machines[holder].disk

    def missing() -> int:
        return sum(len(stage.world.machines[site].core.scrubber.missing) for site in sites)

    failing.append(lambda read, bucket, _: read is disk and bucket in (PRODUCTS, PARTS))
    stage.strike("dropout", erased, for_s=1)
    stage.run(3 * HOUR_S)
    alarms = stage.all("failure", kind="product_out_of_reach")
    assert [(alarm["about"], alarm["jobs"]) for alarm in alarms] == [([holder], ["a"])] and missing() == 1
    assert f"{holder} cannot read" in stage.ask(erased, "product", "a").reason
    assert not is_ready(stage, holder) and not stage.all("failure", kind="product_lost")
    if ending == "the errors pass":
        failing.clear()
        stage.run(600)
        assert {holder, erased} <= set(keepers(stage)) and downloads(stage) == product and not missing()
    else:
        stage.strike("dropout", holder, for_s=1)
        stage.until("failure", kind="product_lost")
    until_ready(stage, *sites)


def test_a_copy_that_stays_unreadable_is_replaced(stage: Stage, failing: list) -> None:
    site = keepers(stage)[0]
    disk, stored = stage.world.machines[site].disk, len(stage.all("stored", node=site))
    place = (PARTS, "1/a") if stage.record("a").delivery.parts else (PRODUCTS, "a")
    failing.append(lambda *read: read == (disk, *place) and len(stage.all("stored", node=site)) == stored)
    stage.until("stored", node=site)
    until_ready(stage, site)
    assert site in keepers(stage)


@pytest.mark.parametrize("cure", ["time", "another write"])
def test_a_site_is_not_ready_while_it_cannot_read_the_copy_that_it_has_mended(
    stage: Stage, failing: list, cure: str
) -> None:
    site = keepers(stage)[0]
    disk, before = stage.world.machines[site].disk, len(stage.all("stored", node=site))
    place = (PARTS, "1/a") if stage.record("a").delivery.parts else (PRODUCTS, "a")

    def writes() -> int:
        return len(stage.all("stored", node=site)) - before

    failing.append(lambda *read: read == (disk, *place) and writes() < 3)
    stage.until("stored", node=site)
    for _ in range(5):
        stage.run(5 * stage.world.timeline.speed)
        assert not is_ready(stage, site)
    assert writes() == 1, "a bad disk does not fetch its products without a break"
    if cure == "time":
        failing.clear()
    until_ready(stage, site)
    assert site in keepers(stage) and writes() == (1 if cure == "time" else 3)
    assert not stage.all("failure", kind="product_lost")


def test_a_site_is_not_ready_while_it_cannot_read_the_products_on_its_new_disk(
    stage: Stage, failing: list
) -> None:
    site = keepers(stage)[0]
    machine = stage.world.machines[site]
    stage.strike("dropout", site, for_s=1)
    failing.append(lambda disk, bucket, _: disk is machine.disk and bucket in (PRODUCTS, PARTS))
    stage.until("stored", node=site)
    for _ in range(5):
        stage.run(5 * stage.world.timeline.speed)
        assert not is_ready(stage, site)
    failing.clear()
    until_ready(stage, site)
    assert site in keepers(stage)


def delivered_beside_a_site_that_cannot_read_its_products(folder: Path, failing: list) -> tuple[Stage, str]:
    """The site can read loose pieces, so it confirms the product. Surplus copies are gone afterwards."""
    stage = Stage(folder, job("a", ("cap", "capture")))
    stage.until("booked")
    site, _, *others = stage.ground_control.state.membership.product_sites("a")
    disk = stage.world.machines[site].disk
    failing.append(lambda read, bucket, _: read is disk and bucket in (PRODUCTS, PARTS))
    stage.until("delivered")
    stage.run(600)
    for surplus in set(others).intersection(keepers(stage)):
        stage.strike("dropout", surplus, for_s=1)
    stage.run(3 * HOUR_S)
    return stage, site


def test_a_site_keeps_the_pieces_of_a_small_product_until_it_has_read_its_copy_back(
    tmp_path: Path, failing: list
) -> None:
    stage, site = delivered_beside_a_site_that_cannot_read_its_products(tmp_path, failing)
    product = downloads(stage)
    assert site not in keepers(stage) and not is_ready(stage, site)
    stage.strike("dropout", *{*keepers(stage), *stage.holders("a", "cap")} - {site})
    stage.run(HOUR_S)
    assert None not in product and stage.ask(site, "product", "a").body in product
    failing.clear()
    until_ready(stage, site)
    assert site in keepers(stage) and not stage.world.machines[site].core.store.of_job("a")


@pytest.mark.parametrize("large_mb", [16, 0], ids=["small", "large"])
def test_a_third_site_copies_a_product_that_one_of_its_two_sites_cannot_read(
    tmp_path: Path, failing: list, monkeypatch: pytest.MonkeyPatch, large_mb: int
) -> None:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)
    stage, _ = delivered_beside_a_site_that_cannot_read_its_products(tmp_path, failing)
    assert len(keepers(stage)) >= 2


@pytest.mark.parametrize("harm", ["errors", "wrong bytes"])
@pytest.mark.parametrize("most_named", [64, 0], ids=["for one product", "for all"])
def test_a_site_gives_up_its_place_while_its_disk_is_bad_and_then_takes_it_again(
    stage: Stage, failing: list, monkeypatch: pytest.MonkeyPatch, harm: str, most_named: int
) -> None:
    """The others are replaced in turn meanwhile, each as soon as all of them are ready."""
    monkeypatch.setattr(store, "MAX_NAMED", most_named)
    product, homes = downloads(stage), keepers(stage)
    disk, others = stage.world.machines[homes[0]].disk, [s for s in stage.world.fleet.sites if s != homes[0]]
    with monkeypatch.context() as patch:
        if harm == "errors":
            failing.append(lambda read, bucket, _: read is disk and bucket in (PRODUCTS, PARTS))
        else:
            get = disk.get
            patch.setattr(
                disk, "get", lambda bucket, key: b"?" if bucket in (PRODUCTS, PARTS) else get(bucket, key)
            )
        stage.until("stored", node=homes[0])
        stage.run(60)
        for site in others:
            until_ready(stage, *others)
            assert len(keepers(stage)) >= 2 and not is_ready(stage, homes[0])
            stage.strike("dropout", site, for_s=1)
            stage.run(2)
        failing.clear()
    until_ready(stage, *stage.world.fleet.sites)
    assert keepers(stage)[:2] == homes and downloads(stage) == product


def test_reads_that_give_wrong_bytes_for_a_while_lose_no_product(stage: Stage) -> None:
    product, holders = downloads(stage), keepers(stage)
    place = (PARTS, "1/a") if stage.record("a").delivery.parts else (PRODUCTS, "a")
    for site in holders:
        flip(stage.world.machines[site].disk, *place)
    assert downloads(stage) == {None}
    stage.until("failure", kind="product_lost")
    for site in holders:
        flip(stage.world.machines[site].disk, *place)
    stage.run(sweep.SWEEP_S + 600)
    assert keepers(stage) == holders and downloads(stage) == product
    assert not {event["node"] for event in stage.all("stored", **{"from": None})} & set(holders)
    starts = {(event["node"], event["t"]) for event in stage.all("started")}
    assert {(event["node"], event["t"]) for event in stage.all("kept")} <= starts
    assert not stage.all("released", why="corrupt"), "nothing has been deleted"


@pytest.mark.parametrize("stage", ["large"], indirect=True)
@pytest.mark.parametrize("harm", ["wrong", "missing", "missing with the entry"])
def test_a_product_outlasts_harm_to_a_different_part_of_each_copy(stage: Stage, harm: str) -> None:
    product, holders = downloads(stage), keepers(stage)
    for part, site in enumerate(holders):
        disk = stage.world.machines[site].disk
        if harm == "wrong":
            flip(disk, PARTS, f"{part}/a")
            continue
        disk.delete(PARTS, f"{part}/a")
        if harm == "missing with the entry":
            disk.delete(PRODUCTS, "a")
        disk.sync()
        stage.strike("reboot", site, for_s=10)
    stage.run(900)
    assert downloads(stage) == product
    stage.run(sweep.SWEEP_S + 600)
    assert keepers(stage) == holders and not stage.all("failure", kind="product_lost")
    stage.strike("dropout", holders[0])
    stage.run(900)
    assert stage.ask(holders[1], "product", "a").body in product


def test_a_wrong_checksum_from_a_caller_deletes_nothing(stage: Stage) -> None:
    product, wrong = downloads(stage), replace(stage.record("a").delivery, sha256="0" * 64)
    for site in keepers(stage):
        for kind in (Fetch, ReplicateProduct):
            stage.world.machines[site].core.handle(kind("punta-arenas", "1", "a", wrong))
    stage.run(600)
    assert downloads(stage) == product and not stage.all("released", why="corrupt") + stage.all("set_aside")


def test_read_errors_in_orbit_delete_no_piece(tmp_path: Path, failing: list) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("captured")
    failing.append(lambda _, bucket, key: bucket == PIECES)
    stage.until("failure", kind="corrupt")
    stage.run(HOUR_S)
    failing.clear()
    stage.until("delivered")
    assert not stage.all("released", why="corrupt") and not stage.all("set_aside")


@pytest.mark.parametrize("wrong", [[1], [1, 1, 1], range(1, 100)], ids=["once", "thrice", "ever otherwise"])
def test_wrong_reads_in_orbit_delete_no_piece(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, wrong: list[int]
) -> None:
    stage = Stage(tmp_path, chain())
    camera = stage.world.machines[stage.until("captured")["node"]]
    held, get, flips = camera.core.store.of_job("a")[0], camera.disk.get, iter(wrong)

    def misread(bucket: str, key: str) -> bytes | None:
        data = get(bucket, key)
        return bytes([data[0] ^ next(flips, 0)]) + data[1:] if (bucket, key) == (PIECES, held.key) else data

    monkeypatch.setattr(camera.disk, "get", misread)
    camera.core.store.scrub()
    assert stage.until("delivered")["attempts"]["cap"] == held.piece.output.attempt
    assert not stage.all("released", why="corrupt") and not stage.all("set_aside")


def test_a_capture_that_cannot_be_taken_again_outlasts_the_same_wrong_bytes_at_every_holder(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("02:00"))
    attempt = stage.until("saved", step="cap")["attempt"]
    stage.run(2 * HOUR_S)
    holders = [stage.world.machines[name] for name in sorted(stage.holders("a", "cap"))]
    rows = [(it.disk, key) for it in holders for key, _ in it.disk.labels(PIECES)]
    for disk, key in rows:
        flip(disk, PIECES, key)
    for machine in holders:
        machine.core.store.scrub()
    stage.run(HOUR_S)
    assert len(stage.all("set_aside")) >= 2
    for disk, key in rows:
        flip(disk, PIECES, key)
    stage.run(6 * HOUR_S)
    assert [event["attempts"]["cap"] for event in stage.all("delivered")] == [attempt]


def test_a_piece_that_stays_unreadable_is_given_up_in_the_end(tmp_path: Path, failing: list) -> None:
    stage = Stage(tmp_path, chain(deadline_s=40_000))
    camera = stage.world.machines[stage.until("captured")["node"]]
    bad = {(camera.disk, PIECES, held.key) for held in camera.core.store.of_job("a")}
    failing.append(lambda *read: read in bad)
    first_s = stage.until("failure", kind="corrupt")["t"]
    stage.run(UNREADABLE_WALL_S * camera.speed + 600)
    assert all(
        e["t"] > first_s + HOUR_S for e in stage.all("released", why="corrupt") + stage.all("set_aside")
    )
    assert stage.all("delivered") or stage.until("delivered")
    stage.run(HOUR_S)
    released = stage.all("released", node=camera.name, step="cap", attempt=1)
    assert (
        sum(event["size_mb"] for event in released) == pytest.approx(1200) and camera.core.store.used_mb == 0
    )


def test_a_capture_that_cannot_be_taken_again_outlasts_hours_of_read_errors_at_every_holder(
    tmp_path: Path, failing: list
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("02:00"))
    attempt = stage.until("saved", step="cap")["attempt"]
    stage.run(600)
    failing.append(lambda _, bucket, key: bucket == PIECES)
    stage.until("set_aside", step="cap")
    stage.run(HOUR_S)
    assert not stage.holders("a", "cap")
    failing.clear()
    stage.run(6 * HOUR_S)
    assert [event["attempts"]["cap"] for event in stage.all("delivered")] == [attempt]


def test_a_piece_that_can_be_read_again_is_not_logged_as_made_by_its_holder(
    tmp_path: Path, failing: list, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("02:00"))
    camera = stage.until("captured", step="cap")["node"]
    stage.until("saved", step="cap")
    stage.run(600)
    # The record has no fault for read errors, so a `corrupt` that flips nothing stands in for them.
    monkeypatch.setattr(MemoryDisk, "corrupt", lambda *_: True)
    stage.strike("corrupt", camera)
    failing.append(lambda _, bucket, key: bucket == PIECES)
    stage.until("set_aside", step="cap")
    stage.run(HOUR_S)
    failing.clear()
    stage.run(HOUR_S)
    assert {event["node"] for event in stage.all("stored", step="cap", **{"from": None})} == {camera}
    assert len(stage.all("read_again")) == len(stage.all("set_aside"))
    assert not stage.all("released", why="corrupt")
    assert not [problem for problem in stage.judge().problems if problem.startswith(("world", "promise-2"))]


@pytest.mark.parametrize("expires_s", [9e4, 600])
def test_a_piece_of_a_failed_product_that_cannot_be_read_just_then_is_kept_too(
    tmp_path: Path, failing: list, expires_s: float
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    stage.until("booked")
    machine = stage.world.machines[stage.world.fleet.stations[-1].name]
    ((piece, data),) = cut(stage.plan("a").tasks[-1].output, b"1", 1, 100, {}, expires_s, is_product=True)
    held = machine.core.store.take(piece, data, "s-000")
    failing.append(lambda _, bucket, key: bucket == PIECES)
    machine.core.store.read(held)
    stage.until("set_aside")
    stage.run(2 * HOUR_S)
    machine.core.handle(Ended("a", None, has_failed=True))
    failing.clear()
    assert [machine.disk.get(UNCLAIMED, key) for key, _ in machine.disk.labels(UNCLAIMED)] == [data]
    assert machine.core.store.used_mb == 0


@pytest.mark.parametrize("large_mb", [16, 0], ids=["sent", "fetched"])
@pytest.mark.parametrize("shape", ["dense", "ground"])
def test_a_product_is_delivered_though_one_of_its_two_sites_cannot_read_its_pieces(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, failing: list, large_mb: int, shape: str
) -> None:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)
    stage = Stage(tmp_path, chain(), shape=shape)
    stage.until("booked")
    stage.strike("reboot", stage.leader(), for_s=300)  # Of three sites, the next leader is one of the two.
    stage.until("elected")
    stage.until("computed", step="ortho")
    plan, stations = stage.plan("a"), {station.name for station in stage.world.fleet.stations}
    landings = {next((hop.to for hop in t.route if hop.to in stations), None) for t in plan.transfers}
    sites = stage.ground_control.state.membership.product_sites("a", plan.sites)[:2]
    site = next(site for site in reversed(sites) if site not in landings)
    failing.append(lambda disk, bucket, _: disk is stage.world.machines[site].disk and bucket == PIECES)
    stage.run(8 * HOUR_S)
    assert stage.all("failure", kind="corrupt", node=site)
    assert stage.record("a").status == "delivered" and None not in downloads(stage)


@pytest.mark.parametrize("shape", ["dense", "five-sites", "ground"])
def test_a_product_comes_down_elsewhere_if_its_station_cannot_read_it(
    tmp_path: Path, failing: list, shape: str
) -> None:
    stage = Stage(tmp_path, chain(), shape=shape)
    stage.until("booked")
    fleet, product = stage.world.fleet, stage.plan("a").tasks[-1].output
    hops = (hop for t in stage.plan("a").transfers if t.output == product for hop in t.route)
    station = next(hop.to for hop in hops if fleet.is_station(hop.to))
    failing.append(lambda disk, bucket, _: disk is stage.world.machines[station].disk and bucket == PIECES)
    stage.run(8 * HOUR_S)
    assert stage.all("failure", kind="corrupt", node=station) and stage.record("a").status == "delivered"


def status_beside_a_plain_station_that_cannot_read(folder: Path, failing: list, lat: float) -> str:
    near_punta_arenas = job("a", ("cap", "capture"), lon=-70, deadline_s=1500)
    near_punta_arenas["steps"][0]["lat"] = lat
    stage = Stage(folder, near_punta_arenas, shape="ground")
    station = stage.world.machines["punta-arenas"]
    failing.append(lambda disk, bucket, _: disk is station.disk and bucket == PIECES)
    stage.until("failure", kind="corrupt", node=station.name)
    stage.run(5 * HOUR_S)
    return stage.record("a").status


def test_no_repair_over_limited_lines_goes_back_to_a_plain_station_that_could_not_read(
    tmp_path: Path, failing: list
) -> None:
    assert status_beside_a_plain_station_that_cannot_read(tmp_path, failing, lat=-50) == "delivered"


def test_a_product_is_delivered_though_its_spare_goes_to_the_station_that_could_not_read_it(
    tmp_path: Path, failing: list
) -> None:
    """The holder in orbit has a pass over that station just as it gives the pieces up."""
    assert status_beside_a_plain_station_that_cannot_read(tmp_path, failing, lat=-40) == "delivered"


def test_a_product_comes_down_again_after_every_station_has_lost_it_to_read_errors(
    tmp_path: Path, failing: list
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=14 * HOUR_S), shape="sites-only")
    disks = {site: stage.world.machines[site].disk for site in stage.world.fleet.sites}
    failing.append(lambda disk, bucket, _: bucket == PIECES and disk in disks.values())
    while disks:
        disk = disks.pop(stage.until("set_aside")["node"])
        for key, _ in list(disk.labels(PIECES)):
            disk.delete(PIECES, key)
    stage.run(8 * HOUR_S)
    assert stage.record("a").status == "delivered"
