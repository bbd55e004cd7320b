"""Reads a finished product's metadata, and makes a quicklook of it."""

import io
import struct
import zlib

import msgspec
import numpy as np
import tifffile

from overfly.imaging.cog import Provenance
from overfly.imaging.raster import Pixels
from overfly.model.errors import InputError

QUICKLOOK_SIDE = 512
HEAD_BYTES = 4 << 20
"""How many bytes from the start of a product `describe` and `quicklook` need.

The TIFF directories and the smallest overview come first in the file.
"""


def describe(product: bytes) -> Provenance:
    """Return the metadata in a product's GeoTIFF: its bounds, size and bands, and the captures it was made from."""
    try:
        with tifffile.TiffFile(io.BytesIO(product)) as tiff:
            return msgspec.json.decode(tiff.pages.first.description, type=Provenance)
    except (ValueError, IndexError, struct.error, msgspec.DecodeError) as error:
        raise _not_a_product(error) from error


def quicklook(product: bytes) -> bytes:
    """Return a PNG preview of `product`, 256 to 512 pixels on its longer side and transparent where it has no data."""
    try:
        with tifffile.TiffFile(io.BytesIO(product)) as tiff:
            pixels: Pixels = tiff.pages[-1].asarray()
    except (ValueError, IndexError, struct.error) as error:
        raise _not_a_product(error) from error
    pixels[:, :, 3] = np.where(pixels.any(axis=2), 255, 0)
    zoom = max(1, QUICKLOOK_SIDE // max(pixels.shape))
    return _png(pixels.repeat(zoom, axis=0).repeat(zoom, axis=1))


def _not_a_product(error: Exception) -> InputError:
    return InputError(f"this is not a whole Overfly product ({error}). Download it again.")


def _png(rgba: Pixels) -> bytes:
    def chunk(kind: bytes, body: bytes) -> bytes:
        return struct.pack(">I", len(body)) + kind + body + struct.pack(">I", zlib.crc32(kind + body))

    height, width, _ = rgba.shape
    header = struct.pack(">IIBBBBB", width, height, 8, 6, 0, 0, 0)
    rows = zlib.compress(b"".join(b"\0" + row.tobytes() for row in rgba))
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", header) + chunk(b"IDAT", rows) + chunk(b"IEND", b"")
