"""Compares a pixel of which two pictures share only some ground. That share of it stands for the whole."""

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.raster import Words, as_pixels

_LEAST_SHARED = 128
"""The past of a pixel can be made like its present if both show so many 255ths of its ground."""


def as_shares(is_whole: NDArray[np.bool_]) -> Words:
    """Return a picture that is 255 where a pixel `is_whole`, and 1 elsewhere. Resampling it gives shares."""
    return np.ascontiguousarray(np.where(is_whole, np.uint32(0xFFFFFFFF), np.uint32(0x01010101)))


def shared_part(means: Words, shares: Words) -> Words:
    """Return the mean of each pixel's shared ground, given that of a picture which is 1 on all other ground."""
    mean, share = (as_pixels(it).astype(np.int32) - 1 for it in (means, shares))
    part = (1 + mean * 254 / np.maximum(share, 1)).round().clip(1, 255).astype(np.uint8)
    return np.asarray(part.view(np.uint32)[..., 0])


def whole_past(present: Words, now: Words, then: Words, shares: Words) -> Words:
    """Return the past of `present`, given two means that differ only by a share of each pixel's ground."""
    base, new, old, share = (as_pixels(it).astype(np.int32) for it in (present, now, then, shares))
    whole = (base + (old - new) * 255 / np.maximum(share, 1)).round().clip(1, 255).astype(np.uint8)
    return np.asarray(whole.view(np.uint32)[..., 0] * ((share[..., 0] >= _LEAST_SHARED) & (present != 0)))
