"""A shard that stays seconds behind its stream."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain


class Behind(Stage):
    delay_wall_s = 0.0

    def prepare(self) -> None:
        self.world.stream_delay_wall_s = lambda: self.delay_wall_s


@known_issue_with_control("a shard that is behind reviews no job, and the jobs that wait keep it behind")
def test_a_shard_that_stays_behind_repairs_its_jobs(tmp_path: Path, is_triggered: bool) -> None:
    stage = Behind(tmp_path, chain())
    stage.until("admitted")
    stage.delay_wall_s = 1.5 * is_triggered
    stage.strike("dropout", stage.plan("a").tasks[0].node)
    stage.run(3 * 3600)
    with promised():
        assert stage.all("replanned")
