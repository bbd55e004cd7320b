"""The ways of outputs that are too large for memory, taken by small ones so that faults can be aimed at them."""

from pathlib import Path

import pytest

from overfly.dtn.packs import is_intact
from overfly.ground.network.line import Backhaul
from overfly.ground.network.line_queue import Crossing
from overfly.ground.network.messages import LinePiece, Slot, decode
from overfly.model.fleets import fleet
from overfly.model.ports import PARTS, PIECES, PRODUCTS, SPOOLS
from overfly.simulation.terrestrial import Terrestrial
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_bad_reads import flip
from tests.simulation.test_ground_processing import two_tiles
from tests.simulation.test_readiness import until_ready


@pytest.fixture(autouse=True)
def all_is_large(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", 0)


def holders_of(stage: Stage, bucket: str) -> set[str]:
    return {name for name, m in stage.world.machines.items() if m.alive and any(m.disk.labels(bucket))}


def test_every_site_serves_it_and_a_lost_or_damaged_copy_is_made_again(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture")), chain("b"))
    stage.until("delivered")
    stage.until("delivered")
    stage.run(600)
    product = stage.ask(stage.leader(), "product", "a").body
    assert stage.record("a").delivery.parts.count > 1 and product.startswith(b"II")
    assert {stage.ask(site, "product", "a").body for site in stage.world.fleet.sites} == {product}

    first, second = stage.world.machines[stage.leader()].core.membership.product_sites("a")[:2]
    stage.strike("dropout", first, for_s=60)
    stage.until("started", node=first)
    until_ready(stage, first)
    assert stage.all("stored", node=first, job="a")[-1]["t"] > stage.all("started", node=first)[-1]["t"]
    stage.strike("corrupt", second)
    lost = stage.until("set_aside", node=second)
    stage.until("stored", node=second, job=lost["job"])
    stage.keeps_every_promise()
    assert {first, second} <= holders_of(stage, PARTS)


def test_a_capture_that_is_cut_short_leaves_no_spool(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    capture = next(task for task in stage.plan("a").tasks if task.target)
    stage.run(capture.start_s + 5 - stage.now_s)
    assert holders_of(stage, SPOOLS) == {capture.node}
    stage.world.machines[capture.node].disk.sync()
    stage.strike("reboot", capture.node, for_s=60)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert holders_of(stage, SPOOLS) == set()


def test_a_slow_host_sends_its_capture_late_and_does_not_take_it_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.model.ports.TURN_WALL_S", 0.1)
    stage = Stage(tmp_path, job("a", ("cap", "capture")))
    stage.until("delivered")
    (captured,) = stage.all("captured")
    assert stage.all("stored", node=captured["node"])[0]["t"] > captured["t"]
    assert stage.all("failure", kind="overrun", jobs=["a"])


def test_a_stand_in_that_restarts_deletes_the_copy_that_it_had_not_finished(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture")))
    stage.until("archived")
    stage.run(5000)
    first, second, stand_in = stage.world.machines[stage.leader()].core.membership.product_sites("a")[:3]
    assert holders_of(stage, PARTS) == {first, second}
    stage.strike("pause", first, for_s=600)
    stage.until("stored", node=stand_in)
    stage.strike("reboot", stand_in, for_s=1200)
    stage.until("started", node=stand_in)
    assert stand_in in holders_of(stage, PARTS) - holders_of(stage, PRODUCTS)
    stage.run(6000)
    assert holders_of(stage, PARTS) == {first, second}
    stage.keeps_every_promise()


def test_a_piece_that_has_gone_bad_at_a_station_is_given_up_before_it_crosses_a_line(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, carry, struck = Stage(tmp_path, two_tiles(), shape="ground"), Backhaul.carry, list[str]()

    def strike_and_carry(line: Backhaul, crossing: Crossing, *slot: Slot | None) -> None:
        if crossing.bundle and not struck:
            machine = next(it for it in stage.world.machines.values() if getattr(it.core, "line", 0) is line)
            piece = crossing.bundle.piece
            flip(machine.disk, PIECES, machine.core.store.pieces(piece.output)[piece.index].key)
            struck.append(machine.name)
        carry(line, crossing, *slot)

    def tell_only_good_bytes(network: Terrestrial, sender: str, station: str, encoded: bytes) -> None:
        if isinstance(message := decode(encoded), LinePiece):
            assert is_intact(message.piece, message.data)
        tell(network, sender, station, encoded)

    tell = Terrestrial.tell
    monkeypatch.setattr(Backhaul, "carry", strike_and_carry)
    monkeypatch.setattr(Terrestrial, "tell", tell_only_good_bytes)
    stage.until("delivered")
    assert [event["node"] for event in stage.all("set_aside")] == struck != []
