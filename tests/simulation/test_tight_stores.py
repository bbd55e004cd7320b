"""What a job that was set back really holds must stay booked, or other jobs find no room for their steps."""

from pathlib import Path

import pytest

from overfly.model.plan import Refusal, Task
from overfly.model.policy import RepairPolicy
from overfly.planning.planner import Planner
from overfly.satellite.core import SatelliteCore
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_outages import take_out


def booked_mb(stage: Stage, node: str) -> float:
    reservations = stage.ground_control.committer.ledger.describe(stage.plan("a").reservations)
    now = (r for r in reservations if r.resource == f"{node}/store/0" and r.start_s <= stage.now_s < r.end_s)
    return sum(reservation.share for reservation in now) * stage.world.fleet.plannable_storage_mb(node)


def held_mb(stage: Stage, node: str) -> float:
    return stage.world.machines[node].core.store.used_mb


def test_a_repair_books_room_for_an_attempt_that_was_given_up_and_has_turned_up(tmp_path: Path) -> None:
    never_take_it_up_again = "repair.min_gain_s = 1e6"
    stage = Stage(tmp_path, chain(), shape="dense", policy=never_take_it_up_again)
    maker = stage.until("captured")["node"]
    stage.strike("reboot", maker, for_s=900)
    stage.until("replanned")
    stage.until("kept", node=maker)
    telemetry = stage.ground_control.jobs.controllers["a"].telemetry
    while not telemetry.satellites[maker].boot_s:
        stage.run(1)
    capture = stage.plan("a").tasks[0]
    assert capture.output.attempt > 1 and capture.node != maker
    stage.strike("dropout", capture.node, for_s=9000)
    stage.until("replanned")
    stage.run(10)
    assert booked_mb(stage, maker) >= held_mb(stage, maker) > 0
    stage.keeps_every_promise()


def test_a_job_that_waits_for_a_repair_keeps_its_room(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=20_000), shape="dense")
    maker = stage.until("captured")["node"]
    with monkeypatch.context() as patch:
        patch.setattr(Planner, "plan", lambda *_: Refusal("no room just now"))
        stage.strike("reboot", maker, for_s=20)
        for _ in range(4):
            stage.run(3000)
            assert booked_mb(stage, maker) >= held_mb(stage, maker) > 0
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_job_outlasts_a_store_that_is_full_for_a_while(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=20_000), shape="dense")
    stage.until("captured")
    with monkeypatch.context() as patch:
        patch.setattr(SatelliteCore, "made", lambda core, task, *_, **__: core.drop(task, "store_full"))
        stage.run(3000)
    assert len(stage.all("failure", kind="store_full")) > RepairPolicy().max_reruns + 1
    assert stage.judge().figures["delivered"] == 1


def test_data_that_overstays_after_a_fault_does_not_make_an_untouched_job_late(tmp_path: Path) -> None:
    waits = job("a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), lon=20)
    waits["steps"][1] |= {"lat": 20, "lon": 80, "size_mb": 300}
    untouched = chain("b", size_mb=1600, lon=170, not_before_s=2500, deadline_s=700)
    stage = Stage(tmp_path, waits, untouched, shape="tight", gap_s=10)
    stage.run(260)
    far = next(task for task in stage.plan("a").tasks if task.output.step == "far")
    worker = stage.plan("b").tasks[0].node
    assert far.node not in stage.plan("b").nodes()
    stage.run(far.start_s - stage.now_s - 1)
    stage.strike("dropout", far.node)
    stage.until("captured", job="b")
    assert worker in stage.holders("a", "cap")  # It was to be gone long before.
    assert stage.keeps_every_promise().figures["late"] == 0
    assert not stage.all("replanned", job="b")


def before_a_second_capture(folder: Path, size_mb: float) -> tuple[Stage, Task]:
    """If job a loses the returned capture, its other one waits where job b later captures this much."""
    waits = job("a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), lon=20)
    waits["steps"][1] |= {"lat": 20, "lon": 80, "size_mb": 300}
    untouched = job("b", ("cap", "capture"), size_mb=size_mb, lon=170, not_before_s=2500, deadline_s=700)
    stage = Stage(folder, waits, untouched, shape="tight", gap_s=10)
    stage.run(260)
    far = next(task for task in stage.plan("a").tasks if task.output.step == "far")
    assert far.node not in stage.plan("b").nodes()
    return stage, far


def beside_saved_data_that_overstays(folder: Path, size_mb: float) -> Stage:
    stage, far = before_a_second_capture(folder, size_mb)
    stage.run(far.start_s - stage.now_s - 1)
    stage.strike("dropout", far.node)
    stage.until("replanned", job="a")
    capture = stage.plan("b").tasks[0]
    assert stage.all("saved", job="a", step="cap") and capture.node in stage.holders("a", "cap")
    assert stage.plan("a").delivery_s > capture.end_s
    return stage


@pytest.mark.parametrize("leader_changes", [False, True])
def test_a_job_that_was_set_back_is_given_up_if_its_saved_data_would_make_an_untouched_job_late(
    tmp_path: Path, leader_changes: bool
) -> None:
    stage = beside_saved_data_that_overstays(tmp_path, size_mb=3000)
    capture = stage.plan("b").tasks[0]
    if leader_changes:
        stage.strike("reboot", stage.leader(), for_s=60)
    stage.keeps_every_promise()
    assert not stage.all("failure", jobs=["b"]) and not stage.all("replanned", job="b")
    assert stage.record("b").status == "delivered"
    assert f"storage on {capture.node}" in stage.record("a").reason
    assert stage.record("a").ended_s > capture.start_s - 900  # It had its chance to finish.


def test_a_job_that_was_set_back_carries_on_if_an_untouched_job_fits_beside_it(tmp_path: Path) -> None:
    stage = beside_saved_data_that_overstays(tmp_path, size_mb=2300)
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (2, 0)


def test_a_job_does_not_avoid_an_announced_outage_by_taking_an_untouched_jobs_storage(tmp_path: Path) -> None:
    stage, far = before_a_second_capture(tmp_path, size_mb=3000)
    take_out(stage, far.node, far.start_s - 1, for_s=6000)
    assert stage.keeps_every_promise().figures["late"] == 0
    assert stage.record("b").status == "delivered" and not stage.all("replanned", job="b")


def test_the_room_of_data_that_a_repair_gave_up_for_lost_stays_reserved_until_its_holder_reports(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", policy="repair.min_gain_s = 1e6")
    maker = stage.until("captured")["node"]
    stage.strike("reboot", maker, for_s=300)
    stage.until("replanned")
    stage.until("kept", node=maker)
    assert booked_mb(stage, maker) >= held_mb(stage, maker) > 0
    stage.keeps_every_promise()
