"""Takes in a station's messages so that a flood of reports, as after a change of leader, delays nothing else.

Heartbeats, calls and their answers are handled as they come. Reports wait in a queue that gets only part of each turn
of the loop. Those of stations go first, since a site's confirmation of a product counts only while it is fresh. The
network may delay and reorder any message, so no promise depends on this order.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from overfly.ground.network import messages as msg

TURN_WALL_S = 0.01
"""How long the queued reports may keep the loop in one turn."""


class Inbox:
    """Passes the messages that come over the terrestrial network to `handle`, if `read` lets them in."""

    def __init__(
        self,
        read: Callable[[str, bytes], msg.Message | None],
        handle: Callable[[msg.Message], None],
        now: Callable[[], float],
    ) -> None:
        self._read, self._handle, self._now = read, handle, now
        self._from_stations: deque[tuple[float, msg.Message]] = deque()
        self._telemetry: deque[tuple[float, msg.Message]] = deque()
        self._is_due = False

    @property
    def backlog_s(self) -> float:
        """How long the oldest report has waited, in mission time."""
        queues = (self._from_stations, self._telemetry)
        return max((self._now() - queue[0][0] for queue in queues if queue), default=0)

    def hear(self, sender: str, encoded: bytes) -> None:
        match message := self._read(sender, encoded):
            case None:
                return None
            case msg.StationReport():
                self._from_stations.append((self._now(), message))
            case msg.Downlinked() | msg.StationTelemetry():
                self._telemetry.append((self._now(), message))
            case _:
                return self._handle(message)
        self._take_turn_soon()

    def _take_turn_soon(self) -> None:
        if not self._is_due and (self._from_stations or self._telemetry):
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._take_turn)

    def _take_turn(self) -> None:
        self._is_due, until_wall_s = False, time.monotonic() + TURN_WALL_S
        while queue := self._from_stations or self._telemetry:
            self._handle(queue.popleft()[1])
            if time.monotonic() >= until_wall_s:
                break
        self._take_turn_soon()
