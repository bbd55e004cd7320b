"""The shards that run at one site, as child processes. They come from its fork server, so one starts in milliseconds.

A shard is lost if it ends, if it stands stopped, or if it is silent and does not run. One that is only slow is
left alone, and slows the clock. The sequencer replaces a lost one: see `ground/sequencer/sharding/succession.py`.
"""

import asyncio
import os
import socket
from collections.abc import Callable

from overfly.aio.duties import start_duty
from overfly.aio.rpc import Channel, Message
from overfly.model.errors import OverflyError
from overfly.model.events.failures import Crash
from overfly.model.overruns import log_overrun
from overfly.model.ports import Seat, ShardLoss
from overfly.model.timeouts import BEAT_WALL_S, FROZEN_WALL_S, HUNG_WALL_S
from overfly.runtime.node.frozen import until_frozen, used_ticks
from overfly.runtime.node.planners import SHARD, kill
from overfly.runtime.node.ports import ProcessHost
from overfly.runtime.node.shard_messages import (
    Crashed,
    Dismiss,
    Lagged,
    Lost,
    Overran,
    Ping,
    Started,
    Summons,
)
from overfly.runtime.node.shard_stream import ShardStream


class ForkedShards:
    def __init__(
        self, host: ProcessHost, fork_server: socket.socket, count_lag: Callable[[float], None]
    ) -> None:
        self.host, self._fork_server, self.count_lag = host, fork_server, count_lag
        self.ticks = 0
        self.running: dict[Seat, ForkedShard] = {}

    def cpu_s(self) -> float:
        """Return the processor time that all of this site's shards have used, including those that have ended."""
        return self.ticks / os.sysconf("SC_CLK_TCK")

    async def answer(self, _: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Pass a sequencer's summons on to its shard. On the same connection, that then hears if the shard is lost."""
        caller = Channel[Summons | Dismiss]((reader, writer), Summons | Dismiss)
        if not isinstance(summons := await caller.receive(), Summons):
            return
        if summons.seat.term == summons.term and summons.seat not in self.running:
            self._start(summons.seat)
        if (shard := self.running.get(summons.seat)) and shard.term < summons.term:
            shard.summon(summons, caller)
        else:
            caller.send(Lost("died"))
        if await caller.receive() and shard and shard.caller is caller:
            shard.end("died")

    def _start(self, seat: Seat) -> None:
        ours, theirs = socket.socketpair()
        with theirs:
            socket.send_fds(self._fork_server, [SHARD], [theirs.fileno()])
        shard = self.running[seat] = ForkedShard(self, seat)
        start_duty(shard.run(ours))


class ForkedShard:
    def __init__(self, shards: ForkedShards, seat: Seat) -> None:
        self._shards, self._host, self._seat = shards, shards.host, seat
        self.stream = ShardStream(shards.host, Started | Lagged | Overran | Crashed | Ping)
        self._pid: int | None = None
        self._ticks = 0
        self.term = 0
        self.caller: Channel[Summons | Dismiss] | None = None
        """The connection from the sequencer of the latest `term` that has summoned it."""

    def summon(self, summons: Summons, caller: Channel[Summons | Dismiss]) -> None:
        if self.caller:
            self.caller.close()
        self.term, self.caller = summons.term, caller
        self.stream.send(summons)

    def end(self, how: ShardLoss) -> None:
        if self._shards.running.get(self._seat) is not self:
            return
        del self._shards.running[self._seat]
        if self.caller:
            self.caller.send(Lost(how))
            self.caller.streams[1].close()
        if self._pid and self.stream.is_open:
            kill(self._pid)
        self.stream.close()

    async def run(self, connection: socket.socket) -> None:
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self._watches = [self._tasks.create_task(self._give_up_if_silent())]
                await self.stream.run(await asyncio.open_unix_connection(sock=connection), self._hear)
                for watch in self._watches:
                    watch.cancel()
            self.end("died")
        except Exception as error:
            self._host.crash(error)

    def _hear(self, message: Message) -> None:
        match message:
            case Started():
                self._pid = message.pid
                self._watches.append(self._tasks.create_task(self._give_up_if_stopped(message.pid)))
            case Lagged():
                self._shards.count_lag(message.rounds)
            case Crashed():
                self._host.log(Crash([self._host.name], [], message.error))
            case Overran():
                log_overrun(
                    self._host.log, self._host.name, message.lag_s, message.jobs, until_s=message.until_s
                )

    async def _give_up_if_stopped(self, pid: int) -> None:
        await until_frozen(pid)
        self.end("frozen")

    async def _give_up_if_silent(self) -> None:
        """Samples are counted, and not seconds, so that a pause of this site is held against nobody."""
        batches, silent_wall_s, still_wall_s = 0, 0.0, 0.0
        while still_wall_s < FROZEN_WALL_S and silent_wall_s < HUNG_WALL_S:
            if silent_wall_s:
                self.stream.send(Ping())
            await asyncio.sleep(BEAT_WALL_S)
            has_spoken, has_run = batches < (batches := self.stream.batches), self._count_ticks()
            silent_wall_s = 0 if has_spoken else silent_wall_s + BEAT_WALL_S
            still_wall_s = 0 if has_spoken or has_run else still_wall_s + BEAT_WALL_S
        if self._pid is None:
            raise OverflyError("the fork server starts no shard")
        self.end("frozen")

    def _count_ticks(self) -> bool:
        """Add the shard's processor time since the last call to the total. Return whether there was any."""
        more = max(0, ((self._pid and used_ticks(self._pid)) or 0) - self._ticks)
        self._ticks, self._shards.ticks = self._ticks + more, self._shards.ticks + more
        return more > 0
