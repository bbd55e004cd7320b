"""Paces the orders and the cancellations that a site takes, whoever sends them. This runs in the API process.

Each costs the site's event loop, and the leader's, time that grows with its size. So they are relayed at a steady rate,
of which no one token gets all. One that would wait too long for its turn is answered with 503 at once. Cancellations
have a rate of their own, and an operator's other changes have none, so a flood of orders holds up neither.
Urgent jobs go ahead of the other orders, with up to a third of the rate.

Turning a request away is work too. So the larger a crowd is, the later its clients are told to come back.
"""

import asyncio
import math
import time
from collections import defaultdict

from starlette.datastructures import MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.limits import replaying, whole_body
from overfly.api.replies import respond
from overfly.api.tries import CROWDED_KEY, TURNED_AWAY_KEY
from overfly.ground.network.calls import BUSY
from overfly.ground.network.turned_away import TurnedAway, mark_of
from overfly.model.batch import JobHead
from overfly.model.timeouts import FROZEN_WALL_S, PATIENCE_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S
from overfly.security.leaky_bucket import LeakyBucket

REQUESTS_PER_S, BYTES_PER_S = 150, 2e6
"""What a site takes of orders, and again of cancellations. Both limits draw on one budget."""
TOKEN_SHARE, URGENT_SHARE = 2 / 3, 1 / 3
RETURNS_PER_S = 30
"""The rate at which clients that were turned away are asked back, unless they would have to wait too long for that."""
_JOBS = "/v1/jobs"
_PACED = _JOBS, "/v1/quotes", "/v1/stapi/"


class _Lane:
    """The turns of one kind of request."""

    def __init__(self) -> None:
        self._site, self._urgent = LeakyBucket(SAMPLE_WALL_S), LeakyBucket(SAMPLE_WALL_S)
        self._tokens = defaultdict[str, LeakyBucket](lambda: LeakyBucket(SAMPLE_WALL_S))
        self._returns = LeakyBucket(0)

    async def take_turn(self, name: str, body_bytes: int, *, is_urgent: bool) -> bool:
        """Wait for the token's turn and then for the site's. Return False if either is too far off."""
        cost_wall_s = 1 / REQUESTS_PER_S + body_bytes / BYTES_PER_S
        own = self._tokens[name]
        if is_urgent and not own.wait_wall_s() and not self._urgent.wait_wall_s():
            for pace, share in ((own, TOKEN_SHARE), (self._urgent, URGENT_SHARE), (self._site, 1)):
                pace.charge(cost_wall_s / share)
            return True
        if own.wait_wall_s() + self._site.wait_wall_s() > SILENT_WALL_S:
            return False
        for pace, share in ((own, TOKEN_SHARE), (self._site, 1)):
            wait_wall_s = pace.wait_wall_s()
            pace.charge(cost_wall_s / share)
            if wait_wall_s:
                await asyncio.sleep(wait_wall_s)
        return True

    def spreading_returns(self, send: Send) -> Send:
        """Wrap `send` so that the `Retry-After` of a 503 names the next free moment to come back."""

        async def spread(message: Message) -> None:
            if message.get("status") == BUSY.code and "retry-after" in (
                headers := MutableHeaders(scope=message)
            ):
                if (wait_wall_s := self._returns.wait_wall_s()) < FROZEN_WALL_S:
                    self._returns.charge(1 / RETURNS_PER_S)
                headers["retry-after"] = str(max(1, math.floor(wait_wall_s)))
            await send(message)

        return spread


def with_pacing(site: ASGIApp) -> ASGIApp:
    lanes = {"POST": _Lane(), "DELETE": _Lane()}
    untold = TurnedAway()

    async def paced(scope: Scope, receive: Receive, send: Send) -> None:
        lane = lanes.get(scope["method"]) if scope["path"].startswith(_PACED) else None
        if lane is None:
            return await site(scope, receive, send)
        if (body := await whole_body(scope, receive, send)) is None:
            return
        head, is_job = JobHead.of(body), scope["method"] == "POST" and scope["path"] == _JOBS
        if not (is_urgent := head.is_urgent):
            send = lane.spreading_returns(send)
        if not await lane.take_turn(scope["holder"].name, len(body), is_urgent=is_urgent):
            if is_job and head.key is not None:
                untold.add({mark_of(scope["holder"].owner, head.key): 0}, time.monotonic(), PATIENCE_WALL_S)
            return await respond(BUSY)(scope, receive, send)
        untold.add({}, time.monotonic(), PATIENCE_WALL_S)
        if is_job and (waits := untold.hand_over(time.monotonic())):
            scope = {**scope, CROWDED_KEY: max(waits.values()), TURNED_AWAY_KEY: list(waits)}
        await site(scope, replaying(body, receive), send)

    return paced
