"""Finds out for how long this fleet has been the only *tenant* of its folder in the object store.

A copy of a fleet's data has the same folder and the same records, so it would delete products that the original still
has. Deletions therefore wait in `bin.py` for days of undisputed *tenure*. A site holds the tenure only in the place
where it got it (see `ObjectStore.places`), and hands it to the other sites in its heartbeats. So the tenure outlasts
every restart and every new disk, as long as one site at a time keeps its place.

The folder holds a *mark*, which names the tenure and counts its time. The sites renew the mark every minute: first in
the records, and then in the store. Any site that finds one of the following *disputes* it.

1. The records lack the mark. So another fleet has gone on from the same data.
2. No site that is heard holds the mark's tenure. So this fleet may be a copy, whose original is merely stopped.
3. The folder was used before it had a mark, so a copy may exist that writes none.

A mark and its renewals are one *series*. A dispute holds for the whole series, and is an object of its own, so no
renewal writes over it. An operator states that only one fleet is left by deleting the mark. The next site that looks
then begins a new series, whose days count from the start.
"""

import hashlib
import math
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from overfly.ground.products.known_stores import KnownStores
from overfly.ground.records.schema import HEAD, STORE_MARK, head_of, revision_of
from overfly.model import codec
from overfly.model.errors import Unavailable
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.ports import Entry, SiteHost
from overfly.model.timeouts import HUNG_WALL_S, STUCK_WALL_S

MARK = "mark.json"
LOOK_WALL_S = STUCK_WALL_S
"""How often each site reads the mark."""
SETTLE_WALL_S = 3 * LOOK_WALL_S
"""In this time a rival that runs has read a new mark, and has disputed it."""
RENEW_WALL_S = HUNG_WALL_S
_MOST_EARLIER = 64

FOLDERS = "owner in the object store"
"""The bucket of a disk that names its fleet's folder. The label is empty while rule 3 holds."""
_HAS_MARK = b"has a mark"
_TENURE = "tenure in the object store"
"""The bucket that has the tenure, under each name of the place in which this disk holds it."""

_RIVAL = "another fleet has gone on from a copy of this one's data"
_MOVED = "the fleet's data was moved or copied"
_UNMARKED = "the fleet was upgraded, and nothing shows that it is not a copy"


class Mark(codec.Extensible, frozen=True):
    era: Era = FIRST_ERA
    """An accepted loss may set the count back, and begins a later era."""
    count: int = 0
    written_s: float = 0.0
    tenure: str | None = None
    """It is named after the place of the site that began it."""
    dispute: str | None = None
    url: str = ""
    """The store that it was written to. A mark of release 0.4.0 names none."""
    first: str = ""
    """The digest of the first mark of its series, unless this is it."""
    held_wall_s: float = 0.0
    """For how long the fleet has run without a dispute, in all series together."""
    series_wall_s: float = 0.0
    """What `held_wall_s` was when this series began."""
    earlier: tuple[str, ...] = ()
    """In the records, the digests of the marks that the store may have instead, since a put may fail or arrive late."""

    @property
    def digest(self) -> str:
        return hashlib.sha256(repr((self.era, self.count, self.written_s, self.tenure)).encode()).hexdigest()[
            :16
        ]

    @property
    def series(self) -> str:
        return self.first or self.digest

    def is_known_to(self, latest: "Mark", era: Era, url: str) -> bool:
        """Return whether this mark, as found at `url`, is from the records of `era` whose mark is `latest`."""
        if self.digest in (latest.digest, *latest.earlier):
            return True
        # In these cases the records cannot name it, until the next renewal has.
        is_after_loss = max(self.era, latest.era) < era
        is_copied_here = self.url == latest.url and self.url not in ("", url)
        is_before_upgrade = not (self.url or latest.url) and self.count < latest.count
        return is_after_loss or is_copied_here or is_before_upgrade


@dataclass(eq=False)
class Tenancy:
    _host: SiteHost
    _stores: KnownStores
    held_wall_s: float = 0.0
    series_wall_s: float = 0.0
    """These two are as in the latest undisputed mark."""
    _heard: dict[str, str] = field(default_factory=dict)
    """The tenure of each site. They can differ for a moment, if several have begun one at once."""
    _looks_from_afar: int = 0
    """How often in a row this site has found the mark to name a tenure that no site holds."""
    _held_since_s: float = math.inf
    """Since when every mark that this site has read was its fleet's, counted from one that it wrote itself."""
    _confirmed_s: float = -math.inf

    def __post_init__(self) -> None:
        self._store = self._stores.own
        self.tenure = ""
        """The tenure that this site holds, if any."""
        held = dict(self._host.disk.labels(_TENURE))
        self._hold(next((held[place].decode() for place in self._store.places if place in held), ""))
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
        dispute = found and (found.dispute or await self._dispute_of(found))
        if found is None or dispute:
            self._held_since_s = math.inf
        try:  # The records are read last, so they have every mark of their own that the store had.
            if not self._stores.is_read_here:
                await self._stores.note_read()
            records = await host.records.get_many([HEAD, STORE_MARK])
        except Unavailable:  # That has an alert of its own.
            records = []
        if dispute:
            self._note_mark()
            raise self._stopped_by(dispute)
        if not (records and self._stores.is_agreed):  # The records have the marks of only one store.
            return
        era, entry = head_of(records[0]).era, records[1]
        own = codec.decode(entry.value, Mark) if entry else Mark()
        tenure = found.tenure if found else self.tenure or self._store.places[0]
        is_held = tenure in (self.tenure, *self._store.places, *self._heard.values())
        if host.disk.label(FOLDERS, self._store.owner) == b"":
            await self._dispute(found, _UNMARKED)
        elif found and not found.is_known_to(own, era, self._store.url):
            await self._dispute(found, _RIVAL)
        elif tenure and is_held:
            self._hold(tenure)
            self._confirmed_s, self._looks_from_afar = asked_s, 0
            self.held_wall_s, self.series_wall_s = own.held_wall_s, own.series_wall_s
            if self._held_since_s == math.inf or asked_s >= own.written_s + RENEW_WALL_S * host.speed:
                await self._renew(self._next_mark(own, found, era), entry)
        else:
            self._held_since_s = math.inf
            self._looks_from_afar += 1
            if self._looks_from_afar * LOOK_WALL_S > 1.5 * RENEW_WALL_S:
                await self._dispute(found, _MOVED)

    def _next_mark(self, last: Mark, found: Mark | None, era: Era) -> Mark:
        now_s, earlier = self._host.now(), (last.digest, *last.earlier[:_MOST_EARLIER])
        mark = Mark(era, last.count + 1, now_s, self.tenure, url=self._store.url, earlier=earlier)
        if found is None:
            return replace(mark, held_wall_s=last.held_wall_s, series_wall_s=last.held_wall_s)
        # A time in which the fleet did not look counts for next to nothing.
        passed_wall_s = min(max(0, now_s - last.written_s) / self._host.speed, 2 * RENEW_WALL_S)
        return replace(
            mark,
            first=found.series,
            held_wall_s=max(last.held_wall_s, found.held_wall_s) + passed_wall_s,
            series_wall_s=max(last.series_wall_s, found.series_wall_s),
            earlier=tuple(dict.fromkeys((found.digest, *earlier))),
        )

    async def _renew(self, mark: Mark, entry: Entry | None) -> None:
        host = self._host
        try:
            revision = await host.records.commit(
                {STORE_MARK: revision_of(entry)}, {STORE_MARK: codec.encode(mark)}
            )
        except Unavailable:
            return None
        if revision is None:  # Another site has come first.
            return await self.look()
        await self._store.put(self._name, msgspec.json.encode(replace(mark, earlier=())))
        self._held_since_s = min(self._held_since_s, host.now())

    def _name_of_dispute(self, mark: Mark) -> str:
        return f"{self._store.owner}/disputes/{mark.series}.json"

    async def _dispute_of(self, mark: Mark) -> str | None:
        dispute = _mark_in(await self._store.get(self._name_of_dispute(mark)))
        return dispute.dispute if dispute else None

    async def _dispute(self, found: Mark | None, why: str) -> None:
        """The mark says it too, for an operator who looks there, and for a rival on an earlier release."""
        self._held_since_s, dispute = math.inf, msgspec.json.encode(replace(found or Mark(), dispute=why))
        if found:
            await self._store.put(self._name_of_dispute(found), dispute)
        await self._store.put(self._name, dispute)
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
            for place in self._store.places:
                disk.put(_TENURE, place, tenure.encode(), b"")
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
