"""A plain station that has been taken over says what only others may say."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.network import messages as msg
from overfly.ground.products.shelf import Shelf
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, Delivery, Parts
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import (
    Command,
    Execute,
    Report,
    StepError,
    Telemetry,
)
from overfly.model.ports import DAMAGE, PARTS, PRODUCTS
from overfly.simulation.disk import MemoryDisk
from tests.pieces import cut, maker_of
from tests.simulation.stage import Stage, chain

PRODUCT = Delivery("ortho", {"ortho": 1}, "0" * 64, 1)


def under_way(folder: Path, shape: str = "five-sites") -> tuple[Stage, str]:
    """Return a fleet with one job under way, and a station that is no control site."""
    stage = Stage(folder, chain(), shape=shape)
    stage.until("booked")
    return stage, next(station.name for station in stage.world.fleet.stations if not station.control)


def say(stage: Stage, sender: str, to: str, message: msg.Message | bytes) -> None:
    stage.world.terrestrial.tell(sender, to, message if isinstance(message, bytes) else msg.encode(message))


def test_a_plain_station_is_not_believed_in_anothers_name_or_role(tmp_path: Path) -> None:
    stage, plain = under_way(tmp_path)
    leader, task, now_s = stage.leader(), stage.plan("a").tasks[-1], stage.now_s
    site = next(site for site in stage.world.fleet.sites if site != leader)
    failed = Report("a", 1, False, (), (), (), (), (), (StepError(task.output, "made up"),))
    lies = [
        b"\xc1",
        msg.Cancel(site, "1", "a", "bo"),
        msg.Cancel(plain, "2", "a", "bo"),
        msg.SetPause(plain, "3", "forged", "bo"),
        msg.Fetch(plain, "4", "a", PRODUCT),
        msg.FetchPieces(plain, "5", task.output, (0,)),
        msg.FetchSegment("nobody", "6", 0),
        msg.Heartbeat(site, now_s, now_s),
        msg.Heartbeat(plain, 0, now_s, term=10**6, claim=10**6),
        msg.StationTelemetry(Telemetry(task.node, 0, now_s, (failed,), ())),
        msg.StationReport(plain, "a", now_s, (msg.Arrival(Output("a", "ortho", 1), (0,), 1, PRODUCT),)),
        msg.Alarm(plain, "product_lost", [], ["a"], now_s),
        msg.Ended("a", None),
        msg.BookedPasses((10**6, 0), ()),
        msg.Order(Execute(Command("a", 10**9, (), (), {}, "ortho", 10**9, {}))),
    ]
    for lie in lies:
        say(stage, plain, leader, lie)
    stage.keeps_every_promise()
    assert len(stage.all("rejected", service="terrestrial", caller=plain)) == len(lies)
    assert stage.record("a").status == "delivered"


def test_a_call_is_answered_only_by_the_station_that_was_asked(tmp_path: Path) -> None:
    stage, plain = under_way(tmp_path)
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    calls = stage.world.machines[site].core.calls
    answer = calls.ask(stage.leader(), 4, msg.AskRuns, "a")
    stage.world.machines[site].core.hear(plain, msg.encode(msg.Reply([*calls.pending][-1], Answer(418))))
    stage.run(5)
    assert answer.result().code == 200


def test_a_site_copies_for_a_plain_station_only_a_product_that_is_on_record(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, plain = under_way(tmp_path)
    stage.until("delivered")
    stage.run(600)
    delivery, machines = stage.record("a").delivery, stage.world.machines
    site = next(site for site in stage.world.fleet.sites if not machines[site].core.products.shelf.has("a"))
    shelf, counted = machines[site].core.products.shelf, []
    monkeypatch.setattr(
        shelf, "fault", lambda key, *part: counted.append(key) or Shelf.fault(shelf, key, *part)
    )

    say(stage, plain, site, msg.ReplicateProduct(plain, "1", "x", replace(PRODUCT, parts=Parts(1000, 1))))
    say(stage, plain, site, msg.ReplicateProduct(plain, "2", "a", replace(delivery, size_mb=1)))
    stage.run(300)
    assert (counted, shelf.entry("a")) == ([], None)

    say(stage, plain, site, msg.ReplicateProduct(plain, "3", "a", delivery))
    stage.run(300)
    assert shelf.entry("a") == delivery


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("has_true_count", [False, True])
def test_made_up_pieces_do_not_change_a_product_that_was_delivered(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_large: bool, has_true_count: bool
) -> None:
    if is_large:
        monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage, plain = under_way(tmp_path)
    stage.until("delivered")
    stage.run(600)
    product, delivery = stage.ask(stage.leader(), "product", "a").body, stage.record("a").delivery
    sites = stage.world.fleet.sites
    site = next(site for site in sites if not stage.world.machines[site].core.products.shelf.has("a"))
    output = Output("a", delivery.step, delivery.attempts[delivery.step])
    count = stage.world.fleet.artifact(delivery.size_mb).piece_count if has_true_count else 1
    described = count, delivery.size_mb, delivery.attempts, stage.now_s + 9000
    for piece, data in cut(output, bytes(len(product)), *described, is_product=True):
        say(stage, plain, site, msg.Forward(plain, piece, data, stage.now_s))
    stage.until("stored", node=site, **{"from": plain})
    core = stage.world.machines[site].core
    assert core.store.jobs and core.products.read("a", delivery) is None
    stage.run(600)
    assert {stage.ask(site, "product", "a").body for site in sites} == {product}
    assert not core.store.jobs


def test_a_made_up_piece_that_a_copy_has_gathered_goes_to_no_client(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage, plain = under_way(tmp_path)
    stage.until("delivered")
    stage.run(600)
    product, delivery = stage.ask(stage.leader(), "product", "a").body, stage.record("a").delivery
    sites = stage.world.fleet.sites
    site = next(site for site in sites if not stage.world.machines[site].core.products.shelf.has("a"))
    output = Output("a", delivery.step, delivery.attempts[delivery.step])
    described = delivery.parts.count, delivery.size_mb, delivery.attempts, stage.now_s + 9000
    piece, data = next(iter(cut(output, bytes(len(product)), *described, is_product=True)))
    say(stage, plain, site, msg.ReplicateProduct(plain, "1", "a", delivery))
    for _ in range(1000):
        say(stage, plain, site, msg.Forward(plain, piece, data, stage.now_s))
        stage.run(0.05)
    stage.run(600)
    assert stage.world.machines[site].core.products.shelf.read("a", delivery, 0) == data
    assert {stage.ask(site, "product", "a").body for site in sites} == {product}


@pytest.mark.parametrize("is_new_copy", [False, True])
def test_a_piece_that_is_made_up_during_a_repair_is_never_served(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_new_copy: bool
) -> None:
    monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage, plain = under_way(tmp_path)
    stage.until("delivered")
    stage.run(600)
    product, delivery = stage.ask(stage.leader(), "product", "a").body, stage.record("a").delivery
    machines, sites = stage.world.machines, stage.world.fleet.sites
    site = next(site for site in sites if machines[site].core.products.shelf.has("a") != is_new_copy)
    core, disk = machines[site].core, machines[site].disk
    output = Output("a", delivery.step, delivery.attempts[delivery.step])
    described = delivery.parts.count, delivery.size_mb, delivery.attempts, stage.now_s + 9000
    true = cut(output, product, *described, is_product=True)[0][1]
    piece, lie = cut(output, bytes(len(product)), *described, is_product=True)[0]
    if not is_new_copy:
        disk.put(PARTS, "0/a", disk.label(PARTS, "0/a"), b"rot")
        assert core.products.read("a", delivery) is None
    core.handle(msg.Forward(plain, piece, lie, stage.now_s))
    served, get = set(), disk.get

    def reading(bucket: str, key: str) -> bytes | None:
        if (bucket, key) == (PARTS, "1/a"):
            served.add((get(PARTS, "0/a"), core.products.read("a", delivery)))
        return get(bucket, key)

    monkeypatch.setattr(disk, "get", reading)
    repair = spawn(core.products.ensure_copy("a", delivery))
    stage.run(600)
    assert lie in {held for held, _ in served}, "the repair has taken the piece"
    assert {data for _, data in served} <= {None, true}
    assert repair.result() and core.products.read("a", delivery) == true
    if not is_new_copy:
        replaced = stage.all("stored", node=site, job="a")
        assert {event["offset_mb"] for event in replaced if event["t"] > stage.now_s - 601} == {0}


def test_a_sum_does_not_vouch_for_a_piece_that_came_in_place_of_one_of_its_own(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage, plain = under_way(tmp_path)
    monkeypatch.setattr("overfly.ground.products.shelf.Shelf.accept", lambda *_: None)
    monkeypatch.setattr("overfly.dtn.store.Store.release_job", lambda *_: None)
    monkeypatch.setattr("overfly.ground.products.store.ProductStore._secure", lambda *_: Future())
    stage.until("delivered")
    delivery, cores = (
        stage.record("a").delivery,
        [stage.world.machines[s].core for s in stage.world.fleet.sites],
    )
    core = next(core for core in cores if core.products.read("a", delivery, 1))
    held = core.store.pieces(Output("a", delivery.step, delivery.attempts[delivery.step]))[1]
    core.store.remove([held])
    lie = bytes(len(core.products.read("a", delivery)))
    piece = maker_of(held.piece.output).cut(held.piece, lie * held.piece.count)[1][0]
    core.handle(msg.Forward(plain, piece, lie, stage.now_s))
    stage.run(1)
    assert 1 in core.store.pieces(piece.output) and core.products.read("a", delivery, 1) is None


def with_a_made_up_part(stage: Stage, site: str) -> bytes:
    """Have a repair at `site` bring a wrong first part of the product of `a`, and return the true one."""
    products, delivery = stage.world.machines[site].core.products, stage.record("a").delivery
    true = products.read("a", delivery)
    products.shelf.put("a", delivery, 0, bytes(len(true)), site)
    return true


def test_a_salvage_that_keeps_a_made_up_part_does_not_make_it_a_checked_one(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage, _ = under_way(tmp_path)
    stage.until("delivered")
    stage.run(600)
    world, delivery = stage.world, stage.record("a").delivery
    site = next(site for site in world.fleet.sites if world.machines[site].core.products.shelf.has("a"))
    true = with_a_made_up_part(stage, site)
    old, disk = world.machines[site].disk, MemoryDisk()
    for bucket in (PRODUCTS, PARTS):
        for name, label in old.labels(bucket):
            disk.put(bucket, name, label, old.get(bucket, name))
    disk.put(DAMAGE, DAMAGE, b"rows are missing", b"")
    disk.sync()
    world.machines[site].kill()
    world.restart(site, disk)
    assert world.machines[site].core.products.read("a", delivery) is None
    world.cluster.settle()
    stage.run(1800)
    assert world.machines[site].core.products.read("a", delivery) == true


def test_two_sites_with_the_same_made_up_part_get_the_true_one_from_a_third(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage, _ = under_way(tmp_path)
    stage.until("delivered")
    stage.run(600)
    machines, delivery = stage.world.machines, stage.record("a").delivery
    sites = machines[stage.leader()].core.membership.product_sites("a", delivery.sites)[:3]
    first, second, third = (machines[site].core.products for site in sites)
    copied = spawn(third.ensure_copy("a", delivery))
    stage.run(600)
    assert copied.result()
    (true,) = {with_a_made_up_part(stage, site) for site in sites[:2]}
    repairs = [spawn(products.ensure_copy("a", delivery)) for products in (first, second)]
    stage.run(600)
    assert all(repair.result() for repair in repairs)
    assert first.read("a", delivery) == second.read("a", delivery) == true
