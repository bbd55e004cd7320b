"""A leader or a shard that is behind with the stations' reports does nothing that would put it further behind."""

from pathlib import Path

import pytest

from overfly.ground.jobs.collection import Collection
from overfly.ground.jobs.commands import Commands
from overfly.ground.network import messages as msg
from overfly.ground.network.membership import Unread
from overfly.ground.uplink import Uplinks
from overfly.model.messaging.messages import Execute
from overfly.model.timeouts import CALL_WALL_S
from overfly.simulation.station_streams import StationStreams
from tests.simulation.stage import Stage, chain


@pytest.fixture(params=["straight", "by the leader"])
def way(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Have the stations' reports come on the shard's own streams, or else open none."""
    if request.param == "by the leader":
        monkeypatch.setattr(StationStreams, "connect", lambda *_: None)


def read_late(stage: Stage, by_s: float, monkeypatch: pytest.MonkeyPatch) -> list[msg.Message]:
    """Have each station's report wait for `by_s` where it comes in. Return a list that the reports are added to."""
    site, (shard,) = stage.world.machines[stage.leader()], stage.shards()
    is_straight = site.name in shard.core.streams
    reader = shard.core.reports if is_straight else site.core
    handle, reports = reader.handle, list[msg.Message]()

    def handle_late(message: msg.Message) -> None:
        if isinstance(message, msg.StationReport):
            reports.append(message)
            site.at(site.now() + by_s, lambda: handle(message))
        else:
            handle(message)

    monkeypatch.setattr(reader, "handle", handle_late)
    if is_straight:
        monkeypatch.setattr(shard, "unread_s", by_s)
    else:
        monkeypatch.setattr(site.core.membership, "unread", lambda: Unread(by_s))
    return reports


def fall_behind(stage: Stage, by_s: float, monkeypatch: pytest.MonkeyPatch) -> list[msg.Message]:
    """Read the reports late, and keep the product from being delivered on them."""
    monkeypatch.setattr(Collection, "delivery", lambda _: None)
    return read_late(stage, by_s, monkeypatch)


@pytest.mark.parametrize("by_s", [70, 900])
@pytest.mark.usefixtures("way")
def test_a_product_is_delivered_though_every_confirmation_is_read_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, by_s: float
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    read_late(stage, by_s, monkeypatch)
    planned_s = stage.plan("a").delivery_s
    assert stage.until("delivered")["t"] < planned_s + by_s + 120
    monkeypatch.undo()
    assert stage.all("replanned") == []


@pytest.mark.usefixtures("way")
def test_no_old_confirmation_counts_if_its_site_is_lost_and_the_shard_has_yet_to_hear(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(), shape="five-sites")
    stage.until("booked")
    reports = read_late(stage, 900, monkeypatch)
    monkeypatch.setattr(stage.shard.state, "has_run_since", lambda *_: True)
    stage.run(stage.plan("a").delivery_s + 100 - stage.now_s)
    holders = {r.station for r in reports if any(arrival.whole for arrival in r.arrivals)}
    stage.strike("dropout", *sorted(holders, key=lambda site: site != stage.leader())[1:], for_s=3000)
    stage.run(899)  # The old reports are read meanwhile, and none of a new copy.
    assert stage.all("delivered") == []
    stage.until("delivered")
    assert len(stage.holders("a", "ortho") & set(stage.world.fleet.sites)) >= 2
    monkeypatch.undo()
    assert stage.keeps_every_promise().figures["delivered"] == 1


@pytest.mark.parametrize("by_s", [200, 900])
@pytest.mark.usefixtures("way")
def test_a_product_whose_reports_wait_to_be_read_is_not_taken_for_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, by_s: float
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    fall_behind(stage, by_s, monkeypatch)
    stage.run(stage.plan("a").delivery_s + 1800 - stage.now_s)
    assert stage.all("failure", kind="plan_broken") == []
    monkeypatch.undo()
    stage.until("delivered")


@pytest.mark.parametrize("by_s", [70, 900])
@pytest.mark.usefixtures("way")
def test_no_reports_are_repeated_or_asked_for_while_they_would_be_read_too_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, by_s: float
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    reports = fall_behind(stage, by_s, monkeypatch)
    stage.run(stage.plan("a").delivery_s + 300 - stage.now_s)
    assert reports
    reports.clear()
    stage.run(10 * CALL_WALL_S * stage.world.timeline.speed)
    assert reports == []
    monkeypatch.undo()
    stage.until("delivered")


@pytest.mark.usefixtures("way")
def test_the_report_of_a_silent_station_expires_though_the_leader_is_behind(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    fall_behind(stage, 200, monkeypatch)
    stage.run(stage.plan("a").delivery_s + 1800 - stage.now_s)
    holders = stage.shard.jobs.controllers["a"].telemetry.holders
    assert holders.is_product_on_ground
    monkeypatch.setattr(stage.shard.state.membership, "hears", lambda _: False)
    assert not holders.is_product_on_ground


@pytest.mark.usefixtures("way")
def test_no_command_is_sent_again_while_its_answer_may_lie_unread(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=5000))
    stage.until("admitted")
    site, sent = stage.world.machines[stage.leader()].core, list[object]()
    (shard,) = stage.shards()
    is_straight = site.host.name in shard.core.streams
    reader = shard.core.reports if is_straight else site
    handle = reader.handle
    monkeypatch.setattr(reader, "handle", lambda word: isinstance(word, msg.Downlinked) or handle(word))
    if is_straight:
        monkeypatch.setattr(shard, "unopened_s", 2000)
    else:
        monkeypatch.setattr(site.membership, "unread", lambda: Unread(telemetry_s=2000))
    stage.run(60)
    monkeypatch.setattr(Commands, "_send_second", lambda *_: None)
    monkeypatch.setattr(Uplinks, "send", lambda _, satellite, word, *way: sent.append(word))
    stage.run(1900)
    assert not any(isinstance(word, Execute) for word in sent)
    stage.run(2500)
    assert any(isinstance(word, Execute) for word in sent)
