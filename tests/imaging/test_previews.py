"""A preview is small, shows what its capture shows, and has no ground that was not ordered."""

import io
import math

import numpy as np
import pytest
import shapely
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from PIL import Image

from overfly.imaging.encoding import decode
from overfly.imaging.imager import Imager
from overfly.imaging.quicklook import preview_png
from overfly.imaging.raster import Shot
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.plan import Output
from overfly.model.messaging.previews import MOST_PIXELS, Picture, Preview, check_preview
from tests.fleets import SMALL

FLEET = load_fleet(SMALL)
SHOT = Shot("a-000", 45.0, 10.0, 100.0, 20.0, 30.0)


def colours(picture: Picture) -> np.ndarray:
    return np.frombuffer(picture.pixels, np.uint8).reshape(picture.height, picture.width, 3)


def test_it_shows_what_its_capture_shows_once_that_is_rectified() -> None:
    imager = Imager(FLEET)
    picture = imager.preview(SHOT, 3)
    rectified = decode(
        imager.compute("orthorectify", [imager.capture(SHOT, 30_000, product=False)], 15_000, product=False)
    )
    rows, columns = (
        ((np.arange(few) + 0.5) * many / few).astype(int)
        for few, many in zip(colours(picture).shape[:2], rectified.pixels.shape[:2], strict=True)
    )
    assert picture.bbox == pytest.approx(rectified.area.bbox)
    assert (
        np.corrcoef(colours(picture).ravel(), rectified.pixels[np.ix_(rows, columns)][..., :3].ravel())[0, 1]
        > 0.95
    )


@settings(max_examples=20, deadline=None)
@given(st.lists(st.floats(0.02, 0.09), min_size=5, max_size=9), st.sampled_from((10.0, 179.99)))
def test_every_pixel_lies_wholly_within_the_outline(radii: list[float], lon: float) -> None:
    turn = math.tau / len(radii)
    ring = tuple((lon + r * math.cos(i * turn), 45 + r * math.sin(i * turn)) for i, r in enumerate(radii))
    hole = tuple((lon + x, 45 + y) for x, y in ((-0.005, -0.005), (0.005, -0.005), (0, 0.005)))
    picture = Imager(FLEET).preview(replace(SHOT, lon=lon, outline=(ring, hole)), 3)
    west, south, east, north = picture.bbox
    wide, tall = (east - west) % 360 / picture.width, (north - south) / picture.height
    rows, columns = np.nonzero(shown := colours(picture).any(axis=2))
    pixels = shapely.box(
        west + columns * wide, north - (rows + 1) * tall, west + (columns + 1) * wide, north - rows * tall
    )
    area = shapely.Polygon(ring, [hole])
    assert area.buffer(1e-9).contains(pixels).all() and len(pixels) * wide * tall > 0.7 * area.area
    assert (np.asarray(Image.open(io.BytesIO(preview_png(picture))))[..., 3] == 255 * shown).all()


@pytest.mark.parametrize("lat", [0.0, 89.99])
def test_however_large_its_capture_it_stays_small(lat: float) -> None:
    picture = Imager(FLEET).preview(replace(SHOT, lat=lat), 1e9)
    check_preview(Preview(Output("a", "cap", 1), 0, picture))
    assert picture.width * picture.height == pytest.approx(MOST_PIXELS, rel=0.02)
