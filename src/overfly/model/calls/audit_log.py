"""The audit trail: who changed what, and when.

- An entry is written to the records in the same commit as the change that it tells of. So there is no change without
  its entry, and no entry without its change.
- The trail has six topics. Each numbers its own entries and keeps the latest `KEPT`, because a new entry takes the key
  of the one that is `KEPT` older. So the records do not grow, and a flood of cancellations pushes out nothing else.
- The pool cancels and deletes its cells all day. Its entries are numbered with the rest of their topic, but take the
  keys of a `Ring` of their own, so they push out no entry of a person's.
- A topic has one writer at a time: the leader, or whoever wins a compare-and-swap.
- The actions of an `Act` are fixed, since every release must be able to read them. A new action is an `AnyEntry`, and
  goes in the topic `settings`.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple, get_args

from msgspec import Struct
from msgspec.structs import replace

from overfly.model import codec
from overfly.model.calls.principal import POOL
from overfly.model.codec import Extensible

Topic = Literal["tokens", "cancellations", "operations", "backups", "deletions", "settings"]
TOPICS: tuple[Topic, ...] = get_args(Topic)
FixedAction = Literal[
    "token_added",
    "token_revoked",
    "quota_changed",
    "job_cancelled",
    "outage_planned",
    "outage_withdrawn",
    "admission_paused",
    "admission_resumed",
    "backup_taken",
    "restored",
    "loss_accepted",
]
Action = Literal[
    FixedAction,
    "product_deleted",
    "fleet_changed",
    "expiry_changed",
    "destinations_changed",
    "forecast_given",
    "passes_denied",
    "denial_withdrawn",
    "order_expedited",
]
TOPIC_OF: dict[str, Topic] = {
    "token_added": "tokens",
    "token_revoked": "tokens",
    "quota_changed": "tokens",
    "job_cancelled": "cancellations",
    "outage_planned": "operations",
    "outage_withdrawn": "operations",
    "admission_paused": "operations",
    "admission_resumed": "operations",
    "backup_taken": "backups",
    "restored": "backups",
    "loss_accepted": "backups",
    "product_deleted": "deletions",
    "fleet_changed": "settings",
    "expiry_changed": "settings",
    "destinations_changed": "settings",
    "forecast_given": "settings",
    "passes_denied": "settings",
    "denial_withdrawn": "settings",
    "order_expedited": "settings",
}
KEPT = 10_000
MAX_SUBJECT = 200
"""A subject is cut to this many characters, since a job's key may have any length."""
MAX_PER_PAGE = 1000


class Act(Extensible, frozen=True):
    """Something that somebody has done, before it has its place in the trail."""

    at_s: float
    by: str
    """The name of the token that was used. A name in brackets is no token's: see `Principal.signature`."""
    action: FixedAction
    subject: str = ""
    """The token's holder, the job's key or the node, if the action has one."""
    detail: str = ""

    @property
    def topic(self) -> Topic:
        return TOPIC_OF.get(self.action, "settings")

    def numbered(self, number: int) -> "TrailEntry":
        return TrailEntry(self.at_s, self.by, self.action, self.subject[:MAX_SUBJECT], self.detail, number)


class TrailEntry(Act, frozen=True):
    """One entry of the audit trail."""

    number: int = 0
    """Its place among the entries of its topic, from 1."""


class AnyEntry(TrailEntry, frozen=True):
    """One entry of the audit trail. A later release may have added its action."""

    action: str  # type: ignore[assignment]

    def numbered(self, number: int) -> "AnyEntry":
        return replace(self, subject=self.subject[:MAX_SUBJECT], number=number)


class TrailQuery(Struct, frozen=True):
    """A search of the audit trail. An entry must match every filter that is given."""

    action: tuple[Action, ...] = ()
    by: str | None = None
    subject: str | None = None
    since_s: float = -math.inf
    until_s: float = math.inf
    after: str | None = None
    """The `next` of the page before."""
    limit: int = 100

    def admits(self, entry: TrailEntry) -> bool:
        return (
            (not self.action or entry.action in self.action)
            and self.by in (None, entry.by)
            and (self.subject is None or self.subject[:MAX_SUBJECT] == entry.subject)
            and self.since_s <= entry.at_s < self.until_s
        )


class TrailPage(Struct, frozen=True):
    """Some entries of the audit trail, newest first."""

    entries: tuple[AnyEntry, ...]
    next: str | None
    """What to give as `after` for older entries, or None if there are none."""


def count_key(topic: Topic) -> str:
    """Return the key under which the records have the number of the topic's latest entry."""
    return f"trail/{topic}"


def entry_key(topic: Topic, place: int) -> str:
    """In a topic that the pool does not write, an entry's place is its number."""
    return f"trail/{topic}/{place % KEPT}"


def pool_count_key(topic: Topic) -> str:
    """Return the key under which the records have the place of the latest entry in the pool's ring of a topic."""
    return f"trail/pool/{topic}"


_POOLS_TOPICS: tuple[Topic, ...] = ("cancellations", "deletions")
COUNT_KEYS = (*map(count_key, TOPICS), *map(pool_count_key, _POOLS_TOPICS))
Counts = Mapping[str, int]
"""What the records have under some of `COUNT_KEYS`."""


class Ring(NamedTuple):
    """The `KEPT` keys that the pool's entries of one topic take in turn, or those that all its other entries take."""

    topic: Topic
    is_pools: bool = False

    @classmethod
    def of(cls, act: Act) -> "Ring":
        return cls(act.topic, act.by == POOL.signature and act.topic in _POOLS_TOPICS)

    def key(self, place: int) -> str:
        return f"trail/{self.topic}/pool/{place % KEPT}" if self.is_pools else entry_key(self.topic, place)

    def latest_place(self, counts: Counts) -> int:
        pools = counts.get(pool_count_key(self.topic), 0)
        return pools if self.is_pools else counts.get(count_key(self.topic), 0) - pools


RINGS = (*map(Ring, TOPICS), *(Ring(topic, is_pools=True) for topic in _POOLS_TOPICS))


def count_in(value: bytes | None) -> int:
    return codec.decode(value, int) if value else 0


def add(act: Act, counts: dict[str, int]) -> dict[str, bytes]:
    """Count `act` in `counts`, and return what to put in the records to make it the latest entry of its topic."""
    ring = Ring.of(act)
    keys = [count_key(act.topic), *[pool_count_key(act.topic)] * ring.is_pools]
    counts.update({key: counts.get(key, 0) + 1 for key in keys})
    put = {ring.key(ring.latest_place(counts)): codec.encode(act.numbered(counts[keys[0]]))}
    return put | {key: codec.encode(counts[key]) for key in keys}


def records_of(entries: Iterable[TrailEntry]) -> dict[str, bytes]:
    """Return what to put in the records to make these the latest entries of their topics.

    Of a topic that the pool writes, they must be all the entries that there are.
    """
    rings, counts = dict[Ring, list[TrailEntry]](), dict[str, int]()
    for entry in sorted(entries, key=lambda entry: entry.number):
        rings.setdefault(Ring.of(entry), []).append(entry)
        counts[count_key(entry.topic)] = entry.number
    for topic in _POOLS_TOPICS:
        if count_key(topic) in counts:
            counts[pool_count_key(topic)] = len(rings.get(Ring(topic, is_pools=True), ()))
    put = {key: codec.encode(count) for key, count in counts.items()}
    for ring, its in rings.items():
        places = enumerate(its, ring.latest_place(counts) - len(its) + 1)
        put |= {ring.key(place): codec.encode(entry) for place, entry in places}
    return put


def appending(act: Act, records: dict[str, bytes]) -> dict[str, bytes]:
    """Return `records` with an entry for `act`. This is for records that no site is serving."""
    return records | add(act, {key: count_in(records.get(key)) for key in COUNT_KEYS})
