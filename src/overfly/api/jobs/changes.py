"""Serves the stream of changes to job records, as server-sent events.

    id: 4711
    event: job
    data: {"key": "port-17", "status": "processing", ...}

- An id is a cursor. With it, as `after` or `Last-Event-ID`, a watcher goes on at any site, and misses no job's
  latest state. An id with no event only moves the cursor, and shows that the stream is alive.
- Changes that were written in one commit share a cursor, and only the last of them has it as its id. The others have
  the cursor before it, so a watcher that is cut off among them gets them all again.
- However many clients watch, the site reads and encodes each change once, and wakes only those who may see it. A
  watcher that falls behind makes its own reads until it has caught up, so it holds one read at most.
- A stream ends when the site cannot read the records, and in any case after a few minutes. `access.guard` ends it if
  its token is revoked. One that is to end once it has caught up breaks off then, so that it cannot pass for whole.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Annotated, NamedTuple

import msgspec
from fastapi import APIRouter, Header, Query, Request, Response
from starlette.responses import StreamingResponse

from overfly.aio.bridge import awaited
from overfly.aio.duties import start_duty
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.jobs.cursors import Cursors
from overfly.api.replies import PART_BYTES, STREAM_HEADERS, BreakableStream, refuse_other_parameters, respond
from overfly.ground.service.jobs import JobService
from overfly.model.calls.listing import Change, Changes
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Answer
from overfly.model.timeouts import BEAT_WALL_S, HUNG_WALL_S, SILENT_WALL_S

KEEP_ALIVE_WALL_S = 3 * SILENT_WALL_S
LONGEST_WALL_S = 5 * HUNG_WALL_S
_MAX_CATCHING_UP = 4
"""How many lagging watchers may read the records at once. Each read can block the event loop for milliseconds."""


class _Batch(NamedTuple):
    """The job changes that follow the cursor `after`, up to `cursor`, each with its record encoded as JSON."""

    after: int
    cursor: int
    more: bool
    events: list[tuple[Change, bytes]]

    @classmethod
    def of(cls, after: int | None, changes: Changes) -> "_Batch":
        events = [(change, msgspec.json.encode(change.job)) for change in changes.changes]
        return cls(changes.cursor if after is None else after, changes.cursor, changes.more, events)


@dataclass
class _Audience:
    """The watchers who wait for the same news."""

    news: asyncio.Future[_Batch | None]
    until_s: float
    after: int | None = None
    """The cursor since which the polls have had nothing for them."""


class _Feed:
    """Polls the job service for changes while anyone is watching, and shares each batch among all watchers."""

    def __init__(self, service: JobService, cursors: Cursors) -> None:
        self._service, self._cursors = service, cursors
        self._catching_up = asyncio.Semaphore(_MAX_CATCHING_UP)
        self._waiting: dict[frozenset[str] | None, _Audience] = {}
        """By the owners whose jobs they may see, or None for those who see all."""
        self._polling: asyncio.Task[None] | None = None

    async def watch(
        self, first: _Batch, who: Principal, key: str | None, *, follows: bool = True
    ) -> AsyncIterator[bytes]:
        def id_of(revision: int) -> bytes:
            return f"id: {self._cursors.write(revision, who)}\n".encode()

        batch: _Batch | None = first
        cursor, began_s, said_s = first.after, time.monotonic(), -KEEP_ALIVE_WALL_S
        while batch is not None and (now_s := time.monotonic()) < began_s + LONGEST_WALL_S:
            shown = [
                (change.cursor, job)
                for change, job in batch.events
                if change.cursor > cursor and who.may_see(change.job) and key in (None, change.job.key)
            ]
            events = (
                id_of(at - 1 if at == next_at else at) + b"event: job\ndata: %b\n\n" % job
                for (at, job), (next_at, _) in pairwise([*shown, (0, b"")])
            )
            cursor = max(cursor, batch.cursor)
            if shown or now_s > said_s + KEEP_ALIVE_WALL_S:
                said_s = now_s
                for part in _in_parts(events if shown else [id_of(cursor) + b"\n"]):
                    yield part
            if not (follows or batch.more):
                yield id_of(cursor) + b"\n"
                return
            batch = None if batch.more else await self._news_for(who)
            if batch is None or batch.after > cursor:
                async with self._catching_up:
                    batch = await self._read(cursor, who)
        if not follows:
            raise Unavailable("the stream has not caught up")

    async def _read(self, after: int | None, who: Principal) -> _Batch | None:
        changes = await awaited(self._service.changes(after, who))
        if isinstance(changes, Answer):
            return None
        return _Batch.of(after, changes)

    async def _news_for(self, who: Principal) -> _Batch | None:
        """Wait for a change that `who` may see, or until it is time to show that the stream is alive."""
        if (owners := None if who.sees_all else who.owners) not in self._waiting:
            self._waiting[owners] = _Audience(asyncio.Future(), time.monotonic() + KEEP_ALIVE_WALL_S)
        if self._polling is None or self._polling.done():
            self._polling = start_duty(self._poll())
        return await asyncio.shield(self._waiting[owners].news)

    async def _poll(self) -> None:
        cursor = None
        while self._waiting:
            batch = await self._read(cursor, FIRST_OPERATOR)
            cursor = batch.cursor if batch else None
            self._hand_out(batch)
            await asyncio.sleep(BEAT_WALL_S)

    def _hand_out(self, batch: _Batch | None) -> None:
        events, now_s = defaultdict[str | None, list[tuple[Change, bytes]]](list), time.monotonic()
        for event in batch.events if batch else ():
            events[None].append(event)
            events[event[0].job.owner].append(event)
        for owners, audience in list(self._waiting.items()):
            if batch is None:
                self._waiting.pop(owners).news.set_result(None)
                continue
            audience.after = batch.after if audience.after is None else audience.after
            theirs = [event for owner in owners or (None,) for event in events.get(owner, ())]
            theirs.sort(key=lambda event: event[0].cursor)
            if theirs or batch.more or now_s > audience.until_s:
                self._waiting.pop(owners).news.set_result(batch._replace(after=audience.after, events=theirs))


def _in_parts(events: Iterable[bytes]) -> Iterator[bytes]:
    """Join events into parts of a bounded size. Each process on a slow watcher's way holds copies of one part."""
    waiting = bytearray()
    for event in events:
        waiting += event
        while len(waiting) > PART_BYTES:
            yield bytes(waiting[:PART_BYTES])
            del waiting[:PART_BYTES]
    yield bytes(waiting)


def change_routes(service: JobService, cursors: Cursors) -> APIRouter:
    routes, feed = APIRouter(tags=["jobs"]), _Feed(service, cursors)

    @routes.get("/v1/changes", response_class=StreamingResponse)
    async def changes(
        request: Request,
        *,
        after: Annotated[str | None, Query(description="A cursor; 0 for every job. Default: now.")] = None,
        key: Annotated[str | None, Query(description="Only this job.")] = None,
        follow: Annotated[bool, Query(description="False ends the stream once it has caught up.")] = True,
        last_event_id: Annotated[str | None, Header()] = None,
    ) -> Response:
        """Stream each job's record whenever it changes, as server-sent events. An analyst gets only their own jobs."""
        refuse_other_parameters(request, ("after", "key", "follow"))
        cursor, who = after if last_event_id is None else last_event_id, holder_of(request)
        revision = None if cursor is None else cursors.read(cursor, who)
        first = await awaited(service.changes(revision, who))
        if isinstance(first, Answer):
            return respond(first)
        events = feed.watch(_Batch.of(revision, first), who, key, follows=follow)
        return BreakableStream(events, headers=STREAM_HEADERS, media_type="text/event-stream")

    @routes.get("/v1/changes/batch", dependencies=[OBSERVERS_TOO])
    async def batch(
        request: Request,
        after: Annotated[int | None, Query(ge=0, lt=2**63, description="A cursor. Default: now.")] = None,
    ) -> Response:
        """Get the next changes after a cursor, without waiting for any. Ask again at once while there are `more`."""
        refuse_other_parameters(request, ("after",))
        return respond(await awaited(service.changes(after, holder_of(request))))

    return routes
