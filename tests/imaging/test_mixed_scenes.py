"""Beside scenes without near infrared, a product keeps what was measured, and shows no green in its place."""

import json
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import numpy as np
import pytest
import rasterio
from msgspec.structs import replace

from overfly.client.vrt import vrt_of
from overfly.imaging import registry
from overfly.imaging.grid import Grid
from overfly.imaging.imager import Imager
from overfly.imaging.product import describe
from overfly.imaging.raster import Shot
from overfly.imaging.windows import centres
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.orders.stac import _grid_properties, _image_asset
from tests.imaging.ordering import BAY, product_of, values_of
from tests.imaging.test_change import PLACE, SIDE, all_over, fleet_with
from tests.imaging.test_imagery import FOREST
from tests.imaging.test_stated_pixels import CLEAR, joined

LONS, LATS = centres(Grid(SIDE, SIDE, PLACE.c, PLACE.f, PLACE.a, PLACE.e), 10)
MEASURED = FOREST[3] // 25
STRIPS = (9.93, 1, 10, 1.03), (10, 1.03, 10.31, 1.06), (10.25, 1, 10.283, 1.03)
WEST, EAST = (10, 1, 10.08, 1.1), (10.08, 1, 10.22, 1.1)


def measured_in(folder: Path, where: np.ndarray) -> Fleet:
    """A forest has near infrared only `where`. An older scene of three bands shows the rest."""
    forest = all_over(FOREST)
    return fleet_with(folder, keys=CLEAR, on_2026_05_01=forest[:3], on_2026_06_01=forest * where)


@pytest.mark.parametrize("off_nadir_deg", [0, 25, 45])
def test_a_scene_around_the_ordered_ground_costs_it_nothing(tmp_path: Path, off_nadir_deg: float) -> None:
    maker = Imager(measured_in(tmp_path, (abs(LONS - 10.075) < 0.083) & (abs(LATS - 1.05) < 0.058)))
    outline = (((10, 1), (10.15, 1), (10.15, 1.1), (10, 1.1)),)
    made = maker.capture(Shot("a-000", 1.05, 10.075, 0, off_nadir_deg, 50, outline), 3000, product=False)
    masked = maker.compute("cloud_mask", [made], 1800, product=False)
    values = values_of(maker.compute("orthorectify", [masked], 900, product=True))
    assert values.count() == values.size and (values[3] == MEASURED).all()


@pytest.mark.parametrize("pixel_m", [None, 100, 150, 200])
def test_a_join_has_just_the_near_infrared_of_its_parts(tmp_path: Path, pixel_m: float | None) -> None:
    fleet = measured_in(tmp_path, LONS < 10.2)
    parts = [product_of(fleet, "mosaic", [box], pixel_m) for box in STRIPS]
    picture = joined(fleet, *parts)
    for values in map(values_of, (picture, joined(fleet, picture, parts[0]))):
        assert set(values[3].compressed()) == {MEASURED} and values[3].count() < values[0].count()


@pytest.mark.parametrize(("op", "pixel_m"), [("mosaic", 200), ("orthorectify", None), ("cloud_mask", None)])
@pytest.mark.parametrize("own_m", [None, 150, 200])
def test_a_step_that_resamples_products_blends_no_green_in(
    tmp_path: Path, op: str, pixel_m: float | None, own_m: float | None
) -> None:
    fleet = measured_in(tmp_path, LONS < 10.2)
    parts = [product_of(fleet, "mosaic", [box], own_m) for box in STRIPS]
    product = Imager(fleet).compute(op, parts, 3000, product=True, pixel_m=pixel_m)
    assert set(values_of(product)[3].compressed()) == {MEASURED}


@pytest.mark.parametrize("step", [1, -1])
def test_parts_with_and_without_near_infrared_make_one_picture(tmp_path: Path, step: int) -> None:
    fleet, paths = measured_in(tmp_path, LONS < 10.1), [tmp_path / "west.tif", tmp_path / "east.tif"]
    for path, box in zip(paths, (WEST, EAST), strict=True):
        path.write_bytes(product := product_of(fleet, "mosaic", [box], 100))
        about = describe(product)
        item = {"assets": {"product": _image_asset(about)}, "properties": _grid_properties(about)}
        path.with_suffix(".json").write_text(json.dumps(item))
    (tmp_path / "all.vrt").write_bytes(vrt_of(paths[::step]) or b"")
    with rasterio.open(tmp_path / "all.vrt") as file:
        assert (file.descriptions[3], file.dtypes[3], file.scales[3]) == ("near infrared", "uint8", 1 / 400)
        values = file.read(masked=True)[:, 5:-5]
    assert (values[3, :, 1:5].filled(0) == MEASURED).all()
    assert values[0, :, -5:].count() > 0 == values[3, :, -5:].count()


STATEFUL = """
import itertools, os
import numpy as np
from overfly.imaging.raster import Detections

DRAW, COUNT = np.random.default_rng(0), itertools.count()

def own(inputs, context):
    pixels, point = inputs[0].pixels, {"type": "Point", "coordinates": [10.1, 1.05]}
    return Detections([{"type": "Feature", "geometry": point, "properties": {"said": SAID}}])
"""


@pytest.mark.parametrize(
    ("said", "refusal"),
    [
        ("DRAW.random()", ""),
        ("next(COUNT)", ""),
        ("next(COUNT) + int(pixels[..., 3].max())", "needs near infrared"),
        ("os.urandom(8).hex()", "gives another result each time"),
    ],
)
def test_a_plug_ins_state_is_not_taken_for_a_need_of_near_infrared(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, said: str, refusal: str
) -> None:
    (tmp_path / "stateful.py").write_text(STATEFUL.replace("SAID", said))
    monkeypatch.syspath_prepend(tmp_path)
    installed = EntryPoints([EntryPoint("own", "stateful:own", registry.GROUP)])
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: installed)
    fleet = fleet_with(tmp_path, keys=CLEAR, on_2026_06_01=all_over(FOREST)[:3])
    fleet = replace(fleet, ops=fleet.ops | {"own": replace(fleet.ops["mosaic"], yields="detections")})
    if refusal:
        with pytest.raises(OverflyError, match=refusal):
            product_of(fleet, "own", [BAY])
    else:
        assert len(json.loads(product_of(fleet, "own", [BAY]))["features"]) == 1
