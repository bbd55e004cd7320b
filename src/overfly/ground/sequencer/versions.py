"""Commits new versions of the fleet, and has the planners, the shards and all nodes follow them.

A version is in the records before anything else hears of it, and is never changed there.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import json
from msgspec.structs import replace

from overfly.ground.estimation.orbit_losses import OrbitReview
from overfly.ground.network.messages import ChangeOrbits
from overfly.ground.records.schema import VERSION, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.herald import Herald
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.sequencer.vitals import Vitals
from overfly.ground.stream.changes import FleetChanged
from overfly.model import codec
from overfly.model.almanac import Almanac, FleetVersion, OrbitsChanged, basis_of
from overfly.model.fleet import Fleet
from overfly.model.job import Answer
from overfly.model.plan import Plan
from overfly.model.ports import Records, SiteHost, next_turn
from overfly.orbits.doubts import ages_days, out_of_orbit
from overfly.orbits.lru import LruCache

_VERSIONS_PER_READ = 10
_JOBS_PER_TURN = 5


async def read_versions(records: Records, fleet: Fleet) -> list[FleetVersion]:
    return [
        codec.decode(entry.value, FleetVersion)
        async for entry in read_all(records, _prefix(fleet), _VERSIONS_PER_READ)
    ]


@dataclass(eq=False)
class Versions:
    _host: SiteHost
    _state: FleetKeeper
    _writer: FencedWriter
    _herald: Herald
    _jobs: Mapping[str, SavedJob]
    _doubts: LruCache[tuple[float, int], tuple[float, int]] = field(default_factory=lambda: LruCache(1))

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
        return 86_400 * max(ages_days(fleet, now_s).values(), default=0), len(out_of_orbit(fleet, now_s))

    async def recover(self) -> None:
        versions = await read_versions(self._host.records, self._state.fleet)
        if versions or self._state.contacts.almanac.versions:
            self._follow(versions)

    def begin(self) -> None:
        """Ask the satellites what they know, since the leader before may not have reached them all."""
        if (almanac := self._state.contacts.almanac).versions:
            self._herald.announce(almanac.latest)

    async def change(self, asked: ChangeOrbits, also: dict[str, bytes]) -> Answer:
        """Answer with an `OrbitsChanged`. A new version is written together with `also`, one at a time."""
        fleet, almanac, draft = self._state.fleet, self._state.contacts.almanac, asked.draft
        if draft.number > almanac.latest + 1:
            return Answer(
                409, reason=f"version: the fleet has only version {almanac.latest}; give the next number"
            )
        before = almanac.up_to(draft.number - 1 if draft.number else almanac.latest)
        from_s = draft.from_s if draft.number else max(draft.from_s, math.ceil(self._state.now_s))
        version = before.next_version(fleet, draft.elements(), self._state.now_s, from_s, draft.by)
        if version.number <= almanac.latest:
            if version.digest != almanac.after(before.latest)[0].digest:
                return Answer(
                    409, reason=f"version: {version.number} has other orbits already; give the next number"
                )
            return _answer(200, version, ())
        if not (version.satellites or draft.number):
            if not asked.is_dry_run:
                await self._writer.write(also)
            return Answer(200, body=json.encode(OrbitsChanged(almanac.latest, before.last_from_s, (), ())))
        if not asked.is_dry_run:
            await self._writer.write(also | {f"{_prefix(fleet)}{version.number:08}": codec.encode(version)})
        plans = [job.live.plan for job in self._jobs.values() if not job.record.ended]
        if not asked.is_dry_run:
            self._follow((*before.versions, version))
            self._herald.announce(before.latest)
        touched = await self._touched(plans, Almanac((*before.versions, version)))
        return _answer(200 if asked.is_dry_run else 201, version, touched)

    async def _touched(self, plans: Sequence[Plan], almanac: Almanac) -> list[str]:
        """Return the jobs whose plans lose something by the latest version in `almanac`."""
        contacts, touched = self._state.contacts.following(almanac), []
        old, new = (
            OrbitReview(self._state.fleet, plan) for plan in (contacts.as_of(almanac.latest - 1), contacts)
        )
        for count, plan in enumerate(plans, 1):
            touched += [plan.job] if (lost := new.losses(plan)).about and lost != old.losses(plan) else []
            if count % _JOBS_PER_TURN == 0:
                await next_turn(self._host)
        return touched

    def _follow(self, versions: Sequence[FleetVersion]) -> None:
        for version in versions[-1:]:  # A leader may have died between committing it and logging it.
            self._host.log(
                "fleet_changed", version=version.number, from_s=version.from_s, **version.for_log()
            )
        self._host.planners.follow(versions)
        self._state.publish(FleetChanged(tuple(versions)))


def _prefix(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}/"


def _answer(code: int, version: FleetVersion, jobs: Sequence[str]) -> Answer:
    return Answer(
        code, body=json.encode(OrbitsChanged(version.number, version.from_s, version.satellites, tuple(jobs)))
    )
