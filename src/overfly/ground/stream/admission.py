"""What the sequencer and a shard say to each other about a new job, and about a client's call."""

from typing import ClassVar

from overfly.ground.bugs import Bug
from overfly.ground.network import messages as msg
from overfly.ground.network.tickets import Ticket
from overfly.ground.stream.requests import QUEUED_WALL_S, Answered, Outcome, Request, Verdict
from overfly.model.calls.principal import Principal
from overfly.model.codec import Message
from overfly.model.jobs.job import Job, JobRecord
from overfly.model.jobs.refusals import Refusal


class Found(Message, frozen=True):
    record: JobRecord | None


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


class Call(Request[Answered], frozen=True):
    call: msg.Admit | msg.Cancel | msg.AskRuns
    crowded_s: float = 0
    """For how long busy sites may have turned its client away."""


Result = Found
ToSequencer = Wanted | EndTurn | HeldUp | Undecided
ToShard = msg.HungUp
