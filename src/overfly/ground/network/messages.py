"""What stations say to each other over the terrestrial network. Any note may be lost."""

from msgspec import Struct, msgpack

from overfly.model.bundles import ControlBundle, Piece
from overfly.model.job import Answer, Delivery, Job
from overfly.model.messages import MissedContact
from overfly.model.outage import PlannedOutage
from overfly.model.plan import Output
from overfly.model.principal import Principal


class _Message(Struct, frozen=True, tag=True, array_like=True):
    pass


class Heartbeat(_Message, frozen=True):
    """From a product site of products to every station, and from any other station to the leader."""

    station: str
    boot_s: float
    linked_s: float
    """When a pass last came up here: proof that its antennas work."""
    term: int = 0
    """Not 0 if the sender leads."""
    down: dict[str, float] = {}
    """The nodes that the leader holds to be down, and since when, so that its successor need not start blind."""
    claim: int = 0
    """The term that the sender has won and not given up. Until `term` says the same, it is taking office."""


class Uplink(_Message, frozen=True):
    control_bundle: ControlBundle


class Downlinked(_Message, frozen=True):
    """A satellite's telemetry, on its way to the leader."""

    body: bytes


class MissedPass(_Message, frozen=True):
    station: str
    missed_contact: MissedContact


class Alarm(_Message, frozen=True):
    """For the leader's failure log: a site has looked for something that should be on the ground, in vain."""

    station: str
    kind: str
    about: list[str]
    jobs: list[str]
    at_s: float


class Forward(_Message, frozen=True):
    """A piece of a product, for one of the two sites that collect it."""

    station: str
    piece: Piece
    data: bytes


class Offer(_Message, frozen=True):
    """Pieces of a bulky product, which its product sites may ask for."""

    station: str
    output: Output
    pieces: tuple[int, ...]


class FetchPiece(_Message, frozen=True):
    """Forward this piece, and then reply."""

    caller: str
    call_id: str
    output: Output
    index: int


class Arrival(Struct, frozen=True, array_like=True):
    output: Output
    pieces: tuple[int, ...]
    count: int
    whole: Delivery | None
    """What would be delivered, if this is a product site and has every piece."""


class StationReport(_Message, frozen=True):
    """All that a station holds of a job. It repeats this until it hears that the job has ended."""

    station: str
    job: str
    at_s: float
    arrivals: tuple[Arrival, ...]


class Resend(_Message, frozen=True):
    """The whole product is on the ground, but two sites do not have it yet."""

    job: str


class Ended(_Message, frozen=True):
    job: str
    delivery: Delivery | None


class Admit(_Message, frozen=True):
    caller: str
    call_id: str
    job: Job
    received_s: float
    who: Principal


class DryRun(_Message, frozen=True):
    caller: str
    call_id: str
    job: Job
    received_s: float
    who: Principal


class Cancel(_Message, frozen=True):
    caller: str
    call_id: str
    key: str


class Fetch(_Message, frozen=True):
    caller: str
    call_id: str
    key: str
    delivery: Delivery
    part: int = 0
    """Of a bulky product."""


class ReplicateProduct(_Message, frozen=True):
    """Make sure of having this product. The reply is 200 once it is on disk there."""

    caller: str
    call_id: str
    key: str
    delivery: Delivery


class AskRuns(_Message, frozen=True):
    """What has been reported of a job under way? The reply's `product` is its runs."""

    caller: str
    call_id: str
    key: str


class FetchSegment(_Message, frozen=True):
    """The reply's `product` is this segment of the archive, if the site has it."""

    caller: str
    call_id: str
    segment: int


class ReplicateSegments(_Message, frozen=True):
    """Make sure of having this many segments. The reply is 200 once they are on disk there."""

    caller: str
    call_id: str
    segments: int


class AskOverview(_Message, frozen=True):
    """The reply's `product` is the leader's overview."""

    caller: str
    call_id: str


class Announce(_Message, frozen=True):
    caller: str
    call_id: str
    outage: PlannedOutage


class Withdraw(_Message, frozen=True):
    caller: str
    call_id: str
    node: str
    from_s: float | None


OperatorMessage = AskOverview | Announce | Withdraw


class Reply(_Message, frozen=True):
    call_id: str
    answer: Answer


Message = (
    Heartbeat
    | Uplink
    | Downlinked
    | MissedPass
    | Alarm
    | Forward
    | Offer
    | FetchPiece
    | StationReport
    | Resend
    | Ended
    | Admit
    | DryRun
    | Cancel
    | Fetch
    | ReplicateProduct
    | AskRuns
    | FetchSegment
    | ReplicateSegments
    | OperatorMessage
    | Reply
)

encode = msgpack.Encoder().encode
decode = msgpack.Decoder(Message).decode
