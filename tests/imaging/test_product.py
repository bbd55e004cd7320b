"""Products as GDAL reads them."""

import io
from pathlib import Path

import numpy as np
import pytest
import rasterio
from PIL import Image
from rasterio.enums import ColorInterp
from rio_cogeo import cog_validate

from overfly.imaging import cog
from overfly.imaging.change_bands import GAINED, LOST
from overfly.imaging.encoding import decode
from overfly.imaging.product import describe
from overfly.imaging.quicklook import LEGEND_HEIGHT, quicklook
from overfly.imaging.raster import Shot
from overfly.model.errors import InputError
from tests.imaging.scenes import FARMLAND, capture, step


@pytest.mark.parametrize(
    ("size_mb", "big", "overviews"),
    [(1, False, 0), (5000, False, 0), (500_000, False, 2), (500_000, True, 2)],
)
def test_a_product_is_a_valid_cog_in_the_right_place(
    size_mb: float, big: bool, overviews: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    if big:
        monkeypatch.setattr(cog, "BIG_BYTES", 0)
    tiles = [step("cloud_mask", capture(lat, 4.2, 7200)) for lat in (45, 45.18)]
    path = tmp_path / "product.tif"
    path.write_bytes(step("mosaic", *tiles, size_mb=size_mb, product=True))
    expected = decode(step("mosaic", *tiles, size_mb=size_mb))

    assert cog_validate(path, strict=True, quiet=True) == (True, [], [])
    with rasterio.open(path) as file:
        assert file.crs.to_epsg() == 4326
        assert file.bounds == pytest.approx((4.068, 44.907, 4.332, 45.273), abs=0.001)
        assert file.colorinterp[:3] == (ColorInterp.red, ColorInterp.green, ColorInterp.blue)
        assert file.descriptions == ("red", "green", "blue", "near infrared")
        assert len(file.overviews(1)) == overviews
        assert (np.moveaxis(file.read(), 0, 2) == expected.pixels).all()
        assert ((file.dataset_mask() > 0) == expected.has_data).all()
    if overviews:
        with rasterio.open(path, overview_level=0) as file:
            assert (file.read(1) == expected.pixels[::2, ::2, 0]).all()


def test_a_capture_as_product_is_rectified_and_names_its_shot() -> None:
    product = capture(0, 179.95, 12.5, product=True)
    about = describe(product)
    assert about.shots == (Shot("a-000", 0, 179.95, 12.5, 25, 50),)
    assert about.bounds.bbox == pytest.approx((179.857, -0.093, -179.957, 0.093))
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        assert file.bounds == pytest.approx((179.857, -0.093, 180.043, 0.093))


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_a_quicklook_is_the_picture_enlarged_with_clear_holes() -> None:
    masked = step("cloud_mask", capture(*FARMLAND, 7200))
    expected = decode(step("orthorectify", masked, size_mb=1))
    png = quicklook(step("orthorectify", masked, size_mb=1, product=True))
    with rasterio.MemoryFile(png) as memory, memory.open() as file:
        assert (file.driver, file.shape) == ("PNG", (512 + LEGEND_HEIGHT, 512))
        picture = np.moveaxis(file.read(), 0, 2)[:512:8, ::8]
    assert (picture[:, :, :3] == expected.pixels[:, :, :3]).all()
    assert (picture[:, :, 3] == 255 * expected.has_data).all()


def test_a_change_product_says_what_its_values_and_colours_mean() -> None:
    product = step("change", capture(*FARMLAND), product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        assert (file.descriptions[3], file.scales[3], file.offsets[3]) == ("vegetation change", 1 / 128, -1)
    legend = np.asarray(Image.open(io.BytesIO(quicklook(product))))[-LEGEND_HEIGHT:, :, :3]
    assert all((legend == colour).all(axis=2).any() for colour in (GAINED, LOST))


@pytest.mark.parametrize("length", [0, 5, 100, 400])
def test_a_broken_download_gets_a_clear_error(length: int) -> None:
    for read in (describe, quicklook):
        with pytest.raises(InputError, match="Download it again"):
            read(capture(*FARMLAND, product=True)[:length])
