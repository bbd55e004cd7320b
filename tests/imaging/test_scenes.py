"""A scene is read as its file or the fleet file states, or else it is refused with the key that settles it."""

import re
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import rasterio
from rasterio.enums import ColorInterp

from overfly.imaging.grid import Grid
from overfly.imaging.imager import check_ops
from overfly.imaging.scenes.bands import COLOURS
from overfly.imaging.scenes.scene import Scene
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet, SceneKeys
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from tests.fleets import EXAMPLES
from tests.imaging.test_imagery import (
    FOREST,
    NO_OFFSET,
    NORTH,
    ndvi_change,
    picture,
    sampled,
    state,
    stated,
    write_bare_scene,
)

FELLED = R, G, B, N = 1400, 1000, 700, 2000
X = 2600
"""The value of any other band."""
TRUTH = [pytest.approx(np.divide(FELLED, 10_000), abs=0.002)]
LANDSAT = "LC08_L2SP_189018_20260601_20260610_02_T1.tif"
SENTINEL = "S2B_MSIL2A_20260601T095029_N0511_R079_T35VLG_20260603T120000.tif"


def write(
    folder: Path, name: str, values=FELLED, dtype="uint16", tags=None, band_tags=None, **metadata
) -> Path:
    """Write a scene that states its bands, scale and offset, but for what is given as None, or as a bare scale."""
    own_tags = {} if band_tags or "scales" in metadata else NO_OFFSET
    metadata = {key: value for key, value in (stated(len(values), dtype) | metadata).items() if value}
    path = write_bare_scene(folder / "scenes" / name, values, values, dtype, own_tags, **metadata)
    with rasterio.open(path, "r+") as file:
        file.update_tags(**tags or {})
        for band in file.indexes:
            file.update_tags(band, **band_tags or {})
    return path


def started(folder: Path, *keys: str) -> Fleet:
    """Return the fleet over the folder's scenes, with a `[[overfly.scene]]` for each of `keys`."""
    tables = "".join(f"[[overfly.scene]]\n{table}\n" for table in keys)
    text = (EXAMPLES / "kestrel.toml").read_text() + f'\n[overfly]\nimagery = "scenes"\n{tables}'
    (folder / "own.toml").write_text(text)
    check_ops(fleet := load_fleet(copy_fleet(folder / "own.toml", folder / "record")))
    return fleet


def shown(folder: Path, *keys: str):
    return sampled(picture(started(folder, *keys)), NORTH)


@pytest.mark.parametrize(
    ("names", "values"),
    [
        ("B2|B3|B4|B8", (B, G, R, N)),
        ("B1|B2|B3|B4|B5|B6|B7|B8|B8A|B9|B11|B12", (X, B, G, R, X, X, X, N, X, X, X, X)),
        ("B02|B03|B04|B05|B8A|SCL", (B, G, R, X, N, 4)),
        ("|".join(f"B{n}, central wavelength 665 nm" for n in (4, 3, 2, 8)), FELLED),
        ("|".join(f"T35VLG_20260601T095029_B0{n}_10m" for n in (2, 3, 4, 8)), (B, G, R, N)),
        ("coastal_blue|blue|green_i|green|yellow|red|rededge|nir", (X, B, X, G, X, R, X, N)),
        ("Band 1 - Blue|Band 2 - Green|Band 3 - Red|Near-Infrared (NIR)", (B, G, R, N)),
        ("B|G|R|N", (B, G, R, N)),
    ],
)
def test_bands_are_found_by_their_names(tmp_path, names, values):
    write(tmp_path, "own.tif", values, descriptions=names.split("|"))
    keys = ["offset = 0"] if "B4" in names.upper() or "B04" in names.upper() else []
    assert shown(tmp_path, *keys) == TRUTH


def test_bands_are_found_by_their_colours(tmp_path):
    colours = [ColorInterp.blue, ColorInterp.green, ColorInterp.red, ColorInterp.undefined]
    write(tmp_path, "own.tif", (B, G, R, N), colorinterp=colours, descriptions=None)
    assert shown(tmp_path) == TRUTH


@pytest.mark.parametrize(
    ("name", "names"),
    [
        ("own.tif", [""] * 4),
        ("own.tif", [""] * 6),
        ("own.tif", ["Band 1", "Band 2", "Band 3", "Band 4"]),
        ("own.tif", ["Band 2", "Band 3", "Band 4", "Band 8"]),
        ("own.tif", ["SR_B2", "SR_B3", "SR_B4", "SR_B5"]),
        ("own.tif", ["B1", "B2", "B3", "B4"]),
        ("own.tif", ["B2", "B3", "B4", "B5", "B8"]),
        ("own.tif", ["blau", "grün", "rot", "infrarot"]),
        ("own.tif", ["blue", "green", "red", "infrared"]),
        ("own.tif", ["blue", "green", "red", "nir", "red"]),
        ("own.tif", ["B2", "B3", "B4", "B5"]),
        ("own.tif", ["B02", "B03", "B04", "B05", "B06", "B07"]),
        ("own.tif", [f"sur_refl_b0{number}" for number in (1, 2, 3, 4)]),
        ("20260601_103021_12_2451_3B_AnalyticMS_SR.tif", [""] * 4),
        ("1234567_3423406_2026-06-01_2451_BGRN_SR.tif", [""] * 4),
        ("T35VLG_20260601T095029_stack.tif", [""] * 4),
        (SENTINEL, [""] * 4),
    ],
)
def test_bands_that_could_be_read_in_two_ways_need_their_key(tmp_path, name, names):
    more = len(names) - 4
    write(tmp_path, name, (B, G, R, N, *[X] * more), descriptions=names)
    with pytest.raises(InputError, match=rf'\[\[overfly.scene\]\]\nfiles = "{name}"\nbands = '):
        started(tmp_path)
    assert (
        shown(tmp_path, f"bands = {['blue', 'green', 'red', 'nir', *['other'] * more]}\noffset = 0") == TRUTH
    )


@pytest.mark.parametrize(
    ("spacecraft", "numbers", "values"),
    [
        ("LANDSAT_8", "1234567", (X, B, G, R, N, X, X)),
        ("LANDSAT_7", "123457", (B, G, R, N, X, X)),
        ("LANDSAT_9", "2345", (B, G, R, N)),
    ],
)
def test_landsats_counts_are_not_taken_for_ten_thousandths(tmp_path, spacecraft, numbers, values):
    counts, names = (np.divide(values, 10_000) + 0.2) / 2.75e-5, [f"SR_B{number}" for number in numbers]
    write(tmp_path, "own.tif", counts, tags={"SPACECRAFT_ID": spacecraft}, descriptions=names, scales=None)
    with pytest.raises(InputError, match=r"scale = .*0.0000275.*\noffset = .*-0.2"):
        started(tmp_path)
    with pytest.raises(InputError, match=r"offset = .*-0\.2"):
        started(tmp_path, "scale = 0.0000275")
    assert shown(tmp_path, "scale = 0.0000275\noffset = -0.2") == TRUTH


@pytest.mark.parametrize(
    ("dtype", "factor"),
    [("float32", 1), ("float32", 0.0255), ("float64", 0.01), ("uint16", 0.04), ("uint16", 10)],
)
def test_values_that_would_give_a_blank_product_need_a_scale(tmp_path, dtype, factor):
    write(tmp_path, "own.tif", np.multiply(FELLED, factor), dtype, scales=None)
    trouble = "does not give the scale" if dtype == "uint16" else "would have reflectances from"
    with pytest.raises(InputError, match=rf"(?s){trouble}.*\nscale = "):
        started(tmp_path)
    assert shown(tmp_path, f"scale = {1e-4 / factor}\noffset = 0") == TRUTH


@pytest.mark.parametrize(
    "stated",
    [
        {"band_tags": {"BOA_ADD_OFFSET": "-1000"}},
        {"band_tags": {"RADIO_ADD_OFFSET": "-1000"}, "tags": {"QUANTIFICATION_VALUE": "10000"}},
        {"band_tags": {"BOA_ADD_OFFSET": "-1000"}, "scales": [1e-4] * 4},
        {"band_tags": {"scale_factor": "0.0001", "add_offset": "-0.1"}},
    ],
)
def test_an_offset_in_a_tag_is_no_loss(tmp_path, stated):
    write(tmp_path, "2021-07-01.tif", FOREST, tags={"PROCESSING_BASELINE": "03.01"})
    write(tmp_path, "2026-07-01.tif", np.add(FOREST, 1000), **stated)
    assert ndvi_change(started(tmp_path)) == [0, 0]


@pytest.mark.parametrize(
    ("name", "stated"),
    [
        (SENTINEL, {"descriptions": COLOURS, "tags": {"SENSING_TIME": "2026-06-01"}}),
        ("T35VLG_20260601T095029.tif", {"descriptions": COLOURS}),
        ("2026-06-01.tif", {"tags": {"PROCESSING_BASELINE": "05.11"}}),
        ("2026-06-01.tif", {"descriptions": ["B4", "B3", "B2", "B8"]}),
        ("2021-08-01_made_2026.tif", {"descriptions": ["B4", "B3", "B2", "B8"], "scales": [1e-4] * 4}),
    ],
)
def test_an_offset_that_sentinel_2_may_have_needs_its_key(tmp_path, name, stated):
    write(tmp_path, "2021-07-01.tif", FOREST)
    write(tmp_path, name, np.add(FOREST, 1000), **{"scales": [1e-4] * 4} | stated)
    with pytest.raises(InputError, match=r"(?s)does not .* offset.*\noffset = .*-0\.1"):
        started(tmp_path)
    assert ndvi_change(started(tmp_path, "offset = 0", 'files = "*2026*"\noffset = -0.1')) == [0, 0]


def test_a_scale_does_not_settle_the_offset_of_a_file_with_landsats_name(tmp_path):
    counts = (np.divide(FELLED, 10_000) + 0.2) / 2.75e-5
    write(tmp_path, LANDSAT, counts, tags={"DATE_ACQUIRED": "2026-06-01"}, scales=[2.75e-5] * 4)
    with pytest.raises(InputError, match=r"(?s)does not give the offset.*\noffset = .*-0\.2"):
        started(tmp_path)
    assert shown(tmp_path, "offset = -0.2") == TRUTH


def test_an_offset_of_0_in_a_file_of_counts_states_nothing(tmp_path):
    """ESA's counts with only a scale are, byte for byte, the file of brighter ground with an offset of 0."""
    sand = 2400, 2000, 1700, 3000
    esas = write(tmp_path, "stack.tif", np.add(FELLED, 1000), scales=[1e-4] * 4).read_bytes()
    assert esas == write(tmp_path, "stack.tif", sand, scales=[1e-4] * 4, offsets=[0.0] * 4).read_bytes()
    with pytest.raises(InputError, match="does not give the offset"):
        started(tmp_path)
    assert shown(tmp_path, "offset = 0") == [pytest.approx(np.divide(sand, 10_000), abs=0.002)]


def test_esas_counts_without_a_trace_of_their_sensor_are_read_truly_or_refused(tmp_path):
    write(tmp_path, "stack.tif", np.add(FELLED, 1000), scales=[1e-4] * 4)
    with suppress(InputError):
        assert shown(tmp_path) == TRUTH


@pytest.mark.parametrize("place", ["fleet file", "sidecar", "tag", "file"])
def test_counts_with_a_scale_and_no_offset_need_one(tmp_path, place):
    tags, scales = {"scale_factor": "0.0001"} if place == "tag" else None, [1e-4] * 4 * (place == "file")
    path = write(tmp_path, "stack.tif", np.add(FELLED, 1000), band_tags=tags, scales=scales)
    path.write_bytes(re.sub(rb'<Item name="OFFSET".*', lambda item: b" " * len(item[0]), path.read_bytes()))
    if place == "sidecar":
        bands = (f'<PAMRasterBand band="{n}"><Scale>0.0001</Scale></PAMRasterBand>' for n in "1234")
        Path(f"{path}.aux.xml").write_text(f"<PAMDataset>{''.join(bands)}</PAMDataset>")
    keys = ["scale = 0.0001"] * (place == "fleet file")
    with pytest.raises(InputError, match=r"(?s)does not give the offset.*\noffset = .*-0\.1"):
        started(tmp_path, *keys)
    assert shown(tmp_path, *keys, "offset = -0.1") == TRUTH


def test_dark_ground_does_not_settle_the_offset_of_sentinel_2(tmp_path):
    write(tmp_path, SENTINEL, tags={"PROCESSING_BASELINE": "05.11"}, scales=[1e-4] * 4)
    with pytest.raises(InputError, match=r"offset = .*-0\.1"):
        started(tmp_path)
    assert shown(tmp_path, "offset = 0") == TRUTH


def test_the_lines_of_one_refusal_settle_a_bare_stack(tmp_path):
    write(tmp_path, 'a "bare" stack.tif', (B, G, R, N), descriptions=None, scales=None)
    with pytest.raises(InputError) as refusal:
        started(tmp_path)
    assert shown(tmp_path, str(refusal.value).partition("[[overfly.scene]]")[2]) == TRUTH


@pytest.mark.parametrize(
    "tags",
    [
        {"long_name": "('blue', 'green', 'red', 'nir')"},
        {"Band_1": "blue", "Band_2": "green", "Band_3": "red", "Band_4": "nir"},
    ],
)
def test_bands_are_found_by_the_names_in_the_files_tags(tmp_path, tags):
    write(tmp_path, "own.tif", (B, G, R, N), tags=tags, descriptions=None)
    assert shown(tmp_path) == TRUTH


def test_the_only_band_without_a_colour_has_the_one_that_is_left(tmp_path):
    colours = [ColorInterp.gray, ColorInterp.red, ColorInterp.green, ColorInterp.blue]
    write(tmp_path, "own.tif", (N, R, G, B), colorinterp=colours, descriptions=None)
    assert shown(tmp_path) == TRUTH


def test_near_infrared_that_is_marked_as_alpha_is_not_dropped(tmp_path):
    write(tmp_path, "own.tif", np.divide(FELLED, 25), "uint8", descriptions=None)
    with pytest.raises(InputError, match="marks band 4 as alpha"):
        started(tmp_path)
    assert shown(tmp_path, f"bands = {list(COLOURS)}") == TRUTH


def read(path: Path, planes, west: float, mask=None, **profile):
    """Write a scene, and return its pixels in the 0.2 degrees east of `west` at the equator."""
    with rasterio.open(path, "w", width=200, height=200, count=4, dtype=planes.dtype, **profile) as file:
        state(file)
        file.write(planes)
        if mask is not None:
            file.write_mask(mask)
    steps = {"lon_per_column": 0.01, "lon_per_row": 0, "lat_per_column": 0, "lat_per_row": -0.01}
    return Scene(path).read(Grid(20, 20, west, 0.1, **steps)).pixels


@pytest.mark.parametrize("is_masked", [False, True])
@pytest.mark.parametrize("nodata", [None, 0, -9999])
def test_nan_is_no_data_beside_whatever_else_is(tmp_path, nodata, is_masked):
    planes = np.tile(np.float32(FELLED)[:, None, None] / 10_000, (200, 200))
    planes[np.random.default_rng(1).random(planes.shape) < 0.005] = np.nan
    planes[:, :50] = nodata or 0
    mask = np.tile(np.arange(200)[:, None] < 150, 200) if is_masked else None
    place = {"crs": "EPSG:4326", "transform": rasterio.Affine(0.001, 0, 10, 0, -0.001, 0.1)}
    pixels = read(tmp_path / "a&b.tif", planes, 10, mask, nodata=nodata, **place)
    has_data = pixels.any(axis=2)
    assert (pixels[has_data] == np.divide(FELLED, 25)).all()
    assert has_data[5:15].mean() > 0.95 and not has_data[:4].any() and has_data[16:].any() != is_masked


@pytest.mark.parametrize("west", [179.9, -180.1])
@pytest.mark.parametrize("edge_m", [20_037_508, -20_037_508])
def test_a_scene_keeps_its_ground_past_the_edge_of_its_map(tmp_path, edge_m, west):
    planes = np.tile(np.uint16(FELLED)[:, None, None], (200, 200))
    place = {"crs": "EPSG:3857", "transform": rasterio.Affine(200, 0, edge_m - 20_000, 0, -200, 20_000)}
    assert (read(tmp_path / "own.tif", planes, west, **place) == np.divide(FELLED, 25)).all()


def test_naming_the_bands_of_sentinel_2_does_not_settle_its_offset(tmp_path):
    write(tmp_path, "own.tif", np.add(FELLED, 1000), descriptions=["B4", "B3", "B2", "B8"], scales=[1e-4] * 4)
    with pytest.raises(InputError, match=r"offset = .*-0\.1"):
        started(tmp_path, f"bands = {list(COLOURS)}")


def test_an_offset_is_not_taken_off_twice(tmp_path):
    write(tmp_path, "own.tif", FOREST, band_tags={"BOA_ADD_OFFSET": "-1000"})
    with pytest.raises(InputError, match="offset = 0 if that has been taken off"):
        started(tmp_path)
    assert shown(tmp_path, "offset = 0") == [pytest.approx(np.divide(FOREST, 10_000), abs=0.002)]


def test_counts_that_span_all_sixteen_bits_need_a_scale(tmp_path):
    write(tmp_path, "own.tif", np.multiply(FOREST, 6.5535), scales=None)
    with pytest.raises(InputError, match="\nscale = "):
        started(tmp_path)


def test_counts_of_32_bits_are_read(tmp_path):
    write(tmp_path, "own.tif", (B, G, R, N, 0), "uint32", descriptions=["B2", "B3", "B4", "B8", "QA60"])
    assert shown(tmp_path, "offset = 0") == TRUTH


@pytest.mark.parametrize(("dtype", "scale"), [("float32", 1e-4), ("uint16", 1)])
def test_a_mask_in_the_fourth_band_is_no_near_infrared(tmp_path, dtype, scale):
    write(
        tmp_path,
        "own.tif",
        (B * scale, G * scale, R * scale, 1),
        dtype,
        descriptions=None,
        colorinterp=[ColorInterp[name] for name in ("blue", "green", "red", "undefined")],
    )
    with pytest.raises(InputError, match="has a mask in band 4"):
        started(tmp_path)
    assert shown(tmp_path, 'bands = ["blue", "green", "red", "mask"]')[0][0] == pytest.approx(R / 10_000)


def test_false_colours_are_not_taken_for_true_ones(tmp_path):
    write(
        tmp_path,
        "own.tif",
        (N, X, X),
        colorinterp=[ColorInterp.nir, ColorInterp.swir, ColorInterp.rededge],
        descriptions=None,
    )
    with pytest.raises(InputError, match="\nbands = "):
        started(tmp_path)


@pytest.mark.parametrize(
    ("name", "tags"),
    [
        ("wood_2026_06_01.tif", {}),
        ("wood 2026.06.01.tif", {}),
        ("2026-06-01-00_00_2026-06-01-23_59_True_color.tif", {}),
        ("HLS.S30.T35VLG.2026152T095029.v2.0.tif", {}),
        ("LC81890182026152LGN00.tif", {}),
        (LANDSAT, {"DATE_ACQUIRED": "2026-06-01"}),
        ("wood.tif", {"PRODUCT_START_TIME": "2026-06-01T09:50:29.024Z"}),
    ],
)
def test_a_scene_has_the_date_of_its_overflight(tmp_path, name, tags):
    tags = {"TIFFTAG_DATETIME": "2026:12:20 10:00:00"} | tags
    stated = {"scales": [1e-4] * 4, "descriptions": COLOURS}
    scene = Scene(write(tmp_path, name, tags=tags, **stated), [SceneKeys(offset=0)])
    assert str(scene.date.date()) == "2026-06-01"


@pytest.mark.parametrize(
    ("name", "tags"),
    [
        ("wood_01-06-2026.tif", {}),
        ("wood_June2026.tif", {}),
        ("wood.tif", {}),
        (LANDSAT, {}),
        (SENTINEL, {}),
        ("S2A_OPER_PRD_MSIL1C_PDMC_20261220T100000_R079_20260601T095029.tif", {}),
        ("export-2026-12-20_wood-2026-06-01.tif", {}),
        ("wood-2026-12-20.tif", {"DATE_ACQUIRED": "2026-06-01"}),
        ("wood.tif", {"TIFFTAG_SOFTWARE": "An editor"}),
    ],
)
def test_the_time_of_an_export_never_turns_a_loss_into_a_gain(tmp_path, name, tags):
    write(tmp_path, name, FOREST, tags={"TIFFTAG_DATETIME": "2026:12:20 10:00:00"} | tags)
    write(tmp_path, "2026-12-01.tif", FELLED)
    with pytest.raises(InputError, match="\ndate = "):
        started(tmp_path, "offset = 0")
    assert max(ndvi_change(started(tmp_path, "offset = 0", f'files = "{name}"\ndate = 2026-06-01'))) < -0.6


def test_hidden_files_and_masks_are_no_scenes(tmp_path):
    write(tmp_path, "wood_cloud_mask.tif")
    (tmp_path / "scenes" / "._wood.tif").write_bytes(bytes(4096))
    write(tmp_path, "wood_3B_udm2_clip.tif", [1] * 8, "uint8")
    for name in ("wood_SCL.tif", "wood_QA_PIXEL.TIF", "mask.tif"):
        write(tmp_path, name, [1], "uint8")
    assert shown(tmp_path) == TRUTH


@pytest.mark.parametrize(
    ("keys", "said"),
    [
        ('files = "other.tif"', "names no scene"),
        ('bands = ["red", "green", "blue"]', "has 4 bands, but `bands` names 3"),
        ('date = "2026-06-01"', "a date without quotes"),
        ("offset = -1000", "`offset` must be a number from -1 to 1"),
    ],
)
def test_a_mistaken_key_is_explained(tmp_path, keys, said):
    write(tmp_path, "own.tif")
    with pytest.raises(InputError, match=said):
        started(tmp_path, keys)
