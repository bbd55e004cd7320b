"""One site's copy of the archive: the records of jobs that ended long ago, on its own disk.

The archive is a row of numbered *segments*, each of which never changes. A site holds the first `count` of them,
with no gap, so one number says all that it has. `archiver.py` makes them, and argues why that is safe.

A salvage may take any segment, or any row of the indexes. So after one the count starts again from 0, and catching
up rebuilds the indexes from the segments that are still here. Until then the site cannot say that a key is unknown.
"""

import hashlib
from collections.abc import Callable, Iterator

from msgspec import Struct, msgpack

from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import FetchSegment
from overfly.ground.records.schema import SEGMENT, decode_record, encode
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import JobRecord
from overfly.model.listing import Change, place_of
from overfly.model.ports import DAMAGE, Disk, SiteHost, next_turn

LEND_WALL_S = 2.0

_SEGMENTS = "segments"
_COUNT = "count of segments"
_BY_KEY = "archived by key"
_BY_PLACE = "archived by place"
_DIGEST_BYTES = 32


class SegmentLost(Unavailable):
    """Every site has said that it does not have it."""


class ArchivedJob(Struct, frozen=True, array_like=True):
    """One job in a segment."""

    revision: int
    """The cursor of the write that ended it."""
    record: JobRecord
    history: bytes


class Segment(Struct, frozen=True, array_like=True):
    number: int
    """From 1."""
    jobs: tuple[ArchivedJob, ...]
    """In the order in which they ended, within a segment and from one to the next."""

    def sealed(self) -> bytes:
        body = encode(self)
        return hashlib.sha256(body).digest() + body


class _Card(Struct, frozen=True, array_like=True):
    segment: int
    record: JobRecord


class _Spine(Struct, frozen=True, array_like=True):
    last_revision: int
    keys: tuple[str, ...]


_decode_segment = msgpack.Decoder(Segment).decode
_decode_card = msgpack.Decoder(_Card).decode
_decode_spine = msgpack.Decoder(_Spine).decode


class Archive:
    def __init__(
        self,
        host: SiteHost,
        fleet: Fleet,
        membership: Membership,
        calls: Calls,
        on_damage: Callable[[str], None],
    ) -> None:
        self._on_damage = on_damage
        self._host = host
        self._disk = host.disk
        self._sites = fleet.sites
        self._membership = membership
        self._calls = calls
        self._fetching: Future[None] | None = None
        if host.disk.label(DAMAGE, DAMAGE) is not None:
            host.disk.delete(_COUNT, _COUNT)
        self.count = int(host.disk.label(_COUNT, _COUNT) or 0)

    async def catch_up(self, count: int) -> None:
        """Return once the first `count` segments are durable here. Raises `Unavailable` if one cannot be had."""
        while self.count < count:
            if self._fetching is not None:
                await self._fetching
                continue
            fetching = self._fetching = Future()
            try:
                await self._take_next()
            except Unavailable as error:
                self._fetching = None
                fetching.fail(error)
                raise
            self._fetching = None
            fetching.resolve(None)

    async def _take_next(self) -> None:
        number = self.count + 1
        if (segment := _opened(self.lend(number), number)) is not None:
            await next_turn(self._host)
        else:
            segment = await self._fetch(number)
        append_segment(self._disk, segment)
        self.count = number

    def record(self, key: str) -> JobRecord | None:
        return record_in(self._disk.label, key)

    async def history(self, key: str) -> bytes:
        label = self._disk.label(_BY_KEY, key)
        assert label is not None, "only for a job that is archived here"
        segment = await self.segment(_decode_card(label).segment)
        return next(filed.history for filed in segment.jobs if filed.record.key == key)

    async def segment(self, number: int) -> Segment:
        """One that is here. If its bytes have gone bad, they are replaced first."""
        segment = _opened(self.lend(number), number)
        if segment is None:
            segment = await self._fetch(number)
            _shelve(self._disk, segment)
            self._on_damage(
                f"Segment {number} of the archive did not match its checksum, and was copied again."
            )
        return segment

    def lend(self, number: int) -> bytes | None:
        return self._disk.get(_SEGMENTS, _name(number))

    def keys(self, number: int) -> tuple[str, ...]:
        return self._spine(number).keys

    def newest_first(self, owner: str | None, after: str) -> Iterator[tuple[str, JobRecord]]:
        """Each with its place."""
        for place, label in self._disk.labels(_shelf_of(owner), after):
            yield place, decode_record(label)

    async def ended_after(self, revision: int, count: int) -> list[Change]:
        """The next endings in the first `count` segments: those of one segment, or none if there are no more."""
        low, high = 1, count + 1
        while low < high:
            middle = (low + high) // 2
            low, high = (low, middle) if self._spine(middle).last_revision > revision else (middle + 1, high)
        jobs = (await self.segment(low)).jobs if low <= count else ()
        return [Change(filed.revision, filed.record) for filed in jobs if filed.revision > revision]

    def _spine(self, number: int) -> _Spine:
        label = self._disk.label(_SEGMENTS, _name(number))
        assert label is not None, "only for a segment that is here"
        return _decode_spine(label)

    async def _fetch(self, number: int) -> Segment:
        """From the records while it is still there, and after that from any site that has it."""
        entry = await self._host.records.get(SEGMENT + str(number))
        segment = _opened(entry.value if entry else None, number)
        answered = {self._host.name}
        for site in self._membership.sites_leader_last():
            if segment is None and site != self._host.name:
                answer = await self._calls.ask(
                    site, lambda call_id: FetchSegment(self._host.name, call_id, number), LEND_WALL_S
                )
                segment = _opened(answer.body, number)
                if answer.code == 200:
                    answered.add(site)
        if segment is None and answered.issuperset(self._sites):
            raise SegmentLost(f"no site has segment {number} of the archive")
        if segment is None:
            raise Unavailable(f"no site that holds segment {number} of the archive can be reached")
        return segment


def append_segment(disk: Disk, segment: Segment) -> None:
    """Add the next segment to a disk that has all those before it."""
    disk.put(_COUNT, _COUNT, str(segment.number).encode(), b"")
    _shelve(disk, segment)


def _shelve(disk: Disk, segment: Segment) -> None:
    """One sync covers it all, so a crash or a rollback leaves a segment and its indexes, or neither."""
    for filed in segment.jobs:
        record = filed.record
        disk.put(_BY_KEY, record.key, encode(_Card(segment.number, record)), b"")
        for shelf in (_shelf_of(None), _shelf_of(record.owner)):
            disk.put(shelf, place_of(record), encode(record), b"")
    spine = _Spine(segment.jobs[-1].revision, tuple(filed.record.key for filed in segment.jobs))
    disk.put(_SEGMENTS, _name(segment.number), encode(spine), segment.sealed())
    disk.sync()


def record_in(label_of: Callable[[str, str], bytes | None], key: str) -> JobRecord | None:
    """From the disk whose labels these are, if the job is archived there."""
    label = label_of(_BY_KEY, key)
    return _decode_card(label).record if label else None


def _opened(sealed: bytes | None, number: int) -> Segment | None:
    if sealed is None or hashlib.sha256(sealed[_DIGEST_BYTES:]).digest() != sealed[:_DIGEST_BYTES]:
        return None
    segment = _decode_segment(sealed[_DIGEST_BYTES:])
    return segment if segment.number == number else None


def _name(number: int) -> str:
    return f"{number:010d}"


def _shelf_of(owner: str | None) -> str:
    return _BY_PLACE if owner is None else f"{_BY_PLACE} for {owner}"
