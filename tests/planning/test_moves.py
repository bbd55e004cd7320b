"""Routine jobs fill the processors over one place, and an urgent job there is planned over them."""

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import InTheWay, Movable, Plan, PlanRequest, Proposal
from overfly.planning.bargains import Bargains
from overfly.planning.headroom import Admission
from overfly.planning.moves import Proposer
from overfly.resources import timelines as tl
from tests.fleets import small, small_contacts
from tests.planning.bench import HOUR_S, Bench, tiled

URGENT = PlanRequest(replace(tiled("urgent", 3, hours=12), priority="urgent"), 0, 0, 12 * HOUR_S)


class Crowd(Bench):
    def __init__(self, fleet: Fleet, routine_jobs: int = 24) -> None:
        super().__init__(fleet)
        self.jobs = {
            job.key: job for job in (tiled(f"routine-{i}", 2, hours=12) for i in range(routine_jobs))
        }
        self.plans = {key: self.admit(job) for key, job in self.jobs.items()}
        self.proposer = Proposer(fleet, small_contacts())
        self.proposer.ledger.apply([plan.reservations for plan in self.plans.values()])
        self.unaided = self.propose(URGENT)
        self.survey = self.propose(replace(URGENT, moves=Movable(dict.fromkeys(self.plans, HOUR_S))))

    def propose(self, request: PlanRequest) -> Proposal:
        ledger = self.proposer.ledger
        before = [array.copy() for array in ledger.timelines[:2]], ledger.held.copy()
        proposal = self.proposer.propose(request)
        assert all(map(np.array_equal, before[0], ledger.timelines[:2])) and before[1] == ledger.held
        return proposal

    def request(self, key: str, slack_s: float) -> PlanRequest:
        plan = self.plans[key]
        return PlanRequest(
            self.jobs[key], 0, 0, plan.delivery_s + slack_s, progress=self.after_loss(plan, set(), 0)
        )

    def move(self, slack_s: float) -> Proposal:
        others = tuple(self.request(key, slack_s) for key in self.survey.in_the_way)
        return self.propose(replace(URGENT, moves=InTheWay(others, self.unaided.delivery_s)))

    def check(self, proposal: Proposal, slack_s: float) -> None:
        """Check that the moved jobs and the urgent one have valid plans that fit together."""
        assert proposal.moved and proposal.delivery_s < self.unaided.delivery_s - 120
        assert not self.ledger.fits([proposal.plan.reservations])
        assert self.ledger.fits([plan.reservations for plan in (proposal.plan, *proposal.moved)])
        self.validator.add(URGENT, proposal.plan)
        for plan in proposal.moved:
            self.validator.add(self.request(plan.job, slack_s), plan)
            assert plan.revision == 2 and not plan.is_repaired
        self.validator.check_shares()


@pytest.fixture(scope="module")
def crowd() -> Crowd:
    return Crowd(small())


def test_the_moved_jobs_and_the_urgent_one_have_valid_plans_that_fit_together(crowd: Crowd) -> None:
    proposal = crowd.move(slack_s=8 * HOUR_S)
    crowd.check(proposal, 8 * HOUR_S)


def test_no_work_changes_before_a_lost_command_could_be_sent_again(crowd: Crowd) -> None:
    for plan in crowd.move(slack_s=8 * HOUR_S).moved:
        changed = set(plan.tasks) ^ set(crowd.plans[plan.job].tasks)
        assert changed
        for task in changed:
            assert (
                task.start_s >= plan.command_routes[task.node].route[-1].end_s + small().policy.moves.notice_s
            )


def test_a_moved_job_keeps_the_link_time_that_it_would_use_if_it_never_heard(crowd: Crowd) -> None:
    def link_seconds(plan: Plan) -> set[tuple[int, int]]:
        rows = tl.from_array(crowd.ledger.unpack(plan.reservations))
        return {(r.resource, s) for r in rows if r.purpose == tl.TRANSMIT for s in range(r.start_s, r.end_s)}

    for plan in crowd.move(slack_s=8 * HOUR_S).moved:
        assert link_seconds(crowd.plans[plan.job]) <= link_seconds(plan)


@pytest.mark.parametrize("slack_s", [0, 600])
def test_no_job_is_moved_beyond_its_slack(crowd: Crowd, slack_s: float) -> None:
    proposal = crowd.move(slack_s)
    assert all(plan.delivery_s <= crowd.plans[plan.job].delivery_s + slack_s for plan in proposal.moved)
    assert crowd.ledger.fits([plan.reservations for plan in (proposal.plan, *proposal.moved) if plan])


@pytest.mark.usefixtures("no_rides")
def test_routine_jobs_keep_a_wider_margin_for_a_while_where_an_urgent_one_has_queued_for_cameras() -> None:
    bench = Bench()

    def margin_s(job: Job, now_s: float = 0) -> float:
        request = PlanRequest(job, now_s, now_s, now_s + job.deadline_s)
        return request.due_s - Admission(request, bench.ledger, small().policy.admission).deliver_by_s

    here, urgent = tiled("here", 1), replace(tiled("urgent", 8, size_mb=10, hours=24), priority="urgent")
    bench.admit(replace(urgent, key="at once"))
    for i in range(24):
        bench.admit(tiled(f"crowd-{i}", 8, size_mb=10, hours=24))
    usual_s = margin_s(here)
    bench.admit(urgent)
    assert margin_s(here) > usual_s + 1800
    assert margin_s(tiled("elsewhere", 1, lon=-100)) == margin_s(here, now_s=2 * HOUR_S) == usual_s
    assert margin_s(replace(here, priority="urgent")) < usual_s


def test_no_job_is_moved_that_would_lose_its_time_to_retake(
    crowd: Crowd, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.planning.moves.keeps_time_to_retake", lambda *_: False)
    assert not crowd.move(slack_s=8 * HOUR_S).moved


def test_a_choice_among_the_jobs_in_the_way_moves_only_a_few_and_gives_valid_plans(crowd: Crowd) -> None:
    others = tuple(crowd.request(key, 8 * HOUR_S) for key in crowd.survey.in_the_way[:5])
    proposal = crowd.propose(
        replace(URGENT, moves=InTheWay(others, crowd.unaided.delivery_s, is_choice=True))
    )
    Crowd(small()).check(proposal, 8 * HOUR_S)
    assert len(proposal.moved) <= small().policy.moves.max_for_gain


@pytest.mark.parametrize(
    ("urgent_min", "routine_min", "is_taken"),
    [
        pytest.param((42, 38), (25, 40), True, id="a quick job stays quick"),
        pytest.param((42, 38), (55, 70), False, id="a job becomes slow for one that is quick enough"),
        pytest.param((58, 54), (55, 70), True, id="a job becomes slow for one that is slow"),
        pytest.param((42, 38), (90, 200), False, id="a slow job loses hours"),
    ],
)
def test_a_bargain_is_taken_only_if_the_urgent_job_gains_more_than_the_other_loses(
    crowd: Crowd, urgent_min: tuple[int, int], routine_min: tuple[int, int], is_taken: bool
) -> None:
    key = crowd.survey.in_the_way[0]
    old, moved = (replace(crowd.plans[key], delivery_s=60 * minutes) for minutes in routine_min)
    other = crowd.request(key, HOUR_S)
    other = replace(other, progress=replace(other.progress, plan=old))
    bargains = Bargains(small().policy.moves, 38 * 60, URGENT, InTheWay((other,), 60 * urgent_min[0]))
    plan = replace(crowd.unaided.plan, delivery_s=60 * urgent_min[1])
    assert bargains.offer((key,), plan, [moved]) == is_taken
