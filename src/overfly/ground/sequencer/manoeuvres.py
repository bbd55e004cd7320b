"""Sees to it that a satellite hears of a manoeuvre before it flies it.

A satellite without crosslinks can be reached only on the passes that it knows of. If it moves far before it has heard,
none of those is left. So such a move waits for the satellite's next pass, unless the operator has fixed its time.

The later segments of ephemerides wait in the records until they are nearly due.
No version can begin before an earlier one. If next week's manoeuvre became a version today, it would hold back every
refresh until then.
"""

import math
from collections.abc import Sequence

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import VERSION
from overfly.model import codec
from overfly.model.almanac import FleetVersion, Manoeuvre, basis_of
from overfly.model.fleet import Fleet
from overfly.model.new_orbits import MOST_AHEAD_S
from overfly.model.ports import Records
from overfly.model.timeouts import LEADER_WALL_S
from overfly.orbits.ephemeris import Orbit

MOST_PLANNED = 2000
_FAR_KM = 200
"""A satellite that moves less keeps most of each pass."""


def has_loners(fleet: Fleet) -> bool:
    """Return whether any satellite has no crosslinks."""
    return not all(fleet.capabilities[one.name].terminals for one in fleet.satellites)


def notice_s(fleet: Fleet) -> float:
    """Return how long before it is flown a manoeuvre becomes a version, so that its satellite is told in time."""
    return 3600 * (12 if has_loners(fleet) else 3)


def told_s(state: FleetState, draft: FleetVersion) -> float:
    """Return by when each satellite without crosslinks that `draft` moves far will have had a whole pass."""
    latest, told = state.contacts.almanac.fleet_at(state.fleet, math.inf), [0.0]
    for old in latest.satellites:
        if not latest.capabilities[old.name].terminals and (new := draft.elements_of(old.name)):
            places_km = (Orbit(latest, one).position_km(draft.from_s) for one in (old, new))
            if math.dist(*places_km) > _FAR_KM:
                from_s = state.now_s + state.wall(LEADER_WALL_S)
                passes = state.contacts.of(old.name, from_s, state.now_s + MOST_AHEAD_S)
                told += [
                    one.end_s for one in passes if one.start_s > from_s and one.peer not in state.to_avoid()
                ][:1]
    return max(told)


def key_of_planned(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}.planned"


async def read_planned(records: Records, fleet: Fleet) -> list[FleetVersion]:
    """Return a draft for each planned manoeuvre, in order of time."""
    entry = await records.get(key_of_planned(fleet))
    return codec.decode(entry.value, list[FleetVersion]) if entry else []


def listed(drafts: Sequence[FleetVersion]) -> tuple[Manoeuvre, ...]:
    return tuple(Manoeuvre(draft.from_s, name) for draft in drafts for name in draft.satellites)
