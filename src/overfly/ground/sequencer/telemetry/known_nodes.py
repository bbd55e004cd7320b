"""Keeps track of the nodes that any leader has heard.

A leader's heartbeats hand them down to its successor. They are also saved now and then, since all sites may restart.
"""

import math

from overfly.ground.network.messages import Heartbeat
from overfly.ground.records.schema import KNOWN_NODES, encode
from overfly.ground.records.writer import FencedWriter
from overfly.ground.term import Term
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import Clock, Entry, sleep


class _Saved(Extensible):
    names: tuple[str, ...]
    """A node's index may change at a stop, and its name does not."""
    at_s: float


class KnownNodes:
    def __init__(self, fleet: Fleet, lead: Heartbeat | None) -> None:
        """Start from the last heartbeat of the leader before, which gives nodes by their index in the fleet."""
        self._fleet = fleet
        self._bits = self._inherited = int.from_bytes(lead.known_nodes, "little") if lead else 0
        self._inherited_s = lead.sent_s if lead else math.inf
        self._saved, self._saved_s = frozenset[str](), math.inf

    def recover(self, entry: Entry | None) -> None:
        if entry:
            saved = codec.decode(entry.value, _Saved)
            self._saved, self._saved_s = frozenset(saved.names), saved.at_s
            for name in self._saved & self._fleet.index.keys():
                self.add(name)

    def add(self, name: str) -> None:
        self._bits |= 1 << self._fleet.index[name]

    def had_run_before(self, name: str, boot_s: float) -> bool:
        """Return whether an earlier leader had heard the node before it started at `boot_s`."""
        is_inherited = boot_s > self._inherited_s and bool(self._inherited >> self._fleet.index[name] & 1)
        return is_inherited or (boot_s > self._saved_s and name in self._saved)

    def encoded(self) -> bytes:
        return self._bits.to_bytes((self._bits.bit_length() + 7) // 8, "little")

    async def keep_saved(self, clock: Clock, writer: FencedWriter, term: Term) -> None:
        """Save the nodes whenever new ones have been heard, for as long as this site leads."""
        saved = self._saved
        while True:
            await sleep(clock, self._fleet.policy.learning.save_gap_s)
            if not term.is_open:
                return
            names = frozenset(name for name, index in self._fleet.index.items() if self._bits >> index & 1)
            if not names <= saved:
                await writer.write({KNOWN_NODES: encode(_Saved(tuple(sorted(names)), clock.now()))})
                saved = names
