"""Finds the satellites that a fleet file names but whose orbits cannot be relied on. None of that stops a fleet."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from overfly.model.fleets.fleet import Fleet
from overfly.orbits.earth import ground_point
from overfly.orbits.ephemeris import KNOT_S, Propagator

_OLD_DAYS = 14
"""SGP4 drifts by kilometres a day, and ever faster. After so long a low satellite's passes may be minutes off."""
_DAY_S = 86_400
_ORBIT_S = 6000
_NAMED = 8


def out_of_orbit(fleet: Fleet, time_s: float) -> list[str]:
    """Return the satellites that by their elements have come down, or do so within one orbit. They get no contact."""
    km = Propagator(fleet, fleet.satellites).ephemeris(time_s, time_s + _ORBIT_S).km
    is_down = np.asarray(np.isnan(km).any(axis=(0, 2)))
    return [satellite.name for satellite, down in zip(fleet.satellites, is_down, strict=True) if down]


def out_of_reach(fleet: Fleet, time_s: float) -> list[str]:
    """Return the satellites in orbit that have no crosslinks, and come in sight of no station within a day."""
    alone = [one for one in fleet.satellites if not fleet.capabilities[one.name].terminals]
    if not alone:
        return []
    km = Propagator(fleet, alone).positions_km(time_s + np.arange(0.0, _DAY_S, KNOT_S))
    is_unseen = np.asarray(~np.isnan(km).any(axis=(0, 2)))
    for station in fleet.stations:
        place = ground_point(station.lat, station.lon)
        sight = km[:, is_unseen] - place.km
        least = math.sin(math.radians(fleet.ground_link.min_elevation_deg)) * np.linalg.norm(sight, axis=-1)
        is_unseen[is_unseen] = (sight @ place.up < least).all(axis=0)
    return [one.name for one, unseen in zip(alone, is_unseen, strict=True) if unseen]


def ages_days(fleet: Fleet, time_s: float) -> dict[str, float]:
    """Return how far each satellite's elements are from a time."""
    # A shell's satellites have no catalogue numbers, and their orbits are as good at one time as at another.
    return {
        one.name: abs((fleet.epoch - one.epoch).total_seconds() + time_s) / _DAY_S
        for one in fleet.satellites
        if one.name.isdigit()
    }


def doubts(fleet: Fleet, time_s: float = 0) -> Iterator[str]:
    """Yield a sentence for each kind of doubt about the fleet's orbits at that time."""
    ages = ages_days(fleet, time_s)
    if old := [name for name, days in ages.items() if days > _OLD_DAYS]:
        yield (
            f"the elements of {_some(old, fleet)} are up to {max(ages.values()):,.0f} days from the fleet's time, so "
            "their passes are not the real ones. Get newer elements, or set `epoch` near their date"
        )
    if down := out_of_orbit(fleet, time_s):
        yield f"{_some(down, fleet)} have decayed by their elements, and will have no contact. Update or remove those"
    if unseen := out_of_reach(fleet, time_s):
        yield f"{_some(unseen, fleet)} have no crosslinks and pass over no station in a day, so they can do no work"


def _some(names: Sequence[str], fleet: Fleet) -> str:
    listed = ", ".join(names[:_NAMED]) + (", ..." if len(names) > _NAMED else "")
    return f"{len(names)} of {len(fleet.satellites)} satellites ({listed})"
