"""From a request's path and body to a key and JSON, and from the desk's answers to HTTP."""

from collections.abc import Mapping
from urllib.parse import unquote_to_bytes

import msgspec
from fastapi import Request, Response
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect

from overfly.model.job import Answer, Complaint

BODY_BYTES = 1024 * 1024
"""The largest job. One of a thousand steps takes a tenth of it."""


def key_in(segment: str) -> str:
    """The key that a segment of a path stands for."""
    try:
        return unquote_to_bytes(segment.encode("latin-1")).decode()
    except UnicodeDecodeError:
        raise HTTPException(404, "no job has this key: it is not percent-encoded UTF-8") from None


async def json_body(request: Request) -> object:
    body = bytearray()
    try:
        async for chunk in request.stream():
            body += chunk
            if len(body) > BODY_BYTES:
                raise HTTPException(413, f"a request may take {BODY_BYTES} bytes at most")
        return msgspec.json.decode(body)
    except ClientDisconnect:
        raise HTTPException(400, "the body was cut short") from None
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise HTTPException(422, f"the body must be JSON: {error}") from None


def respond(answer: Answer | msgspec.Struct) -> Response:
    """Anything but an `Answer` is what was asked for."""
    if not isinstance(answer, Answer):
        return as_json(200, answer)
    if answer.body is not None:
        return Response(answer.body, answer.code, media_type="image/tiff")
    if answer.code < 300:
        return as_json(answer.code, answer.record)
    complaint = Complaint(
        answer.reason or "",
        status=answer.record.status if answer.record else None,
        job=answer.record,
        refused=answer.code == 409 and (answer.reason or "").startswith("refused"),
        earliest_deadline_s=answer.earliest_deadline_s,
        limit=answer.limit,
    )
    return as_json(answer.code, complaint)


def as_json(code: int, body: object, headers: Mapping[str, str] | None = None) -> Response:
    return Response(msgspec.json.encode(body), code, headers, "application/json")
