"""Keeps a command from writing over, or deleting, a file that Overfly did not write.

A file that the user names as an output is replaced, as by any tool. Wherever Overfly chooses the name, it first makes
sure that what lies there is its own.
"""

import os
from collections.abc import Iterable
from pathlib import Path

from overfly.model.errors import InputError
from overfly.model.jobs.job_format import GEOJSON, GEOTIFF, product_file

_HEAD_BYTES = 4 << 20
PRODUCT_SIGNS = {GEOTIFF: b'"lineage":', GEOJSON: b'"overfly:provenance"'}
"""What every product of each media type has near its start."""


def refuse_taken(folder: Path, names: Iterable[str], command: str, option: str) -> None:
    """Raise `InputError` if `folder`, which `command` has not used before, has anything under one of `names`."""
    for name in names:
        if os.path.lexists(folder / name):
            raise InputError(
                f"{folder / name}: was not made by `overfly {command}`; give {option} a new or empty folder"
            )


def refuse_foreign_products(folder: Path, keys: Iterable[str]) -> None:
    """Raise `InputError` if saving these jobs' products in `folder` could write over a file that is no product."""
    for key in keys:
        for media_type, sign in PRODUCT_SIGNS.items():
            if is_foreign(path := folder / product_file(key, media_type), sign):
                raise InputError(
                    f"{path}: the product of {key!r} could overwrite it; give --products another folder"
                )


def is_foreign(path: Path, sign: bytes) -> bool:
    """Return whether something lies at `path` that lacks `sign`, which Overfly's own file has near its start."""
    try:
        with path.open("rb") as file:
            return sign not in file.read(_HEAD_BYTES)
    except OSError:
        return os.path.lexists(path)
