"""Notes the pixels that a look had in clear view, and that its `change` still could not judge.

No rule can find those again, since they depend on the view and on the baseline. So the product says which they are, and
a later job leaves their baseline where it was. A note has a greatest length. If single pixels do not fit in that, it
has whole blocks of them. An unchanged pixel loses nothing by keeping its baseline, but a marked one would be marked
again. So a block that has a marked pixel is left out.

A note is numbers with spaces between them: the side of a block, the number of blocks in a row, and then how
many blocks it lacks and how many it has, in turn. To compress it would make the product's checksum depend on zlib.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.raster import Shot
from overfly.imaging.windows import Box
from overfly.model.job import LONGEST_WITHHELD

_LONGEST_IN_ALL, _SHORTEST = 8 * LONGEST_WITHHELD, 128
"""The notes of a product share the first of these lengths, but each may have the second."""


def withhold(
    pixels: NDArray[np.bool_], marked: NDArray[np.bool_], boxes: Mapping[Shot, Sequence[Box]]
) -> dict[Shot, str]:
    """Return each shot's note of the `pixels` in its boxes. No note stands for a pixel that is `marked`."""
    longest, side = min(max(_LONGEST_IN_ALL // max(len(boxes), 1), _SHORTEST), LONGEST_WITHHELD), 1
    while True:
        notes = {shot: note for shot, its in boxes.items() if (note := _note(pixels, marked, its, side))}
        if all(len(note) <= longest for note in notes.values()):
            return notes
        side *= 2


def is_withheld(note: str, rows: NDArray[np.int64], columns: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return whether a note has each of these pixels of its product. One that cannot be read has none."""
    with suppress(ValueError, OverflowError):  # Its maker may have been taken over.
        side, width, *runs = np.array(note.split(), np.int64)
        if side > 0:
            blocks = rows // side * width + columns // side
            return np.asarray(np.searchsorted(np.cumsum(runs), blocks, side="right") % 2 == 1)
    return np.zeros(np.broadcast(rows, columns).shape, np.bool_)


def _note(pixels: NDArray[np.bool_], marked: NDArray[np.bool_], boxes: Sequence[Box], side: int) -> str:
    """Return the note of the blocks that have any of the pixels and none that is marked, or "" if there are none."""
    width = -(-pixels.shape[1] // side)

    def blocks_with(wanted: NDArray[np.bool_]) -> NDArray[np.int64]:
        found = [np.empty(0, np.int64)]
        for box in boxes:
            down, across = (slice(way.start // side * side, -(-way.stop // side) * side) for way in box)
            rows, columns = np.nonzero(wanted[down, across])
            found.append((rows + down.start) // side * width + (columns + across.start) // side)
        return np.unique(np.concatenate(found))

    if len(blocks := blocks_with(pixels)):
        blocks = np.setdiff1d(blocks, blocks_with(marked), assume_unique=True)
    runs = np.diff(np.setxor1d(blocks, blocks + 1, assume_unique=True), prepend=0).tolist()
    return " ".join(map(str, [side, width, *runs])) if runs else ""
