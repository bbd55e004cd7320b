"""Remembers which jobs have ended or expired, so that a late command or piece does not bring their work back."""

import math
from typing import NamedTuple

from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.jobs.plan import Task
from overfly.model.messaging.messages import Command
from overfly.model.ports import Clock

REMEMBER_END_S = 3 * 3600
"""Commands and pieces of an ended job are refused for this long."""
REMEMBER_LAST_END_S = 72 * 3600
"""Commands that were planned before a job's end are refused for this long. One can take many hours to come."""


class _End(NamedTuple):
    """When this node last heard that a key's job had ended, and the era of that job."""

    at_s: float = -math.inf
    era: Era = FIRST_ERA


class _Expiry(NamedTuple):
    """When a job expired at this node, and when the latest of its tasks here had been issued."""

    at_s: float = -math.inf
    issued_s: float = -math.inf


class EndedJobs:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._ends: dict[str, _End] = {}
        self._expiries: dict[JobId, _Expiry] = {}

    def add(self, job: JobId) -> None:
        self._ends[job.key] = _End(self._clock.now(), max(job.era, self._ends.get(job.key, _End()).era))

    def add_expired(self, job: JobId, issued_s: float) -> None:
        """Note that a job has only expired, with tasks that were issued up to `issued_s`. It may go on with others."""
        self._expiries[job] = _Expiry(
            self._clock.now(), max(issued_s, self._expiries.get(job, _Expiry()).issued_s)
        )

    def may_have_run(self, task: Task) -> bool:
        """Return whether this node may have run `task` before its job expired here, and so have forgotten that."""
        return task.issued_s <= self._expiries.get(task.output.job_id, _Expiry()).issued_s

    def has_lately_ended(self, job: JobId) -> bool:
        return self._clock.now() - self._ended_s(job) < REMEMBER_END_S

    def refuses(self, command: Command) -> bool:
        """Return whether the command's job has lately ended, or has ended since all in the command was planned."""
        issued_s = [task.issued_s for task in command.tasks] + [t.issued_s for t in command.transfers]
        return self.has_lately_ended(command.job_id) or max(issued_s, default=0) <= self._ended_s(
            command.job_id
        )

    def forget_old(self) -> None:
        now_s = self._clock.now()
        self._ends = {key: end for key, end in self._ends.items() if now_s - end.at_s < REMEMBER_LAST_END_S}
        self._expiries = {
            job: expiry for job, expiry in self._expiries.items() if now_s - expiry.at_s < REMEMBER_LAST_END_S
        }

    def _ended_s(self, job: JobId) -> float:
        end = self._ends.get(job.key, _End())
        return end.at_s if job.era <= end.era else -math.inf
