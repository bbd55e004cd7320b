"""The answers about a job that exists already. Any control site can give them, and so can the leader."""

from overfly.model.job import Answer, Job, JobRecord
from overfly.model.job_format import fingerprint
from overfly.model.principal import Principal


def answer_repeat(record: JobRecord, job: Job, who: Principal) -> Answer:
    """Answer a submission whose key is in use."""
    if who.may_see(record) and record.fingerprint == fingerprint(job):
        return Answer(200, record)
    return Answer(409, reason=f"key: {job.key!r} is taken by a different job; choose another key")


def answer_cancel(record: JobRecord) -> Answer:
    """Answer the cancellation of a job that has ended."""
    if record.status == "cancelled":
        return Answer(200, record)
    return Answer(409, record, f"job {record.key!r} cannot be cancelled: it has ended as {record.status}")
