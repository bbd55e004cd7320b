"""Gives out sessions, and turns them back into tokens: see `model/sessions.py`. This runs in the API process."""

import hmac
from collections.abc import Iterable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from starlette.datastructures import MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.access import token_in
from overfly.model.sessions import PREFIX, RUN, SESSION, session_of, ticket_in


def with_sessions(front: ASGIApp, lasting_key: bytes, key_of_run: bytes, urls: Iterable[str]) -> ASGIApp:
    """A ticket holds only while the fleet has all its `urls`, or a stranger at one could pass its client's calls on."""
    cipher = AESSIV(hmac.digest(lasting_key, " ".join(sorted(urls)).encode(), "sha256"))
    run = hmac.digest(key_of_run, b"the name of the run", "sha256").hex()

    def token_of(session: str) -> str:
        try:
            return cipher.decrypt(bytes.fromhex(ticket_in(session)), None).decode()
        except (ValueError, InvalidTag):
            return ""

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        headers, given, told = MutableHeaders(scope=scope), token_in(scope).decode("latin-1"), {}
        if not given.startswith(PREFIX):
            if given and SESSION in headers:
                told[SESSION] = session_of(cipher.encrypt(given.encode(), None).hex(), given, run)
        elif token := token_of(given):
            if hmac.compare_digest(given.encode(), session_of(ticket_in(given), token, run).encode()):
                headers["authorization"] = f"Bearer {token}"
            else:
                told[RUN] = run

        async def tell(message: Message) -> None:
            if "status" in message:
                MutableHeaders(scope=(message := {**message})).update(told)  # A page's own message is cached.
            await send(message)

        await front(scope, receive, tell if told else send)

    return route
