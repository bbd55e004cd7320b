"""A relay or a plain station that has been taken over changes job data. That costs time, and never a right product."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from overfly.dtn import proofs
from overfly.dtn.agent import Agent
from overfly.model.bundles import Bundle, DataBundle, SourceRoute
from overfly.model.plan import Hop, Output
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

    With "instead" the true piece never comes, and with "before" and "after" both do.
    """
    receive, liars = Agent.receive, []

    def tampered(core: Agent, peer: str, bundle: Bundle) -> None:
        is_relayed = isinstance(bundle, DataBundle) and bundle.source_route.origin != peer
        if is_relayed and not liars:
            liars.append(peer)
        if not (is_relayed and peer in liars):
            return receive(core, peer, bundle)
        lie = forged(bundle, how, peer)
        for sent in {"instead": [lie], "before": [lie, bundle], "after": [bundle, lie]}[order]:
            receive(core, peer, sent)

    monkeypatch.setattr(Agent, "receive", tampered)


@pytest.mark.parametrize("shape", ["dense", "ground"])
@pytest.mark.parametrize("order", ["instead", "before", "after"])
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
