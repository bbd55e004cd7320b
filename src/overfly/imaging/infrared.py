"""Keeps the green that stands in for a missing near infrared out of every product.

The cloud mask needs a fourth band to tell water, and every recipe has that mask. So between steps, a capture of a scene
with three bands has a copy of green there, and its shot says so.
"""

from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.encoding import encode
from overfly.imaging.raster import NEAR_INFRARED, Raster, Result
from overfly.imaging.windows import infrared_gaps
from overfly.model.errors import OverflyError

_SPECKS_APART = 11


def without_stand_in(op: str, run: Callable[[Sequence[Result]], Result], inputs: Sequence[Result]) -> Result:
    """Return what a plug-in makes of `inputs`, or raise `OverflyError` if that depends on a band which they lack.

    Nothing says which bands a plug-in reads. So it then runs again with a very different stand-in, and must agree.
    """
    result = run(inputs)
    others = [_with_specks(it) if isinstance(it, Raster) and infrared_gaps(it) else it for it in inputs]
    if all(one is other for one, other in zip(inputs, others, strict=True)):
        return result
    again = run(others)
    if isinstance(result, Raster) and isinstance(again, Raster) and result.measure == NEAR_INFRARED:
        if np.array_equal(result.pixels, again.pixels) and result.has_data.any():
            return replace(
                result, measure="measurement"
            )  # Its fourth band is its own, and must not be emptied.
        if np.array_equal(result.pixels[..., :3], again.pixels[..., :3]):
            return result
    elif encode(result, b"") == encode(again, b""):
        return result
    raise OverflyError(
        f"the plug-in for {op} needs near infrared, and the scene has none. An operator must give it that band"
    )


def _with_specks(raster: Raster) -> Raster:
    """Return a raster whose stand-in is black with white specks, which moves any index, threshold or contrast."""
    pixels = raster.pixels.copy()
    for box in infrared_gaps(raster):
        specks: NDArray[np.uint8] = np.ones(pixels[box].shape[:2], np.uint8)
        specks[::_SPECKS_APART, ::_SPECKS_APART] = 255
        pixels[box][..., 3] = specks * (raster.words[box] != 0)
    pixels.setflags(write=False)
    return replace(raster, pixels=pixels)
