"""The versions of a fleet, and what one node knows of them.

Version 1 is the fleet file that the fleet was started with. Each later version names the satellites that have new
orbits, the nodes that join, leave or have other hardware, and the time from which they do. `roster.py` has the rules
for nodes.

Versions are ordered by their commits alone. Each gives its satellites their whole timelines from its own start on, and
leaves all others alone. So a version may begin before an earlier one does.

A version's contact plan is *published* for `PUBLISHED_S`. Once that is over, a version that only gave new orbits no
longer matters by itself, and is *squashed* into a later one. So the numbers of an almanac's versions may have gaps.
"""

import hashlib
import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import accumulate
from typing import Any

from msgspec import convert, to_builtins
from msgspec.structs import replace

from overfly.model.codec import Extensible, encode_sorted
from overfly.model.errors import InputError
from overfly.model.events.fleet import FleetChanged
from overfly.model.fleets.fleet import Elements, Fleet
from overfly.model.fleets.roster import RosterChange, RosterStep, change_to, grown
from overfly.model.fleets.timeline import (
    PACKED,
    Segment,
    Timeline,
    first_difference_s,
    pack,
    since,
    spliced,
    tidied,
    unpack,
)

FIRST_VERSION = 1
FIRST_DIGEST = 0
"""The digest of an almanac that has only the first version."""

PUBLISHED_S = 10 * 86_400
_KEPT_S = PUBLISHED_S + 86_400
_FURTHEST_S = 7 * 86_400
"""A version with only a later manoeuvre begins at most this far ahead, so that it has begun before it is squashed."""
_ROSTERS_KEPT = 32


class FleetVersion(Extensible, frozen=True, dict=True):
    number: int
    at_s: float
    """When it was handed in."""
    from_s: float
    """When it begins to hold."""
    satellites: tuple[str, ...]
    """Those whose orbits differ from the version before, in order of name."""
    orbits: bytes
    """Their packed elements at `from_s`."""
    by: str = ""
    """Who handed it in."""
    nodes: RosterChange | None = None
    settled_s: float | None = None
    """When the nodes that it takes away really retire. This is filled in later, and is no part of the digest."""
    squashed: tuple[int, int] | None = None
    """If it stands for earlier versions too: the number of the one that it now follows, and the almanac's digest."""
    later: dict[str, Timeline] = {}
    """The rest of those satellites' timelines, for each that has more."""
    adds_until_s: float | None = None
    """If given, the blocks of the contact plan from this time on are only trimmed, until a later version fills them."""
    given_up: tuple[str, ...] = ()
    """The leaving nodes whose data an operator has given up. This too is filled in later, for ground control alone."""
    is_carried_over: bool = False
    """Whether it has orbits from under an earlier fleet file, which satellites know untold: see `kept_orbits.py`."""

    @classmethod
    def of(
        cls,
        number: int,
        at_s: float,
        from_s: float,
        orbits: Iterable[Elements],
        by: str = "",
        nodes: RosterChange | None = None,
    ) -> "FleetVersion":
        packed = dict(sorted((elements.name, pack(elements)) for elements in orbits))
        return cls(number, float(at_s), float(from_s), tuple(packed), b"".join(packed.values()), by, nodes)

    def with_timelines(self, timelines: Mapping[str, Timeline]) -> "FleetVersion":
        """Return this version with these satellites, as far as their timelines lie after its start."""
        cut = {name: since(timelines[name], self.from_s) for name in sorted(timelines)}
        later = {name: rest for name, own in cut.items() if (rest := own[not own[0].is_manoeuvre :])}
        return replace(
            self, satellites=tuple(cut), orbits=b"".join(own[0].orbit for own in cut.values()), later=later
        )

    def timeline_of(self, satellite: str) -> Timeline:
        """Return a satellite's new timeline. It is empty if this version leaves that as it was."""
        place = bisect_left(self.satellites, satellite)
        if self.satellites[place : place + 1] != (satellite,):
            return ()
        first = Segment(self.from_s, self.orbits[place * PACKED.size : (place + 1) * PACKED.size])
        return tidied((first, *self.later[satellite])) if satellite in self.later else (first,)

    def timelines(self) -> dict[str, Timeline]:
        return {name: self.timeline_of(name) for name in self.satellites}

    def elements_of(self, satellite: str) -> Elements | None:
        """Return a satellite's elements at `from_s`, or None if this version leaves its orbit as it was."""
        return next((unpack(satellite, segment.orbit) for segment in self.timeline_of(satellite)), None)

    def elements(self) -> Iterator[Elements]:
        return filter(None, map(self.elements_of, self.satellites))

    def for_log(self) -> FleetChanged:
        """Return the event that logs this version. Its `from_s` is that of a removal which has been put off."""
        said = FleetChanged(self.number, self.from_s, self.at_s, self.by, self.satellites, self.orbits.hex())
        if self.later or self.adds_until_s is not None:
            said.later, said.adds_until_s = to_builtins(self.later), self.adds_until_s
        if self.nodes:
            said.nodes, said.asked_from_s = to_builtins(self.nodes), self.from_s
            said.settled_s, said.given_up = self.settled_s, self.given_up
            said.from_s = (self.nodes.leaving and self.settled_s) or self.from_s
        return said

    @classmethod
    def from_log(cls, event: Mapping[str, Any]) -> "FleetVersion":
        orbits = tuple(event["satellites"]), bytes.fromhex(event["orbits"])
        nodes = convert(event.get("nodes"), RosterChange | None)
        from_s = event["asked_from_s" if nodes else "from_s"]
        return cls(
            event["version"],
            event["at_s"],
            from_s,
            *orbits,
            event["by"],
            nodes,
            event.get("settled_s"),
            later=convert(event.get("later") or {}, dict[str, Timeline]),
            adds_until_s=event.get("adds_until_s"),
        )

    @property
    def follows(self) -> int:
        return self.squashed[0] if self.squashed else self.number - 1

    @cached_property
    def touched(self) -> frozenset[str]:
        """The nodes that join or have other hardware."""
        return frozenset(self.nodes.hardware if self.nodes else ())

    @property
    def is_unsettled(self) -> bool:
        return self.settled_s is None and bool(self.nodes and (self.nodes.leaving or self.nodes.refitted))

    @cached_property
    def digest(self) -> int:
        """A hash of all that the contact plan depends on."""
        nodes = [(self.nodes.joining, self.nodes.leaving, self.nodes.hardware)] if self.nodes else []
        later = [
            (name, float(one.from_s), one.orbit) for name, own in sorted(self.later.items()) for one in own
        ]
        more = [(later, self.adds_until_s)] if later or self.adds_until_s is not None else []
        return _hash(self.number, float(self.from_s), self.satellites, self.orbits, *nodes, *more)


class Manoeuvre(Extensible, frozen=True):
    """A later segment of an ephemeris, as an operator is told of it."""

    from_s: float
    satellite: str


class OrbitsChanged(Extensible, frozen=True):
    """What an operator is told of a change. If it changes nothing, this has the latest version and no nodes."""

    version: int
    from_s: float
    satellites: tuple[str, ...]
    jobs: tuple[str, ...]
    """The jobs under way that lose something which they have booked."""
    manoeuvres: tuple[Manoeuvre, ...] = ()
    """The file's later segments."""
    joining: tuple[str, ...] = ()
    leaving: tuple[str, ...] = ()
    refitted: tuple[str, ...] = ()
    """The nodes that have other hardware."""
    foreign: int = 0
    """How many satellites of the file are not in the fleet, and were passed over."""
    are_jobs_unknown: bool = False
    """Whether `jobs` is empty only because an earlier try has made the change, and its list is gone."""


class Almanac:
    """The versions that one node has heard of. All of that node's parts share it, and see each new version at once."""

    def __init__(self, versions: Sequence[FleetVersion] = ()) -> None:
        self._living: Fleet | None = None
        self.set(versions)

    def set(self, versions: Sequence[FleetVersion]) -> None:
        self.versions = tuple(versions)
        """Every version but the first, in order."""
        self.digests = tuple(accumulate(versions, _digest_with, initial=FIRST_DIGEST))
        """For each version from the first on, a hash of that one and all before it."""
        self.numbers = (FIRST_VERSION, *(version.number for version in versions))
        self.digest, self.latest = self.digests[-1], self.numbers[-1]
        self.with_nodes = tuple(version for version in versions if version.nodes)
        self.carried_over = tuple(version for version in versions[:1] if version.is_carried_over)
        self.settled_s = {v.number: v.settled_s for v in self.with_nodes if v.settled_s is not None}
        self.stamp = self.digest + len(self.settled_s)
        """What a node tells ground control of its almanac."""
        self.roster_number = self.with_nodes[-1].number if self.with_nodes else FIRST_VERSION
        """The latest version that has changed the roster."""
        self._by_satellite: dict[str, list[FleetVersion]] | None = None
        self._roster_key = self.digest_of(self.roster_number), *self.settled_s.items()
        if self._living:
            self._living.become(self.roster(self._living))

    def living(self, fleet: Fleet) -> Fleet:
        """Return a fleet that always is this almanac's roster. All of a node's parts share that too."""
        self._living = self._living or replace(fleet)
        self._living.become(self.roster(fleet))
        return self._living

    def roster(self, fleet: Fleet, at_s: float | None = None) -> Fleet:
        """Return the fleet with the nodes of all versions: see `roster.grown`. Any version will do for `fleet`."""
        first = fleet.first
        if not self.with_nodes:
            return first
        key = self._roster_key, None if at_s is None else sum(v.from_s <= at_s for v in self.with_nodes)
        if key not in first.rosters:
            if len(first.rosters) >= _ROSTERS_KEPT:
                del first.rosters[next(iter(first.rosters))]
            first.rosters[key] = grown(first, [*map(_step_of, self.with_nodes)], at_s)
        return first.rosters[key]

    def settle(self, settled_s: Mapping[int, float]) -> None:
        """Note when some versions, which are given by number, were settled."""
        if not settled_s.items() <= self.settled_s.items():
            self.set(
                [
                    replace(v, settled_s=settled_s[v.number]) if v.number in settled_s else v
                    for v in self.versions
                ]
            )

    def joined_in(self, node: str) -> int:
        """Return the first version that has a node."""
        return next((v.number for v in self.with_nodes if v.nodes and node in v.nodes.joining), FIRST_VERSION)

    def hear(self, versions: Sequence[FleetVersion]) -> None:
        """Take in some versions that follow each other. Word may be repeated, overtaken or come with a gap.

        A fleet that is restored from a backup may give a number out twice. The version that is heard then replaces the
        other, and all that came after that.
        """
        kept, numbers, digests = list(self.versions), list(self.numbers), list(self.digests)
        for version in versions:
            count = bisect_right(numbers, version.follows)
            digest = _digest_with(digests[count - 1], version)
            if numbers[count - 1] == version.follows and digest not in digests[count:]:
                kept[count - 1 :], numbers[count:], digests[count:] = [version], [version.number], [digest]
        if digests[-1] != self.digest:
            self.set(kept)

    def pruned(self) -> "Almanac":
        """Return this almanac without the versions that had ceased to matter when the latest was handed in."""
        last_old = self.number_at(self.versions[-1].at_s - _KEPT_S) if self.versions else FIRST_VERSION
        kept, timelines = list[FleetVersion](), dict[str, Timeline]()
        for version in self.versions[: self._count_to(last_old)]:
            follows = kept[-1].number if kept else FIRST_VERSION
            is_kept = version.nodes or version.number == last_old
            if is_kept and follows == version.follows:
                kept.append(version)
                continue
            for name, new in version.timelines().items():
                timelines[name] = spliced(timelines.get(name, ()), new)
            if is_kept:
                squashed = follows, self.digest_of(version.number)
                kept.append(replace(version, squashed=squashed).with_timelines(timelines))
                timelines.clear()
        return Almanac((*kept, *self.after(last_old)))

    def after(self, number: int) -> tuple[FleetVersion, ...]:
        return self.versions[self._count_to(number) :]

    def up_to(self, number: int) -> "Almanac":
        return Almanac(self.versions[: self._count_to(number)])

    def digest_of(self, number: int) -> int:
        """Return the digest of the versions up to this one."""
        return self.digests[self._count_to(number)]

    def _count_to(self, number: int) -> int:
        return bisect_right(self.numbers, number) - 1

    def number_of(self, digest: int) -> int:
        """Return up to which version an almanac with this digest is known to agree with this one."""
        return self.numbers[self.digests.index(digest)] if digest in self.digests else FIRST_VERSION

    def number_by(self, stamp: int) -> int:
        """As `number_of`, for a `stamp`."""
        return max(self.number_of(stamp - settled) for settled in range(len(self.with_nodes) + 1))

    def number_at(self, time_s: float) -> int:
        """Return the number of the version that holds at a time."""
        return next((v.number for v in reversed(self.versions) if v.from_s <= time_s), FIRST_VERSION)

    def digest_at(self, time_s: float) -> int:
        """Return the digest of the versions that have begun by a time."""
        return self.digest_of(self.number_at(time_s)) if self.versions else FIRST_DIGEST

    def plan_digest_at(self, time_s: float) -> int:
        """As `digest_at`, with each version that has changed the roster, by which all contact tables are numbered."""
        if not self.versions:
            return FIRST_DIGEST
        return self.digest_of(max(self.number_at(time_s), self.roster_number))

    def _versions_of(self, satellite: str) -> Sequence[FleetVersion]:
        if self._by_satellite is None:
            found: dict[str, list[FleetVersion]] = {}
            for version in self.versions:
                for name in version.satellites:
                    found.setdefault(name, []).append(version)
            self._by_satellite = found
        return self._by_satellite.get(satellite, ())

    def timeline(self, first: Elements, from_s: float) -> Timeline:
        """Return the timeline from a time on, of the satellite that has `first` in the first version."""
        segments, until_s = list[Segment](), math.inf
        for version in reversed(self._versions_of(first.name)):
            segments += (one for one in version.timeline_of(first.name) if one.from_s < until_s)
            if (until_s := min(until_s, version.from_s)) <= from_s:
                break
        else:
            segments.append(Segment(-math.inf, pack(first)))
        return since(tidied(segments), from_s)

    def elements_at(self, first: Elements, time_s: float) -> Elements:
        """Return the elements that hold at a time, for the satellite that has `first` in the first version."""
        if not self._versions_of(first.name):
            return first
        return _elements(first.name, first.title, self.timeline(first, time_s)[0].orbit)

    def fleet_at(self, fleet: Fleet, time_s: float) -> Fleet:
        """Return the roster with the orbits and the hardware of a time."""
        roster = self.roster(fleet, time_s)
        if self.number_at(time_s) == FIRST_VERSION:
            return roster
        return replace(roster, satellites=tuple(self.elements_at(one, time_s) for one in roster.satellites))

    def has_moved(self, node: str, number: int) -> bool:
        """Return whether any version after `number` has changed a node's orbit or its hardware."""
        changes = (*self._versions_of(node)[-1:], *(v for v in self.with_nodes if node in v.touched))
        return any(version.number > number for version in changes)

    @property
    def last_from_s(self) -> float:
        return self.versions[-1].from_s if self.versions else 0.0

    def next_version(self, fleet: Fleet, draft: FleetVersion, at_s: float) -> FleetVersion:
        """Return the version that would follow the latest, with what is new in `draft`. This may raise `InputError`.

        One that only gives orbits begins with the first that is new. Changes of the roster begin in their order.
        """
        latest = self.roster(fleet, math.inf)
        nodes = draft.nodes and change_to(draft.nodes, latest)
        from_s = max([draft.from_s, *(version.from_s for version in self.with_nodes[-1:] if nodes)])
        new, starts_s = dict[str, Timeline](), []
        for name, timeline in draft.timelines().items():
            if nodes and name in nodes.satellites:
                new[name] = timeline
            elif name not in latest.index or latest.is_station(name):
                raise InputError(
                    f"the fleet has no satellite {name}; leave it out, or hand in a whole fleet file"
                )
            elif not latest.has_retired(name, from_s):
                old = self.timeline(latest.satellites[latest.index[name]], from_s)
                if (start_s := first_difference_s(old, since(timeline, from_s))) is not None:
                    new[name] = timeline
                    starts_s.append(start_s)
        if starts_s and not (nodes or draft.number):
            from_s = max(from_s, min(*starts_s, (at_s // 3600 * 3600) + _FURTHEST_S))
        return FleetVersion.of(self.latest + 1, at_s, from_s, (), draft.by, nodes).with_timelines(new)


def _step_of(version: FleetVersion) -> RosterStep:
    assert version.nodes is not None
    orbits = filter(None, map(version.elements_of, sorted(version.nodes.satellites)))
    return RosterStep(version.nodes, orbits, version.from_s, version.settled_s)


def basis_of(fleet: Fleet) -> str:
    """Return a hash of the first version's nodes and orbits. Versions that were made on another basis do not count."""
    first = fleet.first
    numbers = [number for one in first.satellites for number in _rounded(pack(one))]
    return f"{_hash(first.names, numbers):x}"


def digest_of_orbit(orbit: bytes) -> int:
    return _hash(_rounded(orbit))


def _rounded(orbit: bytes) -> list[str]:
    """The last digits of a computed number, such as a mean motion, may differ between machines."""
    return [f"{number:.12g}" for number in PACKED.unpack(orbit)]


@lru_cache(maxsize=4096)
def _elements(name: str, title: str, orbit: bytes) -> Elements:
    return replace(unpack(name, orbit), title=title)


def _digest_with(before: int, version: FleetVersion) -> int:
    return version.squashed[1] if version.squashed else _chained(before, version.digest)


@lru_cache(maxsize=4096)
def _chained(before: int, digest: int) -> int:
    return _hash(before, digest)


def _hash(*values: object) -> int:
    return int.from_bytes(hashlib.blake2b(encode_sorted(values), digest_size=6).digest())
