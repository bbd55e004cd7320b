"""Works out when each source is needed, from the plans and deadlines of its readers, and tells its controller.

A reader lets its sources take half of the time that it has to spare. It keeps the other half, since it must then be
planned again, and may find the stations busier. A reader that is itself read passes its own need on.

Nothing is stored. A new leader works it out from the readers' entries, before it hands any job to a shard.
"""

import math
from collections.abc import Callable
from typing import Protocol

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.job import CAPTURE, Job, JobRecord
from overfly.model.jobs.sources import NO_NEED, Need, NeedChanged
from overfly.model.timeouts import BEAT_WALL_S

_AS_PLANNED = Need(first_s=-math.inf)
"""The need of a reader that is being planned. It counts on its sources' present plans."""


class Saved(Protocol):
    record: JobRecord
    live: LiveJob


class Needs:
    def __init__(
        self, state: FleetState, under_way: Callable[[str], Saved | None], tell: Callable[[NeedChanged], None]
    ) -> None:
        self._state, self._under_way, self._tell = state, under_way, tell
        self._readers: dict[str, dict[str, Need]] = {}
        """For each source, what each of its readers needs."""
        self._needs: dict[str, Need] = {}

    def of(self, key: str) -> Need:
        return self._needs.get(key, NO_NEED)

    def has_overtaken(self, key: str, known: Need, by_s: float) -> bool:
        """Return whether a plan that delivers by `by_s` could be too late for a reader that came after `known`."""
        return self.of(key).first_s < min(known.first_s, by_s) and by_s < math.inf

    def expect(self, reader: Job) -> None:
        """Note a reader that is about to be planned."""
        for key in reader.source_keys:
            self._readers.setdefault(key, {})[reader.key] = _AS_PLANNED
        self._pass_on(list(reader.source_keys))

    def follow(self, key: str) -> None:
        """Note that a job has a new plan, or has ended. It may be a source, a reader, or both."""
        self._pass_on([key, *self._note_reader(key)])

    def forget(self, reader: Job) -> None:
        for key in (key for key in reader.source_keys if key in self._readers):
            self._readers[key].pop(reader.key, None)
            if not self._readers[key]:
                del self._readers[key]
        self._pass_on(list(reader.source_keys))

    def _pass_on(self, keys: list[str]) -> None:
        """A chain of readers may be longer than the stack is deep."""
        while keys:
            if (need := self._of_all_readers(key := keys.pop())) != self.of(key):
                self._needs[key] = need
                if need is NO_NEED:
                    del self._needs[key]
                if self._under_way(key):
                    self._tell(NeedChanged(key, need))
                    keys += self._note_reader(key)

    def _of_all_readers(self, key: str) -> Need:
        """No need is sooner than the source's plan, and none outlasts the windows of its captures."""
        if key not in self._readers or (source := self._under_way(key)) is None:
            return NO_NEED
        needs, live, epoch = self._readers[key].values(), source.live, self._state.fleet.epoch
        closes_s = (step.window_s(epoch)[1] for step in live.job.steps if step.op == CAPTURE)
        return Need(
            max(live.plan.delivery_s, min(need.first_s for need in needs)),
            min(max(closes_s, default=math.inf), max(need.last_s for need in needs)),
        )

    def _note_reader(self, key: str) -> tuple[str, ...]:
        """Work out what a job needs of its sources, and return their keys."""
        if (reader := self._under_way(key)) is None or not (job := reader.live.job).product_steps:
            return ()
        state, own, plan = self._state, self.of(key), reader.live.plan
        spare_s = max(0, own.needed_by_s(reader.record, reader.live.unseen_s) - plan.delivery_s)
        lead_s = state.fleet.policy.stations.taking_s + state.wall(BEAT_WALL_S)
        takings = (task for task in plan.tasks if job.step[task.output.step].job)
        for task in sorted(takings, key=lambda task: -task.start_s):  # The first taking of a product counts.
            need = Need(math.floor(task.start_s - lead_s + spare_s / 2), own.wanted_until_s(reader.record))
            if key in (readers := self._readers.get(job.step[task.output.step].job, {})):
                readers[key] = need
        return job.source_keys
