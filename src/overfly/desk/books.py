"""What the order desks keep in the replicated records, and one desk's mirror of it.

    desk/books/order/KEY            an order, with the status of each part
    desk/books/standing/KEY         a standing order
    desk/books/webhook/OWNER/NAME   a webhook
    desk/books/destinations/        where webhooks may go
    desk/books/duty/                which desk is the clerk, and how far it has followed the jobs
    desk/books/edition              rewritten when an entry above is removed, or a webhook gets new subjects
    desk/books/swept                rewritten too, if what is removed is no webhook
    desk/area/order/KEY             the tiles of an order that has not ended, and likewise of a standing order
    desk/cursor/OWNER/NAME          up to which change a webhook has been told of the jobs that ended
    desk/news/OWNER/NAME/ID         a message about an order, until that webhook has taken it

Only `desk/books/` is mirrored. Every write is a compare-and-swap on the entry that it was worked out from and on the
edition, so a desk that is out of date changes nothing. An order's end and its messages are one commit.

A commit is replicated whole even if it loses, and an area's tiles can be thousands of times larger than the request for
them. So a desk's writers of one entry take turns, and each client is charged for the tiles that are sent for it.
"""

import asyncio
import hashlib
import math
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import nullcontext
from typing import Any, TypeVar
from weakref import WeakValueDictionary

import msgspec

from overfly.aio.bridge import awaited
from overfly.desk.series import without_looks
from overfly.ground.records.audit_log import entries_after
from overfly.ground.records.schema import HEAD, head_of, revision_of
from overfly.model import codec
from overfly.model.calls.audit_log import AnyEntry, count_key
from overfly.model.calls.backup import DESK
from overfly.model.calls.principal import Principal
from overfly.model.codec import Extensible
from overfly.model.errors import Unavailable
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.ports import Entry, Records
from overfly.orders.order import Order, StandingOrder
from overfly.orders.parts import Cut
from overfly.orders.webhook import Destinations, Webhook
from overfly.security.leaky_bucket import LeakyBucket

AREA_BYTES_PER_S, AREA_BURST_BYTES = 100e3, 4e6
"""How fast one token may have a desk send tiles to the records. The largest area takes about half a megabyte."""
_BOOKS = DESK + "books/"
_EDITION, _SWEPT, _WEBHOOKS = _BOOKS + "edition", _BOOKS + "swept", _BOOKS + "webhook/"
_EDITION_BYTES = 100e3
"""What a new edition is charged as, since it makes every other write that is under way lose."""


class Duty(Extensible, frozen=True):
    site: str
    cursor: int
    """The orders have taken in every change of a job up to this one."""
    era: Era = FIRST_ERA
    """The orders have also taken in which of their jobs this era lacks. No change tells of those."""
    cells_since_s: float = 0
    """No shared tile that was submitted before this has a product left: see `stray_cells.py`."""


Kept = Order | StandingOrder | Webhook | Destinations | Duty
T = TypeVar("T", bound=Kept)
_KINDS: dict[str, type[Kept]] = {
    "order": Order,
    "standing": StandingOrder,
    "webhook": Webhook,
    "destinations": Destinations,
    "duty": Duty,
}


def _name_of(value: Kept) -> str:
    kind = next(name for name, kind in _KINDS.items() if isinstance(value, kind))
    return f"{kind}/{getattr(value, 'key', '')}"


def area_key(order: Order | StandingOrder) -> str:
    return f"{DESK}area/{_name_of(order)}"


def cursor_key(hook: Webhook) -> str:
    return f"{DESK}cursor/{hook.key}"


def news_prefix(hook: Webhook) -> str:
    return f"{DESK}news/{hook.key}/"


def message_id(*identity: object) -> str:
    return "msg_" + hashlib.sha256(msgspec.json.encode(identity)).hexdigest()[:32]


class Books:
    """Any call that waits may raise `Unavailable`. The others give what the latest `refresh` read."""

    def __init__(self, records: Records) -> None:
        self.records = records
        self.era: Era | None = None
        self._values = defaultdict[type, dict[str, Any]](dict)
        self._revisions: dict[str, int] = {}
        self._revision = self._reads_begun = self._last_read = 0
        self._reading = asyncio.Lock()
        self._turns = WeakValueDictionary[object, asyncio.Lock]()
        self._paces = defaultdict[str, LeakyBucket](lambda: LeakyBucket(AREA_BURST_BYTES / AREA_BYTES_PER_S))

    def get(self, kind: type[T], key: str = "") -> T | None:
        return self._values[kind].get(key)

    def all(self, kind: type[T]) -> list[T]:
        return list(self._values[kind].values())

    def revision(self, value: Kept) -> int:
        return self._revisions.get(_BOOKS + _name_of(value), 0)

    def turn_at(self, thing: object) -> asyncio.Lock:
        return self._turns.setdefault(thing, asyncio.Lock())

    def charge(self, who: Principal, put: Mapping[str, bytes]) -> None:
        """Count what is to be sent to the records for a client, or raise `Unavailable` if it has had its share."""
        if wait_wall_s := self._paces[who.name].wait_wall_s():
            raise Unavailable(
                f"this token has sent many large areas or changes of webhooks; ask again in {math.ceil(wait_wall_s)} s"
            )
        size_bytes = sum(map(len, put.values())) + _EDITION_BYTES * (_EDITION in put)
        self._paces[who.name].charge(size_bytes / AREA_BYTES_PER_S)

    async def area(self, order: Order | StandingOrder) -> list[Cut]:
        """Return the ground of each part, or nothing if the order has ended."""
        entry = await awaited(self.records.get(area_key(order)))
        return codec.decode(entry.value, list[Cut]) if entry else []

    async def refresh(self) -> None:
        """Bring the mirror up to date, by a read that begins after this call. Callers that wait together share it."""
        begun = self._reads_begun
        async with self._reading:
            if self._last_read <= begun:
                self._reads_begun += 1
                await self._read()
                self._last_read = self._reads_begun

    async def _read(self) -> None:
        entries, head = await asyncio.gather(
            awaited(self.records.changed(_BOOKS, self._revision)), awaited(self.records.get(HEAD))
        )
        era, keys, hooks = head_of(head).era, {entry.key for entry in entries}, list[Entry]()
        if era != self.era or _SWEPT in keys:
            entries = await awaited(self.records.changed(_BOOKS, 0))
            self.era, self._revision, self._revisions = era, 0, {}
            self._values.clear()
        elif _EDITION in keys:
            # These may be of a later moment than the rest, so the next read does not begin after them.
            hooks = await awaited(self.records.changed(_WEBHOOKS, 0))
            entries = [entry for entry in entries if not entry.key.startswith(_WEBHOOKS)]
            for key in self._values.pop(Webhook, ()):
                del self._revisions[_WEBHOOKS + key]
        self._revision = max([self._revision, *(entry.revision for entry in entries)])
        for entry in (*entries, *hooks):
            self._revisions[entry.key] = entry.revision
            name, _, key = entry.key.removeprefix(_BOOKS).partition("/")
            if kind := _KINDS.get(name):
                value = codec.decode(entry.value, kind)
                self._values[kind][key] = (
                    without_looks(value) if isinstance(value, Order | StandingOrder) else value
                )

    async def swap(
        self,
        *changes: tuple[Kept | None, Kept | None],
        put: Mapping[str, bytes] | None = None,
        delete: Sequence[str] = (),
        act: AnyEntry | None = None,
        payer: Principal | None = None,
        absent: Sequence[str] = (),
    ) -> bool:
        """Replace each old value, which this mirror gave, by its new one. None stands for no entry.

        Return False, and write nothing, if any has changed. The mirror is up to date afterwards in either case.
        `act` goes into the audit trail in the same commit, and `payer` is charged for that commit. The records must
        not have the keys in `absent`.
        """
        edition, (old, new) = self._revisions.get(_EDITION, 0), changes[0]
        first = old or new
        assert first is not None
        async with self.turn_at(_name_of(first)), self.turn_at(act.topic) if act else nullcontext():
            is_current = edition == self._revisions.get(_EDITION, 0)
            return is_current and await self._swap(changes, dict(put or {}), list(delete), act, payer, absent)

    async def _swap(
        self,
        changes: Sequence[tuple[Kept | None, Kept | None]],
        put: dict[str, bytes],
        delete: list[str],
        act: AnyEntry | None,
        payer: Principal | None,
        absent: Sequence[str],
    ) -> bool:
        expect = {_EDITION: self._revisions.get(_EDITION, 0)} | dict.fromkeys(absent, 0)
        for old, new in changes:
            either = old or new
            assert either is not None
            kind, _, key = (name := _name_of(either)).partition("/")
            if self.get(_KINDS[kind], key) is not old:
                return False
            expect[_BOOKS + name] = self.revision(either)
            if new is None:
                delete.append(_BOOKS + name)
                put |= {} if isinstance(old, Webhook) else {_SWEPT: codec.encode(None)}
            else:
                put[_BOOKS + name] = codec.encode(new)
            if new is None or (isinstance(new, Webhook) and new.about != getattr(old, "about", None)):
                put[_EDITION] = codec.encode(None)
            if isinstance(new, Order | StandingOrder) and new.ended:
                delete.append(area_key(new))
                put |= self._news_of(new, old) if isinstance(new, Order) else {}
        if act is not None:
            count = await awaited(self.records.get(count_key(act.topic)))
            expect[count_key(act.topic)] = revision_of(count)
            put |= entries_after(count, [act])
        if payer is not None:
            self.charge(payer, put)
        is_done = await awaited(self.records.commit(expect, put, delete)) is not None
        await self.refresh()
        return is_done

    async def change(
        self, kind: type[T], key: str, change: Callable[[T], T], act: AnyEntry | None = None
    ) -> None:
        """Apply `change` to the latest value, if there is one. This desk's writers take turns, so none always loses."""
        async with self.turn_at((kind, key)):
            while (old := self.get(kind, key)) and (new := change(old)) != old:
                if await self.swap((old, new), act=act):
                    return

    def _news_of(self, order: Order, old: Kept | None) -> dict[str, bytes]:
        """A message that corrects an order's end has an id of its own, or a receiver would drop it as a repeat."""
        if isinstance(old, Order) and order.follows_gap != old.follows_gap:
            return {}
        correction = [order.reason] if isinstance(old, Order) and old.ended else []
        data = {
            name: getattr(order, name) for name in ("key", "status", "share_covered", "reason", "standing")
        }
        message = msgspec.json.encode(
            {"type": f"order.{order.status}", "timestamp": order.ended, "data": data}
        )
        hooks = (hook for hook in self.all(Webhook) if hook.owner == order.owner and "order" in hook.about)
        return {
            news_prefix(hook) + message_id("order", order.key, order.created, *correction): codec.encode(
                message
            )
            for hook in hooks
        }
