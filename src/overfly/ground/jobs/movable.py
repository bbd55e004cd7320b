"""Says which jobs may make way for an urgent one. `planning/moves.py` chooses among them, and plans the moves."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import TypeVar

from overfly.ground.jobs.controller import JobController
from overfly.ground.records.schema import MAX_MOVED_BYTES, encode
from overfly.model.plan import Plan, PlanRequest

T = TypeVar("T")


class MovableJobs:
    """A view of the live jobs for the planner queue. It changes none of them."""

    def __init__(
        self, controllers: Mapping[str, JobController], log_error: Callable[[JobController, Exception], None]
    ) -> None:
        self._controllers, self._log_error = controllers, log_error

    def slack_s(self) -> dict[str, float]:
        """Return the jobs that may be moved now, and how much later each may be delivered."""
        return {key: job.slack_s for key, job in self._controllers.items() if job.may_move}

    def requests(self, jobs: Iterable[str], from_s: float) -> tuple[PlanRequest, ...]:
        """Return a request to plan from `from_s` for each of `jobs` that may still be moved."""
        movable = filter(None, map(self._may_move, jobs))
        requests = (self._ask(job, lambda job: job.move_request(from_s)) for job in movable)
        return tuple(request for request in requests if request)

    def accept(self, plans: Sequence[Plan]) -> bool:
        """Return whether the jobs of `plans` can take them now, and be saved in one write with the urgent job."""
        moves = ((self._may_move(plan.job), partial(JobController.accepts_move, plan=plan)) for plan in plans)
        jobs = [job for job, accepts in moves if job and self._ask(job, accepts)]
        return len(jobs) == len(plans) and len(encode((plans, [job.live for job in jobs]))) <= MAX_MOVED_BYTES

    def _ask(self, job: JobController, question: Callable[[JobController], T]) -> T | None:
        """Return a job's answer, or None if that raises. Such a job stays where it is, and harms no urgent one."""
        try:
            return question(job)
        except Exception as error:
            self._log_error(job, error)
            return None

    def _may_move(self, key: str) -> JobController | None:
        job = self._controllers.get(key)
        return job if job and job.may_move else None
