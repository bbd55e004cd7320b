"""Treats all of a client's tries for one job as one submission. A client asks again until it hears an answer.

- One submission of a key is decided at a time.
- A retry that arrives meanwhile waits, and gets the same refusal if there is one. Planning it again would only lengthen
  the queue whose delay caused the retry.
- An answer that was slow or unsure may be followed by another try, and the job's start is still that of the first.
  That holds even if another job has been tried under the same key in between.
- Tries that overlap may be from two clients. A refusal that one of them hears then leaves the start as it is, for as
  long as the other may take to try again.
- A try that was held up on its way shows trouble on the ground, which `network/first_try.py` accounts for, unless an
  earlier try was seen. If its client may have been refused meanwhile, the late try is answered with 503 and not
  planned.
- A try whose ticket is older than a refusal of its key is not planned either: see `network/tickets.py`. Its site
  sends it again, and the time for which it had waited here shows no trouble.
- A job's plan is committed only while one of its tries is waiting, and is not made once its client has clearly left.
  A plan that is ready between two tries is kept for the next, which needs no credit.
"""

import math
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile

from overfly.ground.network.first_try import CLIENT_LISTENS_WALL_S
from overfly.ground.network.messages import Admit, HungUp
from overfly.ground.network.tickets import OVERTAKEN, Ticket
from overfly.ground.network.turned_away import mark_of
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.future import Future, attempt
from overfly.model.jobs.job import Answer, Job
from overfly.model.jobs.job_format import fingerprint
from overfly.model.ports import Clock
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, LEADER_WALL_S


@dataclass
class _Try:
    key: str
    until_s: float
    """When its site stops waiting for the answer, or when its client hung up."""
    answer: Future[Answer] = field(default_factory=Future)


@dataclass
class Submission:
    job: Job
    who: Principal
    first_s: float
    """When the leader first heard of it."""
    submitted_s: float
    """When it first came to a site. That is before `first_s` if it waited there in a batch."""
    tried_s: float | None
    """When its client says that it first tried."""
    surely_waited_s: float
    """As in `Admit`."""
    crowded_s: float
    """For how long before `first_s` busy sites have turned it away."""
    tries: list[_Try]
    latest_try: tuple[str, float]
    """The site that received its latest try, and when."""
    shared_until_s: float
    """Until when another client of the job, which has heard no answer, may try again."""
    ticket: Ticket | None
    tokens_revision: int
    """The oldest that any of its tries has presumed, since each of them can keep it alive. 0 if none has."""
    on_try: Callable[[], None] = lambda: None
    """It is called when a try begins or ceases to wait."""
    has_overlapped: bool = False
    has_no_order: bool = True
    """Whether no order had its key when that was last looked up."""
    refusal: Answer | None = None
    decided: Future[None] = field(default_factory=Future)

    @property
    def came_s(self) -> float:
        """When it first came to a site, even if that turned it away. Its client knows best, if it says."""
        return min(self.submitted_s, max(self.first_s - self.crowded_s, self.tried_s or 0))

    @property
    def wanted_until_s(self) -> float:
        return max(one.until_s for one in self.tries)


def _identity(job: Job, who: Principal) -> tuple[str, str, str]:
    return job.key, who.owner, fingerprint(job)


class Submissions:
    def __init__(
        self,
        clock: Clock,
        state: FleetKeeper,
        writer: FencedWriter,
        decide: Callable[[Submission, Admit], Awaitable[Answer]],
    ) -> None:
        """`decide` admits or refuses a job, given its latest try."""
        self._clock, self._state, self._writer, self._decide = clock, state, writer, decide
        self.open: dict[str, Submission] = {}
        """By key: the submissions that are being decided, or whose client may try again."""
        self._deciding: dict[str, tuple[float, int]] = {}
        """By key, the oldest first: since when each submission is being decided, and its mark."""
        self._displaced: dict[tuple[str, str, str], Submission] = {}
        """Those whose client may try again, but under whose key another job or sender has been tried since."""
        self._seen: dict[tuple[str, str], list[float]] = {}
        """The tries that came promptly and may come again: by their key and site, when that received them."""
        self._refused_s = self._clock.now()
        """When any job was last refused.

        It starts with the term, since an earlier leader may have refused one.
        """
        self._tries: dict[tuple[str, str], _Try] = {}
        """The tries that have no answer yet, by their site and call."""
        state.term.ended.when_done(self._give_up)

    def answer(self, request: Admit, crowded_s: float) -> Future[Answer]:
        """Answer one try, which a site has passed on. Busy sites have turned its job away for `crowded_s`."""
        call = request.caller, request.call_id
        waiting = self._tries[call] = _Try(request.job.key, request.until_s)
        waiting.answer.when_done(lambda: self._forget_try(call))
        return attempt(self._answer(request, waiting, crowded_s), waiting.answer)

    def hung_up(self, word: HungUp) -> None:
        if (waiting := self._tries.get((word.caller, word.call_id))) and waiting.key in self.open:
            waiting.until_s = min(waiting.until_s, self._clock.now())
            self.open[waiting.key].on_try()

    def is_deciding(self, key: str) -> bool:
        return key in self._deciding

    def awaited(self) -> tuple[int, ...]:
        """Return the marks of the submissions that take so long that they may outlast a try."""
        before_s = self._clock.now() - self._state.wall(CALL_WALL_S)
        return tuple(mark for _, mark in takewhile(lambda it: it[0] < before_s, self._deciding.values()))

    async def settled(self) -> None:
        """Wait until every submission that is open now has been decided."""
        for submission in list(self.open.values()):
            await submission.decided

    def _forget_try(self, call: tuple[str, str]) -> None:
        self._tries.pop(call, None)

    def _give_up(self) -> None:
        for waiting in list(self._tries.values()):
            waiting.answer.fail(Unavailable("the term is over"))

    async def _answer(self, request: Admit, waiting: _Try, crowded_s: float) -> Answer:
        job, received_s, who, site = request.job, request.received_s, request.who, request.caller
        was_held_up = not self._is_listening(received_s)
        first_s, this_try = received_s, (job.key, site, received_s)
        came_promptly = not was_held_up or self._was_seen(job.key, site, received_s)
        shared_until_s, submitted_s = -math.inf, received_s - request.queued_s
        if self._displaced and (own := self._displaced.get(_identity(job, who))):
            first_s, submitted_s = min(first_s, own.first_s), min(submitted_s, own.submitted_s)
            shared_until_s = own.shared_until_s
        while earlier := self.open.get(job.key):
            is_again = (earlier.job, earlier.who.owner) == (job, who.owner)
            first_s = min(first_s, earlier.first_s) if is_again else first_s
            submitted_s = min(submitted_s, earlier.submitted_s) if is_again else submitted_s
            if earlier.decided.done:
                if is_again:
                    shared_until_s = earlier.shared_until_s
                else:
                    self._displaced[_identity(earlier.job, earlier.who)] = earlier
                break
            if is_again:
                self._note_retry(earlier, site, received_s)
                presumed = filter(None, (earlier.tokens_revision, request.tokens_revision))
                earlier.tokens_revision = min(presumed, default=0)
                earlier.tries = [*(one for one in earlier.tries if one.until_s > received_s), waiting]
                earlier.on_try()
            await earlier.decided
            if is_again and earlier.refusal:
                # This try may have come after another leader admitted the job.
                await self._writer.check()
                return earlier.refusal
        if self._displaced:
            self._displaced.pop(_identity(job, who), None)
        submission = self.open[job.key] = Submission(
            job,
            who,
            first_s,
            submitted_s,
            request.tried_s,
            request.surely_waited_s,
            max(0.0, first_s - received_s + crowded_s),
            [waiting],
            (site, received_s),
            shared_until_s,
            request.ticket,
            request.tokens_revision,
        )
        self._deciding[job.key] = self._clock.now(), mark_of(who.owner, job.key)
        close = partial(self._close, submission, this_try, came_promptly=came_promptly)
        try:
            if was_held_up and received_s < self._refused_s:
                raise Unavailable
            answer = await self._decide(submission, request)
        except Exception:  # Not `finally`, which also runs when an ended term is collected as garbage.
            close(may_come_again=True)
            raise
        if answer.code == 409:
            submission.refusal, self._refused_s = answer, self._clock.now()
        was_unheard = submission.refusal is not None and not self._is_listening(received_s)
        close(may_come_again=answer.code in (503, OVERTAKEN) or was_unheard)
        return answer

    def _close(
        self,
        submission: Submission,
        this_try: tuple[str, str, float],
        *,
        came_promptly: bool,
        may_come_again: bool,
    ) -> None:
        """Let the tries go on that wait for a submission, and remember it for as long as another may come."""
        (key, site, received_s), shared_until_s = this_try, submission.shared_until_s
        membership, now_s = self._state.membership, self._clock.now()
        at, retry_s = partial(self._state.term.at, self._clock), membership.first_tries.retry_s
        del self._deciding[submission.job.key]
        if may_come_again and came_promptly:
            self._seen.setdefault((key, site), []).append(received_s)
            at(now_s + retry_s, partial(self._forget_seen, key, site, received_s))
        elif may_come_again:
            at(now_s, lambda: membership.missed(site))
        knows_first_try = submission.first_s < received_s or came_promptly
        forget_s = now_s + retry_s if may_come_again and knows_first_try else now_s
        if submission.has_overlapped:
            submission.shared_until_s = max(shared_until_s, forget_s)
        if submission.refusal:
            forget_s = max(forget_s, shared_until_s)
        self._clock.at(now_s, partial(submission.decided.resolve, None))
        at(forget_s, lambda: self._forget(submission))

    @property
    def undecided_s(self) -> float:
        """When the earliest of the open submissions was first seen."""
        return min((submission.first_s for submission in self.open.values()), default=math.inf)

    def _note_retry(self, submission: Submission, site: str, received_s: float) -> None:
        """Note whether this try was made while a site was still waiting for the answer to another."""
        before, submission.latest_try = submission.latest_try, (site, received_s)
        if before != submission.latest_try and received_s < before[1] + self._state.wall(LEADER_WALL_S):
            submission.has_overlapped = True

    def _was_seen(self, key: str, site: str, received_s: float) -> bool:
        """Each sending of a try is dated anew, by the latest estimate of its site's clock: see `network/clocks.py`."""
        near_s = self._state.wall(BEAT_WALL_S)
        return any(abs(seen_s - received_s) < near_s for seen_s in self._seen.get((key, site), ()))

    def _forget_seen(self, key: str, site: str, received_s: float) -> None:
        (times_s := self._seen[key, site]).remove(received_s)
        if not times_s:
            del self._seen[key, site]

    def _is_listening(self, received_s: float) -> bool:
        """Return whether a request received at `received_s` is so recent that its client must still be waiting."""
        return self._clock.now() - received_s <= self._state.wall(CLIENT_LISTENS_WALL_S)

    def _forget(self, submission: Submission) -> None:
        if self.open.get(submission.job.key) is submission:
            del self.open[submission.job.key]
        elif self._displaced:
            identity = _identity(submission.job, submission.who)
            if self._displaced.get(identity) is submission:
                del self._displaced[identity]
