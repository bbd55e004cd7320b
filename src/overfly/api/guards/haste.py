"""Slows a client down that keeps asking though it is turned away. This runs in the API process.

Turning a request away is work, on the processor that carries Raft's traffic and everybody else's requests. A client
that ignores `Retry-After`, or has no valid token, would have the site do nothing else. So beyond a generous rate such
an answer is held back, which costs nothing.
"""

import asyncio
from functools import lru_cache

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.model.timeouts import LEADER_WALL_S
from overfly.security.leaky_bucket import LeakyBucket

PROMPT_PER_S, PROMPT_BURST = 50, 2000
"""How many of one client's requests are turned away at once. A client is a token, or else an address."""
HELD_WALL_S = LEADER_WALL_S
_CLIENTS = 4096


def with_haste_curbed(front: ASGIApp) -> ASGIApp:
    pace_of = lru_cache(_CLIENTS)(lambda _: LeakyBucket(PROMPT_BURST / PROMPT_PER_S))

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_in_time(message: Message) -> None:
            code = message.get("status")
            if code == 401 or (code == 503 and b"retry-after" in dict(message["headers"])):
                pace = pace_of(scope.get("holder") or (scope.get("client") or ("?",))[0])
                if pace.wait_wall_s():
                    await asyncio.sleep(HELD_WALL_S)
                else:
                    pace.charge(1 / PROMPT_PER_S)
            await send(message)

        await front(scope, receive, send_in_time)

    return route
