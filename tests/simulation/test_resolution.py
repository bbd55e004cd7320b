"""A job has the resolution that it states or is refused, also if it reads products or shares tiles."""

from pathlib import Path

import pytest
import shapely

from overfly.imaging.product import describe
from overfly.orders.areas import Tile
from overfly.workloads.workload import Submission
from tests.simulation.pooling import HERE, Crowd
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.simulation.test_empty_pixels import between_specks
from tests.swarm.pooling import order
from tests.swarm.trial import Trial


def plot(side_deg: float) -> Tile:
    ring = shapely.box(HERE.lon, HERE.lat, HERE.lon + side_deg, HERE.lat + side_deg).exterior.coords[:-1]
    return Tile(HERE.lat, HERE.lon, (tuple(ring),))


def test_a_small_area_has_the_stated_pixels_from_its_own_captures_and_from_cells(tmp_path: Path) -> None:
    stated = {"tile_mb": 600, "pixel_m": 3266}
    stage = Crowd(tmp_path, order("shared", plot(0.05), **stated), order("own", Tile(-23, -140), **stated))
    assert stage.keeps_every_promise().figures["failed"] == 0
    assert stage.cells_of("shared") and not stage.cells_of("own")
    assert [describe(stage.product(key)).pixel_m for key in ("shared", "own")] == pytest.approx(
        [3250] * 2, abs=3
    )


def test_a_resolution_that_the_captures_cannot_give_is_refused(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    answer = stage.ask(stage.leader(), "submit", "a", order("a", HERE, pixel_m=1))
    assert answer.code == 409 and "`pixel_m` is 1" in (answer.reason or "")


def test_an_order_in_a_crowd_has_as_many_pixels_as_one_alone(tmp_path: Path) -> None:
    stage = Crowd(
        tmp_path, order("tile", HERE), order("change", HERE, recipe="change"), order("plot", plot(0.02))
    )
    assert stage.keeps_every_promise().figures["failed"] == 0
    assert stage.cells_of("tile") and stage.cells_of("change")
    shown = [describe(stage.product(key)) for key in ("tile", "change", "plot")]
    assert min(it.width * it.height for it in shown) >= 4096


@pytest.mark.parametrize("is_delivered", [False, True])
def test_a_mosaic_of_products_that_would_lose_its_resolution_is_refused(
    tmp_path: Path, is_delivered: bool
) -> None:
    captures = between_specks(("m", "mosaic", "p", "q"), side=0.001)["steps"][:2]
    jobs = [
        {
            "key": it["id"],
            "steps": [it, {"id": "out", "op": "downlink", "inputs": [it["id"]]}],
            "deadline_s": 40_000,
        }
        for it in captures
    ]
    stage = Reading.__new__(Reading)
    Trial.__init__(stage, tmp_path, "ground", [Submission(SUBMITTED_S, job) for job in jobs])
    for key in "pq":
        if not stage.all(event := "delivered" if is_delivered else "booked", job=key):
            stage.until(event, job=key)
    stage.run(60)
    answer = stage.ask(stage.leader(), "submit", "joined", reader("p", "q", deadline_s=50_000))
    assert answer.code == 409 and "'all' would lose its resolution" in (answer.reason or "")
