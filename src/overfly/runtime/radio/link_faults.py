"""The injected faults of links between nodes: a set of flags for each node, in a memory-mapped file.

The injector sets them. Only the radio and the terrestrial network read them, so a core learns of a fault as it would
in orbit: from what fails to arrive. An idle radio seldom looks at them, so a blackout also rings its node's *bell*.
"""

import fcntl
import mmap
import os
import socket
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from overfly.model.fleets.fleet import Fleet
from overfly.runtime.durable import make_room

_FLAGS = 3
_BLACKOUT, _MISS, _SIDE = range(_FLAGS)
_FLAG_BYTES = 4
_ARMED, _STRUCK = 1, 2


class LinkFaults:
    def __init__(self, path: Path, fleet: Fleet, world: Callable[[], Fleet] | None = None) -> None:
        """Open the file, or create it with every flag clear. `world` may have nodes that `fleet` has not heard of."""
        self._path, self._fleet, self._world = path, fleet, world
        self._map()

    def _map(self) -> None:
        self._numbers = (self._world().numbers if self._world else {}) | self._fleet.numbers
        size = len(self._numbers) * _FLAGS * _FLAG_BYTES
        with self._path.open("a+b") as file:
            make_room(file, size)
            self._flags = memoryview(mmap.mmap(file.fileno(), size)).cast("i")
            status = os.fstat(file.fileno())
        self._bells = f"\0overfly/{status.st_dev}/{status.st_ino}/"

    def set_blackout(self, node: str, on: bool) -> None:
        self._flags[self._slot(node, _BLACKOUT)] = on
        with _bell_socket() as rope, suppress(OSError):  # The node may be down.
            rope.sendto(b"!", f"{self._bells}{self._number(node)}")

    def open_bell(self, node: str) -> socket.socket:
        """Return a socket that gets a byte when `node` is blacked out. That is only a hint to read the flags."""
        bell = _bell_socket()
        with suppress(OSError):  # If the name is taken, the radio notices a blackout a few rounds later.
            bell.bind(f"{self._bells}{self._number(node)}")
        return bell

    def is_cut(self, a: str, b: str) -> bool:
        """Return whether either node is blacked out, so that a contact between them carries nothing."""
        return bool(self.blackout_of(a, b)())

    def blackout_of(self, a: str, b: str) -> Callable[[], int]:
        """Return `is_cut` for these two nodes. A link asks it several times for each bundle."""
        one, other, flags = self._slot(a, _BLACKOUT), self._slot(b, _BLACKOUT), self._flags
        return lambda: flags[one] or flags[other]

    def arm_miss(self, node: str) -> None:
        """Make the node miss the next contact on which job data is offered."""
        self._flags[self._slot(node, _MISS)] = _ARMED

    def strike(self, a: str, b: str) -> bool:
        """Return whether an armed `miss` fault at `a` or `b` makes their contact fail, and use that fault up.

        Call this when the contact is about to carry job data.
        """
        return self._spend(self._slot(a, _MISS)) | self._spend(self._slot(b, _MISS))

    def struck(self, node: str) -> bool:
        """Return whether the `miss` fault that was last armed for `node` has made a contact fail yet."""
        return self._flags[self._slot(node, _MISS)] == _STRUCK

    def set_isolated(self, *groups: Collection[str]) -> None:
        """Cut each group of stations off from all the others, and heal every other cut."""
        sides = {name: 1 + self._number(min(group)) for group in groups for name in group}
        for name in (station.name for station in self._fleet.stations):
            self._flags[self._slot(name, _SIDE)] = sides.get(name, 0)

    def cut(self, a: str, b: str) -> bool:
        """Return whether the terrestrial network is cut between two stations."""
        if a not in self._numbers or b not in self._numbers:  # It has joined since.
            self._map()
        numbers, flags = self._numbers, self._flags
        return flags[numbers[a] * _FLAGS + _SIDE] != flags[numbers[b] * _FLAGS + _SIDE]

    def _number(self, node: str) -> int:
        if node not in self._numbers:  # It has joined since.
            self._map()
        return self._numbers[node]

    def _slot(self, node: str, flag: int) -> int:
        return self._number(node) * _FLAGS + flag

    def _spend(self, slot: int) -> bool:
        if self._flags[slot] != _ARMED:
            return False
        # A node's two neighbours may offer it data at once, and one miss must spoil only one contact.
        with self._path.open("r+b") as file:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, slot)
            except OSError:
                return False
            armed = self._flags[slot] == _ARMED
            self._flags[slot] = _STRUCK
            return armed


def _bell_socket() -> socket.socket:
    return socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
