"""Lets a control site use the job records, which its API process holds.

Calls on the `Records` port go one way, and their results and the API process's events come back. The API process
makes each call on `EtcdRecords`, so the rules for when a site may answer apply unchanged. Neither process goes on
without the other: the API process dies with the site, and the site crashes when the connection ends.
"""

import asyncio
import itertools
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

from msgspec import Raw

from overfly.aio.rpc import Channel, Message, Streams
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.events.event import Event, Log, PassedOn
from overfly.model.future import Future
from overfly.model.ports import Entry, Prefixes, Reads, Records
from overfly.model.timeouts import RECORDS_WALL_S, SILENT_WALL_S

TIMEOUT_WALL_S = RECORDS_WALL_S + SILENT_WALL_S
"""How long the site waits for its API process to answer a call on the job records, or to say that it is working on it.

Its purpose is to make a leader whose API process is stuck notice that, and resign.
"""
_LOOKS = 25
"""That time is counted in so many steps. A large call takes many turns of the loop, which are long if the site lags."""

_SIGNATURES: dict[str, tuple[Any, Any]] = {
    "get": (tuple[str], Entry | None),
    "get_many": (tuple[list[str]], list[Entry | None]),
    "get_applied": (tuple[list[str]], list[Entry | None]),
    "applied_revisions": (tuple[str], dict[str, int]),
    "changed": (tuple[Prefixes, int], list[Entry]),
    "scan": (tuple[str, str, int], list[Entry]),
    "commit": (tuple[dict[str, int], dict[str, bytes], list[str]], int | None),
}
"""The types of the arguments and of the result, for each method that may be called."""


class _Call(Message, frozen=True):
    id: int
    method: str
    arguments: Raw
    as_of: int | None = None


class _Reply(Message, frozen=True):
    id: int
    result: Raw
    error: str | None = None
    mark: bytes = b""
    """After a commit, the sealed mark of records that have it: see `etcd/witnesses.py`."""


class _Working(Message, frozen=True):
    id: int


class _Event(Message, frozen=True):
    event: str
    fields: dict[str, Any]


class _Reads:
    def __init__(self, call: Callable[..., Future[Any]]) -> None:
        self._call = call

    def get(self, key: str) -> Future[Entry | None]:
        return self._call("get", key)

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._call("get_many", keys)

    def changed(self, prefix: Prefixes, since: int) -> Future[list[Entry]]:
        return self._call("changed", prefix, since)

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        return self._call("scan", prefix, after, limit)


class RecordsProxy(_Reads):
    """Implements the `Records` port in a site's main process, by forwarding each call to the site's API process."""

    def __init__(
        self,
        streams: Streams,
        on_mark: Callable[[bytes], None] = lambda _: None,
        before_commit: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__(partial(self._forward, None))
        self._on_mark, self._before_commit = on_mark, before_commit
        self._channel = Channel[_Reply | _Working | _Event](streams, _Reply | _Working | _Event)
        self._ids = itertools.count()
        self._pending: dict[int, tuple[str, Future[Any], asyncio.TimerHandle]] = {}

    async def run(self, log: Log) -> None:
        """Receive the results of pending calls, and log the API process's events. Raises EOFError on disconnection."""
        while message := await self._channel.receive():
            if isinstance(message, _Event):
                log(PassedOn(message.event, message.fields))
            elif isinstance(message, _Reply):
                self._settle(message)
            elif message.id in self._pending:
                self._pending[message.id][2].cancel()
                self._look(message.id, _LOOKS)
        raise EOFError("the site has lost its API process")

    def get_applied(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._call("get_applied", keys)

    def applied_revisions(self, prefix: str) -> Future[dict[str, int]]:
        return self._call("applied_revisions", prefix)

    def as_of(self, revision: int) -> Reads:
        return _Reads(partial(self._forward, revision))

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        self._before_commit()
        return self._call("commit", dict(expect), dict(put), delete)

    def _forward(self, as_of: int | None, method: str, *arguments: object) -> Future[Any]:
        call = _Call(next(self._ids), method, Raw(codec.encode(arguments)), as_of)
        outcome: Future[Any] = Future()
        self._pending[call.id] = method, outcome, self._time_out(call.id)
        self._channel.send(call)
        return outcome

    def _time_out(self, call_id: int, looks: int = _LOOKS) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(TIMEOUT_WALL_S / _LOOKS, self._look, call_id, looks - 1)

    def _look(self, call_id: int, looks: int) -> None:
        if looks:
            self._pending[call_id] = *self._pending[call_id][:2], self._time_out(call_id, looks)
        else:
            self._settle(_Reply(call_id, Raw(), "this site's API process does not answer"))

    def _settle(self, reply: _Reply) -> None:
        if reply.mark:
            self._on_mark(reply.mark)
        if reply.id in self._pending:
            method, outcome, timer = self._pending.pop(reply.id)
            timer.cancel()
            if reply.error is None:
                outcome.resolve(codec.decode(reply.result, _SIGNATURES[method][1]))
            else:
                outcome.fail(Unavailable(reply.error))


class RecordsServer:
    """Runs in a site's API process, and serves the calls on the job records that `RecordsProxy` forwards."""

    def __init__(self, streams: Streams) -> None:
        self._channel = Channel[_Call](streams, _Call)

    async def run(self, records: Records, mark: Callable[[], bytes] = bytes) -> None:
        """Run each forwarded call on `records`, and send back its result. Raises EOFError when the connection ends."""
        while call := await self._channel.receive():
            arguments = codec.decode(call.arguments, _SIGNATURES[call.method][0])
            outcome = getattr(records if call.as_of is None else records.as_of(call.as_of), call.method)(
                *arguments
            )
            outcome.when_done(
                partial(self._reply, call.id, outcome, mark if call.method == "commit" else bytes)
            )
            self._say_if_working(call.id, outcome)
        raise EOFError("the API process has lost its site")

    def log(self, event: Event) -> None:
        """Have the site log an event, since an event file may have only one writer."""
        self._channel.send(_Event(*event.line()))

    def _say_if_working(self, call_id: int, outcome: Future[Any]) -> None:
        def say() -> None:
            self._channel.send(_Working(call_id))
            self._say_if_working(call_id, outcome)

        outcome.when_done(asyncio.get_running_loop().call_later(TIMEOUT_WALL_S / 4, say).cancel)

    def _reply(self, call_id: int, outcome: Future[Any], mark: Callable[[], bytes]) -> None:
        try:
            result, error = outcome.result(), None
        except Unavailable as failure:
            result, error = None, str(failure)
        self._channel.send(_Reply(call_id, Raw(codec.encode(result)), error, mark()))
