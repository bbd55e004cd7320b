"""A host's side of shipping: it takes from the control sites the blocks and notices that it lacks.

Nobody makes a block that a site is known to have, so a block stays as it was first made, whatever release runs later.
Hosts that are cut off from each other may both make one, a day before its time. The two are the same unless their
releases differ. Every host then takes the one that most sites have.
"""

import asyncio
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from msgspec import DecodeError

from overfly.aio.rpc import Channel, Message, Streams
from overfly.contacts.notices import Notice
from overfly.contacts.parcels import Block, pack, parcels_among, tables_among, unpack
from overfly.model.timeouts import ROUND_WALL_S, STUCK_WALL_S
from overfly.runtime.release import release
from overfly.runtime.shipping.depot import AskFile, AskStock, Chunk, InStock
from overfly.runtime.shipping.stock import Stock

M = TypeVar("M", bound=Message)
Call = Callable[[str], Awaitable[Streams]]


class _Site:
    """What one control site last said that it has. One that fails to answer has nothing."""

    def __init__(self, name: str, call: Call, stock: Stock, boot_s: float = 0) -> None:
        self.name, self._call, self._stock, self._boot_s = name, call, stock, boot_s
        self._channel: Channel[InStock | Chunk] | None = None
        self._turn = asyncio.Lock()
        self.was_asked = asyncio.Event()
        self.damaged: set[str] = set()
        """The parcels of which it has sent a bad copy."""
        self._hang_up()

    def _hang_up(self) -> None:
        if self._channel:
            self._channel.close()
        self._channel, self.said = None, InStock(False, -1, None, {})
        self.parcels: dict[Block, str] = {}
        self.notices: dict[str, Notice] = {}

    async def ask(self) -> None:
        async with self._turn:
            try:
                self._channel = self._channel or Channel(await self._call(self.name), InStock | Chunk)
                self._channel.send(
                    AskStock(self._stock.folder.name, self.said.checksum, release(), self._boot_s)
                )
                said = await self._receive(InStock)
                for name, _ in said.notices.items() - self.said.notices.items():
                    self.notices[name] = self._stock.notice(name).parse(await self._read(name))
                self.said = said
                self.parcels = self.parcels if said.parcels is None else parcels_among(said.parcels)
            except (OSError, DecodeError):
                self._hang_up()
        self.was_asked.set()

    async def fetch(self, name: str) -> bytes | None:
        async with self._turn:
            try:
                return await self._read(name)
            except (OSError, DecodeError):
                self._hang_up()
                return None

    async def _read(self, name: str) -> bytes:
        if self._channel:
            self._channel.send(AskFile(name))
        chunks = []
        while data := (await self._receive(Chunk)).data:
            chunks.append(data)
        return b"".join(chunks)

    async def _receive(self, kind: type[M]) -> M:
        async with asyncio.timeout(
            STUCK_WALL_S
        ):  # `wait_for` loses a cancellation that comes with the answer.
            message = await self._channel.receive() if self._channel else None
        if not isinstance(message, kind):
            raise ConnectionAbortedError
        return message

    def has_spoiled(self, block: Block) -> bool:
        return block.parcel_name(self.parcels.get(block, "")) in self.damaged


class Fetcher:
    def __init__(
        self, stock: Stock, sites: Sequence[str], own_site: str | None, call: Call, boot_s: float = 0
    ) -> None:
        self._stock, self._names, self.own_site = stock, sites, own_site
        self._sites = {name: _Site(name, call, stock, boot_s) for name in sites if name != own_site}

    async def start(self, tasks: asyncio.TaskGroup) -> list[asyncio.Task[None]]:
        """Keep asking each site by itself, so that a slow one delays no other. Return once all have been tried."""

        async def keep_asking(site: _Site) -> None:
            while True:
                await site.ask()
                await asyncio.sleep(ROUND_WALL_S)

        asking = [tasks.create_task(keep_asking(site)) for site in self._sites.values()]
        for site in self._sites.values():
            await site.was_asked.wait()
        return asking

    def notices(self, name: str) -> list[Notice]:
        return [site.notices[name] for site in self._sites.values() if name in site.notices]

    def is_made_here(self, block: Block) -> bool:
        """Return whether this host is to make a block. The sites take turns, and one that is out is passed over."""
        for name in self._in_turn(block):
            if name == self.own_site:
                break
            if self._sites[name].said.is_kept and not self._sites[name].has_spoiled(block):
                return False
        return not self._holders(block)

    def _in_turn(self, block: Block) -> list[str]:
        first = block.number % max(len(self._names), 1)
        return [*self._names[first:], *self._names[:first]]

    def _holders(self, block: Block) -> list[_Site]:
        sites = (self._sites[name] for name in self._in_turn(block) if name != self.own_site)
        return [site for site in sites if block in site.parcels and not site.has_spoiled(block)]

    async def exchange(self, is_wanted: Callable[[Block], bool]) -> list[Block]:
        """Pack what was made here, and fetch what is wanted, earliest first. Return the blocks that were replaced."""
        if not self._sites:
            return []
        folder, names, replaced = self._stock.folder, self._stock.names(), []
        tables = tables_among(names)
        for block in sorted(tables - parcels_among(names).keys()):
            pack(folder, block)
            await asyncio.sleep(0)
        own = parcels_among(self._stock.names())
        for block in sorted(
            filter(is_wanted, {block for site in self._sites.values() for block in site.parcels})
        ):
            for sha256, sites in Counter(site.parcels[block] for site in self._holders(block)).most_common(1):
                differs = own.get(block, sha256) != sha256
                is_outvoted = differs and sites > len(self._names) // 2
                if (block not in tables or is_outvoted) and await self._fetch(block, sha256) and differs:
                    print(f"Block {block.stem} was made otherwise here, and is replaced.", file=sys.stderr)
                    (folder / block.parcel_name(own[block])).unlink(missing_ok=True)
                    replaced.append(block)
        return replaced

    async def _fetch(self, block: Block, sha256: str) -> bool:
        name = block.parcel_name(sha256)
        for site in self._holders(block):
            if site.parcels.get(block) == sha256 and (parcel := await site.fetch(name)) is not None:
                if unpack(self._stock.folder, block, sha256, parcel):
                    self._stock.show_life()
                    return True
                site.damaged.add(name)
        return False
