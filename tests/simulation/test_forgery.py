"""A relay or a plain station that has been taken over changes job data. That costs time, and never a right product."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.dtn import proofs
from overfly.dtn.agent import Agent
from overfly.ground.network import messages as msg
from overfly.ground.station import StationCore
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle, SourceRoute
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, diamond
from tests.swarm.liar import FORGERIES, forged, keeping_only_what_was_made

X = Output("x", "cap", 1)


@pytest.fixture(autouse=True)
def _watched() -> Iterator[None]:
    with keeping_only_what_was_made():
        yield


def forging(monkeypatch: pytest.MonkeyPatch, how: str, order: str) -> None:
    """The first node to pass on another's piece changes all that it passes on from then on.

    With "instead" the true piece never comes, and with "before" and "after" both do. With "silently" the liar also
    takes each refusal for custody, so that nobody hears of a detour.
    """
    receive, liars = Agent.receive, []

    def tampered(core: Agent, peer: str, bundle: Bundle) -> None:
        if order == "silently" and core.host.name in liars and isinstance(bundle, CustodySignal):
            bundle = CustodySignal(accepted=bundle.accepted + bundle.refused)
        is_relayed = isinstance(bundle, DataBundle) and bundle.source_route.origin != peer
        if is_relayed and not liars:
            liars.append(peer)
        if not (is_relayed and peer in liars):
            return receive(core, peer, bundle)
        lie = forged(bundle, how, peer)
        for sent in {"before": [lie, bundle], "after": [bundle, lie]}.get(order, [lie]):
            receive(core, peer, sent)

    monkeypatch.setattr(Agent, "receive", tampered)


@pytest.mark.parametrize("shape", ["dense", "ground"])
@pytest.mark.parametrize("order", ["instead", "silently", "before", "after"])
@pytest.mark.parametrize("how", FORGERIES)
def test_a_relay_cannot_change_a_product(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str, order: str, shape: str
) -> None:
    forging(monkeypatch, how, order)
    stage = Stage(tmp_path, diamond("a"), shape=shape)
    stage.until("delivered")
    assert stage.all("rejected", service="store")
    assert b"tampered" not in stage.ask(stage.leader(), "product", "a").body
    assert not stage.all("failure", kind="damaged") and not stage.all("failure", kind="operation_failed")


@pytest.mark.parametrize("how", FORGERIES)
def test_a_plain_station_cannot_change_a_product_that_lands_there(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str
) -> None:
    hear = StationCore.hear

    def tampered(core: StationCore, sender: str, encoded: bytes) -> None:
        if sender == liar and isinstance(message := msg.decode(encoded), msg.Forward):
            lie = forged(DataBundle(message.piece, None, message.data, 0), how, liar)
            encoded = msg.encode(replace(message, piece=lie.piece, data=lie.data))
        hear(core, sender, encoded)

    for lon in range(-180, 180, 30):
        stage = Stage(tmp_path / str(lon), chain(lon=lon), shape="dense")
        stage.until("booked")
        [liar] = {station.name for station in stage.world.fleet.stations if not station.control}
        if {t.destination for t in stage.plan("a").transfers if t.output.step == "ortho"} == {liar}:
            break
    monkeypatch.setattr(StationCore, "hear", tampered)
    stage.until("rejected", service="store", caller=liar)
    stage.until("delivered")
    assert b"tampered" not in stage.ask(stage.leader(), "product", "a").body


@pytest.mark.parametrize("how", FORGERIES[1:])
@pytest.mark.parametrize("then", ["the true piece comes", "it restarts", "it finds no route"])
def test_a_relay_gives_up_a_forged_piece_that_it_took_on_trust(tmp_path: Path, how: str, then: str) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(10)
    [(piece, data)] = cut(X, b"the true pixels", 1, 10, {"cap": 1}, 9e4)
    onward = SourceRoute("s-001", "s-003", (Hop("s-003", 9000, 9000, 9001),), 9001, 5)
    lie, core = forged(DataBundle(piece, onward, data, 1), how, "s-001"), stage.world.machines["s-000"].core
    held = core.store.take(lie.piece, lie.data, "s-001", onward)
    assert held and not core.store.holdings("x")
    if then == "the true piece comes":
        assert core.store.read(core.store.take(piece, data, "s-002", onward)) == data
        assert core.store.take(lie.piece, lie.data, "s-001", onward) is None
    elif then == "it restarts":
        stage.strike("reboot", "s-000", for_s=10)
        stage.run(20)
    else:
        core.custody._rest(held)
    assert stage.all("released", job="x", why="corrupt")
    assert all(held.piece == piece for held in stage.world.machines["s-000"].core.store.of_job("x"))


def test_a_node_verifies_an_output_once_and_a_relay_does_not(tmp_path: Path) -> None:
    store = Stage(tmp_path, chain()).world.machines["s-000"].core.store
    onward = SourceRoute("s-001", "s-003", (Hop("s-003", 9000, 9000, 9001),), 9001, 5)
    proofs._verifies.cache_clear()
    for route, signatures in ((onward, 0), (None, 2)):
        assert all(store.take(*part, "s-001", route) for part in cut(X, bytes(90), 9, 90, {"cap": 1}, 9e4))
        assert proofs._verifies.cache_info().misses == signatures


def test_a_forged_piece_that_claims_to_be_small_gets_the_true_one_no_room_in_a_full_store(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(10)
    core, storage_mb = stage.world.machines["s-000"].core, stage.world.fleet.capabilities["s-000"].storage_mb
    core.store.add(cut(Output("y", "cap", 1), b"1", 1, storage_mb - 60, {"cap": 1}, 9e4))
    [(piece, data)] = cut(X, b"the true pixels", 1, 100, {"cap": 1}, 9e4)
    peer = next(peer for peer in core.links.up if not stage.world.fleet.is_station(peer))
    route = SourceRoute(peer, "s-003", (Hop("s-000", 0, 10, 11), Hop("s-003", 9000, 9000, 9001)), 9001, 5)
    core.receive(peer, forged(true := DataBundle(piece, route, data, 10**6), "label", peer))
    assert core.store.pieces(X)
    core.receive(peer, true)
    assert core.store.used_mb <= storage_mb
