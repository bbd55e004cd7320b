import random
from collections import Counter

import pytest
from msgspec.structs import replace
from overfly.planning.timeline import BIN_S

from overfly.model.plan import Plan, PlanRequest, Refusal, Task
from tests.fleets import small
from tests.planning.desk import HOUR_S, Desk, small_with, tiled

JOB = tiled("job", 8)


def tasks(plan: Plan) -> dict[str, Task]:
    return {task.output.step: task for task in plan.tasks}


def run_again(plan: Plan) -> set[str]:
    return {step for step, task in tasks(plan).items() if task.output.attempt == plan.revision}


def test_a_plan_that_is_not_broken_stays_as_it_is() -> None:
    desk = Desk()
    plan = desk.admit(JOB)
    mended = desk.mend(JOB, plan, set(), 60)
    assert (mended.revision, mended.tasks, mended.delivery_s) == (2, plan.tasks, plan.delivery_s)
    assert Counter(mended.transfers[: len(plan.transfers)]) == Counter(plan.transfers)


def test_what_a_repair_keeps_is_still_closed_to_other_jobs() -> None:
    desk = Desk()
    plan = desk.admit(JOB)
    for now_s in (60, 600):
        plan = desk.mend(JOB, plan, set(), now_s)
    for i in range(8):
        desk.submit(tiled(f"j{i}", 8), 600)
    desk.validator.check_shares()


def test_repairs_book_room_for_each_copy_once() -> None:
    desk = Desk()
    plan = desk.admit(JOB)
    stores = desk.ledger.books.level[: len(small().satellites)]
    first = int(stores.sum())
    for now_s in range(1, 5):
        plan = desk.mend(JOB, plan, set(), now_s)
    assert first / 2 < stores.sum() <= first


def test_a_repair_keeps_the_room_that_its_relays_need() -> None:
    desk = Desk()
    plan = desk.mend(JOB, desk.admit(JOB), set(), 1)
    relayed = [hop for transfer in plan.transfers for hop in transfer.route[:-1]]
    assert relayed
    for hop in relayed:
        assert desk.ledger.books.level[small().index[hop.to], int(hop.end_s) // BIN_S] > 0


def test_a_lost_transfer_is_sent_again_and_no_step_runs_twice() -> None:
    desk = Desk()
    plan = desk.admit(JOB)
    broken = next(s for s in plan.transfers if s.destination == tasks(plan)["change"].node)
    without = replace(plan, transfers=tuple(s for s in plan.transfers if s != broken))
    progress = replace(desk.after_loss(without, set(), 0), plan=plan)
    mended = desk.ask(PlanRequest(JOB, 1, 0, 9 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and not run_again(mended)
    assert tasks(mended)["change"].issued_s == 0
    fresh = [s for s in mended.transfers if s.issued_s and s.destination == broken.destination]
    assert [(s.output, s.pieces) for s in fresh] == [(broken.output, broken.pieces)]


def test_a_lost_joiner_is_replaced_from_the_saved_tiles() -> None:
    desk = Desk()
    plan = desk.admit(JOB)
    change = tasks(plan)["change"]
    mended = desk.mend(JOB, plan, {change.node}, change.start_s + 1)
    assert run_again(mended) >= {"south", "north", "change"}
    assert run_again(mended).isdisjoint(output.step for output in plan.protected)
    assert change.node not in mended.command_routes


def test_a_second_capture_runs_both_arms_of_the_diamond_again() -> None:
    """The south mosaic is there, but it was made of the tile that is gone."""
    desk = Desk()
    plan = desk.admit(JOB)
    now_s = tasks(plan)["south"].end_s + 1
    whole = desk.after_loss(plan, set(), now_s)
    gone = {"cap4", "mask4", "ortho4", "north", "change"}
    progress = replace(
        whole,
        sound=whole.sound - {"north", "change"},
        waiting=frozenset({"north", "change"}),
        transfers=tuple(s for s in whole.transfers if s.output.step not in gone),
        copies=tuple(c for c in whole.copies if c.output.step not in gone),
    )
    mended = desk.ask(PlanRequest(JOB, now_s, 0, 12 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and run_again(mended) == gone | {"south"}


def test_a_repair_may_only_make_a_second_copy_again() -> None:
    desk, job = Desk(), tiled("job", 12)
    plan = desk.admit(job)
    joiner = tasks(plan)["change"].node
    backup = min((s for s in plan.transfers if s.source == joiner), key=lambda s: s.arrival_s)
    whole = desk.after_loss(plan, set(), 0)
    progress = replace(
        whole,
        transfers=tuple(s for s in whole.transfers if s.output != backup.output),
        copies=tuple(c for c in whole.copies if c.output != backup.output or c.node == joiner),
    )
    mended = desk.ask(PlanRequest(job, backup.arrival_s, 0, 9 * HOUR_S, progress=progress))
    assert isinstance(mended, Plan) and mended.tasks == plan.tasks
    assert backup.output in mended.protected and joiner in mended.command_routes


def test_a_repair_is_refused_when_no_station_is_left() -> None:
    desk = Desk()
    stations = {station.name for station in small().stations}
    assert isinstance(desk.repair(JOB, desk.admit(JOB), stations, 100), Refusal)


@pytest.mark.parametrize(("storage_mb", "piece_mb"), [(128_000, 250), (24_000, 60)])
def test_repairs_upon_repairs_take_nothing_that_others_have_booked(
    storage_mb: float, piece_mb: float
) -> None:
    desk, rng = Desk(small_with(storage_mb, piece_mb)), random.Random(3)
    jobs = [tiled(f"j{i}", rng.randint(1, 6), lon=rng.uniform(0, 40), hours=6) for i in range(20)]
    plans = {job.key: desk.admit(job) for job in jobs}
    lost: set[str] = set()
    for now_s in range(600, 6000, 900):
        lost.add(rng.choice([task.node for plan in plans.values() for task in plan.tasks]))
        for job in jobs:
            if plans[job.key].delivery_s > now_s and lost & plans[job.key].nodes():
                plans[job.key] = desk.mend(job, plans[job.key], lost, now_s)
        desk.validator.check_shares()
    assert any(plan.revision > 3 and any(t.output.attempt > 1 for t in plan.tasks) for plan in plans.values())


def test_a_repair_of_a_plan_that_has_been_unbooked_is_refused() -> None:
    desk = Desk()
    plan = desk.admit(JOB)
    desk.ledger.unbook(plan.reservations)
    assert isinstance(desk.repair(JOB, plan, set(), 100), Refusal)
