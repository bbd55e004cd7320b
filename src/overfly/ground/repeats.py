"""Builds the API's answers to resubmitting an existing job and to cancelling an ended one."""

from overfly.model.job import Answer, Job, JobRecord
from overfly.model.job_format import fingerprint
from overfly.model.principal import Principal


def answer_repeat(record: JobRecord, job: Job, who: Principal) -> Answer:
    """Answer a submission whose key is in use: 200 if it repeats a job that `who` may see, and otherwise 409."""
    if who.may_see(record) and record.fingerprint == fingerprint(job):
        return Answer(200, record)
    return Answer(409, reason=f"key: {job.key!r} is taken by a different job; choose another key")


def answer_cancel(record: JobRecord) -> Answer:
    """Answer a request to cancel a job that has ended: 200 if it was cancelled, and otherwise 409."""
    if record.status == "cancelled":
        return Answer(200, record)
    return Answer(409, record, f"job {record.key!r} cannot be cancelled: it has ended as {record.status}")
