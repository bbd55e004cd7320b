"""Remote calls from one station to another, each with a time limit."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from typing import Concatenate, ParamSpec

from msgspec.structs import replace

from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Admit, HungUp, Message, Reply, Request
from overfly.ground.network.tickets import OVERTAKEN, IsWaiting, Ticket, ticket_in
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import StationHost
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, FROZEN_WALL_S, PATIENCE_WALL_S, ROUND_WALL_S

UNSURE = Answer(503, reason="this site cannot be sure just now; ask again, here or at another site")
BUSY = Answer(
    503,
    reason="ground control has more requests than it can take just now; ask again shortly",
    limit="queue",
    retry_after_wall_s=1,
)
TOO_SLOW = replace(
    BUSY,
    reason="the satellites' hosts are too slow for the fleet's clock, so no job is admitted until they keep up; "
    "ask again later, or have an operator lower the speed or add hosts",
)
TOKENS_CHANGED = Answer(421, reason="the tokens are not as they were presumed")
"""Its site reads the tokens and starts the request again. No client sees this."""
QUEUED = Answer(202)
"""An answer that only says that the data is waiting for its time on the line."""
SENT = Answer(208)
"""The answer to a repeated request for a copy whose bytes have left. They may be lost, or be behind this answer."""
MOST_SENDINGS = 5
"""How often one call has its bytes sent. More would choke a network on which they are only slow to begin."""
CAN_WAIT = Answer(425)
"""The answer to a site that asks for a copy ahead of others, if the product is safe without it."""
FLOW_WALL_S = 3600
"""For so long, the bytes that keep coming from a site are taken for a sign that a reply is on its way behind them."""

P = ParamSpec("P")
_Kind = Callable[Concatenate[str, str, P], Message]


@dataclass(slots=True)
class _Watch:
    """What is known of a call that lasts for as long as its reply is on the way."""

    site: str
    request: Message
    call_ids: list[str]
    """Each sending of the bytes has an id of its own, and the reply to any ends the call. `request` has the last."""
    still_wall_s: float
    by_s: float
    since_s: float
    moved_s: float
    byte_count: int
    is_queued: bool = False
    is_sent: bool = False


class Calls:
    def __init__(
        self, host: StationHost, membership: Membership, tell: Callable[[str, Message], None]
    ) -> None:
        self._host, self._membership, self.tell = host, membership, tell
        self._boot_s = host.now()
        self._serial = count()
        self.pending: dict[str, tuple[str, Future[Answer]]] = {}
        """The calls that have no answer yet, each with the site that was asked."""
        self._watches: dict[str, _Watch] = {}
        self._seen: set[tuple[str, str]] = set()
        self._tickets: dict[object, Ticket] = {}
        """The last ticket that a leader has sent for each kind of change."""

    def ask(
        self, site: str, wall_s: float, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs
    ) -> Future[Answer]:
        """Send `site` a request of type `kind`, built from the other arguments, and return a future for its answer.

        The answer is `UNSURE` (503) if no reply comes within `wall_s`.
        """
        return self._send(site, wall_s, kind, *args, **kwargs)[1]

    def _new_id(self) -> str:
        """The id includes the start time, so that a reply to a call from before a restart matches nothing."""
        return f"{self._boot_s}/{next(self._serial)}"

    def _send(
        self, site: str, wall_s: float, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs
    ) -> tuple[str, Future[Answer]]:
        host, call_id = self._host, self._new_id()
        answer: Future[Answer] = Future()
        self.pending[call_id] = site, answer
        host.at(host.now() + wall_s * host.speed, lambda: self.replied(Reply(call_id, UNSURE)))
        self.tell(site, request := kind(host.name, call_id, *args, **kwargs))
        if isinstance(request, Admit):
            host.at(
                host.now() + min(wall_s / 2, CALL_WALL_S) * host.speed, lambda: self._repeat(site, request)
            )
        return call_id, answer

    def ask_while_heard(self, site: str, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs) -> Future[Answer]:
        """Like `ask`, for an answer that is as good if it is late. The request is repeated, ever less often."""
        return self.ask_repeatedly(site, PATIENCE_WALL_S, ROUND_WALL_S, kind, *args, **kwargs)

    def ask_repeatedly(
        self, site: str, wall_s: float, gap_wall_s: float, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs
    ) -> Future[Answer]:
        """Like `ask`, for a small answer. The request is repeated after `gap_wall_s`, and then ever less often."""
        host = self._host
        call_id, answer = self._send(site, wall_s, kind, *args, **kwargs)

        def repeat_after(gap_wall_s: float) -> None:
            def repeat() -> None:
                if not answer.done:
                    self.tell(site, kind(host.name, call_id, *args, **kwargs))
                    repeat_after(2 * gap_wall_s)

            host.at(host.now() + gap_wall_s * host.speed, repeat)

        repeat_after(gap_wall_s)
        return answer

    def ask_for_data(
        self,
        site: str,
        still_wall_s: float,
        by_s: float,
        kind: _Kind[P],
        *args: P.args,
        **kwargs: P.kwargs,
    ) -> Future[Answer]:
        """Like `ask`, for a reply that may be long in coming. The request is repeated, so it must be safe to.

        The answer is `UNSURE` once for `still_wall_s` no bytes have come from `site` and it has not answered `QUEUED`.
        If the data has had to queue, it is also `UNSURE` at `by_s`. If `site` answers `SENT` and still no bytes come,
        they are asked for anew.
        """
        host, call_id = self._host, self._new_id()
        answer: Future[Answer] = Future()
        self.pending[call_id] = site, answer
        request, now_s = kind(host.name, call_id, *args, **kwargs), host.now()
        watch = _Watch(site, request, [call_id], still_wall_s, by_s, now_s, now_s, host.long_bytes_from(site))
        self._watches[call_id] = watch
        self.tell(site, request)
        host.at(now_s + BEAT_WALL_S * host.speed, lambda: self._watch(call_id))
        return answer

    def _watch(self, call_id: str) -> None:
        if (watch := self._watches.get(call_id)) is None:
            return
        host, now_s = self._host, self._host.now()
        count_before, watch.byte_count = watch.byte_count, host.long_bytes_from(watch.site)
        is_flowing = watch.byte_count > count_before and now_s < watch.since_s + FLOW_WALL_S * host.speed
        if is_flowing:
            watch.moved_s = now_s
        if now_s >= watch.moved_s + watch.still_wall_s * host.speed or (
            watch.is_queued and now_s >= watch.by_s
        ):
            return self.replied(Reply(call_id, UNSURE))
        if watch.is_sent and not is_flowing and len(watch.call_ids) < MOST_SENDINGS:
            watch.call_ids.append(new_id := self._new_id())
            watch.request = replace(watch.request, call_id=new_id)
            self.pending[new_id], self._watches[new_id] = self.pending[call_id], watch
        watch.is_sent = False
        if watch.is_queued or not is_flowing:
            self.tell(watch.site, watch.request)
        host.at(now_s + BEAT_WALL_S * host.speed, lambda: self._watch(call_id))

    def _repeat(self, site: str, request: Admit) -> None:
        """Send an unanswered submission again, so that the leader learns when the job's time began.

        It may have been lost in a partition that was too short for any site to notice.
        """
        if request.call_id in self.pending and not self._membership.has_just_woken:
            self.tell(site, request)

    async def ask_leader(self, wall_s: float, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs) -> Answer:
        leader = self._membership.leader
        return await self.ask(leader, wall_s, kind, *args, **kwargs) if leader else UNSURE

    async def ask_for_change(
        self,
        wall_s: float,
        is_waiting: IsWaiting,
        kind: Callable[..., Message],
        *args: object,
        left: Future[None] | None = None,
        **fields: object,
    ) -> Answer:
        """Ask the leader for a change, with a ticket, unless its client has given up: see `tickets.py`.

        If `left` is resolved meanwhile, the leader is told that the client has hung up.
        """
        until_s = self._host.now() + wall_s * self._host.speed
        while (lead := self._membership.lead) and self._host.now() < until_s:
            known = self._tickets.get(kind)
            ticket = known if known and known.term == lead.term else Ticket(lead.term)
            if not await is_waiting():
                break
            answer = await self._ask_until_left(wall_s, left, kind, *args, ticket, **fields)
            if answer.code != OVERTAKEN:
                return answer
            self._tickets[kind] = ticket_in(answer)
        return UNSURE

    async def _ask_until_left(
        self, wall_s: float, left: Future[None] | None, kind: _Kind[P], *args: P.args, **kwargs: P.kwargs
    ) -> Answer:
        if (leader := self._membership.leader) is None:
            return UNSURE
        call_id, answer = self._send(leader, wall_s, kind, *args, **kwargs)
        if left is not None:
            left.when_done(
                lambda: None if answer.done else self.tell(leader, HungUp(self._host.name, call_id))
            )
        return await answer

    def reply(self, request: Request, answer: Answer) -> None:
        self.tell(request.caller, Reply(request.call_id, answer))

    def awaits(self, call_id: str, station: str) -> bool:
        """Return whether `station` has been asked in that call, and has yet to answer."""
        return call_id in self.pending and self.pending[call_id][0] == station

    def replied(self, reply: Reply) -> None:
        watch = self._watches.get(reply.call_id)
        if watch and reply.answer.code == QUEUED.code:
            watch.is_queued = True
            watch.since_s = watch.moved_s = self._host.now()
        elif watch and reply.answer.code == SENT.code:
            watch.is_sent |= reply.call_id == watch.call_ids[-1]
        elif reply.call_id in self.pending:
            _, answer = self.pending[reply.call_id]
            for call_id in watch.call_ids if watch else [reply.call_id]:
                self._watches.pop(call_id, None)
                del self.pending[call_id]
            answer.resolve(reply.answer)

    def has_seen(self, request: Request) -> bool:
        """Return whether `is_repeat` has lately been called for `request`."""
        return (request.caller, request.call_id) in self._seen

    def is_repeat(self, caller: str, call_id: str) -> bool:
        """Remember a request, and return whether it is a duplicate of a recent one.

        Without this check, a duplicated submission could be answered both as a new job and as an existing one.
        """
        if (caller, call_id) in self._seen:
            return True
        self._seen.add((caller, call_id))
        forget_s = self._host.now() + FROZEN_WALL_S * self._host.speed
        self._host.at(forget_s, lambda: self._seen.remove((caller, call_id)))
        return False

    def give_up_on_unreachable(self) -> None:
        for call_id in [i for i, (site, _) in self.pending.items() if self._membership.misses(site)]:
            self.replied(Reply(call_id, UNSURE))
