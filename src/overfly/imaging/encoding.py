"""The format of an output between steps: a length, a MessagePack header, and the raw pixels."""

from collections.abc import Sequence
from hashlib import blake2b

import google_crc32c
import msgspec
import numpy as np

from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.raster import BANDS, Raster, Shot


class _Header(msgspec.Struct, array_like=True):
    lineage: bytes
    grid: Grid
    area: Bounds
    measure: str
    shots: tuple[Shot, ...]


_LINEAGE_BYTES = 16
_write_header = msgspec.msgpack.Encoder().encode
_read_header = msgspec.msgpack.Decoder(_Header).decode


def encode(raster: Raster, lineage: bytes) -> bytes:
    header = _write_header(_Header(lineage, raster.grid, raster.area, raster.measure, raster.shots))
    padding = bytes(-len(header) % BANDS)  # kernels read whole pixels, so keep them aligned
    return b"".join((len(header).to_bytes(4, "little"), header, padding, raster.pixels.data))


def decode(data: bytes) -> Raster:
    end = _header_end(data)
    header = _read_header(data[4:end])
    pixels = np.ndarray((header.grid.height, header.grid.width, BANDS), np.uint8, data, end + -end % BANDS)
    return Raster(pixels, header.grid, header.area, header.measure, header.shots)


def lineage_of(op: str, inputs: Sequence[bytes]) -> bytes:
    """Return a digest of operation `op` and its `inputs`, in order.

    Each input's header holds its own digest, so the result covers all earlier steps. It tells two products apart even
    if their pixels are equal, as when a wrong input was all cloud.
    """
    digest = blake2b(op.encode(), digest_size=_LINEAGE_BYTES)
    for data in inputs:
        digest.update(data[: _header_end(data)] + google_crc32c.value(data).to_bytes(4, "little"))
    return digest.digest()


def _header_end(data: bytes) -> int:
    return 4 + int.from_bytes(data[:4], "little")
