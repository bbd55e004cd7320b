"""Offers jobs for an exchange, and holds those that take part until they have their new plans.

`sequencer/booking/exchanges.py` chooses the jobs, and has them planned. A job that is held takes no event, so it is
still free to move when the plan that the sequencer has committed for it arrives.
"""

from collections.abc import Callable, Mapping
from functools import partial
from typing import TypeVar

from overfly.ground.jobs.controller import JobController
from overfly.ground.jobs.events import Event
from overfly.ground.records.schema import MAX_MOVED_BYTES, encode
from overfly.ground.stream import messages as said
from overfly.ground.stream.link import Handlers
from overfly.ground.stream.requests import Verdict
from overfly.model.jobs.packed import packed

T = TypeVar("T")


class MovableJobs:
    def __init__(
        self,
        handlers: Handlers,
        controllers: Mapping[str, JobController],
        log_error: Callable[[JobController, Exception], None],
    ) -> None:
        self._controllers, self._log_error = controllers, log_error
        self.held: dict[str, list[Event]] = {}
        """The jobs that are held, each with the events that have come for it meanwhile."""
        handlers.serve(said.AskMoves, self._requests)
        handlers.serve(said.Hold, self._hold)

    async def _requests(self, asked: said.AskMoves) -> said.Requests:
        movable = filter(None, map(self._may_move, asked.keys))
        requests = (self._ask(job, lambda job: job.move_request(asked.from_s)) for job in movable)
        return said.Requests(tuple(packed(request) for request in requests if request))

    async def _hold(self, asked: said.Hold) -> Verdict:
        """Hold the jobs if all can take their plans now, and be saved in one write with the others."""
        plans = asked.plans
        moves = ((self._may_move(plan.job), partial(JobController.accepts_move, plan=plan)) for plan in plans)
        jobs = [job for job, accepts in moves if job and self._ask(job, accepts)]
        if (
            len(jobs) < len(plans)
            or len(encode((plans, [job.live for job in jobs]))) > asked.share * MAX_MOVED_BYTES
        ):
            return Verdict(False)
        self.held.update((plan.job, []) for plan in plans)
        return Verdict(True)

    def _ask(self, job: JobController, question: Callable[[JobController], T]) -> T | None:
        """Return a job's answer, or None if that raises. Such a job stays where it is, and harms no urgent one."""
        try:
            return question(job)
        except Exception as error:
            self._log_error(job, error)
            return None

    def _may_move(self, key: str) -> JobController | None:
        job = self._controllers.get(key)
        return job if job and job.may_move and key not in self.held else None
