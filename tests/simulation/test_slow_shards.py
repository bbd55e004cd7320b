"""A simulated shard that falls behind says so, as a real one does, and a cluster then takes fewer jobs."""

from pathlib import Path

import pytest

from overfly.ground.sequencer.booking.throttle import LEAST_BURST
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.simulation.costs import Costs
from overfly.simulation.machine import Machine
from tests.simulation.stage import Stage, chain
from tests.simulation.test_quotas import Services


class SlowShard(Stage):
    def prepare(self) -> None:
        self.world.costs, self.world.stream_delay_wall_s = Costs(in_shard_ms=10), lambda: 0


def test_a_shard_that_is_behind_with_its_work_logs_an_overrun(tmp_path: Path) -> None:
    stage = SlowShard(tmp_path, *map(chain, "abcdefghijkl"))
    stage.run(600)
    assert stage.all("failure", kind="overrun", work="timer")


def test_the_jobs_that_have_waited_for_a_shard_come_in_by_turns_once_it_is_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    stage = Services(tmp_path, "dense")
    jobs = [chain(f"job-{number}", size_mb=10, lon=10 * number) for number in range(12)]
    [shard] = stage.shards()
    shard.behind_s = 2 * shard.speed
    for _ in range(12):
        stage.run(600)
        assert stage.submit(FIRST_OPERATOR, [chain(deadline_s=86400)])[0].code == 503
    shard.kill()
    stage.run(1500)
    assert 0 < sum(stage.submit(FIRST_OPERATOR, [job])[0].code == 201 for job in jobs) <= LEAST_BURST
    stage.run(3 * 3600)
    assert [stage.submit(FIRST_OPERATOR, [job])[0].code < 300 for job in jobs] == [True] * 12
