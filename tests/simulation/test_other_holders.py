"""While no site leads, holders ask each other for their copies, so that spares go only to pieces that are alone."""

from pathlib import Path

import pytest

from overfly.model import codec
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import ControlBundle, DataBundle, SourceRoute
from overfly.model.messaging.messages import BELIEVE_S, Holding
from overfly.satellite.other_holders import ASK_AGAIN_S, ASK_UNHEARD_S, LAGGING_QUESTIONS, OtherHolders, Word
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, job
from tests.swarm.jobs import Json

HOUR_S = 3600
X = Output("x", "cap", 1)


def waiting(number: int) -> Json:
    """Its first capture cannot be taken again, and waits for the second for seven hours or more."""
    steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
    waits = job(f"j{number}", *steps, size_mb=300, lon=-140 + 25 * number)
    waits["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T02:30:00Z"]}
    waits["steps"][1] |= {"lon": 40 - 20 * number, "size_mb": 50}
    waits["steps"][1] |= {"window": ["2027-01-04T09:00:00Z", "2027-01-04T14:00:00Z"]}
    return waits | {"deadline_s": 18 * HOUR_S}


def stop_the_ground(stage: Stage, for_s: float) -> None:
    stage.strike("reboot", *(station.name for station in stage.world.fleet.stations), for_s=for_s)


def test_copies_do_not_multiply_and_a_lost_one_is_made_again(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *map(waiting, range(8)), shape="tight", gap_s=30)
    stage.run(9000)
    stop_the_ground(stage, 7 * HOUR_S)
    stage.run(4 * HOUR_S)
    keys = [f"j{number}" for number in range(8)]
    assert [len(stage.holders(key, "cap")) for key in keys] == [2] * 8
    stage.strike("dropout", min(stage.holders("j0", "cap")), for_s=600)
    stage.run(BELIEVE_S + 1200)
    for capture in stage.all("captured", step="cap"):
        assert (
            min(map(len, stage.holders_by_piece(Output(capture["job"], "cap", capture["attempt"]), 3))) >= 2
        )
    stage.keeps_every_promise()


def hear(stage: Stage, node: str, sender: str, age_s: float = 0) -> None:
    word = Word(stage.now_s - age_s, (Holding(X, (0, 1, 2, 3)),))
    stage.world.machines[node].core.receive(sender, ControlBundle(sender, node, 9e4, codec.encode(word)))


@pytest.mark.parametrize(("sender", "holders"), [("s-013", 1), ("s-012", 2)])
def test_only_a_node_that_is_counted_on_can_put_a_spare_off(
    tmp_path: Path, sender: str, holders: int
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    stop_the_ground(stage, 4 * HOUR_S)
    stage.world.machines["s-000"].core.store.take(*cut(X, b"1", 1, 100, {"cap": 1}, 9e4)[0], "s-013")
    for _ in range(6):
        stage.run(900)
        hear(stage, "s-000", sender)
    assert len(stage.holders("x", "cap")) == holders


@pytest.mark.parametrize(
    ("keepers", "trouble", "gives_way"),
    [
        (("s-000", "s-001", "s-002"), None, True),
        (("s-000", "s-001"), None, False),
        (("s-000", "s-001", "s-008", "s-009"), None, False),
        (("s-000", "s-001", "s-002"), "old word", False),
        (("s-000", "s-001", "s-002"), "blame", False),
    ],
)
def test_a_spare_gives_way_only_for_three_sound_keepers_that_come_before_its_holder(
    tmp_path: Path, keepers: tuple[str, ...], trouble: str | None, gives_way: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.run(BELIEVE_S + 100)
    core = stage.world.machines["s-007"].core
    for piece, data in cut(X, bytes(4), 4, 400, {"cap": 1}, 9e4):
        core.custody.spare_storage.add(core.store.take(piece, data, "s-013"))
    for keeper in keepers:
        hear(stage, "s-007", keeper, BELIEVE_S + 1 if (trouble, keeper) == ("old word", "s-001") else 1)
    if trouble == "blame":
        core.custody.copies.suspect({"s-001": stage.now_s})
    stage.world.machines["s-007"].transmit = lambda *_: None
    spare = SourceRoute("s-006", "s-007", (Hop("s-007", 0, 90, 100),), 110, 90, detours=1, spare=True)
    ((piece, data),) = cut(Output("y", "cap", 1), b"1", 1, 100, {"cap": 1}, 9e4)
    core.custody.receive("s-006", DataBundle(piece, spare, data, 0))
    assert (len(core.store.pieces(X)), len(core.store.pieces(piece.output))) == (4 - gives_way, gives_way)


@pytest.mark.parametrize(
    "body", [b"", b"\xc1", codec.encode(Word(1e8, ())), codec.encode(Word(float("nan"), ()))]
)
def test_word_that_makes_no_sense_is_rejected(tmp_path: Path, body: bytes) -> None:
    stage = Stage(tmp_path, chain(), shape="tight")
    stage.run(10)
    stage.world.machines["s-000"].core.receive("s-001", ControlBundle("s-001", "s-000", 9e4, body))
    assert len(stage.all("rejected", node="s-000")) == 1


def test_a_satellite_that_lags_asks_a_few_holders_at_a_time_and_each_in_its_turn(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000), shape="tight")
    stage.until("booked")
    stop_the_ground(stage, 4 * HOUR_S)
    machine, peers, asked = stage.world.machines["s-000"], [f"s-00{n}" for n in range(1, 7)], []
    core = machine.core
    core.send_spares_unasked = lambda: None
    for peer in peers:
        core.store.take(*cut(Output(peer, "cap", 1), b"1", 1, 10, {"cap": 1}, 9e4)[0], peer)
    others = OtherHolders(
        machine, stage.world.fleet, core.store, core.custody, lambda to, _: asked.append(to)
    )
    stage.run(ASK_UNHEARD_S)
    for turn in range(1, 4):
        stage.run(ASK_AGAIN_S + 1)
        others.ask(is_lagging=True)
        others.ask(is_lagging=True)
        assert len(asked) == turn * LAGGING_QUESTIONS
    assert sorted(asked) == peers
