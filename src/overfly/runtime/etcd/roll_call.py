"""Finds how much of the log a read must see, by asking every other site how much it has applied.

A site applies a commit before it acknowledges that, and before any read there shows it. A site that starts again does
not serve until it has all that was committed before. So if *every* site serves the same generation, the highest of
their answers covers all that anybody was told before the call. That takes no etcd, no disk and no trust in clocks.

A majority would not be enough. So if any site is silent or slow, the call has no result, and the read goes through
Raft's log instead. So it does at the site of etcd's leader, if a majority is much nearer than the farthest site.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping
from contextlib import ExitStack, closing, suppress
from typing import NoReturn

import msgspec

from overfly.aio.rpc import Channel, Message
from overfly.model.round_trip import RoundTrip
from overfly.model.timeouts import CALL_WALL_S, POLL_WALL_S, SAMPLE_WALL_S


class AskApplied(Message, frozen=True):
    """A site that does not serve hangs up in place of an answer."""


class Applied(Message, frozen=True):
    generation: int
    revision: int
    """etcd's revision of the last commit that the site has applied."""


class RollCall:
    def __init__(
        self, others: Mapping[str, RoundTrip], call: Callable[[str], Awaitable[Channel[Applied]]]
    ) -> None:
        self._others, self._call = others, call
        self.leads = False
        """Whether this site's member is etcd's leader."""
        self._channels: list[Channel[Applied]] | None = None
        """A connection to every other site, or None."""
        self._turn, self._has_failed = asyncio.Lock(), asyncio.Event()

    async def run(self, is_steady: Callable[[], bool]) -> NoReturn:
        """Connect whenever all sites are well. The pause lets a slow site hold up only a few reads."""
        while True:
            if is_steady():
                with suppress(OSError), ExitStack() as opened:
                    channels = []
                    for site in self._others:
                        async with asyncio.timeout(CALL_WALL_S):
                            channels.append(opened.enter_context(closing(await self._call(site))))
                    self._channels = channels
                    self._has_failed.clear()
                    await self._has_failed.wait()
            await asyncio.sleep(CALL_WALL_S)

    @property
    def takes_wall_s(self) -> float:
        """The round trip to the farthest site."""
        return max((trip.wall_s for trip in self._others.values()), default=0.0)

    def _is_log_quicker(self) -> bool:
        trips_wall_s = sorted([0.0, *(trip.wall_s for trip in self._others.values())])
        return self.leads and trips_wall_s[len(trips_wall_s) // 2] + POLL_WALL_S < trips_wall_s[-1]

    async def highest(self, generation: int) -> int | None:
        """Return the highest revision that another site has applied, or None unless all serve `generation`."""
        if (channels := self._channels) is None or self._is_log_quicker():
            return None
        for channel in channels:
            channel.send(AskApplied())
        highest = None
        try:
            with suppress(TimeoutError, msgspec.DecodeError):
                # Calls may overlap. The lock is fair, so each reads the answers to its own questions.
                async with asyncio.timeout(self.takes_wall_s + SAMPLE_WALL_S), self._turn:
                    highest = await self._hear(channels, generation)
        finally:
            if highest is None and channels is self._channels:
                self._channels = None  # A late answer must not be taken for the next one.
                self._has_failed.set()
        return highest

    async def _hear(self, channels: list[Channel[Applied]], generation: int) -> int | None:
        highest = 0
        for channel in channels:
            answer = await channel.receive() if channels is self._channels else None
            if answer is None or answer.generation != generation:
                return None
            highest = max(highest, answer.revision)
        return highest
