"""Shares a station's loop among three queues of work, so that none of them can starve another.

Each turn of the loop, the queues together get a short time. It goes piece by piece to the queue that has had least for
its weight, as in start-time fair queueing. What one queue leaves is the others' to use. So overload slows each kind of
work, and stops none.

Heartbeats, calls and the replies that work under way waits for are in no queue. They wait for one short turn at most.
"""

from collections import deque
from collections.abc import Awaitable, Callable
from enum import Enum
from functools import partial
from typing import TypeVar

from overfly.model.future import Future, attempt

TURN_WALL_S = 0.01
"""How long the queues may keep the loop in one turn. They get more if they would have under a third of its time."""
LONGEST_TURN = 20
"""A turn is at most this many times as long."""

_Result = TypeVar("_Result")


class Share(Enum):
    """A kind of work, and its weight."""

    NEWS = 5
    """Taking in what the nodes report."""
    BOOKINGS = 4
    """Checking a job, asking for its plan, and committing that."""
    REVIEWS = 1
    """Going over all the jobs or stores, which nobody waits for."""


class Shares:
    def __init__(
        self, wall_s: Callable[[], float], call_soon: Callable[[Callable[[], None]], object]
    ) -> None:
        self._wall_s, self._call_soon = wall_s, call_soon
        self._queues = {share: deque[Callable[[], None]]() for share in Share}
        self._had = dict.fromkeys(Share, 0.0)
        """How much time each share has had, for its weight."""
        self._level = 0.0
        """How much the share of the latest piece had had. No share can save up what it has left unused below that."""
        self._rest_from_wall_s: float | None = None
        """When the rest of the loop began its turn, if work waits. It is moved on by the time that shares have had."""
        self._is_working = False

    @property
    def is_idle(self) -> bool:
        """Whether no work waits."""
        return not any(self._queues.values())

    def add(self, share: Share, work: Callable[[], None]) -> None:
        """Queue a short piece of work. It is never done within this call."""
        self._had[share] = max(self._had[share], self._level)
        self._queues[share].append(work)
        self._take_turn_soon()

    def turn(self, share: Share) -> Future[None]:
        """Wait in a queue. What the caller then does, until it waits again, is its piece of work."""
        self.add(share, partial((turn := Future[None]()).resolve, None))
        return turn

    def counted(self, share: Share, reply: Awaitable[_Result]) -> Future[_Result]:
        """Wait for a reply, and in no queue. What the caller then does, until it waits again, is counted."""
        came, passed_on = attempt(reply), Future[_Result]()
        came.when_done(partial(self._do, share, lambda: attempt(came, passed_on)))
        return passed_on

    def _take_turn_soon(self) -> None:
        if self._rest_from_wall_s is None:
            self._rest_from_wall_s = self._wall_s()
            self._call_soon(self._take_turn)

    def _take_turn(self) -> None:
        assert self._rest_from_wall_s is not None
        rest_wall_s = (wall_s := self._wall_s()) - self._rest_from_wall_s
        until_wall_s = wall_s + min(max(TURN_WALL_S, rest_wall_s / 2), LONGEST_TURN * TURN_WALL_S)
        while waiting := [share for share, queue in self._queues.items() if queue]:
            share = min(waiting, key=self._had.__getitem__)
            self._level = max(self._level, self._had[share])
            self._do(share, self._queues[share].popleft())
            if self._wall_s() >= until_wall_s:
                break
        self._rest_from_wall_s = None
        if self.is_idle:
            self._had, self._level = dict.fromkeys(Share, 0.0), 0.0
        else:
            self._take_turn_soon()

    def _do(self, share: Share, work: Callable[[], object]) -> None:
        if self._is_working:  # It is part of another piece.
            work()
            return
        self._is_working, began_wall_s = True, self._wall_s()
        try:
            work()
        finally:
            self._is_working = False
        took_wall_s = self._wall_s() - began_wall_s
        self._had[share] = max(self._had[share], self._level) + took_wall_s / share.value
        if self._rest_from_wall_s is not None:
            self._rest_from_wall_s += took_wall_s
