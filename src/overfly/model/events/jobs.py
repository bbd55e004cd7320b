"""The events of a job, from its admission to its removal."""

import zlib
from collections.abc import Mapping, Sequence
from typing import Literal

from msgspec import UNSET, UnsetType, field, json

from overfly.model.events.event import Event
from overfly.model.identity import Era


class JobEvent(Event):
    job: str


class Defined(JobEvent):
    """The leader is about to write a new job. With this, `overfly check` judges the jobs of any client."""

    submitted_s: float
    definition: object


class Admitted(JobEvent):
    """A new job and its plan are in the job records."""

    level = "info"
    priority: str
    owner: str
    submitted_s: float
    era: Era
    check: int = 0
    """The checksum of `job`, `era` and `submitted_s`, by which a restore tells that those are right."""

    def __post_init__(self) -> None:
        self.check = check_of(self.job, self.era, self.submitted_s)


class Refused(JobEvent):
    """Ground control has refused a new job."""

    level = "warning"
    priority: str
    reason: str
    cause: str
    """The kind of reason in a word, such as `cameras`, `fair_share` or `paused`."""


class Pooled(JobEvent):
    """In a run with `--pool`, an order has been admitted as the merging of these shared tiles."""

    cells: Sequence[str]
    start_s: float | UnsetType = UNSET
    """The order's start, if it waits until its captures are possible."""


class DeskAsks(JobEvent):
    """The order desk is about to submit or cancel a job. No client's history has its calls."""

    call: Literal["submit", "cancel"]
    definition: object = UNSET
    """The job that it submits."""


class DeskAnswered(JobEvent):
    """A site has answered the call that its desk made at `asked_s`, with this HTTP status."""

    asked_s: float
    code: int


class Planned(JobEvent):
    """A planner has searched for a plan."""

    ms: float
    repair: bool
    lender: str | UnsetType = UNSET
    """The node whose planner it was, if not the leader's own."""


class Booked(JobEvent):
    """A job's plan, which relies on `nodes`, has been committed."""

    nodes: Sequence[str]
    owner: str
    submitted_s: float
    era: Era
    revision: int
    """The plan's number within its job, from 1. Each step that it adds has this number as its attempt."""
    expected_s: float
    """When the plan delivers."""
    likely_by_s: float | None
    """The time that the job's client is told will be met nine times in ten."""
    spans: Mapping[str, tuple[float, float]]
    """The interval in which the plan uses each node."""
    passes: Sequence[tuple[str, str, float]]
    """The satellite, the station and the start of each pass that the plan uses."""
    room_mb: Mapping[str, float]
    """The room that the plan has booked for the data that it makes on each satellite or sends there."""
    uplink_s: float | UnsetType = UNSET
    """When the plan's commands are to leave the ground, if they are held back."""
    start_s: float | UnsetType = UNSET
    """The job's start, if it waits until its captures are possible."""
    about: Sequence[str] | UnsetType = UNSET
    """If a new leader has taken over a repaired plan, the nodes that the repair was made to avoid."""
    check: int = 0
    """The checksum of `job`, `era` and `submitted_s`, by which a restore tells that those are right."""

    def __post_init__(self) -> None:
        self.check = check_of(self.job, self.era, self.submitted_s)


class Ordered(JobEvent):
    """A node has taken in a command for the job."""

    revision: int
    tasks: Sequence[str] | UnsetType = UNSET
    """If it replaces an earlier command, the steps that have a new task in it."""
    transfers: Sequence[str] | UnsetType = UNSET
    """If it replaces an earlier command, the steps whose outputs have a new transfer in it."""


class Replanned(JobEvent):
    """Ground control has changed the plan of an admitted job."""

    level = "info"
    about: Sequence[str]
    revision: int
    cause: str


class Parked(JobEvent):
    """A job's plan is broken, and ground control will search for another in `for_s`."""

    level = "warning"
    reason: str
    for_s: float


class Work(JobEvent):
    is_capture: bool
    start: float
    end: float


class Drawing(Work):
    """A battery has granted a capture or a step, which began at `start`, its energy until `end`."""


class Abandoned(Work):
    """A capture or a step has run from `start` to `end`, and yields no output."""


class Delivered(JobEvent):
    """Ground control has accepted the job's product. This may be logged more than once."""

    level = "info"
    attempts: Mapping[str, int]
    sha256: str
    priority: str
    owner: str
    submitted_s: float
    era: Era
    wait_s: float
    """The time from the job's start until ground control began to write the delivery to its records."""
    start_s: float | UnsetType = UNSET
    """The job's start, if it waited until its captures were possible."""
    check: int = 0
    """The checksum of `job`, `era` and `submitted_s`, by which a restore tells that those are right."""

    def __post_init__(self) -> None:
        self.check = check_of(self.job, self.era, self.submitted_s)


class Failed(JobEvent):
    """Ground control has given the job up. This may be logged more than once."""

    level = "error"
    reason: str | None


class Cancelled(JobEvent):
    """A client has cancelled the job. This may be logged more than once."""

    level = "info"


class Uploaded(JobEvent):
    """A site has found the job's product whole in the fleet's object store."""

    sha256: str


class Relayed(JobEvent):
    """A part of the job's product has come over a limited line, for a client. It was first asked for at `start`."""

    start: float
    size_mb: float
    source: str = field(name="from")


class Removal(Event):
    jobs: Sequence[str] | UnsetType = UNSET
    before_s: float | UnsetType = UNSET
    """The products of the jobs that ended before this expire."""


class RemovalAsked(Removal):
    """A site is about to remove the products of `jobs` for their owners, or those that have expired."""


class RemovalFound(Removal):
    """A site has read in the job records that these products are removed."""


class ProductDeleted(JobEvent):
    """A site has written an owner's deletion to the job records."""

    level = "info"
    era: Era
    by: str
    check: int
    """The checksum of `job` and `era`. A restore leaves a product out on this line's word, unless that is wrong."""


class Expired(Event):
    """A site has written to the job records that products and jobs expire which ended before these times."""

    products_s: float
    jobs_s: float
    era: Era
    spared: Sequence[str]
    """The jobs whose products outlast that, since other jobs have been reading them."""
    check: int
    """The checksum of the other fields, for a restore."""


def check_of(*fields: object) -> int:
    """Return the checksum of some fields of an event, as they stand in its line."""
    return zlib.crc32(json.encode([float(it) if isinstance(it, int | float) else it for it in fields]))
