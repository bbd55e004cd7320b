"""Sends a product over HTTP, whole or one range of it (RFC 9110, section 14). It is streamed part by part.

A product never changes, so its checksum is its ETag and a download can be resumed at any site.
"""

import asyncio
import re
from bisect import bisect_right
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

from starlette.exceptions import HTTPException

from overfly.api.replies import BreakableStream
from overfly.model.errors import Unavailable
from overfly.model.jobs.job import Delivery, Parts
from overfly.model.jobs.job_format import product_type

_ONE_RANGE = re.compile(r"bytes=(\d{0,18})-(\d{0,18})", re.ASCII | re.IGNORECASE)
_CHUNK_BYTES = 1 << 20

SENDS_ITSELF = "sends_itself"
"""The ASGI scope key with which the API process asks its site for a product's `WHEREABOUTS`: see `direct.py`."""
ONE_PART = "one_part"
"""The ASGI scope key with which it asks for one part, by its index."""
WHEREABOUTS = "application/vnd.overfly.whereabouts"

ReadPart = Callable[[int], Awaitable[bytes | memoryview | None]]


class ProductStream(BreakableStream):
    last_part = 0
    """The index of the last part that is to be sent."""


async def send_product(read: ReadPart, delivery: Delivery, asked: Mapping[str, str]) -> ProductStream:
    """Send a product. Raises `Unavailable` if its first part, or the first that is asked for, cannot be read."""

    async def part(index: int) -> bytes | memoryview:
        if (data := await read(index)) is None:
            raise Unavailable
        return data

    only = None if delivery.parts else await part(0)  # The record does not have a small product's size.
    parts = delivery.parts or Parts(1, len(only or b""))
    span, code, headers = _choose(parts.size_bytes, delivery, asked)

    def index_at(byte: int) -> int:
        return max(0, bisect_right(range(parts.count), byte, key=parts.start_byte) - 1)

    async def chunks(span: range) -> AsyncIterator[memoryview]:
        for index in range(index_at(span.start), index_at(span.stop - 1) + 1):
            start, stop = parts.start_byte(index), parts.start_byte(index + 1)
            if max(start, span.start) < (end := min(stop, span.stop)):
                data, end = memoryview(only or await part(index)), end - start
                for offset in range(max(0, span.start - start), end, _CHUNK_BYTES):
                    yield data[offset : min(offset + _CHUNK_BYTES, end)]
                    await asyncio.sleep(0)  # A fast client must not have the loop to itself.

    async def all_of(first: memoryview, rest: AsyncIterator[memoryview]) -> AsyncIterator[memoryview]:
        yield first
        del first  # It would keep its whole part in memory.
        async for chunk in rest:
            yield chunk

    body = chunks(span)
    first = await anext(body, memoryview(b""))
    media_type = product_type(bytes((await anext(chunks(range(1))) if span.start else first)[:1]))
    stream = ProductStream(
        all_of(first, body), code, headers | {"Content-Length": str(len(span))}, media_type
    )
    stream.last_part = index_at(span.stop - 1)
    return stream


def _choose(
    size_bytes: int, delivery: Delivery, asked: Mapping[str, str]
) -> tuple[range, int, dict[str, str]]:
    """Apply the `Range` header in `asked`, and return the byte range to send, the status code and the headers.

    A `Range` that is not understood is ignored, and the whole product is sent.
    """
    tag = f'"{delivery.sha256}"'
    headers = {"Accept-Ranges": "bytes", "ETag": tag}
    found = _ONE_RANGE.fullmatch(asked.get("range", ""))
    first, last = found.groups() if found and asked.get("if-range", tag) == tag else ("", "")
    if not (first or last) or (first and last and int(last) < int(first)):
        return range(size_bytes), 200, headers
    if first:
        span = range(int(first), min(int(last) + 1, size_bytes) if last else size_bytes)
    else:
        span = range(max(0, size_bytes - int(last)), size_bytes)
    if not span:
        raise HTTPException(
            416, f"the product has {size_bytes} bytes", {"Content-Range": f"bytes */{size_bytes}"}
        )
    return span, 206, headers | {"Content-Range": f"bytes {span.start}-{span.stop - 1}/{size_bytes}"}
