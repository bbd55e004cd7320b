"""Plans for steps and links that have been seen to depart from their figures."""

import pytest
from msgspec.structs import replace

from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.model.operations.performance import Factor, Performance
from overfly.planning.headroom import Admission
from overfly.planning.planner import Planner
from overfly.resources.ledger import Ledger
from tests.fleets import small, small_contacts
from tests.planning.bench import HOUR_S, Bench, small_with, tiled

JOB = tiled("a", 6, hours=6)


def seen(time: Factor | None = None, size: Factor | None = None, rate: Factor | None = None) -> Performance:
    ops = small().ops
    return Performance(
        dict.fromkeys(ops, time) if time else {},
        dict.fromkeys(ops, size) if size else {},
        {"crosslink": rate, "pass": rate} if rate else {},
    )


def planned(performance: Performance) -> Plan:
    request = PlanRequest(JOB, 0, 0, JOB.deadline_s, performance=performance)
    plan = Planner(small(), small_contacts()).plan(request)
    assert isinstance(plan, Plan), plan
    return plan


def slot_s(plan: Plan, step: str) -> float:
    return next(task.end_s - task.start_s for task in plan.tasks if task.output.step == step)


def test_a_world_that_keeps_to_its_figures_gets_no_margin() -> None:
    exact = Factor(1, 0, 500)
    assert planned(seen(exact, exact, exact)) == planned(Performance())


def test_a_step_is_booked_for_its_mean_time_on_the_inputs_that_are_expected() -> None:
    declared, slow = planned(Performance()), planned(seen(Factor(1.5, 0, 50), Factor(1.2, 0, 50)))
    assert slot_s(slow, "cap0") == slot_s(declared, "cap0")
    assert slot_s(slow, "mask0") == pytest.approx(1.5 * slot_s(declared, "mask0"))
    assert slot_s(slow, "ortho0") == pytest.approx(1.5 * 1.2 * slot_s(declared, "ortho0"))
    # Every node works out the number of pieces from a task's size, so that must not follow the estimates.
    assert [task.size_mb for task in slow.tasks] == [task.size_mb for task in declared.tasks]


@pytest.mark.parametrize(
    "time", [Factor(0.5, 0, 50), Factor(0.5, 0.1, 50), Factor(0.9, 0.1, 50), Factor(0.5, 0, 5)]
)
def test_less_than_the_declared_time_is_never_booked(time: Factor) -> None:
    declared_s = slot_s(planned(Performance()), "mask0")
    assert slot_s(planned(seen(time)), "mask0") == pytest.approx(declared_s)


def test_an_output_is_booked_to_leave_well_after_a_step_whose_time_varies() -> None:
    plan = planned(seen(time=Factor(1, 0.2, 50)))
    tasks = {task.output: task for task in plan.tasks if task.inputs}
    sent = [(tasks[t.output], t.route[0].start_s) for t in plan.transfers if t.output in tasks]
    assert sent
    assert all(leaves_s >= task.end_s + 0.2 * (task.end_s - task.start_s) for task, leaves_s in sent)


def test_a_slot_fits_its_contact_even_if_that_is_as_slow_as_contacts_often_are() -> None:
    fleet, slow = small(), seen(rate=Factor(0.7, 0.15, 50))
    planner = Planner(fleet, small_contacts())
    for key in "abcdefgh":
        plan = planner.plan(PlanRequest(tiled(key, 6), 0, 0, JOB.deadline_s, performance=slow))
        planner.ledger.apply([plan.reservations])
        piece_mb = {task.output: fleet.artifact(task.size_mb).size_of(1) for task in plan.tasks}
        for transfer in plan.transfers:
            sender = transfer.source
            for hop in transfer.route:
                contacts = small_contacts().of(sender, hop.opens_s, hop.opens_s + 1)
                contact, sender = next(contact for contact in contacts if contact.peer == hop.to), hop.to
                airtime_s = 8 * len(transfer.pieces) * piece_mb[transfer.output] / contact.out_mbps
                assert hop.end_s - hop.start_s >= airtime_s / 0.7
                assert hop.start_s + airtime_s / 0.55 + 5 <= contact.end_s


def test_admission_leaves_a_wider_margin_for_a_wider_spread() -> None:
    def margin_s(spread: float) -> float:
        request = PlanRequest(JOB, 0, 0, 3 * HOUR_S, performance=seen(time=Factor(1, spread, 50)))
        return request.due_s - Admission(request, Ledger(small()), small().policy.admission).deliver_by_s

    assert margin_s(0) == small().policy.admission.max_margin_s
    assert margin_s(0) + 60 < margin_s(0.1) < margin_s(0.2) < margin_s(10) < HOUR_S


def test_a_job_is_repaired_even_if_outputs_of_the_size_that_is_now_expected_would_fit_no_store() -> None:
    bench, job, larger = Bench(small_with(storage_mb=8000)), tiled("a", 1), seen(size=Factor(2, 0.5, 50))
    assert isinstance(bench.ask(PlanRequest(job, 0, 0, 3 * HOUR_S, performance=larger)), Refusal)
    plan = bench.admit(job)
    lost = {plan.tasks[0].node}
    progress = bench.after_loss(plan, lost, 1)
    repair = PlanRequest(job, 1, 0, 12 * HOUR_S, frozenset(lost), progress, performance=larger)
    assert isinstance(bench.ask(repair), Plan)


def repair_with(oversize: float, storage_mb: int = 128_000) -> tuple[Plan, Plan | Refusal]:
    """Lose a one-tile job's camera, once its mask is known to be `oversize` times as large as declared."""
    bench, job = Bench(small_with(storage_mb=storage_mb)), tiled("a", 1)
    plan = bench.admit(job)
    lost, mask = {plan.tasks[0].node}, plan.tasks[1]
    progress = replace(
        bench.after_loss(plan, lost, 1), oversize_mb={mask.output.step: mask.size_mb * oversize}
    )
    return plan, bench.planner.plan(PlanRequest(job, 1, 0, 12 * HOUR_S, frozenset(lost), progress))


def test_a_repair_books_the_real_size_of_an_output_that_has_turned_out_larger() -> None:
    before, after = (plan.tasks[2] for plan in repair_with(2))
    assert after.end_s - after.start_s == pytest.approx(2 * (before.end_s - before.start_s))


@pytest.mark.parametrize(("oversize", "answer"), [(1.3, Plan), (3, Refusal)])
def test_a_job_is_refused_a_repair_for_its_real_size_only_if_no_store_could_hold_it(
    oversize: float, answer: type
) -> None:
    assert isinstance(repair_with(oversize, storage_mb=8000)[1], answer)
