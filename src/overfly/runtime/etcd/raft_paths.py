"""Probes the path to each other site's port for Raft, which a filter may treat otherwise than its port for statuses.

A site that answers requests for its status, but sends back no large probe from that port, counts as cut off. See
`exchange.py` for why.
"""

import asyncio
from collections import Counter
from collections.abc import Container, Sequence
from contextlib import suppress

from overfly.aio.waiting import in_time
from overfly.model.events.event import Log
from overfly.model.events.sites import NarrowPath
from overfly.model.timeouts import CALL_WALL_S, SILENT_WALL_S
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.exchange import PROBE
from overfly.runtime.etcd.links import call_peer
from overfly.security.identity import Identity

_LOST_TO_CUT = 3
"""A pause or a cut costs a probe as it begins and one as it ends, while the site's status may still be known."""


class RaftPaths:
    def __init__(self, others: Sequence[MemberAddress], identity: Identity, log: Log) -> None:
        self._others, self._identity, self._log = others, identity, log
        self._lost = Counter[str]()

    def is_narrow(self, site: str) -> bool:
        return self._lost[site] >= _LOST_TO_CUT

    async def run(self, answering: Container[str]) -> None:
        await asyncio.gather(*(self._watch(other, answering) for other in self._others))
        await (
            asyncio.Event().wait()
        )  # A lone site has no paths, and its member ends with the first of its duties.

    async def _watch(self, other: MemberAddress, answering: Container[str]) -> None:
        while True:
            await asyncio.sleep(SILENT_WALL_S)
            if other.name in answering or self.is_narrow(other.name):
                with suppress(OSError, asyncio.IncompleteReadError):
                    try:
                        await self._keep_probing(other)
                    except TimeoutError:
                        if other.name in answering:
                            self._note_lost(other)

    async def _keep_probing(self, other: MemberAddress) -> None:
        reader, writer = await in_time(call_peer(self._identity, other), CALL_WALL_S)
        try:
            while not writer.is_closing():
                writer.write(PROBE)
                await in_time(reader.readexactly(len(PROBE)), CALL_WALL_S)
                self._lost[other.name] = 0
                await asyncio.sleep(SILENT_WALL_S)
        finally:
            writer.transport.abort()

    def _note_lost(self, other: MemberAddress) -> None:
        self._lost[other.name] += 1
        if self._lost[other.name] == _LOST_TO_CUT:
            reason = f"large packets do not get through on port {other.peer_port}; check the path's filters"
            self._log(NarrowPath(site=other.name, reason=reason))
