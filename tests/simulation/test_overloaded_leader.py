"""A leader that has more to do than it can does not get more to do for that."""

from functools import partialmethod
from pathlib import Path

import pytest

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.shard.station_reports import StationReports
from overfly.model.calls.principal import Principal
from overfly.model.messaging.messages import Holding
from overfly.simulation.costs import Costs
from tests.simulation.stage import Stage, chain
from tests.simulation.test_bursts import clients, slow_planners  # noqa: F401
from tests.simulation.test_quotas import Services, later
from tests.swarm.trial import Trial


class SlowSequencer(Stage):
    def prepare(self) -> None:
        self.world.costs = Costs(message_ms=3, from_shard_ms=6)
        self.world.stream_delay_wall_s = lambda: 0


@pytest.mark.usefixtures("clients")
def test_clients_that_try_again_do_not_keep_the_sequencer_behind_for_good(tmp_path: Path) -> None:
    stage = SlowSequencer(tmp_path, *(chain(f"j{number}", deadline_s=60) for number in range(400)))
    while len({event["job"] for event in stage.all("refused")}) < 400 or stage.submissions:
        stage.run(600)
        assert stage.now_s < 4 * 3600
    stage.keeps_every_promise()


@pytest.mark.usefixtures("clients")
def test_no_job_is_late_for_having_been_turned_away_at_the_sites(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow_planners(monkeypatch, 120)
    monkeypatch.setattr(FleetKeeper, "is_overloaded", True)
    jobs = (chain(f"j{i}", lon=i * 7 % 360 - 180, size_mb=50, deadline_s=7200) for i in range(120))
    figures = Stage(tmp_path, *jobs, gap_s=5, shape="dense").keeps_every_promise().figures
    assert figures["delivered"] > 0
    assert figures["refused"] > 0
    assert figures["late"] == 0


def test_one_senders_flood_turns_away_neither_its_urgent_job_nor_another_sender(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow_planners(monkeypatch, 10)
    monkeypatch.setattr(FleetKeeper, "is_overloaded", True)
    stage, flooder = Services(tmp_path), Principal("flooder", "operator")
    stage.send(flooder, later("j", 300))
    stage.run(5)
    (routine,), (urgent,), (other,) = (
        stage.send(flooder, [chain("routine")]),
        stage.send(flooder, [chain("urgent", priority="urgent")]),
        stage.send(Principal("other", "operator"), [chain("other")]),
    )
    stage.run(600)
    assert [answer.result().code for answer in (routine, urgent, other)] == [503, 201, 201]


def test_spares_are_reported_no_more_often_at_a_low_speed_but_at_once_to_a_new_shard(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Trial, "__init__", partialmethod(Trial.__init__, speed=8))
    stage, reports_s = Stage(tmp_path, chain()), list[float]()
    stage.until("booked")
    station = stage.world.machines[stage.world.fleet.sites[-1]].core
    monkeypatch.setitem(station.store.jobs, "a", {})
    monkeypatch.setattr(station, "_spares_of", lambda _: (Holding(stage.plan("a").tasks[0].output, ()),))
    monkeypatch.setattr(StationReports, "take", lambda _, report: reports_s.append(report.at_s))
    stage.run(300)
    assert len(reports_s) == 2
    stage.shards()[0].kill()
    stage.run(20)
    assert len(reports_s) == 3


def test_new_products_keep_off_a_successors_site(tmp_path: Path) -> None:
    jobs = (chain(f"j{i}", size_mb=100, lon=20 * i - 150) for i in range(12))
    stage = Stage(tmp_path, *jobs, shape="five-sites")
    stage.until("booked")
    stage.strike("reboot", stage.leader(), for_s=600)
    successor, since_s = stage.until("elected")["node"], stage.now_s
    assert stage.keeps_every_promise().figures["delivered"] == 12
    is_station = stage.world.fleet.is_station
    assert not [e for e in stage.all("stored", node=successor) if is_station(e["from"]) and e["t"] > since_s]
