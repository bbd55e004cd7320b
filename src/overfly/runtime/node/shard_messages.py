"""What a site says about a shard that it runs: to that shard, and to the site that summons it."""

from overfly.aio.rpc import Message
from overfly.model.ports import Seat, ShardLoss


class Started(Message, frozen=True):
    """A shard's first message."""

    pid: int


class Lagged(Message, frozen=True):
    """Says that the shard's timers have been late, by so many of the governor's rounds."""

    rounds: float


class Overran(Message, frozen=True):
    lag_s: float
    jobs: list[str]
    until_s: float = 0.0


class Ping(Message, frozen=True):
    """A shard sends this straight back."""


class Crashed(Message, frozen=True):
    """The last message of a shard that has met a bug."""

    error: str


class Summons(Message, frozen=True):
    """Asks the shard of a `seat` to call the sequencer of a `term`, at the site `leader`."""

    seat: Seat
    term: int
    leader: str


class Lost(Message, frozen=True):
    how: ShardLoss


class Dismiss(Message, frozen=True):
    """Asks a site to end the shard that was summoned on this connection."""
