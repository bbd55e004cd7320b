"""Puts a failed job's product together again, from the pieces that stations have put by."""

import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from overfly.dtn.store import is_intact
from overfly.model.bundles import Piece
from overfly.model.errors import InputError, NotFound, Unavailable
from overfly.model.plan import REVISIONS_PER_JOB, Output
from overfly.model.ports import UNCLAIMED
from overfly.runtime.node.disk import read_data, read_labels


class _Copy(NamedTuple):
    folder: Path
    key: str
    piece: Piece


def reclaim_product(job: str, folders: Iterable[Path], path: Path) -> None:
    """Write the latest attempt of the product that is whole and intact in the stations' `folders` to a new file."""
    attempts: dict[Output, list[_Copy]] = defaultdict(list)
    for copy in (copy for folder in folders for copy in _copies_in(folder) if copy.piece.output.job == job):
        attempts[copy.piece.output].append(copy)
    # After an accepted loss, much lower attempts are those of a forgotten job that had the same key.
    latest_job = max((output.attempt // REVISIONS_PER_JOB for output in attempts), default=0)
    for output in sorted(attempts, key=lambda output: -output.attempt):
        if output.attempt // REVISIONS_PER_JOB == latest_job and all(
            part is not None for part in _parts(attempts[output])
        ):
            return _write(_parts(attempts[output]), path)
    found = "only part" if attempts else "nothing"
    raise NotFound(f"These folders have {found} of a product of {job}. Name other stations' folders too.")


def _copies_in(folder: Path) -> list[_Copy]:
    try:
        labels = read_labels(folder, UNCLAIMED)
    except Unavailable as error:
        raise InputError(f"{error}. Name a station's folder, such as DIR/disks/nodes/NAME.") from None
    return [_Copy(folder, key, msgpack.decode(label, type=Piece)) for key, label in labels]


def _parts(copies: list[_Copy]) -> Iterator[bytes | None]:
    """Yield the bytes of each piece in turn, or None for one of which no copy is intact."""
    for index in range(copies[0].piece.count):
        read = ((c.piece, read_data(c.folder, UNCLAIMED, c.key)) for c in copies if c.piece.index == index)
        yield next((data for piece, data in read if data is not None and is_intact(piece, data)), None)


def _write(parts: Iterable[bytes | None], path: Path) -> None:
    try:
        file = path.open("xb")
    except OSError as error:
        raise InputError(f"{path} cannot be made ({error.strerror}). Name a new file.") from None
    try:
        with file:
            for part in parts:
                if part is None:
                    raise NotFound("A piece of the product could not be read just now. Try again.")
                file.write(part)
            file.flush()
            os.fsync(file.fileno())
    except BaseException:
        path.unlink()
        raise
