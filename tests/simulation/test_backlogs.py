"""A backlog at the leader or at a shard makes no further work."""

from pathlib import Path

import pytest

from overfly.ground.jobs.collection import Collection
from overfly.ground.network.messages import StationReport
from overfly.ground.network.stations import StationNews, Unread
from overfly.simulation.costs import Costs
from tests.simulation.stage import Stage, chain
from tests.swarm.apart import keep_apart


def test_the_shards_hear_of_a_backlog_at_once_but_not_again_with_each_report(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sent, stage = keep_apart(monkeypatch.setattr), Stage(tmp_path, chain())
    stage.until("booked")
    leader, before = stage.ground_control, sent[StationNews]
    for number in range(100):
        leader.state.membership.unread = lambda number=number: Unread(100 + number % 5)
        leader.handle(StationReport(stage.leader(), "a", stage.now_s, ()))
    assert sent[StationNews] == before + 1
    stage.run(1)
    assert stage.shard.state.membership.unread().reports_s >= 100
    leader.state.membership.unread = Unread
    stage.run(60)
    assert stage.shard.state.membership.unread() == Unread()


class SlowShard(Stage):
    """Its shard needs over half of its time for the heartbeats alone."""

    def prepare(self) -> None:
        self.world.costs, self.world.stream_delay_wall_s = Costs(in_shard_ms=15), lambda: 0


def test_clients_that_try_again_do_not_keep_a_shard_behind_for_good(tmp_path: Path) -> None:
    stage = SlowShard(tmp_path, *(chain(f"j{number}", deadline_s=60) for number in range(100)), gap_s=1)
    while len({event["job"] for event in stage.all("refused")}) < 100 or stage.submissions:
        stage.run(600)
        assert stage.now_s < 6 * 3600
    stage.keeps_every_promise()


class Overloadable(Stage):
    def prepare(self) -> None:
        self.world.costs, self.world.stream_delay_wall_s = Costs(), lambda: 0

    def slow_down_shard(self, to_ms: float) -> None:
        self.world.machines[self.leader()].costs = Costs(in_shard_ms=to_ms)


def test_the_stations_repeats_do_not_keep_a_shard_behind_for_good(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    jobs = [chain(f"j{i}", lon=i * 7 % 360 - 180, size_mb=50, deadline_s=40000) for i in range(100)]
    stage = Overloadable(tmp_path, *jobs, gap_s=5, shape="dense")
    with monkeypatch.context() as patch:
        patch.setattr(Collection, "delivery", lambda _: None)
        stage.run(1200)
        stage.run(max(stage.plan(job["key"]).delivery_s for job in jobs) + 300 - stage.now_s)
        stage.slow_down_shard(to_ms=8)
        stage.run(900)
    assert stage.shard.state.repeat_clock.stood_s > 0
    for _ in range(36):
        if len(stage.all("delivered")) < len(jobs):
            stage.run(600)
    assert len(stage.all("delivered")) == len(jobs)
    assert stage.all("failure", kind="plan_broken") == []
