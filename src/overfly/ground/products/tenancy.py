"""Finds out whether this fleet is the only *tenant* of its folder in the object store. Only then may it delete there.

A copy of a fleet's data has the same folder and the same records, so it would delete products that the original still
has. The folder therefore holds a *mark*, which the sites renew every minute: first in the records, and then in the
store. Any site that finds one of the following *disputes* the mark, by writing its reason into it.

1. The mark is later than that of the records. So another fleet has gone on from the same data.
2. This site's data is in another place than the mark says, and no site that has stayed renews the mark. So the whole
   fleet was moved or copied, and the original may be merely stopped.
3. The folder was used before it had a mark, so a copy may exist that writes none.

No fleet deletes while the mark is disputed, or before its own has stood for long enough that a rival would have read
it. An operator states that only one fleet is left by deleting the mark. The next site that looks then writes a new one.
"""

import math
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from overfly.ground.records.schema import HEAD, STORE_MARK, head_of, revision_of
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.ports import Entry, ObjectStore, SiteHost
from overfly.model.timeouts import HUNG_WALL_S, STUCK_WALL_S

MARK = "mark.json"
LOOK_WALL_S = STUCK_WALL_S
"""How often each site reads the mark."""
SETTLE_WALL_S = 3 * LOOK_WALL_S
"""In this time a rival that runs has read a new mark, and has disputed it."""
RENEW_WALL_S = HUNG_WALL_S

FOLDERS = "owner in the object store"
"""The bucket of a disk that names its fleet's folder. The label is empty while rule 3 holds."""
_HAS_MARK = b"has a mark"

_RIVAL = "another fleet has gone on from a copy of this one's data"
_MOVED = "the fleet's data was moved or copied to another folder or machine"
_UNMARKED = "the fleet was upgraded, and nothing shows that it is not a copy"


class Mark(codec.Extensible, frozen=True):
    era: Era = FIRST_ERA
    """An accepted loss may set the count back, and begins a later era."""
    count: int = 0
    written_s: float = 0.0
    places: dict[str, str] = {}
    """Where each site has its data: see `ObjectStore.place`."""
    dispute: str | None = None

    def is_known_to(self, latest: "Mark") -> bool:
        """Return whether this mark can be from the records whose mark is `latest`. A put may arrive late."""
        return self == latest or (self.era, self.count) < (latest.era, latest.count)


@dataclass(eq=False)
class Tenancy:
    _host: SiteHost
    _store: ObjectStore
    _first_revision: int | None = None
    """The revision of the records' mark when this site first read it."""
    _looks_from_afar: int = 0
    """How often this site has found the mark to be of other places, and not renewed."""
    _held_since_s: float = math.inf
    """Since when every mark that this site has read was its fleet's, counted from one that it wrote itself."""
    _confirmed_s: float = -math.inf

    def __post_init__(self) -> None:
        if self._host.disk.label(FOLDERS, self._store.owner) is None:
            self._note_mark()

    @property
    def _name(self) -> str:
        return f"{self._store.owner}/{MARK}"

    @property
    def may_delete(self) -> bool:
        settle_s = SETTLE_WALL_S * self._host.speed
        return max(self._held_since_s + settle_s, self._host.now() - settle_s) <= self._confirmed_s

    async def look(self) -> None:
        """Read the mark, and renew or dispute it. Raise `Unavailable` if the store fails, or the mark is disputed."""
        host, asked_s = self._host, self._host.now()
        found = _mark_in(await self._store.get(self._name))
        if found is None or found.dispute:
            self._held_since_s = math.inf
        if found and found.dispute:
            self._note_mark()
            raise self._stopped_by(found.dispute)
        try:  # The records are read last, so they have every mark of their own that the store had.
            head, entry = await host.records.get_many([HEAD, STORE_MARK])
        except Unavailable:  # That has an alert of its own.
            return
        own = replace(codec.decode(entry.value, Mark) if entry else Mark(), era=head_of(head).era)
        if self._first_revision is None:
            self._first_revision = revision_of(entry)
        is_at_home = found is None or found.places.get(host.name) == self._store.place
        is_at_home |= revision_of(entry) != self._first_revision
        if host.disk.label(FOLDERS, self._store.owner) == b"":
            await self._dispute(_UNMARKED)
        elif found and not found.is_known_to(own):
            await self._dispute(_RIVAL)
        elif is_at_home:
            self._confirmed_s = asked_s
            if self._held_since_s == math.inf or asked_s >= own.written_s + RENEW_WALL_S * host.speed:
                await self._renew(replace(own, places=own.places if found else {}), entry)
        else:
            self._looks_from_afar += 1
            if self._looks_from_afar * LOOK_WALL_S > 1.5 * RENEW_WALL_S:
                await self._dispute(_MOVED)

    async def _renew(self, last: Mark, entry: Entry | None) -> None:
        host = self._host
        places = last.places | {host.name: self._store.place}
        mark = replace(last, count=last.count + 1, written_s=host.now(), places=places)
        try:
            revision = await host.records.commit(
                {STORE_MARK: revision_of(entry)}, {STORE_MARK: codec.encode(mark)}
            )
        except Unavailable:
            return None
        if revision is None:  # Another site has come first.
            return await self.look()
        await self._store.put(self._name, msgspec.json.encode(mark))
        self._held_since_s = min(self._held_since_s, host.now())

    async def _dispute(self, why: str) -> None:
        self._held_since_s = math.inf
        await self._store.put(self._name, msgspec.json.encode(Mark(dispute=why)))
        raise self._stopped_by(why)

    def _stopped_by(self, dispute: str) -> Unavailable:
        return Unavailable(
            f"nothing is deleted from the object store, since {dispute}. Once no other copy of this fleet is needed, "
            f"stop those, and delete the object {self._name} in {self._store.url} while this one runs"
        )

    def _note_mark(self) -> None:
        if self._host.disk.label(FOLDERS, self._store.owner) != _HAS_MARK:
            self._host.disk.put(FOLDERS, self._store.owner, _HAS_MARK, b"")
            self._host.disk.sync()


def _mark_in(data: bytes | None) -> Mark | None:
    try:
        return None if data is None else codec.decode_json(data, Mark)
    except UNDECODABLE:
        return Mark(dispute="its mark cannot be read")
