"""Makes old job records fit to serve again, once an operator has accepted that the latest ones may be lost.

The sites' own disks may know more than the records, and for the rest this assumes the worst, as a restore does:

- **An archived job is as the archive says,** even if the records are from before it was archived.
- **A disk's segments count only up to the first that the records, or most other disks, contradict.**
- **A segment of the archive that no disk has is given up,** and counts as empty from then on.
- **A job whose product is on a disk was delivered,** since a site keeps a product only after that. If the records never
  knew the job, its owner and its steps are lost, but its key stays taken and an operator can fetch its product.
- **After an earlier loss a key may have had several jobs, and a number several segments.** The records, each disk and
  each product show the latest loss that they know of. Where they differ, the one that knows of the later loss counts.
- **But no folder is taken at its word against others.** One of another fleet, or from before a restore, may know of a
  later loss too, and no vote tells it from this fleet's own. Where `dispute` finds two sides, an operator removes one.
- **Any other job that was under way may have been delivered or cancelled.** It fails, and gets no second product.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from overfly.ground.records import schema
from overfly.ground.records.archive import Summary, loss_in, records_in, records_of, summaries_in, summary_of
from overfly.ground.records.schema import (
    HEAD,
    HISTORY,
    JOB,
    LEADER,
    LIVE,
    SEGMENT,
    UNLOGGED,
    Era,
    Head,
    digest_key,
    encode,
)
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.history import JobHistory
from overfly.model.job import Delivery, Job, JobRecord
from overfly.model.plan import REVISIONS_PER_JOB
from overfly.model.ports import PRODUCTS
from overfly.model.principal import FIRST_OPERATOR
from overfly.model.trail import Act, appending

_GIVEN_UP = (
    "the latest job records were lost while this job was under way. It may have ended since, and a product that you "
    "fetched then is still good. It will not run again; submit it under a new key"
)
_PRODUCT_ONLY = "the job's record was lost, and only its product is left"
_Vote = TypeVar("_Vote")


class Remains(Extensible, frozen=True):
    """What one control site's disk knows about jobs, apart from the job records."""

    segments: dict[int, Summary]
    products: dict[str, Delivery]
    archived: dict[str, int] = {}
    """By key, the era of each archived job's own product, or 0 if it has none."""
    lost_s: float = 0.0
    """The latest accepted loss that the disk's archive was made to match, or 0."""


def remains_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> Remains:
    """Read the remains from a disk. `labels` lists one of its buckets, as `Disk.labels` does."""
    products = {key: codec.decode(label, Delivery) for key, label in labels(PRODUCTS)}
    archived, lost_s = {}, 0.0
    with suppress(Unavailable):  # A damaged row of the index must not keep the fleet down.
        lost_s = loss_in(labels)
        archived = _eras_of(records_in(labels))
    return Remains(summaries_in(labels), products, archived, lost_s)


def _eras_of(jobs: Iterable[JobRecord]) -> dict[str, int]:
    return {job.key: _era_of(job.delivery) if job.delivery else 0 for job in jobs}


def records_after_loss(
    old: Mapping[str, bytes], remains: Sequence[Remains], fleet: Fleet, now_s: float
) -> dict[str, bytes]:
    """Return the records with which to go on, from the newest that are left and the remains at every site."""
    # Without its `LEADER` entry, a leader that was paused through all this can write nothing.
    records = {key: value for key, value in old.items() if key != LEADER}
    before = codec.decode(old[HEAD], Head) if HEAD in old else Head()
    products, era = _latest_products(remains), before.era_of(before.count)
    remains, digests = _vouched(old, before, remains)
    records |= digests
    kept = _segments_to_keep(before, remains, products)
    head, archived = _head_of(kept, before, now_s), {key for summary in kept.values() for key in summary.keys}
    if head.count > before.count or not head.includes(before.count, era):
        records.pop(SEGMENT + str(before.count), None)
    records[HEAD] = encode(head)
    for key in archived:
        for kind in (JOB, LIVE, HISTORY, UNLOGGED):
            records.pop(kind + key, None)

    known = {name.removeprefix(JOB) for name in records if name.startswith(JOB)}
    for key in sorted((known | products.keys()) - archived):
        delivery = products.get(key)
        if key not in known or (
            delivery and _is_later(delivery, schema.decode_record(old[JOB + key]), before)
        ):
            record, history = found_again(key, delivery, now_s)
            for kind in (LIVE, UNLOGGED):
                records.pop(kind + key, None)
        elif not (record := schema.decode_record(old[JOB + key])).ended:
            live = schema.decode_live(old[LIVE + key])
            if delivery and _era_of(delivery) < live.plan.revision // REVISIONS_PER_JOB:
                delivery = None
            # The plan stays, so the next leader logs the job's end and tells its satellites.
            record = replace(record, status="delivered" if delivery else "failed", delivery=delivery)
            record = replace(record, ended_s=now_s, reason=None if delivery else _GIVEN_UP)
            history = live.history(record, (), fleet)
        else:
            continue
        records |= {JOB + key: encode(record), HISTORY + key: schema.pack(history)}
    detail = "every other token was revoked, and the latest entries before this one may be lost"
    return appending(Act(now_s, FIRST_OPERATOR.signature, "loss_accepted", detail=detail), records)


def dispute(old: Mapping[str, bytes], home: str, sites: Mapping[str, Remains]) -> str | None:
    """Return why the loss cannot be accepted, if the folders of some sites would displace what others have.

    `home` is the site that has the records `old`. No site is on both sides, so an operator can end any dispute.
    """
    for losers, causes in _conflicts(old, home, sites):
        if losers and (rivals := {name for cause in causes if cause.isdisjoint(losers) for name in cause}):
            return (
                f"the loss was not accepted, and nothing was changed: the folders of {', '.join(sorted(rivals))} "
                f"would displace jobs in those of {', '.join(sorted(losers))}. One side is another fleet's, or is "
                "from before a restore or an earlier accepted loss. Stop the sites of that side, move their folders "
                "aside, start them again, and run `overfly accept-loss` again. Keep those folders. If they are this "
                "fleet's own, from before an earlier loss, put them back once the fleet serves, one site at a time, "
                "since they may have the only copy of a product. Keep the folder that each replaces, and wait until "
                "`/readyz` answers 200 at every site before each, or newer products may be lost"
            ) + _which_is_older(sites, losers, rivals)
    return None


def _which_is_older(sites: Mapping[str, Remains], *sides: set[str]) -> str:
    """Return a sentence that names the side whose disks know of no loss as late as the other's, if there is one."""
    (era, older), (later_era, _) = sorted(
        (max(_latest_era(sites[name], Head()) for name in side), sorted(side)) for side in sides
    )
    if era == later_era:
        return ""
    return (
        f". If no folder is another fleet's or from before a restore, the side to move is that of {', '.join(older)}, "
        "since the other knows of a later loss"
    )


def _conflicts(
    old: Mapping[str, bytes], home: str, sites: Mapping[str, Remains]
) -> Iterator[tuple[set[str], list[set[str]]]]:
    """Yield the sites that would lose something, and for each thing that may be the cause, those that have it."""
    before = codec.decode(old[HEAD], Head) if HEAD in old else Head()
    products = _latest_products(sites.values())
    remains, _ = _vouched(old, before, list(sites.values()))
    kept = {n: replace(its, digest=b"") for n, its in _segments_to_keep(before, remains, products).items()}
    claimed = _holders(
        (name, number, summary)
        for name, site in zip([*sites, home], remains, strict=False)
        for _, number, summary, _ in _claims(before, [site])
    )
    winners = {number: claimed[number, summary] for number, summary in kept.items()}

    def with_product(key: str) -> set[str]:
        return {name for name, site in sites.items() if _era_at(site, key) == _era_of(products[key])}

    # One disk against another.
    for (number, summary), losers in claimed.items():
        if kept.get(number) != summary:
            keys = [key for key in summary.keys if key in products and _era_of(products[key])]
            yield losers, [*winners.values(), *map(with_product, keys)]
    archived = {key for summary in kept.values() for key in summary.keys}
    eras = {name: _latest_era(site, before) for name, site in sites.items()}
    for key, delivery in products.items():
        if JOB + key not in old and key not in archived:
            behind = {
                name for name in sites if key in sites[name].products and eras[name] < _era_of(delivery)
            }
            yield behind, [with_product(key)]
    if not old:
        return

    # A disk against the records.
    yield {home}, [winners[n] for n, summary in kept.items() if not before.includes(n, summary.era)]
    for key, delivery in products.items():
        if JOB + key in old and _is_later(delivery, schema.decode_record(old[JOB + key]), before):
            yield {home}, [with_product(key)]

    # The records against as many disks as bear them out. They may have come with a foreign folder themselves.
    on_disks = ((name, *pair) for name, site in sites.items() for pair in site.segments.items())
    backers = {home}.union(*winners.values())
    for (number, summary), losers in _holders(on_disks).items():
        is_overruled = summary.keys and kept.get(number) != summary and home not in losers
        if is_overruled and len(losers) >= len(backers - losers):
            yield losers, [backers - losers]


def _holders(copies: Iterable[tuple[str, int, Summary]]) -> dict[tuple[int, Summary], set[str]]:
    """Return the sites that have each segment, by its number and its summary without the digest."""
    holders = defaultdict[tuple[int, Summary], set[str]](set)
    for name, number, summary in copies:
        holders[number, replace(summary, digest=b"")].add(name)
    return holders


def _latest_era(site: Remains, before: Head) -> int:
    """Return the latest era, as in `_era_of`, that a site's disk or the records know of."""
    lost_s = max(site.lost_s, before.lost_s or 0)
    noted = Head(lost_s=lost_s or None).first_revision // REVISIONS_PER_JOB
    return max([noted, *map(_era_of, site.products.values())])


def _era_at(site: Remains, key: str) -> int | None:
    return _era_of(site.products[key]) if key in site.products else None


def _latest_products(remains: Iterable[Remains]) -> dict[str, Delivery]:
    on_disks = (pair for site in remains for pair in site.products.items())
    return dict(sorted(on_disks, key=lambda pair: _era_of(pair[1])))


def _vouched(
    old: Mapping[str, bytes], before: Head, remains: Sequence[Remains]
) -> tuple[list[Remains], dict[str, bytes]]:
    """Return the remains with only the segments that count, and the digests of those.

    A segment that is still in the records comes last, like one more disk.
    """
    if (latest := old.get(SEGMENT + str(before.count))) is not None:
        sealed = summary_of(latest)
        old = {**old, digest_key(before.count, before.era_of(before.count)): sealed.digest}
        remains = [*remains, Remains({before.count: sealed}, {}, _eras_of(records_of(latest)))]
    digests = _digests(old, remains)
    outlines = _outlines(digests, remains)
    own = [replace(site, segments=dict(_own_segments(site, digests, outlines))) for site in remains]
    return own, _digests(old, own)


def _copies(remains: Sequence[Remains]) -> dict[str, list[Summary]]:
    """Return all copies of each segment that has jobs, by the key of its digest."""
    copies = defaultdict[str, list[Summary]](list)
    for site in remains:
        for number, summary in site.segments.items():
            if summary.keys:
                copies[digest_key(number, summary.era)].append(summary)
    return copies


def _majority(votes: Sequence[_Vote]) -> _Vote | None:
    return next((vote for vote, count in Counter(votes).items() if 2 * count > len(votes)), None)


def _digests(records: Mapping[str, bytes], remains: Sequence[Remains]) -> dict[str, bytes]:
    """Return what the segments on the disks must be: as the records say, or else as more disks do than not."""
    return {
        name: digest
        for name, copies in _copies(remains).items()
        if (digest := records.get(name) or _majority([copy.digest for copy in copies]))
    }


def _outlines(digests: Mapping[str, bytes], remains: Sequence[Remains]) -> dict[str, Summary]:
    """Return what the summaries must be apart from their digests, since an earlier version wrote none.

    A copy with the right digest decides. Without one, more disks must have it than not.
    """
    outlines = {}
    for name, copies in _copies(remains).items():
        if name in digests:
            vouched = [copy for copy in copies if copy.digest == digests[name]]
            copies = vouched or [copy for copy in copies if not copy.digest]
        if outline := _majority([replace(copy, digest=b"") for copy in copies]):
            outlines[name] = outline
    return outlines


def _own_segments(
    site: Remains, digests: Mapping[str, bytes], outlines: Mapping[str, Summary]
) -> Iterator[tuple[int, Summary]]:
    """Yield a disk's segments, up to the first that is not what it must be. Such a disk is another fleet's."""
    for number, summary in sorted(site.segments.items()):
        name, outline = digest_key(number, summary.era), replace(summary, digest=b"")
        has_other_digest = summary.digest not in (b"", digests.get(name, summary.digest))
        if summary.keys and (has_other_digest or outline != outlines.get(name, outline)):
            return
        yield number, summary


def _era_of(delivery: Delivery) -> int:
    """Return a number that rises with each loss that was accepted before the product's job was admitted."""
    return max(delivery.attempts.values(), default=0) // REVISIONS_PER_JOB


def _is_later(delivery: Delivery, record: JobRecord, head: Head) -> bool:
    """Return whether a product's job took the key of `record` after a loss of which those records know nothing."""
    is_its_own = record.delivery is not None and record.delivery.sha256 == delivery.sha256
    return not is_its_own and _era_of(delivery) > head.first_revision // REVISIONS_PER_JOB


def _claims(before: Head, remains: Sequence[Remains]) -> Iterator[tuple[float, int, Summary, Remains]]:
    """Yield each copy of a segment that the records do not rule out, after the latest loss that it has outlasted."""
    records_s = before.lost_s or 0
    for site in remains:
        # An earlier version noted no loss on the disk.
        disk_s = max([site.lost_s, *(summary.era for summary in site.segments.values())])
        for number, summary in site.segments.items():
            if summary.keys and (disk_s > records_s or before.includes(number, summary.era)):
                yield max(disk_s, records_s), number, summary, site


def _segments_to_keep(
    before: Head, remains: Sequence[Remains], products: Mapping[str, Delivery]
) -> dict[int, Summary]:
    """Return by number the segments that nothing contradicts which knows of a later loss.

    The records say of every segment whether it belongs. A disk says so only of those that it has, and a product
    only whose its key is. No two segments share a number or a key, and none follows one of a later era.
    """
    claims = _claims(before, remains)
    kept, keys, spans = dict[int, Summary](), set[str](), dict[float, tuple[int, int]]()
    for known_s, number, summary, site in sorted(claims, key=lambda claim: (-claim[0], -claim[2].era)):
        is_in_order = all(
            era == summary.era or (number > last if summary.era > era else number < first)
            for era, (first, last) in spans.items()
        )
        is_free = number not in kept and keys.isdisjoint(summary.keys)
        if is_in_order and is_free and not _has_lost_a_key(summary, known_s, site, products):
            first, last = spans.get(summary.era, (number, number))
            kept[number], spans[summary.era] = summary, (min(first, number), max(last, number))
            keys.update(summary.keys)
    return kept


def _has_lost_a_key(
    segment: Summary, known_s: float, site: Remains, products: Mapping[str, Delivery]
) -> bool:
    """Return whether another job took one of the segment's keys after a loss that is later than `known_s`."""
    era = Head(lost_s=known_s or None).first_revision // REVISIONS_PER_JOB
    return any(
        _era_of(products[key]) > max(era, site.archived[key])
        for key in segment.keys
        if key in products and key in site.archived
    )


def _head_of(kept: Mapping[int, Summary], before: Head, now_s: float) -> Head:
    """Return the head of an archive that has the segments `kept`, and has given up all others."""
    eras = [Era(1, 0.0)]
    for number, summary in sorted(kept.items()):
        if summary.era > eras[-1].began_s:
            eras.append(Era(number, summary.era))
    count = max([before.count, *kept])
    head = replace(before, count=count, eras=tuple(eras[1:]), given_up=())
    return head.after_loss((number for number in range(1, count + 1) if number not in kept), now_s)


def found_again(key: str, delivery: Delivery | None, now_s: float) -> tuple[JobRecord, JobHistory]:
    """Return the record and the history of a job that the records have lost, but of which a node has a trace."""
    record = JobRecord(key, "delivered", "", "routine", now_s, now_s, now_s, now_s, _PRODUCT_ONLY, delivery)
    record = replace(record, submitted_s=now_s)
    if delivery is None:
        record = replace(record, status="failed", reason=_GIVEN_UP)
    return record, JobHistory(record, Job(key, ()), (), (), ())
