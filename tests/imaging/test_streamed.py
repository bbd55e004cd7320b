from pathlib import Path

import numpy as np
import rasterio
from msgspec.structs import replace
from rio_cogeo.cogeo import cog_validate

from overfly.imaging.encoding import decode
from overfly.imaging.grid import Grid
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot, as_pixels
from overfly.imaging.terrain import Terrain
from tests.fleets import small

SHOT, SIZE_MB = Shot("a-000", 51.95, 4.14, 100.0, 20.0, 70.0), 17
IMAGER = Imager(replace(small(), settings=replace(small().settings, byte_scale=1)))


def test_strips_join_up_to_the_picture_that_is_drawn_at_once() -> None:
    stream = IMAGER.stream(SHOT, SIZE_MB, product=False)
    parts = list(stream.parts(7))
    assert max(map(len, parts)) - min(map(len, parts)) <= 1
    data = b"".join(parts)
    assert data == IMAGER.capture(SHOT, SIZE_MB, product=False) and len(data) == stream.size_bytes
    raster = decode(data)
    assert np.mean(raster.words == Terrain().seen(raster.grid, SHOT.time_s)) > 0.999


def test_tiles_join_up_to_a_cloud_optimized_geotiff(tmp_path: Path) -> None:
    stream = IMAGER.stream(SHOT, SIZE_MB, product=True)
    path = tmp_path / "product.tif"
    assert (
        path.write_bytes(b"".join(stream.parts(5))) == stream.size_bytes and next(stream.chunks, None) is None
    )
    assert cog_validate(path, strict=True)[0]
    with rasterio.open(path) as file:
        pixels, place, overview = file.read(), file.transform, file.read(out_shape=(4, 64, 64))
    grid = Grid(pixels.shape[2], pixels.shape[1], place.c, place.f, place.a, place.e)
    assert np.mean(pixels.transpose(1, 2, 0) == as_pixels(Terrain().seen(grid, SHOT.time_s))) > 0.999
    coarse = as_pixels(Terrain().seen(grid.resized(64 * 64), SHOT.time_s))
    assert np.corrcoef(overview[0].ravel(), coarse[:, :, 0].ravel())[0, 1] > 0.9
