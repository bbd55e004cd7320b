"""Keeps a site that does not lead ready to, so that a change of leader does not take longer as the jobs grow in number.

The site follows the plans in its own replica of the records, which takes no round trip. It enters them in a ledger, in
the sums for the analysts' shares, and in its planners' replicas. If it wins a term, it enters only what has changed.

That is a cache, and the records remain the only truth. A new leader still reads every entry, and uses what was
followed only where the bytes are the same.

A few plans are soon entered, so a site follows only while the leader has many. It does so only every few seconds, and
never sees what has come and gone in between.
"""

import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from overfly.contacts.plan import ContactPlan
from overfly.ground.bugs import Bug
from overfly.ground.records.schema import JOB, LIVE, LiveJob, decode_live, decode_record
from overfly.ground.sequencer.admission.usage import Usage
from overfly.model.errors import Unavailable
from overfly.model.events.sites import FollowingFailed
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.jobs.plan import Plan, Reservations
from overfly.model.ports import Entry, SiteHost
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S
from overfly.resources.ledger import Ledger

GAP_WALL_S = CALL_WALL_S
_JOBS_PER_READ = 20
"""So many are entered before other work may run."""


class _Job(NamedTuple):
    entry: Entry
    live: LiveJob


class FollowedPlans:
    """The plans that a site has followed, and what it has worked out from them. A new leader goes on from this."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._hardware = fleet, fleet.capabilities
        self.ledger = Ledger(fleet)
        self.usage = Usage(fleet, self.ledger)
        self.jobs: dict[str, _Job] = {}

    @property
    def fits_fleet(self) -> bool:
        """Whether the fleet still has the nodes and the hardware by which the ledger is laid out."""
        return self._fleet.capabilities == self._hardware

    def knows(self, plan: Plan) -> bool:
        """Return whether the fleet has all that `plan` relies on."""
        return self.ledger.knows(plan.reservations) and self._fleet.index.keys() >= plan.nodes()

    def take(self, entry: Entry) -> LiveJob | None:
        """Return the job of an entry whose very bytes were followed, and drop any other plan of it.

        It leaves `jobs` either way, so those that remain in the end are no longer in the records.
        """
        if (job := self.jobs.pop(key := entry.key.removeprefix(LIVE), None)) is None:
            return None
        if job.entry.value != entry.value:
            self.drop([key])
            return None
        return job.live

    def enter(self, entry: Entry, owner: str | None) -> None:
        live = decode_live(entry.value)
        if self.knows(live.plan):
            self.ledger.apply([live.plan.reservations])
            self.jobs[live.plan.job] = _Job(entry, live)
            if owner is not None:
                self.usage.foresee(owner, live.plan)

    def drop(self, keys: Iterable[str]) -> None:
        for key in keys:
            self.jobs.pop(key, None)
            self.usage.forget(key)
            self.ledger.apply([Reservations(key)])


class Follower:
    def __init__(self, host: SiteHost, fleet: Fleet, contacts: ContactPlan, claims_term: Callable[[], bool]):
        self._host, self._fleet, self._contacts, self._claims_term = host, fleet, contacts, claims_term
        self._followed: FollowedPlans | None = None
        self._due_s = -math.inf

    def hand_over(self) -> FollowedPlans:
        """Return what has been followed, which may be nothing. It is the caller's from now on."""
        followed, self._followed = self._followed, None
        return followed if followed and followed.fits_fleet else FollowedPlans(self._fleet)

    def hear(self, jobs: int) -> None:
        """Catch up if that is due, now that another site has said that it leads with so many live jobs."""
        if self._host.now() < self._due_s or self._claims_term():
            return
        least = self._fleet.policy.shards.follow_from_jobs / (2 if self._followed else 1)
        if jobs < least:
            self._followed, self._due_s = None, self._host.now() + GAP_WALL_S * self._host.speed
            self._host.planners.stand_by((), ())
        else:
            self._followed, self._due_s = self.hand_over(), math.inf
            spawn(self._follow(self._followed))

    async def _follow(self, followed: FollowedPlans) -> None:
        gap_wall_s = GAP_WALL_S
        try:
            await self._catch_up(followed)
        except Unavailable:
            pass
        except Exception as error:  # The ledger may have half of a plan. A leader would fail only that job.
            self._followed, gap_wall_s = None, HUNG_WALL_S
            self._host.log(FollowingFailed(Bug.of(error).detail))
        self._due_s = self._host.now() + gap_wall_s * self._host.speed

    async def _catch_up(self, followed: FollowedPlans) -> None:
        records = self._host.records
        revisions = {
            key.removeprefix(LIVE): at for key, at in (await records.applied_revisions(LIVE)).items()
        }
        if not self._still_follows(followed):
            return
        known = {key: job.entry.revision for key, job in followed.jobs.items()}
        changed = [key for key in known | revisions if known.get(key) != revisions.get(key)]
        for first in range(0, len(changed), _JOBS_PER_READ):
            keys = changed[first : first + _JOBS_PER_READ]
            entries = await records.get_applied([kind + key for key in keys for kind in (LIVE, JOB)])
            if not self._still_follows(followed):
                return
            followed.drop(keys)
            for live, record in zip(entries[::2], entries[1::2], strict=True):
                if live:
                    followed.enter(live, decode_record(record.value).owner if record else None)
        self._host.planners.stand_by(self._contacts.almanac.versions, followed.ledger.held.values())

    def _still_follows(self, followed: FollowedPlans) -> bool:
        return followed is self._followed and followed.fits_fleet
