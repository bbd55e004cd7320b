"""Asks a client that offers it whether it is still waiting: see `model/confirming.py`.

The client itself answers, so this holds through any proxy, and whatever became of the connection. The try stays here
meanwhile, and its answer goes to the request that confirms it. A request that confirms no try that is here is a new
one, as it is when a load balancer has sent it to another site.
"""

import asyncio
import secrets
from dataclasses import dataclass, field

from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.replies import as_json
from overfly.api.waiting import HAS_LEFT, IS_WAITING, WORD_WALL_S
from overfly.model.confirming import HEADER, QUESTION

_ASKING = f"if you are still waiting, send this request again with this `{HEADER}` added to yours"


@dataclass
class _Request:
    scope: Scope
    send: Send
    answered: asyncio.Event = field(default_factory=asyncio.Event)


_Questions = dict[tuple[str, str], asyncio.Future[_Request]]
"""The questions that are open, each with the `Authorization` of the try that it is about."""


def with_confirmations(site: ASGIApp) -> ASGIApp:
    questions: _Questions = {}

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] == "GET" or HEADER not in (headers := Headers(scope=scope)):
            return await site(scope, receive, send)
        request, token = _Request(scope, send), headers["authorization"]
        for question in headers[HEADER].split():
            if confirmed := questions.pop((token, question), None):
                confirmed.set_result(request)
                await request.answered.wait()
                return
        this_try = _Try(questions, token, request, receive)
        try:
            await site({**scope, IS_WAITING: this_try.is_waiting}, receive, this_try.send)
        finally:
            this_try.close()

    return route


class _Try:
    """One try at a change, through all the requests that confirm it."""

    def __init__(self, questions: _Questions, token: str, first: _Request, receive: Receive) -> None:
        self._questions, self._token, self._receive = questions, token, receive
        self._request: _Request | None = first
        """The request that is to get the next answer. There is none while a question has had no reply."""

    async def is_waiting(self) -> bool:
        if (asked := self._request) is None:
            return False
        question, confirmed = secrets.token_hex(12), asyncio.Future[_Request]()
        self._questions[self._token, question] = confirmed
        try:
            asking = as_json(QUESTION, {"reason": _ASKING}, {HEADER: question})
            await asking(asked.scope, self._receive, asked.send)
            self.close()
            await asyncio.wait([confirmed], timeout=WORD_WALL_S)
        finally:
            self._questions.pop((self._token, question), None)
            self._request = confirmed.result() if confirmed.done() else None
        return self._request is not None and not self._request.scope[HAS_LEFT]()

    async def send(self, message: Message) -> None:
        if self._request is not None:
            await self._request.send(message)

    def close(self) -> None:
        """Note that the latest request has had its answer."""
        if self._request is not None:
            self._request.answered.set()
