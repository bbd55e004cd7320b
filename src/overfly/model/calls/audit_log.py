"""The audit trail: who changed what, and when.

- An entry is written to the records in the same commit as the change that it tells of. So there is no change without
  its entry, and no entry without its change.
- The trail has six topics. Each numbers its own entries and keeps the latest `KEPT`, because a new entry takes the key
  of the one that is `KEPT` older. So the records do not grow, and a flood of cancellations pushes out nothing else.
- A topic has one writer at a time: the leader, or whoever wins a compare-and-swap.
- The actions of an `Act` are fixed, since every release must be able to read them. A new action is an `AnyEntry`, and
  goes in the topic `settings`.
"""

import math
from collections.abc import Iterable
from typing import Literal, get_args

from msgspec import Struct

from overfly.model import codec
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


def entry_key(topic: Topic, number: int) -> str:
    return f"trail/{topic}/{number % KEPT}"


def count_in(value: bytes | None) -> int:
    return codec.decode(value, int) if value else 0


def records_of(entries: Iterable[TrailEntry]) -> dict[str, bytes]:
    """Return what to put in the records to make these the latest entries of their topics."""
    put = {}
    for entry in sorted(entries, key=lambda entry: entry.number):
        put[entry_key(entry.topic, entry.number)] = codec.encode(entry)
        put[count_key(entry.topic)] = codec.encode(entry.number)
    return put


def appending(act: Act, records: dict[str, bytes]) -> dict[str, bytes]:
    """Return `records` with an entry for `act`. This is for records that no site is serving."""
    return records | records_of([act.numbered(count_in(records.get(count_key(act.topic))) + 1)])
