"""Commits new versions of the fleet, and has the planners, the shards and all nodes follow them.

A version is in the records before anything else hears of it, and only how it is settled is filled in later.
`fleet/updates.py` has the rules by which updates become versions.

The ledger and the planners are laid out for one roster. So a leader that has committed other nodes or hardware ends its
term, and stands again at once. The next term is built for the new roster, from the records, as after any handover.
"""

import math
from collections.abc import Mapping, Sequence
from functools import partial

from msgspec import json
from msgspec.structs import replace

from overfly.contacts.mending import NOTICE_S
from overfly.ground.fleet.file_record import Start, start_on, unstated_change
from overfly.ground.fleet.updates import FleetUpdates, Update
from overfly.ground.fleet.version_records import (
    act_of,
    first_orbits_entry,
    outlook_in,
    read_fleet_records,
    writes_for,
)
from overfly.ground.network.messages import ChangeOrbits
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.fleet_versions.draining import ROUND_S, Draining
from overfly.ground.sequencer.fleet_versions.preparation import STILL_MENDING, Preparation
from overfly.ground.sequencer.fleet_versions.reviews import Reviews
from overfly.ground.sequencer.fleet_versions.version_sender import VersionSender
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.sequencer.mutex import Mutex
from overfly.ground.sequencer.operators.vitals import Vitals
from overfly.ground.stream.changes import FleetChanged
from overfly.model.calls.audit_log import AnyEntry
from overfly.model.calls.preconditions import ORBITS_VERSION
from overfly.model.errors import InputError, Unavailable
from overfly.model.events.failures import WrongFleet
from overfly.model.fleets.almanac import FIRST_VERSION, Almanac, FleetVersion, OrbitsChanged
from overfly.model.fleets.file_description import HOW_TO_STATE
from overfly.model.fleets.roster import RosterChange, refuse_retired, without_leavers
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import Reads, SiteHost, sleep
from overfly.model.timeouts import RECORDS_WALL_S
from overfly.orbits.doubts import ages_days, out_of_orbit
from overfly.orbits.lru import LruCache
from overfly.resources.ledger import Ledger

MOST_PLANNED = 2000
_KEYS_PER_WRITE = 50


class OtherRoster(Exception):
    """The records have other nodes or hardware than this sequencer was built for. Its site has now taken them up."""


class Versions:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        writer: FencedWriter,
        version_sender: VersionSender,
        draining: Draining,
        jobs: Mapping[str, SavedJob],
        ledger: Ledger,
        reviews: Reviews,
    ) -> None:
        self._host, self._state, self._writer, self._version_sender, self._jobs = (
            host,
            state,
            writer,
            version_sender,
            jobs,
        )
        self._draining, self._is_settling = draining, False
        self._doubts: LruCache[tuple[float, int], tuple[float, int]] = LruCache(1)
        self._waiting: FleetVersion | None = None
        self._filed: Mapping[str, int] = {}
        self._ended: list[str] = []
        self._ledger, self._reviews = ledger, reviews
        self._unwritten: dict[str, bytes] = {}
        self._start = Start()
        self._timers_s: set[float] = set()
        self._preparation = Preparation(host, state, jobs)
        self.mutex = Mutex(host)
        """Whoever makes a change holds this."""

    @property
    def _outlook(self) -> FleetUpdates:
        return FleetUpdates(self._state.fleet, self._state.contacts.almanac, self._waiting, self._filed)

    @property
    def is_carrying_over(self) -> bool:
        """Whether the contacts are still those of the fleet file's orbits, though the records have later ones."""
        return self._waiting is not None and self._waiting.is_carried_over

    def with_doubts(self, vitals: Vitals) -> Vitals:
        """Add the figures on orbits to `vitals`. They are worked out once an hour, and for each new version."""
        state = self._state
        age_s, decayed = self._doubts.get(
            (state.now_s // 3600, state.contacts.almanac.digest), self._find_doubts
        )
        return replace(
            vitals, elements_age_s=age_s, satellites_decayed=decayed, satellites_behind=len(state.behind)
        )

    def _find_doubts(self, _: object) -> tuple[float, int]:
        fleet, now_s = self._state.contacts.almanac.fleet_at(self._state.fleet, math.inf), self._state.now_s
        fleet = without_leavers(fleet)
        return 86_400 * max(ages_days(fleet, now_s).values(), default=0), len(out_of_orbit(fleet, now_s))

    async def recover(self, records: Reads) -> None:
        host, fleet = self._host, self._state.fleet
        stored = await read_fleet_records(records)
        self._reviews.inherit(await records.get(ORBITS_VERSION))
        if changed := unstated_change(stored, host.fleet_file):
            reason = (
                f"this site's fleet file is not the one that the fleet runs on ({changed}); start it with that one, "
                f"or make the change with {HOW_TO_STATE}"
            )
            host.log(WrongFleet([], [], reason))
            raise Unavailable(reason)
        self._start = start_on(host.upgraded_versions(stored, fleet), fleet, host.fleet_file, host.now())
        wanted = self._start.records
        self._unwritten = {key: value for key, value in wanted.items() if value != stored.get(key)}
        self._ended = [key for key in stored if key not in wanted]
        _, almanac, self._waiting, self._filed = outlook_in(wanted, fleet)
        versions = almanac.versions
        if self._needs_new_term(almanac):
            self._state.term.resign()
            self._state.contacts.almanac.set(versions)
            raise OtherRoster
        # A leader may have died between committing or settling the latest versions and logging them.
        settled_s = max((one.settled_s or 0 for one in versions), default=0)
        self._log([one for one in versions if one.at_s == versions[-1].at_s or one.settled_s == settled_s])
        if versions or self._state.contacts.almanac.versions:
            self._follow(versions)
        else:  # A host may still have notice of versions that were lost with the records.
            self._host.publisher.follow((), self._state.term.since_s)

    def begin(self) -> None:
        """Ask the satellites what they know, since the leader before may not have reached them all.

        That waits for any orbits that are to be carried over, since word without them makes a satellite drop its own.
        """
        if (almanac := self._state.contacts.almanac).versions or (self._ended and not self.is_carrying_over):
            told = almanac.versions[len(almanac.carried_over) :]
            fresh = sum(self._state.now_s < version.at_s + NOTICE_S for version in told)
            self._version_sender.announce(almanac.latest - fresh)
        self._publish_at(self._outlook.due_s)
        self._state.term.spawn(self._settle_all)
        if self._ended or self._on_file():
            self._state.term.spawn(self._take_up_file)

    def _on_file(self) -> FleetUpdates | None:
        """Return what to commit, if the records have yet to take up the file of this start."""
        outlook, start, now_s = self._outlook, self._start, self._state.now_s
        soonest_s = math.ceil(now_s + self._host.publisher.notice_s)
        after = outlook.on_file(start.retired, now_s, soonest_s, is_change=start.is_change)
        return after if self._unwritten or after is not outlook else None

    async def _take_up_file(self) -> None:
        """No operator's change comes before this, and the ended versions go only once their orbits are kept."""
        state = self._state
        async with self.mutex.held():
            while state.term.is_open and (outlook := self._on_file()):
                try:
                    await self._commit_when_mended(outlook, self._unwritten, self._start.acts)
                    break
                except Unavailable:
                    await sleep(self._host, state.wall(RECORDS_WALL_S))
            if state.term.is_open:
                await self._delete_ended()

    async def _delete_ended(self) -> None:
        for start in range(0, len(self._ended), _KEYS_PER_WRITE):
            await self._writer.write({}, tuple(self._ended[start : start + _KEYS_PER_WRITE]))

    def _needs_new_term(self, almanac: Almanac) -> bool:
        return almanac.roster(self._state.fleet).capabilities != self._state.fleet.capabilities

    async def _settle_all(self) -> None:
        """Settle each version as soon as `draining.py` allows."""
        if self._is_settling:
            return
        self._is_settling, state, almanac = True, self._state, self._state.contacts.almanac
        while any(version.is_unsettled for version in almanac.with_nodes):
            await sleep(self._host, ROUND_S)
            async with self.mutex.held():
                if not state.term.is_open:
                    return
                if settled_s := self._draining.settlements():
                    (after := Almanac(almanac.versions)).settle(settled_s)
                    await self._commit(self._outlook._replace(almanac=after), {})
        self._is_settling = False

    def resume(self, asked: ChangeOrbits) -> Future[Answer] | None:
        """Return the answer for a try whose change has been dealt with, if no earlier try has heard that."""
        return self._reviews.resume(asked, self._outlook)

    async def change(
        self, asked: ChangeOrbits, came_s: float, also: dict[str, bytes]
    ) -> Answer | Future[Answer]:
        """Answer with an `OrbitsChanged`, or return one that is to come. The new versions are written with `also`.

        Raise `InputError` for a change that the fleet cannot follow.
        """
        almanac, draft = self._state.contacts.almanac, asked.draft
        if draft.number > almanac.latest + 1:
            await self._writer.check()  # A deposed leader lacks the versions that its successor has made.
            return Answer(
                409, reason=f"version: the fleet has only version {almanac.latest}; give the next number"
            )
        if draft.number and draft.number <= almanac.latest:
            return self._answer_again(Update(draft, draft.from_s, asked.later))
        update, now_s, before = self._timed(asked), self._state.now_s, Almanac(almanac.versions)
        soonest_s = math.ceil(now_s) if draft.number else self._preparation.soonest_s
        outlook, new = self._outlook.updated(update, now_s, soonest_s)
        self._require_possible(nodes := new.nodes or RosterChange())
        if asked.later and len(outlook.manoeuvres(now_s)) > MOST_PLANNED:
            return Answer(
                409, reason=f"over {MOST_PLANNED} manoeuvres would be planned; give shorter ephemerides"
            )
        acts: list[AnyEntry] = []
        if asked.give_up:
            given_up, acts = _given_up(outlook.almanac, asked.give_up, now_s, draft.by)
            outlook = outlook._replace(almanac=given_up)
        is_new = bool(new.satellites or new.nodes or draft.number)
        plans = [job.live.plan for job in self._jobs.values() if is_new and not job.record.ended]
        after, new = outlook.almanac, replace(new, number=before.latest + 1)
        if waits := is_new and after.latest == before.latest:
            plans = [plan for plan in plans if not set(new.satellites).isdisjoint(plan.nodes())]
            after = Almanac((*before.versions, replace(new, adds_until_s=0.0))) if plans else before
        if not await self._preparation.is_done_soon(after):
            return STILL_MENDING
        self._require_possible(nodes)  # Jobs have been admitted meanwhile.
        said = OrbitsChanged(
            new.number if is_new else before.latest,
            new.from_s if is_new else before.last_from_s,
            new.satellites,
            (),
            outlook.manoeuvres(
                now_s, {name for one in (draft, *(asked.later or ())) for name in one.satellites}
            ),
            nodes.joining,
            nodes.leaving,
            nodes.refitted,
        )
        if not asked.is_dry_run:
            note = {ORBITS_VERSION: self._reviews.note_of(asked, said)} if is_new else {}
            await self._commit(outlook, also | note, acts + [act_of(new)] * waits)
            if (made := self._reviews.take_inherited(asked)) and not is_new:
                return Answer(201, body=json.encode(made))
        if not is_new:
            return Answer(200, body=json.encode(said))
        left = self._outlook if asked.is_dry_run else outlook
        return self._reviews.begin(asked, came_s, left, said, plans, (before, after))

    def _timed(self, asked: ChangeOrbits) -> Update:
        """Give an update its start. One whose operator has fixed no time speaks of the present."""
        draft, now_s = asked.draft, self._state.now_s
        if draft.number:
            return Update(draft, draft.from_s, asked.later)
        asked_s = now_s if asked.may_wait else max(draft.from_s, now_s)
        draft = replace(draft, from_s=float(self._preparation.start_of(draft)))
        return Update(draft, asked_s, asked.later, is_timed=not asked.may_wait)

    def _answer_again(self, update: Update) -> Answer:
        almanac, draft = self._state.contacts.almanac, update.draft
        before = almanac.up_to(draft.number - 1)
        _, version = FleetUpdates(self._state.fleet, before).updated(update, draft.at_s, draft.from_s)
        if version.digest != almanac.after(before.latest)[0].digest:
            return Answer(
                409, reason=f"version: {draft.number} is another change already; give the next number"
            )
        said = OrbitsChanged(draft.number, version.from_s, version.satellites, (), are_jobs_unknown=True)
        return Answer(200, body=json.encode(said))

    def _require_possible(self, nodes: RosterChange) -> None:
        refuse_retired(nodes.joining, self._start.retired)
        for node in nodes.joining if self._host.is_in_cluster else ():
            if node not in nodes.places:
                raise InputError(
                    f"{node} has no host; give it one with `overfly cluster add-host`, and name that folder as --data"
                )
        state = self._state
        for node, keys in nodes.hardware.items():
            if node not in state.fleet.index or state.fleet.is_station(node):
                continue
            share = keys["storage_mb"] / state.fleet.capabilities[node].storage_mb
            plannable_mb = state.fleet.plannable_storage_mb(node)
            # The ledger also has what a satellite holds that has not reported to this leader yet.
            booked_mb = plannable_mb - self._ledger.free_mb(node, state.now_s)
            used_mb = state.stores.used_mb(node)
            if share < 1 and (used_mb > keys["storage_mb"] or booked_mb > share * plannable_mb):
                raise InputError(
                    f"jobs hold or have booked {max(used_mb, booked_mb):,.0f} MB on {node}, which is too much for "
                    "its new `storage_mb`; let some of them end first"
                )

    async def _commit(
        self, outlook: FleetUpdates, also: dict[str, bytes], acts: Sequence[AnyEntry] = ()
    ) -> None:
        before, after = self._state.contacts.almanac, outlook.almanac
        known, settled = before.latest, after.settled_s.keys() - before.settled_s.keys()
        changed = [one for one in after.versions if one.number > known or one.number in settled]
        after = after.pruned()
        put, delete = writes_for(self._outlook, outlook._replace(almanac=after))
        if after.roster_number > known or known == FIRST_VERSION < after.latest:
            put |= first_orbits_entry(outlook)
        await self._writer.change_settings([*acts, *map(act_of, after.after(known))], also | put, delete)
        self._log(changed)
        self._waiting, self._filed = outlook.waiting, outlook.filed
        self._publish_at(outlook.due_s)
        if self._needs_new_term(after):
            self._state.term.renew()
        elif changed:
            self._follow(after.versions)
            self._version_sender.announce(known)
            self._state.term.spawn(self._settle_all)
        elif after.with_nodes != before.with_nodes:
            self._state.publish(FleetChanged(after.versions))

    async def _commit_when_mended(
        self, outlook: FleetUpdates, also: Mapping[str, bytes] = {}, acts: Sequence[AnyEntry] = ()
    ) -> None:
        while self._state.term.is_open and not await self._preparation.is_done_soon(outlook.almanac):
            pass
        await self._commit(outlook, dict(also), acts)

    def _publish_at(self, time_s: float) -> None:
        if time_s not in self._timers_s:
            self._timers_s.add(time_s)
            term = self._state.term
            term.at(self._host, time_s, partial(term.spawn, partial(self._publish, time_s)))

    async def _publish(self, timer_s: float) -> None:
        """Make the version that is due, if one still is. It is tried again if the records cannot be read."""
        state = self._state
        async with self.mutex.held():
            self._timers_s.discard(timer_s)
            if not state.term.is_open or self._outlook.due_s > max(timer_s, state.now_s):
                return
            start_s = self._preparation.start_of(self._waiting or FleetVersion.of(0, 0, 0, ()))
            now_s = max(timer_s, state.now_s)
            outlook = self._outlook.published(now_s, min(start_s, self._preparation.soonest_s))
            try:
                await self._commit_when_mended(outlook)
            except Unavailable:
                self._publish_at(state.now_s + state.wall(RECORDS_WALL_S))

    def _log(self, versions: Sequence[FleetVersion]) -> None:
        for version in (version for version in versions if not version.squashed):
            self._host.log(version.for_log())

    def _follow(self, versions: Sequence[FleetVersion]) -> None:
        self._host.publisher.follow(versions, self._state.term.since_s)
        self._host.planners.follow(versions)
        self._state.publish(FleetChanged(tuple(versions)))


def _given_up(
    almanac: Almanac, nodes: Sequence[str], now_s: float, by: str
) -> tuple[Almanac, list[AnyEntry]]:
    """Return the almanac with an operator's word that these nodes need not be drained, and the trail's entries."""
    versions, unknown, acts = list(almanac.versions), set(nodes), []
    for place, version in enumerate(versions):
        if meant := unknown.intersection(version.nodes.leaving if version.nodes else ()):
            unknown -= meant
            if version.is_unsettled and (new := ", ".join(sorted(meant.difference(version.given_up)))):
                acts.append(
                    AnyEntry(now_s, by, "fleet_changed", f"version {version.number}", f"given up: {new}")
                )
                versions[place] = replace(version, given_up=tuple(sorted(meant.union(version.given_up))))
    for node in sorted(unknown):
        raise InputError(f"give_up: {node!r} is not leaving; name only nodes that the fleet file leaves out")
    return Almanac(versions), acts
