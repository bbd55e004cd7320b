"""Turns sessions back into tokens, and gives the console its own: see `model/calls/sessions.py`.

This runs in the API process.
"""

import re
import time
from collections.abc import Awaitable, Callable, Container

from starlette.datastructures import MutableHeaders
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.access import SESSION_NUMBER, UNSURE, no_valid_token, token_in
from overfly.api.replies import as_json
from overfly.model.calls.sessions import RUN, SESSION, Session
from overfly.model.errors import Unavailable
from overfly.security.sign_outs import SignOuts

_SIGN_OUT = "DELETE", "/v1/session"
_UNTOLD = "this site cannot tell the others just now; ask again"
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
    sign_outs: SignOuts,
) -> ASGIApp:
    """`hash_of` finds a token's hash by its mark. A port that no fleet is given is that of the user's own proxy."""

    async def redeem(session: Session, scope: Scope) -> Response | None:
        """Put a genuine session's token in its place, or return the answer. `front` refuses any other session."""
        if re.fullmatch("[0-9]{1,5}", session.port) and int(session.port) in other_fleets_ports:
            return as_json(503, {"reason": _MOVED})
        if session.run != run:
            return as_json(401, {"reason": _OTHER_RUN}, {RUN: run, "WWW-Authenticate": "Bearer"})
        try:
            digest = await hash_of(session.mark)
        except Unavailable:
            return as_json(503, {"reason": UNSURE})
        if not (digest and (token := session.token(digest))):
            return None
        if (number := session.number) is not None:
            if (scope["method"], scope["path"]) == _SIGN_OUT:
                return await sign_out(session.mark, number)
            if await sign_outs.has_ended(session.mark, number):
                return no_valid_token()
            scope[SESSION_NUMBER] = number  # The site may lag, and the session may yet end.
        MutableHeaders(scope=scope)["authorization"] = f"Bearer {token.decode('latin-1')}"
        return None

    async def sign_out(mark: str, number: int) -> Response:
        try:
            await sign_outs.end(mark, number)
        except Unavailable:
            return as_json(503, {"reason": _UNTOLD})
        return as_json(200, {})

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_session(message: Message) -> None:
            if "status" in message:
                message = {**message}  # A page's own message is cached.
                MutableHeaders(scope=message)[SESSION] = str(
                    Session.numbered(given, run, time.time_ns() // 1000)
                )
            await send(message)

        headers, given = MutableHeaders(scope=scope), token_in(scope)
        if session := Session.parse(given.decode("latin-1")):
            await (await redeem(session, scope) or front)(scope, receive, send)
        else:
            await front(scope, receive, send_with_session if given and SESSION in headers else send)

    return route
