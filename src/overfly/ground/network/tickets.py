"""Keeps a try that its client has given up from undoing what the client did next.

A try can be held up for any time: in a paused site's socket, in its memory, or on its way to the leader. Meanwhile its
client repeats it elsewhere, gets an answer, and acts on that. No time limit is safe, since a site may be paused just
after it has read its clock. So every change keeps this order:

1. The site takes note of the state that the change is to meet.
2. It gets a new sign of life from the client of this very try: see `api/guards/waiting.py`. So that has not yet
   repeated it.
3. The change is made only if nothing about its subject has been decided since the first step.

For the leader's decisions, the note is a `Ticket`. Any old one is safe, so a site uses the last that it has. If that is
overtaken, the leader sends a new one, and the site goes back to the second step. For the tokens, the note is the
length of their audit trail. For a cancellation it is the job's record, since a key is never used twice.
A submission or a cancellation is also dropped once the time of its try is over.

An operator's client can take the note itself, which needs no sign of life: see `model/calls/preconditions.py`.
"""

from collections.abc import Callable, Coroutine
from typing import Any

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.jobs.job import Answer

IsWaiting = Callable[[], Coroutine[Any, Any, bool]]
"""Finds out whether a request's client is still waiting for the answer. It looks only after it has been called."""

OVERTAKEN = 428
"""The code of the leader's answer to an overtaken ticket. Its body is a new ticket, and no client sees it."""
REMEMBERED = 10_000
"""The leader remembers so many subjects. A ticket from before it forgot one is overtaken, whatever it is for."""


async def always_waiting() -> bool:
    """Stand for a caller in the same process, which cannot give up."""
    return True


class Ticket(Extensible, frozen=True, array_like=True):
    """A moment in one leader's term, given as the number of decisions until then."""

    term: int
    decisions: int = 0


class Overtaken(Exception):
    """Something about a request's subject has been decided since its ticket."""

    def __init__(self, latest: Ticket) -> None:
        self.answer = Answer(OVERTAKEN, body=codec.encode(latest))


def ticket_in(answer: Answer) -> Ticket:
    return codec.decode(answer.body or b"", Ticket)


class Decisions:
    """When one leader last decided anything about each subject of one kind, such as a job's key."""

    def __init__(self, term: int) -> None:
        self._term = term
        self._count = self._forgotten = 0
        self._latest: dict[str, int] = {}

    def check(self, ticket: Ticket | None, subject: str) -> None:
        """Raise `Overtaken` if `subject` may have been decided on since `ticket`. No ticket means this moment."""
        decided = self._latest.get(subject, self._forgotten)
        if ticket is not None and (ticket.term != self._term or ticket.decisions < decided):
            raise Overtaken(Ticket(self._term, self._count))

    def note(self, subject: str) -> None:
        self._count += 1
        self._latest.pop(subject, None)
        self._latest[subject] = self._count
        if len(self._latest) > REMEMBERED:
            self._forgotten = self._latest.pop(next(iter(self._latest)))
