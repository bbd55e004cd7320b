"""Plays the operator of a run, who hands in each change of the fleet at its time, until a site has taken it."""

from collections import deque
from collections.abc import Callable, Sequence
from itertools import cycle

from overfly.model.errors import OverflyError
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import Clock, sleep
from overfly.model.timeouts import BEAT_WALL_S
from overfly.workloads.changes import FleetChange

HandIn = Callable[[str, FleetChange], Future[Answer | None]]
"""A function that sends a change to the named site. Its future gives None if there is no answer."""
_REFUSALS = (409, 413, 422)


class Operator:
    def __init__(
        self, clock: Clock, hand_in: HandIn, sites: Sequence[str], changes: Sequence[FleetChange]
    ) -> None:
        self._clock, self._hand_in, self._sites, self._changes = clock, hand_in, cycle(sites), deque(changes)

    @property
    def settled(self) -> bool:
        """Whether every change that is due has been taken."""
        return not self._changes or self._changes[0].version.at_s > self._clock.now()

    async def work(self) -> None:
        clock = self._clock
        while self._changes:
            await sleep(clock, max(0, self._changes[0].version.at_s - clock.now()))
            answer = await self._hand_in(next(self._sites), self._changes[0])
            if answer and answer.code in _REFUSALS:
                raise OverflyError(f"{self._changes[0].fleet_path} was refused: {answer.reason}")
            if answer and answer.code < 300:
                self._changes.popleft()
            else:
                await sleep(clock, BEAT_WALL_S * clock.speed)
