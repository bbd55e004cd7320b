"""How a job is carried over into a new era, whether a restore or an accepted loss begins that.

Nobody knows how far the lost records had got, so this assumes the worst:

- **A job that had ended is as it was.**
- **A job whose own product is left was delivered,** since a site keeps a product only after that.
- **Any other job may have been delivered or cancelled.** It fails, keeps its key, and gets no second product.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from overfly.ground.records import schema
from overfly.ground.records.schema import HISTORY, JOB, LIVE
from overfly.model.fleets.fleet import Fleet
from overfly.model.identity import JobId
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Delivery, Job, JobRecord

RECORDS_LOST = "the latest job records were lost while this job was under way. It may have ended since"
_GIVEN_UP = (
    "and a product that you fetched then is still good. It will not run again; submit it under a new key"
)
_PRODUCT_ONLY = "the job's record was lost, and only its product is left"


def carried_over(
    history: JobHistory, product: Delivery | None, now_s: float, cause: str = RECORDS_LOST
) -> JobHistory:
    """Return the job as the new era has it. `product` is one that is left under its key, and may be another job's."""
    record = history.record
    if record.ended:
        return history
    if product and is_own(product, history):
        reason = None if record.fingerprint else _PRODUCT_ONLY
        owner = record.owner or product.owner
        record = replace(record, status="delivered", delivery=product, reason=reason, owner=owner)
    else:
        record = replace(record, status="failed", reason=f"{cause}, {_GIVEN_UP}")
    return replace(history, record=replace(record, ended_s=now_s))


def is_own(product: Delivery | None, history: JobHistory) -> bool:
    """Return whether a product that is left under a job's key is that job's. None is from before its first plan."""
    if product is None or product.era != history.record.era:
        return False
    return not history.revisions or product.attempts[product.step] >= history.revisions[0].revision


def bare_record(job: JobId, at_s: float) -> JobRecord:
    """Return a record for a job of which only the id is left.

    No submitted job has an empty fingerprint, so any submission under its key is refused.
    """
    return JobRecord(job.key, "accepted", "", "routine", at_s, at_s, at_s, submitted_s=at_s, era=job.era)


def bare_history(record: JobRecord) -> JobHistory:
    """Return the history of a job whose steps are lost."""
    return JobHistory(record, Job(record.key, ()), (), (), ())


def found_again(job: JobId, product: Delivery | None, now_s: float) -> JobHistory:
    """Return the history of a job that the records have lost, but of which a node has a trace."""
    return carried_over(bare_history(bare_record(job, now_s)), product, now_s)


def jobs_in(records: Mapping[str, bytes], fleet: Fleet) -> Iterator[JobHistory]:
    """Yield the history of each job that is not archived, from records that no site is serving."""
    for name in (name for name in records if name.startswith(JOB)):
        record = schema.decode_record(records[name])
        if not record.ended:
            yield schema.decode_live(records[LIVE + record.key]).history(record, (), fleet)
        else:
            yield schema.unpack(records[HISTORY + record.key])


def entries_of(history: JobHistory) -> dict[str, bytes]:
    """Return what the records hold of a job that has ended."""
    key = history.record.key
    return {JOB + key: schema.encode(history.record), HISTORY + key: schema.pack(history)}
