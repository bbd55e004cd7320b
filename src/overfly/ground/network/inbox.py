"""Takes in a station's messages so that a flood of reports, as after a change of leader, delays nothing else.

Heartbeats, calls and their answers are handled as they come. Reports wait in a queue that gets only part of each turn
of the loop. Those of stations go first, since deliveries wait for them. The network may delay and reorder any message,
so no promise depends on this order.

A station's report on a job says all that its last one did, so it takes that one's place if it is still waiting. And the
longer the rest of the loop takes, the longer is the reports' turn, since unread reports make for more other work.
Telemetry has that longer turn only once it is overdue. Every plan, write and confirmation under way waits for each turn
to end, so a busy leader would otherwise hold up admissions and deliveries for the sake of what can wait.

The network may also lose a message. So a sender that has very much waiting here loses its further reports, which it
will repeat.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from overfly.ground.network import messages as msg
from overfly.ground.network.stations import Unread
from overfly.model.messaging.real_sizes import WAITING_BYTES
from overfly.model.timeouts import CALL_WALL_S

Report = msg.StationReport | msg.Downlinked | msg.StationTelemetry
TURN_WALL_S = 0.01
"""How long the queued reports may keep the loop in one turn, unless they have had to wait for longer."""
LONGEST_TURN = 20
"""A turn is at most this many times as long. The rest of a large fleet's turn may take longer still."""
_ENTRY_BYTES = 500
"""About how much memory a report takes beyond its bytes."""

_Read = TypeVar("_Read", bound=msg.Message)


class _Waiting(NamedTuple, Generic[_Read]):
    since_s: float
    message: _Read
    sender: str
    size_bytes: int
    since_wall_s: float


class Inbox(Generic[_Read]):
    """Passes the messages that come over the terrestrial network to `handle`, if `read` lets them in."""

    def __init__(
        self,
        read: Callable[[str, bytes], _Read | None],
        handle: Callable[[_Read], None],
        now: Callable[[], float],
        wall_s: Callable[[], float],
        call_soon: Callable[[Callable[[], None]], object],
    ) -> None:
        self._wall_s, self._call_soon = wall_s, call_soon
        self._read, self._handle, self._now = read, handle, now
        self._from_stations: OrderedDict[tuple[str, str], _Waiting[_Read]] = OrderedDict()
        self._telemetry: deque[_Waiting[_Read]] = deque()
        self._waiting_bytes = Counter[str]()
        self._is_due = False

    def unread(self) -> Unread:
        oldest = (next(iter(queue), None) for queue in (self._from_stations.values(), self._telemetry))
        return Unread(*(self._now() - waiting.since_s if waiting else 0 for waiting in oldest))

    @property
    def backlog_s(self) -> float:
        """How long the oldest report has waited, in mission time."""
        return max(self.unread())

    def hear(self, sender: str, encoded: bytes) -> None:
        message = self._read(sender, encoded)
        if isinstance(message, Report):
            self._queue(_Waiting(self._now(), message, sender, _ENTRY_BYTES + len(encoded), self._wall_s()))
            self._take_turn_soon()
        elif message is not None:
            self._handle(message)

    def _queue(self, waiting: _Waiting[_Read]) -> None:
        if self._waiting_bytes[waiting.sender] >= WAITING_BYTES:
            return
        self._waiting_bytes[waiting.sender] += waiting.size_bytes
        if not isinstance(waiting.message, msg.StationReport):
            return self._telemetry.append(waiting)
        if earlier := self._from_stations.get(key := (waiting.sender, waiting.message.job)):
            self._waiting_bytes[waiting.sender] -= earlier.size_bytes
            waiting = waiting._replace(since_s=earlier.since_s)
        self._from_stations[key] = waiting

    def _take_turn_soon(self) -> None:
        if not self._is_due and (self._from_stations or self._telemetry):
            self._is_due = True
            self._call_soon(partial(self._take_turn, self._wall_s()))

    def _take_turn(self, asked_wall_s: float) -> None:
        self._is_due, wall_s = False, self._wall_s()
        longer_wall_s = min(max(TURN_WALL_S, wall_s - asked_wall_s), LONGEST_TURN * TURN_WALL_S)
        while self._from_stations or self._telemetry:
            reports = self._from_stations
            waiting = reports.popitem(last=False)[1] if reports else self._telemetry.popleft()
            self._waiting_bytes[waiting.sender] -= waiting.size_bytes
            self._handle(waiting.message)
            if self._wall_s() >= wall_s + (longer_wall_s if self._is_pressing(wall_s) else TURN_WALL_S):
                break
        self._take_turn_soon()

    def _is_pressing(self, wall_s: float) -> bool:
        if self._from_stations:
            return True
        return bool(self._telemetry) and wall_s > self._telemetry[0].since_wall_s + CALL_WALL_S
