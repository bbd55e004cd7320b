"""What stations say to each other over the terrestrial network. Any note may be lost."""

from msgspec import Struct, msgpack

from overfly.model.bundles import Letter, Piece
from overfly.model.job import Answer, Delivery, Job
from overfly.model.messages import Silence
from overfly.model.outage import PlannedOutage
from overfly.model.plan import Output
from overfly.model.principal import Principal


class _Note(Struct, frozen=True, tag=True, array_like=True):
    pass


class Heartbeat(_Note, frozen=True):
    """From a depot of products to every station, and from any other station to the leader."""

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


class Uplink(_Note, frozen=True):
    letter: Letter


class Downlinked(_Note, frozen=True):
    """A satellite's bulletin, on its way to the leader."""

    body: bytes


class MissedPass(_Note, frozen=True):
    station: str
    silence: Silence


class Finding(_Note, frozen=True):
    """For the leader's failure log: a site has looked for something that should be on the ground, in vain."""

    station: str
    kind: str
    about: list[str]
    jobs: list[str]
    at_s: float


class Forward(_Note, frozen=True):
    """A piece of a product, for one of the two sites that collect it."""

    station: str
    piece: Piece
    data: bytes


class Offer(_Note, frozen=True):
    """Pieces of a bulky product, which its depots may ask for."""

    station: str
    output: Output
    pieces: tuple[int, ...]


class Want(_Note, frozen=True):
    """Forward this piece, and then reply."""

    asker: str
    ticket: str
    output: Output
    index: int


class Arrival(Struct, frozen=True, array_like=True):
    output: Output
    pieces: tuple[int, ...]
    count: int
    whole: Delivery | None
    """What would be delivered, if this is a depot and has every piece."""


class Landed(_Note, frozen=True):
    """All that a station holds of a job. It repeats this until it hears that the job has ended."""

    station: str
    job: str
    at_s: float
    arrivals: tuple[Arrival, ...]


class Resend(_Note, frozen=True):
    """The whole product is on the ground, but two sites do not have it yet."""

    job: str


class Ended(_Note, frozen=True):
    job: str
    delivery: Delivery | None


class Admit(_Note, frozen=True):
    asker: str
    ticket: str
    job: Job
    received_s: float
    who: Principal


class DryRun(_Note, frozen=True):
    asker: str
    ticket: str
    job: Job
    received_s: float
    who: Principal


class Cancel(_Note, frozen=True):
    asker: str
    ticket: str
    key: str


class Fetch(_Note, frozen=True):
    asker: str
    ticket: str
    key: str
    delivery: Delivery
    part: int = 0
    """Of a bulky product."""


class Keep(_Note, frozen=True):
    """Make sure of having this product. The reply is 200 once it is on disk there."""

    asker: str
    ticket: str
    key: str
    delivery: Delivery


class AskRuns(_Note, frozen=True):
    """What has been reported of a job under way? The reply's `product` is its runs."""

    asker: str
    ticket: str
    key: str


class Lend(_Note, frozen=True):
    """The reply's `product` is this segment of the archive, if the site has it."""

    asker: str
    ticket: str
    segment: int


class Hold(_Note, frozen=True):
    """Make sure of having this many segments. The reply is 200 once they are on disk there."""

    asker: str
    ticket: str
    segments: int


class AskOverview(_Note, frozen=True):
    """The reply's `product` is the leader's overview."""

    asker: str
    ticket: str


class Announce(_Note, frozen=True):
    asker: str
    ticket: str
    outage: PlannedOutage


class Withdraw(_Note, frozen=True):
    asker: str
    ticket: str
    node: str
    from_s: float | None


OperatorsNote = AskOverview | Announce | Withdraw


class Reply(_Note, frozen=True):
    ticket: str
    answer: Answer


Note = (
    Heartbeat
    | Uplink
    | Downlinked
    | MissedPass
    | Finding
    | Forward
    | Offer
    | Want
    | Landed
    | Resend
    | Ended
    | Admit
    | DryRun
    | Cancel
    | Fetch
    | Keep
    | AskRuns
    | Lend
    | Hold
    | OperatorsNote
    | Reply
)

encode = msgpack.Encoder().encode
decode = msgpack.Decoder(Note).decode
