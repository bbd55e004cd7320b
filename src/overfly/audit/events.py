"""The types of the events and API calls in a run's record, and the functions that read them from its files.

A file may be gzipped. A torn last line is ignored, and so are events and fields that are not
defined here. Any other line that cannot be read is an error.
"""

import gzip
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from sys import intern
from typing import Literal, NamedTuple, TypeVar, get_args

import msgspec
from msgspec import Struct, field

from overfly.model.errors import InputError
from overfly.model.inputs.decoding import UNDECODABLE

T = TypeVar("T")


class Output(NamedTuple):
    """The result of one execution of a step, within a job."""

    step: str
    attempt: int

    def __str__(self) -> str:
        return f"{self.step}#{self.attempt}"


class Logged(Struct, tag_field="event", tag=str.lower, gc=False):
    t: float
    node: str


class Started(Logged):
    """A node has started."""


class Elected(Logged):
    """A site has begun to lead. A record need not have this event."""


class Pooled(Logged):
    """An order has been admitted as the merging of these cells."""

    job: str
    cells: tuple[str, ...]


class ClockAhead(Logged, tag="clock_ahead"):
    """The clock of `peer` is ahead of this node's by at least `lead_s`. A record need not have this event."""

    peer: str
    lead_s: float


class Defined(Logged):
    """The leader is about to write a new job. A record need not have this event, or the next."""

    job: str
    submitted_s: float
    definition: object


class Cancelled(Logged):
    job: str


class DeskAsks(Logged, tag="desk_asks"):
    """A site's order desk is about to submit or cancel a job."""

    job: str
    call: Literal["submit", "cancel"]
    definition: object = None


class DeskAnswered(Logged, tag="desk_answered"):
    job: str
    asked_s: float
    code: int


class FleetHeard(Logged, tag="fleet_heard"):
    """A node has heard a version of the fleet, or has found it on its disk. A record need not have this event."""

    version: int
    heard_s: float


class FleetChanged(Logged, tag="fleet_changed"):
    """Ground control has committed a new version of the fleet."""

    version: int
    from_s: float
    at_s: float = 0.0
    by: str = ""
    satellites: tuple[str, ...] = ()
    settled_s: float | None = None
    given_up: tuple[str, ...] = ()
    """The leaving nodes whose data an operator has given up."""
    asked_from_s: float = 0.0
    later: dict[str, object] | None = None
    adds_until_s: float | None = None
    nodes: dict[str, object] | None = None
    orbits: str = ""
    """These are the version itself. Only a record that was merged from a cluster's hosts needs them."""


class PassesDenied(Logged, tag="passes_denied"):
    """An operator has denied a station's passes for a time."""

    station: str
    from_s: float
    until_s: float
    satellite: str | None = None


class DenialWithdrawn(PassesDenied, tag="denial_withdrawn"):
    """It repeats the denial that it ends."""


class Lost(Struct, frozen=True):
    """A `step` at one node, or a contact of two, that a new version or a denial has taken from a plan."""

    nodes: tuple[str, ...]
    start_s: float
    end_s: float
    step: str = ""
    needed_s: float = 0.0
    mbps: float = 0.0
    """Until when the plan needed a standing contact, and at what rate."""


class Failure(Logged):
    """A node has noticed something go wrong with the nodes in `about`, which sets `jobs` back."""

    kind: str
    about: tuple[str, ...] = ()
    jobs: tuple[str, ...] = ()
    step: object = None
    detail: object = None
    lag_s: float = 0.0
    work: str = "timer"
    """For an overrun, how far the node had fallen behind the clock, and with what."""
    attempt: int = 0
    cloud_percent: float = 0.0
    """With `step`, these name a capture that was too cloudy, and say how cloudy."""
    job: str | None = None
    peer: str | None = None
    start: float | None = None
    """With `step`, these name the step, output or contact that was worse than its figure: see `variation.py`."""
    sender: str | None = None
    """The station from which a large output was crossing the line to this one."""
    store: str | None = None
    by: str | None = None
    """The satellite whose room was taken, and the job whose data took that room or a link's time."""
    revision: int | None = None
    commanded: str | None = None
    """If a slow contact has held up a command, these name its plan and the node that it was for."""
    lost: tuple[Lost, ...] = ()


class Incident(Logged):
    """The state of an incident, as the leader tells it to operators. No promise rests on it."""

    id: str
    kind: str
    about: tuple[str, ...]
    state: str
    since_s: float
    until_s: float | None
    failures: dict[str, int]
    jobs: tuple[str, ...]
    """The jobs that it has set back since its last event."""


class RemovalAsked(Logged, tag="removal_asked"):
    """A site is about to remove the products of `jobs` for their owners, or those that have expired by a policy."""

    jobs: tuple[str, ...] = ()
    before_s: float = 0.0
    """The products of the jobs that ended before this expire."""


class RemovalFound(RemovalAsked, tag="removal_found"):
    """A site has read in the job records that these products are removed."""


class ProductDeleted(Logged, tag="product_deleted"):
    """A site has written an owner's deletion to the job records."""

    job: str


class Expired(Logged):
    """A site has written to the job records that the products of the jobs which ended before `products_s` expire."""

    products_s: float


class Disturbance(Logged):
    """A simulation or a test has caused a fault that no file of faults can give."""

    kind: Literal["noise", "lag", "shard"]
    """A message between `nodes` is lost or late, their loops or disks are slow, or a shard there freezes or dies."""
    nodes: tuple[str, ...]
    for_s: float = 0.0
    stops_loop: bool = False
    """Whether a lag holds up its node's loop for all that time, and does not merely make it slow."""


class Fault(Logged):
    """An injected fault has begun, or is about to end."""

    kind: str
    at: float
    phase: Literal["begin", "end"]
    nodes: tuple[str, ...] = ()
    for_s: float | None = None
    struck_s: float | None = None
    """When an operator began to strike a whole host. Its nodes went down between then and the event."""
    links: frozenset[tuple[str, str]] | None = None
    """The only links that a partition cuts, each from one station to another. Only a test cuts less than all."""
    spares_records: bool = False
    """Whether the sites' replicas of the records still reach each other across it."""


class JobEvent(Logged):
    job: str


class Booked(JobEvent):
    """A job's plan, which relies on `nodes`, has been committed."""

    nodes: tuple[str, ...]
    revision: int | None = None
    """The plan's number within its job, from 1.

    Each step that this plan adds has this number as its attempt. The field is optional in a record.
    """
    spans: dict[str, tuple[float, float]] | None = None
    """The interval in which the plan uses each node. The field is optional in a record."""
    passes: tuple[tuple[str, str, float], ...] = ()
    """The satellite, the station and the start of each pass that the plan uses."""
    room_mb: dict[str, float] = {}
    """How much room the plan has booked for the data that it makes on each satellite or sends there."""
    about: tuple[str, ...] = ()
    """If a new leader has taken over a repaired plan, the nodes that the repair was made to avoid."""
    uplink_s: float | None = None
    """When the plan's commands are to leave the ground, if they are held back."""
    start_s: float | None = None
    """The job's start, if it waits until its captures are possible."""
    expected_s: float | None = None
    """When the plan delivers. The field is optional in a record."""
    likely_by_s: float | None = None
    """The time that the job's client is told will be met nine times in ten. The field is optional in a record."""


class Ordered(JobEvent):
    """A node has taken in a command for the job."""

    revision: int | None = None
    tasks: tuple[str, ...] | None = None
    """The steps that have a new task in it. This and `transfers` are None unless it replaces an earlier command."""
    transfers: tuple[str, ...] | None = None
    """The steps whose outputs have a new transfer in it."""


class Replanned(JobEvent):
    """Ground control has changed the plan of an admitted job."""

    about: tuple[str, ...] = ()
    revision: int | None = None
    cause: str = ""


class Delivered(JobEvent):
    """Ground control has accepted the job's product. This may be logged more than once."""

    attempts: dict[str, int]
    sha256: str
    wait_s: float | None = None
    """The time from the job's start until ground control began to write the delivery to its records."""


class Uploaded(JobEvent):
    """A site has found the job's product whole in the fleet's object store."""

    sha256: str | None = None


class SpareDeclined(JobEvent, tag="spare_declined"):
    """A spare that replaces a lost copy has crossed, but this node has the piece already, or cannot take it."""

    sender: str


class Abandoned(JobEvent):
    """A capture or a step of the job has run from `start` to `end`, and yields no output."""

    start: float
    end: float
    is_capture: bool


class Drawing(JobEvent):
    """A battery has granted a capture or a step of the job, which began at `start`, its energy until `end`."""

    start: float
    end: float
    is_capture: bool


class Relayed(JobEvent):
    """A part of the job's product has come over a limited line, for a client. It was asked for at `start`."""

    start: float
    size_mb: float
    source: str = field(name="from")


class Failed(JobEvent):
    """Ground control has given the job up. This may be logged more than once."""

    reason: str | None = None


class OutputEvent(JobEvent):
    step: str
    attempt: int

    @property
    def output(self) -> Output:
        return Output(self.step, self.attempt)


class Captured(OutputEvent):
    """A capture has ended."""

    start: float
    off_nadir_deg: float = 0.0
    azimuth_deg: float = 0.0
    turn_deg: float | None = None
    battery_wh: float | None = None
    aim: tuple[float, float] | None = None


class Computed(OutputEvent):
    """A processing step has ended."""

    start: float
    inputs: dict[str, int]
    battery_wh: float | None = None


class Saved(OutputEvent):
    """Every byte of the output has two durable holders."""


class Previewed(OutputEvent):
    """A client can fetch the preview of this capture."""


class Superseded(OutputEvent):
    """Ground control has chosen another attempt of the step."""


class PieceEvent(OutputEvent):
    offset_mb: float
    size_mb: float

    def covers(self, other: "PieceEvent") -> bool:
        """Return whether this is about the copy that `other` is about, and perhaps about more of that output."""
        is_within = 0 <= other.offset_mb + other.size_mb / 2 - self.offset_mb <= self.size_mb
        return is_within and (other.node, other.output) == (self.node, self.output)


class Stored(PieceEvent):
    """The piece is durable at this node."""

    source: str | None = field(default=None, name="from")


class Kept(PieceEvent):
    """A node that starts has found the piece on its disk."""


class Released(PieceEvent):
    """The node is about to delete the piece."""

    why: str | None = None


class SetAside(PieceEvent, tag="set_aside"):
    """The piece stays on the disk, but cannot be used. A record need not have this event, or the next."""


class ReadAgain(PieceEvent, tag="read_again"):
    """A piece that was set aside has turned out whole."""


Event = (
    Started | FleetChanged | Failure | Incident | Fault | Booked | Ordered | Replanned | Delivered | Failed
    | Captured | Computed | Saved | Superseded | Stored | Kept | Released | SetAside | ReadAgain
    | PassesDenied | DenialWithdrawn | RemovalAsked | RemovalFound | ProductDeleted | Expired | Uploaded
    | Disturbance | SpareDeclined | FleetHeard | Abandoned | Drawing | Relayed | Elected | Previewed | Pooled
    | DeskAsks | DeskAnswered | Defined | Cancelled | ClockAhead
)  # fmt: skip


class Call(Struct, gc=False):
    """A line of `history.jsonl`."""

    client: str | int
    call: Literal["submit", "status", "product", "cancel"]
    sent: float
    returned: float
    code: int | None = None
    key: str | None = None
    site: str | None = None
    status: str | None = None
    reason: str | None = None
    sha256: str | None = None
    line: int | None = None
    """The line of the workload that a submission carries, counted from 0. A record may lack it."""
    lag_s: float = 0.0
    """For a submission, how late the clients' own timer fired."""

    def __str__(self) -> str:
        return f"{self.call} at {self.site} ({self.sent:.1f} to {self.returned:.1f} s)"


class _Named(Struct):
    event: str


_NAMES = {kind.__struct_config__.tag for kind in get_args(Event)}
_decode_known = msgspec.json.Decoder(Event).decode
_decode_name = msgspec.json.Decoder(_Named).decode


def read_events(path: Path, only: str | None = None) -> Iterator[Event]:
    """Read the events in a file. If `only` is a job's key, lines about neither that job nor a fault are skipped."""
    decode = _decode_event
    if only is not None and only.isascii() and only.isprintable():
        quoted = msgspec.json.encode(only)

        def decode(line: bytes) -> Event | None:
            return _decode_event(line) if quoted in line or b'"fault"' in line else None

    return (event for event in _decoded(path, decode) if event is not None)


def read_calls(path: Path) -> list[Call]:
    return list(_decoded(path, msgspec.json.Decoder(Call).decode))


def read_lines(path: Path) -> Iterator[bytes]:
    try:
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            yield from file
    except (OSError, EOFError, zlib.error) as error:
        raise InputError(f"{path}: cannot be read ({error}). Copy the record again.") from None


def _decode_event(line: bytes) -> Event | None:
    try:
        event: Event = _decode_known(line)
    except msgspec.ValidationError:
        if _decode_name(line).event in _NAMES:
            raise
        return None
    # A day has millions of events and only thousands of names: sharing them halves the memory.
    event.node = intern(event.node)
    if isinstance(event, OutputEvent):
        event.job, event.step = intern(event.job), intern(event.step)
    return event


def _decoded(path: Path, decode: Callable[[bytes], T]) -> Iterator[T]:
    torn = None
    for number, line in enumerate(read_lines(path), 1):
        if line.isspace():
            continue
        if torn:
            raise InputError(f"{torn}. Only the last line of a file may be torn.")
        try:
            yield decode(line)
        except msgspec.ValidationError as error:
            raise InputError(
                f"{path}, line {number}: {error}. The reference lists each event's fields."
            ) from None
        except UNDECODABLE as error:
            torn = f"{path}, line {number}: {error}"
