"""Turns sessions back into tokens, and gives the console its own: see `model/calls/sessions.py`.

This runs in the API process.
"""

import re
from collections.abc import Awaitable, Callable, Container

from starlette.datastructures import MutableHeaders
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.access import UNSURE, token_in
from overfly.api.replies import as_json
from overfly.model.calls.sessions import RUN, SESSION, Session
from overfly.model.errors import Unavailable

_OTHER_RUN = "this session is not for the present run of this fleet"
_MOVED = (
    "this fleet has left the port that was called, or never had it; use the URLs in its endpoints.json, or give your "
    "proxy HTTPS or a port below 10000"
)


def with_sessions(
    front: ASGIApp,
    run: str,
    other_fleets_ports: Container[int],
    hash_of: Callable[[str], Awaitable[bytes | None]],
) -> ASGIApp:
    """`hash_of` finds a token's hash by its mark. A port that no fleet is given is that of the user's own proxy."""

    async def redeem(session: Session, headers: MutableHeaders) -> Response | None:
        """Put a genuine session's token in its place, or return why that cannot be tried. `front` refuses any other."""
        if re.fullmatch("[0-9]{1,5}", session.port) and int(session.port) in other_fleets_ports:
            return as_json(503, {"reason": _MOVED})
        if session.run != run:
            return as_json(401, {"reason": _OTHER_RUN}, {RUN: run, "WWW-Authenticate": "Bearer"})
        try:
            digest = await hash_of(session.mark)
        except Unavailable:
            return as_json(503, {"reason": UNSURE})
        if digest and (token := session.token(digest)):
            headers["authorization"] = f"Bearer {token.decode('latin-1')}"
        return None

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_session(message: Message) -> None:
            if "status" in message:
                message = {**message}  # A page's own message is cached.
                MutableHeaders(scope=message)[SESSION] = str(Session.of(given, run))
            await send(message)

        headers, given = MutableHeaders(scope=scope), token_in(scope)
        if session := Session.parse(given.decode("latin-1")):
            await (await redeem(session, headers) or front)(scope, receive, send)
        else:
            await front(scope, receive, send_with_session if given and SESSION in headers else send)

    return route
