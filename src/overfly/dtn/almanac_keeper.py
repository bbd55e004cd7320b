"""Keeps a node's almanac on its disk, and knows since when the node has had each version of the fleet.

Whatever cannot be read back is left out. Ground control sees the almanac's digest, and sends what is missing.
The versions for an earlier fleet file end, but a satellite carries their orbits over, as ground control does.
It also sets them aside until it finds ground control on the new file, since the sites may refuse that file.
"""

import math
import zlib
from contextlib import suppress
from functools import cached_property

from overfly.model import codec
from overfly.model.almanac import FIRST_VERSION, Almanac, FleetVersion, basis_of
from overfly.model.carry_over import carried_over, orbit_digests
from overfly.model.decoding import UNDECODABLE
from overfly.model.errors import Unreadable
from overfly.model.fleet import Fleet
from overfly.model.messages import NewVersions
from overfly.model.ports import Host

_VERSIONS = "versions"
_SET_ASIDE = "versions-set-aside"
_FIRST = "first-version"
"""Has the basis and the orbits' digests of the fleet file for which the versions were kept."""
_SHARED_START_S = 600
"""Satellites that start about together carry over the very same version, and so share its contact tables."""


class AlmanacKeeper:
    def __init__(self, host: Host, fleet: Fleet, almanac: Almanac) -> None:
        self._host, self._fleet, self._almanac = host, fleet, almanac
        self._kept, self._is_first_kept = Almanac(), False
        self._heard_s: dict[int, float] = {}
        self._set_aside: list[str] = []
        self.restored: tuple[FleetVersion, ...] = ()
        """What a restore puts on this node's first disk. Only the driver can know that."""

    def heard_s(self, number: int) -> float:
        """Return since when this node has had a version or a later one, or infinity if it has not."""
        return min((heard_s for kept, heard_s in self._heard_s.items() if kept >= number), default=math.inf)

    def load(self) -> None:
        self._take_back()
        disk, carried = self._host.disk, self._carried_over()
        sets_aside = not (self._set_aside or self._fleet.is_station(self._host.name))
        for key, label in list(disk.labels(_VERSIONS)):
            heard_s, checksum = codec.decode(label, tuple[float, int])
            with suppress(Unreadable):
                data = disk.get(_VERSIONS, key) or b""
                if self._checksum(data) == checksum:
                    self._kept.hear([codec.decode(data, FleetVersion)])
                elif sets_aside:
                    disk.put(_SET_ASIDE, key, label, data)
                    self._set_aside.append(key)
                if self._kept.latest == int(key):
                    self._note(int(key), heard_s)
                    continue
            disk.delete(_VERSIONS, key)
        found = Almanac([carried] if carried else self._kept.versions or self.restored)
        if self._almanac.digest in found.digests:  # Otherwise it has joined anew, after an accepted loss.
            self._take(found)
        self.keep()
        self._keep_first()

    def _take_back(self) -> None:
        """Put the versions that were set aside in place again, if they are for this fleet file."""
        disk, own = self._host.disk, []
        for key, label in list(disk.labels(_SET_ASIDE)):
            self._set_aside.append(key)
            with suppress(Unreadable):
                data = disk.get(_SET_ASIDE, key) or b""
                if self._checksum(data) == codec.decode(label, tuple[float, int])[1]:
                    own.append((key, label, data))
        if own:
            for key, _ in list(disk.labels(_VERSIONS)):
                disk.delete(_VERSIONS, key)
            for row in own:
                disk.put(_VERSIONS, *row)
            self.forget_earlier_file()

    def forget_earlier_file(self) -> None:
        """Once ground control runs on this file, a return to the earlier one is a stop like any other."""
        if self._set_aside:
            for key in self._set_aside:
                self._host.disk.delete(_SET_ASIDE, key)
            self._set_aside = []
            self._host.disk.sync()

    def _carried_over(self) -> FleetVersion | None:
        """Return what is left of the versions on the disk, if they are for another fleet file."""
        disk, name, former = self._host.disk, self._host.name, Almanac()
        if self._fleet.is_station(name) or name in self._fleet.joined:
            return None
        label = disk.label(_FIRST, _FIRST)  # Earlier releases did not keep this.
        basis, first = codec.decode(label, tuple[bytes, dict[str, int]]) if label else (None, {})
        with suppress(Unreadable, *UNDECODABLE):
            for key, label in list(disk.labels(_VERSIONS)):
                data, (_, checksum) = disk.get(_VERSIONS, key) or b"", codec.decode(label, tuple[float, int])
                if self._checksum(data) == checksum:
                    return None
                if basis is None or zlib.crc32(basis + data) == checksum:
                    former.hear([codec.decode(data, FleetVersion)])
        if not former.versions:
            return None
        # In doubt it keeps all. If the file's orbits hold after all, so do the contacts on which it is told that.
        first = first or orbit_digests(self._fleet.first)
        from_s = math.ceil(self._host.now() / _SHARED_START_S) * _SHARED_START_S
        return carried_over(self._fleet, list(former.versions), first, {}, from_s)

    def _keep_first(self) -> None:
        if self._almanac.versions and not self._is_first_kept:
            self._is_first_kept = True
            self._host.disk.put(
                _FIRST, _FIRST, codec.encode((self._basis, orbit_digests(self._fleet.first))), b""
            )

    def _take(self, almanac: Almanac) -> None:
        """A node that has joined is launched with the version that has it, and never goes back before that."""
        if self._host.name not in self._fleet.joined or self._host.name in almanac.roster(self._fleet).index:
            self._almanac.set(almanac.versions)

    def hear(self, word: NewVersions) -> None:
        self.forget_earlier_file()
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
        self._keep_first()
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
        self._host.log("fleet_heard", version=number, heard_s=heard_s)


def _key(number: int) -> str:
    return f"{number:08}"
