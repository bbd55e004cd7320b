"""The line between a site and its porter: calls on the records go one way, their outcomes and events the other.

The porter makes each call on `EtcdRecords`, so the rules for when a site may answer hold as they are. Neither
process goes on without the other: the porter dies with the site, and the site crashes when the line ends.
"""

import asyncio
import itertools
import pickle
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from functools import partial
from typing import Any

from overfly.aio.frames import frame, read_frame
from overfly.model.errors import Unavailable
from overfly.model.future import Future
from overfly.model.ports import Entry, Records

PATIENCE_WALL_S = 2.5
"""Longer than the porter waits for etcd. A leader whose porter is stuck must find out, and resign."""


class Intercom:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    def _say(self, *message: object) -> None:
        if not self._writer.is_closing():
            self._writer.write(frame(pickle.dumps(message)))

    async def _heard(self) -> AsyncIterator[Any]:
        while message := await read_frame(self._reader):
            yield pickle.loads(message)
        raise EOFError("the site and its porter have lost each other")


class RecordsProxy(Intercom):
    """The `Records` port, for the site's core."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        super().__init__(reader, writer)
        self._tickets = itertools.count()
        self._open: dict[int, tuple[Future[Any], asyncio.TimerHandle]] = {}

    async def run(self, log: Callable[..., None]) -> None:
        async for about, what in self._heard():
            if isinstance(about, str):
                log(about, **what)
            else:
                self._settle(about, what)

    def get(self, key: str) -> Future[Entry | None]:
        return self._call("get", key)

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        return self._call("get_many", keys)

    def changed(self, prefix: str, since: int) -> Future[list[Entry]]:
        return self._call("changed", prefix, since)

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        return self._call("scan", prefix, after, limit)

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        return self._call("commit", expect, put, delete)

    def _call(self, method: str, *terms: object) -> Future[Any]:
        ticket, stuck = next(self._tickets), Unavailable("this site's porter does not answer")
        timer = asyncio.get_running_loop().call_later(PATIENCE_WALL_S, self._settle, ticket, stuck)
        outcome: Future[Any] = Future()
        self._open[ticket] = outcome, timer
        self._say(ticket, method, terms)
        return outcome

    def _settle(self, ticket: int, result: object) -> None:
        if ticket in self._open:
            outcome, timer = self._open.pop(ticket)
            timer.cancel()
            if isinstance(result, Unavailable):
                outcome.fail(result)
            else:
                outcome.resolve(result)


class RecordsServer(Intercom):
    async def run(self, records: Records) -> None:
        async for ticket, method, terms in self._heard():
            outcome = getattr(records, method)(*terms)
            outcome.when_done(partial(self._answer, ticket, outcome))

    def log(self, event: str, **fields: object) -> None:
        """An event file has one writer."""
        self._say(event, fields)

    def _answer(self, ticket: int, outcome: Future[Any]) -> None:
        try:
            self._say(ticket, outcome.result())
        except Unavailable as error:
            self._say(ticket, Unavailable(str(error)))
