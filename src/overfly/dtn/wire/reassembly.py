"""Puts together the bundles that another DTN node has cut into fragments (RFC 9171, sections 5.8 and 5.9).

Each contact has a `Reassembly` of its own, so no peer can spoil another's fragments. Nothing here needs to last: no
custody is taken of a bundle until it is whole, so its sender still has it.
"""

import heapq
from dataclasses import dataclass, field

from msgspec.structs import replace

from overfly.dtn.wire.blocks import Block, Endpoint, FragmentPrimary
from overfly.dtn.wire.errors import WireError

_BLOCK_BYTES = 1024
"""More than it takes to keep track of one block. Counting this bounds the memory of many tiny fragments too."""


@dataclass(slots=True)
class _Incomplete:
    extensions: list[Block] = field(default_factory=list)
    """Those of the fragment at offset 0, which alone has them all."""
    head: bytearray = field(default_factory=bytearray)
    """The payload up to its first gap."""
    ahead: list[tuple[int, bytes]] = field(default_factory=list)
    """A heap of the fragments beyond that gap, by offset."""
    held_bytes: int = 0

    def add(self, offset: int, blocks: list[Block]) -> None:
        if offset == 0:
            self.extensions = blocks[:-1]
        heapq.heappush(self.ahead, (offset, blocks[-1].data))
        while self.ahead and self.ahead[0][0] <= len(self.head):
            offset, data = heapq.heappop(self.ahead)
            self.head += data[len(self.head) - offset :]


class Reassembly:
    """Takes fragments in any order, even if they overlap or repeat.

    It holds at most twice the largest payload. Past that, it drops the bundles that have longest had no fragment.
    """

    def __init__(self, largest_bytes: int) -> None:
        self._largest_bytes = largest_bytes
        self._incomplete: dict[tuple[Endpoint, tuple[int, int], int], _Incomplete] = {}
        self._held_bytes = 0

    def add(self, primary: FragmentPrimary, blocks: list[Block], wire_bytes: int) -> list[Block] | None:
        """Take a fragment that was `wire_bytes` long. Return the blocks of its bundle, if that is now whole."""
        if primary.total_bytes > self._largest_bytes:
            raise WireError(f"fragment: a whole payload may have {self._largest_bytes} bytes")
        if primary.offset + len(blocks[-1].data) > primary.total_bytes:
            raise WireError("fragment: it ends after the whole payload does")
        key = (primary.source, primary.created, primary.total_bytes)
        bundle = self._incomplete.pop(key, None) or _Incomplete()
        self._held_bytes -= bundle.held_bytes
        bundle.add(primary.offset, blocks)
        if len(bundle.head) == primary.total_bytes:
            return [*bundle.extensions, replace(blocks[-1], data=bytes(bundle.head))]
        bundle.held_bytes += wire_bytes + _BLOCK_BYTES * len(blocks)
        self._incomplete[key] = bundle
        self._held_bytes += bundle.held_bytes
        while self._held_bytes > 2 * self._largest_bytes:
            self._held_bytes -= self._incomplete.pop(next(iter(self._incomplete))).held_bytes
        return None

    def clear(self) -> None:
        self._incomplete.clear()
        self._held_bytes = 0
