"""A detector of ships: small spots that are bright in near infrared, with dark water all round them.

It has no map of the coasts, so it takes islets and platforms for ships too. `docs/extending.md` says how to run it.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.operations import Context, mosaic
from overfly.imaging.raster import Detections, Raster

BRIGHTEST_WATER = 30
"""In counts of near infrared, of which 400 are a reflectance of 1."""


def ships(inputs: Sequence[Raster], context: Context, contrast: int = 20, reach: int = 4) -> Detections:
    """Mark each spot that is `contrast` counts brighter than the water `reach` pixels away from it."""
    if not 1 <= reach <= 100:
        raise ValueError(f"reach must be from 1 to 100 pixels, not {reach}")
    scene = mosaic(inputs, context)
    infrared, grid = scene.pixels[:, :, 3], scene.grid
    # The fringe of a cloud is bright too, so what has been masked does not count as water.
    around = _brightest_around(np.where(scene.has_data, infrared, 255), reach)
    excess = infrared.astype(np.int16) - around
    is_open = (around <= BRIGHTEST_WATER) & (excess >= max(contrast, 1))

    found, spots = [], np.argwhere(is_open)
    for row, column in spots[np.argsort(-excess[is_open], kind="stable")].tolist():
        if is_open[row, column]:  # The brightest pixel of a ship stands for all of it.
            is_open[max(row - reach, 0) : row + reach + 1, max(column - reach, 0) : column + reach + 1] = (
                False
            )
            lon, lat = (
                grid.lon + (column + 0.5) * grid.lon_per_column,
                grid.lat + (row + 0.5) * grid.lat_per_row,
            )
            point = {"type": "Point", "coordinates": [round(lon, 6), round(lat, 6)]}
            found.append(
                {"type": "Feature", "geometry": point, "properties": {"contrast": excess[row, column]}}
            )
    return Detections(found)


def _brightest_around(band: NDArray[np.uint8], reach: int) -> NDArray[np.uint8]:
    """Return for each pixel the greatest value on the square that lies `reach` pixels from it, with 0 outside."""
    (height, width), side = band.shape, 2 * reach
    padded, brightest = np.pad(band, reach), np.zeros_like(band)
    for along in range(side + 1):
        for top, left in ((0, along), (side, along), (along, 0), (along, side)):
            np.maximum(brightest, padded[top : top + height, left : left + width], out=brightest)
    return brightest
