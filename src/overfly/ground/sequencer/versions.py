"""Commits new versions of the fleet, and has the planners, the shards and all nodes follow them.

A version is in the records before anything else hears of it, and only its `settled_s` is filled in later.

The ledger and the planners are laid out for one roster. So a leader that has committed other nodes or hardware ends its
term, and stands again at once. The next term is built for the new roster, from the records, as after any handover.
"""

import math
from collections.abc import Mapping, Sequence
from operator import attrgetter

from msgspec import json
from msgspec.structs import replace

from overfly.contacts.mending import NOTICE_S
from overfly.ground.estimation.orbit_losses import OrbitReview
from overfly.ground.estimation.outages import Outages
from overfly.ground.network.messages import ChangeFleet, ChangeOrbits
from overfly.ground.records.schema import VERSION, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer import manoeuvres
from overfly.ground.sequencer.draining import ROUND_S, Draining
from overfly.ground.sequencer.herald import Herald
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.sequencer.mutex import Mutex
from overfly.ground.sequencer.preparation import STILL_MENDING, Preparation
from overfly.ground.sequencer.vitals import Vitals
from overfly.ground.stream.changes import FleetChanged
from overfly.model import codec
from overfly.model.almanac import Almanac, FleetVersion, OrbitsChanged, basis_of
from overfly.model.errors import InputError
from overfly.model.fleet import Fleet
from overfly.model.job import Answer
from overfly.model.plan import Plan
from overfly.model.ports import Records, SiteHost, next_turn, sleep
from overfly.model.roster import RosterChange, without_leavers
from overfly.model.trail import AnyEntry
from overfly.orbits.doubts import ages_days, out_of_orbit
from overfly.orbits.lru import LruCache

_VERSIONS_PER_READ = 10
_JOBS_PER_TURN = 5


async def read_versions(records: Records, fleet: Fleet) -> list[FleetVersion]:
    return [
        codec.decode(entry.value, FleetVersion)
        async for entry in read_all(records, _prefix(fleet), _VERSIONS_PER_READ)
    ]


class OtherRoster(Exception):
    """The records have other nodes or hardware than this sequencer was built for. Its site has now taken them up."""


class Versions:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        writer: FencedWriter,
        herald: Herald,
        draining: Draining,
        jobs: Mapping[str, SavedJob],
    ) -> None:
        self._host, self._state, self._writer, self._herald, self._jobs = host, state, writer, herald, jobs
        self._draining, self._is_settling = draining, False
        self._doubts: LruCache[tuple[float, int], tuple[float, int]] = LruCache(1)
        self._notice_s = manoeuvres.notice_s(state.fleet)
        self._planned: list[FleetVersion] = []
        """The drafts that wait: see `manoeuvres.py`."""
        self._preparation = Preparation(host, state, jobs)
        self.mutex = Mutex(host)
        """Whoever makes a change holds this."""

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

    async def recover(self) -> None:
        versions = await read_versions(self._host.records, self._state.fleet)
        if self._needs_new_term(Almanac(versions)):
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
        self._planned = await manoeuvres.read_planned(self._host.records, self._state.fleet)

    def begin(self) -> None:
        """Ask the satellites what they know, since the leader before may not have reached them all."""
        if (almanac := self._state.contacts.almanac).versions:
            fresh = sum(self._state.now_s < version.at_s + NOTICE_S for version in almanac.versions)
            self._herald.announce(almanac.latest - fresh)
        self._await_manoeuvre()
        self._state.term.spawn(self._settle_all)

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
                    await self._commit(after, self._planned, {})
        self._is_settling = False

    async def change(self, asked: ChangeOrbits, also: dict[str, bytes]) -> Answer:
        """Answer with an `OrbitsChanged`. The new versions are written together with `also`."""
        try:
            return await self._change(asked, also)
        except InputError as error:
            return Answer(422, reason=str(error))

    async def _change(self, asked: ChangeOrbits, also: dict[str, bytes]) -> Answer:
        almanac, draft = self._state.contacts.almanac, asked.draft
        if draft.number > almanac.latest + 1:
            return Answer(
                409, reason=f"version: the fleet has only version {almanac.latest}; give the next number"
            )
        if draft.number and draft.number <= almanac.latest:
            return self._answer_again(draft)
        if isinstance(asked, ChangeFleet) and asked.may_wait:
            draft = replace(draft, from_s=max(draft.from_s, manoeuvres.told_s(self._state, draft)))
        if not draft.number:
            draft = replace(draft, from_s=self._preparation.start_of(draft))
        drafts, later = self._planned, asked.later if isinstance(asked, ChangeFleet) else None
        if later is not None:
            replaced = {name for one in (draft, *later) for name in one.satellites}
            drafts = [*(one for one in drafts if replaced.isdisjoint(one.satellites)), *later]
            if len(drafts) > (most := manoeuvres.MOST_PLANNED):
                return Answer(
                    409, reason=f"over {most} manoeuvres would be planned; give shorter ephemerides"
                )
        known, before = almanac.latest, Almanac(almanac.versions)
        after, planned = self._with_due(sorted((*drafts, draft), key=attrgetter("from_s")), draft.from_s)
        if not await self._preparation.is_done_soon(after):
            return STILL_MENDING
        plans = [job.live.plan for job in self._jobs.values() if not job.record.ended]
        if not asked.is_dry_run:
            await self._commit(after, planned, also)
        made = after.after(known)
        nodes = next((version.nodes for version in made if version.nodes), RosterChange())
        said = OrbitsChanged(
            after.latest,
            made[0].from_s if made else after.last_from_s,
            tuple(sorted({name for version in made for name in version.satellites})),
            tuple(await self._touched(plans, before, after)) if made else (),
            manoeuvres.listed(later or ()),
            nodes.joining,
            nodes.leaving,
            nodes.refitted,
        )
        return Answer(201 if made and not asked.is_dry_run else 200, body=json.encode(said))

    def _answer_again(self, draft: FleetVersion) -> Answer:
        almanac = self._state.contacts.almanac
        before = almanac.up_to(draft.number - 1)
        version = before.next_version(self._state.fleet, draft, draft.at_s)
        if version.digest != almanac.after(before.latest)[0].digest:
            return Answer(
                409, reason=f"version: {draft.number} is another change already; give the next number"
            )
        return Answer(
            200, body=json.encode(OrbitsChanged(draft.number, version.from_s, version.satellites, ()))
        )

    def _with_due(self, drafts: Sequence[FleetVersion], until_s: float) -> tuple[Almanac, list[FleetVersion]]:
        """Return the almanac with a version for each draft that is due or begins by `until_s`, and the other drafts."""
        state = self._state
        after, due_s = (
            Almanac(state.contacts.almanac.versions),
            max(state.now_s, until_s - self._notice_s),
        )
        due = [draft for draft in drafts if draft.from_s - self._notice_s <= due_s]
        for draft in due:
            version = after.next_version(state.fleet, draft, state.now_s)
            if version.nodes:
                self._require_possible(version.nodes)
            if version.satellites or version.nodes or draft.number:
                after.hear([version])
        return after, list(drafts[len(due) :])

    def _require_possible(self, nodes: RosterChange) -> None:
        for node in nodes.joining if self._host.is_in_cluster else ():
            if node not in nodes.places:
                raise InputError(
                    f"{node} has no host; give it one with `overfly cluster add-host`, and name that folder as --data"
                )
        state = self._state
        for node, keys in nodes.hardware.items():
            if (used_mb := state.stores.used_mb(node)) > keys.get("storage_mb", math.inf):
                raise InputError(
                    f"{node} holds {used_mb:,.0f} MB, over its new `storage_mb`; let some jobs end first"
                )

    async def _commit(self, after: Almanac, planned: list[FleetVersion], also: dict[str, bytes]) -> None:
        fleet, before = self._state.fleet, self._state.contacts.almanac
        known, settled = before.latest, after.settled_s.keys() - before.settled_s.keys()
        changed, after = (
            [one for one in after.versions if one.number > known or one.number in settled],
            after.pruned(),
        )
        put = {
            _key(fleet, one.number): codec.encode(one) for one in after.versions if one not in before.versions
        }
        delete = tuple(_key(fleet, number) for number in before.numbers if number not in after.numbers)
        if planned != self._planned:
            put[manoeuvres.key_of_planned(fleet)] = codec.encode(planned)
        await self._writer.change_settings([_act_of(one) for one in after.after(known)], also | put, delete)
        self._log(changed)
        self._planned = planned
        self._await_manoeuvre()
        if self._needs_new_term(after):
            self._state.term.renew()
        elif changed:
            self._follow(after.versions)
            self._herald.announce(known)
            self._state.term.spawn(self._settle_all)

    def _await_manoeuvre(self) -> None:
        term = self._state.term
        for draft in self._planned[:1]:
            term.at(self._host, draft.from_s - self._notice_s, lambda: term.spawn(self._commit_due))

    async def _commit_due(self) -> None:
        async with self.mutex.held():
            now_s = math.ceil(self._state.now_s)
            drafts = [replace(draft, from_s=max(draft.from_s, now_s)) for draft in self._planned]
            after, planned = self._with_due(drafts, now_s + self._notice_s)
            while self._state.term.is_open and not await self._preparation.is_done_soon(after):
                pass
            if planned != self._planned:
                await self._commit(after, planned, {})

    async def _touched(self, plans: Sequence[Plan], before: Almanac, after: Almanac) -> list[str]:
        """Return the jobs whose plans lose something by the versions that `after` has and `before` has not."""
        state, touched = self._state, list[str]()
        old, new = (
            OrbitReview(one.roster(state.fleet), state.contacts.following(one)) for one in (before, after)
        )
        old_outages, new_outages = (Outages(one.roster(state.fleet)) for one in (before, after))
        for count, plan in enumerate(plans, 1):
            loses_a_node = new_outages.crossing(plan, state.now_s) != old_outages.crossing(plan, state.now_s)
            if loses_a_node or ((lost := new.losses(plan)).about and lost != old.losses(plan)):
                touched.append(plan.job)
            if count % _JOBS_PER_TURN == 0:
                await next_turn(self._host)
        return touched

    def _log(self, versions: Sequence[FleetVersion]) -> None:
        for version in (version for version in versions if not version.squashed):
            self._host.log("fleet_changed", **version.for_log())

    def _follow(self, versions: Sequence[FleetVersion]) -> None:
        self._host.publisher.follow(versions, self._state.term.since_s)
        self._host.planners.follow(versions)
        self._state.publish(FleetChanged(tuple(versions)))


def _prefix(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}/"


def _key(fleet: Fleet, number: int) -> str:
    return f"{_prefix(fleet)}{number:08}"


def _act_of(version: FleetVersion) -> AnyEntry:
    nodes = version.nodes or RosterChange()
    parts = {
        "new orbits": version.satellites,
        "joining": nodes.joining,
        "leaving": nodes.leaving,
        "other hardware": nodes.refitted,
    }
    detail = (
        f"from {version.from_s:.15g} s",
        *(f"{what}: {len(names)}" for what, names in parts.items() if names),
    )
    return AnyEntry(version.at_s, version.by, "fleet_changed", f"version {version.number}", ", ".join(detail))
