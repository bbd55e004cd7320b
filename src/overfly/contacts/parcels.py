"""Blocks of the contact plan as they travel between hosts: compressed, and named by the SHA-256 of their table.

A host keeps each *parcel* beside its table. So a list of file names says exactly what a host has.
"""

import hashlib
import re
import zlib
from pathlib import Path
from typing import NamedTuple

from overfly.contacts.table import is_intact, write_whole

_PARCEL = re.compile(r"(\d+)_\1(?:_(\d+))?\.([0-9a-f]{64})\.parcel")
_BLOCK = re.compile(r"(\d+)_\1(?:_(\d+))?\.table")


class Block(NamedTuple):
    number: int
    versions: int
    """The digest of the versions that bear on it."""

    @property
    def stem(self) -> str:
        return stem_of(self.number, self.number, self.versions)

    def table_in(self, folder: Path) -> Path:
        return folder / f"{self.stem}.table"

    def parcel_name(self, sha256: str) -> str:
        return f"{self.stem}.{sha256}.parcel"


def stem_of(first: int, last: int, versions: int) -> str:
    """Return how the files for these blocks are named, up to the first dot."""
    return f"{first}_{last}_{versions}" if versions else f"{first}_{last}"


def parcels_among(names: list[str]) -> dict[Block, str]:
    """Return the SHA-256 of each block that has a parcel among these file names."""
    return {_block_of(match): match[3] for match in map(_PARCEL.fullmatch, names) if match}


def tables_among(names: list[str]) -> set[Block]:
    return {_block_of(match) for match in map(_BLOCK.fullmatch, names) if match}


def _block_of(match: re.Match[str]) -> Block:
    return Block(int(match[1]), int(match[2] or 0))


def pack(folder: Path, block: Block) -> None:
    """Make the parcel of a table that was made here. A damaged table is deleted instead."""
    if not is_intact(table := block.table_in(folder)):
        return table.unlink(missing_ok=True)
    data = table.read_bytes()
    write_whole(folder / block.parcel_name(hashlib.sha256(data).hexdigest()), zlib.compress(data, 1))


def unpack(folder: Path, block: Block, sha256: str, parcel: bytes) -> bool:
    """Keep a parcel and its table, if it has this SHA-256. Return whether it has."""
    try:
        data = zlib.decompress(parcel)
    except zlib.error:
        return False
    if is_sound := hashlib.sha256(data).hexdigest() == sha256:
        write_whole(block.table_in(folder), data)
        write_whole(folder / block.parcel_name(sha256), parcel)
    return is_sound
