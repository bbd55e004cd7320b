"""Writes small GRIB files, so that a test can say what the weather does."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
import rasterio
import rasterio.shutil
from numpy.typing import ArrayLike
from rasterio import Affine

WORLD = (-202.5, -90, 157.5, 90)
"""The bounds of a grid whose columns lie at 180 degrees west and at every 45 degrees from there."""
CLOUD_COVER, TEMPERATURE = (6, 1), (0, 0)
"""GRIB 2's category and number of each field."""


def write_grib(
    path: Path,
    percent_by_hour: Mapping[int, ArrayLike],
    bounds: tuple[float, float, float, float] = WORLD,
    field: tuple[int, int] = CLOUD_COVER,
    level: str = "10 0 0 255 0 0",
    *,
    issued: str = "2027-01-04T00:00:00Z",
    template_number: int = 0,
) -> Path:
    """Write a forecast from the test fleets' epoch, on 4 rows by 8 columns. A single number fills the whole grid.

    `level` has the type, scale and value of its two surfaces. By default it is the entire atmosphere.
    A later template's further values follow those.
    """
    west, south, east, north = bounds
    grid = Affine((east - west) / 8, 0, west, 0, (south - north) / 4, north)
    shape = {"height": 4, "width": 8, "count": len(percent_by_hour), "transform": grid}
    options = {"IDS_REF_TIME": issued, "PDS_PDTN": str(template_number)}
    with rasterio.open("", "w+", driver="MEM", dtype="float32", crs="EPSG:4326", **shape) as memory:
        for band, (hour, percent) in enumerate(percent_by_hour.items(), 1):
            memory.write(np.broadcast_to(np.asarray(percent, np.float32), (4, 8)), band)
            template = f"{field[0]} {field[1]} 2 0 96 0 0 1 {hour} {level}"
            options[f"BAND_{band}_PDS_TEMPLATE_ASSEMBLED_VALUES"] = template
        rasterio.shutil.copy(memory, path, driver="GRIB", **options)
    return path
