import random
import subprocess
import sys

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.planning import diagnosis, planner
from overfly.planning.placement.draft import Draft
from overfly.planning.tier import first_span_s
from overfly.resources.timelines import BIN_S, BINS, FULL, HOLD, Row, to_array
from tests.fleets import EXAMPLES, small, small_contacts
from tests.planning.bench import HOUR_S, Bench, dags, small_with, tiled


def refusal(answer: Plan | Refusal) -> Refusal:
    assert isinstance(answer, Refusal)
    return answer


def test_hundreds_of_jobs_on_one_spot_oversubscribe_nothing() -> None:
    bench, rng = Bench(), random.Random(1)
    answers = [bench.submit(tiled(f"j{i}", rng.randint(1, 6), size_mb=1500), i) for i in range(300)]
    bench.validator.check_shares()
    admitted = [answer for answer in answers if isinstance(answer, Plan)]
    assert 40 < len(admitted) < 300
    for plan in admitted:
        bench.release(plan)
    assert not bench.ledger.timelines.busy.any() and not bench.ledger.timelines.level.any()


@pytest.mark.parametrize("piece_mb", [250, 20])
def test_tight_stores_are_never_overfilled_and_refusals_say_so(piece_mb: float) -> None:
    bench = Bench(small_with(storage_mb=9000, piece_mb=piece_mb))
    answers = [bench.submit(tiled(f"j{i}", 1 + i % 3), 10 * i) for i in range(60)]
    bench.validator.check_shares()
    assert bench.validator.fullest_mb() > 6500
    reasons = [answer.reason for answer in answers if isinstance(answer, Refusal)]
    assert sum("storage" in reason for reason in reasons) > len(reasons) / 2


def test_a_tile_that_waits_for_the_processor_books_room_for_its_raw_bytes_alone() -> None:
    bench = Bench()
    plan = bench.admit(tiled("job", 12))
    sources = {task.node for task in plan.tasks if task.target} - {plan.tasks[-1].node}
    tasks = max(([task for task in plan.tasks if task.node == node] for node in sources), key=len)
    last = max((task for task in tasks if task.target), key=lambda task: task.start_s)
    now = int(last.start_s) // BIN_S
    begun_mb = sum(task.size_mb for task in tasks if task.start_s // BIN_S <= now)
    booked_mb = bench.booked_mb(last.node, last.start_s)
    assert booked_mb == pytest.approx(begun_mb, abs=10) and begun_mb < 0.8 * sum(t.size_mb for t in tasks)


def test_a_strand_that_is_large_for_its_store_books_all_its_room_at_once() -> None:
    bench = Bench(small_with(storage_mb=32_000))
    capture = bench.admit(tiled("job", 1)).tasks[0]
    assert bench.booked_mb(capture.node, capture.start_s) >= 3000 + 1800 + 900


def test_a_capture_that_no_store_can_hold_is_refused() -> None:
    assert "storage" in refusal(Bench(small_with(storage_mb=3000)).submit(tiled("big", 1))).reason


@settings(deadline=None, max_examples=60)
@given(job=dags(), data=st.data())
def test_any_dag_is_planned_and_survives_the_loss_of_any_node(job: Job, data: st.DataObject) -> None:
    bench = Bench()
    plan = bench.admit(job)
    lost = data.draw(st.sampled_from(sorted(plan.nodes())))
    bench.mend(job, plan, {lost}, data.draw(st.floats(0, 1)) * plan.delivery_s)
    bench.validator.check_shares()


@settings(deadline=None, max_examples=60)
@given(job=dags())
def test_reservations_cover_all_that_a_satellite_may_hold(job: Job) -> None:
    bench = Bench()
    plan = bench.admit(job)
    for node in {task.node for task in plan.tasks}.union(hop.to for s in plan.transfers for hop in s.route):
        if not small().is_station(node):
            for time_s in range(0, int(plan.delivery_s), BIN_S // 2):
                assert bench.validator.held_mb(node, time_s) <= bench.booked_mb(node, time_s) + 1e-6


def test_forty_captures_around_the_globe_meet_a_long_deadline() -> None:
    captures = [
        Step(f"c{i}", "capture", lat=3 * i - 60, lon=47 * i % 360 - 180, size_mb=300) for i in range(40)
    ]
    ends = Step("all", "mosaic", tuple(step.id for step in captures)), Step("out", "downlink", ("all",))
    bench = Bench()
    bench.admit(Job("globe", (*captures, *ends), deadline_s=12 * HOUR_S))
    bench.validator.check_shares()


def test_every_tile_gets_a_second_holder_unless_the_product_follows_soon() -> None:
    bench = Bench()
    for i in range(10):
        plan = bench.admit(tiled(f"j{i}", 8, lon=35 * i - 170))
        saved_s = max(s.route[0].end_s for s in plan.transfers if s.output.step == "change")
        early = {t.output for t in plan.tasks if t.op == "orthorectify" and t.end_s < saved_s - 1800}
        assert early <= set(plan.protected)


def test_the_deadline_that_a_refusal_quotes_is_admitted() -> None:
    bench, job = Bench(), tiled("hasty", 6, hours=0.2)
    quoted_s = refusal(bench.submit(job)).earliest_deadline_s
    assert quoted_s is not None
    assert bench.admit(replace(job, deadline_s=quoted_s)).delivery_s > 0.7 * quoted_s


def test_a_capture_waits_for_daylight() -> None:
    capture = Step("c", "capture", lat=41, lon=12, size_mb=500, min_sun_elevation_deg=10)
    bench, job = Bench(), Job("lit", (capture, Step("out", "downlink", ("c",))))
    answer = refusal(bench.submit(job))
    assert "daylight" in answer.reason and answer.earliest_deadline_s
    assert bench.admit(replace(job, deadline_s=answer.earliest_deadline_s)).tasks[0].start_s > 7 * HOUR_S
    polar_night = replace(job, steps=(replace(capture, lat=80), job.steps[1]))
    assert "daylight" in refusal(bench.submit(polar_night)).reason


def test_nothing_is_captured_before_the_start_or_uses_a_node_that_is_down() -> None:
    job = replace(tiled("later", 4), not_before_s=5 * HOUR_S)
    first = Bench().admit(job)
    down = frozenset(first.nodes() - set(small().sites[:3]))
    assert not down & Bench().admit(job, avoid=down).nodes()


def test_plans_hold_across_the_end_of_the_ring_and_a_rebuilt_ledger_agrees() -> None:
    bench, now_s = Bench(), BINS * BIN_S - 1500
    plans = [bench.admit(tiled(f"j{i}", 3), now_s + 60 * i) for i in range(10)]
    bench.validator.check_shares()
    rebuilt = Bench()
    for plan in reversed(plans):
        assert rebuilt.ledger.fits([plan.reservations])
        rebuilt.ledger.apply([plan.reservations])
    assert rebuilt.admit(tiled("next", 3), now_s + 2000) == bench.admit(tiled("next", 3), now_s + 2000)


@pytest.mark.parametrize("laps", [1, 2, 16])
def test_orders_for_later_days_leave_the_plan_of_a_job_for_today_as_it_is(laps: int) -> None:
    """With the same seconds of the ring, they would have every satellite's storage."""
    today, bench = tiled("today", 3), Bench()
    stores = [bench.ledger.resources.number[f"{satellite.name}/store/0"] for satellite in small().satellites]
    from_s = laps * BINS * BIN_S
    rows = [Row(store, from_s, from_s + 9 * HOUR_S, FULL, HOLD, 0) for store in stores]
    bench.ledger.apply([bench.ledger.pack("later", to_array(rows))])
    assert bench.admit(today) == Bench().admit(today)
    assert isinstance(bench.submit(replace(tiled("then", 3), not_before_s=from_s)), Refusal)


def test_under_overload_an_urgent_job_fits_where_a_routine_one_does_not() -> None:
    bench, rng = Bench(), random.Random(2)
    jobs = [tiled(f"j{i}", 3, lat=rng.uniform(-55, 55), lon=rng.uniform(-180, 179)) for i in range(900)]
    refused = [job for job in jobs if isinstance(bench.submit(job), Refusal)][-30:]
    assert sum(isinstance(bench.submit(replace(job, priority="urgent")), Plan) for job in refused) >= 5
    bench.validator.check_shares()


def test_a_lone_satellite_does_everything_itself() -> None:
    fleet = replace(small(), satellites=small().satellites[:1])
    bench = Bench(fleet, ContactPlan(fleet))
    plan = bench.admit(tiled("alone", 5, hours=24))
    assert {transfer.output.step for transfer in plan.transfers} == {"change"}


def test_orders_leave_later_when_the_uplink_is_full() -> None:
    fleet = replace(small(), ground_link=replace(small().ground_link, up_mbps=0.001))
    bench = Bench(fleet, small_contacts())
    plans = [bench.admit(tiled(f"j{i}", 1, size_mb=100)) for i in range(10)]
    assert len({command.route[0].start_s for plan in plans for command in plan.command_routes.values()}) > 1


def test_orders_queue_within_a_pass_that_is_far_off() -> None:
    slow = replace(small().ground_link, up_mbps=0.001)
    fleet = replace(
        small(), satellites=small().satellites[:1], stations=small().stations[3:4], ground_link=slow
    )
    bench = Bench(fleet, ContactPlan(fleet))
    plans = [bench.admit(tiled(f"j{i}", 1, size_mb=100, hours=30)) for i in range(6)]
    assert min(command.route[0].start_s for plan in plans for command in plan.command_routes.values()) > 1024


def test_the_breakdown_accounts_for_the_whole_wait() -> None:
    job = tiled("j", 7)
    plan = planner.Planner(small(), small_contacts()).plan(PlanRequest(job, 100, 100, 3 * HOUR_S))
    assert isinstance(plan, Plan)
    parts = diagnosis.breakdown(small(), job, plan, 100)
    assert min(parts) >= 0 and sum(parts) == pytest.approx(plan.delivery_s - 100)


def test_warming_up_leaves_no_search_to_be_compiled_for_the_first_job() -> None:
    script = """
from overfly.planning.warm_up import warm_up
from overfly.planning.candidates.opportunities import find_offloads, find_on_board
warm_up()
assert find_on_board.signatures and find_offloads.signatures
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_no_plan_compiles_a_kernel_after_the_warm_up() -> None:
    """That would stop every worker in the middle of a run, for up to a minute."""
    script = """
import sys
from numba.core.dispatcher import Dispatcher
from overfly.model.operations.performance import Factor, Performance
from overfly.model.jobs.plan import PlanRequest
from overfly.planning.warm_up import warm_up
from tests.fleets import EXAMPLES, small_ground
from tests.planning.bench import Bench, tiled

def compiled():
    names = [name for name in sys.modules if name.startswith(("overfly.planning", "overfly.resources"))]
    kernels = [k for name in names for k in vars(sys.modules[name]).values() if isinstance(k, Dispatcher)]
    return {(kernel.__name__, signature) for kernel in kernels for signature in kernel.signatures}

warm_up()
before, bench, job, slow = compiled(), Bench(), tiled("a", 4), Factor(0.9, 0.05, 100)
plan = bench.admit(job)
bench.mend(job, plan, {plan.tasks[-1].node}, plan.tasks[-1].start_s)
Bench(small_ground()).admit(job)
performance = Performance(link_rate={"crosslink": slow, "pass": slow})
Bench().planner.plan(PlanRequest(job, 0.0, 0.0, 21600.0, performance=performance))
assert compiled() == before, {name for name, _ in compiled() - before}
"""
    subprocess.run([sys.executable, "-c", script], check=True, cwd=EXAMPLES.parent)


def test_a_step_guard_keeps_the_steps_of_one_processor_apart() -> None:
    fleet = replace(small(), settings=replace(small().settings, step_guard_s=7))
    capture, mask, ortho, _ = Bench(fleet).admit(tiled("a", 1), 0).tasks
    assert mask.start_s == capture.end_s
    assert ortho.start_s == mask.end_s + 7


def test_a_job_that_would_fit_as_an_urgent_one_is_told_that_capacity_is_kept() -> None:
    bench, rng = Bench(), random.Random(2)
    jobs = [tiled(f"j{i}", 3, lat=rng.uniform(-55, 55), lon=rng.uniform(-180, 179)) for i in range(500)]
    kept = 0
    for job in jobs:
        if isinstance(answer := bench.submit(job), Refusal):
            as_urgent = bench.planner.plan(PlanRequest(replace(job, priority="urgent"), 0, 0, job.deadline_s))
            assert "kept for" in answer.reason or isinstance(as_urgent, Refusal), answer.reason
            kept += isinstance(as_urgent, Plan)
    assert kept >= 5


@pytest.mark.parametrize("priority", ["routine", "urgent"])
def test_a_job_that_lacks_only_its_margin_is_told_so(priority: str) -> None:
    job = replace(tiled("tight", 1), priority=priority)
    deadline_s = Bench().admit(job).delivery_s + 30
    assert "margin" in refusal(Bench().submit(replace(job, deadline_s=deadline_s))).reason


def test_a_job_that_needs_the_spare_share_of_a_store_is_told_so() -> None:
    reason = refusal(Bench(small_with(storage_mb=6000)).submit(tiled("big", 1))).reason
    assert "600 MB is kept for repairs" in reason


def test_a_dense_fleet_routes_far_less_for_a_job_that_needs_a_thorough_search(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    send, thorough = Draft.send, []
    monkeypatch.setattr(
        Draft, "send", lambda d, *a, **k: thorough.append(d.tier.is_thorough) or send(d, *a, **k)
    )

    def routed(density: int) -> int:
        fleet = small()
        search = replace(fleet.policy.search, reference_satellites=len(fleet.satellites) // density)
        bench = Bench(replace(fleet, policy=replace(fleet.policy, search=search)))
        bench.release(quick := bench.admit(tiled("hasty", 9)))
        thorough.clear()
        hasty = tiled("hasty", 9, hours=quick.delivery_s / HOUR_S)
        bench.planner.plan(PlanRequest(hasty, 0, 0, hasty.deadline_s))
        return sum(thorough)

    assert 0 < 3 * routed(10) < routed(1)


def test_the_shortest_horizon_that_a_fleet_file_accepts_leads_to_an_answer() -> None:
    search = replace(small().policy.search, horizons_s=(1,))
    fleet = replace(small(), policy=replace(small().policy, search=search))
    assert first_span_s(fleet, 0) > 0, "it would be doubled for ever"
    assert isinstance(Bench(fleet).submit(tiled("a", 1)), Plan | Refusal)
