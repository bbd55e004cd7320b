"""A `product` step's outline may reach a little past its tile, but must have some of that ground."""

from pathlib import Path

import pytest

from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.warp import window_around
from overfly.model.jobs.job import Answer
from tests.simulation.reading import Reading, reader


@pytest.mark.parametrize(
    ("lon", "south"), [(-140, -19.905), (-140, -19.895), (-140, -20.099), (-139.897, -20), (-140.103, -20)]
)
def test_an_outline_beside_its_tile_is_refused(tmp_path: Path, lon: float, south: float) -> None:
    answer = _submitted(tmp_path, lon, south)
    assert answer.code == 409 and "`outline` reaches beyond the tile" in answer.reason


@pytest.mark.parametrize(("lon", "south"), [(-140, -19.909), (-140.098, -20)])
def test_an_outline_across_the_edge_of_its_tile_is_admitted(tmp_path: Path, lon: float, south: float) -> None:
    assert _submitted(tmp_path, lon, south).code == 201


def test_ground_just_past_the_last_pixel_gets_that_pixel() -> None:
    grid = Grid(10, 10, 179.95, 1, 0.01, -0.01)
    assert window_around(grid, Bounds(-179.949, 0.951, -179.948, 0.952)) == (4, 5, 9, 10)


def _submitted(folder: Path, lon: float, south: float) -> Answer:
    stage = Reading(folder, reader("west", "east"))
    stage.run(400)
    job = reader("west", op="mosaic") | {"key": "other"}
    job["steps"][0]["outline"] = [[[lon - 0.002, south], [lon + 0.002, south], [lon, south + 0.004]]]
    return stage.ask(stage.leader(), "submit", "other", job)
