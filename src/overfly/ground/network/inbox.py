"""Takes in a station's messages so that a flood of reports, as after a change of leader, delays nothing else.

Heartbeats, calls and their answers are handled as they come. Reports wait for the news' share of the loop
(`model/shares.py`). Those of stations go first, since deliveries wait for them. The network may delay and reorder any
message, so no promise depends on this order.

A station's report on a job says all that its last one did, so it takes that one's place if it is still waiting.

The network may also lose a message. So a sender that has very much waiting here loses its further reports, which it
will repeat.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from typing import Generic, NamedTuple, TypeVar

from overfly.ground.network import messages as msg
from overfly.ground.network.stations import Unread
from overfly.model.messaging.real_sizes import WAITING_BYTES
from overfly.model.shares import Share, Shares

Report = msg.StationReport | msg.Downlinked | msg.StationTelemetry
_ENTRY_BYTES = 500
"""About how much memory a report takes beyond its bytes."""

_Read = TypeVar("_Read", bound=msg.Message)


class _Waiting(NamedTuple, Generic[_Read]):
    since_s: float
    message: _Read
    sender: str
    size_bytes: int


class Inbox(Generic[_Read]):
    """Passes the messages that come over the terrestrial network to `handle`, if `read` lets them in."""

    def __init__(
        self,
        read: Callable[[str, bytes], _Read | None],
        handle: Callable[[_Read], None],
        now: Callable[[], float],
        shares: Shares,
    ) -> None:
        self._shares = shares
        self._read, self._handle, self._now = read, handle, now
        self._from_stations: OrderedDict[tuple[str, str], _Waiting[_Read]] = OrderedDict()
        self._telemetry: deque[_Waiting[_Read]] = deque()
        self._waiting_bytes = Counter[str]()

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
            self._queue(_Waiting(self._now(), message, sender, _ENTRY_BYTES + len(encoded)))
        elif message is not None:
            self._handle(message)

    def _queue(self, waiting: _Waiting[_Read]) -> None:
        if self._waiting_bytes[waiting.sender] >= WAITING_BYTES:
            return
        self._waiting_bytes[waiting.sender] += waiting.size_bytes
        if not isinstance(waiting.message, msg.StationReport):
            self._telemetry.append(waiting)
        elif earlier := self._from_stations.get(key := (waiting.sender, waiting.message.job)):
            self._waiting_bytes[waiting.sender] -= earlier.size_bytes
            self._from_stations[key] = waiting._replace(since_s=earlier.since_s)
            return
        else:
            self._from_stations[key] = waiting
        self._shares.add(Share.NEWS, self._take_next)

    def _take_next(self) -> None:
        reports = self._from_stations
        waiting = reports.popitem(last=False)[1] if reports else self._telemetry.popleft()
        self._waiting_bytes[waiting.sender] -= waiting.size_bytes
        self._handle(waiting.message)
