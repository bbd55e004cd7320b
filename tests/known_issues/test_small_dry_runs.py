"""A small fleet's overflights come in bunches, and an order may catch one that its dry run has missed."""

from pathlib import Path

import pytest
import shapely

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.orders.parts import cut_into_parts
from overfly.orders.recipes import Terms
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.rehearsing import Orderer
from tests.simulation.stage import Stage, chain
from tests.simulation.test_rehearsals import arrivals_s


@known_issue_with_control("the last arrival is off by more than a quarter")
def test_a_dry_run_foretells_four_parts_on_fifteen_satellites(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.until("booked")
    stage.run(4800 if is_triggered else 600)
    terms = Terms(min_sun_elevation_deg=None, tile_mb=400, deadline_s=6 * 3600)
    analyst = Orderer(stage, FIRST_OPERATOR, cut_into_parts([shapely.box(10, 45, 11.4, 46)]), terms)
    quoted_s, order = arrivals_s(analyst.rehearse().order), analyst.place()
    assert order.status == "delivered" and len(quoted_s) == 4
    with promised():
        assert quoted_s[-1] == pytest.approx(arrivals_s(order)[-1], rel=0.25)
