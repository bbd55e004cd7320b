"""Writes a product: a Cloud Optimized GeoTIFF in EPSG:4326, with its provenance as JSON in the description.

All directories come first, then the tiles, smallest overview first. This module writes the bytes itself, without
compression, because its checksum must not depend on a machine's version of GDAL or zlib. A *sparse* product, of an
area that fills little of its box, has small tiles and leaves out those without data.
"""

import math
import struct
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from functools import lru_cache
from html import escape
from itertools import accumulate
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from overfly.imaging.provenance import Provenance, TileMaking, provenance_of
from overfly.imaging.raster import Band, Layers, filled, has_data
from overfly.imaging.rims import rim_of

TILE, SPARSE_TILE = 512, 64
SMALLEST_OVERVIEW_BYTES = 1 << 20
"""Overviews are added until one is no larger than this, and no more than `TILE` pixels across."""
BIG_BYTES = 2**32 - 2**24
"""The size of pixel data from which a product is written as a BigTIFF, because offsets may not fit in 32 bits."""

_Field = tuple[str, list[int] | list[float] | bytes]
"""A TIFF field: the `struct` letter of its type, and its values."""
_TYPE_CODES = {"B": 2, "H": 3, "I": 4, "d": 12, "Q": 16}
_SAMPLE_FORMATS = {"u": 1, "i": 2, "f": 3}
_GEO_KEYS = [1, 1, 0, 3, 1024, 0, 1, 2, 1025, 0, 1, 1, 2048, 0, 1, 4326]
"""The GeoTIFF key directory. It says that coordinates are geographic, in EPSG:4326, and that a pixel is an area."""


def write_cog(
    layers: Layers,
    lineage: bytes,
    epoch: datetime,
    *,
    sparse: bool = False,
    tags: dict[str, str] | None = None,
    tile: TileMaking | None = None,
) -> bytes:
    """Return `layers` as a Cloud Optimized GeoTIFF. The times of its shots count from `epoch`."""
    side = SPARSE_TILE if sparse else TILE
    levels = [_cut(values, layers.nodata, side, sparse=sparse) for values in _levels(layers)]
    present = [[tile is not None for tile in tiles] for tiles in levels]
    head = cog_head(layers, lineage, epoch, present, side, tags=tags, tile=tile)
    return b"".join([head, *(tile.data for tiles in reversed(levels) for tile in tiles if tile is not None)])


def level_shapes(layers: Layers) -> list[tuple[int, int]]:
    """Return the height and width of the image, and then of each overview."""
    shapes = [(layers.grid.height, layers.grid.width)]
    while max(shapes[-1]) > TILE or math.prod(shapes[-1]) * _pixel_bytes(layers) > SMALLEST_OVERVIEW_BYTES:
        shapes.append(((shapes[-1][0] + 1) // 2, (shapes[-1][1] + 1) // 2))
    return shapes


def tile_shape(height: int, width: int, side: int = TILE) -> tuple[int, int]:
    """Return a tile's height and width. A small image is one tile, padded to TIFF's multiple of 16 pixels."""
    return min(side, height + -height % 16), min(side, width + -width % 16)


def tile_count(height: int, width: int) -> int:
    return -(-height // TILE) * -(-width // TILE)


def cog_head(
    layers: Layers,
    lineage: bytes,
    epoch: datetime,
    present: Sequence[Sequence[bool]],
    side: int = TILE,
    *,
    tags: dict[str, str] | None = None,
    tile: TileMaking | None = None,
) -> bytes:
    """Return the TIFF header and directories, which come before the pixel data and do not depend on its values.

    `present` says which tiles are stored, for the image and then for each overview.
    """
    shapes = level_shapes(layers)
    sizes = [
        [math.prod(tile_shape(*shape, side)) * _pixel_bytes(layers) * is_there for is_there in tiles]
        for shape, tiles in zip(shapes, present, strict=True)
    ]
    big = sum(map(sum, sizes)) >= BIG_BYTES
    directories = [_image_fields(layers, *shape, side) for shape in shapes]
    directories[0] |= _main_fields(layers, provenance_of(layers, lineage, tile), epoch, tags or {})

    for fields, tiles in zip(directories, sizes, strict=True):
        fields[325] = "I", tiles  # TileByteCounts
        fields[324] = "Q" if big else "I", tiles  # TileOffsets, which are not known until all sizes are
    out = b"II" + (struct.pack("<HHHQ", 43, 8, 0, 16) if big else struct.pack("<HI", 42, 8))
    start = len(out) + sum(_directory_bytes(fields, big=big) for fields in directories)
    for fields, tiles in zip(reversed(directories), reversed(sizes), strict=True):
        *starts, start = accumulate(tiles, initial=start)
        fields[324] = (
            fields[324][0],
            [first if size else 0 for first, size in zip(starts, tiles, strict=True)],
        )
    for fields in directories:
        out += _directory(fields, len(out), big=big, last=fields is directories[-1])
    return out


def _levels(layers: Layers) -> Iterator[NDArray[Any]]:
    """Yield the image, and then its overviews. Each takes every second pixel of the one before, but keeps the rim."""
    yield layers.values
    if (count := len(level_shapes(layers))) == 1:
        return
    rows, columns = rim_of(layers.grid, layers.shots).pixels
    shown = has_data(layers.values[None, rows, columns], layers.nodata)[0]
    rows, columns = rows[shown], columns[shown]
    for level in range(1, count):
        values, down, across = layers.values[:: 2**level, :: 2**level], rows >> level, columns >> level
        [missed] = np.nonzero(~has_data(values[None, down, across], layers.nodata)[0])
        if len(missed):
            _, firsts = np.unique(down[missed] * values.shape[1] + across[missed], return_index=True)
            values, chosen = values.copy(), missed[firsts]
            values[down[chosen], across[chosen]] = layers.values[rows[chosen], columns[chosen]]
        yield values


def _pixel_bytes(layers: Layers) -> int:
    return len(layers.bands) * layers.values.itemsize


def _cut(values: NDArray[Any], nodata: float, side: int, *, sparse: bool) -> list[NDArray[Any] | None]:
    """Cut an image into tiles, row by row. If it is `sparse`, a tile without data is None."""
    height, width, bands = values.shape
    down, across = tile_shape(height, width, side)
    tiles: list[NDArray[Any] | None] = []
    for top in range(0, height, down):
        strip = values[top : top + down]
        used = has_data(strip, nodata) if sparse else None
        for left in range(0, width, across):
            if used is not None and not used[:, left : left + across].any():
                tiles.append(None)
                continue
            part, tile = strip[:, left : left + across], filled((down, across, bands), nodata, values.dtype)
            tile[: part.shape[0], : part.shape[1]] = part
            tiles.append(tile)
    return tiles


def _image_fields(layers: Layers, height: int, width: int, side: int) -> dict[int, _Field]:
    (down, across), bands, kind = tile_shape(height, width, side), len(layers.bands), layers.values.dtype
    colours = 3 if [band.name for band in layers.bands[:3]] == ["red", "green", "blue"] else 1
    fields: dict[int, _Field] = {
        254: ("I", [1]),  # NewSubfileType: an overview
        256: ("I", [width]),  # ImageWidth
        257: ("I", [height]),  # ImageLength
        258: ("H", [8 * kind.itemsize] * bands),  # BitsPerSample
        259: ("H", [1]),  # Compression: none
        262: ("H", [2 if colours == 3 else 1]),  # PhotometricInterpretation: RGB, or grey
        277: ("H", [bands]),  # SamplesPerPixel
        284: ("H", [1]),  # PlanarConfiguration: bands interleaved
        322: ("H", [across]),  # TileWidth
        323: ("H", [down]),  # TileLength
        42113: ("B", f"{layers.nodata:.17g}\0".encode()),  # GDAL_NODATA
    }
    if bands > colours:
        fields[338] = "H", [0] * (bands - colours)  # ExtraSamples: none of them is alpha
    if kind.kind != "u":
        fields[339] = "H", [_SAMPLE_FORMATS[kind.kind]] * bands  # SampleFormat
    return fields


def _main_fields(
    layers: Layers, about: Provenance, epoch: datetime, tags: dict[str, str]
) -> dict[int, _Field]:
    grid, captured = layers.grid, epoch + timedelta(seconds=min(shot.time_s for shot in layers.shots))
    return {
        254: ("I", [0]),  # NewSubfileType: the image itself
        270: ("B", msgspec.json.encode(about) + b"\0"),  # ImageDescription
        306: ("B", f"{captured:%Y:%m:%d %H:%M:%S}\0".encode()),  # DateTime
        33550: ("d", [grid.lon_per_column, -grid.lat_per_row, 0]),  # ModelPixelScale
        33922: ("d", [0, 0, 0, grid.lon, grid.lat, 0]),  # ModelTiepoint
        34735: ("H", _GEO_KEYS),  # GeoKeyDirectory
        42112: ("B", _gdal_metadata(layers.bands, tuple(tags.items()))),  # GDAL_METADATA
    }


@lru_cache(maxsize=16)
def _gdal_metadata(bands: tuple[Band, ...], tags: tuple[tuple[str, str], ...]) -> bytes:
    """GDAL unescapes each value twice."""
    items = "".join(
        f'<Item name="{role.upper()}" sample="{i}" role="{role}">{escape(escape(str(value)))}</Item>'
        for i, band in enumerate(bands)
        for role, value in (("description", band.name), ("scale", band.scale), ("offset", band.offset))
    )
    items += "".join(f'<Item name="{name}">{escape(escape(value))}</Item>' for name, value in tags)
    return f"<GDALMetadata>{items}</GDALMetadata>\0".encode()


def _directory_bytes(fields: dict[int, _Field], *, big: bool) -> int:
    """Return the length of what `_directory` encodes."""
    count, offset = (8, 8) if big else (2, 4)
    sizes = (len(values) * struct.calcsize(letter) for letter, values in fields.values())
    return (
        count
        + len(fields) * (4 + 2 * offset)
        + offset
        + sum(size + size % 2 for size in sizes if size > offset)
    )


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
