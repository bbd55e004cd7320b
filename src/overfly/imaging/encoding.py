"""The format of an output between steps: a length, a MessagePack header, and the raw pixels or the features as JSON.

A *sparse* image, of an area that fills little of its box, keeps only the pixels that have data. They follow the
lengths of its runs of pixels, which are in turn without data and with it.

A raster's `Making`, if it has one, follows its pixels. It is no part of the lineage, from which it follows.

A raster with `unmeasured` pixels has 0 in their fourth band, and its header says so by its measure.

An input may also be another job's product, just as that was delivered.
"""

from collections.abc import Sequence
from functools import partial
from hashlib import blake2b, sha256
from typing import Any

import google_crc32c
import msgspec
import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.making import Making
from overfly.imaging.products_read import is_product, making_of_product, read_product, shots_of_product
from overfly.imaging.raster import (
    BANDS,
    NEAR_INFRARED,
    Band,
    Detections,
    Detector,
    Layers,
    Raster,
    Result,
    Shot,
    filled,
)
from overfly.imaging.stored import with_stand_in
from overfly.model import codec
from overfly.model.jobs.job import CAPTURE


class _Header(msgspec.Struct, array_like=True):
    lineage: bytes
    shots: tuple[Shot, ...]
    runs: int
    """How many runs a sparse image has. It is 0 for any other output."""


class _RasterHeader(_Header, tag=0):
    grid: Grid
    area: Bounds
    measure: str
    scale: float
    offset: float


class _EnlargedHeader(_RasterHeader, tag=0):
    """Every raster's header is read as this, but it is written only for one that was enlarged."""

    enlarged_from_deg: tuple[float, ...] = ()


class _LayersHeader(_Header, tag=1):
    grid: Grid
    bands: tuple[Band, ...]
    nodata: float
    data_type: str


class _DetectionsHeader(_Header, tag=2):
    pass


class _TileDetectionsHeader(_DetectionsHeader, tag=2):
    """Every header of detections is read as this, but it is written only for those that have a `detector`."""

    detector: Detector | None = None


_PARTLY_INFRARED = "near infrared, or 0 where that was not measured"
_LINEAGE_BYTES = 16
_ALIGNMENT = 8
"""Kernels read whole pixels, so they start at a multiple of this many bytes."""
_NO_RUNS = np.zeros(0, np.int64)
_read_header = partial(codec.decode_bare, kind=_EnlargedHeader | _LayersHeader | _TileDetectionsHeader)


def encode(result: Result, lineage: bytes, *, sparse: bool = False, making: Making | None = None) -> bytes:
    if isinstance(result, Detections):
        fields = lineage, result.shots, 0
        found = (
            _TileDetectionsHeader(*fields, result.detector) if result.detector else _DetectionsHeader(*fields)
        )
        return _joined(found, msgspec.json.encode(result.features))
    if isinstance(result, Raster) and result.unmeasured is not None:
        pixels = result.pixels.copy()
        pixels[result.unmeasured, BANDS - 1] = 0
        result = replace(result, pixels=pixels, measure=_PARTLY_INFRARED)
    values, runs = result.pixels if isinstance(result, Raster) else result.values, _NO_RUNS
    if sparse:
        has_data = result.has_data
        edges = np.flatnonzero(np.diff(has_data.ravel(), prepend=False))
        values, runs = values[has_data], np.diff(edges, prepend=0, append=has_data.size)
    common = lineage, result.shots, len(runs), result.grid
    header = (
        _RasterHeader(*common, result.area, result.measure, result.scale, result.offset)
        if isinstance(result, Raster)
        else _LayersHeader(*common, result.bands, result.nodata, values.dtype.name)
    )
    if isinstance(result, Raster) and result.enlarged_from_deg:
        header = _EnlargedHeader(**asdict(header), enlarged_from_deg=result.enlarged_from_deg)
    return _joined(header, runs.data, values.data, codec.encode_bare(making) if making else b"")


def decode(data: bytes) -> Result:
    if is_product(data):
        return read_product(data)
    end = _header_end(data)
    header, body = _read_header(data[4:end]), memoryview(data)[end + -end % _ALIGNMENT :]
    if isinstance(header, _EnlargedHeader):
        pixels = _image(body, header, BANDS, "uint8", 0)
        raster = Raster(
            pixels, header.grid, header.area, header.measure, header.shots, header.scale, header.offset
        )
        if header.measure == _PARTLY_INFRARED:
            raster = with_stand_in(replace(raster, measure=NEAR_INFRARED), pixels[..., BANDS - 1] == 0)
        return replace(raster, enlarged_from_deg=header.enlarged_from_deg)
    if isinstance(header, _LayersHeader):
        values = _image(body, header, len(header.bands), header.data_type, header.nodata)
        return Layers(values, header.grid, header.bands, header.nodata, header.shots)
    return Detections(msgspec.json.decode(body), header.shots, header.detector)


def is_capture(data: bytes) -> bool:
    """Return whether an output is straight from the camera, which is the only kind without a lineage."""
    return not (is_product(data) or _read_header(data[4 : _header_end(data)]).lineage)


def shots_in(data: bytes) -> tuple[Shot, ...]:
    """Return the captures that an output was made from, without decoding its pixels or features."""
    return shots_of_product(data) if is_product(data) else _read_header(data[4 : _header_end(data)]).shots


def making_of(data: bytes) -> Making | None:
    """Return how an output was made, if its steps can be repeated."""
    if is_product(data):
        return making if (making := making_of_product(data)) and making.is_affordable else None
    header, rest = _read_header(data[4 : _header_end(data)]), data[_body_end(data) :]
    if isinstance(header, _RasterHeader) and not header.lineage:
        making = Making(CAPTURE, 0, (), header.grid)
    elif rest:
        making = codec.decode_bare(rest, Making)
    else:
        return None
    return making if making.is_affordable else None


def lineage_of(op: str, inputs: Sequence[bytes]) -> bytes:
    """Return a digest of operation `op` and its `inputs`, in order.

    Each input's header holds its own digest, so the result covers all earlier steps. It tells two products apart even
    if their pixels are equal, as when a wrong input was all cloud.
    """
    digest = blake2b(op.encode(), digest_size=_LINEAGE_BYTES)
    for data in inputs:
        if is_product(data):
            digest.update(sha256(data).digest())
        else:
            crc32c = google_crc32c.value(data[: _body_end(data)])
            digest.update(data[: _header_end(data)] + crc32c.to_bytes(4, "little"))
    return digest.digest()


def _joined(header: _Header, *body: bytes | memoryview) -> bytes:
    packed = codec.encode_bare(header)
    return b"".join(
        (len(packed).to_bytes(4, "little"), packed, bytes(-(4 + len(packed)) % _ALIGNMENT), *body)
    )


def _image(
    body: memoryview, header: _RasterHeader | _LayersHeader, bands: int, data_type: str, nodata: float
) -> NDArray[Any]:
    shape = header.grid.height, header.grid.width, bands
    # Any holder may have changed the header, and kernels check no bounds.
    if min(shape) < 1 or np.dtype(data_type).hasobject:
        raise ValueError(f"there is no image of {shape} values of the type {data_type}")
    if not header.runs:
        return np.ndarray(shape, data_type, body)
    runs = np.frombuffer(body, np.int64, header.runs)
    values = filled(shape, nodata, data_type)
    has_data = np.repeat(np.arange(len(runs)) % 2 == 1, runs).reshape(shape[:2])
    values[has_data] = np.frombuffer(body, data_type, runs[1::2].sum() * bands, runs.nbytes).reshape(
        -1, bands
    )
    values.setflags(write=False)
    return values


def _body_end(data: bytes) -> int:
    end = _header_end(data)
    header, start = _read_header(data[4:end]), end + -end % _ALIGNMENT
    if not isinstance(header, _RasterHeader):
        return len(data)
    runs = np.frombuffer(data, np.int64, header.runs, start)
    pixels = int(runs[1::2].sum()) if header.runs else header.grid.width * header.grid.height
    return start + runs.nbytes + pixels * BANDS


def _header_end(data: bytes) -> int:
    return 4 + int.from_bytes(data[:4], "little")
