"""The messages that stations send each other over the terrestrial network. Any of them may be lost.

`border.py` says who may send which.
"""

import math
from typing import Literal

from overfly.ground.network.stations import Need
from overfly.ground.network.tickets import Ticket
from overfly.model import codec
from overfly.model.calls.preconditions import Precondition
from overfly.model.calls.principal import Principal
from overfly.model.codec import Extensible
from overfly.model.fleets.almanac import FIRST_DIGEST, FleetVersion
from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.jobs.job import Answer, Delivery, Job
from overfly.model.jobs.plan import BookedPass, Output
from overfly.model.jobs.rehearsal import Rehearsed
from overfly.model.messaging.bundles import ControlBundle, CustodySignal, Piece, SourceRoute
from overfly.model.messaging.messages import (
    Holding,
    MissedContact,
    NewVersions,
    Telecommand,
    Telemetry,
    Unbacked,
)
from overfly.model.messaging.previews import Preview
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.model.operations.denial import Denial
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.status import HostSilence
from overfly.model.ports import Seat
from overfly.model.timeouts import CALL_WALL_S, LEADER_WALL_S

_ASKS = "?"


class Request(codec.Message, frozen=True, tag=lambda name: name + _ASKS):
    """A message that is answered with a `Reply` to the caller, under the same call id.

    Its tag shows that it is one, so that a release which lacks its kind can still decline it.
    """

    caller: str
    call_id: str


class Miss(Extensible, frozen=True, array_like=True):
    """A missed contact that counts against a node."""

    witness: str
    at_s: float
    alone_since_s: float | None
    """If the witness had no other contact to show that its own radio worked: when one had last come up there."""


class HeardClaim(Extensible, frozen=True, array_like=True):
    """The latest claim to a term that a site has had from the claimant itself."""

    site: str
    term: int
    reach: int
    age_s: float


class Heartbeat(codec.Message, frozen=True):
    """A sign of life. A product site sends it to every station, and any other station to the leader."""

    station: str
    boot_s: float
    linked_s: float
    """When a pass last came up at the sender, which shows that its antennas work."""
    term: int = 0
    """The sender's term if it leads, and otherwise 0."""
    down: dict[str, float] = {}
    """The nodes that the leader considers down, and since when, so that its successor knows them too."""
    claim: int = 0
    """The term that the sender has won and still holds, or 0.

    While `term` is 0, the sender is still loading its jobs.
    """
    suspicions: tuple[tuple[str, Miss], ...] = ()
    """The leader's evidence against the nodes that it only suspects, likewise for its successor."""
    known_nodes: bytes = b""
    """Likewise, a bit for each node that any leader has heard."""
    schedule: tuple[int, int] = (0, 0)
    """The version of the last `BookedPasses` that the sender has taken in."""
    is_repair_behind: bool = False
    """Whether the products that the sender must fetch have had less than their share of its line."""
    unheard: tuple[str, ...] = ()
    """The control sites from which nothing arrives at the sender."""
    reach: int = 0
    """How many control sites the sender is in touch with, itself included. It counts only beside a `claim`."""
    heard_claim: HeardClaim | None = None
    """It is passed on for the control sites that cannot hear the claimant."""
    sent_s: float = 0.0
    jobs: int = 0
    """How many jobs the leader has open."""
    undecided_s: float = math.inf
    """When the earliest submission began whose client may still be trying, so that the leader's successor knows."""
    lags: bool = False
    """Whether the sender has lately run so late that it may have lost slots on its line or its processors."""
    is_past_founding: bool = False
    """Whether the sender knows that this is no undisturbed first start of a new fleet: see `first_try.py`."""
    cannot_keep: tuple[str, ...] | Literal["any"] = ()
    """The jobs whose products the sender has failed to receive or to read back, or "any" if they are many."""
    is_first_start: bool = False
    """Whether the sender's host had never run it before `boot_s`. The hosts of a cluster start at any time."""
    is_repeat: bool = False
    """Whether it comes from the sender's stand-in, since the sender has been busy since `sent_s`."""
    almanac: int = FIRST_DIGEST
    """The stamp of the sender's almanac."""
    stood_s: tuple[float, ...] = ()
    """How much time each shard's clock of repeats has lost: see `repeat_clock.py`."""
    is_drained: bool = False
    """Whether the sender knows that it is leaving the fleet, and holds no job's data."""
    taken_s: float = math.inf
    """Until when all that the stations have sent ground control is taken: see `outbox.py`."""
    spare_bytes: float = math.inf
    """How much of the sender's disk new jobs and copies may take: see `dtn/disk_account.py`."""
    full_disks: tuple[str, ...] = ()
    """The control sites for whose disks the leader has stopped admission."""
    seats: tuple[Seat, ...] = ()
    """Where each of the leader's shards runs."""
    renews: int = 0
    """The term that the leader has ended by choice to begin this one, if it has."""
    is_behind: bool = False
    """Whether the leader has more to read than it can: see `service/credits.py`."""
    lacks_records: bool = False
    """Whether the sender has for a while been unable to read the job records or the archive."""
    is_placing: bool = False
    """Whether the sender may be about to ask other sites to keep products for which it has no room."""
    is_paused: bool = False
    """Whether the leader has paused admission."""
    unbacked: Unbacked | None = None
    previewed_s: float = -math.inf
    """When the leader last took a preview to keep, which it mostly did before it led."""
    tenure: str = ""
    """The sender's right to delete from the object store, if it has one: see `products/tenancy.py`."""
    need: Need | None = None
    """What the products that the sender must fetch will take from jobs, while its repair is behind."""
    promised_bytes: dict[str, float] = {}
    """How much of each control site's disk the leader's open jobs need soon, if any. No copy takes that room."""
    held_back_bytes: float = 0
    """The size of a copy that waits for such room on the sender's disk. No new job takes that room."""


class Versions(codec.Message, frozen=True):
    """The versions of the fleet that the receiving station lacks."""

    word: NewVersions


class BookedPasses(codec.Message, frozen=True):
    """All the coming passes that are booked at the receiving station."""

    version: tuple[int, int]
    """The leader's term, and how often it has changed this station's schedule."""
    passes: tuple[BookedPass, ...]
    denials: tuple[Denial, ...] = ()


class Uplink(codec.Message, frozen=True):
    """A control bundle that the receiving station is to uplink to a satellite."""

    control_bundle: ControlBundle


class Downlinked(codec.Message, frozen=True):
    """A satellite's telemetry, on its way to its link shard or to the leader."""

    body: bytes


class KeepPreview(codec.Message, frozen=True):
    """A preview that has come down, for one of the sites that keep its job's."""

    preview: Preview


class ListPreviews(Request, frozen=True):
    """Asks a site which previews it keeps of a job, or of one `step` of it. They come in the reply's `body`."""

    job: JobId
    step: str | None


class FetchPreview(Request, frozen=True):
    """Asks a site for the picture that it keeps of a step, which comes in the reply's `body`."""

    job: JobId
    step: str


class Order(codec.Message, frozen=True):
    """A telecommand for the receiving station itself."""

    telecommand: Telecommand


class StationTelemetry(codec.Message, frozen=True):
    """The telemetry of a station that takes commands, for the leader."""

    telemetry: Telemetry


class Slot(Extensible, frozen=True, array_like=True):
    """The time that a plan has reserved for a piece on the lines of two stations."""

    start_s: float
    end_s: float
    issued_s: float

    def displaces(self, other: "Slot | None") -> bool:
        """Return whether this goes first: if `other` is no slot at all, or overlaps and was booked earlier."""
        if other is None:
            return True
        return self.issued_s > other.issued_s and self.start_s < other.end_s and other.start_s < self.end_s


class LostCopy(Extensible, frozen=True, array_like=True):
    """Says that only one site has the product of `job`, and which sites may have lost its other copy."""

    job: str
    sites: tuple[str, ...]


TURN_S = 2.0
"""The longest turn on a line."""


class AskTurn(codec.Message, frozen=True):
    """Asks for time on the receiver's line, in which to send it job data: see `line.py`."""

    station: str
    turn_id: str
    start_s: float
    duration_s: float
    slot: Slot | None
    later_s: float
    """How much more time the pieces that are waiting for that slot need after this turn."""
    is_under_way: bool
    """Whether the data's job is under way."""
    piece: tuple[Output, int] | None
    """The piece that is to come, if there is no need to send it to a station that has it."""
    oversize: Output | None = None
    """The oversize output for which the slot's pieces will end after it, if there is one."""
    replaces: LostCopy | None = None
    """The lost copy for which this turn comes before all slots, if it does."""


class TurnAnswer(codec.Message, frozen=True):
    """Says that a turn is granted, that the line is busy, or that the piece is held already."""

    turn_id: str
    verdict: Literal["granted", "busy", "held"]
    until_s: float = 0
    """When the turn that is granted ends, or when to ask for the busy line again."""
    is_pushed: bool = False
    """Whether an oversize piece has kept the line into the slot of this turn."""
    taken_for: LostCopy | None = None
    """The lost copy whose replacement has the line, if that is why it is busy."""


class SlotLost(codec.Message, frozen=True):
    """Says that a piece of `job` has lost its slot on the receiver's line, where it was told that it was pushed."""

    station: str
    job: str
    start_s: float
    """When the slot began."""


class LinePiece(codec.Message, frozen=True):
    """A data bundle that has had its time on the line."""

    station: str
    piece: Piece
    source_route: SourceRoute
    data: bytes
    sequence: int
    sent_s: float = math.inf


class LineSignal(codec.Message, frozen=True):
    """The custody signal for a `LinePiece`."""

    station: str
    signal: CustodySignal


class MissedPass(codec.Message, frozen=True):
    station: str
    missed_contact: MissedContact


class Alarm(codec.Message, frozen=True):
    """Word for the leader of an incident on the ground: data that is damaged or missing."""

    station: str
    kind: str
    about: list[str]
    jobs: list[str]
    at_s: float


class Forward(codec.Message, frozen=True):
    """A piece of a product, for one of the two sites that collect it."""

    station: str
    piece: Piece
    data: bytes
    sent_s: float = math.inf


class Offer(codec.Message, frozen=True):
    """A list of pieces of a product, which its product sites may fetch from the sender."""

    station: str
    output: Output
    pieces: tuple[int, ...]


class FetchPieces(Request, frozen=True):
    """Asks a station for pieces. The reply's `body` lists an encoded `Forward` for each of the first few.

    It has no bytes in place of a piece that the station lacks.
    """

    output: Output
    pieces: tuple[int, ...]


class OfferLone(codec.Message, frozen=True):
    """A list of pieces that may be at no other station. The receiver fetches those that it lacks, before all others."""

    station: str
    output: Output
    pieces: tuple[int, ...]


class FetchLone(Request, frozen=True):
    """As `FetchPieces`, from any station. The answer is 404 once the pieces are no longer offered to it."""

    output: Output
    pieces: tuple[int, ...]


class Keeping(codec.Message, frozen=True):
    """Says which of the pieces in an `OfferLone` were durable at its receiver at `at_s`."""

    station: str
    output: Output
    pieces: tuple[int, ...]
    at_s: float


class Arrival(Extensible, frozen=True, array_like=True):
    """The pieces of one attempt at a product that a station holds."""

    output: Output
    pieces: tuple[int, ...]
    count: int
    whole: Delivery | None
    """The output's checksum and size as a `Delivery`, if the station is a product site and has every piece."""


class StationReport(codec.Message, frozen=True):
    """A station's report of the pieces that it holds for one job.

    It is repeated until the station hears that the job has ended.
    """

    station: str
    job: str
    at_s: float
    arrivals: tuple[Arrival, ...]
    spares: tuple[Holding, ...] = ()
    """The spare copies of other steps' outputs."""
    repeat_wall_s: float = CALL_WALL_S
    """When to expect the next report. It is later while the station has many jobs to report."""
    seal: bytes = b""
    """As in `Command.seal`."""


class Resend(codec.Message, frozen=True):
    """Asks a station to forward a job's pieces again, because the product is not yet at two sites."""

    job: str
    sites: tuple[str, ...] = ()
    """Where lines are limited: the sites to send them to. With none, the station only reports what it has.

    Elsewhere they get the pieces besides the job's two product sites.
    """
    holders: tuple[str, ...] = ()
    """The sites that have reported all of the product, and have yet to confirm that. They are sent nothing."""


class AskReport(Request, frozen=True):
    """Asks a site for a new `StationReport`, which comes in the reply's `body` even if it lists nothing."""

    job: str


class Ended(codec.Message, frozen=True):
    job: str
    delivery: Delivery | None
    has_failed: bool = False
    era: Era = FIRST_ERA

    @property
    def job_id(self) -> JobId:
        return JobId(self.job, self.era)


class Admit(Request, frozen=True):
    job: Job
    received_s: float
    who: Principal
    ticket: Ticket | None = None
    until_s: float = math.inf
    """When the caller stops waiting for the answer."""
    tried_s: float | None = None
    """When the client says that it first tried."""
    turned_away_s: dict[int, float] = {}
    """For how long the caller has turned away each job of which it has not told yet: see `turned_away.py`."""
    queued_s: float = 0
    """For how long before `received_s` the job had waited at the caller, in a batch."""
    surely_waited_s: float = 0
    """The least mission time that the wait which the client states can have taken."""
    tokens_revision: int = 0
    """The revision of the tokens by which `who` is only presumed, or 0 if the caller has made sure."""


class HungUp(Request, frozen=True):
    """Says that the client of the `Admit` with this call id has left. It gets no reply."""


class DryRun(Request, frozen=True):
    job: Job
    received_s: float
    who: Principal
    rehearsed: Rehearsed | None = None
    wall_s: float = LEADER_WALL_S
    """How long its site waits for the answer."""


class Cancel(Request, frozen=True):
    key: str
    by: str
    """Who asks, for the audit trail."""
    until_s: float = math.inf
    """When the try is over. It is not carried out after that."""


Purpose = Literal["client", "copy", "count", "description"]
"""Why a site asks for a product: to pass it on to a client, to keep it, to learn which parts are there, or to learn
what it shows. Only the first two move job data."""


class Fetch(Request, frozen=True):
    """Asks for a product, which comes in the reply's `body`. So does a count, or a description."""

    key: str
    delivery: Delivery
    part: int = 0
    purpose: Purpose = "client"
    due_s: float | None = None
    """For a copy: from when it is overdue, since the caller's repair has had less than its share of the line."""
    can_wait: bool = False
    """For a copy: whether the caller knows that the product is safe without it."""


class ReplicateProduct(Request, frozen=True):
    """Asks a site to make sure that it has this product. The reply is 200 once it is on the disk there."""

    key: str
    delivery: Delivery


class ProductLost(codec.Message, frozen=True):
    """Says that every site lacks one part of a product: see `census.py`."""

    key: str
    delivery: Delivery
    part: int
    boots_s: dict[str, float]
    """For each site, when it had last started as it said so."""


class AskRuns(Request, frozen=True):
    """Asks the leader which of a running job's steps have been reported as started. They come in the reply's `body`."""

    key: str


class AskBudgets(Request, frozen=True):
    """Asks the leader how many bytes each job under way may have at a station. They come in the reply's `body`."""


MAX_ASKED = 200


class AskRemoved(Request, frozen=True):
    """Asks a site which of these jobs' products have been deleted or have expired. Those come in the reply's `body`."""

    jobs: tuple[JobId, ...]
    """No more than `MAX_ASKED`."""


class FetchSegment(Request, frozen=True):
    """Asks for a segment of the archive, which comes in the reply's `body` if the site has it."""

    segment: int


class ReplicateSegments(Request, frozen=True):
    """Asks a site to fetch any of the archive's first `segments` segments that it lacks.

    The reply is 200 once they are all on its disk.
    """

    segments: int


class AskOverview(Request, frozen=True):
    """Asks the leader for its overview, which comes in the reply's `body`."""


class AskIncidents(Request, frozen=True):
    """Asks the leader for its latest incidents, which come in the reply's `body`."""

    limit: int
    node: str | None
    job: str | None
    silences: tuple[HostSilence, ...] = ()


class AskSite(Request, frozen=True):
    """Asks a control site for its `SiteWord`, which comes in the reply's `body`."""


class AskLogbook(Request, frozen=True):
    """Asks a control site for an `Extract` of its logbook, which comes in the reply's `body`."""

    since_s: float
    until_s: float
    with_outages: bool


class AskSchedules(Request, frozen=True):
    """Asks the leader for a page of `Schedules`, which comes in the reply's `body`."""

    nodes: tuple[str, ...]
    hours: float
    since: str | None
    after: str | None


class Deny(Request, frozen=True):
    denial: Denial
    is_withdrawn: bool
    by: str
    precondition: Precondition = None
    ticket: Ticket | None = None


class SetForecast(Request, frozen=True):
    forecast: CloudForecast
    by: str
    precondition: Precondition = None
    ticket: Ticket | None = None


class Announce(Request, frozen=True):
    outage: PlannedOutage
    by: str
    precondition: Precondition = None
    ticket: Ticket | None = None
    nodes: tuple[str, ...] = ()
    """If the outage names a host or a pattern, the nodes for which that stands."""


class Withdraw(Request, frozen=True):
    node: str
    from_s: float | None
    by: str
    precondition: Precondition = None
    ticket: Ticket | None = None
    nodes: tuple[str, ...] = ()
    """As in `Announce`."""


class SetPause(Request, frozen=True):
    """Asks the leader to pause admission for `reason`, or to resume it if there is none."""

    reason: str | None
    by: str
    precondition: Precondition = None
    ticket: Ticket | None = None


class ChangeOrbits(Request, frozen=True):
    """Asks the leader for a new version of the fleet. The reply's `body` is an `OrbitsChanged`."""

    draft: FleetVersion
    """It may have orbits that are not new. Its number is 0 unless the client has said which version this is to be."""
    is_dry_run: bool
    precondition: Precondition = None
    ticket: Ticket | None = None
    later: tuple[FleetVersion, ...] | None = None
    """For an ephemeris, a draft for each later segment. They replace what was planned for the file's satellites."""
    may_wait: bool = False
    """Whether the draft speaks of the present, and begins later only so that the satellites can hear first."""
    give_up: tuple[str, ...] = ()
    """The leaving nodes that are to retire with whatever they hold."""


class NoteBackup(Request, frozen=True):
    """Tells the leader of a verified backup, which shows the fleet at `mission_s`."""

    mission_s: float
    by: str


class GiveUpArchive(Request, frozen=True):
    """Asks the leader to accept the loss of the archive's segments that no site has."""

    by: str
    ticket: Ticket | None = None


OperatorMessage = (
    AskSchedules
    | Deny
    | SetForecast
    | AskOverview
    | AskIncidents
    | Announce
    | Withdraw
    | SetPause
    | ChangeOrbits
    | NoteBackup
)


class Reply(codec.Message, frozen=True):
    call_id: str
    answer: Answer


Message = (
    Heartbeat
    | BookedPasses
    | Versions
    | Uplink
    | Downlinked
    | KeepPreview
    | ListPreviews
    | FetchPreview
    | Order
    | StationTelemetry
    | AskTurn
    | TurnAnswer
    | SlotLost
    | LinePiece
    | LineSignal
    | MissedPass
    | Alarm
    | Forward
    | Offer
    | FetchPieces
    | OfferLone
    | FetchLone
    | Keeping
    | StationReport
    | Resend
    | AskReport
    | Ended
    | Admit
    | HungUp
    | DryRun
    | Cancel
    | Fetch
    | ReplicateProduct
    | ProductLost
    | AskRuns
    | AskBudgets
    | AskSite
    | AskLogbook
    | AskRemoved
    | FetchSegment
    | ReplicateSegments
    | GiveUpArchive
    | OperatorMessage
    | Reply
)

encode = codec.encode
decode = codec.decoder(Message)


def declined(unknown: codec.UnknownKind) -> Reply | None:
    """Return the reply to a message of a later release, or None if it is no request."""
    match unknown.tag, unknown.values:
        case str(tag), [_, str(call_id), *_] if tag.endswith(_ASKS):
            reason = (
                "the site that must answer this runs a release that does not know it yet; upgrade all sites"
            )
            return Reply(call_id, Answer(501, reason=reason))
    return None
