"""Operations as plug-ins, one for each kind of result: a picture of the vegetation index, its values, and water.

Install it beside Overfly (`pip install ./examples/ndvi`) and give their costs under `[op]` in the fleet file:

    ndvi = { mb_per_s = 60, output_ratio = 0.25 }
    ndvi_values = { mb_per_s = 60, output_ratio = 0.25, yields = "layers" }
    water = { mb_per_s = 60, output_ratio = 0.05, yields = "detections" }

Jobs can then have steps with `"op": "ndvi"`. An operation must give the same bytes every time, on any
machine, so these work in whole numbers, or divide them once, which IEEE 754 fixes.
"""

from collections.abc import Sequence

import numpy as np

from overfly.imaging.operations import Context, mosaic
from overfly.imaging.raster import Band, Detections, Layers, Raster

WATER, BARE, LUSH = np.array([(40, 80, 140), (226, 204, 150), (8, 96, 40)])
SMALLEST_PIXELS = 16


def ndvi(inputs: Sequence[Raster], context: Context) -> Raster:
    # A step may have several inputs. `mosaic` makes one raster of them, of the size that is wanted.
    scene = mosaic(inputs, context)
    red, infrared = scene.pixels[:, :, 0].astype(int), scene.pixels[:, :, 3].astype(int)
    index = 127 * (infrared - red) // np.maximum(infrared + red, 1)

    greenness = index.clip(0, 90)[:, :, None]
    colour = np.where(index[:, :, None] < -10, WATER, BARE + (LUSH - BARE) * greenness // 90)
    pixels = np.dstack([colour, 128 + index]).astype(np.uint8)
    pixels[~scene.has_data] = 0
    return Raster(pixels, scene.grid, scene.area, measure="NDVI", scale=1 / 127, offset=-128 / 127)


def ndvi_values(inputs: Sequence[Raster], context: Context) -> Layers:
    # One band of float32 takes as many bytes as a raster's four. For more, use `context.grid_over`.
    scene = mosaic(inputs, context)
    red, infrared = scene.pixels[:, :, 0].astype(np.float32), scene.pixels[:, :, 3].astype(np.float32)
    index = np.where(scene.has_data, (infrared - red) / np.maximum(infrared + red, 1), np.nan)
    return Layers(index[:, :, None], scene.grid, (Band("NDVI"),), nodata=np.nan)


def water(inputs: Sequence[Raster], context: Context) -> Detections:
    """Outline each body of water."""
    from rasterio.features import (  # Every step pays for its imports, so only this one loads GDAL.
        shapes,
        sieve,
    )

    from overfly.imaging.imagery import affine_of

    scene = mosaic(inputs, context)  # A step that yields detections gets every pixel.
    is_water = scene.has_data & (scene.pixels[:, :, 3] < scene.pixels[:, :, 0])
    bodies = sieve(is_water.astype(np.uint8), SMALLEST_PIXELS)
    outlines = shapes(bodies, bodies == 1, transform=affine_of(scene.grid))
    return Detections(
        [{"type": "Feature", "geometry": outline, "properties": {"kind": "water"}} for outline, _ in outlines]
    )
