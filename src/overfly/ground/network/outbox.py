"""Keeps a station's messages for the leader, until a leader surely has them.

What comes while no site leads waits for the next leader. A leader that is lost also takes with it what was on its way
to its shards. Those may go on under the next one without asking every satellite again, so that gets them once more.
"""

from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from overfly.ground.network.messages import Heartbeat
from overfly.model.messaging.real_sizes import WAITING_BYTES
from overfly.model.ports import Clock
from overfly.model.timeouts import ROUND_WALL_S

MAX_KEPT = 5000


class _Kept(NamedTuple):
    encoded: bytes
    term: int = 0
    """The term to whose leader it was sent, or 0."""
    sent_s: float = 0.0


class Outbox:
    def __init__(self, clock: Clock, tell: Callable[[str, bytes], None]) -> None:
        self._clock, self._tell = clock, tell
        self._kept = deque[_Kept]()
        self._kept_bytes = 0

    def add(self, encoded: bytes, lead: Heartbeat | None) -> None:
        """Send a message to the leader whose heartbeat is `lead`, if there is one, and keep it."""
        self._kept.append(self._send(encoded, lead) if lead else _Kept(encoded))
        self._kept_bytes += len(encoded)
        while len(self._kept) > MAX_KEPT or self._kept_bytes > WAITING_BYTES:
            self._drop_oldest()

    def send_again(self, lead: Heartbeat) -> None:
        """Send a leader all that it has not been sent."""
        self._kept = deque(
            kept if kept.term == lead.term else self._send(kept.encoded, lead) for kept in self._kept
        )

    def forget_taken(self, lead: Heartbeat, ahead_s: float) -> None:
        """Drop what the leader has taken in, given that its clock is at least `ahead_s` ahead of this one."""
        by_s = lead.taken_s - max(0, ahead_s) - ROUND_WALL_S * self._clock.speed
        while self._kept and self._kept[0].term == lead.term and self._kept[0].sent_s < by_s:
            self._drop_oldest()

    def _send(self, encoded: bytes, lead: Heartbeat) -> _Kept:
        self._tell(lead.station, encoded)
        return _Kept(encoded, lead.term, self._clock.now())

    def _drop_oldest(self) -> None:
        self._kept_bytes -= len(self._kept.popleft().encoded)
