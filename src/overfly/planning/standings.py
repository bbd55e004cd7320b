"""Says which admitted jobs are worth an exchange, and which may make way, from their plans alone.

Ground control and a study on paper both choose by these rules. `moves.py` plans the exchanges.
"""

from collections.abc import Iterable
from typing import NamedTuple

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Movable, Plan
from overfly.model.policy import Policy
from overfly.orbits.light import allowed_spans


class Standing(NamedTuple):
    """An admitted job, and the plan that it has."""

    job: Job
    plan: Plan
    start_s: float
    due_s: float
    """The earliest that its client can take its deadline to be."""

    @property
    def latency_s(self) -> float:
        return self.plan.delivery_s - self.start_s

    def moved_by_s(self, policy: Policy) -> float:
        """Return the latest delivery that the job may be moved to, which takes none of its margin for a repair."""
        return max(self.due_s - policy.moves.margin_s, self.plan.delivery_s)

    def has_time_to_choose(self, policy: Policy) -> bool:
        """Return whether to weigh who makes way for this job. A very slow one would lose its best slots meanwhile."""
        return self.latency_s < policy.moves.no_choice * policy.moves.quick_for_s(self.job.deadline_s)

    def is_urgent_and_slow(self, policy: Policy, now_s: float) -> bool:
        """Return whether the job is urgent, and has enough to gain from moving others."""
        quick_s = policy.moves.quick_for_s(self.job.deadline_s)
        has_time = self.plan.delivery_s > now_s + policy.repair.too_late_to_improve_s
        return (
            self.job.priority == "urgent"
            and self.latency_s > quick_s
            and has_time
            and policy.moves.max_jobs > 0
        )


def keeps_time_to_retake(fleet: Fleet, job: Job, old: Plan, new: Plan) -> bool:
    """Return whether each capture that `new` puts off stays possible for `retake_s` afterwards.

    A capture that is lost just before dusk fails its job, however far off the deadline is.
    """
    was_s = {task.output.step: task.start_s for task in old.tasks if task.target is not None}
    for task in new.tasks:
        if task.start_s > was_s.get(task.output.step, task.start_s):
            span_s = [task.start_s, task.start_s + fleet.policy.moves.retake_s]
            if allowed_spans(job.step[task.output.step], fleet.epoch, *span_s).tolist() != [span_s]:
                return False
    return True


def movable(standings: Iterable[Standing], policy: Policy) -> Movable:
    """Return the routine jobs that have slack."""
    routine = (standing for standing in standings if standing.job.priority == "routine")
    slacks_s = ((one.job.key, one.moved_by_s(policy) - one.plan.delivery_s) for one in routine)
    return Movable({key: slack_s for key, slack_s in slacks_s if slack_s > 0})
