"""A product that is merged from cells is what their scenes give when one job merges them, cut to the order."""

from pathlib import Path

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from overfly.imaging.camera import window_of
from overfly.imaging.change_bands import LEAST_MARKED, UNCHANGED
from overfly.imaging.encoding import decode
from overfly.imaging.extent import extent_of
from overfly.imaging.footprints import ground_of
from overfly.imaging.imager import Imager
from overfly.imaging.pixel_sizes import least_for_wanted
from overfly.imaging.product import describe
from overfly.imaging.products_read import as_taken, read_product
from overfly.imaging.raster import BANDS, Result, Shot
from overfly.model.fleets.fleet_file import parse_fleet
from overfly.orders.areas import Tile
from overfly.orders.cells import cells_under, shape_of
from overfly.orders.recipes import Terms, job_over
from tests.swarm.fleets import text_of

TRIANGLE = (((11.28, 48.14), (11.4, 48.19), (11.24, 48.27)),)


def products(
    tiles: list[Tile],
    recipe: str,
    baseline_s: float | None = None,
    more: str = "",
    byte_scale: int | None = None,
    is_as_fine: bool = False,
) -> tuple[bytes, bytes]:
    """Return an order's product from cells, and that of one job that captures the same cells.

    With `is_as_fine`, that job asks for as many pixels as the order needs to have the least number on its own ground.
    """
    fleet = parse_fleet(text_of("ground") + more, Path())
    imager = Imager(
        replace(fleet, settings=replace(fleet.settings, byte_scale=byte_scale)) if byte_scale else fleet
    )
    taken, own = [], []
    for number, (cell, outline) in enumerate(cells_under(shape_of(job_over(tiles, recipe, Terms()))).items()):
        shot = Shot("s", cell.lat, cell.lon, 1000, 10 * number % 40, 70 * number, baseline_s=baseline_s)
        masked = imager.compute(
            "cloud_mask", [imager.capture(shot, 3000, product=False)], 1800, product=False
        )
        taken.append(as_taken(imager.compute("orthorectify", [masked], 900, product=True), outline))
        own.append(imager.compute("orthorectify", [masked], 900, product=False))

    cells = [read_product(it) for it in taken]
    ground = extent_of([window_of(cell.shots[0]) for cell in cells]).ground

    def size_mb(planned_mb: float, read: list[Result]) -> float:
        scale = byte_scale or fleet.settings.byte_scale
        return max(planned_mb, is_as_fine * least_for_wanted(read, ground) * BANDS * scale / 1e6)

    def merged(inputs: list[bytes], *, is_direct: bool = False) -> bytes:
        planned_mb = 810 * len(inputs)
        mosaic = imager.compute(
            "mosaic",
            inputs,
            size_mb(planned_mb, cells) if is_direct else planned_mb,
            product=recipe == "mosaic",
        )
        if recipe == "mosaic":
            return mosaic
        planned_mb = 400 * len(inputs)
        if is_direct:
            shared = decode(imager.compute("mosaic", taken, 810 * len(taken), product=False))
            planned_mb = size_mb(planned_mb, [shared])
        return imager.compute("change", [mosaic], planned_mb, product=True)

    return merged(taken), merged(own, is_direct=True)


@pytest.mark.parametrize("byte_scale", [None, 5000])
@pytest.mark.parametrize("recipe", ["mosaic", "change"])
@pytest.mark.parametrize(
    "tiles",
    [
        [Tile(23.01, 90.02)],
        [Tile(48.2, 11.3, TRIANGLE)],
        [Tile(48.2, 11.3), Tile(48.2, 11.57), Tile(48.38, 11.3)],
        [Tile(-16.6, 179.97), Tile(-16.6, -179.845)],
    ],
)
def test_it_has_the_pixels_of_a_direct_merge_and_none_outside_the_order(
    tiles: list[Tile], recipe: str, byte_scale: int | None
) -> None:
    # At 5000, both have over 4,096 pixels as they were planned.
    product, whole = products(tiles, recipe, byte_scale=byte_scale, is_as_fine=not byte_scale)
    ours, direct = read_product(product), read_product(whole)
    grid, (rows, columns) = ours.grid, np.indices(ours.has_data.shape)
    top = round((grid.lat - direct.grid.lat) / grid.lat_per_row)
    left = round((grid.lon - direct.grid.lon) % 360 / grid.lon_per_column)
    expected = direct.words[top : top + grid.height, left : left + grid.width]
    lons = (grid.lon + (columns + 0.5) * grid.lon_per_column + 180) % 360 - 180
    centres = shapely.points(lons, grid.lat + (rows + 0.5) * grid.lat_per_row)
    ordered = shapely.union_all([ground_of(tile) for tile in tiles])
    inside = shapely.contains(ordered, centres)
    assert (ours.words[inside] == expected[inside]).all()
    assert ours.has_data[inside].mean() > 0.2
    half_diagonal_deg = np.hypot(grid.lon_per_column, grid.lat_per_row) / 2
    assert shapely.dwithin(ordered, centres[ours.has_data], half_diagonal_deg).all()
    stated = shapely.union_all([ground_of(shot) for shot in describe(product).shots])
    assert shapely.symmetric_difference(stated, ordered).area < 1e-6 * ordered.area


def test_unchanged_ground_shows_no_change() -> None:
    change = read_product(products([Tile(23.01, 90.02)], "change", baseline_s=1000)[0])
    assert change.has_data.any()
    assert (abs(change.pixels[change.has_data][:, 3].astype(int) - UNCHANGED) < LEAST_MARKED).all()


def plot(lon: float, lat: float, side_deg: float) -> Tile:
    ring = shapely.box(lon, lat, lon + side_deg, lat + side_deg).exterior.coords[:-1]
    return Tile(lat, lon, (tuple(ring),))


@pytest.mark.parametrize("side_deg", [0.001, 0.005, 0.05])
def test_it_holds_all_of_the_ordered_ground(side_deg: float) -> None:
    for step in range(6):
        tile = plot(23.01 + 0.0007 * step, 37.85 + 0.0011 * step, side_deg)
        product, whole = products([tile], "mosaic")
        ours, direct = read_product(product), read_product(whole)
        assert shapely.box(*ours.grid.bounds.bbox).buffer(1e-8).contains(shapely.box(*window_of(tile).bbox))
        top = round((ours.grid.lat - direct.grid.lat) / ours.grid.lat_per_row)
        left = round((ours.grid.lon - direct.grid.lon) / ours.grid.lon_per_column)
        assert (ours.words == direct.words[top : top + ours.grid.height, left : left + ours.grid.width]).all()


@pytest.mark.parametrize("recipe", ["mosaic", "change"])
def test_its_cloud_is_that_of_its_own_ground(recipe: str) -> None:
    stated = []
    for step in range(16):
        tile = plot(0.01 + 0.04 * (step % 4), 0.01 + 0.04 * (step // 4), 0.03)
        product, _ = products([tile], recipe, more="\n[weather]\ndark = false\n")
        [shot] = describe(product).shots
        assert shot.cloud_percent == pytest.approx(100 * (~read_product(product).has_data).mean(), abs=15)
        stated.append(shot.cloud_percent)
    assert max(stated) - min(stated) > 30
