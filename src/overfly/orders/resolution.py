"""How sharp a fleet's products are."""

import math

from overfly.imaging.camera import TILE_DEG
from overfly.imaging.grid import KM_PER_DEG
from overfly.imaging.raster import BANDS
from overfly.model.fleet import BUILT_IN_OPS, Fleet
from overfly.orders.recipes import RECIPES, TILE_MB, recipe_named

_LONGEST_DEGREE = 1.005
"""The Earth is no sphere, so a degree is up to this many times `KM_PER_DEG`."""


def resolutions_m(fleet: Fleet) -> dict[str, float]:
    """Return the longest side of a pixel for each recipe that the fleet can serve, with tiles of `TILE_MB`."""
    tile_m, resolutions = 1000 * KM_PER_DEG * _LONGEST_DEGREE * TILE_DEG, {}
    for name in (*RECIPES, *(op for op in fleet.ops if op not in BUILT_IN_OPS)):
        if (recipe := recipe_named(name)).ops <= fleet.ops.keys():
            # Detections have no pixels, so theirs are those of the mosaic in which they are found.
            rasters = (op for op in recipe.chain if fleet.ops[op].yields != "detections")
            product_mb = TILE_MB * math.prod(fleet.ops[op].output_ratio for op in rasters)
            resolutions[name] = tile_m * math.sqrt(
                fleet.settings.byte_scale * BANDS / max(1e6 * product_mb, 1e-9)
            )
    return resolutions
