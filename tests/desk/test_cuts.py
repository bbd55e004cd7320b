"""An area that takes long to cut is cut once, wherever its client tries next."""

from unittest.mock import Mock

import pytest

from overfly.desk import cuts
from overfly.desk.routes import requests
from overfly.desk.worker import cuts_for
from overfly.ground.records.families import is_declared
from overfly.orders.order import OrderRequest
from tests.desk.test_clerk import played
from tests.desk.world import World


@played
@pytest.mark.parametrize(("slow_wall_s", "cuts_each"), [(0, 1), (1e9, 3)], ids=["slow", "quick"])
async def test_the_desks_share_a_few_slow_cuts(
    monkeypatch: pytest.MonkeyPatch, slow_wall_s: float, cuts_each: int
) -> None:
    monkeypatch.setattr(cuts, "SLOW_WALL_S", slow_wall_s)
    monkeypatch.setattr("tests.desk.world.cuts_for", cutting := Mock(wraps=cuts_for))
    world = World()
    world.stop(*"abc")
    desks = [world.desk(site, world.new_books()) for site in "def"]
    for west in range(40):
        asked = OrderRequest(recipe="mosaic", area=(west, 0, west + 0.1, 0.1))
        for desk in desks:
            terms = requests.terms_of(desk, asked)
            assert await requests.cuts_of(desk, asked, terms, world.holders[0]) == cuts_for(asked)
    assert cutting.call_count == 40 * cuts_each
    kept = [entry.key for entry in world.state.changed("", 0)]
    assert len(kept) <= cuts.SLOTS and all(map(is_declared, kept))
