"""A simulated shard that falls behind says so, as a real one does."""

from pathlib import Path

from overfly.simulation.costs import Costs
from tests.simulation.stage import Stage, chain


class SlowShard(Stage):
    def prepare(self) -> None:
        self.world.costs, self.world.stream_delay_wall_s = Costs(in_shard_ms=10), lambda: 0


def test_a_shard_that_is_behind_with_its_work_logs_an_overrun(tmp_path: Path) -> None:
    stage = SlowShard(tmp_path, *map(chain, "abcdefghijkl"))
    stage.run(600)
    assert stage.all("failure", kind="overrun", work="timer")
