"""How much work a report costs the leader. Stations repeat theirs by the wall clock, so a slower clock is no relief."""

from collections.abc import Callable, Iterator
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.jobs.actions import Notify
from overfly.ground.jobs.controller import State
from overfly.ground.jobs.copies import Copies
from overfly.ground.jobs.losses import Losses
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import BELIEVE_S, Holding
from tests.ground.jobs.test_copies import OTHERS, SLOW, Owner
from tests.ground.jobs.test_losses import Watcher
from tests.ground.jobs.transcript import Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, PLAN, PRODUCT, RELAY


def calls(owner: type, name: str, work: Callable[[], object]) -> int:
    with patch.object(owner, name, autospec=True, side_effect=getattr(owner, name)) as method:
        work()
    return method.call_count


def after_an_outage(*saved: Output) -> Owner:
    """The camera holds a capture that is no longer needed. A holder of what is `saved` has restarted, and lost none."""
    ground = Owner(CAMERA)
    ground.at(500)
    ground.state.detector.hear(MERGER, 490, 500)
    for holder in (MERGER, OTHERS[0]):
        ground.telemetry.add(
            *ground.report(holder, holds=tuple(Holding(o, (0,)) for o in saved), saved=saved)
        )
    return ground


def test_one_estimate_serves_for_all_saved_outputs() -> None:
    tasks = [replace(PLAN.tasks[1], output=Output("a", f"other{i}", 1), inputs=()) for i in range(20)]
    plan = replace(SLOW, tasks=(*tasks, *SLOW.tasks))
    ground = after_an_outage(PRODUCT, *(task.output for task in tasks))
    with patch("overfly.ground.jobs.copies.unneeded_steps", return_value={CAPTURE.step}):
        assert calls(JobEstimate, "__init__", lambda: ground.copies.release_orders(plan)) == 1


def test_none_is_made_while_no_order_to_delete_is_due() -> None:
    ground = after_an_outage(PRODUCT)
    assert ground.frees() == {CAMERA}
    ground.hears(CAMERA)  # It left before the order came.
    assert calls(JobEstimate, "__init__", ground.frees) == 0


@pytest.mark.parametrize("has_restarted", [False, True])
def test_no_transfer_is_looked_at_while_no_holder_is_lost(has_restarted: bool) -> None:
    ground = Watcher()
    ground.goes_down(RELAY)
    if has_restarted:
        ground.state.detector.hear(CAMERA, 100, 240)
    assert calls(Losses, "_has_begun", ground.tells) == 0


def test_only_the_transfers_of_an_output_that_has_lost_a_holder_are() -> None:
    ground = Watcher()
    ground.goes_down(CAMERA)
    assert calls(Losses, "_has_begun", ground.tells) == 1


def test_nor_are_those_once_it_is_not_needed_or_its_holders_have_sent_spares_unasked() -> None:
    ground = Watcher()
    ground.goes_down(CAMERA)
    assert calls(Losses, "_has_begun", lambda: ground.losses.notices(PLAN, lambda _: {CAPTURE})) == 0
    ground.at(240 + BELIEVE_S)
    assert calls(Losses, "_has_begun", ground.tells) == 0


def test_a_repaired_plan_is_indexed_once_for_all_its_estimates() -> None:
    class Counted(tuple[Output, ...]):
        reads = 0

        def __iter__(self) -> Iterator[Output]:
            self.reads += 1
            return super().__iter__()

    def reads_per_estimate(*, is_repaired: bool) -> int:
        ground, inputs = Owner(CAMERA), Counted((CAPTURE,))
        plan = replace(
            PLAN, tasks=(PLAN.tasks[0], replace(PLAN.tasks[1], inputs=inputs)), is_repaired=is_repaired
        )
        for _ in range(2):
            inputs.reads = 0
            JobEstimate(ground.state, plan, ground.telemetry)
        return inputs.reads

    assert reads_per_estimate(is_repaired=True) == reads_per_estimate(is_repaired=False)


def test_reports_are_held_against_one_index_of_the_plan_until_that_is_replaced() -> None:
    job = Transcript().start()
    first = job.controller.credence
    job.hears(CAMERA)
    assert job.controller.credence is first
    job.controller.live = replace(job.controller.live, plan=recapture(2, 600))
    assert job.controller.credence.live is job.controller.live


def test_an_output_is_searched_for_lone_pieces_once_however_many_holders_it_has_lost() -> None:
    ground = Watcher()
    ground.hears(RELAY, 0, 1)
    ground.goes_down(CAMERA)
    ground.goes_down(RELAY)
    ground.tells()
    ground.at(240 + BELIEVE_S)
    assert calls(Losses, "_has_lone_piece", ground.tells) == 1


def test_nobody_is_sought_to_tell_of_a_loss_until_a_report_brings_news() -> None:
    ground = Watcher()
    ground.goes_down(CAMERA)
    assert ground.tells()
    ground.at(250)
    assert calls(Losses, "_concerned", ground.tells) == 0


def test_copies_that_cannot_be_spared_are_not_looked_at_again_until_their_holders_change() -> None:
    ground, backing = Owner(), (Holding(CAPTURE, (0, 1)),)
    for holder in OTHERS[:4]:
        ground.hears(holder, backing=backing)
    assert not ground.frees()
    ground.at(360)
    ground.hears(OTHERS[3], backing=backing)
    assert calls(Copies, "_divide", ground.frees) == 0
    ground.at(370)
    ground.hears(OTHERS[3])
    assert ground.frees() == {OTHERS[3]}


def test_a_job_seeks_no_route_for_word_of_a_loss_since_its_bulletin_does() -> None:
    job = Transcript().start()
    job.at(230)
    job.hears(CAMERA, holds=(Holding(CAPTURE, (0, 1)),))
    job.at(240)
    job.loses(CAMERA)
    assert calls(Transcript, "route", lambda: job.planned(None)) == 0
    assert {action.satellite for action in job.actions if isinstance(action, Notify)} == {RELAY, MERGER}


@pytest.mark.parametrize(("node", "estimates"), [(OTHERS[0], 0), (RELAY, 1)])
def test_a_job_is_reviewed_only_for_a_node_that_its_data_depends_on(node: str, estimates: int) -> None:
    job = Transcript().start()
    job.at(500)
    assert calls(JobEstimate, "__init__", lambda: job.loses(node)) == estimates


def test_a_job_that_waits_for_a_repair_proves_only_once_that_it_needs_one() -> None:
    job = Transcript().start()
    job.at(100)
    assert calls(JobEstimate, "__init__", lambda: job.loses(CAMERA)) == 2
    job.planned(None)
    assert calls(JobEstimate, "__init__", job.timer_fires) == 1
    assert job.controller.state is State.PLANNING
