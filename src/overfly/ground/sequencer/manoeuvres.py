"""Sees to it that a satellite hears of a manoeuvre before it flies it.

A satellite without crosslinks can be reached only on the passes that it knows of. If it moves far before it has heard,
none of those is left. So such a move waits for the satellite's next pass, unless the operator has fixed its time.

If that pass is lost later, the move is *put off*. One version takes it back, and revives the passes that it had ended.
The next gives it again, from the end of the first of those. A satellite that has heard flies the move whatever ground
control decides later. So a move stays if its satellite may have heard, though this leader has no confirmation.
"""

import math
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.ground.fleet.updates import Outlook
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.preparation import Preparation
from overfly.model.almanac import FleetVersion
from overfly.model.contact import Contact
from overfly.model.fleet import Elements, Fleet
from overfly.model.new_orbits import MOST_AHEAD_S
from overfly.model.timeline import Segment, Timeline, unpack
from overfly.model.timeouts import LEADER_WALL_S
from overfly.orbits.ephemeris import Orbit

_FAR_KM = 200
"""A satellite that moves less keeps most of each pass."""
_BY = "(put off)"


def timed(state: FleetKeeper, draft: FleetVersion, preparation: Preparation) -> FleetVersion:
    """Return a draft that begins once each satellite without crosslinks that it moves far has had a whole pass."""
    latest, from_s = state.contacts.almanac.fleet_at(state.fleet, draft.from_s), draft.from_s
    lone = {one.name: one for one in latest.satellites if not latest.capabilities[one.name].terminals}
    for new in draft.elements():
        if new.name in lone and _is_far(latest, lone[new.name], new, draft.from_s):
            from_s = max(from_s, _end_of_next_pass_s(state, state.contacts, new.name))
    draft = replace(draft, from_s=float(preparation.start_of(replace(draft, from_s=from_s))))
    timelines = draft.timelines().items()
    return draft.with_timelines({name: (replace(one, may_wait=name in lone),) for name, (one,) in timelines})


def that_may_wait(versions: Iterable[FleetVersion], after_s: float) -> Iterator[FleetVersion]:
    """Yield the versions with an orbit that has yet to begin, and that could be put off."""
    for version in versions:
        if any(one.may_wait and after_s < one.from_s for own in version.later.values() for one in own):
            yield version


async def put_off(
    state: FleetKeeper, outlook: Outlook, preparation: Preparation, soonest_s: float
) -> Outlook | None:
    """Return the outlook with a later start for each move of which word can no longer come in time, if there is any."""
    pending = list(that_may_wait(outlook.almanac.versions, soonest_s))
    behind = state.behind.keys() - state.fleet.retired.keys()
    unconfirmed = [(name, version) for version in pending for name in version.later if name in behind]
    names = {name for name, _ in unconfirmed}
    names -= {name for name, version in unconfirmed if _may_have_heard(state, name, version)}
    timelines = outlook.timelines(
        soonest_s, names.difference(outlook.waiting.satellites if outlook.waiting else ())
    )
    if not (untold := {name: own for name, own in timelines.items() if _is_untold(state, name, own)}):
        return None
    fixed = {name: tuple(one for one in own if not _is_pending(one, own)) for name, own in untold.items()}
    taken_back = outlook.preceded_by(
        replace(_version(state, outlook, fixed, soonest_s), revives=pending[0].follows)
    )
    if not await preparation.is_done_soon(taken_back.almanac):
        return None
    plan = state.contacts.following(taken_back.almanac)
    again = {name: _delayed(own, _end_of_next_pass_s(state, plan, name)) for name, own in untold.items()}
    return None if again == untold else taken_back.preceded_by(_version(state, taken_back, again, soonest_s))


def _version(
    state: FleetKeeper, outlook: Outlook, timelines: Mapping[str, Timeline], soonest_s: float
) -> FleetVersion:
    draft = FleetVersion.of(0, 0, soonest_s, (), _BY).with_timelines(timelines)
    return outlook.almanac.next_version(state.fleet, draft, state.now_s)


def _is_pending(segment: Segment, timeline: Timeline) -> bool:
    """An orbit cannot be put off once it has begun."""
    return segment != timeline[0] and segment.may_wait


def _delayed(timeline: Timeline, told_s: float) -> Timeline:
    """Return a timeline whose orbits wait until `told_s`, but for those that would pass one whose time is fixed."""
    due = [one for one in timeline if one.from_s <= told_s]
    if not due or due[-1].from_s == told_s or not _is_pending(due[-1], timeline):
        return timeline
    kept = max(place for place, one in enumerate(due, 1) if not _is_pending(one, timeline))
    return *due[:kept], replace(due[-1], from_s=told_s), *timeline[len(due) :]


def _may_have_heard(state: FleetKeeper, satellite: str, version: FleetVersion) -> bool:
    """Return whether a satellite has had a pass since a version was made that it has not confirmed to this leader."""
    plan = state.contacts
    passes = ((satellite, c.peer, c.start_s, c.end_s) for c in plan.of(satellite, version.at_s, state.now_s))
    return state.behind[satellite] < version.number and any(
        plan.added_in(*its) < version.number and not state.denied.forestall(*its) for its in passes
    )


def _is_untold(state: FleetKeeper, satellite: str, timeline: Timeline) -> bool:
    """Return whether a satellite is to move far from where it believes itself to be, and has no pass until then."""
    fleet, known = state.fleet, state.contacts.almanac.up_to(state.behind[satellite])
    for move in (one for one in timeline if _is_pending(one, timeline)):
        believed = known.elements_at(fleet.satellites[fleet.index[satellite]], move.from_s)
        if _is_far(fleet, believed, unpack(satellite, move.orbit), move.from_s):
            return not any(_passes(state, state.contacts, satellite, move.from_s))
    return False


def _is_far(fleet: Fleet, old: Elements, new: Elements, at_s: float) -> bool:
    return math.dist(*(Orbit(fleet, one).position_km(at_s) for one in (old, new))) > _FAR_KM


def _end_of_next_pass_s(state: FleetKeeper, plan: ContactPlan, satellite: str) -> float:
    passes = _passes(state, plan, satellite, state.now_s + MOST_AHEAD_S)
    return next((one.end_s for one in passes if one.start_s > state.now_s + state.wall(LEADER_WALL_S)), 0.0)


def _passes(state: FleetKeeper, plan: ContactPlan, satellite: str, until_s: float) -> Iterator[Contact]:
    """Yield the passes on which word can reach a satellite."""
    avoid, known = state.to_avoid(), state.behind.get(satellite, math.inf)
    for one in plan.of(satellite, state.now_s, until_s):
        its = satellite, one.peer, one.start_s, one.end_s
        is_out = one.peer in avoid or {satellite, one.peer} & state.outages.during(one.start_s, one.end_s)
        if not is_out and not state.denied.cover(*its) and plan.added_in(*its) <= known:
            yield one
