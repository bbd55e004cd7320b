"""The telecommands and the telemetry that ground control and a satellite exchange.

A station that takes commands exchanges the same, and is then the satellite of what is said below.

Both sides send whole states, never changes. A command is everything that one job needs from one satellite, and a
report is everything that the satellite has of that job. So a control bundle may be lost, repeated or overtaken, and
the next one makes up for it.
"""

import zlib
from collections.abc import Collection

from overfly.model import codec
from overfly.model.codec import Extensible, Message
from overfly.model.fleets.almanac import FIRST_DIGEST, FleetVersion
from overfly.model.fleets.contact import StandingLink
from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.jobs.job import Outline
from overfly.model.jobs.plan import Output, Task, Transfer
from overfly.model.operations.performance import LinkMeasurement, StepMeasurement

SKEW_S = 2.0
"""How far two nodes' clocks may differ."""
ON_TIME_S = 10
"""A task may start, or a piece become ready, up to this many seconds late and still count as on plan."""

REPORT_PIECES_S = 30
"""A station that takes commands reports an output as soon as it is whole, and any other pieces within this time."""

EXPIRY_S = 6 * 3600
"""Satellites may discard all of a job's data and commands this long after its deadline."""

BELIEVE_S = 4500
"""A satellite sends a spare copy of a piece once it has had no word of another holder for this long.

It waits less if it has not heard from ground control either, which would have told it of a loss.
"""


class CloudLimit(Extensible, frozen=True, array_like=True):
    """What a cloud mask does with a capture that has more cloud than `most_percent`: it yields no output for it."""

    most_percent: float
    keep_below_percent: float
    """Such a capture is deleted unless it has less cloud than this, in which case its job may yet settle for it."""


class Command(Extensible, frozen=True, array_like=True):
    job: str
    revision: int
    tasks: tuple[Task, ...]
    transfers: tuple[Transfer, ...]
    readers: dict[str, tuple[str, ...]]
    """Maps each step that this command runs or takes as input to all the job's steps that read its output."""
    product: str
    expires_s: float
    blamed: dict[str, float]
    """The nodes whose failures caused the job's repairs, each with the time of the repair.

    Such a node may only have been late. So no copy is deleted on its account, but none is made either.
    """
    is_repaired: bool = False
    """As in `Plan.is_repaired`."""
    booked_s: dict[str, float] = {}
    """For each step in `tasks`, when ground control booked its slot. Of two bookings that overlap, the later stands."""
    allowance_s: float = 0
    """How far the job's steps may move from their slots, either way. It is 0 until variation has been seen."""
    cloud_limits: dict[str, CloudLimit] = {}
    """The limit of each step in `tasks` that masks a capture which has one."""
    seal: bytes = b""
    """Shows that the job was admitted. Its pieces and reports carry it on: see `ground/records/strays.py`."""
    era: Era = FIRST_ERA
    warrant: bytes = b""
    """Ground control's signature that this node may make the `outputs`: see `dtn/proofs.py`."""
    delivery_s: float = 0
    """As in `Plan.delivery_s`."""
    preview: bool = False
    """As in `Job.preview`."""
    lost: dict[str, float] = {}
    """Those of the `blamed` nodes that are down or have restarted, as in `SuspectCopies.lost`."""

    @property
    def job_id(self) -> JobId:
        return JobId(self.job, self.era)

    @property
    def outputs(self) -> tuple[Output, ...]:
        return tuple(task.output for task in self.tasks)


class Holding(Extensible, frozen=True, array_like=True):
    output: Output
    pieces: tuple[int, ...]


class Sighting(Extensible, frozen=True, array_like=True):
    """Word for a satellite that another node had some of the same pieces at a time."""

    holder: str
    at_s: float
    holdings: tuple[Holding, ...]


Charges = tuple[tuple[float, float], ...]
"""A satellite's own last reports of its charge, as (`at_s`, `charge_wh`), in case it has lost its gauge since."""


class Poll(Message, frozen=True, tag=1):
    """An order to send telemetry."""

    charges: Charges = ()


class Execute(Message, frozen=True, tag=2):
    """An order to carry out a job's command."""

    command: Command
    is_unbooked: bool = False
    """Whether it goes by a route that its plan has not reserved, as a second copy does."""
    charges: Charges = ()


class ExecuteOnProducts(Execute, frozen=True, tag=15):
    """An `Execute` for a site whose tasks include `product` steps."""

    sources: dict[str, JobId] = {}
    """The job whose product each of those steps stands for."""
    outlines: dict[str, Outline] = {}
    """The ground that is wanted of it, for those steps that say."""


class EndJobs(Message, frozen=True, tag=3):
    """An order to free all that some jobs have, since they have ended. It is answered with telemetry."""

    jobs: tuple[JobId, ...]
    """Any job that had one of these keys in an earlier era has ended too."""


class Release(Message, frozen=True, tag=4):
    """An order to delete pieces of one job that has not ended, since they are not needed or have enough holders."""

    holdings: tuple[Holding, ...]
    revision: int
    """The job's plan when the order was given. A satellite that has a later command ignores the order."""
    keepers: dict[str, float] = {}
    """The satellites that ground control counts on to keep the needed pieces, and when each reported having them."""
    is_of_strays: bool = False
    """Whether only stray fragments of these pieces are meant. A piece that has become whole meanwhile stays."""
    kept: dict[str, tuple[Holding, ...]] = {}
    """The pieces for which a keeper is counted on. One that is not listed here is counted on for all."""

    def kept_by(self, keeper: str) -> set[tuple[Output, int]]:
        """Return the pieces that must stay if `keeper` is in doubt."""
        return {(one.output, piece) for one in self.kept.get(keeper, self.holdings) for piece in one.pieces}


class SendSpares(Message, frozen=True, tag=5):
    """An order to send a spare copy of some pieces, since no other holder is known."""

    holdings: tuple[Holding, ...]


class NoteSightings(Message, frozen=True, tag=6):
    """An order to count on other holders for a while longer."""

    sightings: tuple[Sighting, ...]


class SuspectCopies(Message, frozen=True, tag=7):
    """An order not to count on some nodes, which may have lost the copies that they took before the time given."""

    lost: dict[str, float]
    job: str = ""
    """The job of which they had data."""


class Bulletin(Message, frozen=True, tag=11):
    """All that ground control has to tell a satellite of other holders, for any number of jobs."""

    losses: tuple[SuspectCopies, ...]
    sightings: tuple[Sighting, ...]


class CancelLinks(Message, frozen=True, tag=8):
    """An order not to point for some crosslinks."""

    links: tuple[StandingLink, ...]


class Loan(Message, frozen=True, tag=9):
    """Leave for a satellite to hold lone pieces beyond its spare storage, if it takes them in before `until_s`."""

    size_mb: float
    until_s: float


class GatherStrays(Message, frozen=True, tag=10):
    """An order to send on the stray fragments of some pieces, which are whole nowhere: see `ground/jobs/strays.py`."""

    holdings: tuple[Holding, ...]
    destination: str


class NewVersions(Message, frozen=True, tag=20):
    """The versions of the fleet that a node lacks. With none, it only asks for the digest of the node's almanac."""

    versions: tuple[FleetVersion, ...]
    latest: int
    since_s: float
    """When the sender began to lead. A node forgets any version after the `latest` that it had before then."""
    settled_s: dict[int, float] = {}
    """When each version was settled, by its number."""


Telecommand = (
    Poll
    | Execute
    | ExecuteOnProducts
    | EndJobs
    | Release
    | SendSpares
    | NoteSightings
    | SuspectCopies
    | Bulletin
    | CancelLinks
    | Loan
    | GatherStrays
    | NewVersions
)
"""An order from ground control. Its tag is a number, since a name would cost room on the uplink."""


DetourKey = tuple[Output, int, str, float]
"""Identifies one planned transfer of one piece, across all reroutings: (output, piece, destination, `issued_s`)."""


class Detour(Extensible, frozen=True, array_like=True):
    """A report that a holder has rerouted a piece."""

    output: Output
    piece: int
    destination: str
    issued_s: float
    """When the transfer that the piece belongs to was planned."""
    at_s: float
    arrival_s: float | None
    """The new arrival time, or None if the holder has found no route and keeps the piece."""
    about: tuple[str, ...]
    """Every peer with which the piece has missed a contact so far, followed by its current holder.

    The list is cumulative because earlier reports may arrive late or never.
    """
    leaves_s: float = 0.0
    """When the holder will have sent the piece to the next node."""
    is_late: bool = False
    """Whether nothing failed this time, and the piece only did not get across before its contact closed."""

    @property
    def key(self) -> DetourKey:
        return self.output, self.piece, self.destination, self.issued_s


class Run(Extensible, frozen=True, array_like=True):
    """An execution of a step, with the time at which it ended or will end."""

    output: Output
    end_s: float
    start_s: float | None = None
    """A processing step has this, since it may take longer than was planned."""


class StepError(Extensible, frozen=True, array_like=True):
    """The failure of a step. Unless it `may_pass` it is not retried, since the same inputs would make it fail again."""

    output: Output
    why: str
    may_pass: bool = False


class Sending(Extensible, frozen=True, array_like=True):
    """A piece that a satellite keeps, and that also waits there to go on by a detour."""

    output: Output
    piece: int
    arrival_s: float


class Report(Extensible, frozen=True, array_like=True):
    """A satellite's report of everything that it holds and has done for one job."""

    job: str
    revision: int
    """The revision of the command that the satellite has, or 0 if it has none."""
    on_plan: bool
    """False if any of the job's tasks or pieces on this satellite is overdue, dropped, lost or rerouted."""
    held: tuple[Holding, ...]
    runs: tuple[Run, ...]
    saved: tuple[Output, ...]
    dropped: tuple[Output, ...]
    """Attempts that this satellite will never run."""
    detours: tuple[Detour, ...]
    errors: tuple[StepError, ...]
    behind: tuple[Run, ...] = ()
    """The steps that are behind their slots through no failure here, whether they have begun or not.

    Each has its real or expected end. That is infinite for a step that has no time left for it.
    """
    sending: tuple[Sending, ...] = ()
    cloudy: tuple[tuple[Output, float], ...] = ()
    """The captures that the mask has found too cloudy here, each with its cloud in per cent."""
    oversize_mb: dict[str, float] = {}
    """The size of each step's output that has turned out larger than declared here, even if it found no room."""
    backing: tuple[Holding, ...] = ()
    """The pieces that it will not delete yet, since they left by an earlier plan's route and relays count on them."""
    seal: bytes = b""
    """As in `Command.seal`."""
    cut_short_s: dict[str, float] = {}
    """For each slow step that the battery has cut short here, how long it had run, at a processor's usual speed."""
    era: Era = FIRST_ERA
    """That of the command. Each output has its own, since a forgotten job's pieces may lie beside this one's."""
    strays: tuple[Holding, ...] = ()
    """The pieces of which it keeps some fragments, but not all."""
    handed_over: tuple[Holding, ...] = ()
    """The pieces that it has sent by a transfer of its command, and has since deleted on ground control's order.

    A new leader does not know of that order, and would otherwise take them for lost before they left.
    """


class MissedContact(Extensible, frozen=True, array_like=True):
    """A report that a planned contact with `peer` never came up, or went silent. Either end may be at fault."""

    peer: str
    at_s: float
    cut_until_s: float = 0
    """The planned end of the contact if it broke after coming up, and otherwise 0.

    A broken contact stays down until then, even if both nodes are working.
    """
    linked_s: float | None = None
    """When a contact last came up at the witness, or it started. Misses that share this time came in a row."""
    is_alone: bool = False
    """Whether the witness had no other contact up."""


class LonePieces(Extensible, frozen=True, array_like=True):
    """What a satellite has and needs for the sake of pieces that may have only one holder."""

    borrowed_mb: float
    """How much it holds beyond its spare storage."""
    wanted_mb: float
    """How large a loan it asks for, in all, or 0 if its spare storage has lately been enough."""
    is_crowded_out: bool
    """Whether its contacts have had no time for lone pieces of its own."""


class Unbacked(Extensible, frozen=True, array_like=True):
    """How many of a node's pieces have found no second holder, and for how long the first of them has sought one."""

    pieces: int
    for_s: float

    @classmethod
    def of(cls, since_s: Collection[float], now_s: float) -> "Unbacked | None":
        """Count the pieces that have each sought a holder since one of these times."""
        return cls(len(since_s), now_s - min(since_s)) if since_s else None


class Telemetry(Message, frozen=True, tag=0):
    """A message from a satellite to ground control."""

    node: str
    boot_s: float
    """When the satellite last started. A new value shows that it has restarted, even if it has lost its disk."""
    at_s: float
    reports: tuple[Report, ...]
    missed_contacts: tuple[MissedContact, ...]
    damaged_s: float | None = None
    """When the satellite last found damage on its disk, if recently. Every message repeats it, as any may be lost."""
    stored_mb: dict[str, float] = {}
    """The storage that each job takes on the satellite, with the outputs that its tasks there are soon to make.

    A job that is not listed has nothing there.
    """
    found_mb: dict[str, float] = {}
    """How much of that was on the disk when the satellite started. It may have been saved, so it cannot be evicted."""
    steps: tuple[StepMeasurement, ...] = ()
    links: tuple[LinkMeasurement, ...] = ()
    """The latest steps and contacts that the satellite has measured. Each is sent once, since any sample will do."""
    charge_wh: float | None = None
    """The least charge that the satellite's battery has, if it has one: see `satellite/battery.py`."""
    lone: LonePieces | None = None
    coming_mb: dict[str, float] = {}
    """How much of `stored_mb` is for outputs that have not been made yet."""
    is_first_start: bool = False
    """Whether the sender's host had never run it before `boot_s`. The hosts of a cluster start at any time."""
    almanac: int = FIRST_DIGEST
    """The stamp of the satellite's almanac."""
    is_drained: bool = False
    """Whether the sender knows that it is leaving the fleet, and holds no job's data."""
    lags: bool = False
    """Whether the sender's host has lately been too slow for the clock."""
    unbacked: Unbacked | None = None
    forgone: tuple[tuple[str, float], ...] = ()
    """The peer and the start of each contact that is not over, and of which the satellite has heard too late."""
    is_slow: bool = False
    """Whether its host is too slow for the clock: see `satellite/slowness.py`."""
    lag_s: float | None = None
    """In a cluster, how late its contacts have lately come up: see `satellite/slowness.py`."""


COMPRESS_FROM_BYTES = 8000
"""A larger telecommand is compressed. It repeats its job's names for every input, which could make it megabytes,
while a plan reserves room on the uplink by the number of tasks and hops.
"""

_MOST_GLIMPSED_BYTES = 4_000_000
_decode_telecommand = codec.decoder(Telecommand | bytes)
decode_telemetry = codec.decoder(Telemetry)


def encode(message: Telecommand | Telemetry) -> bytes:
    plain = codec.encode(message)
    is_large = isinstance(message, Telecommand) and len(plain) >= COMPRESS_FROM_BYTES
    return codec.encode(zlib.compress(plain, 1)) if is_large else plain


def glimpse_command(body: bytes) -> Command | None:
    """Return the command in a telecommand that nobody has verified, if a plan counts on this copy of it.

    It may not unpack without end.
    """
    message: Telecommand | bytes = _decode_telecommand(body)
    if isinstance(message, bytes):
        message = _decode_telecommand(zlib.decompressobj().decompress(message, _MOST_GLIMPSED_BYTES))
    return message.command if isinstance(message, Execute) and not message.is_unbooked else None


def decode_telecommand(body: bytes) -> Telecommand:
    message: Telecommand | bytes = _decode_telecommand(body)
    return decode_telecommand(zlib.decompress(message)) if isinstance(message, bytes) else message
