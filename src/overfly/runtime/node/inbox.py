"""Takes in a station's messages so that a flood of reports, as after a change of leader, delays nothing else.

Heartbeats, calls and their answers are handled as they come. Reports wait in a queue that gets only part of each turn
of the loop. Those of stations go first, since a site's confirmation of a product counts only while it is fresh. The
network may delay and reorder any message, so no promise depends on this order.

A station's report on a job says all that its last one did, so it takes that one's place if it is still waiting. And the
longer the rest of the loop takes, the longer is the reports' turn, since unread reports make for more other work.
"""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable

from overfly.ground.network import messages as msg
from overfly.ground.network.membership import Unread

TURN_WALL_S = 0.01
"""How long the queued reports may keep the loop in one turn, unless they have had to wait for longer."""
LONGEST_TURN = 5
"""A turn is at most this many times as long."""


class Inbox:
    """Passes the messages that come over the terrestrial network to `handle`, if `read` lets them in."""

    def __init__(
        self,
        read: Callable[[str, bytes], msg.Message | None],
        handle: Callable[[msg.Message], None],
        now: Callable[[], float],
    ) -> None:
        self._read, self._handle, self._now = read, handle, now
        self._from_stations: OrderedDict[tuple[str, str], tuple[float, msg.Message]] = OrderedDict()
        self._telemetry: deque[tuple[float, msg.Message]] = deque()
        self._is_due = False

    def unread(self) -> Unread:
        oldest = (next(iter(queue), None) for queue in (self._from_stations.values(), self._telemetry))
        return Unread(*(self._now() - waiting[0] if waiting else 0 for waiting in oldest))

    @property
    def backlog_s(self) -> float:
        """How long the oldest report has waited, in mission time."""
        return max(self.unread())

    def hear(self, sender: str, encoded: bytes) -> None:
        match message := self._read(sender, encoded):
            case None:
                return None
            case msg.StationReport():
                came_s, _ = self._from_stations.get((sender, message.job), (self._now(), None))
                self._from_stations[sender, message.job] = came_s, message
            case msg.Downlinked() | msg.StationTelemetry():
                self._telemetry.append((self._now(), message))
            case _:
                return self._handle(message)
        self._take_turn_soon()

    def _take_turn_soon(self) -> None:
        if not self._is_due and (self._from_stations or self._telemetry):
            self._is_due = True
            asyncio.get_running_loop().call_soon(self._take_turn, time.monotonic())

    def _take_turn(self, asked_wall_s: float) -> None:
        self._is_due, wall_s = False, time.monotonic()
        until_wall_s = wall_s + min(max(TURN_WALL_S, wall_s - asked_wall_s), LONGEST_TURN * TURN_WALL_S)
        while self._from_stations or self._telemetry:
            reports = self._from_stations
            _, message = reports.popitem(last=False)[1] if reports else self._telemetry.popleft()
            self._handle(message)
            if time.monotonic() >= until_wall_s:
                break
        self._take_turn_soon()
