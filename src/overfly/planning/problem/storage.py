"""The storage that a job keeps when its plan is replaced: for the data that it has, and for data that it may have.

Ground control's picture of where a job's data is may be wrong, above all after a fault. So a new plan never has less
room on a satellite than the old one, unless that satellite has reported that the job takes less.
"""

import math
from collections import Counter
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.jobs.plan import Copy, Plan, Progress, Task
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE, parts_of
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import SUNK, UNTIL_JOB_ENDS, Row, Rows


class HeldStorage:
    """Makes the storage reservations for one job's existing data, from `now_s` until it expires at `until_s`."""

    def __init__(
        self, fleet: Fleet, ledger: Ledger, progress: Progress, now_s: float, until_s: float
    ) -> None:
        self._fleet, self._ledger, self._progress = fleet, ledger, progress
        self._now_s, self._until_s = int(now_s), math.ceil(until_s)
        self._old = ledger.unpack(progress.plan.reservations)

    def extended(self, lost: Iterable[Task] = ()) -> Plan:
        """Return a new revision of the job's plan that reserves storage for all its copies of data.

        It is for a job that cannot be repaired yet, whose intermediate outputs stay longer than planned. The revision
        sends no commands, and always fits in the ledger in place of the old one.

        It gives up its share in each `lost` capture that another job holds too. Jobs are repaired one at a time, so
        each would bar the other from that exposure's own time. The last holder keeps the camera for them all.
        """
        plan, stores = self._progress.plan, self.rows_for((*self._progress.copies, *self._progress.leftovers))
        timed, position = self.timed_rows(), {task.output: i for i, task in enumerate(plan.tasks)}
        for step in (position[task.output] for task in lost if task.target and task.start_s > self._now_s):
            is_slot = (timed[:, tl.PURPOSE] == tl.CAPTURE) & (timed[:, tl.STEP] == step)
            if any(len(self._ledger.exposures.holders(row)) > 1 for row in tl.from_array(timed[is_slot])):
                timed = timed[~is_slot]
        rows = self.with_unvacated(np.concatenate((timed, tl.to_array(stores))))
        reservations = self._ledger.pack(plan.job, rows)
        return replace(
            plan, revision=plan.revision + 1, command_routes={}, reservations=reservations, is_repaired=True
        )

    def timed_rows(self) -> Rows:
        """Return the old plan's reservations that have a fixed end.

        Those of storage and queues are flagged `SUNK`, to always fit.
        """
        timed: Rows = self._old[self._old[:, tl.FLAGS] & UNTIL_JOB_ENDS == 0]
        timed[timed[:, tl.PARTS] > 0, tl.FLAGS] = SUNK
        return timed

    def rows_for(self, copies: Iterable[Copy], purpose: int = tl.HOLD) -> list[Row]:
        """Return storage reservations for those of `copies` that are on satellites."""
        tasks, rows = self._progress.plan.tasks, []
        position = {task.output.step: i for i, task in enumerate(tasks)}
        for copy in (
            copy for copy in copies if copy.node != GROUND and not self._fleet.is_station(copy.node)
        ):
            step, (store, parts_per_mb) = position[copy.output.step], self._store(copy.node)
            size_mb = self._fleet.artifact(tasks[step].size_mb).size_of(len(copy.pieces))
            rows.append(self._row(store, int(copy.ready_s), parts_of(size_mb, parts_per_mb), purpose, step))
        return rows

    def with_unvacated(self, rows: Rows) -> Rows:
        """Return a new plan's `rows`, with reservations added for the old plan's storage that may still be in use."""
        parts: Counter[int] = Counter()
        from_s: dict[int, int] = {}
        for row in filter(self._may_be_stranded, tl.from_array(self._old[self._old[:, tl.PARTS] > 0])):
            parts[row.resource] += row.parts
            from_s[row.resource] = min(row.start_s, from_s.get(row.resource, row.start_s))
        for node, size_mb in self._progress.stored_mb.items():
            if self._fleet.is_station(node):
                continue
            store, parts_per_mb = self._store(node)
            parts[store] = parts_of(size_mb, parts_per_mb) if size_mb else 0
        for row in filter(_is_lasting, tl.from_array(rows[rows[:, tl.PARTS] > 0])):
            parts[row.resource] -= row.parts
        more = [
            self._row(store, from_s.get(store, 0), size, tl.VACATE, -1) for store, size in (+parts).items()
        ]
        return np.concatenate((rows, tl.to_array(more)))

    def _may_be_stranded(self, row: Row) -> bool:
        """Return whether an old reservation is for data that its satellite may have to keep.

        Intermediate outputs and relayed pieces count only on a satellite that is down. It may come back with them.
        """
        if _is_lasting(row):
            return True
        node = self._fleet.names[self._ledger.resources.node[row.resource]]
        was_down = row.start_s < self._now_s and self._progress.down_s.get(node, math.inf) <= row.end_s
        return was_down and row.purpose in (tl.HOLD, tl.HOLD_INTERMEDIATE, tl.RELAY)

    def _store(self, node: str) -> tuple[int, float]:
        """Return the resource number of a satellite's store, and the parts of it that one MB takes."""
        resources, number = self._ledger.resources, self._fleet.index[node]
        return int(resources.first[STORE, number]), resources.parts_per_mb[number]

    def _row(self, store: int, from_s: int, parts: int, purpose: int, step: int) -> Row:
        start_s = min(max(from_s, self._now_s), self._until_s - 1)
        return Row(store, start_s, self._until_s, parts, purpose, step, SUNK | UNTIL_JOB_ENDS)


def _is_lasting(row: Row) -> bool:
    return bool(row.flags & UNTIL_JOB_ENDS) and row.purpose not in (tl.HOLD_INTERMEDIATE, tl.RELAY)
