"""Keeps track of the nodes that any leader has heard. A leader's heartbeats hand them down to its successor."""

import math

from overfly.ground.network.messages import Heartbeat


class KnownNodes:
    """Nodes are given by their index in the fleet."""

    def __init__(self, lead: Heartbeat | None) -> None:
        """Start from the last heartbeat of the leader before."""
        self._bits = self._inherited = int.from_bytes(lead.known_nodes, "little") if lead else 0
        self._inherited_s = lead.sent_s if lead else math.inf

    def add(self, index: int) -> None:
        self._bits |= 1 << index

    def had_run_before(self, index: int, boot_s: float) -> bool:
        """Return whether an earlier leader had heard the node before it started at `boot_s`."""
        return boot_s > self._inherited_s and bool(self._inherited >> index & 1)

    def encoded(self) -> bytes:
        return self._bits.to_bytes((self._bits.bit_length() + 7) // 8, "little")
