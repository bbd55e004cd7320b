"""An operation as a plug-in: the vegetation index, NDVI.

Install it beside Overfly (`pip install ./examples/ndvi`) and give its cost under `[op]` in the fleet file:

    ndvi = { mb_per_s = 60, output_ratio = 0.25 }

Jobs can then have steps with `"op": "ndvi"`. An operation must give the same bytes every time, on any
machine, so this one works in whole numbers.
"""

from collections.abc import Sequence

import numpy as np

from overfly.imaging.operations import Context, mosaic
from overfly.imaging.raster import Raster

WATER, BARE, LUSH = np.array([(40, 80, 140), (226, 204, 150), (8, 96, 40)])


def ndvi(inputs: Sequence[Raster], context: Context) -> Raster:
    # A step may have several inputs. `mosaic` makes one raster of them, of the size that is wanted.
    scene = mosaic(inputs, context)
    red, infrared = scene.pixels[:, :, 0].astype(int), scene.pixels[:, :, 3].astype(int)
    index = 127 * (infrared - red) // np.maximum(infrared + red, 1)

    greenness = index.clip(0, 90)[:, :, None]
    colour = np.where(index[:, :, None] < -10, WATER, BARE + (LUSH - BARE) * greenness // 90)
    pixels = np.dstack([colour, 128 + index]).astype(np.uint8)
    pixels[~scene.has_data] = 0
    return Raster(pixels, scene.grid, scene.area, measure="NDVI, 128 + 127 x")
