"""One end of the stream between the sequencer and a shard.

Messages arrive whole, once and in the order in which they were sent, and may take any time. A *notice* has no reply. A
`Request` gets one, which fails with `Unavailable` if the other end cannot be sure, no longer leads or is lost, and with
`RemoteBug` if it has met a bug. No single request times out, since a late reply would then be lost. Instead the
sequencer ends a stream that is stuck.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any, TypeVar

from overfly.ground.bugs import Bug, RemoteBug
from overfly.ground.records.writer import Deposed
from overfly.ground.stream.messages import Asked, Replied, Result
from overfly.ground.stream.requests import Request
from overfly.ground.term import Term
from overfly.model.codec import Message
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.ports import Clock

_Any = TypeVar("_Any")
_Notice = TypeVar("_Notice", bound=Message)
_Request = TypeVar("_Request", bound=Request[Any])
_Result = TypeVar("_Result", bound=Result)


class Handlers:
    """Says who takes each kind of message."""

    def __init__(self) -> None:
        self._handlers: dict[object, Callable[[Any], Any]] = {}

    def hear(self, kind: type[_Notice], handle: Callable[[_Notice], object]) -> None:
        """Have `handle` take the notices of one kind."""
        self._handlers[_tag(kind)] = handle

    def serve(self, kind: type[_Request], answer: Callable[[_Request], Awaitable[Result]]) -> None:
        """Have `answer` reply to the requests of one kind."""
        self._handlers[_tag(kind)] = answer


class Link(Handlers):
    def __init__(self, term: Term, send: Callable[[Message], None], shared: Handlers | None = None) -> None:
        """The link has handlers of its own, unless it is given `shared` ones."""
        self._handlers = (shared or Handlers())._handlers
        self._term, self._send = term, send
        self.is_open = True
        self._serial = count()
        self._pending: dict[int, Future[Any]] = {}
        self._age_wall_s = 0.0
        self._owed: dict[int, float] = {}
        """The other end's requests that have no reply yet, and the link's age by which each must have one."""

    def send(self, message: Message) -> None:
        if self.is_open:
            self._send(message)

    def ask(self, request: Request[_Result]) -> Future[_Result]:
        call, reply = next(self._serial), Future[_Result]()
        if self.is_open:
            self._pending[call] = reply
            self._send(Asked(call, request))
        else:
            reply.fail(Unavailable())
        return reply

    @property
    def is_quiet(self) -> bool:
        """Whether no request is under way, as far as this end knows."""
        return not (self._pending or self._owed)

    def is_stuck_after(self, wall_s: float) -> bool:
        """Count more time in which this end was running. Return whether it has now kept a request waiting too long."""
        self._age_wall_s += wall_s
        return bool(self._owed) and min(self._owed.values()) < self._age_wall_s

    def close(self) -> None:
        """Send and take nothing more, and fail the requests that have no reply."""
        self.is_open, pending, self._pending = False, self._pending, {}
        for reply in pending.values():
            reply.fail(Unavailable())

    def receive(self, message: Message) -> None:
        if not self.is_open:
            return
        match message:
            case Asked():
                spawn(self._reply(message))
            case Replied(bug=Bug() as bug):
                self._pending.pop(message.call).fail(RemoteBug(bug))
            case Replied(is_unsure=True):
                self._pending.pop(message.call).fail(Unavailable())
            case Replied():
                self._pending.pop(message.call).resolve(message.result)
            case _:
                self._handlers[_tag(message)](message)

    async def _reply(self, asked: Asked) -> None:
        reply = Replied(asked.call, is_unsure=True)
        self._owed[asked.call] = self._age_wall_s + asked.request.patience_wall_s
        try:
            reply = Replied(asked.call, await self._handlers[_tag(asked.request)](asked.request))
        except Deposed:
            self._term.resign()
        except Unavailable:
            pass
        except Exception as error:
            reply = Replied(asked.call, bug=Bug.of(error))
        del self._owed[asked.call]
        self.send(reply)


async def in_time(clock: Clock, until_s: float, reply: Future[_Any]) -> _Any | None:
    """Return a request's result, or None if it has none by `until_s`."""
    if not reply.done:
        over: Future[None] = Future()
        reply.when_done(partial(over.resolve, None))
        clock.at(max(until_s, clock.now()), partial(over.resolve, None))
        await over
    with suppress(Unavailable):
        return reply.result() if reply.done else None
    return None


def _tag(message: Message | type[Message]) -> object:
    """A message with fields of a later release is of a subclass, which has the same tag."""
    return message.__struct_config__.tag
