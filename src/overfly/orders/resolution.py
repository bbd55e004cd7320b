"""How sharp a fleet's products are, and how large a part of an order may be."""

import math
from collections.abc import Iterable
from itertools import accumulate, takewhile
from operator import mul
from statistics import median_high

from overfly.imaging.camera import TILE_DEG
from overfly.imaging.grid import LONGEST_DEG_M
from overfly.imaging.raster import BANDS
from overfly.model.fleets.fleet import BUILT_IN_OPS, Fleet
from overfly.orders.recipes import RECIPES, TILE_MB, recipe_named

TILE_M = LONGEST_DEG_M * TILE_DEG
_SHARE_OF_STORE = 0.8
"""All the outputs of a part take at most this share of what plans may book, so it does not need an empty satellite."""


def resolutions_m(fleet: Fleet) -> dict[str, float]:
    """Return the longest side of a pixel for each recipe that the fleet can serve, with tiles of `TILE_MB`."""
    resolutions = {}
    for name in (*RECIPES, *(op for op in fleet.ops if op not in BUILT_IN_OPS)):
        if (recipe := recipe_named(name, fleet.each_tile)).ops <= fleet.ops.keys():
            # Detections have no pixels, so theirs are those of the image in which they are found.
            rasters = takewhile(lambda op: fleet.ops[op].yields != "detections", recipe.chain)
            product_mb = TILE_MB * math.prod(fleet.ops[op].pixel_ratio for op in rasters)
            resolutions[name] = TILE_M * math.sqrt(
                fleet.settings.byte_scale * BANDS / max(1e6 * product_mb, 1e-9)
            )
    return resolutions


def joinable(fleet: Fleet, recipes: Iterable[str]) -> list[str]:
    """Return the recipes whose products a mosaic at a station can join.

    Detections cannot be joined, since an object on a seam would count once for each part.
    """
    has_processors = any(station.processors for station in fleet.stations)
    return [it for it in recipes if has_processors and fleet.ops[it].yields == "raster"]


def parts_mb(fleet: Fleet, recipes: Iterable[str]) -> dict[str, float]:
    """Return for each recipe the most that one part should capture, so that most satellites could take it."""
    room_mb = _SHARE_OF_STORE * median_high(fleet.plannable_storage_mb(it.name) for it in fleet.satellites)
    ratios = {
        name: (fleet.ops[op].output_ratio for op in recipe_named(name, fleet.each_tile).chain)
        for name in recipes
    }
    return {name: room_mb / sum(accumulate(its, mul, initial=1)) for name, its in ratios.items()}
