"""What a pool of planners says to its workers and to its lenders, and what they answer.

Requests and proposals stay encoded on their way, so a lender passes them on without reading them.
"""

from collections.abc import Sequence

from msgspec import Raw

from overfly.aio.rpc import Message
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.jobs.plan import Reservations
from overfly.model.operations.cloud_forecast import CloudForecast


class Reset(Message, frozen=True):
    pass


class Apply(Message, frozen=True):
    change: Sequence[Reservations]


class Follow(Message, frozen=True):
    versions: Sequence[FleetVersion]


class Foresee(Message, frozen=True):
    forecast: CloudForecast | None


Update = Reset | Apply | Follow | Foresee
"""A change to every replica."""


class Prepare(Message, frozen=True):
    """Has an idle worker get ready to plan from `now_s`."""

    now_s: float


class Solve(Message, frozen=True):
    serial: int
    rank: int
    """Requests are served by rank, and then in order of arrival."""
    job: str
    is_repair: bool
    request: Raw
    """An encoded `PlanRequest`. The worker decodes it as part of planning, so an invalid one fails only its own job."""


class Solved(Message, frozen=True):
    serial: int
    proposal: Raw
    ms: float | None = None
    """How long the worker took. It is None if the pool refused the job because its worker gave no answer."""
    lender: str | None = None


class Unsolved(Message, frozen=True):
    serial: int
    reason: str


Outcome = Solved | Unsolved


class Ready(Message, frozen=True):
    """A worker's first message."""

    pid: int


class Raised(Message, frozen=True):
    """The last message of a worker whose planner raised an exception."""


class AskOffer(Message, frozen=True):
    """A lender answers this with an `Offer`, which shows that it has read all that came before."""


class Offer(Message, frozen=True):
    workers: int
