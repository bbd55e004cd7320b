"""Answers a call whose work takes longer than its caller waits for one try.

The work belongs to the question, and not to a try. So a later try of the same question waits for the work that the
first began, an answer that no try can have heard is kept for the next, and work that nobody asks for any more stops.
Otherwise each try would begin anew, none would be answered, and the work of those that were given up would pile up.
"""

from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from functools import partial

from overfly.ground.network.first_try import FirstTries
from overfly.model.errors import Unavailable
from overfly.model.future import Future, attempt
from overfly.model.jobs.job import Answer
from overfly.model.ports import Clock

RequireWanted = Callable[[], None]
"""Raises `Unavailable` if nobody waits for the answer any more. Work calls it before each costly step."""


@dataclass
class _Work:
    first_until_s: float
    until_s: float
    """Until when an answer still reaches the first try, and the latest."""
    answer: Future[Answer] = field(default_factory=Future)


class SlowAnswers:
    def __init__(self, clock: Clock, tries: FirstTries, gap_wall_s: float) -> None:
        """Work goes on for `gap_wall_s` after a try has ended, since the next may be on its way."""
        self._clock, self._tries, self._gap_wall_s = clock, tries, gap_wall_s
        self._open: dict[Hashable, _Work] = {}

    def resume(self, question: Hashable, until_s: float) -> Future[Answer] | None:
        """Return the answer that an earlier try has stopped waiting for, if there is one. It may be yet to come."""
        if (work := self._open.get(question)) is None or self._clock.now() < work.first_until_s:
            return None
        work.until_s = max(work.until_s, until_s)
        if work.answer.done:
            self._forget(question, work)
        return work.answer

    def begin(
        self, question: Hashable, until_s: float, find: Callable[[RequireWanted], Awaitable[Answer]]
    ) -> Future[Answer]:
        """Begin to `find` an answer, for a try that can hear it until `until_s`."""
        clock = self._clock
        work = self._open[question] = _Work(until_s, until_s)

        def require_wanted() -> None:
            if clock.now() > work.until_s + self._gap_wall_s * clock.speed:
                raise Unavailable("nobody waits for the answer")

        async def find_and_keep() -> Answer:
            forget = partial(self._forget, question, work)
            try:
                answer = await find(require_wanted)
            except Exception:
                forget()
                raise
            if clock.now() < work.until_s:
                forget()
            else:
                clock.at(clock.now() + self._tries.retry_s, forget)
            return answer

        return attempt(find_and_keep(), work.answer)

    def _forget(self, question: Hashable, work: _Work) -> None:
        if self._open.get(question) is work:
            del self._open[question]
