"""Lets a request fail alone. No error that it meets ends the process, and with it everybody else's requests.

- What may pass is answered with 503: records that cannot be read, and an error of the system, such as a lack of files.
- Anything else is a bug. It is reported, and answered with 500.
- An answer that has begun is left short, so its server hangs up.

A node's own disk is another matter. An error there ends the node where it arises, and never gets here.
"""

import math
import time
from collections.abc import Callable

from msgspec.structs import replace
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.replies import respond
from overfly.ground.network.calls import UNSURE
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Answer
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.processes.forks import say

_PASSING = Unavailable, OSError, MemoryError
_JSON = b"content-type", b"application/json"
_BUG = Answer(500, reason="this request has met an error in Overfly itself; the site's log has the details")


def failing_alone(api: ASGIApp, on_bug: Callable[[Exception], None]) -> ASGIApp:
    said_wall_s = -math.inf

    def answer_for(error: Exception) -> Answer:
        nonlocal said_wall_s
        passing, bugs = ExceptionGroup("", [error]).split(_PASSING)
        if bugs:
            on_bug(error)
            return _BUG
        is_of_system = passing and passing.split(Unavailable)[1]
        if is_of_system and time.monotonic() > said_wall_s + FROZEN_WALL_S:
            said_wall_s = time.monotonic()
            say(f"Requests get 503, since one has met {error!r}.")
        return replace(UNSURE, retry_after_wall_s=1)

    async def contained(scope: Scope, receive: Receive, send: Send) -> None:
        has_begun = is_withheld = False

        async def unless_plain_500(message: Message) -> None:
            """Starlette answers every error with a plain 500, and only then raises it."""
            nonlocal has_begun, is_withheld
            is_withheld |= message.get("status") == 500 and _JSON not in message["headers"]
            if not is_withheld:
                has_begun = True
                await send(message)

        try:
            return await api(scope, receive, unless_plain_500)
        except Exception as error:
            answer = answer_for(error)
        if not has_begun:
            await respond(answer)(scope, receive, send)

    return contained
