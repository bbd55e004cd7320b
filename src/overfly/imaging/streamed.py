"""Renders a capture that is too large for memory, about a megabyte at a time, in the order of its bytes.

If the capture is itself the job's product, it is rendered directly on a north-up grid, and each overview on a coarser
one. The whole image is never in memory, so it cannot be rectified or downsampled afterwards.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import chain

import numpy as np
from msgspec.structs import replace

from overfly.imaging.camera import Earth
from overfly.imaging.clipping import ordered
from overfly.imaging.cog import cog_head, level_shapes, tile_count, tile_shape
from overfly.imaging.encoding import encode
from overfly.imaging.grid import Grid, grid_over
from overfly.imaging.raster import BANDS, Raster, Words, as_pixels

_STRIP_PIXELS = 1 << 18
_IMAGE_SHARE = 3 / 4
"""The full image's share of a product's bytes. The overviews take the rest."""


@dataclass(frozen=True, slots=True)
class StreamedCapture:
    size_bytes: int
    chunks: Iterator[bytes]

    def parts(self, count: int) -> Iterator[bytes]:
        """Yield the capture's bytes in `count` nearly equal parts, to be stored as the output's pieces."""
        drawn = bytearray()
        for index in range(count):
            size = self.size_bytes * (index + 1) // count - self.size_bytes * index // count
            while len(drawn) < size:
                drawn += next(self.chunks)
            part, drawn = bytes(memoryview(drawn)[:size]), drawn[size:]
            yield part


def stream_capture(
    earth: Earth, thumbnail: Raster, pixels: int, epoch: datetime, *, product: bool
) -> StreamedCapture:
    """Return the capture of which `thumbnail` is the smallest picture."""
    [shot] = thumbnail.shots
    grid = (
        grid_over(thumbnail.area, round(pixels * _IMAGE_SHARE)) if product else thumbnail.grid.resized(pixels)
    )
    frame = replace(thumbnail, pixels=thumbnail.pixels[:0], grid=grid)
    has_none = shot.lacks_infrared and thumbnail.unmeasured is None
    # The thumbnail could miss a narrow strip of a scene without near infrared, so each part is asked as it is drawn.
    if not has_none and earth.may_lack_infrared(grid, shot.time_s):
        shots = (replace(shot, lacks_infrared=True),)
        frame = replace(frame, shots=shots, unmeasured=np.zeros(frame.words.shape, np.bool_))
    return _tiled(earth, frame, shot.time_s, epoch) if product else _in_rows(earth, frame, shot.time_s)


def _drawn(earth: Earth, frame: Raster, window: Grid, time_s: float) -> Words:
    """Return a part of the capture. If `frame` states its unmeasured pixels, those have 0 for near infrared."""
    words = earth.seen(window, time_s)
    if frame.unmeasured is not None:
        as_pixels(words := words.copy())[earth.lacks_infrared(window, time_s), BANDS - 1] = 0
    return words


def _in_rows(earth: Earth, frame: Raster, time_s: float) -> StreamedCapture:
    grid, head = frame.grid, encode(frame, b"")
    rows = max(1, _STRIP_PIXELS // grid.width)
    strips = (
        _drawn(earth, frame, grid.window(top, 0, min(rows, grid.height - top), grid.width), time_s).tobytes()
        for top in range(0, grid.height, rows)
    )
    return StreamedCapture(len(head) + grid.width * grid.height * BANDS, chain([head], strips))


def _tiled(earth: Earth, frame: Raster, time_s: float, epoch: datetime) -> StreamedCapture:
    shapes = level_shapes(frame.layers)

    def tiles() -> Iterator[bytes]:
        for level, (height, width) in reversed(list(enumerate(shapes))):
            down, across = tile_shape(height, width)
            for top in range(0, height, down):
                for left in range(0, width, across):
                    rows, columns = min(down, height - top), min(across, width - left)
                    tile = np.zeros((down, across), np.uint32)
                    window = frame.grid.window(top, left, rows, columns, 2**level)
                    tile[:rows, :columns] = _drawn(earth, frame, window, time_s)
                    if frame.shots[0].outline:
                        tile[:rows, :columns] *= ordered(window, frame.shots)
                    if frame.shots[0].lacks_infrared and frame.unmeasured is None:
                        as_pixels(tile)[..., 3] = 0
                    yield tile.tobytes()

    present = [[True] * tile_count(*shape) for shape in shapes]
    head = cog_head(frame.layers, b"", epoch, present, tags=earth.tags(frame.grid, time_s))
    pixels = sum(tile_count(*shape) * int(np.prod(tile_shape(*shape))) for shape in shapes)
    return StreamedCapture(len(head) + pixels * BANDS, chain([head], tiles()))
