"""A study's quick mode, which plans each job of a workload in turn without simulating nodes, messages or faults.

This is called planning "on paper". No other module of a study calls the planner directly.
"""

import math
import time
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleet import Fleet
from overfly.model.fleet_file import load_fleet
from overfly.model.job import Job
from overfly.model.plan import Copy, InTheWay, Movable, Plan, PlanRequest, Progress, Proposal, Reservations
from overfly.model.refusals import Refusal
from overfly.orbits.light import start_of
from overfly.planning.moves import Proposer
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
    def ends_s(self) -> float:
        """When an admitted job is delivered or cancelled."""
        return min(self.start_s + self.wait_s, self.cancel_at_s)


def plan_workload(fleet: Fleet, contacts: ContactPlan, workload: list[Submission]) -> list[Outcome]:
    """Plan each valid job of `workload` in turn, and return for each an outcome with its last plan or its refusal.

    A plan's reservations stay in the ledger until its job is delivered or cancelled. A submission that repeats the key
    of an admitted job is skipped.
    """
    proposer, now_s = Proposer(fleet, contacts), workload[0].at_s if workload else 0
    flight = FlightLog(fleet, contacts, proposer.ledger, lambda: now_s)
    outcomes: list[Outcome] = []
    admitted: set[str] = set()
    under_way: dict[str, Outcome] = {}
    for submission, job in valid_jobs(workload, fleet):
        if job.key in admitted:
            continue
        now_s = submission.at_s
        ended = [key for key, outcome in under_way.items() if outcome.ends_s <= now_s]
        released = [Reservations(under_way.pop(key).job.key) for key in ended]
        flight.before(released)
        proposer.ledger.apply(released)
        start_s, began_s = start_of(job, fleet.epoch, now_s), time.process_time()
        request = PlanRequest(job, now_s, start_s, start_s + job.deadline_s, flight=flight.state())
        proposal = (
            _with_moves(proposer, fleet, request, under_way)
            if job.priority == "urgent"
            else proposer.propose(request)
        )
        plan_ms = 1000 * (time.process_time() - began_s)
        cancel_at_s = math.inf if submission.cancel_at_s is None else submission.cancel_at_s
        outcomes.append(Outcome(job, start_s, proposal.answer, plan_ms, cancel_at_s))
        if proposal.plan:
            change = [plan.reservations for plan in (*proposal.moved, proposal.plan)]
            assert proposer.ledger.fits(change)
            proposer.ledger.apply(change)
            admitted.add(job.key)
            under_way[job.key] = outcomes[-1]
            for plan in proposal.moved:
                under_way[plan.job].answer = plan
    return outcomes


def _with_moves(
    proposer: Proposer, fleet: Fleet, request: PlanRequest, under_way: dict[str, Outcome]
) -> Proposal:
    """Plan an urgent job as ground control does, with the routine jobs `under_way` all exactly on plan."""
    routine = {key: outcome for key, outcome in under_way.items() if outcome.job.priority == "routine"}
    due_s = {key: o.start_s + o.job.deadline_s - fleet.policy.moves.margin_s for key, o in routine.items()}
    slack_s = {key: due_s[key] - o.start_s - o.wait_s for key, o in routine.items()}
    survey = proposer.propose(
        replace(request, moves=Movable({key: s for key, s in slack_s.items() if s > 0}))
    )
    if not survey.in_the_way:
        return survey
    others = tuple(
        PlanRequest(o.job, request.now_s, o.start_s, due_s[o.job.key], progress=_on_plan(o.answer, fleet))
        for o in map(routine.__getitem__, survey.in_the_way)
        if isinstance(o.answer, Plan)
    )
    return proposer.propose(replace(request, moves=InTheWay(others, survey.delivery_s)))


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
