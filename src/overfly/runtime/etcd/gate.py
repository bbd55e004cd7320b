"""How sites learn of each other without etcd: each keeps asking the others for their cards.

A question and its answer are a line of JSON each. A site that is cut off, or too slow, has no card. With an
identity, only other control sites are heard, in mutual TLS.
"""

import asyncio
import socket
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial

import msgspec
from msgspec import Struct

from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.rules import Card
from overfly.runtime.security.identity import Identity

ASK_EVERY_S = 0.1
SILENT_AFTER_S = 2.0
_DOOR = "etcd gate"


class Question(Struct, frozen=True):
    asker: str
    generation: int
    """To be noted on disk before answering, if it is the highest yet."""


class Gate:
    def __init__(
        self,
        me: MemberAddress,
        others: Sequence[MemberAddress],
        answer: Callable[[int], Card],
        cut: Callable[[str], bool],
        identity: Identity | None,
    ) -> None:
        self._identity = identity
        self.cards: dict[str, Card] = {}
        """The last word of each other site that answers."""
        self._me, self._answer, self._cut = me, answer, cut
        self._others = {other.name: other for other in others}
        self._turns = {other.name: asyncio.Lock() for other in others}
        self._lines: dict[str, tuple[asyncio.StreamReader, asyncio.StreamWriter]] = {}
        self._askers: set[asyncio.StreamWriter] = set()

    async def run(self) -> None:
        try:
            await asyncio.gather(self._listen(), *map(self._keep_asking, self._others))
        finally:
            for writer in (*self._askers, *(writer for _, writer in self._lines.values())):
                writer.close()

    async def _listen(self) -> None:
        listener = socket.create_server((self._me.host, self._me.gate_port))
        if self._identity is not None:
            await self._identity.answer(_DOOR, listener, self._others, self._serve)
        with closing(await asyncio.start_server(partial(self._serve, None), sock=listener)):
            await asyncio.Future()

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
            address = self._others[site].host, self._others[site].gate_port
            self._lines[site] = await (
                self._identity.call(_DOOR, site, address)
                if self._identity
                else asyncio.open_connection(*address)
            )
        reader, writer = self._lines[site]
        if writer.is_closing():
            return None
        writer.write(msgspec.json.encode(Question(self._me.name, generation)) + b"\n")
        card = msgspec.json.decode(await reader.readline(), type=Card)
        return None if self._cut(site) else card

    async def _serve(
        self, certified: str | None, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._askers.add(writer)
        try:
            with suppress(OSError, ValueError, msgspec.DecodeError):
                while True:
                    question = msgspec.json.decode(await reader.readline(), type=Question)
                    asker = certified or question.asker
                    if asker not in self._others or self._cut(asker) or writer.is_closing():
                        return
                    writer.write(msgspec.json.encode(self._answer(question.generation)) + b"\n")
                    await writer.drain()
        finally:
            self._askers.discard(writer)
            writer.close()
