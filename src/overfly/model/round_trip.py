"""Tells how far away a peer is, so that a wait for its answer allows for the way there and back."""

from collections import deque

from overfly.model.timeouts import SILENT_WALL_S

_KEPT = 8


class RoundTrip:
    """The quickest of a peer's latest answers, since load and pauses only add to the time of one."""

    def __init__(self, kept: int = _KEPT) -> None:
        self._took_wall_s = deque[float](maxlen=kept)

    def note(self, took_wall_s: float) -> None:
        self._took_wall_s.append(max(0.0, took_wall_s))

    @property
    def wall_s(self) -> float:
        """It is 0 until the first answer. No distance explains a longer one than a silence."""
        return min(min(self._took_wall_s, default=0.0), SILENT_WALL_S)
