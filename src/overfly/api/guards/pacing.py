"""Paces the orders and the cancellations that a site takes, whoever sends them. This runs in the API process.

Each costs the site's event loop, and the leader's, time that grows with its size. So they are relayed at a steady rate,
of which no one token gets all. One that would wait too long for its turn is answered with 503 at once. Cancellations
have a rate of their own, and an operator's other changes have none, so a flood of orders holds up neither.
Urgent jobs go ahead of the other orders, with up to a third of the rate.

A job also needs a credit from the leader (`service/credits.py`). One that has none goes no further than this.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

from starlette.datastructures import Headers, MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.limits import replaying, whole_body
from overfly.api.guards.returns import Returns
from overfly.api.guards.tries import GRANT, HAS_CREDIT_KEY, TURNED_AWAY_KEY, waited_wall_s
from overfly.api.replies import respond
from overfly.ground.network.calls import BUSY
from overfly.ground.network.turned_away import TurnedAway, mark_of
from overfly.ground.service.credits import Credits
from overfly.model import codec
from overfly.model.calls.batch import JobHead
from overfly.model.jobs.job import Grant
from overfly.model.timeouts import PATIENCE_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S
from overfly.security.leaky_bucket import LeakyBucket

REQUESTS_PER_S, BYTES_PER_S = 150, 2e6
"""What a site takes of orders, and again of cancellations. Both limits draw on one budget."""
TOKEN_SHARE, URGENT_SHARE = 2 / 3, 1 / 3
_JOBS = "/v1/jobs"
_PACED = _JOBS, "/v1/quotes", "/v1/stapi/"


class _Lane:
    """The turns of one kind of request."""

    def __init__(self) -> None:
        self._site, self._urgent = LeakyBucket(SAMPLE_WALL_S), LeakyBucket(SAMPLE_WALL_S)
        self._tokens = defaultdict[str, LeakyBucket](lambda: LeakyBucket(SAMPLE_WALL_S))
        self._returns = {False: Returns(), True: Returns()}
        """The crowds that have been turned away, by whether their jobs are urgent."""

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

    def spreading_returns(self, scope: Scope, send: Send, *, is_urgent: bool) -> Send:
        """Wrap `send` so that the `Retry-After` of a 503 names the next free moment to come back."""

        async def spread(message: Message) -> None:
            if message.get("status") == BUSY.code and "retry-after" in (
                headers := MutableHeaders(scope=message)
            ):
                headers["retry-after"] = self._returns[is_urgent].retry_after(scope)
            await send(message)

        return spread


class _Paced:
    def __init__(self, site: ASGIApp) -> None:
        self._site, self._lanes = site, {"POST": _Lane(), "DELETE": _Lane()}
        self._credits, self._untold = Credits(time.monotonic), TurnedAway()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        lane = self._lanes.get(scope["method"]) if scope["path"].startswith(_PACED) else None
        if lane is None:
            return await self._site(scope, receive, send)
        if (body := await whole_body(scope, receive, send)) is None:
            return
        head, receive = JobHead.of(body), replaying(body, receive)
        send = lane.spreading_returns(scope, send, is_urgent=head.is_urgent)
        take_turn = partial(lane.take_turn, scope["holder"].name, len(body), is_urgent=head.is_urgent)
        if scope["method"] == "POST" and scope["path"] == _JOBS:
            if await self._submit(head, take_turn, scope, receive, send):
                return
            if head.key is not None:
                self._untold.add(
                    {mark_of(scope["holder"].owner, head.key): 0}, time.monotonic(), PATIENCE_WALL_S
                )
        elif await take_turn():
            return await self._site(scope, receive, send)
        await respond(BUSY)(scope, receive, send)

    async def _submit(
        self,
        head: JobHead,
        take_turn: Callable[[], Awaitable[bool]],
        scope: Scope,
        receive: Receive,
        send: Send,
    ) -> bool:
        """Pass a job to the site. Return False, without an answer, if it gets no credit or no turn."""
        sender, waited = scope["holder"].owner, waited_wall_s(Headers(scope=scope)) or 0
        if not self._credits.take(
            sender, head.key or "", is_urgent=head.is_urgent, waited_wall_s=waited, deadline_s=head.deadline_s
        ):
            return False
        holds_credit = True

        def give_back(grant: Grant | None = None) -> None:
            nonlocal holds_credit
            if holds_credit:
                holds_credit = False
                self._credits.give_back(sender, grant, is_urgent=head.is_urgent)

        async def take_grant(message: Message) -> None:
            if "status" in message and GRANT in (headers := MutableHeaders(scope=message)):
                give_back(codec.decode(bytes.fromhex(headers[GRANT]), Grant))
                del headers[GRANT]
            await send(message)

        try:
            if not await take_turn():
                return False
            scope = {**scope, HAS_CREDIT_KEY: True}
            self._untold.add({}, time.monotonic(), PATIENCE_WALL_S)
            if waits := self._untold.hand_over(time.monotonic()):
                scope |= {TURNED_AWAY_KEY: waits}
            await self._site(scope, receive, take_grant)
            return True
        finally:
            give_back()


def with_pacing(site: ASGIApp) -> ASGIApp:
    return _Paced(site)
