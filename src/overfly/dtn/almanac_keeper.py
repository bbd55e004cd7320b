"""Keeps a node's almanac on its disk, and knows since when the node has had each version of the fleet.

Whatever cannot be read back is left out. Ground control sees the almanac's digest, and sends what is missing.
Versions that were kept for another fleet file give way to those that the host has installed with the new one.
"""

import math
import zlib
from contextlib import suppress
from functools import cached_property

from overfly.model import codec
from overfly.model.errors import Unreadable
from overfly.model.events.fleet import FleetHeard
from overfly.model.fleets.almanac import FIRST_VERSION, Almanac, FleetVersion, basis_of
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.messages import NewVersions
from overfly.model.ports import Host

_VERSIONS = "versions"
_FILE = "fleet-file"
"""Has the basis of the fleet file for which this node last gave up versions, if it ever did."""


class AlmanacKeeper:
    def __init__(self, host: Host, fleet: Fleet, almanac: Almanac) -> None:
        self._host, self._fleet, self._almanac = host, fleet, almanac
        self._kept = Almanac()
        self._heard_s: dict[int, float] = {}
        self.installed: tuple[FleetVersion, ...] = ()
        """The versions that came with the fleet file, in a restore or an operator's change. The driver sets them."""

    def heard_s(self, number: int) -> float:
        """Return since when this node has had a version or a later one, or infinity if it has not."""
        return min((heard_s for kept, heard_s in self._heard_s.items() if kept >= number), default=math.inf)

    @property
    def last_heard_s(self) -> float:
        """When this node last heard of a version."""
        return max(self._heard_s.values(), default=-math.inf)

    def load(self, *, is_first_start: bool = False) -> None:
        disk = self._host.disk
        is_of_other_file = (last := disk.label(_FILE, _FILE)) is not None and last != codec.encode(
            self._basis
        )
        for key, label in list(disk.labels(_VERSIONS)):
            heard_s, checksum = codec.decode(label, tuple[float, int])
            with suppress(Unreadable):
                data = disk.get(_VERSIONS, key) or b""
                if self._checksum(data) == checksum:
                    self._kept.hear([codec.decode(data, FleetVersion)])
                else:
                    is_of_other_file = True
                if self._kept.latest == int(key):
                    self._note(int(key), heard_s)
                    continue
            disk.delete(_VERSIONS, key)
        found = Almanac(self._kept.versions or (self.installed if is_first_start or is_of_other_file else ()))
        if self._almanac.digest in found.digests:  # Otherwise it has joined anew, after an accepted loss.
            self._take(found)
        self.keep()
        if is_of_other_file:
            disk.put(_FILE, _FILE, codec.encode(self._basis), b"")
            disk.sync()

    def _take(self, almanac: Almanac) -> None:
        """A node that has joined is launched with the version that has it, and never goes back before that."""
        if self._host.name not in self._fleet.joined or self._host.name in almanac.roster(self._fleet).index:
            self._almanac.set(almanac.versions)

    def hear(self, word: NewVersions) -> None:
        heard = Almanac(self._almanac.versions)
        heard.hear(word.versions)
        if self.heard_s(word.latest + 1) < word.since_s:
            heard = heard.up_to(word.latest)  # The records have been restored from before that version.
        elif word.latest == FIRST_VERSION and heard.versions == heard.carried_over:
            heard = Almanac()  # Ground control has carried nothing over, so the file's orbits hold.
        heard.settle(word.settled_s)
        self._take(heard.pruned())
        self.keep()

    def serve_again(self) -> None:
        """Forget this node's retirement, which the records have lost. It would otherwise point for no contact."""
        for version in self._almanac.with_nodes:
            if version.nodes and self._host.name in version.nodes.leaving:
                self._take(self._almanac.up_to(version.follows))
        self.keep()

    def keep(self) -> None:
        """Write down whatever has changed in the almanac."""
        almanac, disk, now_s = self._almanac, self._host.disk, self._host.now()
        if almanac.stamp == self._kept.stamp:
            return
        written = {version.number: version for version in self._kept.versions}
        for number in sorted(self._heard_s.keys() - almanac.numbers):
            disk.delete(_VERSIONS, _key(number))
            del self._heard_s[number]
        known = set(self._kept.digests)
        for version, digest in zip(almanac.versions, almanac.digests[1:], strict=True):
            if digest not in known:
                self._note(version.number, now_s)
            if version != written.get(version.number):
                data = codec.encode(version)
                label = codec.encode((self._heard_s[version.number], self._checksum(data)))
                disk.put(_VERSIONS, _key(version.number), label, data)
        disk.sync()
        self._kept.set(almanac.versions)

    def _checksum(self, data: bytes) -> int:
        """It covers the first version too, so what a node has kept from another fleet file does not pass."""
        return zlib.crc32(self._basis + data)

    @cached_property
    def _basis(self) -> bytes:
        return basis_of(self._fleet).encode()

    def _note(self, number: int, heard_s: float) -> None:
        self._heard_s[number] = heard_s
        self._host.log(FleetHeard(version=number, heard_s=heard_s))


def _key(number: int) -> str:
    return f"{number:08}"
