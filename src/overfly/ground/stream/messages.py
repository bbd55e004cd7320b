"""What the sequencer and a shard say to each other, besides `changes.py` and `admission.py`.

All of it is plain data.
Every write, plan and event passes through the sequencer, in the order of its shard's stream.
"""

from typing import TYPE_CHECKING, Any, ClassVar, Union

from overfly.dtn.signatures import Signature
from overfly.ground.bugs import Bug
from overfly.ground.estimation.stores import RoomTaken
from overfly.ground.network import messages as msg
from overfly.ground.network.stations import StationNews
from overfly.ground.records.schema import LiveJob
from overfly.ground.stream import admission
from overfly.ground.stream.changes import AnyChange, EvidenceRecalled
from overfly.ground.stream.requests import QUEUED_WALL_S, Answered, Outcome, Request, Verdict
from overfly.ground.stream.telemetry import Divided
from overfly.model.codec import Extensible, Message
from overfly.model.identity import JobId
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Plan, PlanRequest, Progress
from overfly.model.jobs.sources import NO_NEED, Need, NeedChanged, SourcesChanged
from overfly.model.operations.incident import Failure

# Results


class Requests(Message, frozen=True):
    requests: tuple[PlanRequest, ...]


class Account(Message, frozen=True):
    """What a shard has kept from the term before: its settled jobs, and its evidence about failed nodes."""

    jobs: dict[str, bytes]
    """By key, the `saved_digest` of each job as its controller last saw it saved.

    Whole records would take a new connection three more round trips, for which a new leader waits.
    """
    evidence: EvidenceRecalled


class Done(Message, frozen=True):
    """Confirms a deed."""

    mark: bytes
    """The witnesses' mark of the sequencer's latest write."""


Result = Account | Done | Verdict | Outcome | Answered | Requests | None


# From a shard, about a live job


class PlanRepair(Request[Outcome], frozen=True):
    """Asks for a new plan that delivers by `by_s`. Once a planner is free, the sequencer sends `AskRepair`."""

    patience_wall_s: ClassVar[float] = QUEUED_WALL_S
    key: str
    by_s: float
    is_trial: bool
    may_overbook: bool
    need: Need = NO_NEED
    """What the job knew of its readers when it chose `by_s`."""
    is_optional: bool = False
    """Whether the job's plan is sound, and it only seeks a sooner one."""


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

    record: JobRecord
    history: bytes
    """It is packed as for the records."""
    earliest_due_s: float
    cancelled_by: str
    sites: tuple[str, ...]
    """The sites to ask about the product first, if any: see `sequencer/confirmations.py`."""


class MarkLogged(Request[None], frozen=True):
    key: str


class Close(Request[Verdict], frozen=True):
    """Asks for an ended job's plan to be released. The verdict is no if that has met a bug."""

    key: str


class Log(Request[Done], frozen=True):
    event: str
    fields: dict[str, Any]


class Relay(Request[Done], frozen=True):
    """Asks for a message to be sent to a station as it is. A telecommand in it has been signed."""

    station: str
    encoded: bytes


Deed = Log | Relay


class Fenced(Request[Done], frozen=True):
    """Deeds that are done once the term and the epoch of the key have been confirmed, and otherwise never."""

    key: str
    deeds: tuple[Deed, ...]


class Returned(Message, frozen=True):
    """A station's message that the shard cannot deal with. It counts as sent to the leader by that station."""

    station: str
    encoded: bytes


class Verified(Extensible, frozen=True, array_like=True):
    divided: Divided
    signature: Signature | None


class TelemetryBatch(Message, frozen=True):
    """The satellites' telemetry that has come to a link shard."""

    sound: tuple[Verified, ...]
    doubtful: tuple[bytes, ...]
    """The bodies that it could not verify or believe. The sequencer judges those by itself."""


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


class WatchSources(Message, frozen=True):
    """Asks for word of the jobs whose products a job reads, since it has a new controller or a new sequencer."""

    key: str


class PlanStanding(Message, frozen=True):
    """Says that a job's plan has turned out broken, or that the job has a sound one again."""

    key: str
    lacks_plan: bool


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

    mark: bytes
    """As in `Done`."""
    gone: tuple[str, ...] = ()
    """The jobs in the shard's account that the records do not have."""
    needs: dict[str, Need] = {}
    """When those of its jobs are needed that others read."""


class Changes(Message, frozen=True):
    """A batch of the changes in `changes.py`, in their order."""

    encoded: tuple[bytes, ...]


class Reported(Message, frozen=True):
    """A batch of the nodes' reports on this shard's jobs: see `telemetry.py`."""

    encoded: tuple[bytes, ...]


class StillHeld(Message, frozen=True):
    """Says that a satellite's telemetry of `at_s` lists these jobs of the shard, whose ends have been logged."""

    satellite: str
    at_s: float
    jobs: tuple[JobId, ...]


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
    | admission.ToSequencer
    | Revert
    | WithdrawRepair
    | SetBack
    | Doubted
    | Evidence
    | Erred
    | Unfollow
    | Returned
    | TelemetryBatch
    | WatchSources
    | PlanStanding
)
ToShard = (
    Asked
    | Replied
    | AnyChange
    | StationNews
    | Inherited
    | Begin
    | Changes
    | Reported
    | StillHeld
    | msg.StationReport
    | admission.ToShard
    | NodeChanged
    | OutageAnnounced
    | RoomTaken
    | SourcesChanged
    | NeedChanged
    | Move
    | LetGo
)
