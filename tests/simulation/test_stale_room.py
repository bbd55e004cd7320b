"""Ground control knows a store only by its last report, so it asks for a new one before it displaces a job."""

from pathlib import Path

import pytest

from overfly.audit.context import Audit
from overfly.audit.record import read_record
from overfly.audit.takings import room_objection
from tests.simulation.stage import Stage
from tests.simulation.test_overstays import HOUR_S, in_turn


def overstayed(folder: Path, size_mb: float = 3200) -> tuple[Stage, str]:
    stage, store = in_turn(folder, size_mb=size_mb)
    far = next(task for task in stage.plan("a0").tasks if task.output.step == "far")
    stage.run(far.start_s - 1 - stage.now_s)
    stage.strike("dropout", far.node, for_s=HOUR_S)
    return stage, store


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_is_named_only_for_data_that_is_still_in_its_room(tmp_path: Path, is_triggered: bool) -> None:
    named_s = overstayed(tmp_path / "rehearsal")[0].until("failure", kind="room_taken")["t"]
    stage, store = overstayed(tmp_path)
    stage.run(named_s - 10 - stage.now_s)
    if is_triggered:
        stage.strike("dropout", store, for_s=1)
    stage.judge()
    audit = Audit(read_record(tmp_path / "run" / "record"))
    taken = [failure for failure in audit.setbacks["b"] if failure.kind == "room_taken"]
    assert taken or is_triggered
    assert not any(room_objection(audit, audit.job_logs["b"], failure) for failure in taken)


def test_a_job_is_displaced_on_a_report_that_has_only_just_been_made(tmp_path: Path) -> None:
    taken = overstayed(tmp_path)[0].until("failure", kind="room_taken")
    assert taken["t"] - 30 < taken["known_s"] <= taken["t"]


def test_a_job_is_displaced_in_time_though_the_store_never_answers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.sequencer.stores.overstays.Overstays.heard", lambda *_: None)
    stage, store = overstayed(tmp_path, size_mb=3500)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    assert stage.all("failure", kind="room_taken") and stage.all("captured", job="b")[0]["node"] != store


def test_room_that_a_repair_has_booked_for_data_which_has_since_gone_displaces_no_job(tmp_path: Path) -> None:
    """One of the three jobs leaves the store under the new leader, and b fits beside the other two."""
    stage, store = overstayed(tmp_path)
    stage.until("replanned")
    stage.strike("reboot", stage.leader(), for_s=60)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    assert not stage.all("failure", jobs=["b"]) and stage.all("captured", job="b")[0]["node"] == store
