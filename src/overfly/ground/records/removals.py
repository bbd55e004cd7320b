"""Makes the three writes that remove things: an owner's deletion, a new policy, and a move of the horizon.

Each is a compare-and-swap that any site may make. It removes nothing from a disk, which `reaper.py` does
afterwards. Every answer about a product follows a linearizable read, so it is 410 at every site from that write on.

A deletion writes a *tombstone*: the job's record once more, with `removed` set. The job's own record never changes.
The tombstone follows it through the stream of changes, into the archive and into backups, and is as safe as it is.

No write removes a product that a job under way reads: see `sequencer/sources.py`. A deletion is turned down, and the
horizon spares it at least until it is needed no more. Nor does the horizon pass a delivery that has yet to be logged.

A site logs `removal_asked` before it writes, so the logs explain every removal, even if the site dies just after.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from overfly.ground.network.membership import Membership
from overfly.ground.network.tickets import IsWaiting
from overfly.ground.records.audit_log import entries_after
from overfly.ground.records.registry import MAX_PER_READ, Registry
from overfly.ground.records.schema import (
    EXPIRY,
    HEAD,
    JOB,
    NEEDED,
    NEEDS,
    TOMBSTONE,
    UNLOGGED,
    decode_record,
    encode,
    head_of,
    policy_of,
    read_all,
    revision_of,
)
from overfly.model.calls.audit_log import AnyEntry, count_key, pool_count_key
from overfly.model.calls.preconditions import Precondition, require, version_of
from overfly.model.calls.principal import Principal
from overfly.model.errors import Unavailable
from overfly.model.events.jobs import Expired, ProductDeleted, RemovalAsked, check_of
from overfly.model.future import Future, spawn
from overfly.model.identity import JobId
from overfly.model.jobs.expiry import DELETED, Expiring, ExpiryPolicy, ExpiryStatus, Horizon
from overfly.model.jobs.job import JobRecord
from overfly.model.messaging.messages import SKEW_S
from overfly.model.ports import Entry, SiteHost, next_turn

DELETIONS = count_key("deletions")
"""Every commit that writes a tombstone writes this key too."""
MAX_COUNTED_SEGMENTS = 300
"""A dry run reads no more segments of the archive than this, which takes about a second."""


@dataclass(eq=False)
class Removals:
    """Every call raises `Unavailable` if this site cannot be sure."""

    _host: SiteHost
    _membership: Membership
    _registry: Registry
    _to_delete: dict[JobId, tuple[str, Future[None]]] = field(default_factory=dict)
    """Who has asked for each deletion that is waiting, and what resolves once it is written."""

    def delete(self, job: JobId, by: str) -> Future[None]:
        """Write an ended job's tombstone, unless its product is gone or needed. Those that wait share one commit."""
        is_idle = not self._to_delete
        _, written = self._to_delete.setdefault(job, (by, Future()))
        if is_idle:
            spawn(self._delete_waiting())
        return written

    async def _delete_waiting(self) -> None:
        failure: Unavailable | None = None
        try:
            while not await self._write_tombstones(
                batch := dict(islice(self._to_delete.items(), MAX_PER_READ))
            ):
                pass
        except Unavailable as error:
            failure = error
        self._to_delete = {job: asked for job, asked in self._to_delete.items() if job not in batch}
        if self._to_delete:
            spawn(self._delete_waiting())
        for _, written in batch.values():
            written.fail(failure) if failure else written.resolve(None)

    async def _write_tombstones(self, batch: Mapping[JobId, tuple[str, Future[None]]]) -> bool:
        """Return False if another write came between the read and the commit."""
        host = self._host
        head, count, pool_count, *needs = await host.records.get_many(
            [HEAD, DELETIONS, pool_count_key("deletions"), *(NEEDED + it.key for it in batch)]
        )
        needed = {job for job, need in zip(batch, needs, strict=True) if need}
        found = await self._registry.records([job.key for job in batch])
        records = [record for record in found if record and record.job_id in batch and not record.removed]
        records = [record for record in records if record.job_id not in needed]
        if not records:
            return True
        acts = [AnyEntry(host.now(), batch[it.job_id][0], "product_deleted", it.key) for it in records]
        put = {TOMBSTONE + it.key: encode(replace(it, removed=DELETED)) for it in records}
        host.log(RemovalAsked(jobs=[record.key for record in records]))
        read = {HEAD: head, DELETIONS: count} | dict.fromkeys(NEEDED + it.key for it in records)
        is_written = await self._commit(read, put | entries_after(count, acts, pool_count))
        for record in records if is_written else ():
            by, check = batch[record.job_id][0], check_of(record.key, record.era)
            host.log(ProductDeleted(record.key, record.era, by, check))
        return is_written

    async def status(self) -> ExpiryStatus:
        policy, head = await self._host.records.get_many([EXPIRY, HEAD])
        return ExpiryStatus(policy_of(policy), head_of(head).horizon)

    async def horizon_for(self, who: Principal) -> Horizon:
        """Return the horizon, with only those spared jobs that `who` may see."""
        horizon = head_of(await self._host.records.get(HEAD)).horizon
        records = await self._registry.records(sorted(horizon.spared))
        return replace(horizon, spared=frozenset(it.key for it in records if it and who.may_see(it)))

    async def set_policy(
        self, policy: ExpiryPolicy, by: str, is_waiting: IsWaiting, precondition: Precondition
    ) -> None:
        """Replace the policy. It is written even if it is the same, so that no earlier try can take effect later."""
        settings = count_key("settings")
        while True:
            old, count = await self._host.records.get_many([EXPIRY, settings])
            require(precondition, version_of(old))
            if not await is_waiting():
                raise Unavailable("nobody waits for the change")
            put = {EXPIRY: encode(policy)}
            if policy != policy_of(old):
                put |= entries_after(
                    count, [AnyEntry(self._host.now(), by, "expiry_changed", "", str(policy))]
                )
            if await self._commit({EXPIRY: old, settings: count}, put):
                return

    async def move_horizon(
        self, head: Entry | None, policy: Entry | None, step_s: float, needs: Entry | None = None
    ) -> None:
        """Move the horizon as far as the policy says, once that is `step_s` or more.

        One clock that runs ahead must not expire everything, so the leader's has to agree with this site's.
        """
        host, membership, before = self._host, self._membership, head_of(head).horizon
        if membership.lead is None or membership.leader in (None, host.name):
            return
        surely_past_s = min(host.now(), membership.lead.sent_s) - SKEW_S
        due = policy_of(policy).horizon_at(surely_past_s)
        after = before.merged(due)
        if max(after.products_s - before.products_s, after.jobs_s - before.jobs_s) < step_s:
            if not before.spared:
                return
            after = before
        else:
            logged_s = await self._logged_until_s()
            after = before.merged(Horizon(min(due.products_s, logged_s), min(due.jobs_s, logged_s)))
        needed = await self._keys_in(NEEDED) if needs else frozenset()
        after = replace(after, spared=await self._to_spare(needed, before.spared, after, due))
        if after != before:
            host.log(RemovalAsked(before_s=after.products_s))
            moved = replace(head_of(head), horizon=after)
            if await self._commit({HEAD: head, EXPIRY: policy, NEEDS: needs}, {HEAD: encode(moved)}):
                fields = after.products_s, after.jobs_s, moved.era, sorted(after.spared)
                host.log(Expired(*fields, check_of(*fields)))

    async def _logged_until_s(self) -> float:
        """Return the end of the earliest job whose delivery may not be in the event log yet, or infinity."""
        records = await self._registry.records(sorted(await self._keys_in(UNLOGGED)))
        return min((it.ended_s for it in records if it and it.ended_s is not None), default=math.inf)

    async def _keys_in(self, prefix: str) -> frozenset[str]:
        entries = read_all(self._host.records, prefix, 1000)
        return frozenset([entry.key.removeprefix(prefix) async for entry in entries])

    async def _to_spare(
        self, needed: frozenset[str], spared: frozenset[str], horizon: Horizon, due: Horizon
    ) -> frozenset[str]:
        """Return the needed products that `horizon` has passed, and the spared ones that are not yet `due` to expire.

        A product leaves these only by expiring or by its deletion, since a restore takes its leaving for that. So it
        stays even if a loss has forgotten its job, has failed it, or has found it again with a later end.
        """

        def is_spared(key: str, record: JobRecord | None) -> bool:
            if record is None:
                return key in spared and due.products_s < horizon.products_s
            if record.removed or not (record.delivery or key in spared):
                return False
            return (
                key in needed or not due.has_passed(record) if horizon.has_passed(record) else key in spared
            )

        if not (keys := sorted(needed | spared)):
            return frozenset()
        records = await self._registry.records(keys)
        return frozenset(key for key, record in zip(keys, records, strict=True) if is_spared(key, record))

    async def _commit(self, read: Mapping[str, Entry | None], put: Mapping[str, bytes]) -> bool:
        expect = {key: revision_of(entry) for key, entry in read.items()}
        return await self._host.records.commit(expect, put) is not None

    async def would_expire(self, policy: ExpiryPolicy) -> Expiring:
        host, archive = self._host, self._registry.archive
        recent = {entry.key: decode_record(entry.value) for entry in await host.records.changed(JOB, 0)}
        await archive.follow(head := head_of(await host.records.get(HEAD)))
        horizon, totals = policy.horizon_at(host.now()), [0.0, 0.0, 0.0]

        async def count(records: list[JobRecord], weight: float) -> None:
            keys = [record.key for record in records if horizon.covers_product(record)]
            for record in filter(None, await self._registry.records(keys)):
                if record.delivery and not record.removed:
                    totals[0] += weight
                    totals[1] += weight * record.delivery.size_mb
                totals[2] += weight * (horizon.covers_job(record) and not head.horizon.covers_job(record))

        sample = range(1, head.count + 1, math.ceil(head.count / MAX_COUNTED_SEGMENTS) or 1)
        for number in sample:
            archived = [job.record for job in (await archive.segment(number)).jobs if not job.record.removed]
            await count([it for it in archived if JOB + it.key not in recent], head.count / len(sample))
            await next_turn(host)
        await count(list(recent.values()), 1)
        return Expiring(round(totals[0]), totals[1], round(totals[2]), is_estimate=sample.step > 1)
