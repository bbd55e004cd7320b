"""The pool asks about one new cell only, so it can book a part's cells and then find that they come too late."""

from pathlib import Path

from overfly.orders.areas import Tile
from tests.known_issues.marks import known_issue, promised
from tests.simulation.pooling import HERE, Crowd
from tests.swarm.pooling import order


@known_issue("one cell stands for all in the dry run")
def test_no_cell_is_booked_for_a_part_that_does_not_share(tmp_path: Path) -> None:
    tiles = (Tile(HERE.lat + 0.18 * row, HERE.lon + 0.19 * column) for row in range(3) for column in range(3))
    stage = Crowd(tmp_path, order("a", *tiles), policy="pool = { repeats = 2, reuse = 0, hold_s = 1500 }")
    stage.until("booked", job="a")
    with promised():
        assert stage.cells_of("a") or not stage.all("booked", job="cell-1")
