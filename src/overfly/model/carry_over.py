"""Which orbits outlast a stop whose fleet file has other nodes or elements.

Ground control makes a version of them. Each satellite works out the same from what it had heard before the stop, since
the orbits in the file may be so old that no contact is left on which it could be told.
"""

from itertools import dropwhile

from msgspec.structs import replace

from overfly.model.almanac import Almanac, FleetVersion, digest_of_orbit
from overfly.model.fleet import Fleet
from overfly.model.timeline import Segment, pack


def orbit_digests(fleet: Fleet) -> dict[str, int]:
    return {one.name: digest_of_orbit(pack(one)) for one in fleet.satellites}


def carried_over(
    fleet: Fleet, versions: list[FleetVersion], first: dict[str, int], filed: dict[str, int], now_s: float
) -> FleetVersion | None:
    """Return the timelines of those satellites to which the new file gives an orbit that they have had before.

    If the `first` orbits are not known, the file's elements are new only if their epoch is later than the update's.
    New elements hold until the next planned manoeuvre, as they do in an update.
    """
    almanac, in_files, timelines = Almanac(versions), {*first.items(), *filed.items()}, {}
    had = {
        (name, one.orbit) for version in versions for name, own in version.timelines().items() for one in own
    }
    for one in fleet.first.satellites:
        own = almanac.timeline(one, now_s)
        is_old = not first and one.epoch <= almanac.elements_at(one, now_s).epoch
        if is_old or (one.name, pack(one)) in had or (one.name, digest_of_orbit(pack(one))) in in_files:
            timelines[one.name] = own
        elif planned := tuple(dropwhile(lambda segment: not segment.is_manoeuvre, own[1:])):
            timelines[one.name] = Segment(now_s, pack(one)), *planned
    draft = FleetVersion.of(0, 0, now_s, (), versions[-1].by if versions else "").with_timelines(timelines)
    carried = Almanac().next_version(fleet, draft, now_s)
    return replace(carried, is_carried_over=True) if carried.satellites else None
