"""Takes a few contacts out of a table, at a cost that does not grow with the table.

Only the column of ends differs. In a large fleet that has megabytes, and the broken contacts change every few seconds.
So once a copy of it is no longer in use, it is mended and used again.
"""

import weakref
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.table import ContactTable
from overfly.orbits.kernel import Floats

_unused: dict[int, list[Floats]] = {}
"""The copies of each column that are free, by the column's `id`. They go when it does."""


def without_contacts(
    table: ContactTable, contacts: Iterable[tuple[int, int, float]], more_rows: Iterable[int] = ()
) -> ContactTable:
    """Return the table with no time left in `contacts`, each given by its nodes and end, or in `more_rows`."""
    whole, found = table.end_s, list(more_rows)
    for a, b, end_s in contacts:
        for sender, peer in ((a, b), (b, a)):
            first = table.first.item(sender)
            ending = first + np.flatnonzero(whole[first : table.first.item(sender + 1)] == end_s)
            found += (row for row in ending.tolist() if table.peer.item(row) == peer)
    if id(whole) not in _unused:
        _unused[id(whole)] = []
        weakref.finalize(whole, _unused.pop, id(whole))
    copy, rows = (_unused[id(whole)] or [whole.copy()]).pop(), np.array(found, np.int64)
    copy[rows] = table.start_s[rows]
    # Any slice of an array that is made in this way keeps that array alive, and so keeps the copy in use.
    cut = np.frombuffer(copy.data.toreadonly())
    weakref.finalize(cut, _mend, whole, copy, rows)
    return table._replace(end_s=cut)


def _mend(whole: Floats, copy: Floats, rows: NDArray[np.int64]) -> None:
    copy[rows] = whole[rows]
    _unused.get(id(whole), []).append(copy)
