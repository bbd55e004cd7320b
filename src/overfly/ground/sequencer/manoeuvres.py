"""Sees to it that a satellite hears of a manoeuvre before it flies it.

A satellite without crosslinks can be reached only on the passes that it knows of. If it moves far before it has heard,
none of those is left. So such a move waits for the satellite's next pass, unless the operator has fixed its time.
"""

import math

from overfly.ground.estimation.fleet_state import FleetState
from overfly.model.almanac import FleetVersion
from overfly.model.new_orbits import MOST_AHEAD_S
from overfly.model.timeouts import LEADER_WALL_S
from overfly.orbits.ephemeris import Orbit

_FAR_KM = 200
"""A satellite that moves less keeps most of each pass."""


def told_s(state: FleetState, draft: FleetVersion) -> float:
    """Return by when each satellite without crosslinks that `draft` moves far will have had a whole pass."""
    latest, told = state.contacts.almanac.fleet_at(state.fleet, draft.from_s), [0.0]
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
