"""What the sequencer and a shard say to each other, besides `changes.py`. All of it is plain data.

Every write, plan, telecommand and event passes through the sequencer, in the order of its shard's stream.
"""

from typing import TYPE_CHECKING, Any, ClassVar, Generic, TypeVar, Union

from overfly.ground.bugs import Bug
from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.network import messages as msg
from overfly.ground.network.stations import StationNews
from overfly.ground.network.tickets import Ticket
from overfly.ground.records.schema import LiveJob
from overfly.ground.stream.changes import AnyChange, EvidenceRecalled
from overfly.model.codec import Message
from overfly.model.history import JobHistory
from overfly.model.incident import Failure
from overfly.model.job import Answer, Job, JobRecord
from overfly.model.messages import Telecommand, Telemetry
from overfly.model.plan import CommandRoute, Plan, PlanRequest, Progress
from overfly.model.principal import Principal
from overfly.model.refusals import Refusal
from overfly.model.timeouts import HUNG_WALL_S

# Results


class Verdict(Message, frozen=True):
    is_yes: bool


class Outcome(Message, frozen=True):
    """A plan, which is committed unless it is a trial's, or else why there is none."""

    plan: Plan | None = None
    refusal: Refusal | None = None


class Answered(Message, frozen=True):
    """The answer for a client. If it is a refusal, that has been logged."""

    answer: Answer


class Found(Message, frozen=True):
    record: JobRecord | None


class Requests(Message, frozen=True):
    requests: tuple[PlanRequest, ...]


class Followed(Message, frozen=True):
    """A job as its controller last saw it saved."""

    record: JobRecord
    revision: int


class Account(Message, frozen=True):
    """What a shard has kept from the term before: its settled jobs, and its evidence about failed nodes."""

    jobs: tuple[Followed, ...]
    evidence: EvidenceRecalled


Result = Account | Verdict | Outcome | Answered | Found | Requests | None
_Result = TypeVar("_Result", bound=Result)


class Request(Message, Generic[_Result], frozen=True):
    """A message that is answered with a result of the given type."""

    patience_wall_s: ClassVar[float] = HUNG_WALL_S
    """If the sequencer has not answered for this long, the stream is stuck."""


QUEUED_WALL_S = 30 * HUNG_WALL_S
"""The patience of a request that queues for the planners."""


# From a shard, about a new job


class Find(Request[Found], frozen=True):
    """Asks for a job's record, as a client may be shown it."""

    key: str


class TakeTurn(Request[Verdict | Answered], frozen=True):
    """Asks for a submission's turn, which lasts until `EndTurn`.

    The verdict is no, at once, if the queue is full. A try whose ticket has been overtaken gets its answer instead.
    """

    patience_wall_s: ClassVar[float] = QUEUED_WALL_S
    key: str
    who: Principal
    is_urgent: bool
    first_s: float
    wanted_until_s: float
    ticket: Ticket | None
    is_overdue: bool = False
    """Whether it has been turned away for so long that it is refused if it gets no turn."""


class Wanted(Message, frozen=True):
    """Says until when a try now waits for the answer to a submission."""

    key: str
    until_s: float


class EndTurn(Message, frozen=True):
    key: str


class PlanJob(Request[Outcome | Answered], frozen=True):
    """Asks for the first plan of a job whose turn it is. The shard must then `Save` it or `Revert` it."""

    patience_wall_s: ClassVar[float] = QUEUED_WALL_S
    job: Job
    start_s: float
    due_s: float


class Refuse(Request[Answered], frozen=True):
    """Asks for a new job to be refused, for a reason or for a bug that the shard has met."""

    key: str
    priority: str
    refusal: Refusal | None = None
    bug: Bug | None = None


class Confirm(Request[None], frozen=True):
    """Asks for a new read of the records, which shows that this term is still the latest."""


class HeldUp(Message, frozen=True):
    """Says that a try has taken long to come from this site."""

    site: str


class Undecided(Message, frozen=True):
    """Says when the earliest submission began whose client may still be trying."""

    since_s: float
    behind_s: float = 0.0
    """How long the sequencer's messages wait for the shard."""
    stood_s: float = 0.0
    """How much time the shard's clock of repeats has lost: see `network/repeat_clock.py`."""


# From a shard, about a live job


class PlanRepair(Request[Outcome], frozen=True):
    """Asks for a new plan that delivers by `by_s`. Once a planner is free, the sequencer sends `AskRepair`."""

    patience_wall_s: ClassVar[float] = QUEUED_WALL_S
    key: str
    by_s: float
    is_trial: bool
    may_overbook: bool


class WithdrawRepair(Message, frozen=True):
    """Has a job's `PlanRepair` answered at once and with no plan, unless its answer is on its way."""

    key: str


class ExtendStorage(Request[Outcome], frozen=True):
    progress: Progress
    until_s: float


class Revert(Message, frozen=True):
    """Says that a job's new plan will not be saved, so its whole change is taken back."""

    key: str


class Save(Request[None], frozen=True):
    """Asks for a job to be written, in one transaction with the others that got their plans by the same change.

    It fails with `Unavailable` if that change has been taken back.
    """

    record: JobRecord
    live: LiveJob | None = None
    """The job's entry, if it has a new plan."""


class SaveEnd(Request[Verdict], frozen=True):
    """Asks for a job's end to be written. The verdict is no if `sites` do not bear it out."""

    history: JobHistory
    earliest_due_s: float
    cancelled_by: str
    sites: tuple[str, ...]
    """The sites to ask about the product first, if any: see `sequencer/confirmations.py`."""


class MarkLogged(Request[None], frozen=True):
    key: str


class Close(Request[Verdict], frozen=True):
    """Asks for an ended job's plan to be released. The verdict is no if that has met a bug."""

    key: str


class Log(Message, frozen=True):
    event: str
    fields: dict[str, Any]


class Tell(Message, frozen=True):
    station: str
    message: msg.Message


class Transmit(Message, frozen=True):
    key: str
    satellite: str
    telecommand: Telecommand
    way: CommandRoute


Deed = Log | Tell | Transmit


class Fenced(Message, frozen=True):
    """Deeds that are done once the term and the epoch of the key have been confirmed, and otherwise never."""

    key: str
    deeds: tuple[Deed, ...]


class AwaitDeeds(Request[None], frozen=True):
    """Is answered once all the deeds that came before it have been done."""


class Echo(Request[None], frozen=True):
    """Is answered as soon as it is read."""


class Doubted(Message, frozen=True):
    """Says that a job's plan has broken at these nodes, although none of them is known to have failed."""

    nodes: tuple[str, ...]
    at_s: float


class SetBack(Message, frozen=True):
    """Says that the nodes in `about` have set a job back, by a cause that has struck since `from_s`."""

    key: str
    kind: str
    about: tuple[str, ...]
    from_s: float
    at_s: float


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


class AskAccount(Request[Account], frozen=True):
    """A new sequencer's first message to a shard of the term before."""


class Inherited(Message, frozen=True):
    """Hands over a job as it is saved. It gets a new controller, which waits for `Begin`."""

    record: JobRecord
    live: LiveJob
    is_logged: bool


class Begin(Message, frozen=True):
    """Says that the ledger has been rebuilt, and that every inherited job has been handed over."""

    gone: tuple[str, ...] = ()
    """The jobs in the shard's account that the records do not have."""


class Call(Request[Answered], frozen=True):
    call: msg.Admit | msg.Cancel | msg.AskRuns
    crowded_s: float = 0
    """For how long busy sites may have turned its client away."""


class Reported(Message, frozen=True):
    """Passes on telemetry that `FleetState` has taken in, with the reports on this shard's jobs only."""

    telemetry: Telemetry


class NodeChanged(Message, frozen=True):
    node: str


class OutageAnnounced(Message, frozen=True):
    node: str


class AskRepair(Request[Requests], frozen=True):
    """Asks for the one request that a `PlanRepair` stands for, as of now and for a plan that starts at `from_s`."""

    key: str
    from_s: float


class AskMoves(Request[Requests], frozen=True):
    """Asks for a request to plan from `from_s` for each of these jobs that may still be moved."""

    keys: tuple[str, ...]
    from_s: float


class Hold(Request[Verdict], frozen=True):
    """Asks whether the jobs of these plans can take them now.

    If so, they stand still until a `Move` brings those plans, or until `LetGo`.
    """

    plans: tuple[Plan, ...]
    share: float
    """The share of one write that they may fill."""


class Move(Message, frozen=True):
    plans: tuple[Plan, ...]


class LetGo(Message, frozen=True):
    keys: tuple[str, ...]


# From a shard's own site


class Direct(Message, frozen=True):
    """A station's report that has not come by way of the sequencer."""

    report: msg.StationReport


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
    Asked
    | Replied
    | Deed
    | Fenced
    | Wanted
    | EndTurn
    | HeldUp
    | Undecided
    | Revert
    | WithdrawRepair
    | SetBack
    | Doubted
    | Evidence
    | Erred
    | Unfollow
    | msg.StationReport
)
ToShard = (
    Asked
    | Replied
    | AnyChange
    | StationNews
    | Inherited
    | Begin
    | Reported
    | Direct
    | msg.StationReport
    | msg.HungUp
    | NodeChanged
    | OutageAnnounced
    | RoomTaken
    | Move
    | LetGo
)
