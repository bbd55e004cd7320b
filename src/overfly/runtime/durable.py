"""Writes files so that they survive a power cut, and keeps spare copies of small ones against damage."""

import errno
import hashlib
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

_SPARE = ".spare"
_DRAFT = ".unfinished"


def sync_folder(folder: Path) -> None:
    """Flush a folder's entries to disk, so that files created or renamed in it survive a power cut."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def draft_of(path: Path) -> Path:
    """Return the file that `write_durably` leaves if it is cut short."""
    return path.with_name(path.name + ".new")


def write_durably(path: Path, data: bytes) -> None:
    """Replace a file atomically, so that a crash leaves the old or the new one. Only its owner can read it."""
    draft = draft_of(path)
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def make_room(file: BinaryIO, size: int) -> None:
    """Give a file that is to be mapped at least `size` bytes, and their room on the disk if there is any.

    A write to a hole in a mapped file kills the process if the disk has filled up by then.
    """
    if os.fstat(file.fileno()).st_size < size:
        file.truncate(size)
        with suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, size)


@contextmanager
def replacing_files(folder: Path) -> Iterator[Path]:
    """Yield an empty draft of `folder`. If the block succeeds, each file in it takes the place of its namesake.

    So a kill or a full disk leaves every file whole, either old or new. The deepest files go first, since those above
    may name them.
    """
    draft = folder / _DRAFT
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir(mode=0o700, parents=True)
    try:
        yield draft
        files = sorted(filter(Path.is_file, draft.rglob("*")), key=lambda path: (-len(path.parts), path))
        for path in files:
            with path.open("rb") as file:
                os.fsync(file.fileno())
        for path in files:
            target = folder / path.relative_to(draft)
            target.parent.mkdir(parents=True, exist_ok=True)
            path.replace(target)
        for inner, _, _ in os.walk(draft):
            if (changed := folder / Path(inner).relative_to(draft)).is_dir():
                sync_folder(changed)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def write_with_spare(path: Path, data: bytes) -> None:
    """Write `data` durably to `path`, and to a spare copy beside it that also has a checksum.

    The file at `path` has no checksum, so that other tools can read it.
    """
    write_durably(path.with_name(path.name + _SPARE), _digest(data) + b"\n" + data)
    write_durably(path, data)


def mend_from_spare(path: Path) -> bool:
    """Repair the file at `path` from its spare copy, or the spare from the file. Return whether they differed.

    They can differ through damage, or through a crash between the two writes. If the spare matches its checksum, it is
    taken as correct. Otherwise the file is.
    """
    data = read_if_readable(path)
    spare = (read_if_there if data is None else read_if_readable)(path.with_name(path.name + _SPARE))
    digest, _, spared = (spare or b"").partition(b"\n")
    is_sound = digest == _digest(spared)
    if is_sound and data == spared:
        return False
    if is_sound and data is not None:
        _overwrite(path, spared)
    elif is_sound:
        write_durably(path, spared)
    elif data is not None:
        with suppress(OSError):  # The file itself will do until there is room for its spare.
            write_durably(path.with_name(path.name + _SPARE), _digest(data) + b"\n" + data)
    return spare is not None


def _overwrite(path: Path, data: bytes) -> None:
    """Write a file in place, which takes no room on a disk that filled up between the spare and the file."""
    with path.open("r+b") as file:
        file.write(data)
        file.truncate()
        file.flush()
        os.fsync(file.fileno())


def read_if_there(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def read_if_readable(path: Path) -> bytes | None:
    """Return a file's bytes, or None if it is missing or its device cannot read them."""
    try:
        return read_if_there(path)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return None


def _digest(data: bytes) -> bytes:
    return hashlib.sha256(data).hexdigest().encode()
