"""What a detector finds on two tiles counts once, and nothing else is lost."""

import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.imaging import imager
from overfly.imaging.encoding import decode
from overfly.imaging.raster import Detections, Detector, Shot
from overfly.imaging.sightings import joined
from overfly.model.fleets.fleet import OpCost
from tests.imaging.scenes import fleet_with
from tests.ships import SHIPS, write_sea

PIXEL_DEG = 0.0001


def found(tile_lon: float, *lons: float, name: str | None = "ships") -> Detections:
    features = [{"geometry": {"type": "Point", "coordinates": [lon, 0]}, "tile": tile_lon} for lon in lons]
    return Detections(features, (Shot("a", 0, tile_lon, 0, 0, 0),), name and Detector(name, PIXEL_DEG))


@pytest.mark.parametrize(
    ("other", "count"),
    [
        (found(0.18, 0.09015), 1),
        (found(0.18, 0.0903), 2),
        (found(0.18, 0.09, 0.09001), 2),
        (found(0.18), 1),
        (found(0.18, 0.09, name="oil"), 2),
        (found(0.18, 0.09, name=None), 2),
        (found(0, 0.09), 2),
    ],
    ids=["the same", "apart", "a pair", "hidden", "another detector", "not on each tile", "the tile again"],
)
def test_only_one_thing_on_two_tiles_counts_once(other: Detections, count: int) -> None:
    one = found(0, 0.09)
    assert len(joined([one, other]).features) == len(joined([other, one]).features) == count


def test_a_heap_on_four_tiles_counts_once() -> None:
    assert len(joined([found(lon, *[0.09] * 500) for lon in range(4)]).features) == 500


@pytest.mark.parametrize("each_tile", [True, False])
def test_the_example_finds_each_ship_along_a_seam_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, each_tile: bool
) -> None:
    monkeypatch.syspath_prepend(SHIPS)
    monkeypatch.setattr(imager, "find_operation", lambda _: __import__("overfly_ships").ships)
    draw = random.Random(0)
    ships = {(0.09 + draw.uniform(-0.005, 0.005), 0.004 * row): 200 for row in range(-15, 15)}
    fleet = replace(
        fleet_with(byte_scale=1),
        ops={"ships": OpCost(40, 0.01, yields="detections", each_tile=each_tile)},
        scenes=(str(write_sea(tmp_path / "sea.tif", (-0.1, -0.1, 0.3, 0.1), ships)),),
    )
    made = imager.Imager(fleet, stand_ins=())
    raw = [
        made.capture(Shot("a", 0, lon, 0, *view), 2, product=False)
        for lon, *view in ((0, 5, 0), (0.18, 35, 50))
    ]
    tiles = [made.compute("orthorectify", [tile], 1, product=False) for tile in raw]
    outputs = [made.compute("ships", [tile], 0.01, product=False) for tile in tiles]
    twice = sum(len(decode(output).features) for output in outputs)
    once = len(decode(made.compute("mosaic", outputs, 0.02, product=False)).features)
    assert twice > 40 and once == (len(ships) if each_tile else twice)
