"""A scene is read as its file or the fleet file states, or else it is refused with the key that settles it."""

from pathlib import Path

import numpy as np
import pytest
import rasterio
from rasterio.enums import ColorInterp

from overfly.imaging.imager import check_ops
from overfly.imaging.scenes.bands import COLOURS
from overfly.imaging.scenes.scene import Scene
from overfly.model.errors import InputError
from overfly.model.fleet import Fleet
from overfly.model.fleet_file import copy_fleet, load_fleet
from tests.fleets import EXAMPLES
from tests.imaging.test_imagery import FOREST, NORTH, ndvi_change, picture, sampled, write_scene

FELLED = R, G, B, N = 1400, 1000, 700, 2000
X = 2600
"""The value of any other band."""
TRUTH = [pytest.approx(np.divide(FELLED, 10_000), abs=0.002)]
LANDSAT = "LC08_L2SP_189018_20260601_20260610_02_T1.tif"
SENTINEL = "S2B_MSIL2A_20260601T095029_N0511_R079_T35VLG_20260603T120000.tif"


def write(
    folder: Path, name: str, values=FELLED, dtype="uint16", tags=None, band_tags=None, **metadata
) -> Path:
    path = write_scene(folder / "scenes" / name, values, values, dtype, **metadata)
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
        ("Band 1|Band 2|Band 3|Band 4", FELLED),
    ],
)
def test_bands_are_found_by_their_names(tmp_path, names, values):
    write(tmp_path, "own.tif", values, descriptions=names.split("|"))
    assert shown(tmp_path) == TRUTH


def test_bands_are_found_by_their_colours(tmp_path):
    colours = [ColorInterp.blue, ColorInterp.green, ColorInterp.red, ColorInterp.undefined]
    write(tmp_path, "own.tif", (B, G, R, N), colorinterp=colours)
    assert shown(tmp_path) == TRUTH


@pytest.mark.parametrize(
    ("name", "names"),
    [
        ("own.tif", [""] * 6),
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
    with pytest.raises(InputError, match=rf'\[\[overfly.scene\]\] with files = "{name}" and bands = '):
        started(tmp_path)
    assert shown(tmp_path, f"bands = {['blue', 'green', 'red', 'nir', *['other'] * more]}") == TRUTH


@pytest.mark.parametrize(
    ("name", "numbers", "values"),
    [
        (LANDSAT, "1234567", (X, B, G, R, N, X, X)),
        (LANDSAT.replace("LC08", "LE07"), "123457", (B, G, R, N, X, X)),
        ("own.tif", "2345", (B, G, R, N)),
    ],
)
def test_landsats_counts_are_not_taken_for_ten_thousandths(tmp_path, name, numbers, values):
    counts = (np.divide(values, 10_000) + 0.2) / 2.75e-5
    write(tmp_path, name, counts, descriptions=[f"SR_B{number}" for number in numbers])
    with pytest.raises(InputError, match=r"scale = 0.0000275 and offset = -0.2"):
        started(tmp_path)
    with pytest.raises(InputError, match=r"may have one of 0\.2"):
        started(tmp_path, "scale = 0.0000275")
    assert shown(tmp_path, "scale = 0.0000275\noffset = -0.2") == TRUTH


@pytest.mark.parametrize(
    ("dtype", "factor"),
    [("float32", 1), ("float32", 0.0255), ("float64", 0.01), ("uint16", 0.04), ("uint16", 10)],
)
def test_values_that_would_give_a_blank_product_need_a_scale(tmp_path, dtype, factor):
    write(tmp_path, "own.tif", np.multiply(FELLED, factor), dtype)
    with pytest.raises(InputError, match=r"would have reflectances from .* and scale = "):
        started(tmp_path)
    assert shown(tmp_path, f"scale = {1e-4 / factor}") == TRUTH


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
        (SENTINEL, {"descriptions": COLOURS}),
        ("T35VLG_20260601T095029.tif", {"descriptions": COLOURS}),
        ("2026-06-01.tif", {"tags": {"PROCESSING_BASELINE": "05.11"}}),
        ("2026-06-01.tif", {"descriptions": ["B4", "B3", "B2", "B8"]}),
        ("2021-08-01_made_2026.tif", {"descriptions": ["B4", "B3", "B2", "B8"], "scales": [1e-4] * 4}),
    ],
)
def test_an_offset_that_sentinel_2_may_have_needs_its_key(tmp_path, name, stated):
    write(tmp_path, "2021-07-01.tif", FOREST)
    write(tmp_path, name, np.add(FOREST, 1000), **stated)
    with pytest.raises(InputError, match=r"offset = -0\.1"):
        started(tmp_path)
    assert ndvi_change(started(tmp_path, "offset = 0", 'files = "*2026*"\noffset = -0.1')) == [0, 0]


def test_a_harmonised_scene_of_sentinel_2_needs_no_key(tmp_path):
    write(tmp_path, SENTINEL, tags={"PROCESSING_BASELINE": "05.11"})
    assert shown(tmp_path) == TRUTH


def test_naming_the_bands_of_sentinel_2_does_not_settle_its_offset(tmp_path):
    write(tmp_path, "own.tif", np.add(FELLED, 1000), descriptions=["B4", "B3", "B2", "B8"])
    with pytest.raises(InputError, match=r"offset = -0\.1"):
        started(tmp_path, f"bands = {list(COLOURS)}")


def test_an_offset_is_not_taken_off_twice(tmp_path):
    write(tmp_path, "own.tif", FOREST, band_tags={"BOA_ADD_OFFSET": "-1000"})
    with pytest.raises(InputError, match="offset = 0 if that has been taken off"):
        started(tmp_path)
    assert shown(tmp_path, "offset = 0") == [pytest.approx(np.divide(FOREST, 10_000), abs=0.002)]


def test_counts_that_span_all_sixteen_bits_need_a_scale(tmp_path):
    write(tmp_path, "own.tif", np.multiply(FOREST, 6.5535))
    with pytest.raises(InputError, match="and scale = "):
        started(tmp_path)


def test_counts_of_32_bits_are_read(tmp_path):
    write(tmp_path, "own.tif", (B, G, R, N, 0), "uint32", descriptions=["B2", "B3", "B4", "B8", "QA60"])
    assert shown(tmp_path) == TRUTH


@pytest.mark.parametrize(("dtype", "scale"), [("float32", 1e-4), ("uint16", 1)])
def test_a_mask_in_the_fourth_band_is_no_near_infrared(tmp_path, dtype, scale):
    write(tmp_path, "own.tif", (R * scale, G * scale, B * scale, 1), dtype)
    with pytest.raises(InputError, match="has a mask in band 4"):
        started(tmp_path)
    assert shown(tmp_path, 'bands = ["red", "green", "blue", "mask"]')[0][0] == pytest.approx(R / 10_000)


def test_false_colours_are_not_taken_for_true_ones(tmp_path):
    write(
        tmp_path, "own.tif", (N, X, X), colorinterp=[ColorInterp.nir, ColorInterp.swir, ColorInterp.rededge]
    )
    with pytest.raises(InputError, match="and bands = "):
        started(tmp_path)


@pytest.mark.parametrize(
    ("name", "tags"),
    [
        ("wood_2026_06_01.tif", {}),
        ("wood 2026.06.01.tif", {}),
        ("2026-06-01-00_00_2026-06-01-23_59_True_color.tif", {}),
        ("HLS.S30.T35VLG.2026152T095029.v2.0.tif", {}),
        ("LC81890182026152LGN00.tif", {}),
        (LANDSAT, {}),
        (SENTINEL, {}),
        ("wood.tif", {"PRODUCT_START_TIME": "2026-06-01T09:50:29.024Z"}),
        ("wood.tif", {"TIFFTAG_DATETIME": "2026:06:01 10:00:00"}),
    ],
)
def test_a_scene_has_the_date_of_its_overflight(tmp_path, name, tags):
    tags = {"TIFFTAG_DATETIME": "2026:12:20 10:00:00"} | tags
    stated = {"scales": [1e-4] * 4, "descriptions": COLOURS}
    assert str(Scene(write(tmp_path, name, tags=tags, **stated)).date.date()) == "2026-06-01"


@pytest.mark.parametrize(
    ("name", "tags"),
    [
        ("wood_01-06-2026.tif", {}),
        ("wood_June2026.tif", {}),
        ("export-2026-12-20_wood-2026-06-01.tif", {}),
        ("wood-2026-12-20.tif", {"DATE_ACQUIRED": "2026-06-01"}),
        ("wood.tif", {"TIFFTAG_SOFTWARE": "An editor"}),
    ],
)
def test_the_time_of_an_export_never_turns_a_loss_into_a_gain(tmp_path, name, tags):
    write(tmp_path, name, FOREST, tags={"TIFFTAG_DATETIME": "2026:12:20 10:00:00"} | tags)
    write(tmp_path, "2026-12-01.tif", FELLED)
    with pytest.raises(InputError, match="and date = "):
        started(tmp_path)
    assert max(ndvi_change(started(tmp_path, f'files = "{name}"\ndate = 2026-06-01'))) < -0.6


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
