"""Remembers the jobs whose ends this leader has lately written and logged.

Such an end holds for ever, whoever leads by now. So a satellite may be told of it without a look at the records.
"""

from collections import OrderedDict

from overfly.ground.records.registry import Registry
from overfly.model.identity import JobId
from overfly.model.jobs.job import JobRecord
from overfly.model.ports import Clock

KEPT_S = 2 * 3600
"""Nearly every relay that has kept a piece of a job has reported it by then."""


class AnnouncedEnds:
    def __init__(self, clock: Clock, registry: Registry) -> None:
        self._clock, self._registry = clock, registry
        self._ends = OrderedDict[str, tuple[JobId, float]]()

    def add(self, record: JobRecord) -> None:
        ends, now_s = self._ends, self._clock.now()
        while ends and next(iter(ends.values()))[1] < now_s - KEPT_S:
            ends.popitem(last=False)
        ends.setdefault(record.key, (self._registry.latest_of(record), now_s))

    def get(self, key: str) -> JobId | None:
        return end[0] if (end := self._ends.get(key)) else None
