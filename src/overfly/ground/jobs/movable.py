"""Says which jobs may make way for an urgent one. `planning/moves.py` chooses among them, and plans the moves."""

from collections.abc import Iterable, Mapping, Sequence

from overfly.ground.jobs.controller import JobController
from overfly.ground.records.schema import MAX_MOVED_BYTES, encode
from overfly.model.plan import Plan, PlanRequest


class MovableJobs:
    """A view of the live jobs for the planner queue. It changes none of them."""

    def __init__(self, controllers: Mapping[str, JobController]) -> None:
        self._controllers = controllers

    def slack_s(self) -> dict[str, float]:
        """Return the jobs that may be moved now, and how much later each may be delivered."""
        return {key: job.slack_s for key, job in self._controllers.items() if job.may_move}

    def requests(self, jobs: Iterable[str], from_s: float) -> tuple[PlanRequest, ...]:
        """Return a request to plan from `from_s` for each of `jobs` that may still be moved."""
        requests = (job.move_request(from_s) for job in map(self._may_move, jobs) if job)
        return tuple(request for request in requests if request)

    def accept(self, plans: Sequence[Plan]) -> bool:
        """Return whether the jobs of `plans` can take them now, and be saved in one write with the urgent job."""
        jobs = [job for plan in plans if (job := self._may_move(plan.job)) and job.accepts_move(plan)]
        return len(jobs) == len(plans) and len(encode((plans, [job.live for job in jobs]))) <= MAX_MOVED_BYTES

    def _may_move(self, key: str) -> JobController | None:
        job = self._controllers.get(key)
        return job if job and job.may_move else None
