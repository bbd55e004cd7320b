"""Telemetry comes by way of link shards and in batches, and none is lost with a shard, a stream or a sequencer."""

from pathlib import Path
from unittest import mock

import pytest

from overfly.ground.sequencer.telemetry import handed_over
from overfly.ground.sequencer.telemetry.reception import Reception
from overfly.ground.shard.runner import JobRunner
from overfly.ground.stream import messages as said
from overfly.ground.stream.batches import BURST
from overfly.model.messaging.messages import Report, Telemetry
from overfly.model.shares import Share
from overfly.model.timeouts import SILENT_WALL_S
from tests.simulation.stage import Stage
from tests.simulation.test_shards import nine_jobs, owner
from tests.simulation.test_spread_shards import waiting_job
from tests.swarm.apart import keep_apart

Patch = pytest.MonkeyPatch


def report_from_afar(stage: Stage, boot_s: float = 0) -> Telemetry:
    """Make up a report on the job `a`, by a satellite that has no part in it and has another shard."""
    plan = stage.plan("a")
    others = (one.name for one in stage.world.fleet.satellites if one.name not in plan.nodes())
    satellite = next(name for name in others if owner(stage, name) is not owner(stage, "a"))
    return Telemetry(
        satellite, boot_s, stage.now_s, (Report("a", plan.revision, True, (), (), (), (), (), ()),), ()
    )


def test_jobs_are_delivered_though_the_sequencer_opens_no_telemetry(tmp_path: Path) -> None:
    stage = nine_jobs(tmp_path)
    with mock.patch.object(Reception, "_open") as opened:
        while len(stage.all("delivered")) < 9:
            stage.until("delivered")
    assert not opened.called and not stage.all("replanned")
    stage.keeps_every_promise()


def test_a_burst_of_telemetry_takes_a_few_messages_to_and_from_each_shard(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    sent = keep_apart(monkeypatch.setattr)
    stage = waiting_job(tmp_path)
    sent.clear()
    names, at_s = [satellite.name for satellite in stage.world.fleet.satellites], stage.now_s
    for name in (told := 10 * names):
        stage.downlink_at_a_station(Telemetry(name, 0, at_s, (), ()))
    stage.run(5)
    for shard in stage.shards():
        assert {shard.core.state.stores.reported_s(name) for name in names} == {at_s}
    assert 3 <= sent[said.TelemetryBatch] <= 3 * (BURST + 1) and 3 <= sent[said.Changes] <= 3 * (
        BURST + 4
    ) < len(told)


@pytest.mark.parametrize("blow", ["killed", "frozen", "stranded", "cut off", "sequencer lost"])
def test_telemetry_that_a_link_shard_has_not_handed_over_reaches_the_controller(
    tmp_path: Path, monkeypatch: Patch, blow: str
) -> None:
    keep_apart(monkeypatch.setattr)
    stage = waiting_job(tmp_path)
    telemetry = report_from_afar(stage)
    link, heard = owner(stage, telemetry.node), owner(stage, "a").core.jobs.controllers["a"].telemetry
    match blow:
        case "killed":
            stage.strike_shard(link)
        case "frozen":
            stage.strike_shard(link, 9000)
        case "stranded":
            stage.strand_shard(link)
        case "cut off":
            stage.cut_shard_from(link, [station.name for station in stage.world.fleet.stations], 9000)
        case "sequencer lost":
            stage.strike("reboot", stage.leader(), for_s=9000)
    stage.downlink_at_a_station(telemetry)
    stage.run(600)
    assert heard.satellites[telemetry.node].at_s == telemetry.at_s


def test_a_station_keeps_telemetry_for_as_long_as_its_link_shard_is_behind_with_it(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage = waiting_job(tmp_path)
    telemetry = report_from_afar(stage)
    link, job_shard = owner(stage, telemetry.node), owner(stage, "a").core
    monkeypatch.setattr(link.core.reports, "handle", lambda _: None)
    stage.downlink_at_a_station(telemetry)
    while stage.now_s < telemetry.at_s + 20 * SILENT_WALL_S * link.speed:
        link.unopened_s = stage.now_s + 5 - telemetry.at_s
        stage.run(5)
    assert job_shard.state.overdue_s(stage.now_s - 60) > stage.now_s, "no answer is missed meanwhile"
    assert telemetry.node not in (heard := job_shard.jobs.controllers["a"].telemetry.satellites)
    stage.strike_shard(link)
    stage.run(600)
    assert heard[telemetry.node].at_s == telemetry.at_s
    assert job_shard.state.overdue_s(stage.now_s - 60) < stage.now_s


def test_telemetry_waits_for_its_share_of_a_busy_sequencer_and_is_kept_meanwhile(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage, turns = waiting_job(tmp_path), []
    telemetry, job_shard = report_from_afar(stage), owner(stage, "a").core
    site = stage.world.machines[stage.leader()]
    add = site.shares.add
    monkeypatch.setattr(handed_over, "_MOST_AT_ONCE", 0)
    monkeypatch.setattr(
        site.shares,
        "add",
        lambda share, work: turns.append(work) if share is Share.NEWS else add(share, work),
    )
    stage.downlink_at_a_station(telemetry)
    stage.run(20 * SILENT_WALL_S * site.speed)
    assert turns and telemetry.node not in (heard := job_shard.jobs.controllers["a"].telemetry.satellites)
    assert (
        stage.ground_control.state.is_overloaded
        and job_shard.state.overdue_s(telemetry.at_s + 60) > stage.now_s
    )
    assert site.core.heartbeat().taken_s <= telemetry.at_s
    for take in turns:
        take()
    stage.run(5)
    assert heard[telemetry.node].at_s == telemetry.at_s


def test_a_shard_hears_of_a_restart_before_the_report_that_came_with_it(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    keep_apart(monkeypatch.setattr)
    stage, known_s = waiting_job(tmp_path), []
    telemetry = report_from_afar(stage, boot_s=stage.now_s - 1)
    detector = owner(stage, "a").core.state.detector
    monkeypatch.setattr(JobRunner, "reported", lambda *_: known_s.append(detector.boot_s(telemetry.node)))
    stage.downlink_at_a_station(telemetry)
    stage.run(5)
    assert known_s == [telemetry.boot_s]
