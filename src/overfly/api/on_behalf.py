"""Makes calls on a site from within, on a client's behalf. That is how batches and the order desk submit their jobs.

Each job is an ordinary `POST /v1/jobs`, so every rule for one submission holds for it. Only a *window* of an owner's
jobs is under way at a time, which keeps the planners busy and leaves their queue short.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import NamedTuple, TypeVar

from starlette.types import ASGIApp, Message, Scope

from overfly.ground.network.calls import UNSURE
from overfly.model.codec import decode_json
from overfly.model.jobs.job import ErrorBody
from overfly.model.timeouts import BEAT_WALL_S, FROZEN_WALL_S, HUNG_WALL_S

WINDOW = 16
BY_DESK = "by_desk"
"""The key of the scope that marks a call of the order desk."""

T = TypeVar("T")


class Reply(NamedTuple):
    code: int
    body: bytes = b""
    error: ErrorBody | None = None
    retry_after_wall_s: float = BEAT_WALL_S


NO_REPLY = Reply(UNSURE.code, error=ErrorBody(UNSURE.reason or ""))


async def call(site: ASGIApp, scope: Scope, body: bytes, within_wall_s: float = HUNG_WALL_S) -> Reply:
    """Send `site` one request, and return its whole response."""
    request, response = asyncio.Queue[Message](), list[Message]()
    request.put_nowait({"type": "http.request", "body": body, "more_body": False})

    async def note(message: Message) -> None:
        response.append(message)

    try:
        async with asyncio.timeout(within_wall_s):
            await site(scope, request.get, note)
    except TimeoutError:
        return NO_REPLY
    if len(response) < 2 or response[-1].get("more_body"):
        return NO_REPLY
    code, content = response[0]["status"], b"".join(message.get("body", b"") for message in response)
    if code < 300:
        return Reply(code, content)
    wall_s = float(dict(response[0]["headers"]).get(b"retry-after", BEAT_WALL_S))
    return Reply(code, error=decode_json(content, ErrorBody), retry_after_wall_s=wall_s)


class Persistence:
    """Asks again after a 503, as a client would, until the site has long been unsure of all that it was asked."""

    def __init__(self) -> None:
        self._unsure_since_wall_s: float | None = None
        self._last_word: Reply | None = None

    async def reply_to(self, ask: Callable[[], Awaitable[Reply]]) -> Reply:
        while self._last_word is None:
            asked_wall_s, reply = time.monotonic(), await ask()
            is_busy = reply.error is not None and reply.error.limit == "queue"
            is_unsure = reply.code == UNSURE.code and not is_busy
            self._unsure_since_wall_s = (self._unsure_since_wall_s or asked_wall_s) if is_unsure else None
            if reply.code != UNSURE.code:
                return reply
            if self._unsure_since_wall_s and time.monotonic() >= self._unsure_since_wall_s + FROZEN_WALL_S:
                self._last_word = reply
            await asyncio.sleep(reply.retry_after_wall_s)
        return self._last_word


async def side_by_side(
    items: Iterable[T], work: Callable[[T], Coroutine[None, None, None]], window: asyncio.Semaphore
) -> None:
    """Begin `work` on the items in order, each once it has a place in `window`. Those who share one take turns."""
    async with asyncio.TaskGroup() as tasks:
        for item in items:
            await window.acquire()
            tasks.create_task(work(item)).add_done_callback(lambda _: window.release())
