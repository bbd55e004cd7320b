"""Keeps a station's messages for ground control, until that surely has them.

A satellite's telemetry goes to its link shard if there is a stream to that, and all else to the leader. What comes
while no site leads waits for the next leader.

A message is *taken* once the sequencer has read it, and the jobs' shards have all that came of it. Until then it is
lost with any of those processes. So it is sent again to a new leader, and if its link shard has been replaced.
"""

from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Heartbeat
from overfly.model.messaging.real_sizes import WAITING_BYTES
from overfly.model.ports import Seat, StationHost
from overfly.model.timeouts import ROUND_WALL_S

MAX_KEPT = 5000


class Outgoing(NamedTuple):
    encoded: bytes
    satellite: str | None = None
    """Whose telemetry it claims to be."""


class _Kept(NamedTuple):
    message: Outgoing
    term: int = 0
    """The term in which it was sent, or 0."""
    sent_s: float = 0.0
    seat: Seat | None = None
    """The link shard to which it was sent, if it was."""


class Outbox:
    def __init__(
        self, host: StationHost, membership: Membership, to_shard: Callable[[str, Outgoing], Seat | None]
    ) -> None:
        """`to_shard` sends a satellite's message to its link shard if it can, and returns that shard's seat."""
        self._host, self._membership, self._to_shard = host, membership, to_shard
        self._kept = deque[_Kept]()
        self._kept_bytes = 0

    def add(self, message: Outgoing) -> None:
        """Send a message if a site leads, and keep it."""
        kept, lead = _Kept(message), self._membership.lead
        if lead and self._membership.leader:
            seat = self._to_shard(message.satellite, message) if message.satellite else None
            if seat is None:
                self._host.tell(lead.station, message.encoded)
            kept = _Kept(message, lead.term, self._host.now(), seat)
        self._kept.append(kept)
        self._kept_bytes += len(message.encoded)
        while len(self._kept) > MAX_KEPT or self._kept_bytes > WAITING_BYTES:
            self._drop_oldest()

    def follow(self, lead: Heartbeat) -> None:
        """Send again all that has gone to another leader, or to a shard that this one no longer has."""
        self._send_again(lambda kept: kept.term != lead.term or kept.seat not in (None, *lead.seats))

    def stream_ended(self, seat: Seat, lately: Iterable[Outgoing]) -> None:
        """Send again what is kept for a shard, and what was `lately` sent to it and so may never have arrived."""
        self._send_again(lambda kept: kept.seat == seat, lately)

    def forget_taken(self, lead: Heartbeat) -> None:
        ahead_s = self._membership.lead_s(lead.station)
        by_s = lead.taken_s - max(0, ahead_s) - ROUND_WALL_S * self._host.speed
        while self._kept and self._kept[0].term == lead.term and self._kept[0].sent_s < by_s:
            self._drop_oldest()

    def _send_again(self, is_lost: Callable[[_Kept], bool], also: Iterable[Outgoing] = ()) -> None:
        lost = [kept.message for kept in self._kept if is_lost(kept)]
        self._kept = deque(kept for kept in self._kept if not is_lost(kept))
        self._kept_bytes -= sum(len(message.encoded) for message in lost)
        known = set(lost)
        for message in (*(one for one in also if one not in known), *lost):
            self.add(message)

    def _drop_oldest(self) -> None:
        self._kept_bytes -= len(self._kept.popleft().message.encoded)
