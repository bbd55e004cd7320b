"""What a job controller asks to be done. `runner.py` does it, in the order asked."""

import math

from msgspec import Struct

from overfly.ground.network.messages import Message
from overfly.ground.records.schema import LiveJob
from overfly.model.history import Cause, JobHistory
from overfly.model.job import JobRecord
from overfly.model.messages import Telecommand
from overfly.model.plan import CommandRoute, Plan, Progress


class Log(Struct):
    """Add an event about this job to the record of the run."""

    event: str
    fields: dict[str, object]


class LogFailure(Struct):
    """Log that a failure of these nodes has set the job back."""

    kind: str
    about: list[str]


class SendToSatellite(Struct):
    satellite: str
    telecommand: Telecommand
    way: CommandRoute


class SendToStation(Struct):
    station: str
    message: Message


class SetTimer(Struct):
    """Answer with `TimerFired` at this time."""

    at_s: float
    serial: int


class AnswerCancellations(Struct):
    """Tell the clients that are waiting to cancel the job how it has ended."""


class RequestPlan(Struct):
    """Have the rest of the job planned, and answer with `Planned`."""

    cause: Cause
    basis: Plan
    """The plan whose tasks and data the new one builds on."""
    about: list[str]
    """The nodes that are the reason for it."""
    by_s: float = math.inf
    """A plan that delivers later than this is of no use."""
    otherwise: "RequestPlan | None" = None
    """What to ask for if there is no such plan."""


class ExtendStorage(Struct):
    """Commit the same plan with storage for its copies until this time, and answer with `Planned`."""

    progress: Progress
    until_s: float


class Save(Struct):
    """Write the job's record, and its plan if that is new. This and the next two are answered with `Saved`."""

    record: JobRecord
    live: LiveJob | None = None


class SaveEnd(Struct):
    history: JobHistory
    earliest_due_s: float


class MarkLogged(Struct):
    """Write that the job's end has been logged."""


class Close(Struct):
    """Delete the job's plan from the records, release its reservations, and forget it."""


Action = (
    Log
    | LogFailure
    | SendToSatellite
    | SendToStation
    | SetTimer
    | AnswerCancellations
    | RequestPlan
    | ExtendStorage
    | Save
    | SaveEnd
    | MarkLogged
    | Close
)
