"""A product that was made of other jobs' products says when it was captured, whatever has been removed since."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.records import captures
from overfly.imaging.product import describe
from overfly.orders.baselines import tiles_in
from tests.simulation.reading import Reading, reader
from tests.simulation.test_archive import ADA, at_desk
from tests.simulation.test_removals import HOUR, keep, remove


def test_no_removal_alters_the_captures_of_a_product_of_products(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Reading(tmp_path, reader("west", key="inner"), reader("inner", "east"))
    while len(stage.all("delivered")) < 4:
        stage.until("delivered")
    stage.run(60)
    site = stage.leader()
    tiles = tiles_in(at_desk(stage, site, "captures", "joined"))
    taken_s = sorted(shot.time_s for shot in describe(stage.product("joined")).shots)
    assert sorted(it.time_s for it in tiles) == taken_s and [it.layer for it in tiles] == [0, 1]
    planned = at_desk(stage, site, "captures", "joined")
    planned = replace(planned, record=replace(planned.record, delivery=None))
    assert sorted(it.time_s for it in tiles_in(planned)) == pytest.approx(taken_s, abs=0.001)
    assert at_desk(stage, site, "captures", "joined", ADA).code == 403
    assert "west" not in str(at_desk(stage, site, "captures", "joined").job)

    for key in ("west", "joined"):
        remove(stage, "deleted", key)
        assert tiles_in(at_desk(stage, site, "captures", "joined")) == tiles
    keep(stage, HOUR, HOUR)
    stage.run(3 * 3600)
    assert {at_desk(stage, site, "history", key).code for key in ("west", "east", "inner", "joined")} == {410}
    assert tiles_in(at_desk(stage, site, "captures", "joined")) == tiles

    monkeypatch.setattr(captures, "MAX_INPUTS", 2)
    assert "over 2 others" in at_desk(stage, site, "captures", "joined").reason
