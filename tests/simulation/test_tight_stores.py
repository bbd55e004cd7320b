"""What a job that was set back really holds must stay booked, or other jobs find no room for their steps."""

from pathlib import Path

import pytest

from overfly.dtn.signatures import Signer
from overfly.model.events.failures import StoreFull
from overfly.model.jobs.plan import Output, Reservations, Task
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.policy import RepairPolicy
from overfly.planning.planner import Planner
from overfly.satellite.core import SatelliteCore
from overfly.workloads.faults import Fault
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_outages import take_out
from tests.swarm.jobs import Json

FITS_MB = 2000
"""A capture of this size fits beside the first capture of `waiting_job`."""


def booked_mb(stage: Stage, node: str, at_s: float | None = None) -> float:
    ledger, at_s = stage.ground_control.sequencer.committer.ledger, at_s or stage.now_s
    reservations = ledger.describe(ledger.held.get("a", Reservations("a")))
    now = (r for r in reservations if r.resource == f"{node}/store/0" and r.start_s <= at_s < r.end_s)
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
    telemetry = stage.shard.jobs.controllers["a"].telemetry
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
        patch.setattr(Planner, "plan", lambda *_: Refusal(Obstacle.STORAGE))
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
        patch.setattr(SatelliteCore, "made", lambda core, task, *_, **__: core.drop(task, StoreFull))
        stage.run(3000)
    assert len(stage.all("failure", kind="store_full")) > RepairPolicy().max_reruns + 1
    assert stage.judge().figures["delivered"] == 1


def test_a_job_that_is_refused_for_storage_is_admitted_when_it_was_told_to_come_back(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="tight")
    stage.until("admitted")
    for number in range(100):
        large = job(f"j{number}", ("cap", "capture"), size_mb=3000, deadline_s=7200)
        if (answer := stage.ask(stage.leader(), "submit", large["key"], large)).code == 409:
            break
    while "margin of time" in answer.reason:  # There is a plan that is only just too late.
        large["deadline_s"] -= 1200
        answer = stage.ask(stage.leader(), "submit", large["key"], large)
    assert "storage" in answer.reason
    stage.run(answer.retry_after_s)
    assert stage.ask(stage.leader(), "submit", large["key"], large).code == 201


def test_a_step_is_not_placed_again_on_a_satellite_that_stranded_pieces_have_filled(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(
        tmp_path, job("a", ("cap", "capture"), ("mask", "cloud_mask", "cap"), size_mb=600), shape="tight"
    )
    stage.until("ordered")
    mask = stage.plan("a").tasks[-1]
    stage.run(mask.start_s + 1 - stage.now_s)
    core = stage.world.machines[mask.node].core
    monkeypatch.setattr(
        "overfly.satellite.eviction.Eviction._evictable", lambda *_: ()
    )  # As if the capture were saved.
    room_mb = stage.world.fleet.satellite.storage_mb - core.store.used_mb
    core.store.add(cut(Output("stranded", "cap", 1), b"1", 1, room_mb - 1, {"cap": 1}, 99_000))
    stage.until("delivered")
    assert len(stage.all("failure", kind="store_full")) == 1


def waiting_job() -> Json:
    """If it loses its second capture, its first one waits for hours on the satellites that hold it."""
    waits = job("a", ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), lon=20)
    waits["steps"][1] |= {"lat": 20, "lon": 80, "size_mb": 300}
    return waits


def beside_a_later_job(folder: Path, later: Json) -> tuple[Stage, Task]:
    """Job b asks for a satellite that job a should have left by then. Return a's second capture too."""
    stage = Stage(folder, waiting_job(), later, shape="tight", gap_s=10)
    stage.run(260)
    return stage, next(task for task in stage.plan("a").tasks if task.output.step == "far")


def later_capture(size_mb: float) -> Json:
    return job("b", ("cap", "capture"), size_mb=size_mb, lon=170, not_before_s=2500, deadline_s=700)


def ends(stage: Stage) -> dict[str, str]:
    """Play to the end, check that job b was left alone, and return how each admitted job ended."""
    assert stage.keeps_every_promise().figures["late"] == 0
    assert not stage.all("failure", jobs=["b"]) and not stage.all("replanned", job="b")
    return {record.key: record.status for record in stage.records()}


@pytest.mark.parametrize("leader_changes", [False, True])
@pytest.mark.parametrize(
    "later",
    [later_capture(3000), chain("b", size_mb=1600, lon=170, not_before_s=2500, deadline_s=700)],
    ids=["capture", "chain"],
)
def test_no_job_is_admitted_to_room_in_which_a_fault_could_strand_another(
    tmp_path: Path, later: Json, leader_changes: bool
) -> None:
    stage, far = beside_a_later_job(tmp_path, later)
    stage.run(far.start_s - stage.now_s - 1)
    stage.strike("dropout", far.node)
    stage.until("replanned", job="a")
    assert stage.all("saved", job="a", step="cap") and stage.plan("a").delivery_s > 2500 + 700
    if leader_changes:
        stage.strike("reboot", stage.leader(), for_s=60)
    assert ends(stage) == {"a": "delivered"}


def test_data_that_overstays_after_a_fault_leaves_an_untouched_job_its_room(tmp_path: Path) -> None:
    stage, far = beside_a_later_job(tmp_path, later_capture(FITS_MB))
    stage.run(far.start_s - stage.now_s - 1)
    stage.strike("dropout", far.node)
    assert stage.until("captured", job="b")["node"] in stage.holders(
        "a", "cap"
    )  # It was to be gone long before.
    assert ends(stage) == {"a": "delivered", "b": "delivered"}


@pytest.mark.parametrize("size_mb", [FITS_MB, 3000])
def test_a_job_that_avoids_an_announced_outage_is_not_given_up_and_takes_no_other_jobs_room(
    tmp_path: Path, size_mb: float
) -> None:
    stage, far = beside_a_later_job(tmp_path, later_capture(size_mb))
    take_out(stage, far.node, far.start_s - 1, for_s=6000)
    assert ends(stage) == {"a": "delivered"} | ({"b": "delivered"} if size_mb == FITS_MB else {})
    assert not stage.all("failure", jobs=["a"]) and stage.all("replanned", job="a")


@pytest.mark.parametrize("leader_changes", [False, True])
def test_the_room_of_an_ended_job_stays_reserved_until_its_satellite_says_that_it_is_free(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, leader_changes: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    maker = stage.until("saved")["node"]
    with monkeypatch.context() as patch:
        patch.setattr(Signer, "open_telecommand", lambda *_: None)  # Every telecommand is lost.
        stage.until("delivered")
        if leader_changes:
            stage.run(10)
            stage.strike("reboot", stage.leader(), for_s=60)
        stage.run(7200)
        assert booked_mb(stage, maker) >= held_mb(stage, maker) > 0
    stage.run(1800)
    assert booked_mb(stage, maker) == held_mb(stage, maker) == 0
    stage.keeps_every_promise()


def test_a_satellite_that_comes_back_with_an_ended_jobs_data_gets_no_work_until_it_has_freed_it(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture")), shape="tight")
    maker = stage.until("saved")["node"]
    stage.strike("reboot", maker, for_s=7200)
    stage.until("delivered")
    stage.until("kept", node=maker)
    state = stage.ground_control.state
    while not state.detector.boot_s(maker):
        stage.run(1)
    assert held_mb(stage, maker) > 0 and maker in state.to_avoid()
    stage.run(3600)
    assert held_mb(stage, maker) == 0 and maker not in state.to_avoid()
    stage.keeps_every_promise()


def test_a_satellite_that_restarts_with_outputs_that_it_can_no_longer_evict_gets_no_work_meanwhile(
    tmp_path: Path,
) -> None:
    no_repair_reserves_room_for_them = "repair.settle_wall_s = 1e6"
    stage = Stage(tmp_path, chain(), shape="tight", policy=no_repair_reserves_room_for_them)
    maker, state = stage.until("computed", step="mask")["node"], stage.ground_control.state
    stage.strike("reboot", maker, for_s=1)
    while not state.detector.boot_s(maker):
        stage.run(1)
    assert held_mb(stage, maker) > booked_mb(stage, maker, stage.now_s + 7200) + 400
    assert maker in state.stores.overfull and maker in state.to_avoid()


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


def test_a_satellite_that_has_emptied_its_store_is_used_again_though_its_report_was_lost(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(), shape="tight")
    maker = stage.until("captured")["node"]
    stage.run(5)
    stage.inject(Fault(stage.now_s + 6000, "rollback", maker, for_s=60, age_s=5999))
    stage.until("kept", node=maker)
    stage.until("released", node=maker)
    core = stage.world.machines[maker].core
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(core, "send_to_ground", lambda _: None)
        stage.run(10)
    assert not core.store.jobs and maker in stage.ground_control.state.to_avoid()
    stage.run(3600)
    assert maker not in stage.ground_control.state.to_avoid()
