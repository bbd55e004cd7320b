"""A client asks until it hears an answer, and all its tries are one submission.

- One submission of a key is decided at a time.
- A try that comes meanwhile shares its refusal. Planned anew, it would only lengthen the queue that made it ask again.
- An answer that was slow or unsure may be followed by another try, and the job's start is still that of the first.
- A try that was held up on its way shows trouble on the ground, and is left to `network/first_try.py`,
  unless an earlier one was seen. If its client can have been refused meanwhile, it is not decided at all.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from overfly.ground.control.office import Office
from overfly.ground.network.first_try import CLIENT_LISTENS_WALL_S
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.job import Answer, Job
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
        self, office: Office, decide: Callable[[Job, float, float, Principal], Awaitable[Answer]]
    ) -> None:
        """`decide` is given the times of the first try and of this one."""
        self._office = office
        self._host = office.host
        self._decide = decide
        self._latest: dict[str, _Submission] = {}
        self._refused_s = self._host.now()
        """When any job was last refused. An earlier leader may have done so until this term began."""

    async def answer(self, job: Job, received_s: float, who: Principal) -> Answer:
        was_held_up = not self._is_listening(received_s)
        first_s = received_s
        while earlier := self._latest.get(job.key):
            is_again = (earlier.job, earlier.who.name) == (job, who.name)
            first_s = min(first_s, earlier.first_s) if is_again else first_s
            if earlier.decided.done:
                break
            await earlier.decided
            if is_again and earlier.refusal:
                # This try may have come after another leader admitted the job.
                await self._office.pen.check()
                return earlier.refusal
        submission = self._latest[job.key] = _Submission(job, who, first_s)
        may_come_again = True
        try:
            if was_held_up and received_s < self._refused_s:
                raise Unavailable
            answer = await self._decide(job, first_s, received_s, who)
            if answer.code == 409:
                submission.refusal, self._refused_s = answer, self._host.now()
            may_come_again = submission.refusal is not None and not self._is_listening(received_s)
            return answer
        finally:
            first_tries, now_s = self._office.roll.first_tries, self._host.now()
            if may_come_again and was_held_up:
                first_tries.trouble(self._host.name)
            knows_first_try = first_s < received_s or not was_held_up
            forget_s = now_s + first_tries.retry_s if may_come_again and knows_first_try else now_s
            self._host.at(now_s, lambda: submission.decided.resolve(None))
            self._host.at(forget_s, lambda: self._forget(submission))

    def _is_listening(self, received_s: float) -> bool:
        """Whether the client of a try is sure to be."""
        return self._host.now() - received_s <= self._office.wall(CLIENT_LISTENS_WALL_S)

    def _forget(self, submission: _Submission) -> None:
        if self._latest.get(submission.job.key) is submission:
            del self._latest[submission.job.key]
