"""A product that is read as an input is what was written."""

from datetime import UTC, datetime

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.imaging.cog import write_cog
from overfly.imaging.encoding import decode
from overfly.imaging.feature_collection import write_collection
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Band, Detections, Layers, Raster, Shot

EPOCH, SHOTS = datetime(2027, 1, 4, tzinfo=UTC), (Shot("a-001", 45.0, 179.95, 100.0, 5.0, 10.0),)
GRID = Grid(700, 530, 179.9, 45.1, 0.0003, -0.0002)


def speckled(bands: int, data_type: str, nodata: float) -> np.ndarray:
    values = np.random.default_rng(1).integers(1, 200, (GRID.height, GRID.width, bands)).astype(data_type)
    values[:300, 100:400] = nodata
    return values


@pytest.mark.parametrize("sparse", [False, True])
@pytest.mark.parametrize("measure", [(), ("difference of NDVI", SHOTS, 0.01, -1.28)])
def test_a_raster_comes_back_whole(sparse: bool, measure: tuple) -> None:
    raster = replace(Raster(speckled(4, "uint8", 0), GRID, GRID.bounds, *measure), shots=SHOTS)
    quality = np.ones((GRID.height, GRID.width), np.uint8) if measure else None
    read = decode(write_cog(replace(raster, quality=quality).layers, b"", EPOCH, sparse=sparse))
    assert np.array_equal(read.pixels, raster.pixels) and not read.pixels.flags.writeable
    assert replace(read, pixels=None) == replace(raster, pixels=None)


@pytest.mark.parametrize("sparse", [False, True])
@pytest.mark.parametrize(
    ("bands", "data_type", "nodata"), [(1, "float32", np.nan), (3, "int16", -9999), (4, "uint8", 0)]
)
def test_layers_come_back_whole(sparse: bool, bands: int, data_type: str, nodata: float) -> None:
    named = tuple(Band(f"b{i}", 0.5, i) for i in range(bands))
    layers = Layers(speckled(bands, data_type, nodata), GRID, named, nodata, SHOTS)
    read = decode(write_cog(layers, b"", EPOCH, sparse=sparse))
    assert np.array_equal(read.values, layers.values, equal_nan=True) and read.values.dtype == data_type
    assert np.array_equal(read.has_data, layers.has_data)
    assert (read.grid, read.bands, read.shots) == (GRID, named, SHOTS)


@pytest.mark.parametrize("count", [0, 1, 3])
def test_detections_come_back_whole(count: int) -> None:
    point = {"type": "Point", "coordinates": [179.95, 45.0]}
    found = Detections([{"type": "Feature", "geometry": point, "properties": {"n": "a\nb"}}] * count, SHOTS)
    assert decode(write_collection(found, b"")) == found
