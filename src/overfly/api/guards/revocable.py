"""Ends an answer that is under way once its token is no longer known to be valid.

The server then hangs up without the end of the body, so that the client sees that the answer is short.
"""

from collections.abc import Awaitable, Callable

from starlette.types import Message, Send

from overfly.api.replies import in_parts
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable

FindHolder = Callable[[], Awaitable[Principal | None]]


class AnswerEnded(Exception):
    """Raised by a `send` that will send no more, to stop the application that calls it."""


async def is_held(find_holder: FindHolder) -> bool:
    """Return whether a token is known to have a holder."""
    try:
        return await find_holder() is not None
    except Unavailable:
        return False


def while_held(find_holder: FindHolder, send: Send) -> Send:
    """Wrap `send` so that a body goes out in parts, and `AnswerEnded` is raised before the next if the token has gone.

    A body that is one part goes unchecked here, so that an operator who revokes their own token hears of it.
    """
    has_begun = False

    async def checked(message: Message) -> None:
        nonlocal has_begun
        for part in in_parts(message):
            has_begun = has_begun or part.get("more_body", False)
            if has_begun and not await is_held(find_holder):
                raise AnswerEnded
            await send(part)

    return checked
