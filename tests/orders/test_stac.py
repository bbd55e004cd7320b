import hashlib
import io
import json
from importlib.resources import files

import jsonschema
import numpy as np
import pytest
import rasterio
import tifffile
from msgspec.structs import replace
from pystac.validation import JsonSchemaSTACValidator
from shapely.geometry import Point, shape

from overfly.imaging.imager import Imager, cloud_in
from overfly.imaging.product import HEAD_BYTES, describe
from overfly.imaging.quicklook import quicklook
from overfly.imaging.raster import Shot
from overfly.model.fleets.fleet import Weather
from overfly.model.jobs.history import PlacedStep
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.orders.stac import EXTENSIONS, stac_item
from tests.fleets import small
from tests.imaging.scenes import FARMLAND
from tests.imaging.test_imagery import CLOUD, FOREST, fleet_of, write_scene
from tests.weather.files import write_grib


def item_of(*shots, weather=None, fleet=None):
    imager = Imager(replace(fleet or small(), weather=weather))
    tiles = [imager.capture(shot, 3000, product=False) for shot in shots]
    product = imager.compute("mosaic", tiles, 2700, product=True)
    delivery = Delivery("mosaic", {"cap0": 1, "mosaic": 2}, hashlib.sha256(product).hexdigest(), 2700)
    record = JobRecord("port", "delivered", "f", "routine", 0, 10800, 3000, ended_s=3010, delivery=delivery)
    steps = [
        PlacedStep("cap", 1, "capture", it.satellite, it.time_s, it.time_s + 15, 3000, None) for it in shots
    ]
    return json.loads(json.dumps(stac_item(small(), record, product, "port.tif", "port.png", steps))), product


@pytest.mark.parametrize("lon", [23.6, 179.9])
def test_gdal_places_a_product_by_its_item_alone(tmp_path, lon):
    east = (lon + 0.2 + 180) % 360 - 180
    item, product = item_of(Shot("b-007", 38, east, 700, 41.5, -20), Shot("a-001", 38.1, lon, 60, 12, 80))
    (path := tmp_path / "port.tif").write_bytes(product)
    item["assets"]["product"]["href"] = str(path)
    (tmp_path / "found.json").write_text(json.dumps({"type": "FeatureCollection", "features": [item]}))
    with rasterio.open(path) as wanted, rasterio.open(f'STACIT:"{tmp_path}/found.json":asset=product') as got:
        assert (got.shape, got.crs, got.bounds) == (wanted.shape, wanted.crs, pytest.approx(wanted.bounds))
        assert (got.read() == wanted.read()).all()
        assert rasterio.CRS.from_wkt(item["properties"]["proj:wkt2"]) == wanted.crs
    bands = item["assets"]["product"]["eo:bands"]
    assert [band["common_name"] for band in bands] == ["red", "green", "blue", "nir"]


def test_a_capture_keeps_its_end_under_a_fleet_file_with_other_cameras():
    product = Imager(old := small()).capture(Shot("b-007", 38, 23.6, 700, 41.5, -20), 3000, product=True)
    delivery = Delivery("cap", {"cap": 1}, "0" * 64, 3000)
    record = JobRecord("a", "delivered", "f", "routine", 0, 10800, 3000, ended_s=3010, delivery=delivery)
    new = replace(old, satellite=replace(old.satellite, capture_s=old.satellite.capture_s + 45))
    before, after = (stac_item(fleet, record, product, "", "") for fleet in (old, new))
    assert after == before


@pytest.mark.parametrize("lon", [23.6, 179.9])
def test_an_item_is_valid_and_says_who_captured_when_and_from_where(lon):
    east = (lon + 0.2 + 180) % 360 - 180
    item, product = item_of(
        Shot("b-007", 38, east, 700, 41.5, -20), Shot("a-001", 38, lon, 60, 12, 80), weather=Weather()
    )

    # pystac carries the schemas, so nothing is fetched.
    JsonSchemaSTACValidator().validate_core(item, "Feature", item["stac_version"])
    for name, version in EXTENSIONS.items():
        schema = json.loads((files("pystac") / f"extensions/json-schema/{name}/v{version}.json").read_text())
        jsonschema.validate(item, schema)

    said = item["properties"]
    assert (said["start_datetime"], said["end_datetime"]) == ("2027-01-04T00:01:00Z", "2027-01-04T00:11:55Z")
    assert [(c["satellite"], c["off_nadir"]) for c in said["overfly:captures"]] == [
        ("a-001", 12),
        ("b-007", 41.5),
    ]
    assert (said["view:off_nadir"], said["view:azimuth"]) == (41.5, 340)
    assert said["overfly:attempts"] == {"cap0": 1, "mosaic": 2}
    assert item["assets"]["product"]["file:checksum"] == "1220" + hashlib.sha256(product).hexdigest()
    assert all(shape(item["geometry"]).contains(Point(x, 38)) for x in (lon, east))
    assert shape(item["geometry"]).area < 0.1


def test_an_item_has_the_cloud_of_its_captures_unless_they_were_too_dark_to_tell(tmp_path):
    west_is_overcast = write_grib(
        tmp_path / "w.grib2", dict.fromkeys((0, 24), [100] * 4 + [0] * 4), (20, 30, 28, 46)
    )
    weather = Weather(dark=True, grib=str(west_is_overcast))
    (noon, _), (night, _) = (
        item_of(*(Shot("a-001", 38, lon, time_s, 12, 80) for lon in (23, 25)), weather=weather)
        for time_s in (36_000, 0)
    )
    assert noon["properties"]["eo:cloud_cover"] == pytest.approx(50, abs=2)
    assert [round(c["cloud_cover"], -1) for c in noon["properties"]["overfly:captures"]] == [100, 0]
    assert "eo:cloud_cover" not in night["properties"]


TRIANGLE = (((23.55, 37.92), (23.71, 37.92), (23.55, 38.08)),)


@pytest.mark.parametrize("west", [23.25, 23.42])
@pytest.mark.parametrize("outline", [(), TRIANGLE])
@pytest.mark.parametrize("view", [(0, 0), (55, 45), (55, 90)])
def test_the_cloud_of_a_capture_is_that_over_the_ground_that_was_ordered(tmp_path, view, outline, west):
    """A slanted view covers much more ground than its product shows."""
    percent = np.zeros((4, 8))
    percent[1:3, 3:5] = 100
    grib = write_grib(tmp_path / "w.grib2", dict.fromkeys((0, 24), percent), (west, 37.85, west + 0.8, 38.25))
    imager = Imager(replace(small(), weather=Weather(grib=str(grib))))
    capture = imager.capture(Shot("a-001", 38, 23.6, 36_000, *view, outline), 30_000, product=False)
    whole, masked = (imager.compute(op, [capture], 30_000, product=True) for op in ("mosaic", "cloud_mask"))
    left = np.count_nonzero(tifffile.imread(io.BytesIO(masked))) / np.count_nonzero(
        tifffile.imread(io.BytesIO(whole))
    )
    assert (
        describe(whole).shots[0].cloud_percent == cloud_in(capture) == pytest.approx(100 - 100 * left, abs=4)
    )


def test_a_capture_counts_towards_the_cloud_of_an_item_by_the_ground_within_its_outline(tmp_path):
    overcast = dict.fromkeys((0, 24), [100] * 4 + [0] * 4)
    weather = Weather(grib=str(write_grib(tmp_path / "w.grib2", overcast, (20, 30, 28, 46))))
    sliver = (((22.9, 37.91), (23.1, 38.09), (23.09, 38.09)),)
    shots = Shot("a-001", 38, 23, 36_000, 12, 80, sliver), Shot("a-001", 38, 25, 36_000, 12, 80)
    assert item_of(*shots, weather=weather)[0]["properties"]["eo:cloud_cover"] == pytest.approx(2, abs=2)


def test_the_head_of_a_large_product_tells_as_much_as_the_whole():
    product = Imager(small()).capture(Shot("a-001", 38, 23.6, 60, 12, 80), 1e6, product=True)
    assert len(product) > 2 * HEAD_BYTES
    for read in (describe, quicklook):
        assert read(product[:HEAD_BYTES]) == read(product)


def box(reach):
    return tuple(
        (23 + east * reach, 38 + north * reach) for east, north in ((-1, -1), (1, -1), (1, 1), (-1, 1))
    )


@pytest.mark.parametrize(
    ("outline", "share"),
    [((box(0.09), box(0.08)), 17 / 81), ((tuple(box(0.09)[corner] for corner in (0, 2, 1, 3)),), 0.5)],
    ids=["a hole", "crosses itself"],
)
def test_only_the_ground_that_a_product_shows_counts_towards_the_cloud_of_its_item(tmp_path, outline, share):
    overcast = dict.fromkeys((0, 24), [100] * 4 + [0] * 4)
    weather = Weather(grib=str(write_grib(tmp_path / "w.grib2", overcast, (20, 30, 28, 46))))
    clear = (tuple((lon + 2, lat) for lon, lat in box(0.09)),)
    shots = Shot("a-001", 38, 23, 36_000, 12, 80, outline), Shot("a-001", 38, 25, 36_000, 12, 80, clear)
    stated = item_of(*shots, weather=weather)[0]["properties"]["eo:cloud_cover"]
    assert stated == pytest.approx(100 * share / (1 + share), abs=1)


def test_ground_that_no_scene_covers_does_not_count_towards_the_cloud_of_an_item(tmp_path):
    write_scene(tmp_path / "overcast.tif", CLOUD, CLOUD)
    fleet, (lat, lon) = fleet_of(tmp_path, "overcast.tif"), FARMLAND
    covered, bare = (Shot("a-001", lat + north, lon, 43_200, 12, 80) for north in (0, 0.3))
    stated = [
        item_of(*shots, weather=Weather(), fleet=fleet)[0]["properties"]["eo:cloud_cover"]
        for shots in ([covered], [covered, bare], [bare])
    ]
    assert stated == pytest.approx([100, 100, 0], abs=1)


def test_the_cloud_that_a_product_states_of_a_large_capture_is_what_its_limit_was_held_against(
    tmp_path, monkeypatch
):
    """A thumbnail blends small clouds with the ground."""
    monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0.5)
    with rasterio.open(write_scene(tmp_path / "own.tif", FOREST, FOREST), "r+") as scene:
        is_cloud = np.kron(np.random.default_rng(1).random((50, 50)) < 0.15, np.ones((2, 2))) > 0
        scene.write(np.where(is_cloud, np.reshape(CLOUD, (4, 1, 1)), scene.read()).astype("uint16"))
    fleet = replace(fleet_of(tmp_path, "own.tif"), weather=Weather())
    imager, size_mb = Imager(fleet), fleet.settings.byte_scale
    capture = imager.capture(Shot("a-001", *FARMLAND, 43_200, 12, 80), size_mb, product=False)
    masked = imager.compute("cloud_mask", [capture], 0.6 * size_mb, product=False)
    [shot] = describe(imager.compute("mosaic", [masked, capture], 0.3 * size_mb, product=True)).shots
    assert shot.cloud_percent == cloud_in(capture)
