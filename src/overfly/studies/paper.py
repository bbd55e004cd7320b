"""A study's quick mode, which plans each job of a workload in turn without simulating nodes, messages or faults.

This is called planning "on paper". No other module of a study calls the planner directly.
"""

import heapq
import math
import time
from collections.abc import Iterator
from typing import NamedTuple

from overfly.model.fleet import Fleet
from overfly.model.fleet_file import load_fleet
from overfly.model.job import Job
from overfly.model.plan import Plan, PlanRequest, Refusal, Reservations
from overfly.orbits.contacts import ContactPlan
from overfly.planning.planner import Planner
from overfly.studies.figures import Figures
from overfly.studies.inputs import valid_jobs
from overfly.traffic.scenario import Scenario
from overfly.traffic.summary import nearest_rank
from overfly.traffic.workload import Submission, read_workload


class Outcome(NamedTuple):
    job: Job
    start_s: float
    answer: Plan | Refusal
    plan_ms: float
    cancel_at_s: float = math.inf

    @property
    def wait_s(self) -> float:
        """The job's planned latency, which is infinite if the job is refused, or cancelled before its delivery."""
        if isinstance(self.answer, Plan) and self.answer.delivery_s <= self.cancel_at_s:
            return self.answer.delivery_s - self.start_s
        return math.inf


def plan_workload(fleet: Fleet, contacts: ContactPlan, workload: list[Submission]) -> Iterator[Outcome]:
    """Plan each valid job of `workload` in turn, and yield an outcome with its plan or refusal.

    A plan's reservations stay in the ledger until its job is delivered or cancelled. A submission that repeats the key
    of an admitted job is skipped.
    """
    planner = Planner(fleet, contacts)
    admitted: set[str] = set()
    under_way: list[tuple[float, str]] = []
    for submission, job in valid_jobs(workload, fleet):
        if job.key in admitted:
            continue
        now_s = submission.at_s
        while under_way and under_way[0][0] <= now_s:
            planner.ledger.apply([Reservations(heapq.heappop(under_way)[1])])
        start_s, began_s = now_s + job.not_before_s, time.process_time()
        answer = planner.plan(PlanRequest(job, now_s, start_s, start_s + job.deadline_s))
        plan_ms = 1000 * (time.process_time() - began_s)
        cancel_at_s = math.inf if submission.cancel_at_s is None else submission.cancel_at_s
        if isinstance(answer, Plan):
            assert planner.ledger.fits([answer.reservations])
            planner.ledger.apply([answer.reservations])
            admitted.add(job.key)
            heapq.heappush(under_way, (min(answer.delivery_s, cancel_at_s), job.key))
        yield Outcome(job, start_s, answer, plan_ms, cancel_at_s)


def plan_on_paper(scenario: Scenario) -> Figures:
    fleet = load_fleet(scenario.fleet_path)
    outcomes = plan_workload(fleet, ContactPlan(fleet), read_workload(scenario.workload_path))
    # A refused job may be submitted again under the same key, so only the last outcome for each key counts.
    jobs = {outcome.job.key: (outcome.wait_s, isinstance(outcome.answer, Refusal)) for outcome in outcomes}
    waits_s = sorted(wait_s for wait_s, _ in jobs.values())
    return Figures(
        jobs=len(jobs),
        delivered=sum(map(math.isfinite, waits_s)),
        refused=sum(refused for _, refused in jobs.values()),
        wait_p50_s=nearest_rank(waits_s, 50),
        wait_p95_s=nearest_rank(waits_s, 95),
        wait_p99_s=nearest_rank(waits_s, 99),
    )
