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
        self.pending: dict[str, tuple[str, Future[Answer]]] = {}
        self._heard: set[tuple[str, str]] = set()

    def ask(self, site: str, question: Callable[[str], Message], limit_wall_s: float) -> Future[Answer]:
        # The call_id names this incarnation, so a reply to an earlier one cannot be mistaken.
        call_id = f"{self._boot_s}/{next(self._serial)}"
        answer: Future[Answer] = Future()
        self.pending[call_id] = site, answer
        self._clock.at(
            self._clock.now() + limit_wall_s * self._clock.speed, lambda: self.replied(Reply(call_id, UNSURE))
        )
        self._tell(site, question(call_id))
        return answer

    def replied(self, reply: Reply) -> None:
        if reply.call_id in self.pending:
            self.pending.pop(reply.call_id)[1].resolve(reply.answer)

    def is_repeat(self, caller: str, call_id: str) -> bool:
        """Whether this question has come before. Answered twice, one submission would be both new and known."""
        if (caller, call_id) in self._heard:
            return True
        self._heard.add((caller, call_id))
        forget_s = self._clock.now() + REMEMBER_WALL_S * self._clock.speed
        self._clock.at(forget_s, lambda: self._heard.remove((caller, call_id)))
        return False

    def give_up(self, is_lost: Callable[[str], bool]) -> None:
        for call_id in [call_id for call_id, (site, _) in self.pending.items() if is_lost(site)]:
            self.replied(Reply(call_id, UNSURE))
