"""Files that outlive a power cut, and small ones that outlive damage too."""

import hashlib
import os
from pathlib import Path

_SPARE = ".spare"


def sync_folder(folder: Path) -> None:
    """Make the names in a folder durable."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def write_durably(path: Path, data: bytes) -> None:
    """After a crash the file is whole: old or new. Only its owner can read it."""
    draft = path.with_name(path.name + ".new")
    with os.fdopen(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def write_with_spare(path: Path, data: bytes) -> None:
    """Write the file as it is, for anyone to read, and beside it a spare with a checksum."""
    write_durably(path.with_name(path.name + _SPARE), _digest(data) + b"\n" + data)
    write_durably(path, data)


def mend_from_spare(path: Path) -> bool:
    """Make a file and its spare agree. Whether either was damaged, or a crash came between their two writes.

    The spare is right if it matches its checksum. If it does not, the damage is there, and the file is right.
    """
    data, spare = read_if_there(path), read_if_there(path.with_name(path.name + _SPARE))
    digest, _, spared = (spare or b"").partition(b"\n")
    is_sound = digest == _digest(spared)
    if is_sound and data == spared:
        return False
    if (right := spared if is_sound else data) is not None:
        write_with_spare(path, right)
    return spare is not None


def read_if_there(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


def _digest(data: bytes) -> bytes:
    return hashlib.sha256(data).hexdigest().encode()
