"""Holds each analyst to their token's quota, and to a fair share of the fleet.

Only the leader admits jobs, and `usage.py` has its totals. A job counts against the quota from the moment
that it passes the check, so requests that are planned side by side cannot exceed it together.
"""

from collections.abc import Callable

from overfly.ground.sequencer.admission.fair_share import FairShare
from overfly.ground.sequencer.admission.usage import Usage, quota_mb
from overfly.model.calls.principal import DEFAULT_QUOTA, Principal, Quota
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job, Limit
from overfly.model.jobs.refusals import SPLIT_THE_JOB
from overfly.model.ports import SiteHost
from overfly.model.shares import Share
from overfly.orbits.sky import Sky

BYTES_PER_JOB = 10_000
"""How large an analyst's jobs may be on average, at the default quota or a higher one. That is about 30 steps."""


class OverLimit(Exception):
    def __init__(self, limit: Limit, reason: str) -> None:
        super().__init__(reason)
        self.limit = limit


class Busy(Exception):
    """A request would wait too long for a planner."""


class AnalystLimits:
    def __init__(self, host: SiteHost, fleet: Fleet, usage: Usage, sky: Sky) -> None:
        self._host, self._fleet, self._usage = host, fleet, usage
        self._sky, self._fair_share = sky, FairShare(fleet, usage, sky)

    async def count(self, who: Principal, job: Job, start_s: float) -> None:
        """Count a job against its analyst's quota, or raise `OverLimit`."""
        if who.quota is not None:
            await self.check(who, job, start_s)
            self._usage.count(who.owner, job)

    def discount_unless_planned(self, key: str) -> None:
        if not self._usage.has_plan(key):
            self._usage.discount(key)

    async def check(
        self, who: Principal, job: Job, start_s: float, supposed: Callable[[], Usage] | None = None
    ) -> None:
        """Raise `OverLimit` if the job would exceed a limit. A rehearsal gives the usage that is `supposed`."""
        if (quota := who.quota) is None:
            return
        await self._host.shares.turn(Share.BOOKINGS)
        # A share depends on what is free, and so on everybody's plans.
        while self._usage.tally_some():
            await self._host.shares.turn(Share.BOOKINGS)
        name, usage = who.owner, supposed() if supposed else self._usage
        shares = FairShare(self._fleet, usage, self._sky) if supposed else self._fair_share
        more_mb = quota_mb(job, usage.data_of(job))
        _check_quota(name, quota, more_mb / 1000, usage.jobs[name], usage.quota_mb[name] / 1000)
        _check_size(name, quota, usage.record_bytes[name])
        if who.is_expedited:
            return
        if quota.has_share_of_storage and not shares.has_storage_for(name):
            raise OverLimit(
                "fair_share",
                f"over your fair share: your jobs under way have {usage.data_mb[name] / 1000:,.0f} GB of data, and "
                "the satellites' storage would leave less than that for other analysts. Wait for a job to end, cancel "
                f"one, or ask an operator for `overfly token quota {name} --capture-gb N`",
            )
        if share := shares.exhausted_share(name, job, max(start_s, self._host.now())):
            raise OverLimit(
                "fair_share",
                f"over your fair share: {share}. Submit it again once some of your jobs are delivered, "
                "cancel some, or give it a later not_before_s"
                + (
                    ". An operator can lift the share for an urgent order" if job.priority == "urgent" else ""
                ),
            )


def _check_size(name: str, quota: Quota, held_bytes: int) -> None:
    if held_bytes >= (most_bytes := BYTES_PER_JOB * max(quota.jobs, DEFAULT_QUOTA.jobs)):
        raise OverLimit(
            "jobs",
            f"over quota: your token's jobs under way may take {most_bytes / 1e6:,.0f} MB in the job records, and "
            "have reached that. Wait for one to end, cancel one, use fewer steps or shorter names, or ask an "
            f"operator for `overfly token quota {name} --jobs N` with more than {most_bytes // BYTES_PER_JOB}",
        )


def _check_quota(name: str, quota: Quota, more_gb: float, jobs: int, held_gb: float) -> None:
    if jobs >= quota.jobs:
        raise OverLimit(
            "jobs",
            f"over quota: your token may have {quota.jobs} jobs under way, and has {jobs}. "
            f"Wait for one to end, cancel one, or ask an operator for `overfly token quota {name} --jobs N`",
        )
    if held_gb + more_gb > quota.capture_gb:
        remedy = SPLIT_THE_JOB if more_gb > quota.capture_gb else "Wait for a job to end, cancel one"
        raise OverLimit(
            "capture_gb",
            f"over quota: your token's jobs under way may have {quota.capture_gb:,} GB of data. They have "
            f"{held_gb:,.1f} GB, and this one would add {more_gb:,.1f}: a job counts as the size of its captures, "
            "or of what its steps make of them where that is more. "
            f"{remedy}, or ask an operator for `overfly token quota {name} --capture-gb N`",
        )
