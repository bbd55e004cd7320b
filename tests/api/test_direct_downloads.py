"""Products that the API process sends by itself: from its site's disk, and from another site."""

import asyncio
import hashlib
import io
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

import aiohttp
import pytest
from msgspec.structs import replace

from overfly.api import relay_to
from overfly.api.products.direct import with_direct_downloads
from overfly.ground.products.parts import Whereabouts, place_of, put_product, write_part
from overfly.model.jobs.job import Answer, Delivery, JobRecord, Parts
from overfly.runtime.layout import LOOPBACK
from overfly.runtime.node import product_parts
from overfly.runtime.node.disk import SqliteDisk
from overfly.runtime.node.product_parts import ProductParts
from tests.api import test_api
from tests.api.test_api import RECORD, EchoService, on_any_machine, with_api  # noqa: F401
from tests.api.test_downloads import part_of

PRODUCT = random.Random(1).randbytes(3_000_001)
DELIVERY = Delivery("cap", {}, hashlib.sha256(PRODUCT).hexdigest(), 3, Parts(7, len(PRODUCT)))


class Site:
    def __init__(self, folder: Path, holders: tuple[str, ...]) -> None:
        """Its own disk has the product if it has no `holders`. Otherwise the one that is named "holder" has."""
        self.disk, self.holders = SqliteDisk(folder), holders
        self.asked: list[int] = []
        """The parts that have passed through the site's own loop."""
        self.called: list[str] = []
        self.has_lost_all = self.is_cut = False
        self._served = ProductParts(folder, self._open, lambda _: False)
        self.parts = ProductParts(folder / ("none" if holders else ""), self._open, lambda _: self.is_cut)
        self.deliver(DELIVERY)

    def deliver(self, delivery: Delivery) -> None:
        self.delivery = delivery
        assert put_product(self.disk, "k", delivery, io.BytesIO(PRODUCT).read)
        self.disk.sync()

    def spoil(self, index: int) -> None:
        place = place_of("k", self.delivery, index)
        self.disk.put(*place, self.disk.label(*place), b"other bytes")
        self.disk.sync()

    async def answer(self, service: EchoService, session: aiohttp.ClientSession, url: str) -> None:
        async def part(_: JobRecord, index: int) -> bytes | None:
            self.asked.append(index)
            return None if self.has_lost_all else part_of(PRODUCT, self.delivery.parts, index)

        async def why_no_product(_: JobRecord) -> Answer:
            return Answer(503, reason="it is lost")

        service.answer = Answer(200, replace(RECORD, delivery=self.delivery))
        service.part, service.why_no_product = part, why_no_product
        service.whereabouts = lambda _: Whereabouts("k", self.delivery, self.holders)
        self.session, self.url = session, f"{url}/v1/jobs/k"

    async def get(self, asked: str = "") -> tuple[int, bytes]:
        async with self.session.get(f"{self.url}/product", headers={"Range": asked}) as response:
            return response.status, await response.read()

    async def _open(self, site: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if site == "holder":
                with suppress(OSError):
                    await self._served.serve("asker", reader, writer)
            else:
                await reader.read(1)
                writer.write((500_000).to_bytes(4) + b"only the start")
                await (reader.readuntil(b"never") if site == "stalls" else writer.drain())
            writer.close()

        self.called.append(site)
        server = await asyncio.start_server(serve, LOOPBACK, 0)
        return await asyncio.open_connection(*server.sockets[0].getsockname())


Play = Callable[[Site, Callable[[], Awaitable[None]]], None]


@pytest.fixture
def play(monkeypatch: pytest.MonkeyPatch) -> Play:
    monkeypatch.setattr(product_parts, "CALL_WALL_S", 3600)

    def play(site: Site, scenario: Callable[[], Awaitable[None]]) -> None:
        async def whole(*parts: object) -> None:
            await site.answer(*parts)
            await scenario()

        monkeypatch.setattr(
            test_api, "relay_to", lambda at: with_direct_downloads(relay_to(at), site.parts.read)
        )
        with_api(whole)

    return play


@pytest.fixture(params=[(), ("holder",), ("dies", "holder")], ids=str)
def site(request: pytest.FixtureRequest, tmp_path: Path) -> Site:
    return Site(tmp_path, request.param)


@pytest.mark.parametrize("parts", [DELIVERY.parts, None], ids=["large", "small"])
def test_no_byte_of_a_good_product_passes_through_the_site(
    play: Play, site: Site, parts: Parts | None
) -> None:
    async def scenario() -> None:
        assert await asyncio.gather(site.get(), site.get()) == 2 * [(200, PRODUCT)]
        assert await site.get("bytes=428571-857142") == (206, PRODUCT[428571:857143])
        assert await site.get("bytes=-5") == (206, PRODUCT[-5:])
        async with site.session.post(f"{site.url}/links", json={}) as response:
            link = (await response.json())["url"]
        async with site.session.head(link) as head, site.session.get(link) as response:
            assert head.content_length == len(PRODUCT) and await response.read() == PRODUCT
        assert site.asked == []
        assert (await site.get(f"bytes={len(PRODUCT)}-"))[0] == 416

    site.deliver(replace(DELIVERY, parts=parts))
    play(site, scenario)


def test_a_bad_or_unchecked_part_is_left_to_the_site_which_has_it_mended(play: Play, site: Site) -> None:
    async def scenario() -> None:
        assert await site.get() == (200, PRODUCT) and site.asked == [2, 5]
        site.has_lost_all = True
        with pytest.raises(aiohttp.ClientPayloadError):
            await site.get()
        code, body = await site.get("bytes=900000-")
        assert code == 503 and b"it is lost" in body

    write_part(site.disk, "k", DELIVERY, 5, b"made up")
    site.spoil(2)
    play(site, scenario)


def test_a_holder_with_a_bad_part_is_not_passed_over_so_that_it_learns_of_it(
    play: Play, tmp_path: Path
) -> None:
    async def scenario() -> None:
        assert await site.get() == (200, PRODUCT) and site.asked == [2]
        assert "next" not in site.called

    site = Site(tmp_path, ("holder", "next"))
    site.spoil(2)
    play(site, scenario)


@pytest.mark.parametrize("holder", ["stalls", "holder"], ids=["that stands still", "beyond a cut"])
def test_the_site_sends_what_cannot_be_had_from_a_holder(
    play: Play, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, holder: str
) -> None:
    async def scenario() -> None:
        assert await site.get() == (200, PRODUCT) and site.asked == list(range(7))

    monkeypatch.setattr(product_parts, "CALL_WALL_S", 0.05)
    site = Site(tmp_path, (holder,))
    site.is_cut = holder == "holder"
    play(site, scenario)
