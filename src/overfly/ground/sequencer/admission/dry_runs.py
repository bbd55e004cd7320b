"""Answers a dry run that takes longer to plan than its client waits for one try.

A later try waits for the first, and an answer that no try can have heard is kept for the next. Otherwise each try would
be planned anew, and none would ever be answered.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

from overfly.ground.estimation.fleet_state import FleetState
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.jobs.job import Answer, Job
from overfly.model.ports import Clock
from overfly.model.timeouts import LEADER_WALL_S, SILENT_WALL_S

_HEARD_WALL_S = LEADER_WALL_S - SILENT_WALL_S
"""An answer within this time still reaches the site that asked, which waits a second longer."""

_Key = tuple[str, str]
"""The name of whoever asks, and the job's key."""


@dataclass
class _DryRun:
    job: Job
    first_s: float
    last_s: float
    """When the latest try came."""
    answer: Future[Answer] = field(default_factory=Future)


class DryRuns:
    def __init__(self, clock: Clock, state: FleetState) -> None:
        self._clock, self._state = clock, state
        self._open: dict[_Key, _DryRun] = {}

    async def answer(
        self, job: Job, received_s: float, name: str, quote: Callable[[], Awaitable[Answer]]
    ) -> Answer:
        """Answer one try, with the result of `quote` or with that of an earlier try which was too slow."""
        key = name, job.key
        if (earlier := self._open.get(key)) and earlier.job == job and self._is_past(earlier.first_s):
            earlier.last_s = max(earlier.last_s, received_s)
            if earlier.answer.done:
                self._forget(key, earlier)
            return await earlier.answer
        run = self._open[key] = _DryRun(job, received_s, received_s)
        try:
            answer = await quote()
        except Unavailable as error:
            self._forget(key, run)
            self._clock.at(self._clock.now(), partial(run.answer.fail, error))
            raise
        self._clock.at(self._clock.now(), partial(run.answer.resolve, answer))
        if self._is_past(run.last_s):
            keep_s = self._state.membership.first_tries.retry_s
            self._clock.at(self._clock.now() + keep_s, partial(self._forget, key, run))
        else:
            self._forget(key, run)
        return answer

    def _is_past(self, received_s: float) -> bool:
        """Return whether the site of a try that came at `received_s` may have stopped waiting for it."""
        return self._clock.now() - received_s > self._state.wall(_HEARD_WALL_S)

    def _forget(self, key: _Key, run: _DryRun) -> None:
        if self._open.get(key) is run:
            del self._open[key]
