"""The user's own scenes."""

import os
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import rasterio
from msgspec.structs import replace
from rasterio.enums import ColorInterp
from rasterio.transform import Affine
from rasterio.warp import transform

from overfly.imaging.imager import Imager, check_ops
from overfly.imaging.raster import Shot
from overfly.imaging.scenes.bands import COLOURS
from overfly.imaging.scenes.scene import Scene
from overfly.model.errors import InputError, OverflyError, SceneUnreadable
from overfly.model.fleets.file_description import difference
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.model.jobs.job_format import job_to_json, parse_job
from overfly.orders.recipes import RECIPES, write_job
from overfly.runs.record import Record
from overfly.runtime.migrations.descriptions import upgraded_world
from overfly.runtime.same_world import describe_world
from tests.fleets import EXAMPLES
from tests.imaging.scenes import FARMLAND

DAY_S = 86_400
NORTH, SOUTH, OUTSIDE = (4.2, 45.01), (4.2, 44.99), (4.2, 45.07)
FOREST, FELLED, CLOUD = (400, 700, 850, 3200), (1600, 1300, 1200, 2000), (6000, 6000, 6200, 6300)
"""Reflectances at the top of the atmosphere, times 10,000: red, green, blue and near infrared."""
LOSS = (2000 - 1600) / 3600 - (3200 - 400) / 3600
"""The change of NDVI from forest to felled."""


def stated(count: int = 4, dtype: str = "uint16") -> dict:
    """Return the metadata with which a file says what its bands and values are."""
    scale = {"uint8": 1 / 400, "float32": 1}.get(dtype, 1e-4)
    return {"descriptions": [*COLOURS, *[""] * count][:count], "scales": [scale] * count}


NO_OFFSET = {"scale_factor": "0.0001", "add_offset": "0"}
"""The tags with which a file of counts states an offset of 0."""


def state(file) -> None:
    file.descriptions, file.scales = stated(file.count, file.dtypes[0]).values()
    file.update_tags(**NO_OFFSET)


def write_scene(path: Path, north, south, dtype="uint16", **metadata) -> Path:
    """Write a scene that states its bands and its scale."""
    usual = stated(len(north), dtype)
    if ColorInterp.alpha in metadata.get("colorinterp", ()):
        usual["descriptions"][-1] = ""
    return write_bare_scene(path, north, south, dtype, NO_OFFSET, **usual | metadata)


def write_bare_scene(path: Path, north, south, dtype="uint16", tags=None, **metadata) -> Path:
    """Write ten kilometres around FARMLAND, with one colour in each half."""
    [x], [y] = transform("EPSG:4326", "EPSG:32631", [FARMLAND[1]], [FARMLAND[0]])
    planes = np.empty((len(north), 100, 100), dtype)
    planes[:, :50], planes[:, 50:] = (np.reshape(colour, (-1, 1, 1)) for colour in (north, south))
    place = {"crs": "EPSG:32631", "transform": Affine(100, 0, x - 5000, 0, -100, y + 5000)}
    path.parent.mkdir(exist_ok=True)
    with rasterio.open(path, "w", width=100, height=100, count=len(north), dtype=dtype, **place) as file:
        for name, value in metadata.items():
            setattr(file, name, value)
        file.update_tags(**tags or {})
        file.write(planes)
    return path


def fleet_of(folder: Path, imagery: str = "scenes") -> Fleet:
    """Return a fleet with that imagery, as a run's record has it. Its epoch is 2027-01-04."""
    text = (EXAMPLES / "kestrel.toml").read_text() + f'\n[overfly]\nimagery = "{imagery}"\n'
    (folder / "own.toml").write_text(text)
    return load_fleet(copy_fleet(folder / "own.toml", folder / "record"))


def sampled(product: bytes, *places):
    """Return the values of each band at these places, scaled as the product says, or None where it has no data."""
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        return [
            list(raw * file.scales + file.offsets) if raw[:4].any() else None for raw in file.sample(places)
        ]


def picture(
    fleet: Fleet, time_s: float = 0, baseline_s: float | None = None, *, product: bool = True
) -> bytes:
    return Imager(fleet).capture(
        Shot("a-000", *FARMLAND, time_s, 35, 130, (), baseline_s), 3000, product=product
    )


def ndvi_change(fleet: Fleet, time_s: float = 0, baseline_s: float | None = None):
    product = Imager(fleet).compute(
        "change", [picture(fleet, time_s, baseline_s, product=False)], 3000, product=True
    )
    return [bands and bands[3] for bands in sampled(product, NORTH, SOUTH)]


@pytest.mark.parametrize(
    ("dtype", "stored", "metadata"),
    [
        ("uint16", lambda colour: colour, {}),
        ("float32", lambda colour: np.divide(colour, 10_000), {}),
        ("uint8", lambda colour: np.divide(colour, 25), {"colorinterp": [ColorInterp.undefined] * 4}),
        ("uint16", lambda colour: np.add(colour, 1000), {"scales": [1e-4] * 4, "offsets": [-0.1] * 4}),
        (
            "uint16",
            lambda colour: np.add(colour[::-1], 1000),
            {"descriptions": ["B08", "B02", "B03", "B04"], "offsets": [-0.1] * 4},
        ),
    ],
)
def test_a_capture_has_the_reflectance_of_the_scene(tmp_path, dtype, stored, metadata):
    write_scene(tmp_path / "maps" / "own.tif", stored(FOREST), stored(FELLED), dtype, **metadata)
    north, south, outside = sampled(picture(fleet_of(tmp_path, "maps/own.tif")), NORTH, SOUTH, OUTSIDE)
    assert north + south == pytest.approx(np.divide(FOREST + FELLED, 10_000), abs=0.002)
    assert outside is None


def test_green_does_not_pass_for_a_missing_infrared(tmp_path):
    write_scene(tmp_path / "own.tif", (200, 40, 20), (20, 40, 200), "uint8")
    assert sampled(picture(fleet_of(tmp_path, "own.tif")), NORTH) == [pytest.approx([0.5, 0.1, 0.05, 0])]


def test_change_compares_with_the_scene_before_the_one_that_is_captured(tmp_path):
    write_scene(tmp_path / "scenes" / "z-2025-06-01.tif", FOREST, FOREST)
    write_scene(tmp_path / "scenes" / "m_20260601T103021_x.tif", FELLED, FOREST, descriptions=COLOURS)
    write_scene(tmp_path / "scenes" / "a-2027-01-10.tif", FELLED, FELLED)
    fleet = fleet_of(tmp_path)
    assert ndvi_change(fleet) == pytest.approx([LOSS, 0], abs=0.02)
    assert ndvi_change(fleet, 7 * DAY_S) == pytest.approx([0, LOSS], abs=0.02)
    assert ndvi_change(fleet, 7 * DAY_S, baseline_s=-400 * DAY_S) == pytest.approx([LOSS, LOSS], abs=0.02)
    assert ndvi_change(fleet, DAY_S, baseline_s=0) == [0, 0]
    assert ndvi_change(fleet, baseline_s=-4000 * DAY_S) == [None, None]


@pytest.mark.parametrize(("dtype", "nodata"), [("uint16", 0), ("float32", -9999), ("float32", np.nan)])
def test_a_pixel_that_lacks_one_band_is_a_hole_and_no_loss(tmp_path, dtype, nodata):
    forest = np.divide(FOREST, 10_000 if dtype == "float32" else 1)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", forest, forest, dtype)
    write_scene(tmp_path / "scenes" / "2026-06-01.tif", (*forest[:3], nodata), forest, dtype, nodata=nodata)
    assert ndvi_change(fleet_of(tmp_path)) == [None, 0]


def gains_between_equal_scenes(tmp_path, *, pixel_deg: float = 3e-4, shares=(4, 1, 0.02)):
    """Return the change in each pixel of a tile, whose scenes have fields of four by four of their pixels."""
    is_green = np.kron(np.random.default_rng(1).random((200, 200)) < 0.5, np.ones((4, 4))) > 0
    place = {
        "crs": "EPSG:4326",
        "transform": Affine(pixel_deg, 0, 10, 0, -pixel_deg, 1.24),
        "count": 4,
        "dtype": "uint16",
    }
    (tmp_path / "scenes").mkdir()
    for year in (2025, 2026):
        with rasterio.open(
            tmp_path / "scenes" / f"{year}-06-01.tif", "w", width=800, height=800, **place
        ) as file:
            state(file)
            file.write(
                np.where(is_green, *(np.reshape(kind, (4, 1, 1)) for kind in (FOREST, FELLED))).astype(
                    "uint16"
                )
            )
    fleet = fleet_of(tmp_path)
    imager, size_mb = Imager(fleet), 1.2 * fleet.settings.byte_scale
    output = imager.capture(Shot("a-000", 1.12, 10.12, 0, 20, 130), shares[0] * size_mb, product=False)
    for op, share in zip(("orthorectify", "change"), shares[1:], strict=True):
        output = imager.compute(op, [output], share * size_mb, product=op == "change")
    with rasterio.MemoryFile(output) as memory, memory.open() as file:
        return file.read(4, masked=True).compressed() - 128.0


def test_fields_that_are_smaller_than_a_pixel_do_not_change_between_equal_scenes(tmp_path):
    gains = gains_between_equal_scenes(tmp_path)
    assert len(gains) > 4000 and np.mean(abs(gains) >= 16) < 0.002


def test_small_fields_do_not_change_between_equal_scenes_that_cover_a_part_of_the_tile(tmp_path):
    gains = gains_between_equal_scenes(tmp_path, pixel_deg=1e-4)
    assert len(gains) > 400 and np.mean(abs(gains) >= 16) < 0.002


def test_small_fields_do_not_change_between_equal_scenes_in_a_product_as_fine_as_its_input(tmp_path):
    gains = gains_between_equal_scenes(tmp_path, shares=(1, 0.1, 0.1))
    assert len(gains) > 4000 and np.mean(abs(gains) >= 16) < 0.002


@pytest.mark.parametrize("shares", [(1, 0.1, 0.4), (0.1, 0.4, 0.4)], ids=["by change", "by an earlier step"])
def test_small_fields_do_not_change_between_equal_scenes_if_they_are_enlarged(tmp_path, shares):
    gains = gains_between_equal_scenes(tmp_path, shares=shares)
    assert len(gains) > 4000 and np.mean(abs(gains) >= 16) < 0.002


def gains_between_clouds(tmp_path, cloud_share, *, is_felled):
    """Return the change of a tile of small fields, of which half were forest."""
    random = np.random.default_rng(1)
    is_green, is_cloud = (
        np.kron(random.random((66, 66)) < share, np.ones((12, 12))) > 0 for share in (0.5, cloud_share)
    )
    forest, felled, cloud = (np.reshape(kind, (4, 1, 1)) for kind in (FOREST, FELLED, CLOUD))
    past = np.where(is_green, forest, felled)
    place = {
        "crs": "EPSG:4326",
        "transform": Affine(3e-4, 0, 10, 0, -3e-4, 1.24),
        "count": 4,
        "dtype": "uint16",
    }
    (tmp_path / "scenes").mkdir(parents=True)
    for year, planes in ((2025, past), (2026, np.where(is_cloud, cloud, felled if is_felled else past))):
        with rasterio.open(
            tmp_path / "scenes" / f"{year}-06-01.tif", "w", width=792, height=792, **place
        ) as file:
            state(file)
            file.write(planes.astype("uint16"))
    fleet = fleet_of(tmp_path)
    imager, size_mb = Imager(fleet), 1.8 * fleet.settings.byte_scale
    output = imager.capture(Shot("a-000", 1.12, 10.12, 0, 20, 130), size_mb, product=False)
    for op in RECIPES["change"].chain:
        size_mb *= fleet.ops[op].output_ratio
        output = imager.compute(op, [output], size_mb, product=op == "change")
    with rasterio.MemoryFile(output) as memory, memory.open() as file:
        return file.read(4, masked=True) - 128.0


@pytest.mark.parametrize("is_felled", [False, True], ids=["equal", "felled"])
def test_what_is_left_between_dense_clouds_is_as_it_is_without_them(tmp_path, is_felled):
    gains, truth = (
        gains_between_clouds(tmp_path / str(share), share, is_felled=is_felled) for share in (0.65, 0)
    )
    assert (gains - truth).count() > 20 and abs(gains - truth).max() < 16
    assert gains.max() < 16 and (is_felled or gains.min() > -16)


@pytest.mark.parametrize("is_felled", [False, True], ids=["equal", "felled"])
def test_the_ground_between_a_captures_clouds_is_compared_with_the_same_ground(tmp_path, is_felled):
    gains = gains_between_clouds(tmp_path, 0.1, is_felled=is_felled).compressed()
    assert len(gains) > 1000 and np.mean(gains >= 16) < 0.002
    assert np.mean(gains <= -16) > 0.4 if is_felled else np.mean(gains <= -16) < 0.002


@pytest.mark.parametrize("enlarging", ["change", "mosaic"])
def test_the_synthetic_earth_does_not_change_in_no_time_if_a_step_enlarges_it(enlarging):
    fleet = load_fleet(EXAMPLES / "kestrel.toml")
    ratios = {"mosaic": 1, "change": 1, enlarging: 9}
    fleet = replace(fleet, ops={op: replace(fleet.ops[op], output_ratio=ratios[op]) for op in ratios})
    imager, size_mb = Imager(fleet), 0.03 * fleet.settings.byte_scale
    output = imager.capture(Shot("a-000", *FARMLAND, 0, 30, 130, (), 0), size_mb, product=False)
    output = imager.compute("cloud_mask", [output], size_mb, product=False)
    for op, ratio in ratios.items():
        output = imager.compute(op, [output], size_mb := size_mb * ratio, product=op == "change")
    with rasterio.MemoryFile(output) as memory, memory.open() as file:
        red, green = (file.read(band, masked=True).compressed().astype(int) for band in (1, 2))
    is_marked = abs(red - green) > 60
    assert len(is_marked) > 4000 and np.mean(is_marked) < 0.002


def test_a_small_loss_shows_in_a_fine_product_though_another_tile_is_coarse(tmp_path):
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST)
    with rasterio.open(write_scene(tmp_path / "scenes" / "2026-06-01.tif", FOREST, FOREST), "r+") as scene:
        scene.write(np.reshape(FELLED, (4, 1, 1)).astype("uint16"), window=((50, 51), (50, 51)))
        [clearing] = zip(*transform(scene.crs, "EPSG:4326", *zip(scene.xy(50, 50))), strict=True)
    fleet, (lat, lon) = fleet_of(tmp_path), FARMLAND
    imager, size_mb = Imager(fleet), 1.2 * fleet.settings.byte_scale
    fine = imager.capture(Shot("a-000", lat, lon, 0, 0, 0), size_mb, product=False)
    coarse = imager.capture(Shot("a-000", lat + 0.18, lon, 0, 0, 0), 0, product=False)
    mosaic = imager.compute("mosaic", [fine, coarse], 2 * size_mb, product=False)
    [at_it, elsewhere] = sampled(
        imager.compute("change", [mosaic], 4 * size_mb, product=True), clearing, SOUTH
    )
    assert at_it[3] < LOSS / 2 and elsewhere[3] == 0


def test_clouds_that_are_smaller_than_a_pixel_in_the_earlier_scene_are_no_change(tmp_path):
    write_scene(tmp_path / "scenes" / "2026-06-01.tif", FOREST, FOREST)
    with rasterio.open(write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST), "r+") as scene:
        is_cloud = np.random.default_rng(1).random((100, 100)) < 0.1
        scene.write(np.where(is_cloud, np.reshape(CLOUD, (4, 1, 1)), scene.read()).astype("uint16"))
    fleet = fleet_of(tmp_path)
    product = Imager(fleet).compute("change", [picture(fleet, product=False)], 1000, product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        assert np.mean(file.read(4, masked=True).compressed() >= 144) < 0.002


def test_a_loss_shows_in_all_that_is_left_between_small_clouds(tmp_path):
    write_scene(tmp_path / "scenes" / "2026-06-01.tif", FELLED, FELLED)
    with rasterio.open(write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST), "r+") as scene:
        is_cloud = np.random.default_rng(1).random((100, 100)) < 0.03
        scene.write(np.where(is_cloud, np.reshape(CLOUD, (4, 1, 1)), scene.read()).astype("uint16"))
    fleet = fleet_of(tmp_path)
    product = Imager(fleet).compute("change", [picture(fleet, product=False)], 1000, product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        gains = file.read(4, masked=True).compressed() / 128 - 1
    assert len(gains) > 200 and gains == pytest.approx(LOSS, abs=0.1)


def test_a_narrow_area_is_not_smeared_if_it_is_captured_aslant(tmp_path):
    with rasterio.open(write_scene(tmp_path / "own.tif", FOREST, FOREST), "r+") as scene:
        is_green = np.arange(100) // 2 % 2 == 0
        scene.write(np.where(is_green, scene.read(), np.reshape(FELLED, (4, 1, 1))).astype("uint16"))
    fleet, (lat, lon) = fleet_of(tmp_path, "own.tif"), FARMLAND
    ring = tuple(
        (lon + 0.06 * east, lat + 0.001 * north) for east, north in ((-1, -1), (1, -1), (1, 1), (-1, 1))
    )
    imager, size_mb, infrareds = Imager(fleet), 0.016 * fleet.settings.byte_scale, []
    for off_nadir_deg in (0, 50):
        capture = imager.capture(
            Shot("a-000", lat, lon, 0, off_nadir_deg, 130, (ring,)), size_mb, product=False
        )
        product = imager.compute("mosaic", [capture], size_mb, product=True)
        with rasterio.MemoryFile(product) as memory, memory.open() as file:
            infrareds.append(file.read(4) / 400)
    assert np.mean(abs(infrareds[1] - infrareds[0])) < 0.005


def gains_among_specks(tmp_path, *scenes, side=400, share=0.05, baseline_s=None, size_mb=1000, mask=False):
    """Return the change in each pixel that has data. Each scene is a colour, and a seed for bright specks or None."""
    for year, (ground, seed) in enumerate(scenes, 2027 - len(scenes)):
        path = write_scene(tmp_path / "scenes" / f"{year}-06-01.tif", ground, ground)
        with rasterio.open(path) as scene:
            profile = scene.profile | {
                "width": side,
                "height": side,
                "transform": scene.transform @ Affine.scale(100 / side),
            }
        is_bright = np.random.default_rng(seed).random((side, side)) < (share if seed else 0)
        with rasterio.open(path, "w", **profile) as scene:
            state(scene)
            colours = (np.reshape(colour, (4, 1, 1)) for colour in (CLOUD, ground))
            scene.write(np.where(is_bright, *colours).astype("uint16"))
    fleet = fleet_of(tmp_path)
    shown = picture(fleet, 0, baseline_s, product=False)
    if mask:
        shown = Imager(fleet).compute("cloud_mask", [shown], 3000, product=False)
    product = Imager(fleet).compute("change", [shown], size_mb, product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        return file.read(4, masked=True).compressed() - 128.0


@pytest.mark.parametrize("baseline_s", [None, -400 * DAY_S])
@pytest.mark.parametrize("side", [100, 400])
def test_bright_ground_shows_no_old_change(tmp_path, side, baseline_s):
    scenes = (FELLED, None), (FOREST, 1), (FOREST, 1)
    gains = gains_among_specks(tmp_path, *scenes, side=side, baseline_s=baseline_s, size_mb=20_000)
    assert len(gains) > 900 and not np.any(abs(gains) >= 16)


@pytest.mark.parametrize("baseline_s", [None, -400 * DAY_S])
@pytest.mark.parametrize(("side", "least_pixels"), [(100, 200), (400, 0)])
def test_bright_ground_shows_no_old_change_in_a_coarse_product(tmp_path, side, least_pixels, baseline_s):
    scenes = (FELLED, None), (FOREST, 1), (FOREST, 1)
    gains = gains_among_specks(tmp_path, *scenes, side=side, baseline_s=baseline_s)
    assert len(gains) >= least_pixels and not np.any(abs(gains) >= 16)


@pytest.mark.parametrize("roofed", [1, 2])
def test_among_dense_roofs_a_loss_is_never_shown_as_anything_else(tmp_path, roofed):
    gains = gains_among_specks(tmp_path, *[(FOREST, 1)] * roofed, (FELLED, None), size_mb=20_000)
    assert len(gains) and np.all(gains <= -16)


def test_the_scraps_between_dense_bright_ground_show_no_change(tmp_path):
    gains = gains_among_specks(tmp_path, (FOREST, 1), (FOREST, 1), side=100, share=0.15, size_mb=3000)
    assert not np.any(abs(gains) >= 16)


@pytest.mark.parametrize("size_mb", [1000, 20_000])
@pytest.mark.parametrize("mask", [True, False])
def test_clouds_that_are_smaller_than_a_pixel_of_the_capture_are_no_loss(tmp_path, mask, size_mb):
    gains = gains_among_specks(tmp_path, (FOREST, None), (FOREST, 2), side=100, mask=mask, size_mb=size_mb)
    assert len(gains) > 100 and not np.any(abs(gains) >= 16)


def test_small_clouds_are_no_change_between_two_captures_either(tmp_path):
    gains_among_specks(tmp_path, (FOREST, None), (FOREST, 2), side=100)
    fleet = fleet_of(tmp_path)
    captures = [picture(fleet, time_s, product=False) for time_s in (-400 * DAY_S, 0)]
    with rasterio.MemoryFile(Imager(fleet).compute("change", captures, 3000, product=True)) as memory:
        gains = memory.open().read(4, masked=True).compressed() - 128.0
    assert len(gains) > 100 and not np.any(abs(gains) >= 16)


@pytest.mark.parametrize(("seed", "least_pixels"), [(None, 850), (1, 100)])
def test_a_loss_behind_two_cloudy_scenes_shows_only_from_a_baseline_before_them(tmp_path, seed, least_pixels):
    scenes = (FOREST, None), (CLOUD, None), (CLOUD, None), (FELLED, seed)
    for baseline_s in (None, -500 * DAY_S):
        assert len(gains_among_specks(tmp_path, *scenes, side=100, baseline_s=baseline_s)) == 0
    gains = gains_among_specks(tmp_path, *scenes, side=100, baseline_s=-1100 * DAY_S)
    assert len(gains) > least_pixels and np.all(gains <= -16)


@pytest.mark.parametrize("seeds", [(1, None), (None, 1), (1, 1)])
def test_among_bright_specks_a_loss_is_a_loss_or_a_hole(tmp_path, seeds):
    gains = gains_among_specks(tmp_path, *zip((FOREST, FELLED), seeds, strict=True), side=100, share=0.01)
    assert len(gains) > 200 and np.all(gains <= -16)


@pytest.mark.parametrize("oldest", [(FELLED, None), (CLOUD, None), (FOREST, 2)])
def test_specks_that_no_other_scene_has_are_holes(tmp_path, oldest):
    gains = gains_among_specks(tmp_path, oldest, (FOREST, 1), (FOREST, None))
    assert not np.any(abs(gains) >= 16)


def test_cloud_in_the_earlier_scene_has_no_data(tmp_path):
    write_scene(tmp_path / "scenes" / "2024-06-01.tif", FOREST, FOREST)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", CLOUD, FELLED)
    write_scene(tmp_path / "scenes" / "2026-06-01.tif", FOREST, FOREST)
    assert ndvi_change(fleet_of(tmp_path)) == [None, pytest.approx(-LOSS, abs=0.02)]


def test_an_earlier_product_serves_as_a_scene_of_its_own_date(tmp_path):
    write_scene(tmp_path / "own.tif", FOREST, FOREST)
    earlier = picture(fleet_of(tmp_path, "own.tif"), -20 * DAY_S)
    write_scene(tmp_path / "scenes" / "2026-12-01.tif", FELLED, FELLED)
    write_scene(tmp_path / "scenes" / "2027-01-01.tif", FELLED, FOREST)
    (tmp_path / "scenes" / "mosaic-20250101ab.tif").write_bytes(earlier)
    assert ndvi_change(fleet_of(tmp_path)) == pytest.approx([LOSS, 0], abs=0.02)


def test_change_is_refused_if_there_is_only_one_scene(tmp_path):
    write_scene(tmp_path / "own.tif", FOREST, FOREST)
    job = job_to_json(write_job("change", {"type": "Point", "coordinates": NORTH}))
    with pytest.raises(InputError, match="nothing to compare it with; name a folder of dated scenes"):
        parse_job(job, fleet_of(tmp_path, "own.tif"))


@pytest.mark.parametrize(
    ("name", "colour", "dtype", "said"),
    [
        ("undated.tif", FOREST, "uint16", "undated.tif has no date"),
        ("2028-01-01.tif", FOREST, "uint16", "later than the fleet's `epoch`"),
        ("2026-01-01.tif", FOREST[:1], "uint16", "has 1 band"),
        ("2026-01-01.tif", FOREST, "int64", "of int64, but needs"),
        ("2026-01-01.tif", None, None, "cannot be read"),
    ],
)
def test_an_unusable_scene_is_found_before_the_run(tmp_path, name, colour, dtype, said):
    write_scene(tmp_path / "scenes" / "2029-01-01.tif", FOREST, FOREST)
    path = tmp_path / "scenes" / name
    write_scene(path, colour, colour, dtype) if colour else path.write_text("no picture")
    with pytest.raises(InputError, match=said):
        check_ops(fleet_of(tmp_path))


@pytest.mark.parametrize("name", ["x" * 5000, "a\\u0000b", "."], ids=["too long", "with a null", "no scenes"])
def test_an_impossible_path_to_imagery_is_an_error_in_the_fleet_file(tmp_path, name):
    with pytest.raises(InputError, match=r"`imagery` names .* which is not a file"):
        fleet_of(tmp_path, name)


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
@pytest.mark.parametrize("imagery", ["scenes", "scenes/own.tiff"])
def test_a_record_keeps_the_scenes_and_the_files_that_say_where_they_lie(tmp_path, imagery):
    (tmp_path / "scenes").mkdir()
    shape = {"width": 100, "height": 100, "count": 4, "dtype": "uint16"}
    with rasterio.open(tmp_path / "scenes/own.tiff", "w", **shape) as file:
        state(file)
        file.write(np.full((4, 100, 100), 1500, np.uint16))
    (tmp_path / "scenes/own.TFW").write_text("0.001\n0\n0\n-0.001\n4.15\n45.05\n")
    (tmp_path / "scenes/own.tiff.aux.xml").write_text("<PAMDataset><SRS>EPSG:4326</SRS></PAMDataset>")
    fleet_of(tmp_path, imagery)
    (tmp_path / "day.jsonl").touch()
    for fleet_path in (tmp_path / "own.toml", tmp_path / "out/fleet.toml"):
        Record.create(tmp_path / "out", fleet_path, tmp_path / "day.jsonl", None).close()
    shutil.rmtree(tmp_path / "scenes")
    assert sampled(picture(load_fleet(tmp_path / "out/fleet.toml")), NORTH) == [pytest.approx([0.15] * 4)]


@pytest.mark.parametrize(
    "dates",
    [("20261228", "20261228"), ("20261228", "20261228T230000"), ("20261228T235950", "20261229T000010")],
)
def test_a_neighbouring_scene_of_the_same_day_is_not_the_scene_before(tmp_path, dates):
    write_scene(tmp_path / "scenes" / "2026-06-30.tif", FOREST, FELLED)
    for name, date in zip(("west", "east"), dates, strict=True):
        write_scene(tmp_path / "scenes" / f"{name}-{date}.tif", FELLED, FELLED)
    assert ndvi_change(fleet_of(tmp_path)) == pytest.approx([LOSS, 0], abs=0.02)


@pytest.mark.parametrize("how", ["alpha", "alpha after infrared", "mask"])
def test_a_capture_shows_the_earlier_scene_where_the_later_one_is_transparent(tmp_path, how):
    write_scene(tmp_path / "scenes" / "2026-06-30.tif", FOREST, FOREST)
    later, colours = tmp_path / "scenes" / "2026-12-28.tif", 3 if how == "alpha" else 4
    if how == "mask":
        with rasterio.open(write_scene(later, FELLED, CLOUD), "r+") as file:
            file.write_mask(np.tile(np.arange(100)[:, None] < 50, 100))
    else:
        meanings = [ColorInterp.gray, *[ColorInterp.undefined] * (colours - 1), ColorInterp.alpha]
        write_scene(later, (*FELLED[:colours], 65535), (*CLOUD[:colours], 0), colorinterp=meanings)
    north, south = sampled(picture(fleet_of(tmp_path)), NORTH, SOUTH)
    shown = (*FELLED[:3], FELLED[3] if colours == 4 else 0, *FOREST)
    assert north + south == pytest.approx(np.divide(shown, 10_000), abs=0.002)


@pytest.mark.parametrize("nodata", [None, 7])
def test_a_mask_holds_beside_pixels_that_have_no_data(tmp_path, nodata):
    with rasterio.open(write_scene(tmp_path / "a&b.tif", FELLED, CLOUD, nodata=nodata), "r+") as file:
        file.write_mask(np.tile(np.arange(100)[:, None] < 50, 100))
        file.write(np.full((4, 30, 100), nodata or 0, np.uint16), window=((0, 30), (0, 100)))
    collar, north, south = sampled(picture(fleet_of(tmp_path, "a&b.tif")), (4.2, 45.035), NORTH, SOUTH)
    assert (collar, south) == (None, None) and north == pytest.approx(np.divide(FELLED, 10_000), abs=0.002)


def test_a_scene_whose_columns_run_westward_is_shown(tmp_path):
    with rasterio.open(write_scene(tmp_path / "own.tif", FOREST, FOREST), "r+") as file:
        file.crs, file.transform = "EPSG:4326", Affine(-0.01, 0, 4.7, 0, -0.01, 45.5)
    [north] = sampled(picture(fleet_of(tmp_path, "own.tif")), NORTH)
    assert north == pytest.approx(np.divide(FOREST, 10_000), abs=0.002)


def test_a_scene_that_is_cut_short_is_refused_at_the_start(tmp_path):
    os.truncate(write_scene(tmp_path / "own.tif", FOREST, FOREST), 40_000)
    with pytest.raises(InputError, match=r"own.tif cannot be read"):
        check_ops(fleet_of(tmp_path, "own.tif"))


@pytest.mark.parametrize(
    "crs", ['LOCAL_CS["site",UNIT["metre",1]]', "+proj=geos +h=35785831 +lon_0=0 +datum=WGS84"]
)
def test_a_scene_that_cannot_be_placed_on_the_earth_is_refused_at_the_start(tmp_path, crs):
    disk = Affine(112_000, 0, -5.6e6, 0, -112_000, 5.6e6)
    with rasterio.open(write_scene(tmp_path / "own.tif", FOREST, FOREST), "r+") as file:
        file.crs, file.transform = crs, disk
    with pytest.raises(InputError, match=r"own.tif .*rio warp"):
        check_ops(fleet_of(tmp_path, "own.tif"))


def test_change_along_a_narrow_road_is_not_taken_for_a_shifted_edge(tmp_path):
    write_scene(tmp_path / "scenes" / "2026-06-30.tif", FOREST, FOREST)
    write_scene(tmp_path / "scenes" / "2026-12-28.tif", FELLED, FOREST)
    road = ((4.16, 44.97), (4.1602, 44.97), (4.1602, 45.03), (4.16, 45.03))
    hut = ((4.24, 45.0), (4.2402, 45.0), (4.24, 45.0002))
    imager = Imager(fleet_of(tmp_path))
    shots = [Shot("a-000", *FARMLAND, 0, 35, 130, (ring,)) for ring in (road, hut)]
    tiles = [imager.capture(shot, 3000, product=False) for shot in shots]
    product = imager.compute("change", tiles, 1, product=True)
    on_road = [(4.160005, 44.97 + 0.06 * share) for share in (0.1, 0.3, 0.7, 0.9)]
    assert [bands[3] for bands in sampled(product, *on_road)] == pytest.approx([0, 0, LOSS, LOSS], abs=0.02)


@pytest.mark.parametrize(("dtype", "alpha"), [("uint16", 255), ("uint16", 1), ("int16", 255), ("uint8", 90)])
def test_only_an_alpha_of_zero_hides_a_scene(tmp_path, dtype, alpha):
    """Files of 16 bits often call 255 opaque, and GDAL takes the fourth of four bands of 8 bits for alpha."""
    count = 60 if dtype == "uint8" else 1500
    meanings = [ColorInterp.red, ColorInterp.green, ColorInterp.blue, ColorInterp.alpha]
    write_scene(tmp_path / "own.tif", (*[count] * 3, alpha), (*[count] * 3, 0), dtype, colorinterp=meanings)
    assert sampled(picture(fleet_of(tmp_path, "own.tif")), NORTH, SOUTH) == [
        pytest.approx([0.15] * 3 + [0]),
        None,
    ]


def write_placed_by_sidecars(folder: Path, west: float = 4.15) -> None:
    with rasterio.open(folder / "own.tif", "w", width=100, height=100, count=4, dtype="uint16") as file:
        state(file)
        file.write(np.full((4, 100, 100), 1500, np.uint16))
    (folder / "own.tfw").write_text(f"0.001\n0\n0\n-0.001\n{west}\n45.05\n")
    system = '<RefSystem><refSysID><identCode code="4326">4326</identCode></refSysID></RefSystem>'
    (folder / "own.xml").write_text(f"<metadata><refSysInfo>{system}</refSysInfo></metadata>")


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_a_copy_keeps_a_coordinate_system_that_is_in_esris_metadata(tmp_path):
    write_placed_by_sidecars(tmp_path)
    assert sampled(picture(fleet_of(tmp_path, "own.tif")), NORTH) == [pytest.approx([0.15] * 4)]


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_a_scene_that_its_sidecar_has_moved_is_another_world(tmp_path):
    write_placed_by_sidecars(tmp_path)
    first = describe_world(fleet_of(tmp_path, "own.tif"))
    (tmp_path / "own.tif.aux.xml").write_text("<PAMDataset/>")  # A viewer leaves such a file.
    assert difference(first, describe_world(fleet_of(tmp_path, "own.tif"))) is None
    write_placed_by_sidecars(tmp_path, west=5)
    moved = describe_world(fleet_of(tmp_path, "own.tif"))
    assert "sidecars" in (difference(first, moved) or "")
    from_before = {key: value for key, value in first.items() if "sidecars" not in key}
    assert difference(upgraded_world(from_before, first), first) is None


@pytest.mark.parametrize("baseline_s", [None, -400 * DAY_S])
@pytest.mark.parametrize("bands", [(4, 3), (3, 4)])
def test_change_does_not_compare_near_infrared_with_green(tmp_path, bands, baseline_s):
    for year, count in zip((2025, 2026), bands, strict=True):
        write_scene(tmp_path / "scenes" / f"{year}-06-01.tif", FOREST[:count], FOREST[:count])
    with pytest.raises(OverflyError, match=f"{2025 + bands.index(3)}-06-01.tif has no near infrared"):
        ndvi_change(fleet_of(tmp_path), baseline_s=baseline_s)


def test_an_old_scene_without_infrared_does_no_harm_where_it_is_not_compared(tmp_path):
    write_scene(tmp_path / "scenes" / "2024-06-01.tif", FOREST[:3], FOREST[:3])
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST)
    write_scene(tmp_path / "scenes" / "2026-06-01.tif", FELLED, FOREST)
    assert ndvi_change(fleet_of(tmp_path)) == pytest.approx([LOSS, 0], abs=0.02)


@pytest.mark.parametrize("baseline_s", [None, -4000 * DAY_S])
@pytest.mark.parametrize("bands", [(4, 3), (3, 4)])
def test_two_captures_of_unlike_scenes_are_not_compared(tmp_path, bands, baseline_s):
    for name, count in zip(("2026-06-01", "2027-01-05"), bands, strict=True):
        write_scene(tmp_path / "scenes" / f"{name}.tif", FOREST[:count], FOREST[:count])
    fleet = fleet_of(tmp_path)
    captures = [picture(fleet, time_s, baseline_s, product=False) for time_s in (0, 2 * DAY_S)]
    with pytest.raises(OverflyError, match="has no near infrared"):
        Imager(fleet).compute("change", captures, 3000, product=True)


def test_a_mosaic_of_a_scene_without_infrared_has_none_either(tmp_path):
    write_scene(tmp_path / "own.tif", FOREST[:3], FOREST[:3])
    mosaic = picture(fleet_of(tmp_path, "own.tif"))
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST)
    (tmp_path / "scenes" / "2026-06-01.tif").write_bytes(mosaic)
    with pytest.raises(OverflyError, match=r"2026-06-01\.tif has no near infrared"):
        ndvi_change(fleet_of(tmp_path))


@pytest.mark.parametrize("is_inner", [True, False])
@pytest.mark.parametrize(
    "layout", [{}, {"bigtiff": "yes", "tiled": True, "blockxsize": 32, "blockysize": 32, "endianness": "big"}]
)
def test_a_mask_that_is_cut_short_is_never_ignored(tmp_path, is_inner, layout):
    path = tmp_path / "masked.tif"
    with (
        rasterio.Env(GDAL_TIFF_INTERNAL_MASK=is_inner),
        rasterio.open(write_scene(tmp_path / "own.tif", FOREST, FOREST)) as plain,
        rasterio.open(path, "w", **dict(plain.profile) | layout, compress="deflate") as file,
    ):
        state(file)
        file.write(plain.read())
        file.write_mask(np.tri(100, dtype=bool))
    Scene(path).check_pixels()
    cut = path if is_inner else tmp_path / "masked.tif.msk"
    for size in reversed(range(0, cut.stat().st_size, 7)):
        os.truncate(cut, size)
        with suppress(InputError):
            Scene(path).check_pixels()
            with rasterio.open(path) as file:
                assert (file.read_masks(1).astype(bool) == np.tri(100)).all()


@pytest.mark.parametrize("left", [None, 0, 100, 3000])
def test_a_node_starts_whatever_is_left_of_a_scene_and_uses_it_once_it_is_back(tmp_path, left):
    write_scene(tmp_path / "own.tif", FOREST, FOREST)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FELLED, FELLED)
    (tmp_path / "scenes" / "2026-06-01.tif").write_bytes(whole := picture(fleet_of(tmp_path, "own.tif")))
    fleet, shot = fleet_of(tmp_path), Shot("a-000", *FARMLAND, 0, 35, 130)
    right, scene = picture(fleet), Path(fleet.scenes[1])
    scene.unlink() if left is None else os.truncate(scene, left)
    imager = Imager(fleet)
    with pytest.raises(SceneUnreadable, match=r"2026-06-01\.tif cannot be read"):
        imager.capture(shot, 3000, product=True)
    if left == 3000:  # Its header says where it lies.
        assert imager.capture(Shot("a-000", 10, 10, 0, 35, 130), 3000, product=True)
    scene.write_bytes(whole)
    assert imager.capture(shot, 3000, product=True) == right


@pytest.mark.parametrize("is_streamed", [False, True])
def test_a_bright_mosaic_without_infrared_has_none_either(tmp_path, is_streamed):
    field = (1750, 3400, 1250, 5750)
    write_scene(tmp_path / "own.tif", field[:3], field[:3])
    own = fleet_of(tmp_path, "own.tif")
    streamed = Imager(own).stream(Shot("a-000", *FARMLAND, 0, 35, 130), 3000, product=True)
    mosaic = b"".join(streamed.chunks) if is_streamed else picture(own)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", field, field)
    (tmp_path / "scenes" / "2026-06-01.tif").write_bytes(mosaic)
    with pytest.raises(OverflyError, match=r"2026-06-01\.tif has no near infrared"):
        ndvi_change(fleet_of(tmp_path))
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", field[:3], field[:3])
    with pytest.raises(OverflyError, match="has no near infrared"):
        ndvi_change(fleet_of(tmp_path))


@pytest.mark.parametrize("year", [2024, 2026])
@pytest.mark.parametrize("bands", [3, 4])
def test_a_mosaic_of_both_kinds_of_scene_is_compared_with_neither(tmp_path, bands, year):
    write_scene(tmp_path / "parts" / "2023-06-01.tif", FOREST[:3], (0, 0, 0))
    write_scene(tmp_path / "parts" / "2023-06-02.tif", (0, 0, 0, 0), FOREST)
    parts = fleet_of(tmp_path, "parts")
    mosaic = Imager(parts).compute("mosaic", [picture(parts, product=False)], 3000, product=True)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST[:bands], FOREST[:bands])
    (tmp_path / "scenes" / f"{year}-06-01.tif").write_bytes(mosaic)
    refusal = f"{year}-06-01.tif was made of scenes with and without"
    refusal = "2025-06-01.tif has no near infrared" if (bands, year) == (3, 2026) else refusal
    with pytest.raises(OverflyError, match=refusal):
        ndvi_change(fleet_of(tmp_path))


def test_a_mosaic_with_measured_infrared_is_not_judged_by_its_pixels(tmp_path):
    lake = (375, 500, 625, 500)  # Its near infrared equals its green.
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", lake, FOREST)
    mosaic = picture(fleet_of(tmp_path))
    (tmp_path / "scenes" / "2026-06-01.tif").write_bytes(mosaic)
    assert ndvi_change(fleet_of(tmp_path))[1] == pytest.approx(0, abs=0.02)


FIELD, SNOW = (1750, 3400, 1250, 5750), (9000, 9000, 9000, 8000)


def untagged_mosaic(folder: Path, monkeypatch) -> bytes:
    with monkeypatch.context() as earlier_version:
        earlier_version.setattr("overfly.imaging.imagery.Imagery.tags", lambda *_: {})
        earlier_version.setattr("overfly.imaging.imagery.Imagery.lacks_infrared", lambda *_: False)
        return picture(fleet_of(folder, "parts"))


def say_of(scene: Path, infrared: str) -> None:
    """Give a mosaic the tag in the way that the guide tells."""
    Path(f"{scene}.aux.xml").write_text(
        f'<PAMDataset><Metadata><MDI key="OVERFLY_NEAR_INFRARED">{infrared}</MDI></Metadata></PAMDataset>'
    )


@pytest.mark.parametrize(
    ("north", "south", "infrared", "refusal"),
    [
        (FOREST[:3], FOREST[:3], "green", "has no near infrared"),
        (FIELD[:3], FIELD[:3], "green", "has no near infrared"),
        (FIELD[:3], FOREST, "partly green", "was made of scenes with and without"),
        (FOREST, FOREST, "mesured", "does not say whether"),
        (SNOW, FOREST, "measured", None),
        ((25, 25, 25, 25), FOREST, "measured", None),
    ],
)
def test_a_mosaic_without_the_tag_is_compared_only_once_it_has_been_given_one(
    tmp_path, monkeypatch, north, south, infrared, refusal
):
    write_scene(tmp_path / "parts" / "2023-06-01.tif", north, [0] * len(north))
    write_scene(tmp_path / "parts" / "2023-06-02.tif", [0] * len(south), south)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST)
    (scene := tmp_path / "scenes" / "2026-06-01.tif").write_bytes(untagged_mosaic(tmp_path, monkeypatch))
    with pytest.raises(OverflyError, match=r"2026-06-01\.tif does not say whether"):
        ndvi_change(fleet := fleet_of(tmp_path))
    world = describe_world(fleet)
    say_of(scene, infrared)
    fleet = fleet_of(tmp_path)
    assert difference(world, describe_world(fleet)) is None
    if refusal is None:
        assert ndvi_change(fleet)[1] == pytest.approx(0, abs=0.02)
    else:
        with pytest.raises(OverflyError, match=f"2026-06-01.tif {refusal}"):
            ndvi_change(fleet)


def test_a_mosaic_of_a_mosaic_without_the_tag_does_not_pass_for_measured(tmp_path, monkeypatch):
    write_scene(tmp_path / "parts" / "2023-06-01.tif", FOREST, FOREST)
    (tmp_path / "parts" / "2024-06-01.tif").write_bytes(untagged_mosaic(tmp_path, monkeypatch))
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST)
    (tmp_path / "scenes" / "2026-06-01.tif").write_bytes(picture(fleet_of(tmp_path, "parts")))
    with pytest.raises(OverflyError, match=r"2026-06-01\.tif does not say whether"):
        ndvi_change(fleet_of(tmp_path))


def test_a_narrow_strip_of_green_in_a_mosaic_without_the_tag_is_not_compared(tmp_path, monkeypatch):
    write_scene(tmp_path / "parts" / "2023-06-01.tif", FOREST, FOREST)
    mosaic = untagged_mosaic(tmp_path, monkeypatch)
    write_scene(tmp_path / "scenes" / "2025-06-01.tif", FOREST, FOREST)
    with rasterio.MemoryFile(mosaic) as memory, memory.open() as file:
        planes, middle = file.read(), file.height // 2
        planes[3, middle : middle + 2] = planes[1, middle : middle + 2]
        with rasterio.open(tmp_path / "scenes" / "2026-06-01.tif", "w", **file.meta) as scene:
            scene.descriptions, scene.scales = file.descriptions, file.scales
            scene.write(planes)
    with pytest.raises(OverflyError, match="does not say whether its near infrared was measured"):
        ndvi_change(fleet_of(tmp_path))
