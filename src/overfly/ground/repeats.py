"""What is said of a job from its record alone: to a repeated submission, to a late cancellation, and of its end."""

from msgspec import UNSET, UnsetType

from overfly.model.calls.principal import Principal
from overfly.model.events.jobs import Cancelled, Delivered, Failed
from overfly.model.jobs.job import Answer, Job, JobRecord
from overfly.model.jobs.job_format import has_fingerprint


def answer_repeat(record: JobRecord, job: Job, who: Principal) -> Answer:
    """Answer a submission whose key is in use: 200 if it repeats a job that `who` may see, and otherwise 409."""
    if who.may_see(record) and has_fingerprint(job, record.fingerprint):
        return Answer(200, record)
    return Answer(409, reason=f"key: {job.key!r} is taken by a different job; choose another key")


def answer_hiding(key: str) -> Answer:
    """Answer a new job that would hide its sender's order in parts from the commands that take the key of either."""
    return Answer(409, reason=f"key: {key!r} is taken by an order in parts; choose another key")


def answer_cancel(record: JobRecord) -> Answer:
    """Answer a request to cancel a job that has ended: 200 if it was cancelled, and otherwise 409."""
    if record.status == "cancelled":
        return Answer(200, record)
    return Answer(409, record, f"job {record.key!r} cannot be cancelled: it has ended as {record.status}")


def end_event(record: JobRecord, start_s: float | UnsetType = UNSET) -> Delivered | Failed | Cancelled:
    """Return the event that logs a job's end. `start_s` is its start, if ground control has put that off."""
    if (delivery := record.delivery) is None:
        return Failed(record.key, record.reason) if record.status == "failed" else Cancelled(record.key)
    return Delivered(
        record.key,
        attempts=delivery.attempts,
        sha256=delivery.sha256,
        priority=record.priority,
        owner=record.owner,
        submitted_s=record.submitted_s,
        era=record.era,
        wait_s=(record.ended_s or 0) - record.start_s,
        start_s=start_s,
    )
