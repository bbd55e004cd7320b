"""A study's quick mode, which plans each job of a workload in turn without simulating nodes, messages or faults.

This is called planning "on paper". No other module of a study calls the planner directly.
"""

import math
import time
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Copy, InTheWay, Plan, PlanRequest, Progress, Proposal, Reservations
from overfly.model.jobs.refusals import Refusal
from overfly.orbits.light import start_of
from overfly.planning.moves import Proposer
from overfly.planning.standings import Standing, movable
from overfly.planning.waiting import WaitingJobs
from overfly.resources.flight import FlightLog
from overfly.runs.summary import nearest_rank
from overfly.studies.figures import Figures
from overfly.studies.inputs import valid_jobs
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, read_workload


@dataclass
class Outcome:
    """What became of one submission on paper."""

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

    @property
    def standing(self) -> Standing:
        assert isinstance(self.answer, Plan)
        return Standing(self.job, self.answer, self.start_s, self.start_s + self.job.deadline_s)

    @property
    def ends_s(self) -> float:
        """When an admitted job is delivered or cancelled."""
        return min(self.start_s + self.wait_s, self.cancel_at_s)


def plan_workload(fleet: Fleet, contacts: ContactPlan, workload: list[Submission]) -> list[Outcome]:
    """Plan each valid job of `workload` in turn, and return for each an outcome with its last plan or its refusal.

    A plan's reservations stay in the ledger until its job is delivered or cancelled. A submission that repeats the key
    of an admitted job is skipped.
    """
    desk = _Desk(fleet, contacts, workload[0].at_s if workload else 0)
    outcomes: list[Outcome] = []
    admitted: set[str] = set()
    for submission, job in valid_jobs(workload, fleet):
        if job.key not in admitted:
            desk.advance(submission.at_s)
            outcomes.append(
                desk.submit(job, math.inf if submission.cancel_at_s is None else submission.cancel_at_s)
            )
            if isinstance(outcomes[-1].answer, Plan):
                admitted.add(job.key)
    desk.advance(max((o.answer.uplink_s for o in outcomes if isinstance(o.answer, Plan)), default=0))
    return outcomes


class _Desk:
    """Plans jobs and their exchanges as ground control does, with every job exactly on plan."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan, now_s: float) -> None:
        self._fleet, self._proposer, self._now_s = fleet, Proposer(fleet, contacts), now_s
        self._flight = FlightLog(fleet, contacts, self._proposer.ledger, lambda: self._now_s)
        self._under_way: dict[str, Outcome] = {}
        self._waiting, self._review_s = WaitingJobs(fleet.policy), now_s

    def advance(self, now_s: float) -> None:
        """Let time pass, and call forward the jobs that wait meanwhile."""
        while self._review_s <= now_s:
            self._end_jobs(self._review_s)
            while keys := self._waiting.calls([o.standing for o in self._under_way.values()], self._now_s):
                for key in keys:
                    self._commit(self._proposer.propose(replace(self._request(key), regroup=())))
            gap_s = self._fleet.policy.moves.review_gap_s
            self._review_s = (self._review_s if self._under_way else now_s) + gap_s
        self._end_jobs(now_s)

    def _end_jobs(self, now_s: float) -> None:
        self._now_s = now_s
        ended = [key for key, outcome in self._under_way.items() if outcome.ends_s <= now_s]
        self._apply([Reservations(self._under_way.pop(key).job.key) for key in ended])

    def submit(self, job: Job, cancel_at_s: float) -> Outcome:
        start_s, began_s = start_of(job, self._fleet.epoch, self._now_s), time.process_time()
        request = PlanRequest(
            job, self._now_s, start_s, start_s + job.deadline_s, flight=self._flight.state()
        )
        proposal = self._proposer.propose(request)
        if proposal.refusal and job.priority == "urgent" and (aided := self._moving_others(request)).plan:
            proposal = aided
        outcome = Outcome(job, start_s, proposal.answer, 1000 * (time.process_time() - began_s), cancel_at_s)
        if proposal.plan:
            self._under_way[job.key] = outcome
            self._commit(proposal)
            if outcome.standing.is_urgent_and_slow(self._fleet.policy, self._now_s):
                self._commit(self._moving_others(self._request(job.key)))
        return outcome

    def _moving_others(self, request: PlanRequest) -> Proposal:
        standings = (outcome.standing for outcome in self._under_way.values())
        survey = self._proposer.propose(replace(request, moves=movable(standings, self._fleet.policy)))
        if not survey.in_the_way:
            return survey
        policy, admitted = self._fleet.policy, self._under_way.get(request.job.key)
        is_choice = admitted is not None and admitted.standing.has_time_to_choose(policy)
        keys = survey.in_the_way[: policy.moves.max_for_gain if admitted and not is_choice else None]
        in_the_way = InTheWay(tuple(map(self._request, keys)), request.to_beat_s, is_choice)
        return self._proposer.propose(replace(request, moves=in_the_way, lost=survey.sketch))

    def _request(self, key: str) -> PlanRequest:
        job, plan, start_s, _ = standing = self._under_way[key].standing
        due_s, progress = standing.moved_by_s(self._fleet.policy), _on_plan(plan, self._fleet)
        return PlanRequest(
            job, self._now_s, start_s, due_s, progress=progress, aim="improve", flight=self._flight.state()
        )

    def _commit(self, proposal: Proposal) -> None:
        if proposal.plan:
            plans = proposal.plan, *proposal.moved
            change = [plan.reservations for plan in plans]
            assert self._proposer.ledger.fits(change)
            self._apply(change)
            for plan in plans:
                self._under_way[plan.job].answer = plan

    def _apply(self, change: list[Reservations]) -> None:
        self._flight.before(change)
        self._proposer.ledger.apply(change)


def _on_plan(plan: Plan, fleet: Fleet) -> Progress:
    """Return the progress of a job in which every task and every transfer goes as planned."""
    made = (Copy(t.output, tuple(fleet.artifact(t.size_mb).pieces), t.node, t.end_s) for t in plan.tasks)
    sent = (Copy(t.output, t.pieces, *place) for t in plan.transfers for place in t.arrivals_s(fleet).items())
    steps = frozenset(task.output.step for task in plan.tasks)
    return Progress(plan, steps, frozenset(), plan.transfers, (*made, *sent, *plan.copies))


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
