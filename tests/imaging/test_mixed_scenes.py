"""Beside scenes without near infrared, a product keeps what was measured, and shows no green in its place."""

import json
from collections.abc import Sequence
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import numpy as np
import pytest
import rasterio
from msgspec.structs import replace

from overfly.client.vrt import vrt_of
from overfly.imaging import registry
from overfly.imaging.change_bands import LEAST_MARKED, UNCHANGED
from overfly.imaging.grid import Grid
from overfly.imaging.imager import Imager
from overfly.imaging.operations import Context, Operation, mosaic
from overfly.imaging.product import describe
from overfly.imaging.raster import Raster, Shot
from overfly.imaging.windows import centres
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.orders.stac import _grid_properties, _image_asset
from tests.imaging.ordering import BAY, as_tried, product_of, values_of
from tests.imaging.test_change import PLACE, SIDE, all_over, coloured, fleet_with, patches
from tests.imaging.test_imagery import FELLED, FOREST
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


@pytest.mark.parametrize("off_nadir_deg", [0, 25, 45])
@pytest.mark.parametrize("margin_deg", [0.005, 0.02])
@pytest.mark.parametrize("base", ["on_2025_05_01", "on_2026_07_01"])
def test_a_scene_around_the_ordered_ground_does_not_fail_its_change(
    tmp_path: Path, off_nadir_deg: float, margin_deg: float, base: str
) -> None:
    farm = (abs(LONS - 10.075) < 0.075 + margin_deg) & (abs(LATS - 1.05) < 0.05 + margin_deg)
    forest, felled = all_over(FOREST), coloured((LONS > 10.075) & farm, FELLED)
    around = {base: forest[:3] * ~farm}
    scenes = around | {"on_2026_06_01": forest * farm, "on_2026_12_01": felled * farm}
    outline = (((10, 1), (10.15, 1), (10.15, 1.1), (10, 1.1)),)
    shot = Shot("a-000", 1.05, 10.075, 0, off_nadir_deg, 50, outline)
    assert_east_was_felled(change_of(fleet_with(tmp_path, keys=CLEAR, **scenes), shot))


def test_a_change_needs_near_infrared_just_within_its_outline(tmp_path: Path) -> None:
    farm, forest = (LONS - 10) / 0.15 + (LATS - 1) / 0.1 < 1.05, all_over(FOREST)
    scenes = {
        "on_2026_06_01": forest * farm,
        "on_2026_12_01": coloured((LONS > 10.075) & farm, FELLED) * farm,
    }
    fleet = fleet_with(tmp_path, keys=CLEAR, on_2025_05_01=forest[:3], **scenes)
    shot = Shot("a-000", 1.05, 10.075, 0, 25, 50, (((10, 1), (10.15, 1), (10, 1.1)),))
    assert_east_was_felled(change_of(fleet, shot))
    with pytest.raises(OverflyError, match=r"2025-05-01\.tif has no near infrared"):
        change_of(fleet, replace(shot, outline=(((10, 1), (10.15, 1), (10.03, 1.1)),)))


def change_of(fleet: Fleet, shot: Shot) -> np.ma.MaskedArray:
    maker = Imager(fleet)
    made = maker.capture(shot, 3000, product=False)
    for op, size_mb in (("cloud_mask", 1800), ("orthorectify", 900), ("change", 450)):
        made = maker.compute(op, [made], size_mb, product=op == "change")
    return values_of(made)


def assert_east_was_felled(values: np.ma.MaskedArray) -> None:
    middle, is_ordered = values.shape[2] // 2, values[4].filled(0) != 0
    west, east = (values[3, :, part].compressed() for part in (np.s_[: middle - 3], np.s_[middle + 3 :]))
    assert set(west) == {UNCHANGED} and np.ptp(east) <= 1 and east.max() <= UNCHANGED - LEAST_MARKED
    assert values[3].count() > 0.95 * is_ordered.sum()


def test_a_tile_keeps_the_near_infrared_that_was_measured(tmp_path: Path) -> None:
    values = values_of(product_of(measured_in(tmp_path, LONS < 10.1), "mosaic", [BAY]))
    west = values[:, :, :10]
    assert west[0].count() == west[0].size
    assert (west[3].filled(0) == MEASURED).all()
    assert set(values[3].compressed()) == {MEASURED} and not values[3, :, -10:].count()


def test_a_hidden_scene_costs_a_large_capture_nothing(tmp_path: Path) -> None:
    forest = all_over(FOREST)
    fleet = fleet_with(tmp_path, keys=CLEAR, on_2026_05_01=forest[:3], on_2026_06_01=forest)
    values = values_of(
        b"".join(Imager(fleet).stream(Shot("a-000", 1.1, 10.1, 0, 0, 0), 3000, product=True).chunks)
    )
    assert values[0].count() == values[0].size
    assert (values[3].filled(0) == MEASURED).all()


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("ops", [(), ("cloud_mask",), ("cloud_mask", "orthorectify", "mosaic")])
@pytest.mark.parametrize("seed", range(3))
def test_each_pixel_says_whether_it_has_near_infrared(
    tmp_path: Path, seed: int, ops: tuple[str, ...], is_streamed: bool
) -> None:
    maker = Imager(measured_in(tmp_path, ~patches(seed, 40, 0.3)))
    shot = Shot("a-000", 1.1, 10.1, 0, 20 * seed, 50)
    if is_streamed:
        made = b"".join(maker.stream(shot, 3000, product=not ops).chunks)
    else:
        made = maker.capture(shot, 3000, product=not ops)
    for op in ops:
        made = maker.compute(op, [made], 2000, product=op == ops[-1])
    assert describe(made).bands[3] == "near infrared"
    for values in map(values_of, (made, maker.compute("orthorectify", [made], 1500, product=True))):
        assert set(values[3].compressed()) == {MEASURED}
        assert values[0].size / 4 < values[3].count() < values[0].count()


def test_two_steps_on_products_blend_no_green_in(tmp_path: Path) -> None:
    fleet = measured_in(tmp_path, LONS < 10.2)
    maker, found = Imager(fleet), set[int]()
    for pixel_m in (None, 150, 200):
        made = [product_of(fleet, "mosaic", [box], pixel_m) for box in STRIPS]
        for size_mb, is_last in ((1500, False), (30_000, True)):
            made = [maker.compute("orthorectify", made, size_mb, product=is_last)]
        found |= set(values_of(made[0])[3].compressed().tolist())
    assert found == {MEASURED}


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


def passed_on(inputs: Sequence[Raster], context: Context) -> Raster:
    return inputs[0]


def blurred(inputs: Sequence[Raster], context: Context) -> Raster:
    pixels = inputs[0].pixels
    east = np.concatenate([pixels[:, 3:], pixels[:, -3:]], axis=1)
    return replace(
        inputs[0], pixels=np.where(east != 0, (pixels // 2 + (east + 1) // 2), pixels) * (pixels != 0)
    )


def west_end(inputs: Sequence[Raster], context: Context) -> Raster:
    pixels = inputs[0].pixels.copy()
    pixels[:, 10:] = 0
    return replace(inputs[0], pixels=pixels)


@pytest.mark.parametrize("pixel_m", [None, 300])
@pytest.mark.parametrize("edge", [10.1, 10.158])
@pytest.mark.parametrize("plug_in", [passed_on, mosaic, blurred, west_end])
def test_a_plug_in_keeps_the_near_infrared_that_was_measured_and_blends_no_green_in(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, plug_in: Operation, edge: float, pixel_m: float | None
) -> None:
    """The scenes meet within the first of two tiles, or just within the second."""
    fleet = as_tried(monkeypatch, measured_in(tmp_path, edge > LONS), plug_in)
    product = product_of(fleet, "own", [(10, 1, 10.3, 1.1)], pixel_m)
    values = values_of(product)
    assert describe(product).bands[3] == "near infrared"
    assert set(values[3].compressed()) == {MEASURED} and not values[3, :, -10:].count()
    assert values[3, :, :10].count() == values[0, :, :10].count() > 0
