"""The operations really compute: each is compared with the ground as it truly is."""

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.imaging import terrain
from overfly.imaging.change import change
from overfly.imaging.clouds import cloud_percent, is_cloud
from overfly.imaging.encoding import decode
from overfly.imaging.grid import Bounds, Grid, union
from overfly.imaging.operations import Context, cloud_mask, mosaic
from overfly.imaging.raster import Band, Raster, as_pixels, blank
from overfly.imaging.terrain import Terrain
from tests.imaging.scenes import FARMLAND, capture, step

Counts = tuple[int, int, int, int]


def error_from_truth(raster: Raster, time_s: float = 0) -> float:
    truth = as_pixels(Terrain().seen(raster.grid, time_s))
    return float(np.abs(raster.pixels.astype(int) - truth).mean())


@pytest.mark.parametrize("azimuth_deg", range(0, 180, 25))
def test_orthorectify_puts_a_slanted_view_where_it_belongs(azimuth_deg: float) -> None:
    raw = capture(*FARMLAND, view=(40, azimuth_deg), size_mb=30_000)
    tile = decode(step("orthorectify", raw))
    assert tile.grid.lon_per_row == tile.grid.lat_per_column == 0 > tile.grid.lat_per_row
    assert tile.has_data.all()
    assert error_from_truth(tile) < 2.5
    # Taking the capture for a north-up picture of the tile would be far worse.
    unrectified = decode(capture(*FARMLAND, view=(40, azimuth_deg))).pixels
    assert np.abs(unrectified.astype(int) - decode(capture(*FARMLAND, view=(0, 0))).pixels).mean() > 7


@pytest.mark.parametrize("west", [4.0, 179.8])
def test_neighbouring_tiles_join_without_gap_or_seam(west: float) -> None:
    lons = [(west + 0.18 * i + 180) % 360 - 180 for i in range(3)]
    tiles = [capture(lat, lon, view=(30, 40 * lon), size_mb=30_000) for lat in (0, 0.18) for lon in lons]
    joined = decode(step("mosaic", *tiles, size_mb=10_000))
    assert joined.area.east - joined.area.west == pytest.approx(0.546)
    assert joined.has_data.all()
    assert error_from_truth(joined) < 2.5


def test_cloud_mask_removes_clouds_and_keeps_the_ground() -> None:
    cloudy, clear, kept = [], [], []
    for hour in range(12):
        raw = decode(data := capture(*FARMLAND, time_s=3600 * hour))
        brightening = raw.pixels[:, :, 2] - as_pixels(Terrain().cloudless(raw.grid, 3600 * hour))[
            :, :, 2
        ].astype(int)
        cloudy.append(brightening > 0)
        clear.append(brightening == 0)
        kept.append(decode(step("cloud_mask", data)).has_data)
    assert np.mean(cloudy) > 0.05
    assert np.array(kept)[np.array(cloudy)].mean() < 0.02
    assert np.array(kept)[np.array(clear)].mean() > 0.9


@pytest.mark.parametrize(
    ("ground", "thin_cloud"),
    [((30, 52, 66, 200), (70, 86, 100, 205)), ((150, 104, 86, 170), (158, 122, 110, 176))],
    ids=["hazy forest", "desert"],
)
def test_cloud_is_judged_against_the_clear_ground_of_its_own_scene(
    ground: Counts, thin_cloud: Counts
) -> None:
    """No fixed threshold serves both: this forest's haze index is higher than that of the cloud over this desert."""
    pixels = np.full((100, 100, 4), ground) + np.random.default_rng(1).integers(-1, 2, (100, 100, 4))
    pixels[:20, :20] = thin_cloud
    scene = Raster(pixels.astype(np.uint8), Grid(100, 100, 0, 1, 0.01, -0.01), Bounds(0, 0, 1, 1))
    assert is_cloud(scene)[:20, :20].all() and cloud_percent(scene) == 4


def flat(west: float, count: int, *measure: object) -> Raster:
    """Return a square degree whose fourth band has one count. `measure` is its name, scale and offset."""
    pixels, area = np.full((64, 64, 4), (30, 60, 200, count), np.uint8), Bounds(west, 0, west + 1, 1)
    raster = Raster(pixels, Grid(64, 64, west, 1, 1 / 64, -1 / 64), area)
    return replace(raster, **dict(zip(("measure", "scale", "offset"), measure, strict=False)))


def test_a_mosaic_keeps_the_values_of_inputs_whose_scales_differ() -> None:
    joined = mosaic(
        [flat(0, 250, "heat", 0.002, 0), flat(1, 250, "heat", 0.0008, -0.1)], Context(0, Terrain())
    )
    values = joined.pixels[10, [0, -1], 3] * joined.scale + joined.offset
    assert joined.measure == "heat" and values == pytest.approx([0.5, 0.1], abs=0.002)


@pytest.mark.parametrize("order", [1, -1])
def test_a_mosaic_of_unlike_measures_does_not_pass_one_off_as_the_other(order: int) -> None:
    joined = mosaic([flat(0, 200, "NDVI", 1 / 127, -1), flat(1, 200)][::order], Context(0, Terrain()))
    assert joined.layers.bands[3] == Band("unlike measures") and joined.has_data.mean() > 0.98


def test_neither_change_nor_the_mask_takes_another_measure_for_near_infrared() -> None:
    index = replace(decode(step("orthorectify", capture(*FARMLAND))), measure="NDVI")
    assert not change([index], Context(0, Terrain())).has_data.any()
    assert not cloud_mask([flat(0, 200)], Context(0, Terrain())).has_data.any()
    assert cloud_mask([flat(0, 200, "NDVI")], Context(0, Terrain())).has_data.all()


def test_a_second_look_fills_the_holes_of_the_first() -> None:
    first, second = (step("cloud_mask", capture(*FARMLAND, time_s=t)) for t in (7200, 30_000))
    alone = [decode(step("mosaic", view)).has_data for view in (first, second)]
    assert not alone[0].all()
    assert not alone[1].all()
    assert (decode(step("mosaic", first, second)).has_data == alone[0] | alone[1]).all()


def test_change_finds_new_crops_and_is_not_fooled_by_the_view_or_the_weather() -> None:
    def changed_share(*views: tuple[float, tuple[float, float]]) -> float:
        tiles = [step("cloud_mask", capture(*FARMLAND, *view, size_mb=8000), size_mb=8000) for view in views]
        result = decode(step("change", *tiles, size_mb=8000))
        return float((np.abs(result.pixels[result.has_data][:, 3].astype(int) - 128) >= 16).mean())

    assert changed_share((0, (5, 0)), (3600, (35, 120))) < 0.01
    assert changed_share((0, (5, 0)), (90 * 86400, (5, 0))) > 0.04
    assert changed_share((0, (5, 0))) > 0.02  # against the archive


def test_tiles_on_opposite_sides_of_the_globe_both_show() -> None:
    joined = decode(step("mosaic", capture(50, 10), capture(-50, -170)))
    assert joined.has_data[0].any()
    assert joined.has_data[-1].any()


@pytest.mark.parametrize(
    ("spans", "expected"),
    [
        ([(0, 1), (10, 11)], (0, 11)),
        ([(170, 171), (-170, -169)], (170, 191)),
        ([(179, 185), (-179, -178)], (179, 185)),
        ([(-100, 100), (90, 270)], (-100, 260)),
    ],
)
def test_a_union_goes_the_short_way_round(spans: list[tuple[int, int]], expected: tuple[int, int]) -> None:
    area = union([Bounds(west, 0, east, 1) for west, east in spans])
    assert (area.west, area.east) == expected


@pytest.fixture
def even_ground(monkeypatch: pytest.MonkeyPatch) -> None:
    """Over even ground without cloud, `change` can tell everywhere."""
    monkeypatch.setattr(terrain, "_render", lambda grid, *_, **__: blank(grid) + 0x80101810)


@pytest.mark.usefixtures("even_ground")
@pytest.mark.parametrize("apart_deg", [0, 0.02])
@pytest.mark.parametrize("clouded", [0, 1], ids=["before", "after"])
def test_change_of_two_captures_has_a_hole_where_either_has_one(clouded: int, apart_deg: float) -> None:
    lat, lon = FARMLAND
    tiles = [
        decode(step("orthorectify", capture(lat, lon + apart_deg * hour, 3600 * hour))) for hour in (0, 1)
    ]
    tiles[clouded] = with_hole(tiles[clouded], np.s_[20:-20, 20:-20])
    result = change(tiles, Context(tiles[0].words.size, Terrain()))
    assert not result.has_data[25:-25, 30:-30].any()
    assert result.has_data[:15].all()


@pytest.mark.parametrize("measured", [0, 1])
def test_change_of_two_captures_does_not_look_back_where_one_is_no_picture(measured: int) -> None:
    tiles = [decode(step("orthorectify", capture(*FARMLAND, 3600 * hour))) for hour in (0, 1)]
    tiles[measured] = replace(tiles[measured], measure="NDVI")
    assert not change(tiles, Context(tiles[0].words.size, Terrain())).has_data.any()


@pytest.mark.usefixtures("even_ground")
def test_change_looks_back_where_a_tile_overlaps_a_neighbour_that_has_a_hole() -> None:
    lat, lon = FARMLAND
    tiles = [decode(step("orthorectify", capture(lat + 0.18 * row, lon, 15 * row))) for row in (0, 1)]
    clouded = [tiles[0], with_hole(tiles[1], np.s_[:])]
    context = Context(2 * tiles[0].words.size, Terrain())
    assert (change(clouded, context).has_data == mosaic(clouded, context).has_data).all()


def test_change_takes_no_cloud_for_a_loss_though_nothing_has_masked_it() -> None:
    tiles = [decode(step("orthorectify", capture(*FARMLAND, time_s))) for time_s in (7200, 30_000)]
    assert cloud_percent(tiles[1]) > 5
    result = change(tiles, Context(tiles[0].words.size, Terrain()))
    assert np.mean(abs(result.pixels[result.has_data][:, 3].astype(int) - 128) >= 16) < 0.01


def with_hole(raster: Raster, hole: object) -> Raster:
    pixels = raster.pixels.copy()
    pixels[hole] = 0
    return replace(raster, pixels=pixels)
