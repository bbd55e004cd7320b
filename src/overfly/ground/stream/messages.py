"""What the sequencer and a shard say to each other, besides `changes.py`. All of it is plain data.

Every write and every plan passes through the sequencer in the order of the stream. Otherwise a plan could be stored
before the repair that freed its slots.
"""

from typing import TYPE_CHECKING, Any, Generic, TypeVar, Union

from overfly.ground.bugs import Bug
from overfly.ground.records.schema import LiveJob
from overfly.ground.stream.changes import AnyChange
from overfly.model.codec import Extensible, Message
from overfly.model.history import JobHistory
from overfly.model.identity import Era
from overfly.model.incident import Failure
from overfly.model.job import Answer, Job, JobRecord
from overfly.model.messages import Telemetry
from overfly.model.plan import Plan, PlanChange, PlanRequest, Progress
from overfly.model.principal import Principal
from overfly.model.refusals import Refusal

# Results


class Verdict(Message, frozen=True):
    is_yes: bool


class Outcome(Message, frozen=True):
    """Plans, which are committed unless they are a trial's, or else why there are none."""

    change: PlanChange | None = None
    refusal: Refusal | None = None


class Refused(Message, frozen=True):
    """A new job has been refused. That has been logged, and this is the answer for its client."""

    answer: Answer


class Requests(Message, frozen=True):
    requests: tuple[PlanRequest, ...]


class Slack(Message, frozen=True):
    slack_s: dict[str, float]


Result = Verdict | Outcome | Refused | Requests | Slack | None
_Result = TypeVar("_Result", bound=Result)


class Request(Message, Generic[_Result], frozen=True):
    """A message that is answered with a result of the given type."""


# From a shard, about a new job


class TakeTurn(Request[Verdict], frozen=True):
    """Asks for a submission's turn, which lasts until `EndTurn`. The verdict is no, at once, if the queue is full."""

    key: str
    who: Principal
    is_urgent: bool
    first_s: float
    wanted_until_s: float


class Wanted(Message, frozen=True):
    """Says until when a try now waits for the answer to a submission."""

    key: str
    until_s: float


class EndTurn(Message, frozen=True):
    key: str


class PlanJob(Request[Outcome | Refused], frozen=True):
    """Asks for the first plan of a job whose turn it is. The shard must then `Save` it or `Withdraw` it."""

    job: Job
    start_s: float
    due_s: float
    era: Era


class Refuse(Request[Refused], frozen=True):
    """Asks for a new job to be refused, for a reason or for a bug that the shard has met."""

    key: str
    priority: str
    refusal: Refusal | None = None
    bug: Bug | None = None


class Withdraw(Message, frozen=True):
    """Says that a new job's plan will not be saved."""

    key: str


class Undecided(Message, frozen=True):
    """Says when the earliest submission began whose client may still be trying."""

    since_s: float


# From a shard, about a live job


class PlanRepair(Request[Outcome], frozen=True):
    """Asks for a new plan that delivers by `by_s`. Once a planner is free, the sequencer sends `AskRepair`."""

    key: str
    by_s: float
    is_trial: bool
    may_overbook: bool


class ExtendStorage(Request[Outcome], frozen=True):
    progress: Progress
    until_s: float


class Revert(Message, frozen=True):
    """Says that a job's new plan will not be saved, so the one in the records holds again."""

    key: str


class Saving(Extensible, frozen=True):
    record: JobRecord
    live: LiveJob | None = None
    """The job's entry, if it has a new plan."""


class Save(Request[None], frozen=True):
    """Asks for these jobs to be written in one transaction."""

    jobs: tuple[Saving, ...]


class SaveEnd(Request[None], frozen=True):
    history: JobHistory
    earliest_due_s: float
    cancelled_by: str


class MarkLogged(Request[None], frozen=True):
    key: str


class Close(Request[Verdict], frozen=True):
    """Asks for an ended job's plan to be released. The verdict is no if that has met a bug."""

    key: str


class Confirm(Request[None], frozen=True):
    """Asks for a new read of the records, which shows that this term is still the latest."""


class SetBack(Message, frozen=True):
    """Says that the nodes in `about` have set a job back, by a cause that has struck since `from_s`."""

    key: str
    kind: str
    about: tuple[str, ...]
    from_s: float


class Evidence(Message, frozen=True):
    """Passes on the failures that a node has reported of a job, for the incidents."""

    key: str
    failures: tuple[Failure, ...]
    from_s: float


class Erred(Message, frozen=True):
    key: str
    bug: Bug


class Unfollow(Message, frozen=True):
    """Says that a bug keeps a job from having a controller, so the sequencer must see to its end."""

    key: str
    bug: Bug


# From the sequencer


class Inherited(Message, frozen=True):
    """Hands over a job of an earlier term. Its controller waits for `Begin`."""

    record: JobRecord
    live: LiveJob
    is_logged: bool


class Begin(Message, frozen=True):
    """Says that the ledger has been rebuilt, and that every inherited job has been handed over."""


class Reported(Message, frozen=True):
    """Passes on a node's telemetry, which has been checked, and which `FleetState` has taken in."""

    telemetry: Telemetry
    changed: tuple[str, ...]
    """The nodes that it shows to have gone down, come back or restarted."""
    strays: tuple[str, ...] = ()
    """The closed jobs that the node holds without a reservation."""


class NodeChanged(Message, frozen=True):
    node: str


class OutageAnnounced(Message, frozen=True):
    node: str


class AskRepair(Request[Requests], frozen=True):
    """Asks for the one request that a `PlanRepair` stands for, as of now and for a plan that starts at `from_s`."""

    key: str
    from_s: float


class AskSlack(Request[Slack], frozen=True):
    """Asks which jobs may make way for an urgent one now, and how much later each may be delivered."""


class AskMoves(Request[Requests], frozen=True):
    """Asks for a request to plan from `from_s` for each of these jobs that may still be moved."""

    keys: tuple[str, ...]
    from_s: float


class Hold(Request[Verdict], frozen=True):
    """Asks whether the jobs of these plans can take them now.

    If so, they stand still until an `Outcome` brings those plans, or until `LetGo`.
    """

    plans: tuple[Plan, ...]


class LetGo(Message, frozen=True):
    keys: tuple[str, ...]


# On the stream

if TYPE_CHECKING:
    _AnyRequest = Request[Any]
else:
    _AnyRequest = Union[tuple(Request.__subclasses__())]  # noqa: UP007


class Asked(Message, frozen=True):
    call: int
    request: _AnyRequest


class Replied(Message, frozen=True):
    call: int
    result: Result = None
    is_unsure: bool = False
    bug: Bug | None = None


ToSequencer = (
    Asked | Replied | Wanted | EndTurn | Withdraw | Undecided | Revert | SetBack | Evidence | Erred | Unfollow
)
ToShard = Asked | Replied | AnyChange | Inherited | Begin | Reported | NodeChanged | OutageAnnounced | LetGo
