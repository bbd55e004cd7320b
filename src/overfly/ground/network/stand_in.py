"""Speaks for a station whose loop is too busy to send heartbeats, so that its lag is not taken for a failure.

A failure costs an election, repairs and new copies of products, and all of that makes a busy host lag more.

The station leaves each heartbeat with its *stand-in*. The driver asks that for heartbeats to repeat, from outside the
loop, while the process runs. So a station that is killed, paused or cut off falls silent as soon as ever. So does one
whose loop has not come round for `STUCK_WALL_S`.
"""

import math
from collections.abc import Callable, Mapping

from overfly.model.timeouts import BEAT_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S, STUCK_WALL_S

Beats = Callable[[], Mapping[str, bytes]]
"""Returns an encoded heartbeat for each station that should get one."""
_LAST, _WOKE = range(2)


class StandIn:
    """Only `look` may be called from another process. Each field is written from one side, by one assignment."""

    def __init__(self, wall_s: Callable[[], float]) -> None:
        self.wall_s = wall_s
        """Reads the wall time. A driver with a real one sets it before the station starts."""
        self._brief: tuple[float, Beats] = -math.inf, dict
        self.looks: list[float] | memoryview[float] = [-math.inf, -math.inf]
        """The wall times of the last look, and of the last that came after a pause."""
        self.on_brief: Callable[[Beats], None] = lambda _: None

    def brief(self, beats: Beats) -> None:
        self._brief = self.wall_s(), beats
        self.on_brief(beats)

    def look(self) -> Mapping[str, bytes]:
        """Return the heartbeats to send now. Call it every `BEAT_WALL_S` for as long as the station may be busy."""
        wall_s, (briefed_wall_s, beats) = self.wall_s(), self._brief
        if wall_s > max(briefed_wall_s, self.looks[_LAST]) + SILENT_WALL_S:
            self.looks[_WOKE] = wall_s
        self.looks[_LAST] = wall_s
        return beats() if self.is_speaking else {}

    @property
    def is_speaking(self) -> bool:
        """Whether the station's own heartbeat is overdue, though its process has run all the while."""
        wall_s, briefed_wall_s = self.wall_s(), self._brief[0]
        has_run = self.looks[_WOKE] <= briefed_wall_s < self.looks[_LAST] > wall_s - SILENT_WALL_S
        return has_run and BEAT_WALL_S + SAMPLE_WALL_S < wall_s - briefed_wall_s < STUCK_WALL_S
