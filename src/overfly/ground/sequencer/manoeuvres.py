"""Sees to it that a satellite hears of a manoeuvre before it flies it.

A satellite without crosslinks can be reached only on the passes that it knows of. If it moves far before it has heard,
none of those is left. So such a move waits for the satellite's next pass, unless the operator has fixed its time.
"""

import math

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.model.almanac import FleetVersion
from overfly.model.new_orbits import MOST_AHEAD_S
from overfly.model.timeouts import LEADER_WALL_S
from overfly.orbits.ephemeris import Orbit

_FAR_KM = 200
"""A satellite that moves less keeps most of each pass."""


def told_s(state: FleetKeeper, draft: FleetVersion) -> float:
    """Return by when each satellite without crosslinks that `draft` moves far will have had a whole pass."""
    latest, told = state.contacts.almanac.fleet_at(state.fleet, draft.from_s), [0.0]
    for old in latest.satellites:
        if not latest.capabilities[old.name].terminals and (new := draft.elements_of(old.name)):
            places_km = (Orbit(latest, one).position_km(draft.from_s) for one in (old, new))
            if math.dist(*places_km) > _FAR_KM:
                told.append(_end_of_next_pass_s(state, old.name))
    return max(told)


def _end_of_next_pass_s(state: FleetKeeper, satellite: str) -> float:
    from_s, avoid = state.now_s + state.wall(LEADER_WALL_S), state.to_avoid()
    for one in state.contacts.of(satellite, from_s, state.now_s + MOST_AHEAD_S):
        is_denied = state.denied.cover(satellite, one.peer, one.start_s, one.end_s)
        added_in = state.contacts.added_in(satellite, one.peer, one.start_s, one.end_s)
        is_known = added_in <= state.behind.get(satellite, math.inf)
        if one.start_s > from_s and one.peer not in avoid and is_known and not is_denied:
            return one.end_s
    return 0.0
