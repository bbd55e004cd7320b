"""Rate-limits the requests of each API token. This runs in the API process, before a request goes to the site.

The site's event loop also runs ground control, and must not be overloaded. So a request is relayed only once its body
is complete and within the size limit. An analyst may have only a few requests at the site at a time. The rate at
which they start falls with the size of their bodies and answers, and with the time that reads take, because those
measure the site's work. Other requests wait here for their turn. Beyond the limits the answer is 503, which tells a
client to ask again.
"""

import asyncio
import math
import time
from contextlib import suppress
from typing import NamedTuple

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.returns import Returns
from overfly.api.guards.waiting import IS_WAITING
from overfly.api.replies import BODY_BYTES, as_json, too_large
from overfly.model.calls.principal import Principal
from overfly.model.fleets.new_orbits import ORBITS, ORBITS_BYTES
from overfly.model.timeouts import SAMPLE_WALL_S, STUCK_WALL_S
from overfly.security.leaky_bucket import LeakyBucket


class Allowance(NamedTuple):
    """The request limits that apply to each token of one role."""

    in_progress: int
    """The most requests that may be arriving, waiting or being answered, including open streams of changes."""
    at_site: int
    """The most requests that the site may be working on at once.

    A stream of changes counts only until it begins, and a change does not count while its client is being asked.
    """
    requests_per_s: float = math.inf
    body_bytes_per_s: float = math.inf
    json_bytes_per_s: float = math.inf
    """The rate limit on the bytes of JSON answers."""
    reading_s_per_s: float = math.inf
    """The seconds per second that the site may spend on GETs before their answers begin.

    All four rate limits draw on one budget.
    """


_MODEST = Allowance(128, 8, 200, 400e3, 4e6, 0.5)
ALLOWANCES = {"analyst": _MODEST, "observer": _MODEST, "operator": Allowance(4096, 4096)}
BURST_WALL_S = 1.0
"""How many seconds' worth of unused rate a token can save up for a burst."""

_BUSY = "this token is asking too much of this site at once; ask again shortly"


def with_limits(site: ASGIApp) -> ASGIApp:
    accounts: dict[tuple[str, str], _Account] = {}
    returns = Returns()

    async def limited(scope: Scope, receive: Receive, send: Send) -> None:
        holder: Principal = scope["holder"]
        if (who := (holder.role, holder.name)) not in accounts:
            accounts[who] = _Account(site, ALLOWANCES[holder.role])
        if not await accounts[who].serve(scope, receive, send):
            await as_json(503, {"reason": _BUSY}, {"Retry-After": returns.retry_after(scope)})(
                scope, receive, send
            )

    return limited


class _Account:
    """The rate limiter for one token's holder. It delays or refuses the requests that exceed their limits."""

    def __init__(self, site: ASGIApp, allowance: Allowance) -> None:
        self._site, self._allowance = site, allowance
        self._in_progress = 0
        self._turns = asyncio.Semaphore(allowance.at_site)
        self._queue = asyncio.Lock()
        self._bucket = LeakyBucket(BURST_WALL_S)

    async def serve(self, scope: Scope, receive: Receive, send: Send) -> bool:
        """Serve a request. Returns False, without answering it, if the request is beyond the allowance."""
        if self._in_progress >= self._allowance.in_progress:
            return False
        self._in_progress += 1
        try:
            if (body := await whole_body(scope, receive, send)) is not None:
                if not await self._wait_for_turn(len(body)):
                    return False
                await self._use_turn(scope, replaying(body, receive), send)
            return True
        finally:
            self._in_progress -= 1

    async def _wait_for_turn(self, body_bytes: int) -> bool:
        try:
            async with asyncio.timeout(STUCK_WALL_S), self._queue:
                while early_s := self._bucket.wait_wall_s():
                    await asyncio.sleep(early_s)
                await self._turns.acquire()
        except TimeoutError:
            return False
        self._bucket.charge(
            1 / self._allowance.requests_per_s + body_bytes / self._allowance.body_bytes_per_s
        )
        return True

    async def _use_turn(self, scope: Scope, receive: Receive, send: Send) -> None:
        has_turn, began_wall_s = True, time.monotonic()

        async def is_waiting() -> bool:
            """Ask without the turn. Behind a load balancer, most questions go to clients that confirm elsewhere."""
            nonlocal has_turn
            if has_turn:
                has_turn = False
                self._turns.release()
                if await scope[IS_WAITING]():
                    with suppress(TimeoutError):
                        async with asyncio.timeout(STUCK_WALL_S):
                            has_turn = await self._turns.acquire()
            return has_turn

        async def watched(message: Message) -> None:
            nonlocal has_turn
            if "status" in message and scope["method"] == "GET":
                # A longer read is waiting for another site, and not doing work.
                took_wall_s = min(time.monotonic() - began_wall_s, SAMPLE_WALL_S)
                self._bucket.charge(took_wall_s / self._allowance.reading_s_per_s)
            headers = dict(message.get("headers", ()))
            media_type = headers.get(b"content-type", b"")
            if media_type.startswith(b"text/event-stream"):
                has_turn = False
                self._turns.release()
            elif media_type.endswith(b"json"):
                self._bucket.charge(int(headers.get(b"content-length", 0)) / self._allowance.json_bytes_per_s)
            await send(message)

        try:
            await self._site({**scope, IS_WAITING: is_waiting}, receive, watched)
        finally:
            if has_turn:
                self._turns.release()


def replaying(body: bytes, receive: Receive) -> Receive:
    """Return an ASGI `receive` that first gives `body`, which was already read, and then defers to `receive`."""
    unread: list[Message] = [{"type": "http.request", "body": body, "more_body": False}]

    async def again() -> Message:
        return unread.pop() if unread else await receive()

    return again


async def whole_body(
    scope: Scope, receive: Receive, send: Send, most_bytes: int = BODY_BYTES
) -> bytes | None:
    """Read the whole body. Returns None if the client has gone, or has been told that the body is too large."""
    if scope["path"] == ORBITS and "holder" in scope and scope["holder"].role == "operator":
        most_bytes = ORBITS_BYTES
    body = bytearray()
    announced_bytes = float(dict(scope["headers"]).get(b"content-length", 0))
    while max(announced_bytes, len(body)) <= most_bytes:
        message = await receive()
        if message["type"] != "http.request":
            return None
        body += message["body"]
        if not message["more_body"] and len(body) <= most_bytes:
            return bytes(body)
    await as_json(413, {"reason": too_large(most_bytes)})(scope, receive, send)
    return None
