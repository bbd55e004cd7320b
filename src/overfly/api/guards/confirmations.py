"""Asks a client that offers it whether it is still waiting: see `model/calls/confirming.py`.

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

from overfly.api.guards.limits import replaying, whole_body
from overfly.api.guards.waiting import HAS_LEFT, IS_WAITING, WORD_WALL_S
from overfly.api.replies import as_json
from overfly.model.calls.confirming import HEADER, QUESTION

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


@dataclass
class _Question:
    body_sha256: bytes
    is_same: asyncio.Future[bool]
    """Whether the reply has had the try's own body."""
    reply: _Request | None = None
    """The request that names this question, from when its head has come."""

    async def read_reply(self, scope: Scope, receive: Receive, send: Send) -> bytes | None:
        """Give a reply its try's next answer. If it turns out to be another request, return its body instead."""

        async def send_if_same(message: Message) -> None:
            if await asyncio.shield(self.is_same):
                await send(message)

        self.reply, body = _Request(scope, send_if_same), None
        try:
            body = await whole_body(scope, receive, send)
        finally:
            self.is_same.set_result(body is not None and hashlib.sha256(body).digest() == self.body_sha256)
        if not self.is_same.result():
            return body
        await self.reply.answered.wait()
        return None

    @property
    def confirmation(self) -> _Request | None:
        """The head is the sign of life. A body may be held up until its client has long gone, so none is waited for."""
        return None if self.is_same.done() and not self.is_same.result() else self.reply


_Questions = dict[tuple[_Head, str], _Question]
"""The questions that are open, each with the head of the try that it is about."""


def with_confirmations(site: ASGIApp) -> ASGIApp:
    questions: _Questions = {}

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] == "GET" or HEADER not in (headers := Headers(scope=scope)):
            return await site(scope, receive, send)
        head = _Head(headers["authorization"], scope["method"], scope["path"], scope["query_string"])
        for name in headers[HEADER].split():
            # A question is used up before the body is read, so that it lets only one body past the token's limits.
            if question := questions.pop((head, name), None):
                if (body := await question.read_reply(scope, receive, send)) is None:
                    return
                receive = replaying(body, receive)
                break
        this_try = _Try(questions, head, _Request(scope, send), receive)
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
        name, question = secrets.token_hex(12), _Question(self._body.digest(), asyncio.Future())
        self._questions[self._head, name] = question
        try:
            asking = as_json(QUESTION, {"reason": _ASKING}, {HEADER: name})
            await asking(asked.scope, self._receive, asked.send)
            self.close()
            await asyncio.wait([question.is_same], timeout=WORD_WALL_S)
        finally:
            self._questions.pop((self._head, name), None)
            self._request = question.confirmation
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
