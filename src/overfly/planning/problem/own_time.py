"""Tells the jobs that choose their own time from those that want the earliest cameras."""

from overfly.model.jobs.job import Job
from overfly.model.policy import PatiencePolicy, Policy


def is_patient(job: Job, policy: PatiencePolicy) -> bool:
    return job.priority == "routine" and job.deadline_s >= policy.deadline_s


def chooses_its_look(job: Job) -> bool:
    return any(step.max_cloud_percent is not None for step in job.steps)


def may_be_called(job: Job, policy: Policy) -> bool:
    """Return whether the job is called forward if it waits in a queue: see `planning/waiting.py`."""
    return policy.moves.max_jobs > 0 and not (chooses_its_look(job) or is_patient(job, policy.patience))
