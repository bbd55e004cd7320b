"""A satellite's store, from the side of a neighbour that offers it more than was booked."""

from pathlib import Path

import pytest

from overfly.dtn.index import Held
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import CustodySignal, DataBundle, SourceRoute
from overfly.model.messaging.messages import (
    BELIEVE_S,
    Command,
    Execute,
    Holding,
    SendSpares,
    SuspectCopies,
    encode,
)
from overfly.satellite.copies import UNHEARD_S
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, job

FAR_ORIGIN = "s-013"
"""A satellite of the tight fleet that has no contact with s-000 in its first hours."""


def offer(folder: Path, pieces: int, *, spare: bool) -> tuple[list[CustodySignal], float]:
    """Pieces of 100 MB, to a store of 4000 MB. Gives the answers, and what it then holds."""
    stage = Stage(folder, chain(), shape="tight")
    stage.run(100)
    machine = stage.world.machines["s-000"]
    contact = next(iter(machine.core.links.up.values()))
    answers: list[CustodySignal] = []
    machine.transmit = lambda _, signal: answers.append(signal)
    route = (Hop(machine.name, contact.start_s, 100, 110),)
    source_route = SourceRoute(contact.peer, machine.name, route, 110, 90, detours=int(spare), spare=spare)
    parts = cut(Output("x", "cap", 1), bytes(pieces), pieces, 100 * pieces, {"cap": 1}, 9000)
    for sequence, (piece, data) in enumerate(parts):
        machine.core.receive(contact.peer, DataBundle(piece, source_route, data, sequence))
    assert not stage.all("released")
    return answers, machine.core.store.used_mb


def test_a_full_store_refuses_custody_and_drops_nothing(tmp_path: Path) -> None:
    answers, used_mb = offer(tmp_path, 42, spare=False)
    assert [n for answer in answers for n in answer.refused] == [40, 41]
    assert used_mb == 4000


def test_spares_take_only_the_share_that_plans_leave_free(tmp_path: Path) -> None:
    answers, used_mb = offer(tmp_path, 6, spare=True)
    assert [n for answer in answers for n in answer.refused] == [4, 5]
    assert used_mb == 400


@pytest.mark.parametrize(("blamed_s", "keeps"), [(95, True), (85, False)])
def test_a_relay_keeps_its_copy_once_the_ground_has_blamed_the_anchor(
    tmp_path: Path, blamed_s: float, keeps: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="tight")
    stage.run(100)
    machine = stage.world.machines["s-000"]
    relay, sent = machine.core, []
    onward = next(contact for contact in relay.links.up.values() if contact.peer.startswith("s-"))
    machine.transmit = lambda _, bundle: sent.append(bundle)
    route = Hop(machine.name, 0, 90, 100), Hop(onward.peer, onward.start_s, 100, 110)
    ((piece, data),) = cut(Output("x", "cap", 1), b"1", 1, 100, {"cap": 1}, 9000)
    relay.custody.receive(
        "anchor", DataBundle(piece, SourceRoute("anchor", onward.peer, route, 110, 90), data, 1)
    )
    relay.read_control_bundle(encode(Execute(Command("y", 2, (), (), {}, "cap", 9000, {"anchor": blamed_s}))))
    relay.receive(onward.peer, CustodySignal(accepted=(sent[-1].sequence,)))
    assert bool(relay.store.resting(piece.output)) == keeps


def test_a_spare_goes_to_a_neighbour_that_was_silent_once_it_is_back(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="tight")
    stage.run(100)
    core, output = stage.world.machines["s-000"].core, Output("x", "cap", 1)
    contact = next(contact for contact in core.links.up.values() if contact.peer.startswith("s-"))
    for other in list(core.links.up.values()):
        core.link_down(other, [], broken=True)
    held = core.store.take(*cut(output, b"1", 1, 10, {"cap": 1}, 9000)[0], "s-001")
    core.read_control_bundle(encode(SendSpares((Holding(output, (0,)),))))
    assert not held.source_routes
    core.link_up(contact)
    assert [source_route.destination for source_route in held.source_routes] == [contact.peer]


@pytest.mark.parametrize(
    ("trouble", "wait_s"),
    [
        ("silence", 9000),
        ("detour", 9000),
        ("loss", 9000),
        ("blame", 9000),
        ("silence", 900),
        ("detour", 900),
        (None, 9000),
    ],
)
def test_a_relay_leaves_a_spare_of_what_may_be_alone_for_long(
    tmp_path: Path, trouble: str | None, wait_s: float
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    relay, output = stage.world.machines["s-000"].core, stage.plan("a").tasks[0].output
    ((piece, data),) = cut(output, b"1", 1, 100, {"cap": 1}, 9e4)
    route = (Hop("s-007", wait_s, wait_s, wait_s + 10),)
    source_route = SourceRoute(FAR_ORIGIN, "s-007", route, wait_s + 10, 90, detours=int(trouble == "detour"))
    relay.store.take(piece, data, FAR_ORIGIN, source_route)
    relay.custody.resume()
    stage.run(1)
    if trouble == "silence":
        relay.links.missed_s[FAR_ORIGIN] = stage.now_s
    elif trouble in ("blame", "loss"):
        blamed = {FAR_ORIGIN: stage.now_s}
        command = Command("y", 2, (), (), {}, "cap", 9000, blamed, lost=blamed if trouble == "loss" else {})
        relay.read_control_bundle(encode(Execute(command)))
        assert relay.custody.copies.doubts(FAR_ORIGIN, 90)
    stage.run(600)
    is_in_doubt = trouble not in (None, "blame") and (trouble, wait_s) != ("detour", 900)
    assert len(stage.holders("a", "cap")) == (2 if is_in_doubt else 1)


@pytest.mark.parametrize("is_relay", [True, False])
@pytest.mark.parametrize(("lost_s", "holders"), [(95, 2), (85, 1)])
def test_a_piece_that_overtakes_word_of_the_loss_of_its_origin_gets_one_spare(
    tmp_path: Path, lost_s: float, holders: int, is_relay: bool
) -> None:
    """The piece left its origin at 90 s, and comes by way of a relay after that origin was lost."""
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    stage.run(300)
    holder, output = stage.world.machines["s-000"].core, stage.plan("a").tasks[0].output
    ((piece, data),) = cut(output, b"1", 1, 100, {"cap": 1}, 9e4)
    route = (Hop("s-000", 0, 90, 100), Hop("s-007", 9000, 9000, 9010))[: 1 + is_relay]
    source_route = SourceRoute(FAR_ORIGIN, route[-1].to, route, 9010, 90)
    holder.custody.receive(next(iter(holder.links.up)), DataBundle(piece, source_route, data, 0))
    holder.read_control_bundle(encode(SuspectCopies({FAR_ORIGIN: lost_s})))
    stage.run(600)
    assert len(stage.holders("a", "cap")) == holders


def test_a_holder_that_has_restarted_still_knows_on_which_origin_it_counts(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    stage.run(300)
    machine, output = stage.world.machines["s-000"], stage.plan("a").tasks[0].output
    ((piece, data),) = cut(output, b"1", 1, 100, {"cap": 1}, 9e4)
    source_route = SourceRoute(FAR_ORIGIN, "s-000", (Hop("s-000", 0, 90, 100),), 9010, 90)
    machine.core.custody.receive(next(iter(machine.core.links.up)), DataBundle(piece, source_route, data, 0))
    stage.strike("reboot", "s-000", for_s=30)
    stage.until("kept", node="s-000")
    machine = stage.world.machines["s-000"]
    machine.core.forwarder.send = lambda *_: True  # Its reports are lost, so the ground asks for nothing.
    machine.core.read_control_bundle(encode(SuspectCopies({FAR_ORIGIN: 95})))
    stage.run(1200)
    assert len(stage.holders("a", "cap")) == 2


@pytest.mark.parametrize("is_told_first", [True, False])
def test_a_station_sends_a_spare_of_a_relayed_piece_whose_origin_is_lost(
    tmp_path: Path, is_told_first: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="ground-slow-lines")
    stage.until("booked")
    stage.run(300)
    name, output = stage.world.fleet.sites[1], stage.plan("a").tasks[0].output
    station, word = stage.world.machines[name].core, SuspectCopies({"s-001": 95})
    ((piece, data),) = cut(output, b"1", 1, 10, {"cap": 1}, 9e4)
    source_route = SourceRoute("s-001", name, (Hop(name, 0, 90, 100),), 9010, 90)
    if is_told_first:
        station.obey(word)
    stage.world.machines[name].transmit = lambda *_: None  # No pass is up for the custody signal.
    station.custody.receive("s-002", DataBundle(piece, source_route, data, 0))
    station.obey(word)
    stage.run(600)
    assert len(stage.holders("a", "cap")) == 2


def test_an_output_is_not_called_saved_for_a_copy_on_a_holder_that_has_failed(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(size_mb=1500), shape="tight")
    maker = stage.until("computed", step="ortho")["node"]
    task = stage.plan("a").tasks[-1]
    neighbour = stage.until("stored", step="ortho", **{"from": maker})["node"]
    stage.run(1.5)  # The custody signal for that piece comes back.
    stage.strike("dropout", neighbour, for_s=4 * 3600)
    assert neighbour in stage.until("failure", node=maker, kind="missed_contact")["about"]
    assert not stage.all("saved", step="ortho")
    stage.until("saved", step="ortho", attempt=task.output.attempt)
    count = stage.world.fleet.artifact(task.size_mb).piece_count
    assert min(map(len, stage.holders_by_piece(task.output, count))) >= 2


def test_a_relay_leaves_a_spare_of_what_has_waited_long_and_still_passes_it_on(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    relay, output = stage.world.machines["s-000"].core, stage.plan("a").tasks[0].output
    ((piece, data),) = cut(output, b"1", 1, 100, {"cap": 1}, 9e4)
    source_route = SourceRoute(FAR_ORIGIN, "s-007", (Hop("s-007", 9000, 9000, 9010),), 9010, 90)
    held = relay.store.take(piece, data, FAR_ORIGIN, source_route)
    relay.custody.resume()
    stage.run(BELIEVE_S - 200)
    assert stage.holders("a", "cap") == {"s-000"}
    stage.run(1200)
    assert len(stage.holders("a", "cap")) >= 2
    assert held.source_routes == [source_route] and not held.resting


def test_a_holder_that_hears_nothing_of_the_other_copy_leaves_a_spare_unasked(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    machine, output = stage.world.machines["s-000"], stage.plan("a").tasks[0].output
    ((piece, data),) = cut(output, b"1", 1, 100, {"cap": 1}, 9e4)
    source_route = SourceRoute("anchor", "s-000", (Hop("s-000", 0, 90, 100),), 100, 90)
    machine.core.custody.receive(next(iter(machine.core.links.up)), DataBundle(piece, source_route, data, 0))
    machine.core.forwarder.send = lambda *_: True  # Its reports are lost, so the ground asks for nothing.
    stage.run(UNHEARD_S - 200)
    assert stage.holders("a", "cap") == {"s-000"}
    stage.run(1200)
    assert len(stage.all("stored", **{"from": "s-000"})) == 1


def test_a_piece_that_is_deleted_while_it_waits_for_the_radio_is_not_sent(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=3000))
    maker = stage.until("captured")["node"]
    stage.until("stored", **{"from": maker})
    store = stage.world.machines[maker].core.store
    store.release(store.of_job("a"))
    stage.run(300)
    assert len(stage.all("stored", attempt=1, **{"from": maker})) == 1


def test_a_lone_piece_gets_a_spare_though_surplus_spares_have_come_first(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    fleet, machines, output = stage.world.fleet, stage.world.machines, stage.plan("a").tasks[0].output
    stage.strike("reboot", *(station.name for station in fleet.stations), for_s=4 * 3600)
    for core in (machines[satellite.name].core for satellite in fleet.satellites):
        for piece, data in cut(Output("x", "cap", 1), bytes(4), 4, 400, {"cap": 1}, 9e4):
            core.custody.spare_storage.add(core.store.take(piece, data, FAR_ORIGIN))
    machines["s-000"].core.store.take(*cut(output, b"1", 1, 100, {"cap": 1}, 9e4)[0], FAR_ORIGIN)
    stage.run(3 * 3600)
    assert len(stage.holders("a", "cap")) >= 2


def test_scarce_room_goes_first_to_a_piece_that_has_lost_a_holder(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    core, output = stage.world.machines["s-000"].core, stage.plan("a").tasks[0].output
    stage.strike("reboot", *(station.name for station in stage.world.fleet.stations), for_s=4 * 3600)
    for piece, data in cut(Output("x", "cap", 1), bytes(30), 30, 3000, {"cap": 1}, 9e4):
        core.store.take(piece, data, "")  # It was made here, and has had no other holder.
    core.store.take(*cut(output, b"1", 1, 100, {"cap": 1}, 9e4)[0], FAR_ORIGIN)
    core.obey(SendSpares((*core.store.holdings("x"), *core.store.holdings("a"))))
    assert stage.until("stored", **{"from": "s-000"})["job"] == "a"
    assert stage.until("stored", **{"from": "s-000"})["job"] == "x"


def test_scarce_room_goes_to_a_piece_whose_holder_is_said_to_be_lost_before_those_that_never_had_one(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    core, output = stage.world.machines["s-000"].core, stage.plan("a").tasks[0].output
    stage.strike("reboot", *(station.name for station in stage.world.fleet.stations), for_s=4 * 3600)
    core.store.add(cut(Output("x", "cap", 1), bytes(30), 30, 3000, {"cap": 1}, 9e4))
    core.store.take(*cut(output, b"1", 1, 100, {"cap": 1}, 9e4)[0], FAR_ORIGIN)
    core.custody.copies.suspect({FAR_ORIGIN: stage.now_s + 1})
    core.obey(SendSpares(core.store.holdings("x")))
    assert stage.until("stored", **{"from": "s-000"})["job"] == "a"


def test_a_lone_piece_gets_a_spare_though_other_spares_fill_the_share_of_every_neighbour(
    tmp_path: Path,
) -> None:
    """None of those is surplus, and the rest of each store is empty and not booked."""
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    fleet, machines, output = stage.world.fleet, stage.world.machines, stage.plan("a").tasks[0].output
    stage.strike("reboot", *(station.name for station in fleet.stations), for_s=4 * 3600)
    for number, core in enumerate(machines[satellite.name].core for satellite in fleet.satellites):
        for piece, data in cut(Output(f"x{number}", "cap", 1), bytes(4), 4, 400, {"cap": 1}, 9e4):
            core.custody.spare_storage.add(core.store.take(piece, data, FAR_ORIGIN))
    machines["s-000"].core.store.take(*cut(output, b"1", 1, 100, {"cap": 1}, 9e4)[0], FAR_ORIGIN)
    stage.run(3 * 3600)
    assert len(stage.holders("a", "cap")) >= 2


def test_after_a_restart_spares_go_first_to_an_output_that_has_had_a_second_holder(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    machines, output = stage.world.machines, stage.plan("a").tasks[0].output
    stage.strike("reboot", *(station.name for station in stage.world.fleet.stations), for_s=4 * 3600)
    core = machines["s-000"].core
    core.store.add(cut(Output("x", "cap", 1), bytes(30), 30, 3000, {"cap": 1}, 9e4))  # This never leaves.
    stage.run(10)
    core.store.add(cut(output, b"1", 1, 100, {"cap": 1}, 9e4))
    core.obey(SendSpares(core.store.holdings("a")))
    taker = stage.until("stored", **{"from": "s-000"})["node"]
    stage.run(10)
    stage.strike("dropout", taker, for_s=4 * 3600)
    stage.strike("reboot", "s-000", for_s=BELIEVE_S + 60)
    back_s = stage.until("started", node="s-000")["t"]
    stage.run(1800)
    spares = [event["job"] for event in stage.all("stored", **{"from": "s-000"}) if event["t"] > back_s]
    assert "a" in spares[:4]  # Four of them fill the share of one neighbour.
    assert "x" in spares


def test_the_work_of_wanting_spares_does_not_grow_with_the_square_of_an_outputs_pieces(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(), shape="tight")
    core, looked_at = stage.world.machines["s-000"].core, []
    core.store.add(cut(Output("x", "cap", 1), bytes(300), 300, 3000, {"cap": 1}, 9e4))
    is_as_made = Held.is_as_made.fget
    monkeypatch.setattr(Held, "is_as_made", property(lambda held: looked_at.append(held) or is_as_made(held)))
    core.obey(SendSpares(core.store.holdings("x")))
    assert 300 <= len(looked_at) <= 10 * 300
