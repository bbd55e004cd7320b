"""Makes old job records fit to serve again, once an operator has accepted that the latest ones may be lost.

The sites' own disks may know more than the records, and for the rest this assumes the worst, as a restore does:

- **An archived job is as the archive says,** even if the records are from before it was archived.
- **A job whose product is on a disk was delivered,** since a site keeps a product only after that. If the records never
  knew the job, its owner and its steps are lost, but its key stays taken and an operator can fetch its product.
- **Any other job that was under way may have been delivered or cancelled.** It fails, and gets no second product.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence

from msgspec import Struct, msgpack
from msgspec.structs import replace

from overfly.ground.records import schema
from overfly.ground.records.archive import keys_by_segment, keys_in
from overfly.ground.records.schema import HEAD, HISTORY, JOB, LIVE, SEGMENT, UNLOGGED, Head, encode
from overfly.model.fleet import Fleet
from overfly.model.history import JobHistory
from overfly.model.job import Delivery, Job, JobRecord
from overfly.model.ports import PRODUCTS
from overfly.model.principal import FIRST_OPERATOR
from overfly.model.trail import Act, appending

_GIVEN_UP = (
    "the latest job records were lost while this job was under way. It may have ended since, and a product that you "
    "fetched then is still good. It will not run again; submit it under a new key"
)
_PRODUCT_ONLY = "the job's record was lost, and only its product is left"


class Remains(Struct, frozen=True):
    """What one control site's disk knows about jobs, apart from the job records."""

    segments: dict[int, tuple[str, ...]]
    """The keys of the jobs in each segment of the archive."""
    products: dict[str, Delivery]


def remains_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> Remains:
    """Read the remains from a disk. `labels` lists one of its buckets, as `Disk.labels` does."""
    products = {key: msgpack.decode(label, type=Delivery) for key, label in labels(PRODUCTS)}
    return Remains(keys_by_segment(labels), products)


def records_after_loss(
    old: Mapping[str, bytes], remains: Sequence[Remains], fleet: Fleet, now_s: float
) -> dict[str, bytes]:
    """Return the records with which to go on, from the newest that are left and the remains at every site."""
    records = dict(old)
    segments = {number: keys for site in remains for number, keys in site.segments.items()}
    archived = {key for keys in segments.values() for key in keys}
    head = msgpack.decode(old[HEAD], type=Head) if HEAD in old else Head()
    if (count := max([head.count, *segments])) > head.count:
        records.pop(SEGMENT + str(head.count), None)
    elif (latest := old.get(SEGMENT + str(count))) is not None:
        archived.update(keys_in(latest))
    records[HEAD] = encode(replace(head, count=count, lost_s=now_s))
    for key in archived:
        for kind in (JOB, LIVE, HISTORY, UNLOGGED):
            records.pop(kind + key, None)

    products = {key: delivery for site in remains for key, delivery in site.products.items()}
    known = {name.removeprefix(JOB) for name in records if name.startswith(JOB)}
    for key in sorted((known | products.keys()) - archived):
        delivery = products.get(key)
        if key not in known:
            record = JobRecord(
                key, "delivered", "", "routine", now_s, now_s, now_s, now_s, _PRODUCT_ONLY, delivery
            )
            history = JobHistory(record, Job(key, ()), (), (), ())
        elif not (record := schema.decode_record(old[JOB + key])).ended:
            # The plan stays, so the next leader logs the job's end and tells its satellites.
            record = replace(record, status="delivered" if delivery else "failed", delivery=delivery)
            record = replace(record, ended_s=now_s, reason=None if delivery else _GIVEN_UP)
            history = schema.decode_live(old[LIVE + key]).history(record, (), fleet)
        else:
            continue
        records |= {JOB + key: encode(record), HISTORY + key: schema.pack(history)}
    detail = "every other token was revoked, and the latest entries before this one may be lost"
    return appending(Act(now_s, FIRST_OPERATOR.signature, "loss_accepted", detail=detail), records)
