"""A piece that is left with one holder gets a second, even when no plan will make one."""

import math
from itertools import pairwise
from pathlib import Path

import pytest

from overfly.contacts.routes import Router
from overfly.dtn.links import Links
from overfly.dtn.spare_storage import SpareStorage
from overfly.ground.jobs.actions import RequestPlan, Terms
from overfly.ground.jobs.collection import Collection
from overfly.ground.jobs.controller import State
from overfly.ground.jobs.copies import Copies
from overfly.model.fleets.fleet import GROUND
from overfly.model.future import Future
from overfly.model.jobs.plan import Hop, Proposal
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.messaging.bundles import DataBundle, SourceRoute
from overfly.model.messaging.messages import (
    Execute,
    Holding,
    SendSpares,
    decode_telecommand,
    encode,
)
from overfly.model.ports import PIECES
from overfly.satellite import copies
from overfly.satellite.borrowing import Borrowing
from overfly.satellite.core import SatelliteCore
from overfly.satellite.other_holders import OtherHolders
from overfly.simulation.planners import SimulatedPlanners
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, early_and_late_capture, job, slow_join
from tests.swarm.fleets import ALL_SHAPES, SHAPES
from tests.swarm.jobs import Json

HOUR_S = 3600


def long_wait(size_mb: float = 1200) -> Json:
    """Both captures need daylight. The sun is setting on the first, and rises on the second five hours later."""
    waits = job(
        "a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), size_mb=size_mb
    )
    waits["steps"][0] |= {"min_sun_elevation_deg": 20}
    waits["steps"][1] |= {"lon": 40, "min_sun_elevation_deg": 30}
    return waits | {"deadline_s": 12 * HOUR_S}


def let_no_repair_be_found(patch: pytest.MonkeyPatch) -> None:
    refusal: Future[Proposal] = Future()
    refusal.resolve(Proposal.of(Refusal(Obstacle.STORAGE)))
    patch.setattr(SimulatedPlanners, "plan", lambda *_: refusal)


def test_while_no_repair_can_be_found(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = Stage(tmp_path, long_wait())
    maker = stage.until("saved", step="cap")["node"]
    stage.run(stage.plan("a").delivery_s - 1.2 * HOUR_S - stage.now_s)
    let_no_repair_be_found(monkeypatch)
    stage.strike("dropout", *stage.holders("a", "cap") - {maker})
    stage.run(HOUR_S)
    assert len(stage.holders("a", "cap")) >= 2


def test_a_spare_that_misses_its_neighbour_tries_the_next_without_another_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, long_wait(size_mb=100), shape="dense")
    maker = stage.until("saved", step="cap")["node"]
    stage.run(600)
    let_no_repair_be_found(monkeypatch)
    monkeypatch.setattr(Copies, "spare_order", lambda *_, **__: None)
    contacts = stage.world.contacts.of(maker, stage.now_s, stage.now_s + 300)
    neighbours = {contact.peer for contact in contacts if not stage.world.fleet.is_station(contact.peer)}
    stage.strike("dropout", *sorted((neighbours | stage.holders("a", "cap")) - {maker}))
    core = stage.world.machines[maker].core
    core.read_control_bundle(encode(SendSpares(core.store.holdings("a"))))
    stage.run(HOUR_S)
    assert len(stage.holders("a", "cap")) == 2


def test_a_spare_that_no_neighbour_takes_goes_to_a_station_and_is_not_taken_for_the_product(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, long_wait(size_mb=100), shape="dense")
    maker = stage.until("saved", step="cap")["node"]
    stage.run(600)
    with monkeypatch.context() as patch:
        let_no_repair_be_found(patch)
        patch.setattr(SpareStorage, "make_room", lambda *_: False)
        patch.setattr(Borrowing, "admit", lambda *_, **__: False)
        stage.strike("dropout", *stage.holders("a", "cap") - {maker})
        stage.run(2 * HOUR_S)
        assert any(map(stage.world.fleet.is_station, stage.holders("a", "cap")))
        assert not stage.all("delivered")
        assert stage.ask(stage.leader(), "status", "a").record.status == "capturing"
        stage.strike("reboot", *stage.world.fleet.sites, for_s=600)
        stage.until("elected")
        assert not stage.all("failure", kind="delivery_held_up")
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_of_an_output_that_was_only_half_shipped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = Stage(tmp_path, long_wait())
    maker = stage.until("captured", step="cap")["node"]
    neighbour = stage.until("stored", step="cap", **{"from": maker})["node"]
    stage.run(2)  # The maker hears that the first of its pieces has a second holder.
    let_no_repair_be_found(monkeypatch)
    stage.strike("dropout", neighbour)
    stage.strike("blackout", maker, for_s=HOUR_S)  # It gives up trying to send the rest.
    stage.run(HOUR_S)
    assert stage.holders("a", "cap") == {maker} and not stage.all("saved")
    stage.run(1.5 * HOUR_S)
    assert len(stage.holders("a", "cap")) >= 2


def test_while_a_repair_is_hours_from_its_end_and_a_copy_has_gone_without_a_word(tmp_path: Path) -> None:
    """No relay has a copy, and the repair keeps the capture."""
    stage = Stage(tmp_path, long_wait(), policy="transfers.trail_s = 0\ncosts.change_s = 1e6")
    maker = stage.until("saved", step="cap")["node"]
    stage.run(600)
    later = next(task.node for task in stage.plan("a").tasks if task.output.step == "far")
    stage.strike("reboot", later, for_s=1)
    stage.until("replanned")
    stage.run(600)
    for holder in stage.holders("a", "cap") - {maker}:
        store = stage.world.machines[holder].core.store
        store.release(store.of_job("a"))
    stage.run(1.5 * HOUR_S)
    assert not stage.all("captured", step="far") and len(stage.all("replanned")) == 1
    assert len(stage.holders("a", "cap")) >= 2


def test_at_once_if_the_other_holder_is_silent_and_the_ground_is_far(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=40_000), shape="sparse")
    stage.until("booked")
    fleet, contacts = stage.world.fleet, stage.world.contacts
    router = Router(fleet, contacts)
    # The holder's next crosslink is with somebody else, and for now its reports take long to get down.
    holder, first, second = next(
        (satellite.name, first, second)
        for satellite in fleet.satellites
        for links in [[c for c in contacts.of(satellite.name, 1000, 30_000) if not fleet.is_station(c.peer)]]
        for first, second in pairwise(links)
        if first.start_s > 1000 and second.peer != first.peer and second.end_s < first.start_s + HOUR_S
        if router.route(satellite.name, GROUND, first.start_s)[-1].end_s > first.start_s + 1200
    )
    stage.run(first.start_s + 10 - stage.now_s)
    ((piece, data),) = cut(stage.plan("a").tasks[0].output, b"1", 1, 10, {"cap": 1}, 9e4)
    route = (Hop(holder, first.start_s, stage.now_s, stage.now_s),)
    source_route = SourceRoute(first.peer, holder, route, stage.now_s, first.start_s)
    stage.world.machines[holder].core.receive(first.peer, DataBundle(piece, source_route, data, 0))
    stage.strike("dropout", first.peer)
    stage.run(second.end_s - stage.now_s)
    assert stage.holders("a", "cap") == {holder, second.peer}


@pytest.mark.parametrize("is_told", [True, False])
def test_no_spare_is_sent_while_ground_control_passes_on_word_of_the_other_holder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_told: bool
) -> None:
    monkeypatch.setattr(OtherHolders, "ask", lambda _, is_lagging: None)
    if not is_told:
        monkeypatch.setattr(Copies, "sightings", lambda *_: {})
    stage = Stage(tmp_path, long_wait(size_mb=100), policy="transfers.trail_s = 0")
    stage.until("saved", step="cap")
    stage.run(1800)
    holders = stage.holders("a", "cap")
    stage.run(3 * HOUR_S)
    assert (stage.holders("a", "cap") == holders) == is_told
    stage.keeps_every_promise()
    assert not stage.all("failure") and not stage.all("replanned")


def test_by_a_holder_that_ground_control_cannot_reach(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, long_wait(size_mb=100), policy="transfers.trail_s = 0")
    maker = stage.until("saved", step="cap")["node"]
    stage.run(1800)
    monkeypatch.setattr(stage.world.machines[maker].core, "read_control_bundle", lambda _: None)
    for holder in stage.holders("a", "cap") - {maker}:
        store = stage.world.machines[holder].core.store
        store.release(store.of_job("a"))
    stage.run(1.5 * HOUR_S)
    assert stage.all("stored", step="cap", attempt=1, **{"from": maker})[-1]["t"] > stage.now_s - 1.5 * HOUR_S


def test_on_the_next_pass_of_a_holder_that_has_lost_touch_with_its_neighbours(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, long_wait(size_mb=100), shape="five-sites")
    maker, fleet = stage.until("saved", step="cap")["node"], stage.world.fleet
    stage.run(600)
    contacts = stage.world.contacts.of(maker, stage.now_s, stage.now_s + 4 * HOUR_S)
    first = next(c for c in contacts if fleet.is_station(c.peer) and c.start_s > stage.now_s + 900)
    monkeypatch.setattr(stage.world.machines[maker].core, "read_control_bundle", lambda _: None)
    monkeypatch.setattr(copies, "BELIEVE_S", math.inf)
    monkeypatch.setattr(Links, "is_still_unreachable", lambda *_: False)
    stage.strike("blackout", *(s.name for s in fleet.satellites if s.name != maker))
    stage.run(first.end_s - stage.now_s)
    assert any(map(fleet.is_station, stage.holders("a", "cap")))


def test_of_a_product_whose_maker_is_lost_while_relays_wait_for_their_passes(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(ALL_SHAPES, "slow-passes", SHAPES["dense"]._replace(stations=3, down_mbps=5))
    asked = job("a", ("cap", "capture"), size_mb=9000, lon=100, deadline_s=30_000)
    stage = Stage(tmp_path, asked, shape="slow-passes")
    maker, fleet = stage.until("saved")["node"], stage.world.fleet
    output = stage.plan("a").tasks[0].output
    stage.run(60)
    stage.strike("dropout", maker)
    stage.run(900)
    holders = stage.holders_by_piece(output, fleet.artifact(9000).piece_count)
    assert all(len(nodes) >= 2 for nodes in holders)


@pytest.mark.parametrize("survivor", ["satellite", "station"])
def test_while_no_site_leads_though_one_of_the_holders_is_a_station(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, survivor: str
) -> None:
    shape = ALL_SHAPES["ground-slow-lines"]._replace(sites=5, stations=5)
    monkeypatch.setitem(ALL_SHAPES, "five-sites-slow-lines", shape)
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="five-sites-slow-lines")
    stage.run(HOUR_S)
    satellite, station = sorted(stage.holders("a", "cap"), key=stage.world.fleet.is_station)
    others = [site for site in stage.world.fleet.sites if site != station]
    stage.strike("reboot", *others[:3], for_s=4 * HOUR_S)
    stage.run(60)
    stage.strike("dropout", station if survivor == "satellite" else satellite, for_s=300)
    stage.run(1.5 * HOUR_S)
    assert len(stage.holders("a", "cap")) >= 2


@pytest.mark.parametrize("plain_down", [0, 1])
def test_by_a_station_that_hears_no_other_control_site(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, plain_down: int
) -> None:
    shape = ALL_SHAPES["ground-slow-lines"]._replace(sites=3, stations=6)
    monkeypatch.setitem(ALL_SHAPES, "three-sites-slow-lines", shape)
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="three-sites-slow-lines")
    stage.run(HOUR_S)
    fleet = stage.world.fleet
    station = min(filter(fleet.is_station, stage.holders("a", "cap")))
    others = [other.name for other in fleet.stations if other.name != station]
    plain = [other for other in others if other not in fleet.sites]
    stage.strike("reboot", *(other for other in others if other not in plain[plain_down:]), for_s=4 * HOUR_S)
    stage.run(60)
    stage.strike("dropout", *sorted(stage.holders("a", "cap") - {station}), for_s=300)
    stage.run(2 * HOUR_S)
    assert len(stage.holders("a", "cap")) in (2, 3)
    stage.keeps_every_promise()


def keepers(stage: Stage) -> set[str]:
    machines = stage.world.machines
    satellites = (node for node in stage.holders("a", "cap") if not stage.world.fleet.is_station(node))
    return {node for node in satellites if machines[node].core.store.holdings("a")}


def with_surplus_copies(folder: Path) -> Stage:
    """The holders of a capture that waits for hours are told to send spares, until six satellites have it."""
    stage = Stage(folder, long_wait(size_mb=100))
    stage.until("saved", step="cap")
    order = encode(SendSpares((Holding(stage.plan("a").tasks[0].output, (0,)),)))
    while len(keepers(stage)) < 6:
        for holder in keepers(stage):
            stage.world.machines[holder].core.read_control_bundle(order)
        stage.run(120)
    return stage


@pytest.mark.parametrize("leader_changes", [False, True])
def test_surplus_copies_are_freed_while_the_job_runs(tmp_path: Path, leader_changes: bool) -> None:
    stage = with_surplus_copies(tmp_path)
    if leader_changes:
        stage.until("released", step="cap")
        stage.strike("reboot", stage.leader(), for_s=60)
    stage.run(1.5 * HOUR_S)
    users = {stage.plan("a").tasks[-1].node, stage.plan("a").tasks[0].node}
    assert len(keepers(stage)) >= 3 >= len(keepers(stage) - users) and not stage.record("a").ended
    stage.keeps_every_promise()
    assert not stage.all("replanned")


def test_surplus_copies_are_freed_while_the_job_waits_hours_for_a_planner(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with monkeypatch.context() as patch:
        patch.setattr(Copies, "release_orders", lambda *_: {})
        stage = with_surplus_copies(tmp_path)
    jobs, triage, plan = stage.shard.jobs, stage.ground_control.sequencer.planners.triage, stage.plan("a")
    with monkeypatch.context() as patch:
        patch.setattr(triage, "_next", lambda: None)
        (controller := jobs.controllers["a"])._decide(RequestPlan("plan_broken", [], Terms(plan, 0)))
        jobs._perform_all(controller, controller._take_actions())
        stage.run(1.5 * HOUR_S)
        assert controller.state is State.PLANNING
    assert len(keepers(stage)) >= 3 >= len(keepers(stage) - {plan.tasks[-1].node, plan.tasks[0].node})
    triage._hand_out()
    stage.keeps_every_promise()


def test_surplus_copies_are_freed_while_no_confirmation_of_the_product_is_read_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Collection, "delivery", lambda _: None)
    with monkeypatch.context() as patch:
        patch.setattr(Copies, "release_orders", lambda *_: {})
        stage = Stage(tmp_path, chain(size_mb=100))
        stage.until("booked")
        while stage.shard.jobs.controllers["a"].state is not State.COLLECTING:
            stage.run(10)
    ((piece, data),) = cut(stage.plan("a").tasks[0].output, b"1", 1, 100, {"cap": 1}, 9e4)
    for satellite in stage.world.fleet.satellites[:6]:
        core = stage.world.machines[satellite.name].core
        core.arrived(core.store.take(piece, data, GROUND))
    stage.run(2 * HOUR_S)
    assert len(stage.holders("a", "cap")) <= 3 and not stage.record("a").ended


def test_the_swarm_catches_a_surplus_that_is_never_freed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Copies, "release_orders", lambda *_: {})
    assert [problem.split(":")[0] for problem in with_surplus_copies(tmp_path).judge().problems] == ["copies"]


def test_a_superseded_attempt_is_freed_while_the_job_runs(tmp_path: Path) -> None:
    stage = Stage(tmp_path, long_wait(), policy="repair.min_gain_s = 1e6")
    maker = stage.until("captured", step="cap")["node"]
    stage.strike("blackout", maker, for_s=1800)
    stage.until("superseded", step="cap", attempt=1)
    stage.run(HOUR_S)
    assert stage.all("released", node=maker, step="cap", attempt=1) and not stage.record("a").ended
    stage.keeps_every_promise()


def test_the_next_leader_supersedes_an_attempt_that_the_last_one_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(SatelliteCore, "kept", lambda *_: None)  # The relay's word of its copy is lost.
    stage = Stage(tmp_path, slow_join())
    stage.strike("dropout", stage.until("saved", step="cap")["node"])
    first_leader = stage.until("replanned")["node"]
    assert stage.plan("a").tasks[0].output.attempt > 1
    stage.strike("dropout", first_leader)
    stage.keeps_every_promise()
    assert [event["node"] != first_leader for event in stage.all("superseded", step="cap", attempt=1)] == [
        True
    ]


@pytest.mark.parametrize("is_row_lost", [False, True])
def test_a_satellite_that_made_a_second_copy_forgets_the_job_once_its_own_is_gone(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_row_lost: bool
) -> None:
    """A piece that is only set aside is reported, so word of the job's end comes. Without it, none ever does."""
    stage = Stage(tmp_path, long_wait(size_mb=100), policy="transfers.trail_s = 0")  # No relay has a copy.
    maker = stage.until("saved", step="cap")["node"]
    stage.run(600)
    [holder] = stage.holders("a", "cap") - {maker}
    let_no_repair_be_found(monkeypatch)
    stage.strike("reboot", holder, for_s=1)  # It forgets any order that it had.
    stage.strike("dropout", maker)
    stage.until("stored", step="cap", attempt=1, **{"from": holder})
    stage.run(5)
    stage.strike("corrupt", holder)
    if is_row_lost:
        machine = stage.world.machines[holder]
        for key, _ in list(machine.disk.labels(PIECES)):
            machine.disk.delete(PIECES, key)
        machine.core.store.scrub()
        assert stage.all("released", node=holder, why="corrupt")
    else:
        stage.until("set_aside", node=holder)
    stage.strike("blackout", holder, for_s=14 * HOUR_S)
    stage.keeps_every_promise()


def test_the_orders_of_a_repair_tell_relays_not_to_count_on_the_lost_holder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    read, commands = SatelliteCore.read_control_bundle, []

    def overhear(satellite: SatelliteCore, body: bytes) -> None:
        if isinstance(order := decode_telecommand(body), Execute):
            commands.append(order.command)
        read(satellite, body)

    monkeypatch.setattr(SatelliteCore, "read_control_bundle", overhear)
    stage = Stage(tmp_path, chain())
    lost = stage.until("captured")["node"]
    stage.strike("dropout", lost)
    stage.until("ordered", revision=2)
    assert lost in next(command for command in commands if command and command.revision == 2).blamed
