"""A search ends early if it only mends a lost plan, or cannot gain."""

import pytest
from msgspec.structs import replace

from overfly.model.jobs.plan import LostPlan, Plan, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.planning.placement.branches import BranchPlacer
from tests.planning.bench import Bench, tiled

JOB = tiled("loser", 6)
REQUEST = PlanRequest(JOB, 0, 0, JOB.deadline_s)


@pytest.fixture
def schedules(monkeypatch: pytest.MonkeyPatch) -> list[object]:
    place, begun = BranchPlacer.place, list[object]()
    monkeypatch.setattr(BranchPlacer, "place", lambda *args: begun.append(args) or place(*args))
    return begun


def planned(bench: Bench, request: PlanRequest) -> Plan:
    plan = bench.planner.plan(request)
    assert isinstance(plan, Plan), plan
    return plan


def test_a_plan_that_came_too_late_is_mended_with_fewer_schedules(schedules: list[object]) -> None:
    bench = Bench()
    for number in range(4):
        bench.admit(tiled(f"earlier{number}", 6))
    schedules.clear()
    lost, afresh = planned(bench, REQUEST), len(schedules)
    schedules.clear()
    mended = bench.ask(replace(REQUEST, now_s=1, lost=LostPlan.of(JOB, lost)))
    assert isinstance(mended, Plan) and mended.delivery_s < lost.delivery_s + 60
    assert len(schedules) < afresh


def test_a_plan_that_has_lost_all_its_slots_is_made_to_fit() -> None:
    bench = Bench()
    lost = planned(bench, REQUEST)
    bench.admit(tiled("winner", 6))
    assert not bench.ledger.fits([lost.reservations])
    assert isinstance(bench.ask(replace(REQUEST, lost=LostPlan.of(JOB, lost))), Plan)


def sooner_than(bench: Bench, plan: Plan, delivery_s: float) -> PlanRequest:
    """Return a request to improve on `plan`, as if that delivered at `delivery_s`."""
    progress = bench.after_loss(replace(plan, delivery_s=delivery_s), set(), 0)
    return replace(REQUEST, progress=progress, aim="improve")


def test_a_search_that_cannot_beat_the_old_plan_ends_with_its_first_schedule(schedules: list[object]) -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    schedules.clear()
    planned(bench, sooner_than(bench, plan, plan.delivery_s))
    assert len(schedules) == 1


def test_nothing_is_scheduled_if_no_node_could_gather_the_tiles_soon_enough(schedules: list[object]) -> None:
    bench = Bench()
    request = sooner_than(bench, bench.admit(JOB), 60)
    schedules.clear()
    assert bench.planner.plan(request) == Refusal(Obstacle.NOTHING_SOONER)
    assert not schedules


def test_a_plan_that_is_only_just_soon_enough_is_found() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    just_s = plan.delivery_s + bench.validator.fleet.policy.repair.min_gain_s + 1
    assert planned(bench, sooner_than(bench, plan, just_s)).delivery_s <= plan.delivery_s
