"""Reads an earlier scene so that each pixel stands for the same ground as in a later one.

A pixel is a mean of the ground for which its scene has data. Where either scene has gaps, or the earlier has specks
that may be cloud, two such means differ though nothing has changed. So they are compared by the ground that both show.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.clouds import without
from overfly.imaging.raster import Raster, Words, as_pixels
from overfly.imaging.scenes.resampling import averaged
from overfly.imaging.scenes.scene import Scene
from overfly.imaging.shares import as_shares, whole_past
from overfly.imaging.vegetation import summed


def by_shared_ground(
    earlier: Scene, past: Words, later: Scene, present: Raster, wanted: NDArray[np.bool_]
) -> Words:
    """Return `past`, mended where it is `wanted`. It has holes for its specks, and is on the grid of `present`."""
    grid = present.grid
    if not (grids := [finer for scene in (earlier, later) if (finer := scene.finer(grid))]):
        return past
    finest = max(grids, key=lambda it: it.width)
    then, now = earlier.read(finest), later.read(finest)

    def mean(picture: Words) -> Words:
        return averaged(replace(now, pixels=as_pixels(picture)), grid)

    # A gap also shifts the means within one of a scene's pixels, which is two of these.
    is_unlike, is_alike = past == 0, summed(then.has_data != now.has_data, (2, 2)) == 0
    if not is_alike.all():
        is_unlike |= mean(as_shares(is_alike)) & 255 < 255
    if not (is_unlike & wanted).any():
        return past
    in_both = (
        is_alike & (without(then, earlier.cloud_in(then)) != 0) & (without(now, later.cloud_in(now)) != 0)
    )
    pictures = now.words, np.where(in_both, then.words, now.words), as_shares(in_both) * now.has_data
    return np.where(is_unlike, whole_past(present.words, *map(mean, pictures)), past)
