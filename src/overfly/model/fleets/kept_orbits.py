"""Which orbits a fleet keeps when an operator gives it a fleet file with other nodes or elements.

Ground control makes a version of them. Each host also gives that version to its satellites with the new file, since
the orbits in the file may be so old that none of their contacts is left.
"""

from collections.abc import Collection, Sequence
from itertools import dropwhile

from msgspec.structs import replace

from overfly.model.fleets.almanac import Almanac, FleetVersion, digest_of_orbit
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.timeline import Segment, pack


def orbit_digests(fleet: Fleet) -> dict[str, int]:
    return {one.name: digest_of_orbit(pack(one)) for one in fleet.satellites}


def kept_orbits(
    fleet: Fleet, versions: Sequence[FleetVersion], in_files: Collection[tuple[str, int]], now_s: float
) -> FleetVersion | None:
    """Return the timelines of those satellites to which the file of `fleet` gives an orbit that they have had before.

    `in_files` has the `orbit_digests` of earlier files. New elements hold until the next planned manoeuvre, as they do
    in an update.
    """
    almanac, timelines = Almanac(versions), {}
    had = {
        (name, one.orbit) for version in versions for name, own in version.timelines().items() for one in own
    }
    for one in fleet.first.satellites:
        own = almanac.timeline(one, now_s)
        if (one.name, pack(one)) in had or (one.name, digest_of_orbit(pack(one))) in in_files:
            timelines[one.name] = own
        elif planned := tuple(dropwhile(lambda segment: not segment.is_manoeuvre, own[1:])):
            timelines[one.name] = Segment(now_s, pack(one)), *planned
    draft = FleetVersion.of(0, 0, now_s, (), versions[-1].by if versions else "").with_timelines(timelines)
    kept = Almanac().next_version(fleet, draft, now_s)
    return replace(kept, is_carried_over=True) if kept.satellites else None
