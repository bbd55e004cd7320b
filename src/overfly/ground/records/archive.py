"""One site's copy of the archive: the records of jobs that ended long ago, on its own disk.

The archive is a sequence of numbered *segments*, none of which ever changes. A site holds the first `count` of them
with no gap, so one number says all that it has. `archiver.py` makes the segments, and argues why that is safe.

Salvaging a damaged disk may lose any segment, or any row of the indexes. So after a salvage the count starts again
from 0, and catching up rebuilds the indexes from the segments that remain. Until then the site cannot say that a key
is unknown.

An accepted loss is the one exception: the numbers of lost segments are used again, or stand for empty ones. So each
segment names its era, and a site removes those that the head does not include before it trusts its count.

A disk may be another fleet's. So the records keep each segment's digest, and a site counts only segments that match.
It answers from no other, and sets one aside when it needs its place. A segment has no digest if an earlier version
sealed it, or if a loss took that. It then gets the digest of the copy that most sites have, or, if all have answered,
that more have than any other.
"""

import hashlib
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.ground.network.calls import Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import FetchSegment
from overfly.ground.records.schema import SEGMENT, Head, decode_record, digest_key, encode
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.errors import Unavailable, Unreadable
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import JobRecord
from overfly.model.listing import Change, place_of
from overfly.model.ports import DAMAGE, SEGMENTS, Disk, SiteHost, next_turn
from overfly.model.timeouts import CALL_WALL_S

_COUNT = "count of segments"
_LOSS = "latest loss that the segments match"
_BY_KEY = "archived by key"
_BY_PLACE = "archived by place"
_SET_ASIDE = "segments set aside"
_DIGEST_BYTES = 32


class SegmentLost(Unavailable):
    """A segment of the archive is lost: every control site has answered that it has no intact copy."""


class ArchivedJob(Extensible, frozen=True, array_like=True):
    """One job in a segment."""

    revision: int
    """The position, in the stream of changes, of the write that ended the job.

    It is never before that of an earlier segment's job. So it is later for a job that is archived again, from old
    records, after its segment was lost.
    """
    record: JobRecord
    history: bytes


class Segment(Extensible, frozen=True, array_like=True):
    number: int
    """Segments are numbered from 1."""
    jobs: tuple[ArchivedJob, ...]
    """The segment's jobs, in the order in which they ended. None ended after a job of the next segment."""
    era: float = 0.0
    """As in `Head.era_of`."""

    def encoded(self) -> bytes:
        """Return the segment's bytes, preceded by their SHA-256."""
        body = encode(self)
        return hashlib.sha256(body).digest() + body

    @staticmethod
    def verified(encoded: bytes | None) -> "Segment | None":
        """Return the segment that `encoded` made these bytes of, or None if they are missing or damaged."""
        if encoded is None or hashlib.sha256(encoded[_DIGEST_BYTES:]).digest() != encoded[:_DIGEST_BYTES]:
            return None
        return _decode_segment(encoded[_DIGEST_BYTES:])

    def digest(self) -> bytes:
        """Return what tells this segment from any other. It is the same in whichever version encodes the records."""
        jobs = [(job.revision, job.record.key, job.history) for job in self.jobs]
        return hashlib.sha256(codec.encode_bare(jobs)).digest()[:16]


class _IndexEntry(Extensible, frozen=True, array_like=True):
    segment: int
    record: JobRecord
    era: float = 0.0
    digest: bytes = b""


class Summary(Extensible, frozen=True, array_like=True):
    """What a disk can tell of a segment without reading it."""

    last_revision: int
    keys: tuple[str, ...]
    era: float = 0.0
    digest: bytes = b""
    """It is empty if an earlier version wrote the segment."""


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
        self._has_counted = False
        self.head = Head()
        """A head from the latest era that this site has heard of. Its count may be out of date."""
        self._lost: set[int] = set()
        """The segments that no site had when they were last asked for."""

    async def follow(self, head: Head) -> None:
        """Make this site's archive hold what `head` says. Raise `Unavailable` if a segment cannot be fetched."""
        if not self._has_counted:
            count = await self._vouched_count()
            if not self._has_counted:
                self.count, self._has_counted = count, True
        if head.era > self.head.era:
            self.head = replace(self.head, era=head.era)
        if (head.lost_s or 0) > (self.head.lost_s or 0):
            self.head = head
            self._remove_others()
        await self.catch_up(head.count)

    async def _vouched_count(self) -> int:
        """Return the number of the last counted segment on the disk that has jobs, if the records vouch for it, or 0.

        The count rises only over segments that match, so that one speaks for all before it, but for no empty one after.
        """
        count = int(self._disk.label(_COUNT, _COUNT) or 0)
        for number in range(count, 0, -1):
            if (summary := _summary_in(self._disk, number)) is None:
                break
            if summary.keys:
                entry = await self._host.records.get(digest_key(number, summary.era))
                return number if entry and entry.value == summary.digest else 0
        return 0

    def _remove_others(self) -> None:
        """Set aside the segments that an accepted loss has left out of the archive, and remove their index rows."""
        for number, summary in summaries_in(self._disk.labels).items():
            if not _belongs(self.head, number, summary.era, is_empty=not summary.keys):
                for label in [self._disk.label(_BY_KEY, key) for key in summary.keys]:
                    if label and (entry := _decode_entry(label)).segment == number:
                        self._disk.delete(_BY_KEY, entry.record.key)
                        for bucket in (_bucket_of(None), _bucket_of(entry.record.owner)):
                            self._disk.delete(bucket, place_of(entry.record))
                self._set_aside(number)
                self.count = min(self.count, number - 1)
        self._disk.put(_COUNT, _COUNT, str(self.count).encode(), b"")
        self._disk.put(_LOSS, _LOSS, str(self.head.lost_s).encode(), b"")
        self._disk.sync()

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

    async def catch_up(self, count: int) -> None:
        """Fetch segments until the first `count` are on this site's disk.

        Raise `Unavailable` if one cannot be fetched.
        """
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
        number, head = self.count + 1, self.head
        segment = await self._fetch(number)
        await next_turn(self._host)
        if self.head is head:
            self._make_way(segment)
            append_segment(self._disk, segment)
            self.count = number

    def _make_way(self, segment: Segment) -> None:
        """If the disk has another segment in this one's place, set that aside, and all that were sealed after it."""
        here = _summary_in(self._disk, segment.number)
        if here is None or here.digest == segment.digest():
            return
        if not here.digest and here.keys == tuple(job.record.key for job in segment.jobs):
            own = self._intact(segment.number)
            if own is None or own.digest() == segment.digest():
                return
        for number, summary in summaries_in(self._disk.labels).items():
            is_own = summary.era != here.era and _belongs(
                self.head, number, summary.era, is_empty=not summary.keys
            )
            if number >= segment.number and not is_own:
                self._set_aside(number)
        self._on_damage(
            f"Segment {segment.number} of the archive was not the one that the records name, so this disk may be "
            "another fleet's. It and the later ones were set aside."
        )

    def record(self, key: str) -> JobRecord | None:
        return record_in(self._disk.label, key, self.head, self._counted_digest)

    def _counted_digest(self, number: int, _era: float) -> bytes | None:
        return self._summary(number).digest if number <= self.count else None

    async def history(self, key: str) -> bytes:
        label = self._disk.label(_BY_KEY, key)
        assert label is not None, "only for a job that is archived here"
        segment = await self.segment(_decode_entry(label).segment)
        return next(job.history for job in segment.jobs if job.record.key == key)

    async def segment(self, number: int) -> Segment:
        """Return a segment that this site holds. If it is corrupt, copy it from another site first."""
        segment = self._intact(number) if number <= self.count else await self._fetch(number)
        if segment is None:
            segment = await self._fetch(number)
            _write_segment(self._disk, segment)
            self._on_damage(
                f"Segment {number} of the archive did not match its checksum, and was copied again."
            )
        return segment

    def read(self, number: int) -> bytes | None:
        """Return a segment's bytes as they are on the disk, unchecked. Raise `Unreadable` if the disk fails."""
        return self._disk.get(SEGMENTS, _name(number))

    def _intact(self, number: int) -> Segment | None:
        try:
            return self._verified(self.read(number), number)
        except Unreadable:
            return None

    def last_cursor(self, count: int) -> int:
        """Return the cursor of the last job in the first `count` segments."""
        return self._summary(count).last_revision if count else 0

    def keys(self, number: int) -> tuple[str, ...]:
        return self._summary(number).keys

    def newest_first(self, owner: str | None, after: str) -> Iterator[tuple[str, JobRecord]]:
        """Yield (sort key, record) for the archived jobs that sort after `after`, newest first.

        If `owner` is given, yield only that analyst's jobs.
        """
        for place, label in self._disk.labels(_bucket_of(owner), after):
            record = decode_record(label)
            # A segment that has been given up, or is another fleet's, may have left its rows here.
            if self.record(record.key) == record:
                yield place, record

    async def ended_after(self, revision: int, count: int) -> list[Change]:
        """Return the next jobs in the first `count` segments that ended after the cursor `revision`.

        They are those of the earliest segment that has any. Jobs that ended in one commit share a cursor, so if that
        segment's last commit goes on in later segments, the rest of it is returned too.
        """
        low = 1 + bisect_right(range(1, count + 1), revision, key=lambda n: self._summary(n).last_revision)
        changes: list[Change] = []
        for number in range(low, count + 1):
            jobs, until = (await self.segment(number)).jobs, self._summary(low).last_revision
            changes += [Change(job.revision, job.record) for job in jobs if revision < job.revision <= until]
            if jobs and jobs[-1].revision > until:
                break
        return changes

    def _summary(self, number: int) -> Summary:
        if (summary := _summary_in(self._disk, number)) is None:
            raise Unavailable(f"segment {number} of the archive is being replaced here")
        return summary

    async def _fetch(self, number: int) -> Segment:
        """Return the segment that the records vouch for, from them, from this disk, or from another site."""
        if self.head.has_given_up(number):
            return Segment(number, ())
        name, sites = digest_key(number, self.head.era_of(number)), len(self._fleet.sites)
        entry, vouched = await self._host.records.get_many([SEGMENT + str(number), name])
        digest = vouched.value if vouched else None
        segment = self._verified(entry.value if entry else None, number)
        copies = {self._host.name: self._intact(number)}
        for site in self._membership.sites_leader_last():
            segment = segment or _choice(list(copies.values()), digest, sites)
            if segment is None and site != self._host.name:
                answer = await self._calls.ask(site, CALL_WALL_S, FetchSegment, number)
                if answer.code == 200:
                    copies[site] = self._verified(answer.body, number)
        if segment is None and copies[self._host.name] is None:
            # An error in reading this site's own copy does not show that it is lost.
            copies[self._host.name] = self._verified(self.read(number), number)
        segment = segment or _choice(list(copies.values()), digest, sites)
        if segment is None and len(copies) == sites and (digest or not any(copies.values())):
            self._lost.add(number)
            raise SegmentLost(f"no site has segment {number} of the archive")
        if segment is None:
            raise Unavailable(f"too few sites that hold segment {number} of the archive can be reached")
        if digest is None and await self._host.records.commit({name: 0}, {name: segment.digest()}) is None:
            return await self._fetch(number)
        return segment

    def _verified(self, encoded: bytes | None, number: int) -> Segment | None:
        if (segment := Segment.verified(encoded)) is None:
            return None
        belongs = _belongs(self.head, number, segment.era, is_empty=not segment.jobs)
        return segment if segment.number == number and belongs else None


def _choice(copies: list[Segment | None], digest: bytes | None, sites: int) -> Segment | None:
    """Return the copy that has `digest`, or without one the copy that has won. `copies` has each site's answer."""
    found = [(copy.digest(), copy) for copy in copies if copy is not None]
    if digest is None and found:
        (best, votes), *rest = Counter(its for its, _ in found).most_common()
        if 2 * votes > sites or (len(copies) == sites and all(fewer < votes for _, fewer in rest)):
            digest = best
    return dict(found).get(digest) if digest else None


def _summary_in(disk: Disk, number: int) -> Summary | None:
    label = disk.label(SEGMENTS, _name(number))
    return _decode_summary(label) if label else None


def append_segment(disk: Disk, segment: Segment) -> None:
    """Write `segment` to a disk that has all earlier segments, and raise the disk's segment count to include it."""
    disk.put(_COUNT, _COUNT, str(segment.number).encode(), b"")
    _write_segment(disk, segment)


def _write_segment(disk: Disk, segment: Segment) -> None:
    """Write a segment and its index rows under one sync, so that a crash or a rollback keeps both or neither."""
    digest = segment.digest()
    for job in segment.jobs:
        record = job.record
        disk.put(_BY_KEY, record.key, encode(_IndexEntry(segment.number, record, segment.era, digest)), b"")
        for bucket in (_bucket_of(None), _bucket_of(record.owner)):
            disk.put(bucket, place_of(record), encode(record), b"")
    if segment.jobs:
        last_revision = segment.jobs[-1].revision
    else:
        before = disk.label(SEGMENTS, _name(segment.number - 1))
        last_revision = _decode_summary(before).last_revision if before else 0
    summary = Summary(last_revision, tuple(job.record.key for job in segment.jobs), segment.era, digest)
    disk.put(SEGMENTS, _name(segment.number), encode(summary), segment.encoded())
    disk.sync()


def record_in(
    label_of: Callable[[str, str], bytes | None],
    key: str,
    head: Head,
    digest_of: Callable[[int, float], bytes | None] | None = None,
) -> JobRecord | None:
    """Return the archived record of job `key`, or None. `label_of` reads a label from a disk, as `Disk.label` does.

    `digest_of` says what the segment with a number and an era must be. Without it, the disk is taken on trust.
    """
    label = label_of(_BY_KEY, key)
    entry = _decode_entry(label) if label else None
    if entry is None or not head.includes(entry.segment, entry.era):
        return None
    return entry.record if digest_of is None or digest_of(entry.segment, entry.era) == entry.digest else None


def summaries_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> dict[int, Summary]:
    """Return the summary of each segment on a disk, by number. `labels` lists a bucket, as `Disk.labels` does."""
    return {int(name): _decode_summary(label) for name, label in labels(SEGMENTS)}


def segment_in(get: Callable[[str, str], bytes | None], number: int) -> Segment | None:
    """Return a disk's copy of a segment, if it is intact. `get` reads a blob, as `Disk.get` does."""
    return Segment.verified(get(SEGMENTS, _name(number)))


def loss_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> float:
    """Return the latest accepted loss that the archive on a disk was made to match, or 0."""
    return max((float(label) for _, label in labels(_LOSS)), default=0.0)


def records_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> Iterator[JobRecord]:
    """Yield the record of each job that is archived on a disk, of whichever era."""
    return (_decode_entry(label).record for _, label in labels(_BY_KEY))


def records_of(encoded: bytes) -> list[JobRecord]:
    """Return the records of the jobs in a segment that is still in the records."""
    return [job.record for job in _decode_segment(encoded[_DIGEST_BYTES:]).jobs]


def summary_of(encoded: bytes) -> Summary:
    """Return the summary of a segment that is still in the records. Such a segment always has jobs."""
    segment = _decode_segment(encoded[_DIGEST_BYTES:])
    keys = tuple(job.record.key for job in segment.jobs)
    return Summary(segment.jobs[-1].revision, keys, segment.era, segment.digest())


def _belongs(head: Head, number: int, era: float, *, is_empty: bool) -> bool:
    return head.has_given_up(number) if is_empty else head.includes(number, era)


def _name(number: int) -> str:
    return f"{number:010d}"


def _bucket_of(owner: str | None) -> str:
    return _BY_PLACE if owner is None else f"{_BY_PLACE} for {owner}"
