"""One site's copy of the archive: the records of jobs that ended long ago, on its own disk.

The archive is a sequence of numbered *segments*, none of which ever changes. A site holds the first `count` of them
with no gap, so one number says all that it has. `archiver.py` makes the segments, and argues why that is safe.

A segment may also hold tombstones, each of which marks the record of an earlier job: see `removals.py`. Once all its
jobs have expired, each site *thins* its own copy, which drops their histories. It is still the same segment.

Salvaging a damaged disk may lose any segment, or any row of the indexes. So after a salvage the count starts again
from 0, and catching up rebuilds the indexes from the segments that remain. Until then the site cannot say that a key
is unknown.

The records keep each segment's digest, and a site counts only segments that match. A disk may have others, if it is
another fleet's or from an earlier era: an accepted loss makes lost segments empty ones, or uses their numbers again.
A site answers from no such segment, and sets it aside. Segments that merely go beyond the records stay until their
place is needed, since it may be the records that are old.
"""

import hashlib
import zlib
from bisect import bisect_right
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import FetchSegment
from overfly.ground.records.schema import (
    DIGEST,
    HEAD,
    SEGMENT,
    Head,
    decode_record,
    digest_key,
    digests_in,
    encode,
    pack,
    read_all,
    unpack,
)
from overfly.model import codec
from overfly.model.calls.listing import Change, place_of
from overfly.model.codec import Extensible
from overfly.model.errors import Unavailable, Unreadable
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.identity import FIRST_ERA, Era, next_era
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.ports import DAMAGE, SEGMENTS, Disk, SiteHost, next_turn
from overfly.model.timeouts import CALL_WALL_S

_COUNT = "count of segments"
_ERA = "era of the segments"
_BY_KEY = "archived by key"
_BY_PLACE = "archived by place"
_SET_ASIDE = "segments set aside"
_DIGEST_BYTES = 32
DIGESTS_PER_READ = 2000
SEGMENTS_PER_READ = 30
"""A watcher that catches up gets so many at once, since each of its reads takes round trips between the sites."""


class SegmentLost(Unavailable):
    """A segment of the archive is lost: every control site has answered that it has no intact copy."""


class ArchivedJob(Extensible, frozen=True, array_like=True):
    """One job in a segment, or its tombstone if the record has `removed`."""

    revision: int
    """The position, in the stream of changes, of the write that ended the job.

    It is never before that of an earlier segment's job. So it is later for a job that is archived again, from old
    records, after its segment was lost.
    """
    record: JobRecord
    history: bytes


class _Thin(Extensible, frozen=True, array_like=True):
    digest: bytes
    """That of the segment before it was thinned."""
    jobs: bytes
    """Each job's revision and thinned history, compressed together. The segment is stored with no other `jobs`."""


class Segment(Extensible, frozen=True, array_like=True, omit_defaults=True):
    number: int
    """Segments are numbered from 1."""
    jobs: tuple[ArchivedJob, ...]
    """The segment's jobs, in the order in which they ended. None ended after a job of the next segment."""
    thin: _Thin | None = None

    @property
    def keys(self) -> tuple[str, ...]:
        return tuple(job.record.key for job in self.jobs if not job.record.removed)

    @property
    def deleted(self) -> tuple[str, ...]:
        """The keys of its tombstones."""
        return tuple(job.record.key for job in self.jobs if job.record.removed)

    def encoded(self) -> bytes:
        """Return the segment's bytes, preceded by their SHA-256."""
        body = encode(replace(self, jobs=()) if self.thin else self)
        return hashlib.sha256(body).digest() + body

    @staticmethod
    def verified(encoded: bytes | None) -> "Segment | None":
        """Return the segment that `encoded` made these bytes of, or None if they are missing or damaged."""
        if encoded is None or hashlib.sha256(encoded[_DIGEST_BYTES:]).digest() != encoded[:_DIGEST_BYTES]:
            return None
        if (segment := _decode_segment(encoded[_DIGEST_BYTES:])).thin is None:
            return segment
        jobs = codec.decode(zlib.decompress(segment.thin.jobs), list[tuple[int, JobHistory]])
        return replace(segment, jobs=tuple(ArchivedJob(at, its.record, pack(its)) for at, its in jobs))

    def digest(self) -> bytes:
        """Return what tells this segment from any other. It is the same in whichever version encodes the records."""
        if self.thin is not None:
            return self.thin.digest
        jobs = [(job.revision, job.record.key, job.history) for job in self.jobs]
        return hashlib.sha256(codec.encode_bare(jobs)).digest()[:16]


class _IndexEntry(Extensible, frozen=True, array_like=True):
    segment: int
    record: JobRecord
    digest: bytes


class Summary(Extensible, frozen=True, array_like=True, omit_defaults=True):
    """What a disk can tell of a segment without reading it."""

    last_revision: int
    keys: tuple[str, ...]
    digest: bytes
    deleted: tuple[str, ...] = ()


GIVEN_UP = Segment(0, ()).digest()
"""The digest of a segment whose loss was accepted, and which counts as empty."""
UNVOUCHED = b""
"""Stands for a digest that the records do not have yet. The copy that most sites have supplies it."""


_decode_segment = codec.decoder(Segment)
_decode_entry = codec.decoder(_IndexEntry)
_decode_summary = codec.decoder(Summary)


@dataclass(eq=False)
class Archive:
    _host: SiteHost
    _fleet: Fleet
    _membership: Membership
    _calls: Calls
    _on_damage: Callable[[str], None]
    _fetching: Future[None] | None = None

    def __post_init__(self) -> None:
        self._disk = self._host.disk
        if self._disk.label(DAMAGE, DAMAGE) is not None:
            self._disk.delete(_COUNT, _COUNT)
        self.count = 0
        self.era = FIRST_ERA
        """The latest era of the records that this site's archive has been made to match."""
        self.has_counted = False
        """Until then `count` is 0, whatever the disk holds. Counting takes the records."""
        self.bad_reads = 0
        """How often a segment was not intact here, unless it was already known to be lost."""
        self._lost: set[int] = set()
        """The segments that no site had when they were last asked for."""

    async def follow(self, head: Head) -> None:
        """Make this site's archive hold what `head` says. Raise `Unavailable` if a segment cannot be fetched."""
        while (is_unmatched := not self.has_counted or self.era < head.era) or self.count < head.count:
            if self._fetching is not None:
                await self._fetching
                continue
            fetching = self._fetching = Future()
            try:
                await (self._match(head.era) if is_unmatched else self._take_next())
            except Unavailable as error:
                self._fetching = None
                fetching.fail(error)
                raise
            self._fetching = None
            fetching.resolve(None)

    async def _match(self, era: Era) -> None:
        """Count the segments on the disk that the records vouch for, and set aside those that must go."""
        if not self.has_counted and era_in(self._disk.labels) == era and await self._is_count_vouched_for():
            self.count, self.era, self.has_counted = count_in(self._disk.label), era, True
            return
        entries = read_all(self._host.records, DIGEST, DIGESTS_PER_READ)
        digests = digests_in([(entry.key, entry.value) async for entry in entries])
        here = {number: summary.digest for number, summary in summaries_in(self._disk.labels).items()}
        others = [number for number, digest in here.items() if digests.get(number) not in (digest, UNVOUCHED)]
        is_from_before, is_in_the_way = era_in(self._disk.labels) < era, not digests.keys().isdisjoint(others)
        counted = count_in(self._disk.label)
        unmatched = (n for n in range(1, counted + 1) if n not in here or here[n] != digests.get(n))
        self.count = next(unmatched, counted + 1) - 1
        self.era, self.has_counted = era, True
        if is_from_before or is_in_the_way:
            for number in others:
                self._set_aside(number)
            self._disk.put(_COUNT, _COUNT, str(self.count).encode(), b"")
            note_era(self._disk, era)
            self._disk.sync()
        if is_in_the_way and not is_from_before:
            self._on_damage(
                f"Segment {min(others)} of the archive was not the one that the records name, so this disk may be "
                "another fleet's. All such segments were set aside."
            )

    async def _is_count_vouched_for(self) -> bool:
        """Return whether the last segment on this disk is counted, and is the one that the records name.

        Each was held against the records when it was counted, and within an era they change no digest. So if the last
        is theirs then all are, and a start need not read the others.
        """
        count = count_in(self._disk.label)
        last, beyond = _summary_in(self._disk, count), next(self._disk.labels(SEGMENTS, _name(count)), None)
        if last is None or last.digest in (GIVEN_UP, UNVOUCHED) or beyond is not None:
            return False
        vouched = await self._host.records.get(digest_key(count))
        return vouched is not None and vouched.value == last.digest

    def _set_aside(self, number: int) -> None:
        """Take a segment out of the archive, and keep its bytes."""
        if (label := self._disk.label(SEGMENTS, _name(number))) is not None:
            name = f"{_name(number)}/{hashlib.sha256(label).hexdigest()[:16]}"
            self._disk.move(SEGMENTS, _name(number), _SET_ASIDE, name, label)

    async def find_lost(self, head: Head) -> list[int]:
        """Return the segments that this site lacks or has found corrupt, and that no other site has either."""
        with suppress(SegmentLost):
            await self.follow(head)
        for number in sorted(self._lost.union(range(self.count + 1, head.count + 1))):
            with suppress(SegmentLost):
                self._lost.discard(number)
                await self._fetch(number)
        return sorted(self._lost)

    async def mend_lost(self) -> None:
        """Ask again for the corrupt segments that no site had. Raise `SegmentLost` if one is still nowhere."""
        still_lost: SegmentLost | None = None
        for number in sorted(self._lost):
            try:
                if number <= self.count:
                    await self.segment(number)
                    self._lost.discard(number)
            except SegmentLost as error:
                still_lost = error
        if still_lost:
            raise still_lost

    async def _take_next(self) -> None:
        segment = await self._fetch(self.count + 1)
        await next_turn(self._host)
        if (here := _summary_in(self._disk, segment.number)) and here.digest != segment.digest():
            return await self._match(self.era)
        append_segment(self._disk, segment)
        self.count = segment.number
        self._lost.discard(segment.number)

    def record(self, key: str) -> JobRecord | None:
        return record_in(self._disk.label, key, self._counted_digest)

    def _counted_digest(self, number: int) -> bytes | None:
        return self.summary(number).digest if number <= self.count else None

    async def history(self, key: str) -> bytes:
        label = self._disk.label(_BY_KEY, key)
        assert label is not None, "only for a job that is archived here"
        segment = await self.segment(_decode_entry(label).segment)
        return next(job.history for job in segment.jobs if job.record.key == key)

    async def segment(self, number: int) -> Segment:
        """Return a segment that this site holds. If it is corrupt, copy it from another site first."""
        segment = self._intact(number) if number <= self.count else await self._fetch(number)
        if segment is None:
            self.bad_reads += number not in self._lost
            segment = await self._fetch(number)
            self._lost.discard(number)
            _put_segment(self._disk, segment)
            self._on_damage(
                f"Segment {number} of the archive did not match its checksum, and was copied again."
            )
        return segment

    def thin(self, segment: Segment) -> None:
        """Drop the histories of a segment whose jobs have all expired, and take those jobs out of the lists."""
        if segment.jobs and segment.thin is None and self._counted_digest(segment.number) == segment.digest():
            jobs = [(job.revision, unpack(job.history).thinned()) for job in segment.jobs]
            _put_segment(
                self._disk, replace(segment, thin=_Thin(segment.digest(), zlib.compress(encode(jobs))))
            )

    def read(self, number: int) -> bytes | None:
        """Return a segment's bytes as they are on the disk, unchecked. Raise `Unreadable` if the disk fails."""
        return self._disk.get(SEGMENTS, _name(number))

    def _intact(self, number: int) -> Segment | None:
        try:
            segment = Segment.verified(self.read(number))
        except Unreadable:
            return None
        return segment if segment and segment.number == number else None

    def last_cursor(self, count: int) -> int:
        """Return the cursor of the last job in the first `count` segments."""
        return self.summary(count).last_revision if count else 0

    def newest_first(self, owner: str | None, after: str) -> Iterator[tuple[str, JobRecord]]:
        """Yield (sort key, record) for the archived jobs that sort after `after`, newest first.

        If `owner` is given, yield only that analyst's jobs.
        """
        for place, label in self._disk.labels(_bucket_of(owner), after):
            record = decode_record(label)
            # A segment that has been given up, or is another fleet's, may have left its rows here.
            if (latest := self.record(record.key)) and replace(latest, removed=None) == record:
                yield place, latest

    async def ended_after(self, revision: int, count: int) -> list[Change]:
        """Return the next jobs in the first `count` segments that ended after the cursor `revision`.

        They are those of the earliest few segments that have any. Jobs that ended in one commit share a cursor, so if
        the last of those commits goes on in later segments, the rest of it is returned too.
        """
        low = 1 + bisect_right(range(1, count + 1), revision, key=lambda n: self.summary(n).last_revision)
        changes, until = list[Change](), revision
        for number in range(low, count + 1):
            if number > low:
                await next_turn(self._host)
            jobs = (await self.segment(number)).jobs
            if number < low + SEGMENTS_PER_READ:
                until = max(until, self.summary(number).last_revision)
            changes += [Change(job.revision, job.record) for job in jobs if revision < job.revision <= until]
            if jobs and jobs[-1].revision > until:
                break
        return changes

    def summary(self, number: int) -> Summary:
        if (summary := _summary_in(self._disk, number)) is None:
            raise Unavailable(f"segment {number} of the archive is being replaced here")
        return summary

    async def _fetch(self, number: int) -> Segment:
        """Return the segment that the records vouch for, from them, from this disk, or from another site."""
        entry, vouched = await self._host.records.get_many([SEGMENT + str(number), digest_key(number)])
        if vouched is None:
            raise Unavailable(f"the records do not name segment {number} of the archive")
        if vouched.value == GIVEN_UP:
            return Segment(number, ())

        recorded = Segment.verified(entry.value if entry else None)
        if recorded and vouched.value == recorded.digest():
            return recorded
        sites, copies = len(self._fleet.sites), list[bytes | None]()
        async for copy in self._copies(number):
            copies.append(copy.digest() if copy and copy.number == number else None)
            if copy and copies[-1] == vouched.value:
                return copy
        if vouched.value == UNVOUCHED and (digest := _commonest(copies, sites)):
            await self._host.records.commit({vouched.key: vouched.revision}, {vouched.key: digest})
            return await self._fetch(number)
        if len(copies) < sites:
            raise Unavailable(f"too few sites that hold segment {number} of the archive can be reached")
        self._lost.add(number)
        raise SegmentLost(f"no site has segment {number} of the archive")

    async def _copies(self, number: int) -> AsyncIterator[Segment | None]:
        """Yield the copy of each site that can tell, or None if it has no intact one. This site's comes first."""
        with suppress(Unreadable):  # That does not show that the segment is lost.
            yield Segment.verified(self.read(number))
        for site in self._membership.sites_leader_last():
            if site != self._host.name:
                answer = await self._calls.ask(site, CALL_WALL_S, FetchSegment, number)
                if answer.code == 200:
                    yield Segment.verified(answer.body)


def _commonest(copies: list[bytes | None], sites: int) -> bytes | None:
    """Return the digest that more sites have than any other, whatever those have that did not answer.

    A segment has left the records only once most disks had it, so one disk of another fleet cannot supply it.
    """
    (digest, most), (_, next_most), *_ = *Counter(filter(None, copies)).most_common(), (None, 0), (None, 0)
    return digest if most > next_most + sites - len(copies) else None


def giving_up(head: Head, lost: Iterable[int]) -> dict[str, bytes]:
    """Return what to put in the records to begin an era in which the segments with these numbers are empty."""
    given_up = {digest_key(number): GIVEN_UP for number in lost}
    return given_up | {HEAD: encode(replace(head, era=next_era([head.era])))}


def _summary_in(disk: Disk, number: int) -> Summary | None:
    label = disk.label(SEGMENTS, _name(number))
    return _decode_summary(label) if label else None


def append_segment(disk: Disk, segment: Segment) -> None:
    """Write `segment` to a disk that has all earlier segments, and raise the disk's segment count to include it."""
    disk.put(_COUNT, _COUNT, str(segment.number).encode(), b"")
    write_segment(disk, segment)


def write_segment(disk: Disk, segment: Segment) -> None:
    """Write a segment and its index rows under one sync, so that a crash or a rollback keeps both or neither."""
    digest = segment.digest()
    for record in (job.record for job in segment.jobs):
        entry = _IndexEntry(segment.number, record, digest)
        # A tombstone marks its job's row. It has one of its own only if that job's segment was given up.
        if record.removed and (label := disk.label(_BY_KEY, record.key)):
            own = _decode_entry(label)
            if (summary := _summary_in(disk, own.segment)) and summary.digest == own.digest:
                entry = replace(own, record=record)
        disk.put(_BY_KEY, record.key, encode(entry), b"")
    _put_segment(disk, segment)


def _put_segment(disk: Disk, segment: Segment) -> None:
    """Write a segment and its rows in the lists. The rows by key stay, since later tombstones may have marked them."""
    for record in (job.record for job in segment.jobs if not job.record.removed):
        for bucket in (_bucket_of(None), _bucket_of(record.owner)):
            if segment.thin:
                disk.delete(bucket, place_of(record))
            else:
                disk.put(bucket, place_of(record), encode(record), b"")
    if segment.jobs:
        last_revision = segment.jobs[-1].revision
    else:
        before = disk.label(SEGMENTS, _name(segment.number - 1))
        last_revision = _decode_summary(before).last_revision if before else 0
    summary = Summary(last_revision, segment.keys, segment.digest(), segment.deleted)
    disk.put(SEGMENTS, _name(segment.number), encode(summary), segment.encoded())
    disk.sync()


def record_in(
    label_of: Callable[[str, str], bytes | None],
    key: str,
    digest_of: Callable[[int], bytes | None] | None = None,
) -> JobRecord | None:
    """Return the archived record of job `key`, or None. `label_of` reads a label from a disk, as `Disk.label` does.

    `digest_of` says what the segment with a number must be, since one that was set aside leaves its index rows behind.
    """
    label = label_of(_BY_KEY, key)
    entry = _decode_entry(label) if label else None
    return entry.record if entry and (digest_of is None or digest_of(entry.segment) == entry.digest) else None


def count_in(label_of: Callable[[str, str], bytes | None]) -> int:
    """Return how many segments a disk has counted."""
    return int(label_of(_COUNT, _COUNT) or 0)


def summaries_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> dict[int, Summary]:
    """Return the summary of each segment on a disk, by number. `labels` lists a bucket, as `Disk.labels` does."""
    return {int(name): _decode_summary(label) for name, label in labels(SEGMENTS)}


def segment_in(get: Callable[[str, str], bytes | None], number: int) -> Segment | None:
    """Return a disk's copy of a segment, if it is intact. `get` reads a blob, as `Disk.get` does."""
    return Segment.verified(get(SEGMENTS, _name(number)))


def era_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> Era:
    """Return the era that the archive on a disk was last made to match."""
    return max((int(label) for _, label in labels(_ERA)), default=FIRST_ERA)


def note_era(disk: Disk, era: Era) -> None:
    disk.put(_ERA, _ERA, str(era).encode(), b"")


def _name(number: int) -> str:
    return f"{number:010d}"


def _bucket_of(owner: str | None) -> str:
    return _BY_PLACE if owner is None else f"{_BY_PLACE} for {owner}"
