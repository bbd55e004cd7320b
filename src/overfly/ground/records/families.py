"""What becomes of each family of the records in a backup, a restore and an accepted loss. All three follow this table.

A key belongs to the family with the longest prefix that it has. `schema.py` and `desk/books.py` say what the keys hold.

Records are *current* if they are known to have every change that was acknowledged. That takes the disks of most
control sites. So a backup is never current, and neither is what an accepted loss goes on from.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from enum import Enum, auto
from operator import attrgetter
from typing import Literal, NamedTuple

from msgspec.structs import replace

from overfly.ground.records import schema
from overfly.model import codec
from overfly.model.calls.backup import DESK
from overfly.model.calls.sessions import SIGN_OUTS


class Fate(Enum):
    KEPT = auto()
    """The family is as the latest records have it. What those have removed stays removed.

    Records that an accepted loss has set back may lack the whole family, which then comes from an earlier era.
    """
    GATHERED = auto()
    """As `KEPT`, with whatever only an earlier era has, since it was acknowledged there."""
    IF_CURRENT = auto()
    """It permits something, and may have been taken away. So it is kept only from records that are current."""
    PAUSED = auto()
    """As `GATHERED`, but what is active is paused, unless it comes from records that are current."""
    DROPPED = auto()
    REBUILT = auto()
    """The new era works it out from all that is left."""


Part = Literal["jobs", "outages", "tokens", "trail", "manifest", "desk", "versions"]


class Family(NamedTuple):
    prefixes: tuple[str, ...]
    """Keys that differ only in which of these they have are about one thing, and come from the same records."""
    in_backup: Part | None
    """The part of a backup that has it. `desk` and `versions` take any entries as they are."""
    in_restore: Fate
    in_loss: Fate


_JOBS = schema.JOB, schema.HISTORY, schema.TOMBSTONE, schema.HEAD, schema.SEGMENT, schema.DIGEST
_PLANS = (
    schema.LIVE,
    schema.DRAINING,
    schema.UNLOGGED,
    schema.VACATING,
    schema.LOAN,
    schema.FLIGHT,
    schema.CANCELLED,
    schema.NEEDED,
    schema.NEEDS,
)
_UPKEEP = (
    schema.LEARNED,
    schema.HEARINGS,
    schema.KNOWN_NODES,
    schema.BOUND,
    schema.READ_TELEMETRY,
    schema.SEATS,
    schema.BATCH,
    schema.TAKEN_IN,
    "cut/",
    "version/",
    SIGN_OUTS,
)

FAMILIES = (
    Family(_JOBS, "jobs", Fate.REBUILT, Fate.KEPT),
    Family(_PLANS, None, Fate.DROPPED, Fate.KEPT),
    Family(_UPKEEP, None, Fate.DROPPED, Fate.KEPT),
    # Without this entry, a leader that was paused through an accepted loss can write nothing.
    Family((schema.LEADER,), None, Fate.DROPPED, Fate.DROPPED),
    # A restored fleet has a new folder in the object store.
    Family((schema.STORE_MARK, schema.STORES), None, Fate.DROPPED, Fate.KEPT),
    # No client may go on before it has been told what happened. An operator can name tokens that are to be restored.
    Family(("tokens",), "tokens", Fate.DROPPED, Fate.DROPPED),
    Family((schema.EXPIRY,), None, Fate.DROPPED, Fate.DROPPED),
    Family((schema.PAUSE,), "manifest", Fate.KEPT, Fate.KEPT),
    Family((schema.BACKED_UP,), "manifest", Fate.REBUILT, Fate.KEPT),
    Family(("outage/",), "outages", Fate.KEPT, Fate.KEPT),
    Family(("trail/",), "trail", Fate.REBUILT, Fate.KEPT),
    # The fleet's versions, its denials and its forecast.
    Family((schema.VERSION,), "versions", Fate.KEPT, Fate.KEPT),
    Family((DESK,), "desk", Fate.KEPT, Fate.KEPT),
    # A webhook posts nothing without its destination.
    Family((DESK + "books/webhook/", DESK + "cursor/", DESK + "news/"), "desk", Fate.KEPT, Fate.KEPT),
    Family((DESK + "books/destinations/",), "desk", Fate.IF_CURRENT, Fate.IF_CURRENT),
    Family((DESK + "books/order/", DESK + "area/order/"), "desk", Fate.GATHERED, Fate.KEPT),
    Family((DESK + "books/standing/", DESK + "area/standing/"), "desk", Fate.PAUSED, Fate.PAUSED),
)
_LONGEST_FIRST = sorted(((p, it) for it in FAMILIES for p in it.prefixes), key=lambda pair: -len(pair[0]))
_UNDECLARED = Family(("",), None, Fate.DROPPED, Fate.KEPT)


class Carried(NamedTuple):
    records: dict[str, bytes]
    withheld: list[str]
    """The keys of the permissions that were left out."""
    paused: list[str]
    """The names of what was paused."""


class _Pausable(codec.Extensible, frozen=True):
    key: str
    status: str


def is_declared(key: str) -> bool:
    return _place_of(key)[0] is not _UNDECLARED


def prefixes_in(*parts: Part) -> tuple[str, ...]:
    """Return the fewest prefixes that cover some parts of a backup."""
    every = [prefix for family in FAMILIES if family.in_backup in parts for prefix in family.prefixes]
    return tuple(one for one in every if not any(one != other and one.startswith(other) for other in every))


def after_restore(sources: Sequence[Mapping[str, bytes]], *, is_current: bool, is_set_back: bool) -> Carried:
    """Return what a restore takes over from each era's records. The latest come first, and the flags are about them."""
    return _carry(sources, attrgetter("in_restore"), is_current=is_current, is_set_back=is_set_back)


def after_loss(records: Mapping[str, bytes]) -> Carried:
    return _carry([records], attrgetter("in_loss"), is_current=False, is_set_back=True)


def _carry(
    sources: Iterable[Mapping[str, bytes]],
    fate_of: Callable[[Family], Fate],
    *,
    is_current: bool,
    is_set_back: bool,
) -> Carried:
    carried, source_of = Carried({}, [], []), dict[tuple[Family, str], int]()
    for age, records in enumerate(sources):
        for key, value in records.items():
            family, name = _place_of(key)
            fate, is_sure = fate_of(family), is_current and not age
            if fate in (Fate.GATHERED, Fate.PAUSED):
                chosen = source_of.setdefault((family, name), age)
            else:
                chosen = source_of.setdefault((family, ""), age if is_set_back else 0)
            if age != chosen or fate in (Fate.DROPPED, Fate.REBUILT):
                continue
            if fate is Fate.IF_CURRENT and not is_sure:
                carried.withheld.append(key)
                continue
            is_doubtful = fate is Fate.PAUSED and not is_sure and key.startswith(family.prefixes[0])
            if is_doubtful and (thing := codec.decode(value, _Pausable)).status == "active":
                value = codec.encode(replace(thing, status="paused"))
                carried.paused.append(thing.key)
            carried.records[key] = value
    return carried


def _place_of(key: str) -> tuple[Family, str]:
    """Return a key's family, and its name within that."""
    found = (
        (family, key.removeprefix(prefix)) for prefix, family in _LONGEST_FIRST if key.startswith(prefix)
    )
    return next(found, (_UNDECLARED, key))
