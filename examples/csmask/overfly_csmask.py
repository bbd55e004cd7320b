"""A cloud mask as a plug-in: the neural network of `ukis-csmask` (Wieland, Li and Martinis, 2019), for four bands.

Install it beside Overfly (`pip install ./examples/csmask`), and give its cost under `[op]` in the fleet file:

    csmask = { mb_per_s = 10, output_ratio = 0.6, time_limit_s = 300, memory_limit_mb = 2000 }

A job can then use `"op": "csmask"` in place of `cloud_mask`. It is for real imagery: the model has never seen the
synthetic Earth. It computes in floating point, so run `overfly check` on the same kind of processor as the fleet.
"""

import warnings
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from scipy import ndimage
from ukis_csmask.mask import CSmask

from overfly.imaging.operations import Context, mosaic
from overfly.imaging.raster import FULL_REFLECTANCE, Raster

CLOUD = 1
"""The model's class for cloud. It also finds shadow, which is kept, as the built-in mask keeps it."""


def csmask(inputs: Sequence[Raster], context: Context) -> Raster:
    return mosaic([_without_clouds(raster) for raster in inputs], context)


def _without_clouds(raster: Raster) -> Raster:
    if not raster.has_data.any():
        return raster
    # The model would take a black gap for shadow and its rim for cloud, so each gap is filled from its nearest pixel.
    nearest = ndimage.distance_transform_edt(~raster.has_data, return_distances=False, return_indices=True)
    reflectance = raster.pixels[tuple(nearest)].astype(np.float32) / FULL_REFLECTANCE
    with warnings.catch_warnings(action="ignore"):  # about images that are smaller than the model's tiles
        model = CSmask(
            reflectance, ["red", "green", "blue", "nir"], intra_op_num_threads=1, inter_op_num_threads=1
        )
    is_cloud = ndimage.binary_dilation(model.csm[:, :, 0] == CLOUD)
    return replace(raster, pixels=raster.pixels * ~is_cloud[:, :, None])
