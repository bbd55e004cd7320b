"""Tells each client that gets 503 when to come back. This runs in the API process.

Turning a request away is work. So a crowd is asked back at a steady rate, of which its senders have equal shares, and
`Retry-After` grows with the crowd. A sender who floods a site lengthens only their own wait.
"""

import math
import time

from starlette.datastructures import Headers, MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.model.calls.confirming import WAITED
from overfly.model.timeouts import FROZEN_WALL_S, HUNG_WALL_S, SILENT_WALL_S
from overfly.security.leaky_bucket import LeakyBucket

RETURNS_PER_S = 50
"""The rate at which a site asks one crowd back. All sites together must ask for more than the planners can take."""


class Returns:
    """The times at which one crowd is to come back."""

    def __init__(self) -> None:
        self._senders: dict[str, LeakyBucket] = {}
        self._tidy_wall_s = -math.inf

    def retry_after(self, scope: Scope) -> str:
        """Return the `Retry-After` for one more request that is turned away.

        Of a client that does not say how long it has waited, ground control assumes that it is soon back: see
        `network/first_try.py`.
        """
        if time.monotonic() > self._tidy_wall_s:
            self._tidy_wall_s = time.monotonic() + SILENT_WALL_S
            self._senders = {name: pace for name, pace in self._senders.items() if pace.wait_wall_s()}
        sender = holder.name if (holder := scope.get("holder")) else (scope.get("client") or ("?",))[0]
        pace, others = self._senders.setdefault(sender, LeakyBucket(0)), len(self._senders) - 1
        most_wall_s = HUNG_WALL_S if WAITED in Headers(scope=scope) else FROZEN_WALL_S
        if (wait_wall_s := pace.wait_wall_s()) < most_wall_s:
            pace.charge((others + 1) / RETURNS_PER_S)
        return str(math.floor(min(max(1, wait_wall_s, others / RETURNS_PER_S), most_wall_s)))


def with_returns(front: ASGIApp) -> ASGIApp:
    """Give a `Retry-After` to each 503 that has none, such as those of an outage."""
    returns = Returns()

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_return(message: Message) -> None:
            if message.get("status") == 503 and "retry-after" not in (
                headers := MutableHeaders(scope=message)
            ):
                headers["retry-after"] = returns.retry_after(scope)
            await send(message)

        await front(scope, receive, send_with_return)

    return route
