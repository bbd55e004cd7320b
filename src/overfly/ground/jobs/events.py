"""What a job controller is told. A `StationReport` is one of these too."""

from msgspec import Struct

from overfly.ground.network.messages import StationReport
from overfly.ground.records.schema import LiveJob
from overfly.model.job import JobRecord
from overfly.model.messages import Report, Telemetry
from overfly.model.plan import Plan, Refusal


class Started(Struct):
    is_inherited: bool = False
    """Whether the job comes from an earlier leader, which may have died before it logged or sent anything."""


class Reported(Struct):
    """A satellite's telemetry has come, with a report on this job."""

    telemetry: Telemetry
    report: Report


class NodeChanged(Struct):
    """A node that the job depends on has gone down, come back or restarted."""

    node: str


class OutageAnnounced(Struct):
    """An operator has announced an outage of a node that the job depends on."""


class StoreOverbooked(Struct):
    """The job's data overbooks this satellite's store: see `overbooking.py`."""

    node: str
    must_end: bool
    """Whether another job will find no room there unless this one is given up now."""


class CancelRequested(Struct):
    pass


class TimerFired(Struct):
    serial: int


class Planned(Struct):
    """The outcome of `RequestPlan` or `ExtendStorage`. A plan has been committed already."""

    outcome: Plan | Refusal | None
    """None if the planners could not keep up."""


class Saved(Struct):
    """The records have what the controller last asked to write, and now say this of the job."""

    record: JobRecord
    live: LiveJob


Event = (
    Started
    | Reported
    | StationReport
    | NodeChanged
    | OutageAnnounced
    | StoreOverbooked
    | CancelRequested
    | TimerFired
    | Planned
    | Saved
)
