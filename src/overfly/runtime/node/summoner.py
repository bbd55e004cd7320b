"""A sequencer's way to its shards, at whichever sites they run.

It sends a summons to the shard's site, which may be its own. The shard then calls back, with that site's credentials,
so their stream passes through no other process. The connection of the summons stays open, for word of the shard's end.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from functools import partial

from overfly.aio.duties import start_duty
from overfly.aio.rpc import Channel, Message, Streams
from overfly.ground.stream.messages import ToSequencer
from overfly.model.ports import Seat, ShardLoss
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, FROZEN_WALL_S, LEADER_WALL_S
from overfly.runtime.node.ports import StationProcessHost
from overfly.runtime.node.shard_messages import Dismiss, Lost, Summons
from overfly.runtime.node.shard_stream import ShardStream
from overfly.runtime.node.terrestrial import SUMMONS, drop_if_unacknowledged, insisting


class Summoner:
    """Implements the `ShardProcesses` port."""

    def __init__(self, host: StationProcessHost) -> None:
        self._host = host
        self._summoned: dict[Summons, SummonedShard] = {}
        self._ahead: dict[Seat, asyncio.Task[Streams | None]] = {}
        """The connections for summonses that a site has opened while it stands for election."""

    def call_ahead(self, seat: Seat) -> None:
        async def call() -> Streams | None:
            with suppress(OSError):
                return await self._host.network.open(SUMMONS, seat.site)
            return None

        def hang_up_if_unused() -> None:
            if self._ahead.get(seat) is calling:
                del self._ahead[seat]
                if not calling.cancel() and (connection := calling.result()):
                    connection[1].close()

        if seat not in self._ahead:
            calling = self._ahead[seat] = asyncio.create_task(call())
            asyncio.get_running_loop().call_later(LEADER_WALL_S, hang_up_if_unused)

    def summon(
        self, seat: Seat, term: int, hear: Callable[[Message], None], lost: Callable[[ShardLoss], None]
    ) -> "SummonedShard":
        summons, ahead = Summons(seat, term, self._host.name), self._ahead.pop(seat, None)
        shard = self._summoned[summons] = SummonedShard(self._host, summons, hear, lost, ahead)
        shard.task.add_done_callback(lambda _: self._summoned.pop(summons, None))
        return shard

    async def answer(self, site: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Take a shard's call. Each summons is good for one call, so a stream never goes on after a gap."""
        summons = await Channel[Summons]((reader, writer), Summons).receive()
        shard = self._summoned.get(summons) if summons and summons.seat.site == site else None
        if shard and not shard.has_called:
            await shard.carry((reader, writer))


class SummonedShard:
    def __init__(
        self,
        host: StationProcessHost,
        summons: Summons,
        hear: Callable[[Message], None],
        lost: Callable[[ShardLoss], None],
        ahead: Awaitable[Streams | None] | None,
    ) -> None:
        self._host, self._summons, self._hear, self._lost = host, summons, hear, lost
        self._is_cut = partial(host.link_faults.cut, host.name, summons.seat.site)
        self._stream = ShardStream(host, ToSequencer, self._is_cut, before_write=host.sync_events)
        self._site: Channel[Lost] | None = None
        self._later = asyncio.get_running_loop().call_later
        self.has_called = False
        self.task = start_duty(self._hear_site(ahead))
        self._later(FROZEN_WALL_S, lambda: None if self.has_called else self._lost("unreachable"))

    @property
    def lag_s(self) -> float:
        return self._stream.lag_s

    def send(self, message: Message) -> None:
        self._stream.send(message)

    def leave(self) -> None:
        self._stream.close()
        self.task.cancel()

    def end(self) -> None:
        if self._site is None or self._is_cut():
            return self.leave()
        self._stream.close()
        self._site.send(Dismiss())
        self._later(CALL_WALL_S, self.task.cancel)

    async def carry(self, connection: Streams) -> None:
        self.has_called = True
        drop_if_unacknowledged(connection[1], FROZEN_WALL_S)
        try:
            await self._stream.run(connection, self._hear)
        except Exception as error:
            self._host.crash(error)
        self._later(BEAT_WALL_S, self._lost, "unreachable")  # Its site may tell of a better cause by then.

    async def _hear_site(self, ahead: Awaitable[Streams | None] | None) -> None:
        word, connection = None, await ahead if ahead else None
        if connection and (self._is_cut() or connection[0].at_eof() or connection[1].is_closing()):
            connection[1].close()
            connection = None
        with suppress(OSError):
            call = partial(self._host.network.open, SUMMONS, self._summons.seat.site)
            connection = connection or await insisting(call)
            with closing(Channel[Lost](connection, Lost)) as self._site:
                self._site.send(self._summons)
                word = await self._site.receive()
        self._later(0, self._lost, word.how if word else "unreachable")
