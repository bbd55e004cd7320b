"""Decodes a request's key and body, and turns the job service's answers into HTTP responses."""

import asyncio
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate
from urllib.parse import quote, unquote_to_bytes

import msgspec
from fastapi import Request, Response
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect
from starlette.responses import StreamingResponse
from starlette.types import Message, Receive, Scope, Send

from overfly.model.errors import InputError, NotFound, Outdated, Refused, Unavailable
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inputs.fields import suggestion
from overfly.model.jobs.job import Answer, ErrorBody
from overfly.model.jobs.job_format import MAX_VALUES, product_type

STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}
"""These tell a proxy to pass each part of an answer on at once."""
BODY_BYTES = 1024 * 1024
"""The largest body. A job of a thousand steps takes a tenth of this."""
MAX_NESTING = 32
PART_BYTES = 1 << 16
MARK = "overfly-mark"
"""The header in which a site gives its API process an `Answer.mark`. No client sees it."""

_DOTS = {"\x7f.": ".", "\x7f..": ".."}
"""Browsers tidy the path segments "." and ".." away, even if escaped. So they may follow a DEL, which no key has."""
_NOT_STRUCTURE = bytes(set(range(256)) - set(b"[]{},"))


class BreakableStream(StreamingResponse):
    """A body that breaks off if it raises `Unavailable`. The server hangs up, so the client sees that it is short."""

    async def stream_response(self, send: Send) -> None:
        with suppress(Unavailable):
            await super().stream_response(send)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        """Send in the caller's own task, until the client leaves.

        Starlette's task group would leave a cycle of references behind an early end. That would keep a product's whole
        part in memory until the garbage collector runs, which goes by objects and not by bytes.
        """

        async def stop_once_left() -> None:
            await self.listen_for_disconnect(receive)
            sending.reschedule(0)

        with suppress(TimeoutError):
            async with asyncio.timeout(None) as sending:
                listening = asyncio.create_task(stop_once_left())
                try:
                    await self.stream_response(send)
                finally:
                    listening.cancel()


def too_large(most_bytes: int) -> str:
    return f"the body may take {most_bytes} bytes at most; send less at a time, such as a simpler area"


def key_in(segment: str) -> str:
    """Decode a percent-encoded URL path segment into a job key."""
    try:
        key = unquote_to_bytes(segment.encode("latin-1")).decode()
    except UnicodeDecodeError:
        raise HTTPException(404, "no job has this key: it is not percent-encoded UTF-8") from None
    return _DOTS.get(key, key)


def segment_of(key: str) -> str:
    """Return the URL path segment for a job key, in a form that no client tidies away."""
    return quote(f"\x7f{key}" if key in _DOTS.values() else key, safe="").replace(".", "%2E")


def refuse_other_parameters(request: Request, known: Sequence[str], repeatable: str = "") -> None:
    """Raise a 422 if the query has an unknown parameter. If a misspelt filter were ignored, everything would match.

    Only `repeatable` may be given twice, since of any other all values but the last would be ignored.
    """
    if name := next((name for name in request.query_params if name not in known), None):
        raise HTTPException(422, f"query: there is no {name[:30]!r}; {suggestion(name, known)}")
    for name in known:
        if name != repeatable and len(request.query_params.getlist(name)) > 1:
            raise HTTPException(422, f"query: {name!r} is given more than once; make one call for each value")


async def raw_body(request: Request) -> bytes:
    try:
        return await request.body()
    except ClientDisconnect:
        raise HTTPException(400, "the body was cut short") from None


async def json_body(request: Request) -> object:
    """Return the decoded body. The API process has already checked its size."""
    try:
        _check_shape(body := await raw_body(request))
        return msgspec.json.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise HTTPException(422, f"the body must be JSON: {error}") from None


def _check_shape(body: bytes) -> None:
    """Refuse JSON with too many values or too deep a nesting, without decoding it."""
    max_quotes = 4 * MAX_VALUES
    between_quotes = body.replace(b"\\\\", b"").replace(b'\\"', b"").split(b'"', max_quotes)
    structure = b"".join(between_quotes[::2]).translate(None, _NOT_STRUCTURE)
    brackets = structure.replace(b",", b"")
    if (
        max(accumulate(1 if mark in b"[{" else -1 for mark in brackets[: 2 * MAX_VALUES]), default=0)
        > MAX_NESTING
    ):
        raise HTTPException(422, f"the body may nest lists and objects {MAX_NESTING} deep at most")
    if len(between_quotes) > max_quotes or len(structure) - len(brackets) // 2 > MAX_VALUES:
        raise HTTPException(
            422,
            f"the body may hold {MAX_VALUES:,} values at most; simplify its `geometry`, or split the job",
        )


def in_parts(message: Message) -> Iterator[Message]:
    """Split an ASGI message into some whose bodies have at most `PART_BYTES`."""
    body, more = message.get("body", b""), message.get("more_body", False)
    for start in range(0, len(body) or 1, PART_BYTES):
        end = start + PART_BYTES
        yield {**message, "body": body[start:end], "more_body": more or end < len(body)} if body else message


def respond(answer: Answer | msgspec.Struct) -> Response:
    """Return the HTTP response for an `Answer`. Any other struct is sent as JSON with 200."""
    if not isinstance(answer, Answer):
        return as_json(200, answer)
    if answer.body is not None:
        return Response(answer.body, answer.code, media_type=product_type(answer.body))
    if answer.code < 300:
        return as_json(answer.code, answer.record, {MARK: answer.mark.hex()} if answer.mark else None)
    complaint = ErrorBody(
        answer.reason or "",
        status=answer.record.status if answer.record else None,
        job=answer.record,
        refused=answer.is_refusal,
        earliest_deadline_s=answer.earliest_deadline_s,
        limit=answer.limit,
        retry_after_s=answer.retry_after_s,
        may_pass=answer.may_pass,
    )
    return as_json(answer.code, complaint, retry_header(answer))


def respond_with_json(answer: Answer) -> Response:
    """Return the HTTP response for an answer from the leader, whose `body` is JSON if it has one."""
    return Response(answer.body, media_type="application/json") if answer.body else respond(answer)


def retry_header(answer: Answer) -> dict[str, str]:
    """Return the `Retry-After` header of a refusal that says when to come back. Any other answer has none."""
    return {} if answer.retry_after_wall_s is None else {"Retry-After": str(answer.retry_after_wall_s)}


@contextmanager
def as_http_errors(unavailable: str | None = None) -> Iterator[None]:
    """Convert input errors, refusals and unavailable records into HTTP errors: 422, 412, 404, 409 or 503.

    `unavailable`, if given, replaces the reason of a 503.
    """
    try:
        yield
    except (*UNDECODABLE, InputError) as error:
        raise HTTPException(422, str(error)) from None
    except Outdated as error:
        raise HTTPException(412, str(error)) from None
    except (NotFound, Refused) as error:
        raise HTTPException(404 if isinstance(error, NotFound) else 409, str(error)) from None
    except Unavailable as error:
        raise HTTPException(503, unavailable or str(error)) from None


def as_json(code: int, body: object, headers: Mapping[str, str] | None = None) -> Response:
    return Response(msgspec.json.encode(body), code, headers, "application/json")
