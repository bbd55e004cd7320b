"""A client asks until it hears an answer, and all its tries are one submission.

- One submission of a key is decided at a time.
- A try that comes meanwhile shares its refusal. Planned anew, it would only lengthen the queue that made it ask again.
- An answer that was slow or unsure may be followed by another try, and the job's start is still that of the first.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from overfly.ground.network.roll import CLIENT_RETRY_WALL_S, SILENT_WALL_S
from overfly.ground.records.schema import Pen
from overfly.model.future import Future
from overfly.model.job import Answer, Job
from overfly.model.ports import Clock
from overfly.model.principal import Principal


@dataclass
class _Submission:
    job: Job
    who: Principal
    first_s: float
    refusal: Answer | None = None
    decided: Future[None] = field(default_factory=Future)


class Submissions:
    def __init__(
        self, clock: Clock, pen: Pen, decide: Callable[[Job, float, Principal], Awaitable[Answer]]
    ) -> None:
        self._clock = clock
        self._pen = pen
        self._decide = decide
        self._latest: dict[str, _Submission] = {}

    async def answer(self, job: Job, received_s: float, who: Principal) -> Answer:
        while (earlier := self._latest.get(job.key)) and not earlier.decided.done:
            await earlier.decided
            if earlier.refusal and (earlier.job, earlier.who) == (job, who):
                await self._pen.check()  # This try may have come after another leader admitted the job.
                return earlier.refusal
        is_again = earlier is not None and (earlier.job, earlier.who) == (job, who)
        first_s = min(earlier.first_s, received_s) if earlier and is_again else received_s
        submission = self._latest[job.key] = _Submission(job, who, first_s)
        linger_wall_s = CLIENT_RETRY_WALL_S
        try:
            answer = await self._decide(job, first_s, who)
            submission.refusal = answer if answer.code == 409 else None
            if self._clock.now() - received_s < SILENT_WALL_S * self._clock.speed:
                linger_wall_s = 0
            return answer
        finally:
            now_s = self._clock.now()
            self._clock.at(now_s, lambda: submission.decided.resolve(None))
            self._clock.at(now_s + linger_wall_s * self._clock.speed, lambda: self._forget(submission))

    def _forget(self, submission: _Submission) -> None:
        if self._latest.get(submission.job.key) is submission:
            del self._latest[submission.job.key]
