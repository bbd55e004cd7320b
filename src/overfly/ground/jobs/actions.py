"""The actions that a job controller returns. `runner.py` carries them out in order."""

import math
from typing import Literal

from msgspec import Struct

from overfly.ground.network.messages import Message
from overfly.ground.records.schema import LiveJob
from overfly.model.events.event import Event
from overfly.model.events.failures import Failure
from overfly.model.jobs.history import Cause, JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import CommandRoute, Plan, Progress
from overfly.model.messaging.messages import NoteSightings, SuspectCopies, Telecommand


class Log(Struct):
    """Write an event about this job to the event log."""

    event: Event


class DoubtCopies(Struct):
    """Have the other shards doubt the copies at nodes that are only suspects, as they do at those that are blamed."""

    nodes: tuple[str, ...]


class LogFailure(Struct):
    """Log that a failure has set the job back. `setbacks.py` says when."""

    failure: Failure


class SendToSatellite(Struct):
    satellite: str
    telecommand: Telecommand
    way: CommandRoute


class Notify(Struct):
    """Put word of other holders in the satellite's next bulletin, which finds its own route."""

    satellite: str
    word: SuspectCopies | NoteSightings


class SendToStation(Struct):
    station: str
    message: Message


class IfStillLeading(Struct):
    """Carry out these actions once the records have confirmed that this site still leads, and otherwise never.

    They follow from no write, so nothing else would stop a deposed leader that acts on a plan which has been replaced.
    """

    actions: tuple["Action", ...]


class SetTimer(Struct):
    """Send the controller a `TimerFired` event with this `serial` at the time `at_s`."""

    at_s: float
    serial: int


class AnswerCancellations(Struct):
    """Tell the clients that are waiting to cancel the job how it has ended."""


class Terms(Struct, frozen=True):
    """What one search for a new plan builds on, and what it must achieve."""

    basis: Plan
    """The plan whose tasks and data the new one builds on."""
    by_s: float = math.inf
    """The latest acceptable delivery time. A plan that delivers later is rejected."""
    settle: frozenset[str] = frozenset()
    """The tiles that are to be made from their clearest capture, whatever their limits on cloud."""
    caution: Literal["slack", "usual", "lenient"] = "usual"
    """With `slack`, the plan leaves slack after a step that is behind. If `lenient`, it may use nodes that could not
    read a scene for this job.
    """
    full_s: dict[str, float] = {}
    """The stores that the plan must do without, since other data is in their room, and from when it needed that."""
    took_s: dict[str, float] = {}
    """How long slow steps have taken. All that has not begun is planned afresh, with slots for steps as slow."""
    starts_over: bool = False
    """Whether `basis` has none of the job's data, so that the plan may deliver after that data has expired."""
    heeds_outages: bool = True
    """Whether the plan must keep clear of announced outages."""


class RequestPlan(Struct):
    """Ask the planner for a new plan for the rest of the job. The controller gets the result as a `Planned` event."""

    cause: Cause
    about: list[str]
    """The nodes whose failure or planned outage is the reason for the new plan."""
    terms: Terms
    fallbacks: tuple[Terms, ...] = ()
    """The terms to ask for next, in order, if there is no plan on these."""
    is_trial: bool = False
    """Whether this only asks if there is such a plan. The one that comes back is not committed."""

    def on(self, terms: Terms, *fallbacks: Terms) -> "RequestPlan":
        """Return a request for the same reason, on other terms."""
        return RequestPlan(self.cause, self.about, terms, fallbacks)


class WithdrawRequest(Struct):
    """Have the `RequestPlan` that is under way answered at once. It gets no plan, unless one is committed already."""


class ExtendStorage(Struct):
    """Extend the storage reservations for the job's data to `until_s`. The controller then gets a `Planned` event."""

    progress: Progress
    until_s: float


class Save(Struct):
    """Write the job's record, and its plan if `live` is given. The controller then gets a `Saved` event."""

    record: JobRecord
    live: LiveJob | None = None


class SaveEnd(Struct):
    """Write the job's end. The controller then gets `Saved`, or `Unconfirmed` if `sites` do not bear it out."""

    history: JobHistory
    earliest_due_s: float
    sites: tuple[str, ...] = ()
    """The sites to ask about the product first: see `sequencer/confirmations.py`."""


class MarkLogged(Struct):
    """Note in the records that the job's end is in the event log. The controller then gets a `Saved` event."""


class Close(Struct):
    """Delete the job's plan from the records, release its reservations but for storage still in use, and forget it."""


Action = (
    Log
    | LogFailure
    | DoubtCopies
    | SendToSatellite
    | Notify
    | SendToStation
    | IfStillLeading
    | SetTimer
    | AnswerCancellations
    | RequestPlan
    | WithdrawRequest
    | ExtendStorage
    | Save
    | SaveEnd
    | MarkLogged
    | Close
)
