"""What every rule is given: the record, what was done to the nodes, and where to report."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from overfly.audit.events import Failure, JobEvent, Ordered, Replanned
from overfly.audit.outages import Outages
from overfly.audit.record import Record
from overfly.audit.tolerance import Tolerance
from overfly.audit.verdict import Verdict
from overfly.traffic.workload import run_limit_s


class Word(NamedTuple):
    dated_s: float
    heard_s: float


class Case:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.fleet = record.fleet
        self.stations = frozenset(station.name for station in record.fleet.stations)
        self.tolerance = Tolerance.at(0 if record.summary.simulated else record.summary.speed)
        self.outages = Outages(record)
        self.verdict = Verdict()
        self.flag = self.verdict.flag
        self.noticed: defaultdict[tuple[str, str], list[Word]] = defaultdict(list)
        """When a node had word of trouble at another."""
        self.setbacks: defaultdict[str, list[Failure]] = defaultdict(list)
        """The failures that name each job."""
        for failure in record.failures:
            for other in failure.about:
                self.noticed[failure.node, other].append(Word(failure.t, failure.t))
            for key in failure.jobs:
                self.setbacks[key].append(failure)
        for events in record.job_events.values():
            self._follow_repairs(events)
        self.overruns = [failure for failure in record.failures if failure.kind == "overrun"]
        self.overruns_s = [overrun.t for overrun in self.overruns]
        self.ran_out = record.end_s >= run_limit_s(record.workload, record.fleet) - self.tolerance.act_s
        self.ends_without_control = self.outages.control_is_out(record.end_s, self.tolerance.act_s)

    def _follow_repairs(self, events: Sequence[JobEvent]) -> None:
        """An order brings word of the nodes that its plan, and each plan before it, was made to get round."""
        repairs = [event for event in events if isinstance(event, Replanned)]
        for order in (event for event in events if repairs and isinstance(event, Ordered)):
            for repair in repairs:
                if repair.revision is not None and repair.revision <= (order.revision or 0):
                    for other in repair.about:
                        self.noticed[order.node, other].append(Word(repair.t, order.t))
