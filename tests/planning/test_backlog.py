"""The crosslinks' backlog, and what follows it: the price of link time, and which jobs are admitted."""

from functools import cache

import pytest
from msgspec.structs import replace

from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.policy import AdmissionPolicy, CostPolicy, Policy
from overfly.planning.problem.backlog import Backlog
from tests.fleets import kestrel, kestrel_contacts
from tests.planning.bench import HOUR_S, Bench, tiled

DOWN = frozenset(satellite.name for satellite in kestrel().satellites[::20])
LARGE, SMALL = tiled("large", 12, lat=30, lon=60), tiled("small", 1, lat=30, lon=60)


def crosslink_s(plan: Plan) -> float:
    hops = (hop for transfer in plan.transfers for hop in transfer.route)
    return sum(hop.end_s - hop.start_s for hop in hops if not kestrel().is_station(hop.to))


@cache
def earlier_plans() -> tuple[Plan, ...]:
    bench = Bench(kestrel(), kestrel_contacts())
    return tuple(bench.admit(tiled(f"job{i}", 12, lon=30 * i - 170), avoid=DOWN) for i in range(10))


def loaded(policy: Policy = Policy()) -> Bench:  # noqa: B008
    bench = Bench(replace(kestrel(), policy=policy), kestrel_contacts())
    bench.ledger.apply([plan.reservations for plan in earlier_plans()])
    return bench


def backlog_s(bench: Bench, avoid: frozenset[str] = DOWN, from_s: float = 0) -> float:
    return Backlog(kestrel(), bench.ledger, avoid, from_s).seconds


def congested(**more: float) -> Bench:
    """Return a fleet whose backlog is nine tenths of the way to admitting no routine job that uses a crosslink."""
    level_s = backlog_s(loaded())
    return loaded(Policy(admission=AdmissionPolicy(backlogs_s=(0.1 * level_s, 1.1 * level_s), **more)))


def test_the_backlog_is_the_reserved_crosslink_time_of_a_working_terminal() -> None:
    bench, fleet = loaded(), kestrel()
    terminals = len(fleet.satellites) * fleet.crosslink.terminals * 0.95**2
    assert round(backlog_s(bench) * terminals) == sum(map(crosslink_s, earlier_plans()))
    assert backlog_s(bench, DOWN | {fleet.stations[0].name}) == backlog_s(bench)
    assert backlog_s(bench, from_s=3 * HOUR_S) == 0
    for plan in earlier_plans():
        bench.release(plan)
    assert backlog_s(bench) == 0


def test_a_job_that_is_booked_hours_ahead_counts_only_in_part() -> None:
    bench, fleet = Bench(kestrel(), kestrel_contacts()), kestrel()
    plan = bench.admit(replace(LARGE, not_before_s=2.5 * HOUR_S), avoid=DOWN)
    terminals = len(fleet.satellites) * fleet.crosslink.terminals * 0.95**2
    assert 0.25 <= backlog_s(bench, from_s=2.5 * HOUR_S) * terminals / crosslink_s(plan) < 0.33
    bench.release(plan)
    assert backlog_s(bench, from_s=2.5 * HOUR_S) == 0


def test_plans_take_less_crosslink_time_as_the_backlog_grows() -> None:
    jobs = [tiled(f"new{i}", 12, lat=-20, lon=40 * i - 160) for i in range(8)]
    idle, busy = loaded(), loaded(Policy(costs=CostPolicy(backlogs_s=(0, 1))))
    idle_s, busy_s = (
        sum(crosslink_s(bench.admit(job, avoid=DOWN)) for job in jobs) for bench in (idle, busy)
    )
    assert busy_s < 0.9 * idle_s


def test_a_long_backlog_refuses_the_jobs_that_would_add_most_to_it() -> None:
    refusal = congested().submit(LARGE, avoid=DOWN)
    assert isinstance(refusal, Refusal) and refusal.cause is Obstacle.CONGESTED
    congested().admit(SMALL, avoid=DOWN)
    congested().admit(replace(LARGE, priority="urgent"), avoid=DOWN)
    assert isinstance(
        congested(urgent_backlog_s=0).submit(replace(LARGE, priority="urgent"), 0, DOWN), Refusal
    )


def test_a_job_that_comes_back_when_it_is_told_to_is_admitted() -> None:
    bench = congested()
    wait_s = bench.submit(LARGE, avoid=DOWN).retry_after_s
    assert 0 < wait_s < HOUR_S
    assert isinstance(bench.submit(LARGE, wait_s / 2, DOWN), Refusal)
    bench.admit(LARGE, wait_s + 120, DOWN)


def test_a_fleet_without_faults_keeps_less_room_for_repairs() -> None:
    congested().admit(LARGE)


@pytest.mark.parametrize("is_late", [False, True])
def test_in_an_overcommitted_fleet_only_a_repair_that_is_late_anyway_must_wait(is_late: bool) -> None:
    bench = congested(repair_backlog_s=0)
    plan = bench.admit(LARGE)
    lost, now_s = {task.node for task in plan.tasks}, 600
    job = replace(LARGE, deadline_s=plan.delivery_s) if is_late else LARGE
    progress = bench.after_loss(plan, lost, now_s)
    answer = bench.ask(PlanRequest(job, now_s, 0, 6 * HOUR_S, DOWN | lost, progress))
    assert isinstance(answer, Refusal) == is_late
    assert not is_late or (answer.cause is Obstacle.OVERCOMMITTED and answer.retry_after_s > 0)


def test_a_study_can_put_off_admission_control() -> None:
    congested(starts_s=60).admit(LARGE, 59, DOWN)
    assert isinstance(congested(starts_s=60).submit(LARGE, 60, DOWN), Refusal)
