import asyncio
import gc
import weakref
from contextlib import suppress

import aiohttp
import numpy as np
import pytest
import uvloop
from msgspec.structs import replace
from starlette.types import Message

from overfly.api.guards.revocable import AnswerEnded
from overfly.api.products.downloads import send_product
from overfly.model.jobs.job import Answer, Delivery, JobRecord, Parts
from tests.api.test_api import RECORD, EchoService, with_api

PRODUCT = bytes(range(100))


def part_of(product: bytes, parts: Parts | None, index: int) -> bytes:
    return product[parts.start_byte(index) : parts.start_byte(index + 1)] if parts else product


@pytest.mark.parametrize("parts", [None, Parts(7, len(PRODUCT))], ids=["whole", "large"])
def test_any_one_range_of_a_product_can_be_had(parts: Parts | None) -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        lost: set[int] = set()

        async def part(_: JobRecord, index: int) -> bytes | None:
            return None if index in lost else part_of(PRODUCT, parts, index)

        async def why_no_product(_: JobRecord) -> Answer:
            return Answer(503, reason="it is lost")

        async def get(asked: str, **more: str) -> tuple[int, str | None, bytes]:
            async with session.get(f"{url}/v1/jobs/k/product", headers={"Range": asked, **more}) as response:
                return response.status, response.headers.get("Content-Range"), await response.read()

        record = replace(RECORD, delivery=Delivery("cap", {}, "abc", 1, parts))
        service.answer, service.part = Answer(200, record), part
        assert await get("bytes=13-57") == (206, "bytes 13-57/100", PRODUCT[13:58])
        assert await get("bytes=14-14") == (206, "bytes 14-14/100", PRODUCT[14:15])
        assert await get("bytes=90-", **{"If-Range": '"abc"'}) == (206, "bytes 90-99/100", PRODUCT[90:])
        assert await get("bytes=-5") == await get("bytes=95-999") == (206, "bytes 95-99/100", PRODUCT[95:])
        assert (await get("bytes=100-"))[:2] == (416, "bytes */100")
        for ignored in ("", "bytes=9-2", "bytes=-", "bytes=0-1,5-6", "lines=1-2"):
            assert await get(ignored) == (200, None, PRODUCT)
        assert await get("bytes=90-", **{"If-Range": '"other"'}) == (200, None, PRODUCT)
        if parts:
            lost.add(3)
            service.why_no_product = why_no_product
            code, _, body = await get("bytes=45-")
            assert code == 503 and b"it is lost" in body
            with pytest.raises(aiohttp.ClientPayloadError):
                await get("")

    with_api(scenario)


@pytest.mark.parametrize("parts", [None, Parts(7, 4)], ids=["whole", "in more parts than bytes"])
def test_detections_are_sent_as_geojson(parts: Parts | None) -> None:
    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def part(_: JobRecord, index: int) -> bytes:
            return part_of(b"{  }", parts, index)

        record = replace(RECORD, delivery=Delivery("ships", {}, "abc", 1, parts))
        service.answer, service.part = Answer(200, record), part
        for asked, body in (("", b"{  }"), ("bytes=2-", b" }")):
            async with session.get(f"{url}/v1/jobs/k/product", headers={"Range": asked}) as response:
                assert (response.content_type, await response.read()) == ("application/geo+json", body)

    with_api(scenario)


def test_a_large_product_without_bytes_is_sent_as_it_is() -> None:
    """Only a member that lies can deliver one, but its record is for good."""

    async def scenario(service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        service.answer = Answer(200, replace(RECORD, delivery=Delivery("cap", {}, "abc", 9000, Parts(1, 0))))
        async with session.get(f"{url}/v1/jobs/k/product") as response:
            assert (response.status, await response.read()) == (200, b"")

    with_api(scenario)


@pytest.mark.parametrize("count", [0, 2], ids=["whole", "large"])
@pytest.mark.parametrize("ending", ["head", "revoked", "hung up"])
def test_a_download_that_ends_early_frees_its_part_without_the_garbage_collector(
    ending: str, count: int
) -> None:
    size_bytes, read, sent, left = 8 << 20, list[weakref.ref[object]](), list[str](), asyncio.Event()

    async def part(_: int) -> memoryview:
        read.append(weakref.ref(data := np.zeros(size_bytes, np.uint8)))
        return memoryview(data)

    async def receive() -> Message:
        await left.wait()
        return {"type": "http.disconnect"}

    async def send(message: Message) -> None:
        sent.append(message["type"])
        if len(sent) == (1 if ending == "head" else 3):
            if ending != "hung up":
                raise AnswerEnded
            left.set()

    async def download() -> None:
        delivery = Delivery("cap", {}, "abc", 1, Parts(count, count * size_bytes) if count else None)
        with suppress(AnswerEnded):
            await (await send_product(part, delivery, {}))({"type": "http"}, receive, send)

    async def scenario() -> None:
        await download()
        for _ in range(10):
            await asyncio.sleep(0)
        assert [part() is None for part in read] == [True] and len(sent) < 8

    gc.disable()
    try:
        uvloop.run(scenario())
    finally:
        gc.enable()
