"""Questions from one station to another, each with a time limit."""

from collections.abc import Callable
from itertools import count

from overfly.ground.network.messages import Message, Reply
from overfly.model.future import Future
from overfly.model.job import Answer
from overfly.model.ports import Clock

REMEMBER_WALL_S = 10
"""Longer than anyone waits for a reply."""
UNSURE = Answer(503, reason="this site cannot be sure just now; ask again, here or at another site")


class Calls:
    def __init__(self, clock: Clock, tell: Callable[[str, Message], None]) -> None:
        self._clock = clock
        self._tell = tell
        self._boot_s = clock.now()
        self._serial = count()
        self._open: dict[str, tuple[str, Future[Answer]]] = {}
        self._heard: set[tuple[str, str]] = set()

    def ask(self, site: str, question: Callable[[str], Message], limit_wall_s: float) -> Future[Answer]:
        # The ticket names this incarnation, so a reply to an earlier one cannot be mistaken.
        ticket = f"{self._boot_s}/{next(self._serial)}"
        answer: Future[Answer] = Future()
        self._open[ticket] = site, answer
        self._clock.at(
            self._clock.now() + limit_wall_s * self._clock.speed, lambda: self.replied(Reply(ticket, UNSURE))
        )
        self._tell(site, question(ticket))
        return answer

    def replied(self, reply: Reply) -> None:
        if reply.ticket in self._open:
            self._open.pop(reply.ticket)[1].resolve(reply.answer)

    def is_repeat(self, asker: str, ticket: str) -> bool:
        """Whether this question has come before. Answered twice, one submission would be both new and known."""
        if (asker, ticket) in self._heard:
            return True
        self._heard.add((asker, ticket))
        forget_s = self._clock.now() + REMEMBER_WALL_S * self._clock.speed
        self._clock.at(forget_s, lambda: self._heard.remove((asker, ticket)))
        return False

    def give_up(self, is_lost: Callable[[str], bool]) -> None:
        for ticket in [ticket for ticket, (site, _) in self._open.items() if is_lost(site)]:
            self.replied(Reply(ticket, UNSURE))
