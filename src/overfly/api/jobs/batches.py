"""Serves batches (`model/calls/batch.py`).

This runs in the API process, and ground control sees only single submissions. They go in groups, and those that wait
together share a sign of life, a read of the tokens and a write. So a batch takes a few round trips for each group.

A batch lives no longer than its request, and nothing is stored for it. Its urgent jobs go first. A job's time counts
from when its batch was first sent, so its first plan must make up for its wait here. If the site stays unsure, the jobs
that are left get 503, and their client sends them to another.
"""

import asyncio
from codecs import BOM_UTF8
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from fastapi import APIRouter, Request
from starlette.datastructures import Headers
from starlette.exceptions import HTTPException
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.guards.limits import whole_body
from overfly.api.guards.tries import QUEUED_KEY, try_of
from overfly.api.guards.waiting import HAS_LEFT, IS_WAITING
from overfly.api.jobs.batch_stream import BatchStream, Questions
from overfly.api.on_behalf import Persistence, call, side_by_side
from overfly.api.replies import BODY_BYTES, as_json, respond
from overfly.ground.network.calls import BUSY, UNSURE
from overfly.model.calls.batch import (
    BATCH_BYTES,
    BATCHES,
    CONFIRMATIONS,
    JSON_LINES,
    MAX_LINES,
    BatchAnswer,
    JobHead,
)
from overfly.model.codec import decode_json
from overfly.model.jobs.job import JobRecord
from overfly.model.timeouts import FROZEN_WALL_S

OWNER_BYTES, SITE_BYTES = 2 * BATCH_BYTES, 32 * BATCH_BYTES
"""How much of one owner's batches a site holds at a time, and how much of everybody's."""
MAX_OPEN = 128
"""How many batches one owner may have open at a site."""
GROUP = 64
"""How many jobs of one owner's batches are under way at a time."""
_LINES_PER_TURN = 100


class _Line(NamedTuple):
    number: int
    head: JobHead
    job: bytes


class Batches:
    """The ASGI app that takes batches, and passes each of their jobs to `site`. Other requests go to `rest`."""

    def __init__(self, rest: ASGIApp, site: ASGIApp, now: Callable[[], float]) -> None:
        """`now` reads the mission clock, whose speed may change while a job waits."""
        self._rest, self._site, self._now = rest, site, now
        self._questions: Questions = {}
        self._windows = defaultdict[str, asyncio.Semaphore](partial(asyncio.Semaphore, GROUP))
        self._open, self._owner_bytes, self._site_bytes = Counter[str](), Counter[str](), 0

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] == "POST" and scope["path"] == BATCHES:
            await self._take(scope, receive, send)
        elif scope["method"] == "POST" and scope["path"].startswith(CONFIRMATIONS):
            await self._confirm(scope)(scope, receive, send)
        else:
            await self._rest(scope, receive, send)

    def _confirm(self, scope: Scope) -> ASGIApp:
        place = scope["holder"].name, scope["path"].removeprefix(CONFIRMATIONS)
        if (confirmed := self._questions.pop(place, None)) is None:
            return as_json(
                404, {"reason": "this site has no such question open; confirm at the site that asked"}
            )
        confirmed.set_result(None)
        return as_json(200, {})

    async def _take(self, scope: Scope, receive: Receive, send: Send) -> None:
        owner = scope["holder"].owner
        size_bytes = int(min(float(Headers(scope=scope).get("content-length", "inf")), BATCH_BYTES))
        self._count(owner, 1, size_bytes)
        try:
            is_full = self._owner_bytes[owner] > OWNER_BYTES or self._site_bytes > SITE_BYTES
            if is_full or self._open[owner] > MAX_OPEN:
                return await respond(BUSY)(scope, receive, send)
            if scope["query_string"]:
                raise HTTPException(422, "query: a batch takes none; send it without one")
            try_of(Request(scope))
            came_s = self._now()
            if (body := await whole_body(scope, receive, send, BATCH_BYTES)) is not None:
                await self._answer(scope, await _lines_of(body, scope), came_s, send)
        except HTTPException as error:
            await as_json(error.status_code, {"reason": error.detail})(scope, receive, send)
        finally:
            self._count(owner, -1, -size_bytes)

    def _count(self, owner: str, batches: int, size_bytes: int) -> None:
        self._open[owner] += batches
        self._owner_bytes[owner] += size_bytes
        self._site_bytes += size_bytes

    async def _answer(self, scope: Scope, lines: list[_Line], came_s: float, send: Send) -> None:
        if scope[HAS_LEFT]():
            raise HTTPException(UNSURE.code, UNSURE.reason)
        stream, persistence = BatchStream(scope, self._questions), Persistence()
        headers = [header for header in scope["headers"] if header[0] != b"content-length"]
        single = {
            **scope,
            "path": "/v1/jobs",
            "raw_path": b"/v1/jobs",
            "headers": headers,
            IS_WAITING: stream.is_waiting,
        }

        async def submit(line: _Line) -> None:
            reply = await persistence.reply_to(
                lambda: call(self._site, single | {QUEUED_KEY: self._now() - came_s}, line.job, FROZEN_WALL_S)
            )
            record = None if reply.error else decode_json(reply.body, JobRecord)
            stream.write(BatchAnswer(line.number, reply.code, line.head.key, record, reply.error))

        work = asyncio.create_task(side_by_side(lines, submit, self._windows[scope["holder"].owner]))
        work.add_done_callback(lambda _: stream.end(is_whole=not (work.cancelled() or work.exception())))
        try:
            await stream.run(send)
        finally:
            if not work.cancel():
                work.result()


async def _lines_of(body: bytes, scope: Scope) -> list[_Line]:
    """Return the lines that are not blank, those of urgent jobs first."""
    body = body.removeprefix(BOM_UTF8)
    if body.lstrip().startswith(b"[") and Headers(scope=scope).get("content-type") != JSON_LINES:
        raise HTTPException(
            422, "body: is a list; send one job on each line, with no brackets or commas between"
        )
    if len(jobs := body.rstrip().split(b"\n", MAX_LINES)) > MAX_LINES:
        raise HTTPException(413, f"a batch may have {MAX_LINES:,} lines at most; send the rest in another")
    lines = []
    for number, job in enumerate(jobs, 1):
        if job.strip():
            lines.append(_Line(number, JobHead.of(job[:BODY_BYTES]), job))
        if number % _LINES_PER_TURN == 0:
            await asyncio.sleep(0)
    return sorted(lines, key=lambda line: not line.head.is_urgent)


def batch_routes() -> APIRouter:
    """Return the routes by which the API's description knows these calls, which `Batches` answers."""
    routes = APIRouter(tags=["jobs"])

    @routes.post(BATCHES)
    async def submit_batch() -> None:
        """Submit many jobs. Each line of the body is a job, and each line of the answer says what one of them got."""

    @routes.post(CONFIRMATIONS + "{question}")
    async def confirm_batch(question: str) -> None:
        """Confirm that a batch is still wanted. A batch that was sent with `Overfly-Confirm: ask` asks for this."""

    return routes
