"""Finds out whether this fleet is the only *tenant* of its folder in the object store. Only then may it delete there.

A copy of a fleet's data has the same folder and the same records, so it would delete products that the original still
has. Nothing on a disk tells the two apart, since an image of a machine has all of that. So the right to delete is a
*tenure*, which no disk can carry away. A site holds it only in the place where it got it (see `ObjectStore.place`), and
hands it to the other sites in its heartbeats. It therefore outlasts every restart and every new disk, as long as one
site at a time keeps its place.

The folder holds a *mark*, which names the tenure. The sites renew it every minute: first in the records, and then in
the store. Any site that finds one of the following *disputes* the mark, by writing its reason into it.

1. The mark is later than that of the records. So another fleet has gone on from the same data.
2. No site that is heard holds the mark's tenure. So this fleet may be a copy, whose original is merely stopped.
3. The folder was used before it had a mark, so a copy may exist that writes none.

No fleet deletes while the mark is disputed, or before its own has stood for long enough that a rival would have read
it. An operator states that only one fleet is left by deleting the mark. The next site that looks then writes a new one.
"""

import math
from dataclasses import dataclass, field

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
_TENURE = "tenure in the object store"
"""The bucket that has the tenure, under the name of the place in which this disk holds it."""

_RIVAL = "another fleet has gone on from a copy of this one's data"
_MOVED = "the fleet's data was moved or copied, or the machines of all its sites have restarted at once"
_UNMARKED = "the fleet was upgraded, and nothing shows that it is not a copy"


class Mark(codec.Extensible, frozen=True):
    era: Era = FIRST_ERA
    """An accepted loss may set the count back, and begins a later era."""
    count: int = 0
    written_s: float = 0.0
    tenure: str | None = None
    """It is named after the place of the site that began it."""
    dispute: str | None = None

    def is_known_to(self, latest: "Mark") -> bool:
        """Return whether this mark can be from the records whose mark is `latest`. A put may arrive late."""
        return self == latest or (self.era, self.count) < (latest.era, latest.count)


@dataclass(eq=False)
class Tenancy:
    _host: SiteHost
    _store: ObjectStore
    _heard: dict[str, str] = field(default_factory=dict)
    """The tenure of each site. They can differ for a moment, if several have begun one at once."""
    _looks_from_afar: int = 0
    """How often in a row this site has found the mark to name a tenure that no site holds."""
    _held_since_s: float = math.inf
    """Since when every mark that this site has read was its fleet's, counted from one that it wrote itself."""
    _confirmed_s: float = -math.inf

    def __post_init__(self) -> None:
        self.tenure = (self._host.disk.label(_TENURE, self._store.place) or b"").decode()
        """The tenure that this site holds, if any."""
        if self._host.disk.label(FOLDERS, self._store.owner) is None:
            self._note_mark()

    @property
    def _name(self) -> str:
        return f"{self._store.owner}/{MARK}"

    @property
    def may_delete(self) -> bool:
        settle_s = SETTLE_WALL_S * self._host.speed
        return max(self._held_since_s + settle_s, self._host.now() - settle_s) <= self._confirmed_s

    def hear(self, site: str, tenure: str) -> None:
        self._heard[site] = tenure
        self._hold(self.tenure or tenure)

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
        tenure = found.tenure if found else self.tenure or self._store.place
        if host.disk.label(FOLDERS, self._store.owner) == b"":
            await self._dispute(_UNMARKED)
        elif found and not found.is_known_to(own):
            await self._dispute(_RIVAL)
        elif tenure and tenure in (self.tenure, self._store.place, *self._heard.values()):
            self._hold(tenure)
            self._confirmed_s, self._looks_from_afar = asked_s, 0
            if self._held_since_s == math.inf or asked_s >= own.written_s + RENEW_WALL_S * host.speed:
                await self._renew(own, entry)
        else:
            self._held_since_s = math.inf
            self._looks_from_afar += 1
            if self._looks_from_afar * LOOK_WALL_S > 1.5 * RENEW_WALL_S:
                await self._dispute(_MOVED)

    async def _renew(self, last: Mark, entry: Entry | None) -> None:
        host = self._host
        mark = Mark(last.era, last.count + 1, host.now(), self.tenure)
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

    def _hold(self, tenure: str) -> None:
        if tenure != self.tenure:
            self.tenure, disk = tenure, self._host.disk
            for place, _ in list(disk.labels(_TENURE)):
                disk.delete(_TENURE, place)
            disk.put(_TENURE, self._store.place, tenure.encode(), b"")
            disk.sync()

    def _note_mark(self) -> None:
        if self._host.disk.label(FOLDERS, self._store.owner) != _HAS_MARK:
            self._host.disk.put(FOLDERS, self._store.owner, _HAS_MARK, b"")
            self._host.disk.sync()


def _mark_in(data: bytes | None) -> Mark | None:
    try:
        return None if data is None else codec.decode_json(data, Mark)
    except UNDECODABLE:
        return Mark(dispute="its mark cannot be read")
