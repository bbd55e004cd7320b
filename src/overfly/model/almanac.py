"""The versions of a fleet, and what one node knows of them.

Version 1 is the fleet file that the fleet was started with. Each later version names the satellites that have new
orbits, and the time from which they do. A version names nodes and never numbers them, and it leaves every node its
place in `Fleet.names`. So the numbers in contact tables and in reservations stay valid from one version to the next.
"""

import hashlib
import math
import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from functools import cache, cached_property
from itertools import accumulate, pairwise
from typing import Any

from msgspec.structs import replace

from overfly.model.codec import Extensible, encode_sorted
from overfly.model.fleet import Elements, Fleet

FIRST_VERSION = 1
FIRST_DIGEST = 0
"""The digest of an almanac that has only the first version."""

_NUMBERS = (
    "inclination_deg",
    "raan_deg",
    "mean_anomaly_deg",
    "mean_motion_rev_per_day",
    "eccentricity",
    "arg_perigee_deg",
    "bstar",
)
_PACKED = struct.Struct(f"<{1 + len(_NUMBERS)}d")
"""One satellite's epoch as a Unix time, and then its `_NUMBERS`."""


class FleetVersion(Extensible, frozen=True, dict=True):
    number: int
    at_s: float
    """When it was handed in."""
    from_s: float
    """When it begins to hold. That is never before the version before it does."""
    satellites: tuple[str, ...]
    """Those whose orbits differ from the version before, in order of name."""
    orbits: bytes
    """Their elements, packed, since every node keeps every version."""
    by: str = ""
    """Who handed it in."""

    @classmethod
    def of(
        cls, number: int, at_s: float, from_s: float, orbits: Iterable[Elements], by: str = ""
    ) -> "FleetVersion":
        packed = dict(sorted((elements.name, _pack(elements)) for elements in orbits))
        return cls(number, float(at_s), float(from_s), tuple(packed), b"".join(packed.values()), by)

    def elements_of(self, satellite: str) -> Elements | None:
        """Return a satellite's new elements, or None if this version leaves its orbit as it was."""
        place = bisect_left(self.satellites, satellite)
        if self.satellites[place : place + 1] != (satellite,):
            return None
        epoch_s, *numbers = _PACKED.unpack_from(self.orbits, place * _PACKED.size)
        return Elements(
            satellite, datetime.fromtimestamp(epoch_s, UTC), **dict(zip(_NUMBERS, numbers, strict=True))
        )

    def elements(self) -> Iterator[Elements]:
        return filter(None, map(self.elements_of, self.satellites))

    def for_log(self) -> dict[str, object]:
        """Return what a `fleet_changed` event has besides the version's number and start."""
        return {"at_s": self.at_s, "by": self.by, "satellites": self.satellites, "orbits": self.orbits.hex()}

    @classmethod
    def from_log(cls, event: Mapping[str, Any]) -> "FleetVersion":
        orbits = tuple(event["satellites"]), bytes.fromhex(event["orbits"])
        return cls(event["version"], event["at_s"], event["from_s"], *orbits, event["by"])

    @cached_property
    def digest(self) -> int:
        """A hash of all that the contact plan depends on."""
        return _hash(self.number, float(self.from_s), self.satellites, self.orbits)


class Manoeuvre(Extensible, frozen=True):
    """A later segment of an ephemeris, which ground control keeps until it is time to make a version of it."""

    from_s: float
    satellite: str


class OrbitsChanged(Extensible, frozen=True):
    """What an operator is told of new orbits. If they change nothing, it has the latest version and no satellites."""

    version: int
    from_s: float
    satellites: tuple[str, ...]
    jobs: tuple[str, ...]
    """The jobs under way that lose something which they have booked."""
    manoeuvres: tuple[Manoeuvre, ...] = ()
    """The file's later segments."""


class Almanac:
    """The versions that one node has heard of. All of that node's parts share it, and see each new version at once."""

    def __init__(self, versions: Sequence[FleetVersion] = ()) -> None:
        self.set(versions)

    def set(self, versions: Sequence[FleetVersion]) -> None:
        self.versions = tuple(versions)
        """Every version but the first, in order."""
        self.digests = tuple(accumulate((v.digest for v in versions), _chained, initial=FIRST_DIGEST))
        """For each version from the first on, a hash of that one and all before it."""
        self.digest, self.latest = self.digests[-1], len(self.digests)

    def hear(self, versions: Sequence[FleetVersion]) -> None:
        """Take in some versions that follow each other. Word may be repeated, overtaken or come with a gap.

        A fleet that is restored from a backup may give a number out twice. The version that is heard then replaces the
        other, and all that came after that.
        """
        known = self.versions
        for version in versions:
            place = version.number - FIRST_VERSION - 1
            if place == len(known) or (0 <= place < len(known) and version.digest != known[place].digest):
                known = (*known[:place], version)
        if known is not self.versions:
            self.set(known)

    def after(self, number: int) -> tuple[FleetVersion, ...]:
        return self.versions[number - FIRST_VERSION :]

    def up_to(self, number: int) -> "Almanac":
        return Almanac(self.versions[: number - FIRST_VERSION])

    def number_of(self, digest: int) -> int:
        """Return up to which version an almanac with this digest is known to agree with this one."""
        return FIRST_VERSION + (self.digests.index(digest) if digest in self.digests else 0)

    def number_at(self, time_s: float) -> int:
        """Return the number of the version that holds at a time."""
        return next((v.number for v in reversed(self.versions) if v.from_s <= time_s), FIRST_VERSION)

    def digest_at(self, time_s: float) -> int:
        """Return the digest of the versions that have begun by a time."""
        return self.digests[self.number_at(time_s) - FIRST_VERSION] if self.versions else FIRST_DIGEST

    def spans(self, start_s: float, end_s: float) -> Iterator[tuple[float, float]]:
        """Cut a span of time into parts, in each of which one version holds."""
        cuts_s = dict.fromkeys(v.from_s for v in self.versions if start_s < v.from_s < end_s)
        return pairwise((start_s, *cuts_s, end_s))

    def elements_at(self, first: Elements, time_s: float) -> Elements:
        """Return the elements that hold at a time, for the satellite that has `first` in the first version."""
        found = (v.elements_of(first.name) for v in reversed(self.versions) if v.from_s <= time_s)
        return next((replace(elements, title=first.title) for elements in found if elements), first)

    def fleet_at(self, first: Fleet, time_s: float) -> Fleet:
        """Return the fleet as it is at a time."""
        if self.number_at(time_s) == FIRST_VERSION:
            return first
        return replace(first, satellites=tuple(self.elements_at(one, time_s) for one in first.satellites))

    def has_moved(self, node: str, since: int) -> bool:
        """Return whether a node has a new orbit in any version after `since`."""
        return any(version.elements_of(node) for version in self.after(since))

    @property
    def last_from_s(self) -> float:
        return self.versions[-1].from_s if self.versions else 0.0

    def next_version(
        self, first: Fleet, orbits: Iterable[Elements], at_s: float, from_s: float, by: str = ""
    ) -> FleetVersion:
        """Return the version that would follow the latest, with those of `orbits` that are new."""
        old = {elements.name: _pack(elements) for elements in self.fleet_at(first, math.inf).satellites}
        new = (elements for elements in orbits if _pack(elements) != old[elements.name])
        return FleetVersion.of(self.latest + 1, at_s, max(from_s, self.last_from_s), new, by)


def basis_of(first: Fleet) -> str:
    """Return a hash of the first version's nodes and orbits. Versions that were made on another basis do not count."""
    # The last digits of a computed number, such as a mean motion, may differ between machines.
    numbers = [f"{number:.12g}" for one in first.satellites for number in _PACKED.unpack(_pack(one))]
    return f"{_hash(first.names, numbers):x}"


def _pack(elements: Elements) -> bytes:
    return _PACKED.pack(elements.epoch.timestamp(), *(getattr(elements, name) for name in _NUMBERS))


@cache
def _chained(before: int, digest: int) -> int:
    return _hash(before, digest)


def _hash(*values: object) -> int:
    return int.from_bytes(hashlib.blake2b(encode_sorted(values), digest_size=6).digest())
