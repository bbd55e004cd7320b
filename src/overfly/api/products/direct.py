"""Sends products from a site's API process, so that their bytes stay off the loop of ground control.

The site still decides who may have a product, and answers with its `Whereabouts`. The API process then reads each part
from the site's disk, or from the API process of another site. The site itself is asked for a part that cannot be had
so. It then finds the damage, has it mended, and knows every other place where the part may be. If not even the first
part can be had, the site is left to send the product or to say why it cannot.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import closing

from starlette.datastructures import Headers
from starlette.exceptions import HTTPException
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.limits import replaying
from overfly.api.products.downloads import ONE_PART, SENDS_ITSELF, WHEREABOUTS, send_product
from overfly.ground.products.parts import Whereabouts
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.timeouts import SAMPLE_WALL_S

ReadDirectly = Callable[[Whereabouts, int], Awaitable[bytes | memoryview | None]]

AHEAD_PARTS, ALL_AHEAD_PARTS = 3, 12
"""How many parts are read ahead of one client, and of all together. None are for a slow one."""

_Reading = asyncio.Future[bytes | memoryview | None]


def with_direct_downloads(site: ASGIApp, read: ReadDirectly) -> ASGIApp:
    all_ahead: set[_Reading] = set()

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] != "GET" or not scope["path"].endswith("/product"):
            return await site(scope, receive, send)
        told: list[bytes] = []

        async def unless_whereabouts(message: Message) -> None:
            if told or (b"content-type", WHEREABOUTS.encode()) in message.get("headers", ()):
                told.append(message.get("body", b""))
            else:
                await send(message)

        await site({**scope, SENDS_ITSELF: True}, receive, unless_whereabouts)
        if told:
            # A site that dies in the middle of its answer leaves no body.
            await (send_from(b"".join(told)) if any(told) else site)(scope, replaying(b"", receive), send)

    def send_from(told: bytes) -> ASGIApp:
        where = codec.decode(told, Whereabouts)

        async def download(scope: Scope, receive: Receive, send: Send) -> None:
            has_begun = False

            async def part(index: int) -> bytes | memoryview | None:
                data = await parts.get(index, is_ahead_wanted=has_begun)
                return await _from_site(site, scope, where, index) if data is None and has_begun else data

            with closing(parts := _ReadAhead(lambda index: read(where, index), all_ahead)):
                try:
                    response = await send_product(part, where.delivery, Headers(scope=scope))
                except (Unavailable, HTTPException):
                    return await site(scope, receive, send)
                has_begun, parts.last = True, response.last_part
                await response(scope, receive, send)

        return download

    return route


class _ReadAhead:
    """Reads the parts of one download, and the next few too while its client takes them quickly."""

    def __init__(
        self, read: Callable[[int], Awaitable[bytes | memoryview | None]], all_ahead: set[_Reading]
    ) -> None:
        self.last = 0
        self._read, self._all_ahead = read, all_ahead
        self._ahead: dict[int, _Reading] = {}
        self._gave_s = 0.0

    async def get(self, index: int, *, is_ahead_wanted: bool) -> bytes | memoryview | None:
        reading = self._ahead.pop(index, None) or asyncio.ensure_future(self._read(index))
        self._all_ahead.discard(reading)
        if is_ahead_wanted and time.monotonic() - self._gave_s < SAMPLE_WALL_S:
            for later in range(index + 1, min(index + AHEAD_PARTS, self.last) + 1):
                if later not in self._ahead and len(self._all_ahead) < ALL_AHEAD_PARTS:
                    self._ahead[later] = asyncio.ensure_future(self._read(later))
                    self._all_ahead.add(self._ahead[later])
        data = await reading
        self._gave_s = time.monotonic()
        return data

    def close(self) -> None:
        for reading in self._ahead.values():
            reading.cancel()
            self._all_ahead.discard(reading)


async def _from_site(site: ASGIApp, scope: Scope, where: Whereabouts, index: int) -> bytes | None:
    async def note(message: Message) -> None:
        answer.append(message)

    answer: list[Message] = []
    await site({**scope, ONE_PART: index}, replaying(b"", asyncio.Future[Message]), note)
    head, *body = answer
    is_same_product = (b"etag", f'"{where.delivery.sha256}"'.encode()) in head["headers"]
    is_whole = body and not body[-1].get("more_body")
    return b"".join(message["body"] for message in body) if is_same_product and is_whole else None
