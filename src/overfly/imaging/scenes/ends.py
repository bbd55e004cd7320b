"""Finds a TIFF that is cut short. GDAL opens one, and silently does without a mask that it cannot read."""

import struct
import warnings
from pathlib import Path

import rasterio
from rasterio._err import CPLE_BaseError
from rasterio.errors import NotGeoreferencedWarning, RasterioError

from overfly.model.errors import InputError

_TIFF_LAYOUTS = {
    b"II*\0": ("<H", "<I", 12),
    b"MM\0*": (">H", ">I", 12),
    b"II+\0": ("<Q", "<Q", 20),
    b"MM\0+": (">Q", ">Q", 20),
}
"""By a file's first bytes: the formats of a directory's count and of its link to the next, and the size of an entry."""


def check_end(path: Path, place: str) -> None:
    try:
        with (
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            rasterio.open(path) as file,
        ):
            corner = (file.height - 1, file.height), (file.width - 1, file.width)
            file.read(window=corner, masked=True)
        _read_directories(path)
    except (RasterioError, CPLE_BaseError, OSError, struct.error) as error:
        raise InputError(f"{place} cannot be read to its end. Copy it again.") from error


def _read_directories(path: Path) -> None:
    """Raise `struct.error` if a TIFF's chain of directories leaves the file. An inner mask has one of its own."""
    with path.open("rb") as file:
        if (layout := _TIFF_LAYOUTS.get(file.read(4))) is None:
            return

        def number_at(offset: int, form: str) -> int:
            file.seek(min(offset, path.stat().st_size))
            return int(struct.unpack(form, file.read(struct.calcsize(form)))[0])

        (count, link, entry_bytes), seen = layout, {0}
        offset = number_at(struct.calcsize(link), link)
        while offset not in seen:
            seen.add(offset)
            offset = number_at(offset + struct.calcsize(count) + number_at(offset, count) * entry_bytes, link)
