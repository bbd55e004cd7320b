"""Says which shard owns a key, and keeps a shard running for every key.

A key falls into one of the *key slots* by a hash that never changes. Each slot has one owner, and an *epoch* that
rises whenever it gets another. A shard can write, log and delete only through its stream, and the sequencer takes a
message only if it is of the present term and epoch. So no job has two controllers that can both decide anything.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import count, product
from typing import Any, TypeVar

from overfly.ground.key_slots import shard_of
from overfly.ground.stream.admission import Pace
from overfly.ground.stream.batches import BatchTimer
from overfly.ground.stream.changes import Change, TermChanged
from overfly.ground.stream.link import Handlers, Link
from overfly.ground.stream.messages import Changes, Reported
from overfly.ground.term import Term
from overfly.model.codec import Message, encode_bare
from overfly.model.future import Future
from overfly.model.ports import Seat, ShardLoss, SiteHost
from overfly.model.round_trip import RoundTrip
from overfly.model.timeouts import HUNG_WALL_S, ROUND_WALL_S, SILENT_WALL_S

_Item = TypeVar("_Item")


class ShardLink(Link):
    """The sequencer's end of the stream to one shard, for one epoch."""

    def __init__(
        self, host: SiteHost, term: Term, shards: "Shards", number: int, epoch: int, seat: Seat
    ) -> None:
        super().__init__(term, self._pass_on, shards)
        self.number, self.epoch, self.seat = number, epoch, seat
        self._host, self._shards = host, shards
        self.started_s = host.now()
        self.behind_wall_s = 0.0
        """For how long the sequencer's messages wait for it."""
        self.round_trip = RoundTrip()
        self._unanswered_s = -math.inf
        """When it was first sent a heartbeat since it last answered one."""
        self.next_answer: Future[None] = Future()
        """It is resolved once the shard answers a heartbeat, or never will."""
        self.stood_s = 0.0
        """How much time its clock of repeats has lost: see `network/repeat_clock.py`."""
        self.taken_s = -math.inf
        """It has taken in what came of all that the stations had sent by this time."""
        self.opened_s = -math.inf
        """As a link shard, it has handed over all telemetry that it had got by this time."""
        self._unopened_s = 0.0
        self.is_briefed = False
        """Whether it has been told all that is known of the fleet, and so must hear of every change."""
        self.has_inherited = False
        """Whether its inheritance is settled, so that it must be handed each job that is saved from now on."""
        self._silent_wall_s = 0.0
        self._held_back: list[Message] | None = None
        self.changes: list[bytes] = []
        self.reports: list[bytes] = []
        """These wait for the next batch, or else go just before the next message."""
        self.process = host.shards.summon(
            seat, shards.term, self.receive, lambda how: shards.on_loss(self, how)
        )

    def for_log(self) -> tuple[int, int, str]:
        return self.number, self.epoch, self.seat.site

    @property
    def is_behind(self) -> bool:
        return self.behind_wall_s > SILENT_WALL_S

    @property
    def is_responsive(self) -> bool:
        """Whether it has started, and has left no heartbeat unanswered for long."""
        if self._unanswered_s == math.inf:
            return True
        return self._host.now() <= self._unanswered_s + ROUND_WALL_S * self._host.speed

    @property
    def telemetry_wait_s(self) -> float:
        """For how long telemetry may have waited, at this link shard or on its stream."""
        silent_s = 0 if self.is_responsive else self._host.now() - max(self._unanswered_s, self.started_s)
        return self._unopened_s + max(silent_s, self.process.lag_s)

    def is_stuck_after(self, wall_s: float) -> bool:
        self._silent_wall_s += wall_s
        return super().is_stuck_after(wall_s) or self._silent_wall_s > HUNG_WALL_S

    def receive(self, message: Message) -> None:
        self._silent_wall_s = 0
        if isinstance(message, Pace):
            self.behind_wall_s = message.behind_s / self._host.speed
            self.taken_s, self.stood_s = message.passed_on_s, message.stood_s
            self.opened_s, self._unopened_s = message.asked_s - message.unopened_s, message.unopened_s
            self.round_trip.note((self._host.now() - message.asked_s) / self._host.speed)
            self._unanswered_s, answered, self.next_answer = math.inf, self.next_answer, Future()
            answered.resolve(None)
        else:
            super().receive(message)

    def hold_back(self) -> None:
        """Keep all changes and messages until `open`. The shard gets only what is sent to its `process` directly."""
        self.is_briefed, self._held_back = True, []

    def open(self) -> None:
        """Send what has been held back."""
        for message in self._held_back or ():  # It may grow meanwhile.
            self.process.send(message)
        self._held_back = None

    def close(self) -> None:
        self.process.end()
        super().close()
        self.next_answer.resolve(None)

    def leave(self) -> None:
        """Close the stream, and leave the shard running for the next sequencer."""
        self.process.leave()
        super().close()
        self.next_answer.resolve(None)

    def send_batch(self) -> None:
        while self.changes:
            changes, self.changes = self.changes, []
            self._put(Changes(tuple(changes)))
        if self.reports:
            reports, self.reports = self.reports, []
            self._put(Reported(tuple(reports)))

    def _pass_on(self, message: Message) -> None:
        if isinstance(message, TermChanged):
            self._unanswered_s = min(self._unanswered_s, self._host.now())
        self.send_batch()
        self._put(message)

    def _put(self, message: Message) -> None:
        if self._held_back is None:
            self.process.send(message)
        else:
            self._held_back.append(message)


class Shards(Handlers):
    """The owners of all slots. A handler takes its kind of message from any of them."""

    def __init__(self, host: SiteHost, term: int, wanted: int) -> None:
        super().__init__()
        self._host, self.term, self.wanted = host, term, wanted
        self.are_spread = wanted > 1
        """Whether the shards run at several sites, and outlive the term: see `seats.py`."""
        self._owners: dict[int, ShardLink] = {}
        self._epochs = count(1)
        self._lost_s = 0.0, -math.inf
        """Since when telemetry may have lain at a shard that is gone, and by when it will have been sent again."""
        self._batch_timer = BatchTimer(host, self._send_batches)
        self.on_loss: Callable[[ShardLink, ShardLoss], None] = lambda owner, how: None

    def __iter__(self) -> Iterator[ShardLink]:
        return iter([self._owners[number] for number in sorted(self._owners)])

    def start(self, number: int, term: Term, site: str) -> ShardLink:
        """Give the slots of this number to a new shard at `site`, in a new epoch."""
        seat, now_s = Seat(site, self.term, next(self._epochs)), self._host.now()
        if old := self._owners.get(number):
            wait_s = max(old.telemetry_wait_s, self._lost_wait_s)
            self._lost_s = now_s - wait_s, now_s + ROUND_WALL_S * self._host.speed
        owner = self._owners[number] = ShardLink(self._host, term, self, number, seat.epoch, seat)
        return owner

    def resume(self, number: int, term: Term, seat: Seat) -> ShardLink:
        """Leave the slots of this number with the shard that had them in the term before, in a new epoch."""
        owner = self._owners[number] = ShardLink(self._host, term, self, number, next(self._epochs), seat)
        return owner

    def of(self, key: str) -> ShardLink:
        """Return a key's owner. As a request about that key arrives, this is the shard that has sent it."""
        return self._owners[shard_of(key, self.wanted)]

    async def until_responsive(self, key: str) -> None:
        """Wait until a key's owner is responsive, or the term is over."""
        while (owner := self.of(key)).is_open and not owner.is_responsive:
            await owner.next_answer

    def divide(self, items: Iterable[_Item], key_of: Callable[[_Item], str]) -> dict[ShardLink, list[_Item]]:
        """Return `items` by the owners of their keys."""
        shares: dict[ShardLink, list[_Item]] = {}
        for item in items:
            shares.setdefault(self.of(key_of(item)), []).append(item)
        return shares

    def brief(self, owners: Sequence[ShardLink], so_far: Sequence[Message]) -> None:
        """Send new owners what is known `so_far`. One may answer with telemetry before the next has been told."""
        for owner in owners:
            owner.hold_back()
        for owner, message in product(owners, so_far):
            owner.process.send(message)

    def send_all(self, message: Message) -> None:
        for owner in self:
            if owner.is_briefed:
                owner.send(message)

    def pass_change(self, change: Change[Any]) -> None:
        """Put a change into every shard's next batch. It is encoded once for all."""
        encoded = encode_bare(change)
        for owner in self._owners.values():
            if owner.is_briefed:
                owner.changes.append(encoded)
        self._batch_timer.set()

    def pass_report(self, key: str, encoded: bytes) -> None:
        """Put a report into the next batch of its job's shard, in which it follows all changes."""
        self.of(key).reports.append(encoded)
        self._batch_timer.set()

    def end_batch(self) -> None:
        """Send the batches at once, unless too many have lately left."""
        self._batch_timer.send_or_set()

    def _send_batches(self) -> None:
        for owner in self:
            if owner.is_open:
                owner.send_batch()

    def close(self) -> None:
        for owner in self:
            if owner.is_open:
                (owner.leave if self.are_spread else owner.close)()

    @property
    def taken_s(self) -> float:
        """Until when all that the stations have sent is taken: see `network/outbox.py`."""
        return min(owner.taken_s for owner in self)

    @property
    def opened_s(self) -> float:
        """Until when the link shards have handed over all telemetry."""
        return min([owner.opened_s for owner in self._owners.values()], default=-math.inf)

    @property
    def telemetry_wait_s(self) -> float:
        """For how long any satellite's telemetry may have been on its way through a link shard."""
        return max([self._lost_wait_s, *(owner.telemetry_wait_s for owner in self._owners.values())])

    @property
    def _lost_wait_s(self) -> float:
        (since_s, until_s), now_s = self._lost_s, self._host.now()
        return now_s - since_s if now_s < until_s else 0

    @property
    def started_s(self) -> float:
        """When the youngest shard started."""
        return max(owner.started_s for owner in self)
