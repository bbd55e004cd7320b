"""Captures cut from the user's own GeoTIFF, named by `imagery` in the fleet file's `[overfly]` table.

Bands 1 to 3 are red, green and blue. Band 4 is near infrared; without one, green stands in. Outside the file there is
no data. The file shows the same ground at all times, so it also serves as the earlier image that `change` compares
with. GDAL does the reprojection: these products are the same bit for bit only under the same version of it.
"""

import warnings

import numpy as np
import rasterio
from rasterio.enums import ColorInterp, Resampling
from rasterio.errors import NotGeoreferencedWarning, RasterioError
from rasterio.transform import Affine
from rasterio.warp import reproject

from overfly.imaging.grid import Grid
from overfly.imaging.raster import BANDS, Words
from overfly.model.errors import InputError


class Imagery:
    def __init__(self, path: str) -> None:
        self._path = path
        place = f"fleet file, [overfly] imagery: {path}"
        try:
            with (
                warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
                rasterio.open(path) as file,
            ):
                crs, types, colours = file.crs, file.dtypes, file.colorinterp
        except RasterioError as error:
            raise InputError(f"{place} cannot be read ({error}). Name a GeoTIFF.") from error
        if crs is None:
            raise InputError(f"{place} has no coordinate system. Give it one with `rio edit-info --crs`.")
        if len(types) < 3 or set(types) != {"uint8"}:
            raise InputError(
                f"{place} has {len(types)} band(s) of {types[0]}, but needs red, green and blue as uint8. "
                "`rio stack` and `rio convert --dtype uint8` can make such a file."
            )
        has_infrared = len(types) > 3 and colours[3] != ColorInterp.alpha
        self._bands = [1, 2, 3, 4 if has_infrared else 2]

    def seen(self, grid: Grid, time_s: float) -> Words:
        transform = Affine(
            grid.lon_per_column, grid.lon_per_row, grid.lon, grid.lat_per_column, grid.lat_per_row, grid.lat
        )
        planes = np.zeros((BANDS, grid.height, grid.width), np.uint8)
        # Opened each time, because a GDAL handle does not survive a fork.
        with rasterio.open(self._path) as file:
            reproject(
                rasterio.band(file, self._bands),
                planes,
                dst_transform=transform,
                dst_crs="EPSG:4326",
                dst_nodata=0,
                resampling=Resampling.bilinear,
            )
        pixels = np.stack(list(np.maximum(planes, planes.any(axis=0))), axis=2)
        return pixels.view(np.uint32).reshape(grid.height, grid.width)

    def cloudless(self, grid: Grid, time_s: float) -> Words:
        return self.seen(grid, time_s)
