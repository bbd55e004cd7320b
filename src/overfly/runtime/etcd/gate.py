"""How sites learn of each other without etcd: each keeps asking the others for their cards.

A question and its answer are a line of JSON each. A site that is cut off, or too slow, has no card. A joiner
also fetches the records here. Only other control sites are heard, in mutual TLS.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import closing, suppress

import msgspec
from msgspec import Struct

from overfly.model.errors import Unavailable
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.rules import Card
from overfly.security.identity import Identity, Streams

ASK_EVERY_S = 0.1
SILENT_AFTER_S = 2.0
FETCH_STALLED_AFTER_S = 5.0
_PART_BYTES = 1 << 18
_SERVICE = "etcd gate"


class Question(Struct, frozen=True):
    generation: int = 0
    """To be noted on disk before answering, if it is the highest yet."""
    wants_records: bool = False
    """Then the answer is not a card, but a length in 8 bytes and the records."""


class Gate:
    def __init__(
        self,
        me: MemberAddress,
        others: Sequence[MemberAddress],
        answer: Callable[[int], Card],
        share: Callable[[], Awaitable[bytes]],
        cut: Callable[[str], bool],
        identity: Identity,
    ) -> None:
        self._identity = identity
        self.cards: dict[str, Card] = {}
        """The last word of each other site that answers."""
        self._me, self._answer, self._share, self._cut = me, answer, share, cut
        self._others = {other.name: other for other in others}
        self._turns = {other.name: asyncio.Lock() for other in others}
        self._lines: dict[str, Streams] = {}

    async def run(self) -> None:
        try:
            await asyncio.gather(self._listen(), *map(self._keep_asking, self._others))
        finally:
            for _, writer in self._lines.values():
                writer.close()

    async def _listen(self) -> None:
        listener = socket.create_server((self._me.host, self._me.gate_port))
        await self._identity.answer(_SERVICE, listener, self._others, self._serve)

    async def fetch_records(self, site: str) -> bytes:
        """On a connection of its own, since it may take a while. Raises `Unavailable` if the site goes quiet."""
        try:
            reader, writer = await self._call(site)
            with closing(writer):
                writer.write(msgspec.json.encode(Question(wants_records=True)) + b"\n")
                left = int.from_bytes(await asyncio.wait_for(reader.readexactly(8), FETCH_STALLED_AFTER_S))
                parts = []
                while left and not self._cut(site):
                    part = reader.readexactly(min(left, _PART_BYTES))
                    parts.append(await asyncio.wait_for(part, FETCH_STALLED_AFTER_S))
                    left -= len(parts[-1])
        except (OSError, EOFError) as error:
            raise Unavailable(f"{site} did not send the records") from error
        if left:
            raise Unavailable(f"{site} is cut off")
        return b"".join(parts)

    async def _call(self, site: str) -> Streams:
        return await self._identity.call(
            _SERVICE, site, (self._others[site].host, self._others[site].gate_port)
        )

    async def ask(self, sites: Iterable[str], generation: int = 0) -> dict[str, Card]:
        """Cards written after this call began."""
        asked = [site for site in sites if site in self._others]
        cards = await asyncio.gather(*(self._ask(site, generation) for site in asked))
        return {site: card for site, card in zip(asked, cards, strict=True) if card is not None}

    async def _keep_asking(self, site: str) -> None:
        while True:
            await self._ask(site, 0)
            await asyncio.sleep(ASK_EVERY_S)

    async def _ask(self, site: str, generation: int) -> Card | None:
        async with self._turns[site]:
            card = None
            try:
                with suppress(OSError, ValueError, msgspec.DecodeError):
                    async with asyncio.timeout(SILENT_AFTER_S):
                        card = await self._exchange(site, generation)
            finally:
                if card is not None:
                    self.cards[site] = card
                else:  # Hang up, so that a late answer is not taken for that to the next question.
                    self.cards.pop(site, None)
                    if line := self._lines.pop(site, None):
                        line[1].close()
            return card

    async def _exchange(self, site: str, generation: int) -> Card | None:
        if self._cut(site):
            return None
        if site not in self._lines:
            self._lines[site] = await self._call(site)
        reader, writer = self._lines[site]
        if writer.is_closing():
            return None
        writer.write(msgspec.json.encode(Question(generation)) + b"\n")
        card = msgspec.json.decode(await reader.readline(), type=Card)
        return None if self._cut(site) else card

    async def _serve(self, asker: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, ValueError, msgspec.DecodeError, Unavailable):
            while True:
                question = msgspec.json.decode(await reader.readline(), type=Question)
                if self._cut(asker) or writer.is_closing():
                    return
                if question.wants_records:
                    await _send(await self._share(), writer)
                else:
                    await _send_part(msgspec.json.encode(self._answer(question.generation)) + b"\n", writer)


async def _send(records: bytes, writer: asyncio.StreamWriter) -> None:
    await _send_part(len(records).to_bytes(8), writer)
    for at in range(0, len(records), _PART_BYTES):
        await _send_part(records[at : at + _PART_BYTES], writer)
        await asyncio.sleep(0)  # This site's clients and links go on meanwhile.


async def _send_part(part: bytes, writer: asyncio.StreamWriter) -> None:
    if writer.is_closing():
        raise ConnectionResetError
    writer.write(part)
    await writer.drain()
