"""A job that has missed the last overflight of its window."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.ground.jobs.closed_windows import missed_capture
from overfly.ground.records.schema import LIVE, decode_live
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.refusals import Refusal, WindowOver
from overfly.reports.from_history import explain_history
from overfly.reports.text import render
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_that_can_no_longer_be_captured_is_not_said_to_arrive_in_time(
    tmp_path: Path, is_triggered: bool
) -> None:
    job = chain(deadline_s=12 * 3600)
    job["steps"][0]["window"] = ["2027-01-04T00:00:00Z", "2027-01-04T02:00:00Z"]
    stage = Stage(tmp_path, job)
    stage.until("booked")
    if is_triggered:
        stage.strike("pause", *(it.name for it in stage.world.fleet.satellites), for_s=2 * 3600)
    stage.run(4 * 3600)
    told = explain_history(at_desk(stage, stage.leader(), "history", "a"))
    assert (told.outcome == "delivered") != is_triggered
    assert told.ended_s is not None or told.expected_s is None or told.late
    assert not is_triggered or "has closed, and it was not captured" in told.reason
    stage.keeps_every_promise()


def test_a_capture_that_a_silent_satellite_has_is_waited_for_and_no_arrival_is_foretold(
    tmp_path: Path,
) -> None:
    job = chain(deadline_s=12 * 3600)
    job["steps"][0]["window"] = ["2027-01-04T00:00:00Z", "2027-01-04T00:08:00Z"]
    stage = Stage(tmp_path, job)
    stage.strike("pause", stage.until("captured")["node"], for_s=3 * 3600)
    stage.run(2 * 3600)
    told = explain_history(at_desk(stage, stage.leader(), "history", "a"), now_s=stage.now_s)
    assert (told.ended_s, told.expected_s, told.spent_s) == (None, None, {})
    assert "has missed its plan" in render(told)
    stage.until("delivered")


@pytest.mark.parametrize("has_restarted", [True, False])
def test_a_camera_that_has_restarted_cannot_say_that_it_took_no_capture(
    tmp_path: Path, has_restarted: bool
) -> None:
    """No node is suspected, but one that is between contacts may have what the camera sent on."""
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    live = decode_live(stage.world.cluster.get(LIVE + "a").value)
    [slot] = [task for task in live.plan.tasks if task.op == CAPTURE]
    report = Mock(at_s=slot.end_s + 200, boot_s=slot.end_s + 100 if has_restarted else 0)
    telemetry = Mock(ends_s={}, holders=Mock(listed=list), satellites={slot.node: report})
    state = Mock(fleet=stage.world.fleet, detector=Mock(suspected=()))
    refusal = Refusal(WindowOver("cap", stage.world.fleet.epoch))
    assert (missed_capture(refusal, live, state, telemetry) is None) == has_restarted


def with_one_overflight(folder: Path) -> Stage:
    job = chain(deadline_s=24 * 3600)
    job["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T00:08:00Z"], "satellite": "s-007"}
    return Stage(folder, job)


@pytest.mark.parametrize("was_taken", [True, False])
def test_a_job_fails_long_before_its_deadline_if_its_camera_is_back_and_nobody_has_the_capture(
    tmp_path: Path, was_taken: bool
) -> None:
    stage = with_one_overflight(tmp_path)
    stage.until("booked")
    camera = stage.plan("a").tasks[0].node
    if was_taken:
        stage.until("captured")
        stage.run(30)
    stage.strike("dropout" if was_taken else "reboot", camera, for_s=600)
    reason = stage.until("failed")["reason"]
    assert ("has closed, and its capture was lost" in reason) == was_taken and "has closed" in reason
    stage.keeps_every_promise()


def test_it_waits_for_a_silent_satellite_to_which_its_erased_camera_has_sent_the_product(
    tmp_path: Path,
) -> None:
    stage = with_one_overflight(tmp_path)
    maker = stage.until("computed", step="ortho")["node"]
    stage.until("saved", node=maker, step="ortho")
    holders = stage.holders("a", "ortho") - {maker}
    assert holders and not any(map(stage.world.fleet.is_station, holders))
    stage.strike("dropout", maker, for_s=100)
    stage.strike("blackout", *holders, for_s=9 * 3600)
    stage.run(9 * 3600)
    stage.until("delivered")
