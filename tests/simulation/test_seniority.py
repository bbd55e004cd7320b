"""In a crowd, the job that has waited longest is the next to get a credit, a place and a planner."""

from pathlib import Path

import pytest

from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.turned_away import mark_of
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.service.credits import Credits
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.future import Future
from overfly.model.jobs.job import Credit, Grant
from overfly.model.jobs.plan import PlanChange
from overfly.model.timeouts import CALL_WALL_S
from overfly.simulation.planners import SimulatedPlanners
from tests.simulation.stage import chain
from tests.simulation.test_bursts import slow_planners
from tests.simulation.test_quotas import Services, later
from tests.simulation.test_round_trips import spy

Patch = pytest.MonkeyPatch


def without_credits(grant: Grant) -> Credits:
    credits = Credits(lambda: 100)
    assert credits.take("ada", "first", is_urgent=False)
    credits.give_back("ada", grant, is_urgent=False)
    assert credits.take("ada", "the round's free try", is_urgent=False)
    credits.give_back("ada", grant, is_urgent=False)
    return credits


def test_only_a_senior_may_overdraw_and_only_by_one() -> None:
    credits = without_credits(Grant(Credit(0, 5), Credit(0, 3), patience=1))
    taken = [credits.take("ada", "j", is_urgent=False, waited_wall_s=s, deadline_s=999) for s in (0, 4, 6, 9)]
    assert taken == [False, False, True, False]


def test_a_job_that_has_a_place_needs_no_credit_for_its_next_try() -> None:
    credits = without_credits(Grant(Credit(0), Credit(0), patience=1, awaited=(mark_of("ada", "j"),)))
    tries = ("eve", "j"), ("ada", "k"), ("ada", "j"), ("ada", "j")
    assert [credits.take(*one, is_urgent=False) for one in tries] == [False, False, True, False]


def test_a_senior_gets_into_a_full_queue_and_is_planned_next(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, planned = Services(tmp_path), list[str]()
    stage.run(3000)
    slow_planners(monkeypatch, 30)
    monkeypatch.setattr(PlannerQueue, "turn_wall_s", 0.25)
    spy(monkeypatch, SimulatedPlanners, "plan", lambda request: planned.append(request.job.key))
    stage.send(FIRST_OPERATOR, later("j", 300))
    stage.run(5)
    service = stage.world.machines[stage.leader()].core.service
    for key, waited_wall_s, code in (("young", 0, 503), ("senior", 10, 201)):
        job = chain(key, lon=60, deadline_s=40_000)
        assert (
            stage.hear([service.submit(job, FIRST_OPERATOR, this_try=ThisTry(waited_wall_s))])[0].code == code
        )
    assert list(dict.fromkeys(planned)).index("senior") == stage.ground_control.sequencer.planners.at_once


def test_a_job_that_keeps_losing_conflicts_has_the_others_wait(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, commit = Services(tmp_path), Committer.commit
    slow_planners(monkeypatch, 10)

    def lose_to_any_other(committer: Committer, change: PlanChange) -> bool:
        is_contested = (
            change.plan.job == "unlucky" and stage.world.machines[stage.leader()].planners._under_way
        )
        return not is_contested and commit(committer, change)

    monkeypatch.setattr(Committer, "commit", lose_to_any_other)
    service = stage.world.machines[stage.leader()].core.service
    unlucky = service.submit(chain("unlucky", lon=60), FIRST_OPERATOR)
    stage.run(3)
    for job in later("j", 60):
        service.submit(job, FIRST_OPERATOR)
    assert stage.hear([unlucky])[0].code == 201


def test_the_sites_are_told_of_a_job_that_may_outlast_its_try(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    monkeypatch.setattr(SimulatedPlanners, "plan", lambda *_: Future())
    stage.send(FIRST_OPERATOR, [chain("slow")])
    for awaited in ((), (mark_of(FIRST_OPERATOR.owner, "slow"),)):
        assert stage.submit(FIRST_OPERATOR, [chain("first")])[0].grant.awaited == awaited
        stage.run(CALL_WALL_S * stage.world.timeline.speed)


def test_a_plan_that_is_ready_between_two_tries_is_not_made_again(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, planned, left = Services(tmp_path), list[str](), Future[None]()
    slow_planners(monkeypatch, 20)
    assert stage.submit(FIRST_OPERATOR, [chain("timed")])[0].code == 201
    spy(monkeypatch, SimulatedPlanners, "plan", lambda request: planned.append(request.job.key))
    service = stage.world.machines[stage.leader()].core.service
    service.submit(chain("b"), FIRST_OPERATOR, this_try=ThisTry(left=left))
    stage.run(10)
    left.resolve(None)
    stage.run(12)
    assert not stage.all("admitted", job="b")
    assert stage.submit(FIRST_OPERATOR, [chain("b")])[0].code == 200 and planned == ["b"]
