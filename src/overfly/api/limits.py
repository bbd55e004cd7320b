"""Limits the requests of each token's holder. This runs in the API process, before a request is relayed to the site.

The site's loop is also ground control's. So a request reaches it only once its body is whole and of a legal size.
An analyst has only a few requests there at a time, and they start at a pace that falls with the size of their
bodies and answers, and with the time that reads take, because those show the site's work. The others wait here for
their turn. Beyond the limits the answer is 503, which tells a client to ask again.
"""

import asyncio
import math
import time
from typing import NamedTuple

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.replies import BODY_BYTES, TOO_LARGE, as_json
from overfly.model.principal import Principal


class Allowance(NamedTuple):
    """The limits for one role."""

    in_progress: int
    """The most requests that may be arriving, waiting or being answered, including open streams of changes."""
    at_site: int
    """The most of those that the site may be working on. A stream of changes counts only until it has begun."""
    requests_per_s: float = math.inf
    body_bytes_per_s: float = math.inf
    json_bytes_per_s: float = math.inf
    """The rate limit on the bytes of JSON answers."""
    reading_s_per_s: float = math.inf
    """The rate limit on the time from a GET's turn until its answer begins. All four rates share one budget."""


ALLOWANCES = {"analyst": Allowance(128, 8, 200, 400e3, 4e6, 0.5), "operator": Allowance(4096, 4096)}
BURST_WALL_S = 1.0
"""The number of seconds of unused rate that a holder can save up."""
TURN_WALL_S = 5.0
"""The longest wait for a turn."""

_LONGEST_READ_WALL_S = 0.1
"""A read that takes longer is waiting for another site, which costs this one nothing."""
_BUSY = "this token is asking too much of this site at once; ask again in a second"


def with_limits(site: ASGIApp) -> ASGIApp:
    accounts: dict[tuple[str, str], _Account] = {}

    async def limited(scope: Scope, receive: Receive, send: Send) -> None:
        holder: Principal = scope["holder"]
        if (who := (holder.role, holder.name)) not in accounts:
            accounts[who] = _Account(site, ALLOWANCES[holder.role])
        if not await accounts[who].serve(scope, receive, send):
            await as_json(503, {"reason": _BUSY}, {"Retry-After": "1"})(scope, receive, send)

    return limited


class _Account:
    """One holder's use of the site."""

    def __init__(self, site: ASGIApp, allowance: Allowance) -> None:
        self._site, self._allowance = site, allowance
        self._in_progress = 0
        self._turns = asyncio.Semaphore(allowance.at_site)
        self._queue = asyncio.Lock()
        self._paid_wall_s = -math.inf
        """The time at which the rates will have paid for all that was used."""

    async def serve(self, scope: Scope, receive: Receive, send: Send) -> bool:
        """Serve a request. Returns False, without answering it, if the request is beyond the allowance."""
        if self._in_progress >= self._allowance.in_progress:
            return False
        self._in_progress += 1
        try:
            if (body := await _whole_body(scope, receive, send)) is not None:
                if not await self._wait_for_turn(len(body)):
                    return False
                await self._use_turn(scope, replaying(body, receive), send)
            return True
        finally:
            self._in_progress -= 1

    async def _wait_for_turn(self, body_bytes: int) -> bool:
        try:
            async with asyncio.timeout(TURN_WALL_S), self._queue:
                while (early_s := self._paid_wall_s - BURST_WALL_S - time.monotonic()) > 0:
                    await asyncio.sleep(early_s)
                await self._turns.acquire()
        except TimeoutError:
            return False
        self._charge(1 / self._allowance.requests_per_s + body_bytes / self._allowance.body_bytes_per_s)
        return True

    async def _use_turn(self, scope: Scope, receive: Receive, send: Send) -> None:
        has_turn, began_wall_s = True, time.monotonic()

        async def watched(message: Message) -> None:
            nonlocal has_turn
            if "status" in message and scope["method"] == "GET":
                took_wall_s = min(time.monotonic() - began_wall_s, _LONGEST_READ_WALL_S)
                self._charge(took_wall_s / self._allowance.reading_s_per_s)
            headers = dict(message.get("headers", ()))
            media_type = headers.get(b"content-type", b"")
            if media_type.startswith(b"text/event-stream"):
                has_turn = False
                self._turns.release()
            elif media_type.endswith(b"json"):
                self._charge(int(headers.get(b"content-length", 0)) / self._allowance.json_bytes_per_s)
            await send(message)

        try:
            await self._site(scope, receive, watched)
        finally:
            if has_turn:
                self._turns.release()

    def _charge(self, wall_s: float) -> None:
        self._paid_wall_s = max(self._paid_wall_s, time.monotonic()) + wall_s


def replaying(body: bytes, receive: Receive) -> Receive:
    """Return a `receive` that gives a body that was already read, and after that whatever the real one gives."""
    unread: list[Message] = [{"type": "http.request", "body": body}]

    async def again() -> Message:
        return unread.pop() if unread else await receive()

    return again


async def _whole_body(scope: Scope, receive: Receive, send: Send) -> bytes | None:
    """Read the whole body. Returns None if the client has gone, or has been told that the body is too large."""
    body = bytearray()
    announced_bytes = float(dict(scope["headers"]).get(b"content-length", 0))
    while max(announced_bytes, len(body)) <= BODY_BYTES:
        message = await receive()
        if message["type"] != "http.request":
            return None
        body += message["body"]
        if not message["more_body"] and len(body) <= BODY_BYTES:
            return bytes(body)
    await as_json(413, {"reason": TOO_LARGE})(scope, receive, send)
    return None
