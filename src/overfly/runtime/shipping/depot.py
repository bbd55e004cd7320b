"""A control site's side of shipping: it tells any host of the fleet what it has, and sends parcels and notices.

It only reads files, a little at a time, so it may run on the site's loop. Each caller has one stream at a time.
"""

import asyncio
import zlib
from collections.abc import Callable
from contextlib import suppress

from msgspec import DecodeError

from overfly.aio.rpc import Channel, Message
from overfly.contacts.notices import NOTICES
from overfly.contacts.parcels import parcels_among
from overfly.runtime.shipping.stock import Stock

_CHUNK_BYTES = 64 * 1024
_REQUEST_BYTES = 1024
_RELEASE_CHARACTERS = 64


class AskStock(Message, frozen=True):
    world: str
    known: int
    """The `checksum` of the last answer."""
    release: str = ""
    boot_s: float = 0
    """These two are the caller's host's word of itself: see `ground/monitoring/hosts.py`."""


class InStock(Message, frozen=True):
    is_kept: bool
    checksum: int
    parcels: list[str] | None
    """Their names, unless the caller knows them."""
    notices: dict[str, int]
    """For each notice, a number that changes whenever it does."""


class AskFile(Message, frozen=True):
    name: str


class Chunk(Message, frozen=True):
    data: bytes
    """An empty one ends the file, or stands for one that cannot be read."""


class Depot:
    def __init__(self, stock: Stock) -> None:
        self._stock = stock
        self.on_word: Callable[[str, str, float], None] = lambda *_: None
        """Gets each caller that asks, with its host's release and start."""
        self._callers: dict[str, Channel[AskStock | AskFile]] = {}

    async def serve(self, caller: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if caller in self._callers:
            self._callers[caller].close()
        channel = self._callers[caller] = Channel((reader, writer), AskStock | AskFile, _REQUEST_BYTES)
        with suppress(DecodeError, OSError):
            while asked := await channel.receive():
                if isinstance(asked, AskFile):
                    await self._send_file(asked.name, channel)
                elif asked.world == self._stock.folder.name:
                    self.on_word(caller, asked.release[:_RELEASE_CHARACTERS], asked.boot_s)
                    await _send(channel, self._in_stock(asked.known))
                else:
                    break

    def _in_stock(self, known: int) -> InStock:
        stock = self._stock
        parcels = [name for name in stock.names() if name.endswith(".parcel")]
        checksum = zlib.crc32("".join(parcels).encode())
        notices = {name: stock.notice(name).stamp for name in NOTICES}
        return InStock(stock.is_kept, checksum, None if checksum == known else parcels, notices)

    async def _send_file(self, name: str, channel: Channel[AskStock | AskFile]) -> None:
        if name in NOTICES or parcels_among([name]):
            path = self._stock.notice(name).path if name in NOTICES else self._stock.folder / name
            with suppress(OSError), path.open("rb") as file:
                while (data := file.read(_CHUNK_BYTES)) and await _send(channel, Chunk(data)):
                    pass
        await _send(channel, Chunk(b""))


async def _send(channel: Channel[AskStock | AskFile], message: Message) -> bool:
    await asyncio.sleep(0)  # A caller that reads quickly must not keep the loop.
    return await channel.send_and_drain(message)
