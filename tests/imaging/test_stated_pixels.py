"""A product has the values that were made and the bands that were measured, and so has a picture that joins several."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio
from msgspec.structs import replace

from overfly.imaging.imager import Imager, check_ops
from overfly.imaging.operations import mosaic
from overfly.imaging.product import describe
from overfly.imaging.products_read import read_product
from overfly.imaging.quicklook import quicklook
from overfly.imaging.raster import Band, Detections, Layers, Raster, Shot
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from tests.fleets import SMALL
from tests.imaging.ordering import ANCHORAGE, BAY, as_tried, product_of, sides_m, values_of
from tests.imaging.test_change import all_over, coloured, fleet_with, patches
from tests.imaging.test_imagery import CLOUD, FELLED, FOREST

EAST = 10.15, 1.02, 10.29, 1.09
CLEAR = 'cloud = "none"'
FIELDS = coloured(patches(0, 10, 0.5), FELLED)


@pytest.fixture
def fields(tmp_path: Path) -> Fleet:
    return fleet_with(tmp_path, keys=CLEAR, on_2026_05_01=all_over(FOREST), on_2026_06_01=FIELDS)


def joined(fleet: Fleet, *products: bytes) -> bytes:
    pixels = sum(values_of(it)[0].count() for it in products)
    size_mb = 4e-6 * pixels * fleet.settings.byte_scale * fleet.ops["mosaic"].output_ratio
    return Imager(fleet).compute("mosaic", products, size_mb, product=True)


def classifier(forest: int, felled: int, *, uses_every_colour: bool = False):
    def classify(inputs, context) -> Raster:
        scene = mosaic(inputs, context)
        pixels = scene.pixels.copy()
        pixels[..., 3] = np.where(pixels[..., 3] > 100, forest, felled)
        if uses_every_colour:
            pixels[..., 0] = np.arange(scene.words.size).reshape(scene.words.shape) % 256
        return Raster(pixels * scene.has_data[..., None], scene.grid, scene.area, "class")

    return classify


@pytest.mark.parametrize("uses_every_colour", [False, True])
def test_a_zero_is_a_value_in_a_product_and_in_the_steps_that_read_it(
    fields: Fleet, monkeypatch: pytest.MonkeyPatch, uses_every_colour: bool
) -> None:
    fleet = as_tried(monkeypatch, fields, classifier(0, 1, uses_every_colour=uses_every_colour))
    product = product_of(fleet, "own", [BAY, ANCHORAGE], 100)
    shown = ~values_of(product_of(fleet, "mosaic", [BAY, ANCHORAGE], 100)).mask[0]
    for it in (product, joined(fleet, product)):
        values = values_of(it)
        assert (values.mask == values.mask[0]).all() and values[3].count() == pytest.approx(
            shown.sum(), rel=0.02
        )
        assert set(values[3].compressed()) == {0, 1} and values[3].mean() == pytest.approx(0.5, abs=0.15)
        assert isinstance(read_product(it), Raster) and quicklook(it)


def test_a_mosaic_blends_no_classes(fields: Fleet, monkeypatch: pytest.MonkeyPatch) -> None:
    fleet = as_tried(monkeypatch, fields, classifier(10, 30))
    maker = Imager(fleet)
    tile = maker.capture(Shot("a-000", 1.1, 10.1, 0, 20, 30), 3000, product=False)
    classes = maker.compute("own", [tile], 3000, product=False)
    assert set(values_of(maker.compute("mosaic", [classes], 2700, product=True))[3].compressed()) == {10, 30}


@pytest.mark.parametrize("recipe", ["mosaic", "change", "own"])
@pytest.mark.parametrize("pixel_m", [60, 400])
def test_a_join_copies_the_pixels_and_the_bands_of_its_parts(
    fields: Fleet, monkeypatch: pytest.MonkeyPatch, recipe: str, pixel_m: float
) -> None:
    fleet = as_tried(monkeypatch, fields, classifier(10, 30))
    parts = [product_of(fleet, recipe, [box], pixel_m) for box in (BAY, EAST, ANCHORAGE)]
    picture = joined(fleet, *parts)
    assert sides_m(picture) == pytest.approx(sides_m(parts[0]), rel=1e-3)
    assert describe(picture).bands == describe(parts[0]).bands
    with rasterio.MemoryFile(picture) as memory, memory.open() as file:
        values, place = file.read(), file.transform
    for part, skipped in zip(parts, (2, 1, 1), strict=True):  # The second part lies on the first one's edge.
        own, grid = values_of(part).filled(0), read_product(part).grid
        rows, columns = (it[1:-1, 1:-skipped] for it in np.indices(own.shape[1:]))
        lons, lats = (
            grid.lon + (columns + 0.5) * grid.lon_per_column,
            grid.lat + (rows + 0.5) * grid.lat_per_row,
        )
        across, down = (np.floor(it).astype(int) for it in ~place * (lons, lats))
        assert (values[:, down, across] == own[:, rows, columns]).all()


def test_the_fine_pixels_of_a_speck_do_not_become_those_of_a_whole_join(fields: Fleet) -> None:
    parts = [product_of(fields, "mosaic", [box]) for box in (BAY, ANCHORAGE)]
    assert sides_m(joined(fields, *parts)) == pytest.approx(sides_m(parts[0]), rel=1e-3)


@pytest.fixture
def colours(tmp_path: Path) -> Fleet:
    return fleet_with(tmp_path, keys=CLEAR, on_2026_06_01=FIELDS[:3])


def test_a_scene_without_near_infrared_gives_none(colours: Fleet) -> None:
    part, maker = product_of(colours, "mosaic", [BAY]), Imager(colours)
    shot = Shot("a-000", 1.1, 10.1, 0, 0, 0)
    streamed = b"".join(maker.stream(shot, 3000, product=True).chunks)
    for product in (part, joined(colours, part), maker.capture(shot, 3000, product=True), streamed):
        assert describe(product).bands == ("red", "green", "blue", "no near infrared")
        assert [band.count() > 0 for band in values_of(product)] == [True, True, True, False]


def test_a_product_has_the_near_infrared_of_those_tiles_that_have_it(tmp_path: Path) -> None:
    west = FIELDS * (np.arange(400) < 260)
    fleet = fleet_with(tmp_path, keys=CLEAR, on_2026_05_01=FIELDS[:3], on_2026_06_01=west)
    product = product_of(fleet, "mosaic", [BAY, ANCHORAGE])
    values = values_of(product)
    assert describe(product).bands[3] == "near infrared" and values[3].min() == FELLED[3] / 25
    assert (
        values[3, :, :5].count()
        == values[0, :, :5].count()
        > 0
        == values[3, :, -1].count()
        < values[0, :, -1].count()
    )


def test_the_green_of_an_earlier_release_is_not_passed_on(tmp_path: Path, fields: Fleet) -> None:
    earlier = product_of(fields, "mosaic", [BAY]).replace(b">measured</Item>", b">green</Item>   ")
    assert describe(joined(fields, earlier)).bands[3] == "no near infrared"


def index(inputs, context) -> Layers:
    scene = mosaic(inputs, context)
    return Layers(
        scene.pixels[..., 3:] / np.maximum(scene.pixels[..., :1], 1), scene.grid, (Band("index"),), 0
    )


def bright_spots(inputs, context) -> Detections:
    point = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [10.1, 1.05]}}
    return Detections([point] * int((inputs[0].pixels[..., 3] > 200).any()))


def woods(least: float, most: float):
    def find(inputs, context) -> Detections:
        red, infrared = (inputs[0].pixels[..., it].astype(float) for it in (0, 3))
        ndvi = (infrared - red) / np.maximum(infrared + red, 1)
        blocks = np.lib.stride_tricks.sliding_window_view((least < ndvi) & (ndvi < most), (3, 3))
        point = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [10.1, 1.05]}}
        return Detections([point] * int(blocks.all(axis=(2, 3)).any()))

    return find


@pytest.mark.parametrize("plug_in", [index, bright_spots, classifier(1, 2), woods(0.5, 1), woods(0.7, 0.85)])
def test_a_plug_in_that_reads_a_missing_near_infrared_is_refused(
    colours: Fleet, monkeypatch: pytest.MonkeyPatch, plug_in
) -> None:
    fleet = as_tried(monkeypatch, colours, plug_in)
    with pytest.raises(OverflyError, match="own needs near infrared, and the scene has none"):
        product_of(fleet, "own", [BAY])
    with pytest.raises(OverflyError, match="own needs near infrared"):
        Imager(fleet).compute("own", [product_of(fleet, "mosaic", [BAY])], 3000, product=True)


def test_a_plug_in_that_reads_only_colours_needs_none(
    colours: Fleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    def darker(inputs, context) -> Raster:
        scene = mosaic(inputs, context)
        return replace(scene, pixels=scene.pixels // 2)

    values = values_of(product_of(as_tried(monkeypatch, colours, darker), "own", [BAY]))
    assert values[0].max() == FELLED[0] / 50 and not values[3].count()


def with_cloud_mask(
    folder: Path,
    keys: str,
    marks: tuple[float, float],
    dtype: str,
    colours: int = 4,
    nodata: float | None = None,
    fill: float | None = None,
) -> Fleet:
    """The scene has cloud over its eastern half, and its last band has one of `marks` for each half."""
    one = {"uint8": 400, "uint16": 10_000}.get(dtype, 1)
    halves = (
        [*(one / 10_000 * it for it in kind[:colours]), mark]
        for kind, mark in zip((FOREST, CLOUD), marks, strict=True)
    )
    values = np.array(list(halves)).T[:, None, :].repeat(200, axis=1).repeat(100, axis=2)
    if fill is not None:
        values[:-1, :20, :20], values[-1, :20, :20] = 0, fill
    place = rasterio.Affine(0.002, 0, 9.8, 0, -0.002, 45.2)
    with rasterio.open(
        folder / "s.tif", "w", "GTiff", 200, 200, colours + 1, "EPSG:4326", place, dtype, nodata
    ) as file:
        file.write(values.astype(dtype))
    bands = json.dumps([*["red", "green", "blue", "nir"][:colours], "mask"])
    table = f"bands = {bands}\nscale = {1 / one}\noffset = 0\ncloud = {{ band = {colours + 1}{keys} }}\n"
    (folder / "fleet.toml").write_text(
        f'{SMALL.read_text()}[overfly]\nimagery = "s.tif"\n[[overfly.scene]]\n{table}'
    )
    check_ops(fleet := load_fleet(folder / "fleet.toml"))
    return fleet


@pytest.mark.parametrize(
    ("keys", "marks", "dtype", "more"),
    [
        ("", (0, 1), "uint8", {"colours": 3}),
        ("", (np.nan, 1), "float32", {"nodata": np.nan}),
        (", values = [22280]", (21824, 22280), "uint16", {}),
        (", values = [8, 9]", (4, 9), "float32", {}),
    ],
)
def test_a_mask_of_cloud_is_read_rightly(tmp_path: Path, keys: str, marks, dtype: str, more: dict) -> None:
    fleet = with_cloud_mask(tmp_path, keys, marks, dtype, **more)
    red = values_of(product_of(fleet, "mosaic", [(9.92, 44.95, 10.08, 45.05)]))[0]
    assert red[:, :10].count() == red[:, :10].size and not red[:, -10:].count()


@pytest.mark.parametrize(
    ("keys", "marks", "dtype", "trouble"),
    [
        (", values = [8, 9]", (0.0004, 0.0009), "float32", "are no classes"),
        ("", (21824, 22280), "uint16", "does not say which of them are cloud"),
        ("", (4, 4), "uint16", "does not say which of them are cloud"),
        (", values = [3]", (21824, 22280), "uint16", "whole values, and not bits"),
    ],
)
def test_a_mask_of_cloud_that_refutes_its_keys_is_refused(
    tmp_path: Path, keys: str, marks, dtype: str, trouble: str
) -> None:
    with pytest.raises(InputError, match=rf"(?s){trouble}.*\ncloud = {{ band = 5, values = "):
        with_cloud_mask(tmp_path, keys, marks, dtype)


def test_the_mark_of_fill_does_not_let_bits_pass_for_values(tmp_path: Path) -> None:
    with_cloud_mask(tmp_path, ", values = [1, 22280]", (21824, 22280), "uint16", nodata=0, fill=1)
    with pytest.raises(InputError, match="whole values, and not bits"):
        with_cloud_mask(tmp_path, ", values = [1, 2, 3, 4]", (21824, 22280), "uint16", nodata=0, fill=1)
