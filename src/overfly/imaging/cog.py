"""Writes a product: a Cloud Optimized GeoTIFF in EPSG:4326, with its provenance as JSON in the description.

All directories come first, then the tiles, smallest overview first. This module writes the bytes itself, without
compression, because its checksum must not depend on a machine's version of GDAL or zlib.
"""

import math
import struct
from html import escape

import msgspec
import numpy as np

from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.raster import BANDS, Pixels, Raster, Shot

TILE = 512
BIG_BYTES = 2**32 - 2**24
"""The size of pixel data from which a product is written as a BigTIFF, because offsets may not fit in 32 bits."""

_Field = tuple[str, list[int] | list[float] | bytes]
"""A TIFF field: the `struct` letter of its type, and its values."""
_TYPE_CODES = {"B": 2, "H": 3, "I": 4, "d": 12, "Q": 16}
_GEO_KEYS = [1, 1, 0, 3, 1024, 0, 1, 2, 1025, 0, 1, 1, 2048, 0, 1, 4326]
"""The GeoTIFF key directory. It says that coordinates are geographic, in EPSG:4326, and that a pixel is an area."""


class Provenance(msgspec.Struct, frozen=True):
    """The metadata that a product carries."""

    bounds: Bounds
    width: int
    height: int
    bands: tuple[str, ...]
    shots: tuple[Shot, ...]
    lineage: str
    """A digest of every operation and input behind the product."""


def write_cog(raster: Raster, lineage: bytes) -> bytes:
    """Return `raster` as a Cloud Optimized GeoTIFF. Its grid must be north-up and cover exactly `raster.area`."""
    steps = [2**level for level in reversed(range(len(level_shapes(raster.grid))))]
    tiles = (tile.data for step in steps for tile in _cut(raster.pixels[::step, ::step]))
    return b"".join([cog_head(raster, lineage), *tiles])


def level_shapes(grid: Grid) -> list[tuple[int, int]]:
    """Return the height and width of the image, and then of each overview."""
    shapes = [(grid.height, grid.width)]
    while max(shapes[-1]) > TILE:
        shapes.append(((shapes[-1][0] + 1) // 2, (shapes[-1][1] + 1) // 2))
    return shapes


def tile_shape(height: int, width: int) -> tuple[int, int]:
    """Return a tile's height and width. A small image is one tile, padded to TIFF's multiple of 16 pixels."""
    return min(TILE, height + -height % 16), min(TILE, width + -width % 16)


def tile_count(height: int, width: int) -> int:
    return -(-height // TILE) * -(-width // TILE)


def cog_head(raster: Raster, lineage: bytes) -> bytes:
    """Return the TIFF header and directories, which come before the pixel data and do not depend on its values."""
    shapes = level_shapes(raster.grid)
    counts = [tile_count(*shape) for shape in shapes]
    tile_bytes = [math.prod(tile_shape(*shape)) * BANDS for shape in shapes]
    sizes = [count * size for count, size in zip(counts, tile_bytes, strict=True)]
    big = sum(sizes) >= BIG_BYTES
    directories = [_image_fields(*shape) for shape in shapes]
    directories[0] |= _main_fields(raster, lineage)

    def head(data_start: int) -> bytes:
        for i, fields in enumerate(directories):
            first = data_start + sum(sizes[i + 1 :])
            offsets = list(range(first, first + sizes[i], tile_bytes[i]))
            fields[324] = "Q" if big else "I", offsets  # TileOffsets
        out = b"II" + (struct.pack("<HHHQ", 43, 8, 0, 16) if big else struct.pack("<HI", 42, 8))
        for fields in directories:
            out += _directory(fields, len(out), big=big, last=fields is directories[-1])
        return out

    return head(len(head(0)))


def _cut(pixels: Pixels) -> list[Pixels]:
    """Cut an image into tiles, row by row."""
    height, width, _ = pixels.shape
    down, across = tile_shape(height, width)
    tiles = []
    for top in range(0, height, down):
        for left in range(0, width, across):
            part = pixels[top : top + down, left : left + across]
            tiles.append(np.zeros((down, across, BANDS), np.uint8))
            tiles[-1][: part.shape[0], : part.shape[1]] = part
    return tiles


def _image_fields(height: int, width: int) -> dict[int, _Field]:
    down, across = tile_shape(height, width)
    return {
        254: ("I", [1]),  # NewSubfileType: an overview
        256: ("I", [width]),  # ImageWidth
        257: ("I", [height]),  # ImageLength
        258: ("H", [8] * BANDS),  # BitsPerSample
        259: ("H", [1]),  # Compression: none
        262: ("H", [2]),  # PhotometricInterpretation: RGB
        277: ("H", [BANDS]),  # SamplesPerPixel
        284: ("H", [1]),  # PlanarConfiguration: bands interleaved
        322: ("H", [across]),  # TileWidth
        323: ("H", [down]),  # TileLength
        325: ("I", [down * across * BANDS] * tile_count(height, width)),  # TileByteCounts
        338: ("H", [0]),  # ExtraSamples: the fourth band is not alpha
        42113: ("B", b"0\0"),  # GDAL_NODATA
    }


def _main_fields(raster: Raster, lineage: bytes) -> dict[int, _Field]:
    grid, bands = raster.grid, ("red", "green", "blue", raster.measure)
    provenance = Provenance(raster.area, grid.width, grid.height, bands, raster.shots, lineage.hex())
    names = "".join(
        f'<Item name="DESCRIPTION" sample="{i}" role="description">{escape(name)}</Item>'
        for i, name in enumerate(bands)
    )
    return {
        254: ("I", [0]),  # NewSubfileType: the image itself
        270: ("B", msgspec.json.encode(provenance) + b"\0"),  # ImageDescription
        33550: ("d", [grid.lon_per_column, -grid.lat_per_row, 0]),  # ModelPixelScale
        33922: ("d", [0, 0, 0, grid.lon, grid.lat, 0]),  # ModelTiepoint
        34735: ("H", _GEO_KEYS),  # GeoKeyDirectory
        42112: ("B", f"<GDALMetadata>{names}</GDALMetadata>\0".encode()),  # GDAL_METADATA
    }


def _directory(fields: dict[int, _Field], start: int, *, big: bool, last: bool) -> bytes:
    """Encode one image file directory, followed by the values that are too long for their entries."""
    count, offset = struct.Struct("<Q" if big else "<H"), struct.Struct("<Q" if big else "<I")
    values_start = start + count.size + len(fields) * (4 + 2 * offset.size) + offset.size
    entries, overflow = count.pack(len(fields)), b""
    for tag, (letter, values) in sorted(fields.items()):
        packed = values if isinstance(values, bytes) else struct.pack(f"<{len(values)}{letter}", *values)
        entries += struct.pack("<HH", tag, _TYPE_CODES[letter]) + offset.pack(len(values))
        if len(packed) <= offset.size:
            entries += packed.ljust(offset.size, b"\0")
        else:
            entries += offset.pack(values_start + len(overflow))
            overflow += packed + bytes(len(packed) % 2)
    return entries + offset.pack(0 if last else values_start + len(overflow)) + overflow
