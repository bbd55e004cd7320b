"""Has the large pieces that come to a node summed and written beside its loop, and then stored together.

A *staged* piece is no part of the store. Nothing is asked about it, logged or signalled until it is handed over, and a
restart forgets it. The pieces that are ready by then share one sync of their labels.

The deadline for storing a piece counts from its last byte, so none may wait long behind others. As in TCP, a *window*
limits how many are being written. It starts at one, grows while they are quick, and is halved when one is not. While it
is full, the node waits for its disk and reads nothing, which holds up the sender.
"""

import math
from collections import deque
from collections.abc import Callable
from itertools import groupby
from typing import Any, NamedTuple, TypeVar

from overfly.model.ports import Countdown, Host, Staged
from overfly.model.timeouts import POLL_WALL_S

T = TypeVar("T")

WINDOW_BYTES = 32_000_000
"""The window grows no larger than this, since a piece is in memory until it has been written."""
_QUICK_SHARE = 0.25
"""A piece is quick if it takes no more than this share of its time."""
_GATHER_S, _GATHER_WALL_S = 0.25, 2 * POLL_WALL_S
"""How long a piece that is ready waits for those behind it. The shorter of the two applies."""


class StagedPiece(NamedTuple):
    """Stands for the bytes of a received piece."""

    staged: Staged
    waited: Countdown
    """It has begun with their last."""


class _Entry(NamedTuple):
    piece: StagedPiece
    item: Any
    take: Callable[[list[tuple[Any, StagedPiece]]], None]


class Staging:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._entries: deque[_Entry] = deque()
        self._window = 1
        self._is_gathering = False

    def add(self, data: bytes, item: T, take: Callable[[list[tuple[T, StagedPiece]]], None]) -> bool:
        """Begin to write a piece that has just come, and return True, unless the disk would not gain by that.

        Later `take` is given `item`, with the others that are ready, in the order in which they came.
        """
        host = self._host
        if (staged := host.disk.stage(data, self._note_written)) is None:
            return False
        self._entries.append(_Entry(StagedPiece(staged, Countdown(host, 0, host.now())), item, take))
        self._window = min(self._window, math.ceil(WINDOW_BYTES / len(data)))
        unwritten = [entry.piece.staged for entry in self._entries if not entry.piece.staged.is_done]
        for older in unwritten[: max(0, len(unwritten) + 1 - self._window)]:
            older.sums()
        if self._window == 1:  # The loop may not turn before it has read, and waited for, several more.
            self._hand_over()
        return True

    def finish(self) -> None:
        """Wait for all the pieces, and hand them over."""
        for entry in self._entries:
            entry.piece.staged.sums()
        self._hand_over()

    def _note_written(self) -> None:
        if all(entry.piece.staged.is_done for entry in self._entries):
            self._hand_over()
        elif not self._is_gathering:
            self._is_gathering, host = True, self._host
            host.at(host.now() + min(_GATHER_S, _GATHER_WALL_S * host.speed), self._stop_gathering)

    def _stop_gathering(self) -> None:
        self._is_gathering = False
        self._hand_over()

    def _hand_over(self) -> None:
        ready = []
        while self._entries and self._entries[0].piece.staged.is_done:
            ready.append(self._entries.popleft())
        if not ready:
            return
        for take, entries in groupby(ready, lambda entry: entry.take):
            take([(entry.item, entry.piece) for entry in entries])
        for entry in ready:
            entry.piece.staged.discard()
        now_s = self._host.now()
        allowed_s = self._host.store_deadline_s(math.inf) - now_s
        is_quick = now_s - ready[0].piece.waited.start_s <= _QUICK_SHARE * allowed_s
        self._window = self._window + len(ready) if is_quick else max(1, self._window // 2)
