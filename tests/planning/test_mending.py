"""A search ends early if it only mends a lost plan, or cannot gain."""

import pytest
from msgspec.structs import replace

from overfly.model.plan import LostPlan, Plan, PlanRequest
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


def test_a_search_that_cannot_beat_the_old_plan_ends_with_its_first_schedule(schedules: list[object]) -> None:
    bench = Bench()
    progress = bench.after_loss(bench.admit(JOB), set(), 0)
    schedules.clear()
    unbeatable = replace(progress, plan=replace(progress.plan, delivery_s=60))
    planned(bench, replace(REQUEST, progress=unbeatable, aim="improve"))
    assert len(schedules) == 1
