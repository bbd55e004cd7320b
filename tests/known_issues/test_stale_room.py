"""Ground control knows a store only by its last report, and says that room is taken as if it knew the present."""

from pathlib import Path

from overfly.audit.context import Audit
from overfly.audit.record import read_record
from overfly.audit.takings import room_objection
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage
from tests.simulation.test_overstays import HOUR_S, in_turn


def overstayed(folder: Path) -> tuple[Stage, str]:
    stage, store = in_turn(folder)
    far = next(task for task in stage.plan("a0").tasks if task.output.step == "far")
    stage.run(far.start_s - 1 - stage.now_s)
    stage.strike("dropout", far.node, for_s=HOUR_S)
    return stage, store


@known_issue_with_control("the data may have gone since the store's last report")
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
    with promised():
        assert not any(room_objection(audit, audit.job_logs["b"], failure) for failure in taken)
