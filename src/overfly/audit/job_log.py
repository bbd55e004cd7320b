"""Groups a record by job: each key's workload lines, the clients' calls about it, and the nodes' events."""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple, TypeVar

from overfly.audit.events import (
    Booked,
    Call,
    Captured,
    Computed,
    Delivered,
    Failed,
    JobEvent,
    Output,
    OutputEvent,
)
from overfly.audit.record import Record
from overfly.audit.tolerance import SKEW_S
from overfly.model.errors import InputError
from overfly.model.jobs.job import DOWNLINK, Job
from overfly.model.jobs.job_format import parse_job

E = TypeVar("E", bound=JobEvent)

ENDINGS = ("delivered", "failed", "cancelled")
ANSWERED = (200, 201, 409, 422)
"""The HTTP codes after which a client does not repeat a submission."""
BATCH_JOBS = 200


class Line(NamedTuple):
    number: int
    at_s: float
    job: Job | None
    """The parsed job, or None if the line is invalid."""


def status_shown(call: Call) -> str | None:
    """Return the job status that the answer to `call` shows, in its body or by its HTTP code, or None."""
    if call.code == 200 and call.call == "product":
        return "delivered"
    if call.code == 200 and call.call == "cancel":
        return "cancelled"
    return call.status if call.code in (200, 201) else None


@dataclass
class JobLog:
    """Everything in a run's record about one job key: its workload lines, API calls and node events."""

    key: str
    lines: list[Line] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    events: list[JobEvent] = field(default_factory=list)
    steps_at: Mapping[str, Sequence[tuple[float, float]]] = field(default_factory=dict, repr=False)
    """The start and end of each step that each node has run, for this job or any other."""

    def all(self, kind: type[E]) -> list[E]:
        return self._by_kind.get(kind, [])  # type: ignore[return-value]

    @cached_property
    def _by_kind(self) -> dict[type[JobEvent], list[JobEvent]]:
        by_kind = defaultdict(list)
        for event in self.events:
            by_kind[type(event)].append(event)
        return by_kind

    @cached_property
    def submits(self) -> list[Call]:
        return [call for call in self.calls if call.call == "submit"]

    @cached_property
    def admission(self) -> Call | None:
        """Return the first call whose answer told a client that the job was admitted."""
        knowing = (call for call in self.calls if call.code in (200, 201))
        return min(knowing, key=lambda call: call.returned, default=None)

    def carried(self, submit: Call) -> list[Line]:
        """Return the workload lines whose job may have been the body of the call `submit`."""
        if submit.line is not None:
            return [line for line in self.lines if line.number == submit.line]
        return [line for line in self.lines if line.at_s <= submit.sent + SKEW_S]

    @cached_property
    def line(self) -> Line | None:
        """Return the workload line of this job: the first valid one that was admitted, or else the first valid one.

        If the calls do not record their line numbers, each refusal before the admission is taken to have been for one
        earlier line.
        """
        valid = [line for line in self.lines if line.job]
        accepted = [call for call in self.submits if call.code in (200, 201)]
        if accepted and accepted[0].line is None:
            refusals = sum(call.code == 409 and call.returned <= accepted[0].sent for call in self.submits)
            valid = valid[refusals:] or valid
        else:
            valid = [line for line in valid if any(call.line == line.number for call in accepted)] or valid
        return valid[0] if valid else None

    @property
    def job(self) -> Job | None:
        return self.line.job if self.line else None

    @cached_property
    def submitted_s(self) -> float:
        sent_s = (call.sent for call in self.submits if self.line in self.carried(call))
        return next(sent_s, self.line.at_s if self.line else 0.0)

    @property
    def earliest_start_s(self) -> float:
        return self.submitted_s + (self.job.not_before_s if self.job else 0)

    @cached_property
    def start_s(self) -> float:
        """The job's start. If it has left that to ground control, `executions.py` checks the choice."""
        chosen_s = (plan.start_s for plan in self.all(Booked) if self.job and self.job.start != "now")
        return max(self.earliest_start_s, next(chosen_s, None) or 0)

    @property
    def due_s(self) -> float:
        return self.start_s + (self.job.deadline_s if self.job else math.inf)

    @cached_property
    def made(self) -> dict[Output, Captured | Computed]:
        """Map each output of the job to the first `captured` or `computed` event that claims to have made it."""
        executions = [event for event in self.events if isinstance(event, Captured | Computed)]
        return {event.output: event for event in reversed(executions)}

    @cached_property
    def endings(self) -> dict[str, float]:
        """Map each final status that the record shows for the job to its earliest time, in order of time."""
        signs = [("delivered", event.t) for event in self.all(Delivered)]
        signs += [("failed", event.t) for event in self.all(Failed)]
        signs += [(shown, call.returned) for call in self.calls if (shown := status_shown(call)) in ENDINGS]
        if any(ending == "cancelled" for ending, _ in signs):
            # No event marks a cancellation, and a request that was never answered may have been the one.
            asked = (call for call in self.calls if call.call == "cancel" and call.code not in (404, 409))
            signs += [("cancelled", call.sent) for call in asked]
        endings: dict[str, float] = {}
        for ending, time_s in sorted(signs, key=lambda sign: sign[1]):
            endings.setdefault(str(ending), time_s)
        return endings

    @property
    def ending(self) -> str | None:
        return next(iter(self.endings), None)

    @property
    def ended_s(self) -> float:
        return next(iter(self.endings.values()), math.inf)

    @property
    def wait_s(self) -> float:
        return self.ended_s - self.start_s if self.ending == "delivered" else math.inf

    @property
    def refused(self) -> bool:
        return not self.admission and any(call.code == 409 for call in self.submits)

    @property
    def accepted_s(self) -> float:
        """When ground control accepted the product. That is logged once it is in the records, which may be later."""
        wait_s = next((event.wait_s for event in self.all(Delivered)), None)
        return min(
            self.endings.get("delivered", math.inf), math.inf if wait_s is None else self.start_s + wait_s
        )

    def may_be_admitted_by(self, time_s: float) -> bool:
        return bool(self.all(Booked)) and any(
            call.code not in (409, 422) and call.sent <= time_s + SKEW_S for call in self.submits
        )

    def plans_during(self, from_s: float, until_s: float) -> list[Booked]:
        """Return the plans that were in force at some time in this span."""
        plans = [plan for plan in self.all(Booked) if plan.t <= until_s + SKEW_S]
        return plans[max(0, sum(plan.t < from_s - SKEW_S for plan in plans) - 1) :]

    def late(self, by_s: float = 0.0) -> bool:
        return self.ending == "delivered" and self.ended_s > self.due_s + by_s

    def require_known_steps(self) -> None:
        """Raise `InputError` if an event names an output that no step of the job makes."""
        steps = {step.id for step in self.job.steps if step.op != DOWNLINK} if self.job else set()
        for event in self.events:
            if isinstance(event, OutputEvent) and event.step not in steps:
                raise InputError(
                    f"job {self.key}: an event of {event.node} names an output of step {event.step!r}, but the job in "
                    "the workload makes none; run `overfly check` on this record to see all that is wrong with it"
                )


class JobLogs(Mapping[str, JobLog]):
    """Every job's log by its key. Each is made anew when it is asked for, so that only those in use take memory."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._lines: dict[str, list[int]] = {}
        self._calls: dict[str, list[Call]] = {}
        for number, line in enumerate(record.workload):
            key = line.job.get("key") if isinstance(line.job, dict) else None
            if isinstance(key, str):
                self._lines.setdefault(key, []).append(number)
        for call in record.calls:
            self._calls.setdefault(call.key or "", []).append(call)
        self._keys = dict.fromkeys((*self._lines, *self._calls, *record.job_events))

    def __getitem__(self, key: str) -> JobLog:
        if key not in self._keys:
            raise KeyError(key)
        record, lines = self._record, [self._line(number) for number in self._lines.get(key, ())]
        return JobLog(key, lines, self._calls.get(key, []), record.job_events.get(key, []), record.steps_at)

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)

    def batches(self) -> list[Iterator[JobLog]]:
        """Divide the logs, in their order, into batches that are each worth a process. There is at least one."""
        keys = list(self)
        return [map(self.__getitem__, keys[i : i + BATCH_JOBS]) for i in range(0, len(keys) or 1, BATCH_JOBS)]

    def _line(self, number: int) -> Line:
        line = self._record.workload[number]
        try:
            return Line(number, line.at_s, parse_job(line.job, self._record.fleet))
        except InputError:
            return Line(number, line.at_s, None)


def gather_job_logs(record: Record) -> list[JobLog]:
    return list(JobLogs(record).values())
