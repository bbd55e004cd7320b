"""A backlog of reports at the leader makes no further work."""

from pathlib import Path

import pytest

from overfly.ground.network.messages import StationReport
from overfly.ground.network.stations import StationNews, Unread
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
