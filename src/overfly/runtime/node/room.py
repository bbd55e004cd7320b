"""Measures the room on a node's real disk, and makes enough of it for a full one to start."""

import math
import shutil
import time
from pathlib import Path

import psutil
from msgspec.structs import replace

from overfly.model.ports import Room
from overfly.model.timeouts import SILENT_WALL_S
from overfly.runtime.etcd import scratch
from overfly.runtime.etcd.copies import RECORDS_FOLDER
from overfly.runtime.node.database import BLOBS
from overfly.runtime.node.disk import SqliteDisk

_RESERVE_SHARE, _RESERVE_BYTES = 0.05, 1e9
"""The reserve of a disk, which `dtn/disk_account.py` explains. The smaller of the two applies."""
_CLEARED_BYTES = 500e6
"""So much is kept clear of the files that a salvage has set aside, since a piece is written without asking them."""


def spare_bytes(size_bytes: int, free_bytes: int, reusable_bytes: int) -> float:
    """Return how much of a disk new products may take. Room within the database makes up half the reserve at most."""
    reserve_bytes = _reserve_bytes(size_bytes)
    return free_bytes + min(reusable_bytes, reserve_bytes / 2) - reserve_bytes


def _reserve_bytes(size_bytes: int) -> float:
    return min(_RESERVE_SHARE * size_bytes, _RESERVE_BYTES)


class RoomGauge:
    def __init__(self, folder: Path, disk: SqliteDisk) -> None:
        self._folder, self._records, self._disk = folder, folder / RECORDS_FOLDER, disk
        self._memory_bytes, self._sampled_wall_s = 0, -math.inf

    def _free_memory_bytes(self) -> int:
        """Asking the kernel costs more than all the rest, and every heartbeat and every piece reads the gauge."""
        if (wall_s := time.monotonic()) > self._sampled_wall_s + SILENT_WALL_S:
            self._memory_bytes, self._sampled_wall_s = psutil.virtual_memory().available, wall_s
        return self._memory_bytes

    def read(self) -> Room:
        """Measure the room. What the orphans of a salvage take counts as free, and is freed before it is needed."""
        room, orphans = self._measure(), self._disk.orphans
        if not (held_bytes := orphans.size_bytes):
            return room
        if room.spare_bytes < _CLEARED_BYTES:
            orphans.give_way(_CLEARED_BYTES - room.spare_bytes)
            room, held_bytes = self._measure(), orphans.size_bytes
        return replace(
            room, spare_bytes=room.spare_bytes + held_bytes, usable_bytes=room.usable_bytes + held_bytes
        )

    def _measure(self) -> Room:
        memory_bytes = self._free_memory_bytes()
        try:
            size_bytes, _, free_bytes = shutil.disk_usage(self._folder)
            owed_bytes = scratch.owed_bytes(self._records)
        except OSError:
            # The disk has gone, which its scrub will find. To report it as full would get every job refused.
            return Room(0, memory_bytes)
        left_bytes, reusable_bytes = free_bytes - owed_bytes, self._disk.reusable_bytes()
        # A salvage copies the damaged database, free pages and all, and then builds a new one.
        salvage_bytes = reusable_bytes + 2 * self._disk.database_bytes()
        spare = spare_bytes(size_bytes, left_bytes, reusable_bytes) - salvage_bytes
        return Room(free_bytes, memory_bytes, spare, left_bytes - _reserve_bytes(size_bytes) / 2)


def make_room_to_start(folder: Path) -> None:
    """If a node's disk has run out, delete the files that were cut short, and its etcd's scratch space."""
    if folder.is_dir() and shutil.disk_usage(folder).free < scratch.LEAST_FREE_BYTES:
        for draft in folder.glob(f"{BLOBS}/*.new"):
            draft.unlink()
        scratch.free_scratch(folder / RECORDS_FOLDER)
