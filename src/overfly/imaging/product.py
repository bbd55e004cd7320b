"""Reads a finished product's metadata, and the smallest version of its image."""

import io
import math
import struct
from typing import Any

import msgspec
import tifffile
from numpy.typing import NDArray

from overfly.imaging.feature_collection import read_provenance
from overfly.imaging.provenance import Provenance
from overfly.model.errors import InputError
from overfly.model.jobs.job_format import GEOJSON, product_type

HEAD_BYTES = 4 << 20
"""How many bytes from the start of a product `describe` and `quicklook` need.

The TIFF directories and the smallest overview come first in the file.
"""
_MOST_BYTES = 4 * HEAD_BYTES


def describe(product: bytes) -> Provenance:
    """Return the metadata in a product: its bounds, size and bands, and the captures it was made from."""
    try:
        if product_type(product) == GEOJSON:
            return read_provenance(product)
        with tifffile.TiffFile(io.BytesIO(product)) as tiff:
            return msgspec.json.decode(tiff.pages.first.description, type=Provenance)
    except (ValueError, IndexError, struct.error, msgspec.DecodeError) as error:
        raise _not_a_product(error) from error


def smallest_image(product: bytes) -> NDArray[Any]:
    """Return a GeoTIFF product's smallest overview, or its image if it has none, by row, column and band."""
    try:
        with tifffile.TiffFile(io.BytesIO(product)) as tiff:
            page = tiff.pages[-1].aspage()
            tiles_bytes = math.prod(page.chunks) * math.prod(page.chunked) * page.bitspersample // 8
            # Its maker may have been taken over, and a few bytes can describe an image of any size.
            if page.compression != 1 or max(page.nbytes, tiles_bytes, sum(page.databytecounts)) > _MOST_BYTES:
                raise ValueError("its smallest image is compressed, or is not small")
            values = page.asarray(squeeze=False)
            return values.reshape(values.shape[-3:])
    except (ValueError, IndexError, struct.error) as error:
        raise _not_a_product(error) from error


def _not_a_product(error: Exception) -> InputError:
    return InputError(f"this is not a whole Overfly product ({error}). Download it again.")
