"""How sharp a fleet's products are."""

import math

from overfly.imaging.camera import TILE_DEG
from overfly.imaging.grid import KM_PER_DEG
from overfly.imaging.raster import BANDS
from overfly.model.fleet import Fleet
from overfly.orders.recipes import RECIPES, TILE_MB

_LONGEST_DEGREE = 1.005
"""The Earth is no sphere, so a degree is up to this many times `KM_PER_DEG`."""


def resolutions_m(fleet: Fleet) -> dict[str, float]:
    """Return the longest side of a pixel for each recipe that the fleet can serve, with tiles of `TILE_MB`."""
    tile_m, resolutions = 1000 * KM_PER_DEG * _LONGEST_DEGREE * TILE_DEG, {}
    for name, recipe in RECIPES.items():
        if recipe.ops <= fleet.ops.keys():
            product_mb = TILE_MB * math.prod(fleet.ops[op].output_ratio for op in recipe.chain)
            resolutions[name] = tile_m * math.sqrt(
                fleet.settings.byte_scale * BANDS / max(1e6 * product_mb, 1e-9)
            )
    return resolutions
