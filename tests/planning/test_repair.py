import random
from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from overfly.model.jobs.job import Job
from overfly.model.jobs.plan import Copy, Plan, PlanRequest, Task
from overfly.model.jobs.refusals import Refusal
from overfly.model.operations.performance import Factor, Performance
from overfly.model.policy import CostPolicy, Policy
from overfly.resources.kinds import COMMAND_QUEUE
from tests.fleets import small
from tests.planning.bench import HOUR_S, Bench, small_with, tiled

JOB = tiled("job", 8)


def tasks(plan: Plan) -> dict[str, Task]:
    return {task.output.step: task for task in plan.tasks}


def run_again(plan: Plan) -> set[str]:
    return {step for step, task in tasks(plan).items() if task.output.attempt == plan.revision}


def test_a_plan_that_is_not_broken_stays_as_it_is() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    mended = bench.mend(JOB, plan, set(), 60)
    assert (mended.revision, mended.tasks, mended.delivery_s) == (2, plan.tasks, plan.delivery_s)
    assert Counter(mended.transfers[: len(plan.transfers)]) == Counter(plan.transfers)


def test_what_a_repair_keeps_is_still_closed_to_other_jobs() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    for now_s in (60, 600):
        plan = bench.mend(JOB, plan, set(), now_s)
    for i in range(8):
        bench.submit(tiled(f"j{i}", 8), 600)
    bench.validator.check_shares()


def test_repairs_book_room_for_each_copy_once() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    stores = bench.ledger.timelines.level[: bench.ledger.resources.first[COMMAND_QUEUE, 0]]
    first = int(stores.sum())
    for now_s in range(1, 5):
        plan = bench.mend(JOB, plan, set(), now_s)
    assert first / 2 < stores.sum() <= first


def test_a_job_that_waits_for_hours_has_its_room_only_until_word_of_its_end_can_have_come() -> None:
    bench, job = Bench(), replace(JOB, not_before_s=5 * HOUR_S)
    plan = bench.ask(PlanRequest(job, 0, 5 * HOUR_S, 8 * HOUR_S))
    assert isinstance(plan, Plan)
    joiner = tasks(plan)["change"].node
    assert bench.booked_mb(joiner, 4 * HOUR_S) == 0 < bench.booked_mb(joiner, plan.delivery_s + HOUR_S / 2)
    assert bench.booked_mb(joiner, plan.delivery_s + 2 * HOUR_S) == 0


@pytest.mark.parametrize(("spare_share", "cloud_percent"), [(0.001, None), (0.1, 100)])
def test_a_large_output_or_one_that_cloud_may_hold_up_keeps_its_room_until_it_expires(
    spare_share: float, cloud_percent: float | None
) -> None:
    bench = Bench(replace(small(), settings=replace(small().settings, spare_storage_share=spare_share)))
    steps = (step if step.inputs else replace(step, max_cloud_percent=cloud_percent) for step in JOB.steps)
    plan = bench.ask(PlanRequest(replace(JOB, steps=tuple(steps)), 0, 5 * HOUR_S, 8 * HOUR_S))
    assert isinstance(plan, Plan)
    joiner = tasks(plan)["change"].node
    assert bench.booked_mb(joiner, 14 * HOUR_S - 1) > 0 == bench.booked_mb(joiner, 15 * HOUR_S)


@pytest.mark.parametrize("spare_share", [0.001, 0.5])
def test_a_relay_has_its_room_until_soon_after_the_piece_has_left_however_small_its_spare_storage(
    spare_share: float,
) -> None:
    bench = Bench(replace(small(), settings=replace(small().settings, spare_storage_share=spare_share)))
    plan = bench.admit(JOB)
    relayed = [r for r in bench.ledger.describe(plan.reservations) if r.purpose == "relay"]
    assert relayed and all(r.end_s <= plan.delivery_s + 600 for r in relayed)
    for hop, onward in (pair for transfer in plan.transfers for pair in pairwise(transfer.route)):
        assert all(bench.booked_mb(hop.to, at_s) > 0 for at_s in (hop.start_s, onward.end_s + 599))


@pytest.mark.parametrize("has_reported", [False, True])
def test_a_repair_keeps_the_room_on_a_lost_joiner_until_that_reports_it_free(has_reported: bool) -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    lost, now_s = tasks(plan)["change"].node, plan.tasks[0].end_s
    progress = replace(bench.after_loss(plan, {lost}, now_s), stored_mb={lost: 0} if has_reported else {})
    repair = bench.ask(PlanRequest(JOB, now_s, 0, 9 * HOUR_S, frozenset({lost}), progress))
    assert isinstance(repair, Plan)
    assert (bench.booked_mb(lost, repair.delivery_s + HOUR_S / 2) == 0) == has_reported


def test_a_repair_keeps_the_room_that_its_relays_need() -> None:
    bench = Bench()
    plan = bench.mend(JOB, bench.admit(JOB), set(), 1)
    relayed = [hop for transfer in plan.transfers for hop in transfer.route[:-1]]
    assert relayed
    for hop in relayed:
        assert bench.booked_mb(hop.to, hop.end_s) > 0


def test_a_repair_takes_up_a_copy_that_a_relay_still_has() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    joiner = tasks(plan)["change"].node
    broken = min((s for s in plan.transfers if s.destination == joiner), key=lambda s: s.arrival_s)
    without = replace(plan, transfers=tuple(s for s in plan.transfers if s != broken))
    left = Copy(
        broken.output, broken.pieces, joiner, broken.arrival_s
    )  # As if the joiner had been its relay.
    progress = replace(bench.after_loss(without, set(), 0), plan=plan, trail=((broken, left),))
    mended = bench.ask(PlanRequest(JOB, broken.arrival_s, 0, 9 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and left in mended.copies
    assert not [
        s for s in mended.transfers if s.issued_s and (s.output, s.destination) == (left.output, joiner)
    ]


def test_a_lost_transfer_is_sent_again_and_no_step_runs_twice() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    broken = next(s for s in plan.transfers if s.destination == tasks(plan)["change"].node)
    without = replace(plan, transfers=tuple(s for s in plan.transfers if s != broken))
    progress = replace(bench.after_loss(without, set(), 0), plan=plan)
    mended = bench.ask(PlanRequest(JOB, 1, 0, 9 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and not run_again(mended)
    assert tasks(mended)["change"].issued_s == 0
    fresh = [s for s in mended.transfers if s.issued_s and s.destination == broken.destination]
    assert [(s.output, s.pieces) for s in fresh] == [(broken.output, broken.pieces)]


def recapturing(change_s: float) -> Bench:
    """A bench whose repairs capture a tile that still exists only if that gains `change_s`."""
    return Bench(replace(small(), policy=Policy(costs=CostPolicy(change_s=change_s, latency=(7.9, 8)))))


def without_the_aggregator(change_s: float, job: Job = JOB) -> tuple[Plan, Plan]:
    """A plan, and its repair after the aggregator is lost."""
    bench = recapturing(change_s)
    plan = bench.admit(job)
    change = tasks(plan)["change"]
    mended = bench.mend(job, plan, {change.node}, change.start_s + 1)
    assert run_again(mended) >= {"south", "north", "change"}
    assert change.node not in mended.command_routes
    return plan, mended


def test_a_lost_aggregator_is_replaced_from_the_saved_tiles() -> None:
    plan, mended = without_the_aggregator(change_s=3 * HOUR_S)
    assert run_again(mended).isdisjoint(output.step for output in plan.protected)


def test_saved_tiles_are_captured_again_where_that_is_sooner_than_fetching_them() -> None:
    jobs = [tiled("job", 8, lon=lon) for lon in range(-150, 180, 40)]
    free = [without_the_aggregator(30, job) for job in jobs]
    fetched = [without_the_aggregator(3 * HOUR_S, job)[1] for job in jobs]
    assert any(run_again(mended) & {output.step for output in plan.protected} for plan, mended in free)
    assert sum(mended.delivery_s for _, mended in free) < sum(plan.delivery_s for plan in fetched) - 120


def test_a_second_capture_runs_both_arms_of_the_diamond_again() -> None:
    """The south mosaic is there, but it was made of the tile that is gone."""
    bench = recapturing(change_s=3 * HOUR_S)
    plan = bench.admit(JOB)
    now_s = tasks(plan)["south"].end_s + 1
    whole = bench.after_loss(plan, set(), now_s)
    gone = {"cap4", "mask4", "ortho4", "north", "change"}
    progress = replace(
        whole,
        sound=whole.sound - {"north", "change"},
        waiting=frozenset({"north", "change"}),
        transfers=tuple(s for s in whole.transfers if s.output.step not in gone),
        copies=tuple(c for c in whole.copies if c.output.step not in gone),
    )
    mended = bench.ask(PlanRequest(JOB, now_s, 0, 12 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and run_again(mended) == gone | {"south"}


def test_a_repair_may_only_make_a_second_copy_again() -> None:
    bench, job = Bench(), tiled("job", 12)
    plan = bench.admit(job)
    joiner = tasks(plan)["change"].node
    backup = min((s for s in plan.transfers if s.source == joiner), key=lambda s: s.arrival_s)
    whole = bench.after_loss(plan, set(), 0)
    progress = replace(
        whole,
        transfers=tuple(s for s in whole.transfers if s.output != backup.output),
        copies=tuple(c for c in whole.copies if c.output != backup.output or c.node == joiner),
    )
    mended = bench.ask(PlanRequest(job, backup.arrival_s, 0, 9 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and mended.tasks == plan.tasks
    assert backup.output in mended.protected and joiner in mended.command_routes


def test_a_repair_is_refused_when_no_station_is_left() -> None:
    bench = Bench()
    stations = {station.name for station in small().stations}
    assert isinstance(bench.repair(JOB, bench.admit(JOB), stations, 100), Refusal)


@pytest.mark.parametrize(("storage_mb", "piece_mb"), [(128_000, 250), (24_000, 60)])
def test_repairs_upon_repairs_take_nothing_that_others_have_booked(
    storage_mb: float, piece_mb: float
) -> None:
    bench, rng = Bench(small_with(storage_mb, piece_mb)), random.Random(3)
    jobs = [tiled(f"j{i}", rng.randint(1, 6), lon=rng.uniform(0, 40), hours=6) for i in range(20)]
    plans = {job.key: bench.admit(job) for job in jobs}
    lost: set[str] = set()
    for now_s in range(600, 6000, 900):
        lost.add(rng.choice([task.node for plan in plans.values() for task in plan.tasks]))
        for job in jobs:
            if plans[job.key].delivery_s > now_s and lost & plans[job.key].nodes():
                plans[job.key] = bench.mend(job, plans[job.key], lost, now_s)
        bench.validator.check_shares()
    assert any(plan.revision > 3 and any(t.output.attempt > 1 for t in plan.tasks) for plan in plans.values())


def test_a_repair_of_a_plan_that_has_been_unbooked_is_refused() -> None:
    bench = Bench()
    plan = bench.admit(JOB)
    bench.release(plan)
    assert isinstance(bench.repair(JOB, plan, set(), 100), Refusal)


@pytest.mark.parametrize("late_h", [1, 3], ids=["in time", "past the deadline"])
def test_a_second_repair_books_no_step_for_a_time_that_its_satellite_cannot_keep(late_h: int) -> None:
    bench = Bench()
    plan = bench.mend(JOB, bench.admit(JOB), set(), 1)
    step, progress = plan.tasks[-1], bench.after_loss(plan, set(), 2)
    end_s = step.end_s + late_h * HOUR_S
    others = (copy for copy in progress.copies if copy.output != step.output)
    made = next(copy for copy in progress.copies if (copy.output, copy.node) == (step.output, step.node))
    progress = replace(
        progress,
        transfers=tuple(transfer for transfer in progress.transfers if transfer.output != step.output),
        copies=(*others, replace(made, ready_s=end_s)),
    )
    mended = bench.ask(PlanRequest(JOB, 2, 0, 9 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan)
    assert mended.tasks[-1].node != step.node or mended.delivery_s > end_s


@pytest.mark.parametrize(("spare_share", "learned_ratio"), [(0.3, 1), (0.1, 1.1), (0.1, 1.5)])
def test_a_repair_needs_no_room_for_what_is_done_though_the_job_would_no_longer_fit(
    spare_share: float, learned_ratio: float
) -> None:
    job, fleet = tiled("job", 1, size_mb=9000), small_with(storage_mb=20_000)
    plan = (earlier := Bench(fleet)).admit(job)
    bench = Bench(replace(fleet, settings=replace(fleet.settings, spare_storage_share=spare_share)))
    learned = Performance(output_size={"cloud_mask": Factor(learned_ratio, 0, 50)})
    request = PlanRequest(job, tasks(plan)["change"].end_s + 1, 0, 12 * HOUR_S, performance=learned)
    assert "all at once" in bench.planner.plan(request).reason
    bench.ledger.apply([plan.reservations])
    progress = earlier.after_loss(plan, set(), request.now_s)
    copies = tuple(copy for copy in progress.copies if copy.ready_s <= request.now_s)
    repair = replace(request, progress=replace(progress, transfers=(), copies=copies))
    assert isinstance(bench.planner.plan(repair), Plan)


def test_a_job_that_must_begin_again_may_use_spare_storage_if_it_no_longer_fits_without() -> None:
    job, fleet = tiled("job", 1, size_mb=9000), small_with(storage_mb=20_000)
    plan = (earlier := Bench(fleet)).admit(job)
    bench = Bench(replace(fleet, settings=replace(fleet.settings, spare_storage_share=0.3)))
    bench.ledger.apply([plan.reservations])
    lost = {task.node for task in plan.tasks} & set(fleet.names[: len(fleet.satellites)])
    progress = earlier.after_loss(plan, lost, 1)
    mended = bench.planner.plan(PlanRequest(job, 1, 0, 12 * HOUR_S, frozenset(lost), progress))
    assert isinstance(mended, Plan), mended
    assert "cap0" in run_again(mended) and bench.ledger.fits([mended.reservations])
    assert "all at once" in bench.submit(tiled("new", 1, size_mb=9000)).reason


@pytest.mark.parametrize(("spare_share", "learned_ratio"), [(0.3, 1), (0.1, 1.4)])
@pytest.mark.parametrize("is_captured", [True, False])
def test_a_repair_may_book_the_spare_share_for_a_job_that_has_outgrown_the_rest(
    spare_share: float, learned_ratio: float, is_captured: bool
) -> None:
    job, fleet = tiled("job", 1, size_mb=8000), small_with(storage_mb=20_000)
    # With a limit on cloud, a capture that exists is not given up for a quicker one.
    job = replace(job, steps=(replace(job.steps[0], max_cloud_percent=100), *job.steps[1:]))
    plan = (earlier := Bench(fleet)).admit(job)
    bench = Bench(replace(fleet, settings=replace(fleet.settings, spare_storage_share=spare_share)))
    learned = Performance(output_size={"cloud_mask": Factor(learned_ratio, 0, 50)})
    request = PlanRequest(job, tasks(plan)["cap0"].end_s + 1, 0, 12 * HOUR_S, performance=learned)
    assert "all at once" in bench.planner.plan(request).reason
    bench.ledger.apply([plan.reservations])
    progress = earlier.after_loss(plan, set(), request.now_s)
    copies = tuple(copy for copy in progress.copies if is_captured and copy.ready_s <= request.now_s)
    sound = frozenset(copy.output.step for copy in copies)
    repair = replace(request, progress=replace(progress, sound=sound, transfers=(), copies=copies))
    assert isinstance(mended := bench.planner.plan(repair), Plan)
    assert (tasks(mended)["cap0"] == tasks(plan)["cap0"]) == is_captured
    assert bench.ledger.fits([mended.reservations])


def test_a_product_that_is_made_and_has_no_way_down_is_not_refused_for_the_size_of_its_job() -> None:
    job, fleet = tiled("job", 1, size_mb=9000), small_with(storage_mb=20_000)
    plan = (bench := Bench(fleet)).admit(job)
    learned = Performance(output_size={"cloud_mask": Factor(1.5, 0, 50)})
    request = PlanRequest(job, tasks(plan)["change"].end_s + 1, 0, 12 * HOUR_S, performance=learned)
    progress = bench.after_loss(plan, set(), request.now_s)
    copies = tuple(copy for copy in progress.copies if copy.ready_s <= request.now_s)
    repair = replace(
        request,
        progress=replace(progress, transfers=(), copies=copies),
        avoid=frozenset(station.name for station in fleet.stations),
    )
    assert "all at once" not in bench.planner.plan(repair).reason
