"""The response to a batch, through which the site also finds out whether the client is still waiting.

Each job needs a new sign of life, as `network/tickets.py` says, and the jobs that need one at the same time share it. A
plain client is sent spaces, which its socket must acknowledge. One that offers to confirm is sent a question.
"""

import asyncio
import secrets

import msgspec
from starlette.datastructures import Headers
from starlette.types import Scope, Send

from overfly.api.guards.waiting import HAS_LEFT, HEARS, WORD_WALL_S
from overfly.api.replies import STREAM_HEADERS
from overfly.model.calls.batch import JSON_LINES, BatchAnswer, BatchQuestion
from overfly.model.calls.confirming import HEADER
from overfly.model.timeouts import SILENT_WALL_S

Questions = dict[tuple[str, str], asyncio.Future[None]]
"""The questions that are open, each with the name on its batch's token."""

_HEADERS = Headers({"Content-Type": JSON_LINES} | STREAM_HEADERS).raw


class BatchStream:
    def __init__(self, scope: Scope, questions: Questions) -> None:
        self._scope, self._questions = scope, questions
        self._confirms = HEADER in Headers(scope=scope)
        self._unsent = asyncio.Queue[bytes | None]()
        """Empty bytes end the body, and None breaks it off."""
        self._asking = asyncio.Lock()
        self._times_asked, self._was_waiting = 0, False

    def write(self, line: BatchAnswer | BatchQuestion) -> None:
        self._unsent.put_nowait(msgspec.json.encode(line) + b"\n")

    def end(self, *, is_whole: bool) -> None:
        self._unsent.put_nowait(b"" if is_whole else None)

    async def run(self, send: Send) -> None:
        """Send what is written, until the end or until the client has left. A space shows that the stream is alive."""
        await send({"type": "http.response.start", "status": 200, "headers": _HEADERS})
        body: bytes | None = b" "
        while body:
            try:
                async with asyncio.timeout(SILENT_WALL_S):
                    body = None if self._scope[HAS_LEFT]() else await self._unsent.get()
            except TimeoutError:
                body = b" "
            if body is not None:
                await send({"type": "http.response.body", "body": body, "more_body": bool(body)})

    async def is_waiting(self) -> bool:
        times_asked = self._times_asked
        async with self._asking:
            if self._times_asked == times_asked:  # Otherwise the client has been asked since this call began.
                self._times_asked, self._was_waiting = times_asked + 1, False
                self._was_waiting = await (self._ask() if self._confirms else self._scope[HEARS](self._prod))
            return self._was_waiting

    async def _prod(self) -> bool:
        """Send two segments, since a single one would be acknowledged 40 ms late."""
        self._unsent.put_nowait(b" ")
        self._unsent.put_nowait(b" ")
        return True

    async def _ask(self) -> bool:
        question = BatchQuestion(secrets.token_hex(12))
        place = self._scope["holder"].name, question.confirm
        confirmed = self._questions[place] = asyncio.Future[None]()
        try:
            self.write(question)
            await asyncio.wait([confirmed], timeout=WORD_WALL_S)
        finally:
            self._questions.pop(place, None)
        return confirmed.done() and not self._scope[HAS_LEFT]()
