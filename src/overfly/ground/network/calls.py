"""Remote calls from one station to another, each with a time limit."""

from collections.abc import Callable
from itertools import count
from typing import Concatenate, ParamSpec

from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Admit, Message, Reply, Request
from overfly.ground.network.tickets import OVERTAKEN, IsWaiting, Ticket, ticket_in
from overfly.model.future import Future
from overfly.model.job import Answer
from overfly.model.ports import Host

REMEMBER_WALL_S = 10
"""A request is remembered for this long, which is longer than any caller waits for its reply."""
UNSURE = Answer(503, reason="this site cannot be sure just now; ask again, here or at another site")

P = ParamSpec("P")
_Kind = Callable[Concatenate[str, str, P], Message]


class Calls:
    def __init__(self, host: Host, membership: Membership, tell: Callable[[str, Message], None]) -> None:
        self._host, self._membership, self._tell = host, membership, tell
        self._boot_s = host.now()
        self._serial = count()
        self.pending: dict[str, tuple[str, Future[Answer]]] = {}
        """The calls that have no answer yet, each with the site that was asked."""
        self._seen: set[tuple[str, str]] = set()
        self._tickets: dict[object, Ticket] = {}
        """The last ticket that a leader has sent for each kind of change."""

    def ask(
        self, site: str, wall_s: float, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs
    ) -> Future[Answer]:
        """Send `site` a request of type `kind`, built from the other arguments, and return a future for its answer.

        The answer is `UNSURE` (503) if no reply comes within `wall_s`.
        """
        # The id includes the start time, so that a reply to a call from before a restart matches nothing.
        host, call_id = self._host, f"{self._boot_s}/{next(self._serial)}"
        answer: Future[Answer] = Future()
        self.pending[call_id] = site, answer
        host.at(host.now() + wall_s * host.speed, lambda: self.replied(Reply(call_id, UNSURE)))
        self._tell(site, request := kind(host.name, call_id, *args, **kwargs))
        if isinstance(request, Admit):
            host.at(host.now() + wall_s * host.speed / 2, lambda: self._repeat(site, request))
        return answer

    def _repeat(self, site: str, request: Admit) -> None:
        """Send an unanswered submission again, so that the leader learns when the job's time began.

        It may have been lost in a partition that was too short for any site to notice.
        """
        if request.call_id in self.pending and not self._membership.has_just_woken:
            self._tell(site, request)

    async def ask_leader(self, wall_s: float, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs) -> Answer:
        leader = self._membership.leader
        return await self.ask(leader, wall_s, kind, *args, **kwargs) if leader else UNSURE

    async def ask_for_change(
        self, wall_s: float, is_waiting: IsWaiting, kind: Callable[..., Message], *args: object
    ) -> Answer:
        """Ask the leader for a change, with a ticket, unless its client has given up: see `tickets.py`."""
        until_s = self._host.now() + wall_s * self._host.speed
        while (lead := self._membership.lead) and self._host.now() < until_s:
            known = self._tickets.get(kind)
            ticket = known if known and known.term == lead.term else Ticket(lead.term)
            if not await is_waiting():
                break
            answer = await self.ask_leader(wall_s, kind, *args, ticket)
            if answer.code != OVERTAKEN:
                return answer
            self._tickets[kind] = ticket_in(answer)
        return UNSURE

    def reply(self, request: Request, answer: Answer) -> None:
        self._tell(request.caller, Reply(request.call_id, answer))

    def awaits(self, call_id: str, station: str) -> bool:
        """Return whether `station` has been asked in that call, and has yet to answer."""
        return call_id in self.pending and self.pending[call_id][0] == station

    def replied(self, reply: Reply) -> None:
        if reply.call_id in self.pending:
            self.pending.pop(reply.call_id)[1].resolve(reply.answer)

    def is_repeat(self, caller: str, call_id: str) -> bool:
        """Remember a request, and return whether it is a duplicate of a recent one.

        Without this check, a duplicated submission could be answered both as a new job and as an existing one.
        """
        if (caller, call_id) in self._seen:
            return True
        self._seen.add((caller, call_id))
        forget_s = self._host.now() + REMEMBER_WALL_S * self._host.speed
        self._host.at(forget_s, lambda: self._seen.remove((caller, call_id)))
        return False

    def give_up_on_unreachable(self) -> None:
        for call_id in [i for i, (site, _) in self.pending.items() if not self._membership.hears(site)]:
            self.replied(Reply(call_id, UNSURE))
