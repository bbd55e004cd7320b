"""Works out what an operator's update makes of each satellite's timeline, and when that becomes a version.

The latest word for a time holds, and only the past cannot change. But elements are fitted to past tracking, so they
leave the manoeuvres in place that an ephemeris has planned. Only another ephemeris replaces those.

A fleet file has to list an orbit for every satellite. One that it merely repeats from the file before is no new word.

Every node keeps every version, and each version costs a mending of the contact plan. So the number of versions is
bounded, however many updates come: beyond the first few in a day, updates *wait* in the records and share a version.
"""

import math
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from overfly.model.fleets.almanac import PUBLISHED_S, Almanac, FleetVersion, Manoeuvre, digest_of_orbit
from overfly.model.fleets.file_description import BY_FILE
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.roster import change_to_first
from overfly.model.fleets.timeline import Segment, Timeline, pack, since, spliced, tidied
from overfly.orbits.ephemeris import part_by

_HOUR_S, _DAY_S = 3600, 86_400
_AT_ONCE_PER_DAY = 20
_GAP_S, _URGENT_GAP_S = _HOUR_S, 600
"""How long after the latest version an update waits."""
_URGENT_KM, _URGENT_AHEAD_S = 5, 4 * _HOUR_S
"""An update is urgent if it soon moves a satellite by more than an ephemeris may be off."""
_FULL_AT_ONCE, _FULL_GAP_S, _FULL_DUE_S = 8, 11 * _HOUR_S, 13 * _HOUR_S
"""A *full* version adds contacts to all of the plan. Beyond the first few, one comes about twice a day."""
_FULL_WITHIN_S = 2 * _HOUR_S
"""A version can make up for those before it only if it begins as soon as this."""
_FAR_KM, _NEAR_S = 50, _FULL_DUE_S + 3 * _HOUR_S
"""Any other version that moves a satellite far adds contacts until the next full one can."""


class Update(NamedTuple):
    draft: FleetVersion
    """It has the start that ground control can give it."""
    asked_s: float
    """The time that it speaks of, which may be earlier."""
    later: tuple[FleetVersion, ...] | None = None
    """For an ephemeris, a draft for each later segment."""
    is_timed: bool = True
    """Whether the operator has fixed its start."""


class FleetUpdates(NamedTuple):
    """All that operators have said: the versions, and the updates that wait for the next."""

    fleet: Fleet
    almanac: Almanac
    waiting: FleetVersion | None = None
    """Its `at_s` is when it is due."""
    filed: Mapping[str, int] = {}
    """The digest of each orbit in the latest fleet file that was handed in."""

    def timelines(self, from_s: float, names: set[str] | None = None) -> dict[str, Timeline]:
        """Return the timelines from a time on, of all satellites or of those with these `names`."""
        some = (
            one for one in self.almanac.roster(self.fleet).satellites if names is None or one.name in names
        )
        timelines = {one.name: self.almanac.timeline(one, from_s) for one in some}
        for name in timelines:
            if self.waiting and (new := self.waiting.timeline_of(name)):
                timelines[name] = since(spliced(timelines[name], new), from_s)
        return timelines

    def manoeuvres(self, now_s: float, names: set[str] | None = None) -> tuple[Manoeuvre, ...]:
        timelines = self.timelines(now_s, names).items()
        found = sorted((one.from_s, name) for name, own in timelines for one in own if one.is_manoeuvre)
        return tuple(Manoeuvre(*one) for one in found)

    @property
    def due_s(self) -> float:
        """When ground control has to make a version of its own accord."""
        is_behind = self.almanac.versions and self.almanac.versions[-1].adds_until_s is not None
        full_s = self._full_at_s()[-1] + _FULL_DUE_S if is_behind else math.inf
        return min(full_s, self.waiting.at_s if self.waiting else math.inf)

    def updated(self, update: Update, now_s: float, soonest_s: float) -> tuple["FleetUpdates", FleetVersion]:
        """Return the outlook with an update, and what is new in that. No version can begin before `soonest_s`.

        Raise `InputError` for an update that the fleet cannot follow.
        """
        if not update.draft.nodes:
            return self._updated(update, now_s, soonest_s)
        filed = {name: digest_of_orbit(own[0].orbit) for name, own in update.draft.timelines().items()}
        news = update if update.draft.number else update._replace(draft=self._without_repeats(update))
        return self._replace(filed=filed)._updated(news, now_s, soonest_s)

    def _updated(self, update: Update, now_s: float, soonest_s: float) -> tuple["FleetUpdates", FleetVersion]:
        draft, notice_s = update.draft, max(soonest_s - now_s, 0)
        soonest_s = min(soonest_s, draft.from_s)
        said = self._revised(update, min(update.asked_s, soonest_s))
        wanted = self.timelines(soonest_s, {*said, *(self.waiting.satellites if self.waiting else ())})
        whole = self.almanac.next_version(self.fleet, draft.with_timelines(said), now_s)
        if draft.number or whole.nodes:
            after = self._with(whole)
            return after._awaiting(wanted | said, soonest_s, now_s, draft.by), whole
        said = {name: new for name, new in said.items() if since(new, soonest_s) != wanted[name]}
        if said and (due_s := self._slot_s(wanted, said, now_s)) > now_s:
            starts_s = math.ceil(due_s + notice_s)
            said = {name: spliced(wanted[name], since(new, starts_s)) for name, new in said.items()}
            after = self._awaiting(wanted | said, soonest_s, due_s, draft.by)
        elif said:
            after = self._awaiting(wanted | said, soonest_s, now_s, draft.by)
            after = after.published(now_s, soonest_s) if after.waiting else after
        else:
            after = self
        return after, self._pending.next_version(self.fleet, _draft(said, soonest_s, draft.by), now_s)

    def published(self, now_s: float, soonest_s: float) -> "FleetUpdates":
        """Return the outlook with one more version, which has all that waits."""
        waiting, versions, full_at_s = self.waiting, self.almanac.versions, self._full_at_s()
        draft = _draft(
            self.timelines(soonest_s, set(waiting.satellites if waiting else ())),
            soonest_s,
            (waiting or versions[-1]).by,
        )
        version = self.almanac.next_version(self.fleet, draft, now_s)
        is_behind = bool(versions) and versions[-1].adds_until_s is not None
        recent = sum(now_s < at_s + PUBLISHED_S for at_s in full_at_s)
        if recent >= _FULL_AT_ONCE and now_s < full_at_s[-1] + _FULL_GAP_S:
            old = self._replace(waiting=None).timelines(version.from_s, set(version.satellites))
            is_far = self._moves(old, version.timelines(), until_s := soonest_s + _NEAR_S, _FAR_KM)
            version = replace(version, adds_until_s=float(until_s if is_far else 0))
        elif is_behind and version.from_s > soonest_s + _FULL_WITHIN_S:
            version = self.almanac.next_version(self.fleet, replace(draft, number=version.number), now_s)
        return self._with(replace(version, is_carried_over=bool(waiting and waiting.is_carried_over)))

    def on_file(
        self, retired: Iterable[str], now_s: float, soonest_s: float, *, is_change: bool
    ) -> "FleetUpdates":
        """Return the outlook with the orbits kept from an earlier file, and then any `roster.change_to_first`."""
        if self.waiting and self.waiting.is_carried_over:
            return self.published(now_s, soonest_s).on_file(retired, now_s, soonest_s, is_change=is_change)
        refitted = {node for one in self.almanac.with_nodes for node in one.touched}
        latest = self.almanac.roster(self.fleet, math.inf)
        if not (nodes := change_to_first(latest, refitted, retired, is_whole=is_change)):
            return self
        number = self.almanac.latest + 1
        # The fleet is idle, and a node that the file leaves out may never be started again.
        gone = tuple(node for node in nodes.leaving if node in latest.joined)
        return self.preceded_by(
            replace(FleetVersion.of(number, now_s, soonest_s, (), BY_FILE, nodes), given_up=gone)
        )

    def preceded_by(self, version: FleetVersion) -> "FleetUpdates":
        """Return the outlook with a version of ground control's own, which goes ahead of the updates that wait."""
        return self._with(version)._replace(
            waiting=self.waiting and replace(self.waiting, number=version.number + 1)
        )

    def _with(self, version: FleetVersion) -> "FleetUpdates":
        return self._replace(almanac=Almanac((*self.almanac.versions, version)), waiting=None)

    @property
    def _pending(self) -> Almanac:
        """The almanac as it would be if nothing had to wait."""
        return Almanac((*self.almanac.versions, self.waiting)) if self.waiting else self.almanac

    def _without_repeats(self, update: Update) -> FleetVersion:
        """Return a fleet file's draft with only the orbits that its operator means to give."""
        draft, timelines = update.draft, update.draft.timelines()
        changes_nodes = self.almanac.next_version(self.fleet, draft, 0).nodes
        first = {one.name: pack(one) for one in self.almanac.roster(self.fleet).satellites}
        for name, own in self.timelines(draft.from_s, set(timelines)).items():
            orbit = timelines[name][0].orbit
            if update.is_timed and orbit == own[-1].orbit:
                continue  # It is still the latest word, and is being brought forward.
            digest = digest_of_orbit(orbit)
            # The file may be an edited copy of the first, which is also the latest until another is handed in.
            is_as_first = (changes_nodes or not self.filed) and digest == digest_of_orbit(first[name])
            if is_as_first or digest == self.filed.get(name):
                del timelines[name]
        return draft.with_timelines(timelines)

    def _revised(self, update: Update, from_s: float) -> dict[str, Timeline]:
        """Return the timelines of an update's satellites, as it leaves them."""
        firsts, planned = update.draft.timelines(), dict[str, list[Segment]]()
        for draft in update.later or ():
            for name, (segment,) in draft.timelines().items():
                planned.setdefault(name, []).append(replace(segment, is_manoeuvre=True))
        old, revised = self.timelines(from_s, {*firsts, *planned}), {}
        for name in firsts | planned:
            first, burns = firsts.get(name, ()), planned.get(name, [])
            start_s = min(one.from_s for one in (*first, *burns))
            own = old.get(name, ())
            burn_s = next(
                (one.from_s for one in own if one.is_manoeuvre and one.from_s >= update.asked_s), math.inf
            )
            kept = [one for one in own if one.from_s < min(start_s, burn_s)]
            if update.later is None:
                burns = [one for one in own if one.from_s >= burn_s]
            elif first and (same := replace(first[0], is_manoeuvre=True)) in own:
                burns.append(same)  # An ephemeris that is to hold from its own burn on leaves that planned.
            # An orbit that has had to wait until after a manoeuvre is out of date by then.
            is_overtaken = any(burn.from_s <= one.from_s for one in first for burn in burns)
            revised[name] = tidied((*kept, *(() if is_overtaken else first), *burns))
        return revised

    def _slot_s(self, old: Mapping[str, Timeline], new: Mapping[str, Timeline], now_s: float) -> float:
        """Return when an update may become a version."""
        versions = self.almanac.versions
        if len(versions) < _AT_ONCE_PER_DAY or versions[-_AT_ONCE_PER_DAY].at_s + _DAY_S <= now_s:
            return now_s
        is_urgent = self._moves(old, new, now_s + _URGENT_AHEAD_S, _URGENT_KM)
        return min(self.due_s, versions[-1].at_s + (_URGENT_GAP_S if is_urgent else _GAP_S))

    def _moves(
        self, old: Mapping[str, Timeline], new: Mapping[str, Timeline], until_s: float, km: float
    ) -> bool:
        return any(part_by(self.fleet, old[name], own, until_s, km) for name, own in new.items())

    def _awaiting(
        self, wanted: Mapping[str, Timeline], soonest_s: float, due_s: float, by: str
    ) -> "FleetUpdates":
        rest = self.almanac.next_version(self.fleet, _draft(wanted, soonest_s, by), due_s)
        return self._replace(waiting=rest if rest.satellites else None)

    def _full_at_s(self) -> list[float]:
        return [-math.inf, *(one.at_s for one in self.almanac.versions if one.adds_until_s is None)]


def _draft(timelines: Mapping[str, Timeline], from_s: float, by: str) -> FleetVersion:
    return FleetVersion.of(0, 0, from_s, (), by).with_timelines(timelines)
