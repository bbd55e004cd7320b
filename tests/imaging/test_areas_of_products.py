"""A product is clipped to the area that was ordered, and its pixels do not depend on that area's shape."""

import io

import numpy as np
import pytest
import rasterio
import shapely
import tifffile
from msgspec.structs import replace
from rasterio.features import geometry_mask
from rio_cogeo import cog_validate
from shapely.affinity import translate

from overfly.imaging import terrain
from overfly.imaging.imager import Imager
from overfly.imaging.product import describe
from overfly.imaging.raster import Shot, blank
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job_format import job_to_json, output_sizes_mb, parse_job
from overfly.model.messaging.real_sizes import product_bytes
from overfly.orders.recipes import TILE_MB, Terms, write_job
from overfly.orders.resolution import resolutions_m
from tests.fleets import small

FLEET = replace(small(), settings=replace(small().settings, byte_scale=3000))
DIAGONAL = shapely.LineString([(3, 45), (4.5, 46)])
SHAPES = {
    "square": shapely.box(4, 45, 4.4, 45.3),
    "diagonal line": DIAGONAL,
    "thin corridor": DIAGONAL.buffer(0.0002),
    "strip": shapely.box(3, 45, 5, 45.1),
    "ring": shapely.Point(4, 45).buffer(0.3, 200) - shapely.Point(4, 45).buffer(0.1),
    "two plots": shapely.box(4, 45, 4.05, 45.05) | shapely.box(5, 45.5, 5.05, 45.55),
    "across the antimeridian": shapely.box(179.9, -17, 180, -16.8) | shapely.box(-180, -17, -179.8, -16.9),
}


def product_of(area, recipe="mosaic", terms=Terms(), fleet: Fleet = FLEET, masked=False):  # noqa: B008
    """Make an order's product as a fleet would. Unless it is `masked`, no clouds are cut out of it."""
    job = parse_job(job_to_json(write_job(recipe, shapely.geometry.mapping(area), terms)), fleet)
    imager, sizes_mb, made = Imager(fleet), output_sizes_mb(job, fleet), {}
    for step in job.steps[:-1]:
        size_mb, product = sizes_mb[step.id], step.id == job.product
        if step.op == "capture":
            shot = Shot("a-000", step.lat, step.lon, 0, 30, 50, step.outline, step.baseline_s)
            made[step.id] = imager.capture(shot, size_mb, product=product)
        else:
            op = "mosaic" if step.op == "cloud_mask" and not masked else step.op
            made[step.id] = imager.compute(op, [made[name] for name in step.inputs], size_mb, product=product)
    return made[job.product], sizes_mb[job.product]


@pytest.mark.parametrize("recipe", ["mosaic", "change"])
@pytest.mark.parametrize("name", SHAPES)
def test_a_pixel_is_the_same_size_whatever_the_shape(name, recipe):
    pixel_m = describe(product_of(SHAPES[name], recipe, masked=True)[0]).pixel_m
    assert 0.98 <= pixel_m / resolutions_m(FLEET)[recipe] <= 1


@pytest.mark.parametrize("name", [name for name in SHAPES if name != "diagonal line"])
def test_a_product_has_all_of_its_area_and_nothing_else(name):
    area = shapely.transform(SHAPES[name], lambda xy: np.where(xy < -90, xy + 360, xy))
    with rasterio.MemoryFile(product_of(SHAPES[name])[0]) as memory, memory.open() as file:
        has_data, where = file.dataset_mask() > 0, (file.shape, file.transform)
        assert file.bounds == pytest.approx(area.bounds, abs=0.001)
        assert has_data[~geometry_mask([area], *where)].all()
        assert not has_data[geometry_mask([area.buffer(1.5 * file.res[0])], *where)].any()


@pytest.mark.parametrize("recipe", ["mosaic", "change"])
def test_the_ground_beside_a_diagonal_line_takes_no_bytes(recipe, tmp_path):
    product, size_mb = product_of(DIAGONAL, recipe, Terms(tile_mb=20_000))
    (tmp_path / "line.tif").write_bytes(product)
    assert cog_validate(tmp_path / "line.tif", strict=True, quiet=True) == (True, [], [])
    with rasterio.open(tmp_path / "line.tif") as file:
        assert len(product) / file.count < 2 * size_mb * 1e6 / 3000 / 4 < file.width * file.height
        on_line, beside_it = file.sample([(3.75, 45.5), (3.1, 45.9)])
        assert on_line.all() and not beside_it.any()


def test_a_small_area_can_be_had_at_ten_metres():
    terms = Terms(tile_mb=TILE_MB * (resolutions_m(FLEET)["mosaic"] / 10) ** 2)
    assert 9.9 < describe(product_of(shapely.box(23.6, 37.94, 23.64, 37.97), terms=terms)[0]).pixel_m <= 10


def test_a_capture_too_large_for_memory_is_clipped_too():
    triangle = (((4.15, 44.95), (4.25, 44.95), (4.2, 45.05)),)
    product = Imager(FLEET).capture(Shot("a-000", 45, 4.2, 0, 30, 50, triangle), 50_000, product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        assert (file.read(1) > 0).mean() == pytest.approx(0.5, abs=0.005)


def test_change_can_go_back_to_a_given_time():
    def changed_share(baseline_s):
        product, _ = product_of(SHAPES["square"], "change", Terms(baseline_s=baseline_s), masked=True)
        with rasterio.MemoryFile(product) as memory, memory.open() as file:
            ndvi_change = file.read(4, masked=True) * file.scales[3] + file.offsets[3]
        assert abs(np.ma.median(ndvi_change)) < 0.02
        return (abs(ndvi_change) >= 0.125).mean()

    assert 3 * changed_share(-3600) < changed_share(None) < changed_share(-200 * 86400) / 2


ROAD = shapely.LineString([(9.7, 49.7), (10.26, 49.7), (10.26, 50.24)]).buffer(0.00045)


@pytest.mark.parametrize("recipe", ["mosaic", "change"])
@pytest.mark.parametrize("turn_deg", [0, 170], ids=["inland", "across the antimeridian"])
def test_a_product_keeps_every_pixel_that_an_area_narrower_than_a_pixel_touches(
    recipe, turn_deg, monkeypatch
):
    # Over even ground without cloud, `change` can tell everywhere.
    monkeypatch.setattr(terrain, "_render", lambda grid, *_, **__: blank(grid) + 0x80101810)
    road = translate(ROAD, turn_deg)
    halves = [translate(road & shapely.box(west, 0, west + 180, 90), -2 * west) for west in (0, 180)]
    with (
        rasterio.MemoryFile(product_of(shapely.union_all(halves), recipe, fleet=small())[0]) as memory,
        memory.open() as file,
    ):
        touched = ~geometry_mask([road], file.shape, file.transform, all_touched=True)
        assert file.res[1] > 0.002 and file.read().any(axis=0)[touched].all()


@pytest.mark.parametrize("end_lat", [50.24, 50.242])
def test_every_overview_and_so_the_quick_look_keeps_an_area_narrower_than_its_pixels(end_lat):
    road = shapely.LineString([(9, 49.7), (10.5, 49.7), (10.5, end_lat)]).buffer(0.00045)
    with tifffile.TiffFile(io.BytesIO(product_of(road)[0])) as tiff:
        image, *overviews = (page.asarray().any(axis=2) for page in tiff.pages)
    rows, columns = np.nonzero(image)
    assert len(overviews) == 2
    for level, overview in enumerate(overviews, 1):
        assert overview[rows >> level, columns >> level].all()


@pytest.mark.parametrize("real_mb", [0.001, 0.25, 1.08, 4.3, 10])
def test_admission_allows_for_a_products_tiles_and_overviews(real_mb):
    size_mb = real_mb * FLEET.settings.byte_scale
    product = Imager(FLEET).capture(Shot("a-000", 45, 4.2, 0, 30, 50), size_mb, product=True)
    assert len(product) <= product_bytes(FLEET.settings, size_mb) < 5 * len(product) + 300_000


@pytest.mark.parametrize("name", SHAPES)
@pytest.mark.parametrize("recipe", ["mosaic", "change"])
def test_admission_allows_for_a_product_of_any_shape(name, recipe):
    product, size_mb = product_of(SHAPES[name], recipe)
    assert len(product) <= product_bytes(FLEET.settings, size_mb, recipe)
