"""The events that a job controller handles. Some messages, such as `StationReport`, are events too."""

from msgspec import Struct

from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.network.messages import StationReport
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Plan
from overfly.model.jobs.refusals import Refusal
from overfly.model.jobs.sources import SourcesChanged
from overfly.model.messaging.messages import Report, Telemetry


class Started(Struct, frozen=True):
    is_inherited: bool = False
    """Whether the job comes from an earlier leader, which may have died before it logged or sent anything."""


class Reported(Struct):
    """A satellite's telemetry has come, with a report on this job."""

    telemetry: Telemetry
    report: Report


class NodeChanged(Struct, frozen=True):
    """A node that the job depends on has gone down, come back or restarted."""

    node: str


class OutageAnnounced(Struct, frozen=True):
    """An operator has announced an outage of a node that the job depends on."""


class OrbitsChanged(Struct, frozen=True):
    """The fleet has a new version."""


class CancelRequested(Struct):
    pass


class TimerFired(Struct):
    serial: int


class Planned(Struct):
    """The outcome of `RequestPlan` or `ExtendStorage`. A plan is already committed, unless it is a trial's."""

    outcome: Plan | Refusal | None
    """The new plan, the reason why there is none, or None if the planners could not keep up."""


class Moved(Struct):
    """The job has taken part in an exchange. Its new plan is already committed to the ledger."""

    plan: Plan


class Saved(Struct):
    """The controller's last write has been committed. `record` and `live` are the job's state as now stored."""

    record: JobRecord
    live: LiveJob


class Unconfirmed(Struct):
    """The job's end has not been written, since the sites did not bear it out. Their answers have come as news."""


class NeedLapsed(Struct, frozen=True):
    """The reader with the latest deadline has ended, so the job may have to be given up sooner."""


News = (
    Reported
    | StationReport
    | NodeChanged
    | OutageAnnounced
    | RoomTaken
    | OrbitsChanged
    | CancelRequested
    | SourcesChanged
    | NeedLapsed
)
"""The events that come from outside, and so at any time."""

Event = Started | News | TimerFired | Planned | Moved | Saved | Unconfirmed
