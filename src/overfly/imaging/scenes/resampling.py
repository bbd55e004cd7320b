"""Resamples with GDAL, so that each pixel is a mean of all that it covers."""

from contextlib import suppress

import numpy as np
import rasterio
from msgspec.structs import replace
from rasterio._err import CPLE_BaseError
from rasterio.enums import Resampling
from rasterio.errors import RasterioError
from rasterio.transform import Affine
from rasterio.warp import reproject, transform

from overfly.imaging.grid import Grid
from overfly.imaging.raster import BANDS, Raster, Words
from overfly.model.jobs.job import beside


def affine_of(grid: Grid) -> Affine:
    return Affine(
        grid.lon_per_column, grid.lon_per_row, grid.lon, grid.lat_per_column, grid.lat_per_row, grid.lat
    )


def averaged(raster: Raster, grid: Grid) -> Words:
    """Return `raster` on `grid`, resampled just as a scene is. Each pixel is a mean of all that it covers."""
    planes, source = np.zeros((BANDS, grid.height, grid.width), np.uint8), raster.grid
    reproject(
        np.ascontiguousarray(np.moveaxis(raster.pixels, 2, 0)),
        planes,
        src_transform=affine_of(replace(source, lon=beside(source.lon, grid.lon))),
        dst_transform=affine_of(grid),
        src_crs="EPSG:4326",
        dst_crs="EPSG:4326",
        src_nodata=0,
        dst_nodata=0,
        resampling=Resampling.bilinear,
    )
    return Raster(np.ascontiguousarray(np.moveaxis(planes, 0, 2)), grid, raster.area).words


def reach_of_a_mean(file: rasterio.DatasetReader, grid: Grid) -> dict[str, float]:
    """Return GDAL's options for how many of the grid's pixels go to one of the file's, unless that cannot be told.

    Left to itself, GDAL takes the part of the file that it reads for filling the grid, and then averages too little.
    """
    columns, rows = grid.width / 2 + np.array([0, 1, -1, 0, 0]), grid.height / 2 + np.array([0, 0, 0, 1, -1])
    lons, lats = np.reshape(affine_of(grid), (3, 3))[:2] @ [columns, rows, np.ones(5)]
    with suppress(RasterioError, CPLE_BaseError), np.errstate(invalid="ignore"):
        places = np.reshape(~file.transform, (3, 3))[:2, :2] @ transform("EPSG:4326", file.crs, lons, lats)
        # Of two opposite steps, one may cross the seam of a map of the world.
        across, down = abs(places[:, 1:] - places[:, :1]).reshape(2, 2, 2).min(axis=2).T
        spans = np.hypot(across, down)
        if np.isfinite(spans).all() and spans.all():
            return {"XSCALE": round(1 / spans[0], 9), "YSCALE": round(1 / spans[1], 9)}
    return {}
