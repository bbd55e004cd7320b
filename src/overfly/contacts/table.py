"""Contacts as flat arrays that compiled code can search, and that processes can share as files."""

import mmap
import os
import zlib
from collections.abc import Sequence
from functools import reduce
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleets.fleet import Fleet
from overfly.orbits.kernel import Floats, Ints, kernel


class ContactTable(NamedTuple):
    """Every contact once in each direction, grouped by sender and then sorted by start. It is read-only.

    After the contacts come the openings in which passes can be booked (see `passes.py`), with a row for each bookable
    antenna. In a fleet of `nodes` nodes, those of satellite `n` are listed as if node `nodes + n` were their sender.
    """

    first: Ints
    """Node `n` sends in the rows from `first[n]` up to `first[n + 1]`."""
    peer: Ints
    start_s: Floats
    end_s: Floats
    mbps: Floats
    lane: NDArray[np.int16]
    """The index of the sender's terminal or antenna. A satellite's ground radio is numbered after its terminals.

    For an opening, it is the index of the station's antenna.
    """
    longest_s: float
    """An upper bound on a contact's length. A contact that is open at time `t` starts no earlier than `t - longest_s`.
    """
    added_in: Ints
    """The version of the fleet that added each row. Only a mended block has this column."""


@kernel
def first_row_from(start_s: Floats, low: int, high: int, time_s: float) -> int:
    """Return the first row from `low` up to `high` that starts at `time_s` or later, or `high` if there is none."""
    while low < high:
        middle = (low + high) // 2
        if start_s[middle] < time_s:
            low = middle + 1
        else:
            high = middle
    return low


def rows_between(
    table: ContactTable, nodes: int, satellite: int, station: int, from_s: float, until_s: float
) -> Ints:
    """Return the rows of a station's passes and openings that overlap a span. A `satellite` of -1 stands for all."""
    if satellite < 0:
        rows = np.flatnonzero(table.peer == station)
    else:
        rows = np.concatenate(
            [np.arange(*table.first[sender:][:2]) for sender in (satellite, nodes + satellite)]
        )
        rows = rows[table.peer[rows] == station]
    up = np.arange(*table.first[station:][:2])
    rows = np.concatenate([rows, up if satellite < 0 else up[table.peer[up] == satellite]])
    return np.asarray(rows[(from_s < table.end_s[rows]) & (table.start_s[rows] < until_s)])


def senders(table: ContactTable) -> Ints:
    return np.repeat(np.arange(len(table.first) - 1, dtype=np.int32), np.diff(table.first))


def tabulate(
    nodes: int, sender: Ints, columns: Sequence[NDArray[np.generic]], longest_s: float
) -> ContactTable:
    """Build a table from rows in order of start, with peer, start_s, end_s, mbps, lane and perhaps added_in."""
    order = np.argsort(sender, kind="stable")
    peer, start_s, end_s, mbps, lane, *added_in = (column[order] for column in columns)
    table = ContactTable(
        np.searchsorted(sender[order], np.arange(nodes + 1)).astype(np.int32),
        peer.astype(np.int32),
        start_s.astype(np.float64),
        end_s.astype(np.float64),
        mbps.astype(np.float64),
        lane.astype(np.int16),
        float(longest_s),
        np.array(added_in, np.int32).ravel(),
    )
    # Make the columns read-only, like those mapped from a file. Otherwise numba would compile each function twice.
    for column in (*table[:6], table.added_in):
        column.flags.writeable = False
    return table


def join(tables: Sequence[ContactTable]) -> ContactTable:
    """Merge tables that follow each other in time."""
    sender = np.concatenate([senders(table) for table in tables])
    columns = [np.concatenate(parts) for parts in zip(*(table[1:6] for table in tables), strict=True)]
    return tabulate(len(tables[0].first) - 1, sender, columns, tables[0].longest_s)


def widened(table: ContactTable, old: Fleet, new: Fleet) -> ContactTable:
    """Return a table of the roster `old` as it is indexed in `new`, which has more nodes."""
    if len(old.names) == len(new.names):
        return table
    nodes = np.array([new.index[name] for name in old.names], np.int32)
    sender = np.append(nodes, len(new.names) + nodes[: len(old.satellites)])[senders(table)]
    columns: list[NDArray[np.generic]] = [
        nodes[table.peer],
        *table[2:6],
        *([table.added_in] if len(table.added_in) else []),
    ]
    return tabulate(len(new.names) + len(new.satellites), sender, columns, table.longest_s)


def write_table(table: ContactTable, path: Path) -> None:
    """Write the table to a file, atomically. Wider columns go first, so that each is aligned."""
    head = np.array([len(table.first), len(table.peer), table.longest_s], np.float64)
    parts = [
        column.data
        for column in (
            head,
            table.start_s,
            table.end_s,
            table.mbps,
            table.first,
            table.peer,
            table.added_in,
            table.lane,
        )
    ]
    write_whole(path, *parts, reduce(lambda crc, part: zlib.crc32(part, crc), parts, 0).to_bytes(4))


def write_whole(path: Path, *parts: bytes | memoryview) -> None:
    """Replace a file in one step, though other processes may be doing the same."""
    draft = path.with_suffix(f".{os.getpid()}")
    try:
        with draft.open("wb") as file:
            file.writelines(parts)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def is_intact(path: Path) -> bool:
    """Return whether a table's file matches the checksum at its end. One that cannot be read in full does not."""
    try:
        data = memoryview(path.read_bytes())
    except OSError:
        return False
    return len(data) > 4 and zlib.crc32(data[:-4]).to_bytes(4) == data[-4:]


def map_table(path: Path) -> ContactTable:
    with path.open("rb") as file:
        memory = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    head = np.frombuffer(memory, np.float64, 3)
    offsets, rows = int(head[0]), int(head[1])
    start_s, end_s, mbps = np.frombuffer(memory, np.float64, 3 * rows, 24).reshape(3, rows)
    lanes_at = len(memory) - 4 - 2 * rows
    numbers = np.frombuffer(memory, np.int32, (lanes_at - 24 - 24 * rows) // 4, 24 + 24 * rows)
    first, peer, added_in = np.split(numbers, (offsets, offsets + rows))
    lane = np.frombuffer(memory, np.int16, rows, lanes_at)
    return ContactTable(first, peer, start_s, end_s, mbps, lane, float(head[2]), added_in)
