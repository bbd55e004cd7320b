"""Lets control sites learn each other's state without etcd: each keeps asking the others for their member's status.

A site that is cut off, or too slow to answer, is left out of the statuses. A site that joins the etcd cluster also
fetches the job records through this service. Only other control sites may connect, over mutual TLS.

A path that loses only large packets counts as cut too. Raft's heartbeats would cross it, so a leader behind it would
stay in office and commit nothing. So a large *probe* crosses each connection both ways, at first and then every second.
"""

import asyncio
import math
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import closing, suppress
from typing import Any

import msgspec

from overfly.aio.rpc import Channel, Message, Streams
from overfly.aio.waiting import in_time
from overfly.model.errors import Unavailable
from overfly.model.events.event import Log
from overfly.model.events.sites import NarrowPath
from overfly.model.round_trip import RoundTrip
from overfly.model.timeouts import CALL_WALL_S, ROUND_WALL_S, SAMPLE_WALL_S, SILENT_WALL_S, STUCK_WALL_S
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.roll_call import Applied, AskApplied, RollCall
from overfly.runtime.etcd.rules import MemberStatus, is_steady
from overfly.security.identity import Handler, Identity

_PART_BYTES = 1 << 18
_LIMIT_BYTES = 1 << 20
PROBE = bytes(9000)
"""It fills a packet on any network, even one with jumbo frames."""
_PROBES_LOST_TO_TELL = 2
_GATHERING = True
_SERVICE = "etcd status"


class _AskStatus(Message, frozen=True):
    generation: int
    """A generation number that the asked site must write to disk before it answers, unless it has seen one as high."""


class _AskParts(Message, frozen=True):
    """Turns the connection over to `StatusExchange.on_parts`, through which API processes fetch products."""


class _AskRecords(Message, frozen=True):
    """Asks a site for all the job records. The answer is a series of byte strings, ended by an empty one.

    While the site is still gathering them, which takes as long as its history is, it keeps sending `_GATHERING`.
    """

    remains: bool = False
    """Whether to send, in place of the records, what else the site knows about jobs: see `member.AfterLoss`."""


class AskLead(Message, frozen=True):
    """Asks the site of etcd's leader to hand over to the member `label`. The answer is whether it has."""

    label: str


_Request = _AskStatus | _AskParts | _AskRecords | AskApplied | AskLead | bytes
"""Bytes are a probe, and are sent back as they came."""


async def _keep_lead(_: str) -> bool:
    return False


class StatusExchange:
    def __init__(
        self,
        me: MemberAddress,
        others: Sequence[MemberAddress],
        answer: Callable[[int], MemberStatus],
        share: Callable[[bool], Awaitable[bytes]],
        cut: Callable[[str], bool],
        identity: Identity,
        log: Log,
        applied: Callable[[], Applied | None] = lambda: None,
        give_lead: Callable[[str], Awaitable[bool]] = _keep_lead,
    ) -> None:
        self._identity, self._log, self._applied, self._give_lead = identity, log, applied, give_lead
        self.statuses: dict[str, MemberStatus] = {}
        """The latest status of each other site that answers."""
        self._me, self._answer, self._share, self._cut = me, answer, share, cut
        self._others = {other.name: other for other in others}
        self.round_trips = {other.name: RoundTrip() for other in others}
        self.roll_call = RollCall(self.round_trips, lambda site: self.call(site, Applied))
        self._turns = {other.name: asyncio.Lock() for other in others}
        self.on_parts: Handler | None = None
        self._channels: dict[str, Channel[Any]] = {}
        self._probed_s: dict[str, float] = {}
        """When the last probe came back over each connection."""
        self._probes_lost: Counter[str] = Counter()
        """How many probes in a row each site has not sent back, though it had just answered a small request."""

    async def run(self) -> None:
        try:
            asking = map(self._keep_asking, self._others)
            await asyncio.gather(self._listen(), self.roll_call.run(self._is_steady), *asking)
        finally:
            for channel in self._channels.values():
                channel.close()

    def _is_steady(self) -> bool:
        return is_steady({**self.statuses, self._me.name: self._answer(0)}, 1 + len(self._others))

    async def _listen(self) -> None:
        listener = socket.create_server((self._me.host, self._me.status_port))
        await self._identity.answer(_SERVICE, listener, self._others, self._serve)

    async def fetch_records(self, site: str, *, remains: bool = False) -> bytes:
        """Fetch the encoded job records from `site`, or its remains. Raises `Unavailable` if that fails or stalls.

        The transfer has its own connection, so that it does not delay status requests.
        """
        parts = []
        with suppress(OSError, msgspec.DecodeError), closing(await self.call(site, bytes | bool)) as channel:
            channel.send(_AskRecords(remains))
            while (part := await in_time(channel.receive(), STUCK_WALL_S)) and not self._cut(site):
                if isinstance(part, bytes):
                    parts.append(part)
            if part == b"":
                return b"".join(parts)
        raise Unavailable(f"{site} did not send the records")

    async def call(self, site: str, receives: object) -> Channel[Any]:
        address = self._others[site].host, self._others[site].status_port
        return Channel(await self._identity.call(_SERVICE, site, address), receives, _LIMIT_BYTES)

    async def open_for_parts(self, site: str) -> Streams:
        """Open a stream to the `on_parts` of `site`. Raises OSError if that cannot be reached."""
        (channel := await self.call(site, bytes)).send(_AskParts())
        return channel.streams

    async def ask(self, sites: Iterable[str], generation: int = 0) -> dict[str, MemberStatus]:
        """Ask each of `sites` for its status now, and return the statuses of those that answer."""
        asked = [site for site in sites if site in self._others]
        statuses = await asyncio.gather(*(self._ask(site, generation) for site in asked))
        return {site: status for site, status in zip(asked, statuses, strict=True) if status is not None}

    async def _keep_asking(self, site: str) -> None:
        while True:
            await self._ask(site, 0)
            await asyncio.sleep(ROUND_WALL_S if self._is_steady() else SAMPLE_WALL_S)

    async def _ask(self, site: str, generation: int) -> MemberStatus | None:
        async with self._turns[site]:
            status = None
            try:
                with suppress(OSError, ValueError, msgspec.DecodeError):
                    async with asyncio.timeout(CALL_WALL_S):
                        status = await self._exchange(site, generation)
            finally:
                if status is not None:
                    self.statuses[site] = status
                else:  # Disconnect, so that a late answer is not taken for the next one.
                    self.statuses.pop(site, None)
                    if channel := self._channels.pop(site, None):
                        channel.close()
            return status

    async def _exchange(self, site: str, generation: int) -> MemberStatus | None:
        if self._cut(site):
            return None
        if site not in self._channels:
            self._channels[site], self._probed_s[site] = (
                await self.call(site, MemberStatus | bytes),
                -math.inf,
            )
        channel, asked_s = self._channels[site], time.monotonic()
        channel.send(_AskStatus(generation))
        if status := await channel.receive():
            self.round_trips[site].note(time.monotonic() - asked_s)
        if status and time.monotonic() > self._probed_s[site] + SILENT_WALL_S:
            if self._probes_lost[site] == _PROBES_LOST_TO_TELL:
                self._log(NarrowPath(site, reason="only small packets get through; check the path's MTU"))
            self._probes_lost[site] += 1
            channel.send(PROBE)
            if not await channel.receive():
                return None
            self._probes_lost[site], self._probed_s[site] = 0, time.monotonic()
        return status if isinstance(status, MemberStatus) and not self._cut(site) else None

    async def _serve(self, asker: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        channel = Channel[_Request]((reader, writer), _Request, _LIMIT_BYTES)
        with suppress(OSError, ValueError, msgspec.DecodeError, Unavailable):
            while (request := await channel.receive()) and not self._cut(asker):
                if isinstance(request, _AskStatus):
                    await channel.send_and_drain(self._answer(request.generation))
                    continue
                if isinstance(request, AskApplied):
                    if (applied := self._applied()) is None:
                        return
                    await channel.send_and_drain(applied)
                    continue
                if isinstance(request, AskLead):
                    await channel.send_and_drain(await self._give_lead(request.label))
                    continue
                if isinstance(request, _AskParts):
                    return await self.on_parts(asker, reader, writer) if self.on_parts else None
                if isinstance(request, bytes):
                    await channel.send_and_drain(request)
                    continue
                records = await self._gather(channel, request.remains)
                for at in range(0, len(records), _PART_BYTES):
                    await channel.send_and_drain(records[at : at + _PART_BYTES])
                    await asyncio.sleep(0)  # Let the event loop serve clients and links meanwhile.
                channel.send(b"")

    async def _gather(self, channel: Channel[_Request], remains: bool) -> bytes:
        gathering = asyncio.ensure_future(self._share(remains))
        try:
            while not (await asyncio.wait([gathering], timeout=STUCK_WALL_S / 10))[0]:
                await channel.send_and_drain(_GATHERING)
            return gathering.result()
        finally:
            gathering.cancel()
