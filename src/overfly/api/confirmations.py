"""Asks a client that offers it whether it is still waiting: see `model/confirming.py`.

The client itself answers, so this holds through any proxy, and whatever became of the connection. The try stays here
meanwhile, and its answer goes to the request that confirms it, which must be the same request with the same token.
A request that confirms no try that is here is a new one, as it is when a load balancer has sent it to another site.
"""

import asyncio
import hashlib
import secrets
from dataclasses import dataclass, field
from typing import NamedTuple

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.limits import replaying, whole_body
from overfly.api.replies import as_json
from overfly.api.waiting import HAS_LEFT, IS_WAITING, WORD_WALL_S
from overfly.model.confirming import HEADER, QUESTION

_ASKING = f"if you are still waiting, send this request again with this `{HEADER}` added to yours"


@dataclass
class _Request:
    scope: Scope
    send: Send
    answered: asyncio.Event = field(default_factory=asyncio.Event)


class _Head(NamedTuple):
    """What a try and its confirmation have in common, besides their body."""

    authorization: str
    method: str
    path: str
    query: bytes


class _Question(NamedTuple):
    body_sha256: bytes
    confirmed: asyncio.Future[_Request]


_Questions = dict[tuple[_Head, str], _Question]
"""The questions that are open, each with the head of the try that it is about."""


def with_confirmations(site: ASGIApp) -> ASGIApp:
    questions: _Questions = {}

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] == "GET" or HEADER not in (headers := Headers(scope=scope)):
            return await site(scope, receive, send)
        request = _Request(scope, send)
        head = _Head(headers["authorization"], scope["method"], scope["path"], scope["query_string"])
        for name in headers[HEADER].split():
            # A question is used up before the body is read, so that it lets only one body past the token's limits.
            if question := questions.pop((head, name), None):
                try:
                    if (body := await whole_body(scope, receive, send)) is None:
                        return
                    if (
                        hashlib.sha256(body).digest() == question.body_sha256
                        and not question.confirmed.done()
                    ):
                        question.confirmed.set_result(request)
                        await request.answered.wait()
                        return
                finally:
                    question.confirmed.cancel()
                receive = replaying(body, receive)
                break
        this_try = _Try(questions, head, request, receive)
        try:
            asked = {IS_WAITING: this_try.is_waiting, HAS_LEFT: this_try.has_left}
            await site({**scope, **asked}, this_try.receive, this_try.send)
        finally:
            this_try.close()

    return route


class _Try:
    """One try at a change, through all the requests that confirm it."""

    def __init__(self, questions: _Questions, head: _Head, first: _Request, receive: Receive) -> None:
        self._questions, self._head, self._receive = questions, head, receive
        self._body = hashlib.sha256()
        self._request: _Request | None = first
        """The request that is to get the next answer. There is none while a question has had no reply."""

    async def is_waiting(self) -> bool:
        if (asked := self._request) is None:
            return False
        question, confirmed = secrets.token_hex(12), asyncio.Future[_Request]()
        self._questions[self._head, question] = _Question(self._body.digest(), confirmed)
        try:
            asking = as_json(QUESTION, {"reason": _ASKING}, {HEADER: question})
            await asking(asked.scope, self._receive, asked.send)
            self.close()
            await asyncio.wait([confirmed], timeout=WORD_WALL_S)
            if (self._head, question) not in self._questions:  # A large body may still be arriving.
                await asyncio.wait([confirmed])
        finally:
            self._questions.pop((self._head, question), None)
            confirmed.cancel()
            self._request = None if confirmed.cancelled() else confirmed.result()
        return not self.has_left()

    def has_left(self) -> bool:
        return self._request is None or self._request.scope[HAS_LEFT]()

    async def receive(self) -> Message:
        message = await self._receive()
        self._body.update(message.get("body", b""))
        return message

    async def send(self, message: Message) -> None:
        if self._request is not None:
            await self._request.send(message)

    def close(self) -> None:
        """Note that the latest request has had its answer."""
        if self._request is not None:
            self._request.answered.set()
