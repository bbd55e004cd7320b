"""Keeps an ended job's storage reserved until each satellite has said that it is free.

A satellite may not delete saved data before it hears that the job has ended, and a fault can keep it from hearing.
So when the job is closed, its plan goes, and its storage is extended until the data expires. That stays in
the ledger and in the records. It is freed satellite by satellite, as their telemetry stops listing the job.

Most satellites report often enough anyway. The others, and those that still list the job, are told again that it has
ended, and they answer that.

A satellite that is down may never answer. No plan uses it, so its reservations are dropped. It may come back with that
data, and after a restart it cannot evict anything that it finds on its disk. While such data is more than its
reservations and its spare storage hold, it is kept out of new plans.

The job's booked passes stay reserved in the same way until they are over, since their ends may have pointed for them.

Lone pieces have the first claim on the room that is freed here: see `loans.py`.
"""

import math
from collections.abc import Awaitable, Callable, Container, Iterable
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.records.schema import HEAD, VACATING, LiveJob, head_of, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.stores.loans import Loans, may_report
from overfly.ground.stream.changes import StoreJudged, StoreReported
from overfly.ground.uplink import Uplinks
from overfly.model.identity import Era, JobId
from overfly.model.jobs.plan import Reservations
from overfly.model.messaging.messages import (
    EndJobs,
    Telemetry,
)
from overfly.model.ports import Reads, SiteHost, sleep
from overfly.model.shares import Share, Shares
from overfly.resources import timelines as tl
from overfly.resources.timelines import Rows

JOBS_PER_WRITE = 100
"""It stays within etcd's 128 operations per transaction."""
JOBS_PER_READ = 2000
_SUMS_KEPT = 2048
"""A satellite that has restarted lists the same jobs in each report."""


class _Unvacated(NamedTuple):
    """What one ended job still has reserved."""

    rows: Rows
    """The reservations of storage."""
    passes: Rows
    since_s: dict[str, float]
    """The satellites concerned. Only a report after the time given can free the room, as data was still due."""
    era: Era
    """The era of the job, or a later one in which it still had its key."""
    closed_s: float
    """When the job was closed, or found by this leader. Its satellites were told of its end at about that time."""

    @property
    def is_empty(self) -> bool:
        return not (self.since_s or len(self.passes))


class Vacating:
    """The ended jobs that still have storage reserved."""

    def __init__(
        self, host: SiteHost, state: FleetKeeper, writer: FencedWriter, committer: Committer, uplinks: Uplinks
    ) -> None:
        self._host, self._state, self._committer, self._uplinks = host, state, committer, uplinks
        self._writer, self._ledger = writer, committer.ledger
        self._jobs: dict[str, _Unvacated] = {}
        self._answers_due_s: dict[str, float] = {}
        self._stored_mb = lru_cache(_SUMS_KEPT)(self._add_up_stored_mb)
        self._loans = Loans(host, state, writer, committer, uplinks)

    async def recover(self, records: Reads, log_bug: Callable[[str, Bug], None]) -> None:
        """Reserve the storage that the records say was not yet vacated under the last leader.

        An entry that raises counts as empty, and so is deleted.
        """
        await self._loans.recover(records)
        era = head_of(await records.get(HEAD)).era
        async for entry in read_all(records, VACATING, JOBS_PER_READ):
            key = entry.key.removeprefix(VACATING)
            try:
                # A node may have been retired since.
                reservations = self._ledger.known_part(Reservations(key, entry.value))
                self._jobs[key] = self._unvacated(reservations, {}, era)
                self._committer.release([reservations])
            except Exception as error:
                log_bug(key, Bug.of(error))
                self._jobs[key] = self._unvacated(Reservations(key), {}, era)

    async def close(self, live: LiveJob, expires_s: float) -> None:
        """Take an ended job's plan out of the records and the ledger, except for the storage that may be in use."""
        key, unvacated = (
            live.job.key,
            self._unvacated(live.plan.reservations, live.last_uses_s(), live.plan.era),
        )
        unvacated.rows[:, tl.END] = np.maximum(unvacated.rows[:, tl.END], math.ceil(expires_s))
        left = self._left(key, unvacated)
        remaining = self._pack(key, left)
        # No plan may take the added room during the write. One that takes the freed room is written after it.
        self._committer.release([remaining])
        await self._writer.close(remaining)
        if remaining.packed:
            self._jobs[key] = left

    def heard(self, telemetry: Telemetry, open_jobs: Container[str]) -> list[str]:
        """Take in a satellite's report on its store. Return the closed jobs that it holds without a reservation."""
        state, node = self._state, telemetry.node
        if not state.publish(StoreReported(replace(telemetry, missed_contacts=(), steps=(), links=()))):
            return []
        strays = [
            key
            for key in telemetry.stored_mb
            if key not in open_jobs and not (key in self._jobs and node in self._jobs[key].since_s)
        ]
        spare_mb = state.fleet.capabilities[node].storage_mb - state.fleet.plannable_storage_mb(node)
        is_overfull = False
        stuck_mb = telemetry.found_mb | {key: telemetry.stored_mb[key] for key in strays}
        if sum(stuck_mb.values()) > spare_mb:
            unreserved_mb = sum(max(0, mb - self._reserved_mb(key, node)) for key, mb in stuck_mb.items())
            is_overfull = unreserved_mb > spare_mb
        if is_overfull != (node in state.stores.overfull):
            state.publish(StoreJudged(node, is_overfull))
        return strays

    def _reserved_mb(self, key: str, node: str) -> float:
        """Return how much storage the job has reserved on `node` until it ends."""
        return self._stored_mb(held.packed, node) if (held := self._ledger.held.get(key)) else 0.0

    def _add_up_stored_mb(self, packed: bytes, node: str) -> float:
        rows, number = self._ledger.unpack(Reservations("", packed)), self._state.fleet.index[node]
        is_there = self._ledger.resources.node[rows[:, tl.RESOURCE]] == number
        parts = rows[is_there & (rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0), tl.PARTS].sum()
        return float(parts / self._ledger.resources.parts_per_mb[number])

    async def watch(self, review_overstays: Callable[[Shares], Awaitable[dict[str, float]]]) -> None:
        """For as long as this site leads, free the storage that has been vacated and ask about the rest."""
        while self._state.term.is_open:
            await sleep(self._host, self._state.fleet.policy.transfers.vacate_check_s)
            await self._host.shares.turn(Share.REVIEWS)
            lefts = {key: self._left(key, old) for key, old in self._jobs.items()}
            changed = [key for key, left in lefts.items() if left is not self._jobs[key] or left.is_empty]
            self._ask(lefts.items())
            for first in range(0, len(changed), JOBS_PER_WRITE):
                await self._free({key: lefts[key] for key in changed[first : first + JOBS_PER_WRITE]})
            await self._loans.review(await review_overstays(self._host.shares))

    def _unvacated(self, reservations: Reservations, last_uses_s: dict[str, float], era: Era) -> _Unvacated:
        """Return the part of a job's `reservations` that can outlast its plan."""
        rows, now_s = self._ledger.unpack(reservations), self._state.now_s
        stores = rows[rows[:, tl.FLAGS] & tl.UNTIL_JOB_ENDS > 0]
        since_s = {node: min(last_uses_s.get(node, now_s), now_s) for node in self._nodes(stores)}
        return _Unvacated(stores, rows[rows[:, tl.PURPOSE] == tl.PASS], since_s, era, now_s)

    def _left(self, key: str, old: _Unvacated) -> _Unvacated:
        """Return `old` without past passes, expired data, and the satellites that are gone or free of the job."""
        state, has_expired = self._state, self._state.now_s > old.rows[:, tl.END].max(initial=0)
        since_s = {
            node: time_s
            for node, time_s in old.since_s.items()
            if not has_expired and may_report(node, state) and state.stores.since(node, key, time_s) != 0
        }
        passes = old.passes[old.passes[:, tl.END] > state.now_s]
        if len(since_s) == len(old.since_s) and len(passes) == len(old.passes):
            return old
        rows = old.rows[[node in since_s for node in self._nodes(old.rows)]]
        return old._replace(rows=rows, passes=passes, since_s=since_s)

    async def _free(self, lefts: dict[str, _Unvacated]) -> None:
        remaining = [self._pack(key, left) for key, left in lefts.items()]
        await self._writer.write(
            {VACATING + r.owner: r.packed for r in remaining if r.packed},
            tuple(VACATING + r.owner for r in remaining if not r.packed),
        )
        self._committer.release(remaining)
        self._jobs = {key: left for key, left in (self._jobs | lefts).items() if not left.is_empty}

    def _ask(self, lefts: Iterable[tuple[str, _Unvacated]]) -> None:
        """Tell each satellite that has owed an answer for a while which of its jobs have ended."""
        state, ended = self._state, dict[str, list[JobId]]()
        before_s = state.now_s - 2 * state.fleet.policy.transfers.vacate_check_s
        overdue = set()
        for key, left in lefts:
            for node in left.since_s:
                ended.setdefault(node, []).append(JobId(key, left.era))
                if left.closed_s < before_s:
                    overdue.add(node)
        for node in sorted(overdue):
            if self._answers_due_s.get(node, 0) <= state.now_s and state.term.is_open:
                way = self._uplinks.send(node, EndJobs(tuple(ended[node])))
                self._answers_due_s[node] = self._uplinks.router.awaited(node, way).answer_due_s

    def _nodes(self, rows: Rows) -> list[str]:
        return [
            self._state.fleet.names[node]
            for node in self._ledger.resources.node[rows[:, tl.RESOURCE]].tolist()
        ]

    def _pack(self, key: str, left: _Unvacated) -> Reservations:
        rows = np.concatenate((left.rows, left.passes))
        return self._ledger.pack(key, rows) if len(rows) else Reservations(key)
