"""Shards run at several sites and outlive their sequencer, and one that is out of reach can do nothing."""

from pathlib import Path
from unittest import mock

import pytest

from overfly.dtn.signatures import Signer
from overfly.ground.network.messages import Downlinked, decode
from overfly.ground.records.schema import SEATS
from overfly.ground.sequencer.telemetry.reception import Reception
from overfly.ground.stream import messages as said
from overfly.ground.stream.requests import Outcome
from overfly.ground.uplink import Uplinks
from overfly.model.future import Future
from overfly.model.messaging.messages import Execute
from overfly.model.timeouts import HUNG_WALL_S, PATIENCE_WALL_S
from overfly.simulation.machine import Machine
from overfly.simulation.shards import SimulatedStream
from overfly.simulation.station_streams import StationStreams
from overfly.simulation.terrestrial import Cut
from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain, early_and_late_capture
from tests.simulation.test_moves import CROWD, crowded
from tests.simulation.test_shards import ADMISSION, THREE, nine_jobs, once_admitting, once_sent, owner
from tests.swarm.apart import keep_apart
from tests.swarm.sharded import kind_of

Patch = pytest.MonkeyPatch
BLOWS = pytest.mark.parametrize("kind", ["reboot", "pause", "isolate"])


@pytest.fixture(autouse=True)
def apart(monkeypatch: Patch) -> None:
    keep_apart(monkeypatch.setattr)


def strike(stage: Stage, kind: Kind, *sites: str, for_s: float = 900) -> None:
    if kind == "isolate":
        stage.isolate(*sites, for_s=for_s)
    else:
        stage.strike(kind, *sites, for_s=for_s)


def waiting_job(folder: Path) -> Stage:
    """Return a stage whose one job has had all its commands confirmed, and has hours to wait."""
    stage = Stage(folder, early_and_late_capture("01:30"), policy=THREE)
    stage.until("saved", step="cap")
    stage.run(1200)
    return stage


def test_shards_keep_off_the_sequencers_site_and_each_others(tmp_path: Path) -> None:
    stage = nine_jobs(tmp_path)
    stage.until("booked")
    assert len({shard.name for shard in stage.shards()} - {stage.leader()}) == 3


@BLOWS
def test_a_new_sequencer_neither_restores_a_controller_nor_commands_again(tmp_path: Path, kind: Kind) -> None:
    stage = waiting_job(tmp_path)
    controller = owner(stage, "a").core.jobs.controllers["a"]
    with mock.patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
        for _ in range(2):
            if stage.leader() != owner(stage, "a").name:
                strike(stage, kind, stage.leader(), for_s=600)
                stage.until("shard_resumed", kept=1)
                stage.run(900)
    assert owner(stage, "a").core.jobs.controllers["a"] is controller
    commands = [call.args[2].command for call in send.call_args_list if isinstance(call.args[2], Execute)]
    assert all(
        command.revision > 1 for command in commands
    )  # The plan may have needed the lost site's antennas.
    assert stage.keeps_every_promise().figures["delivered"] == len(stage.all("booked", revision=1)) == 1


@BLOWS
@pytest.mark.parametrize("with_sequencer", [False, True])
def test_a_shard_whose_site_was_out_of_reach_can_change_nothing(
    tmp_path: Path, kind: Kind, with_sequencer: bool
) -> None:
    stage = waiting_job(tmp_path)
    old = owner(stage, "a")
    jobs = old.core.jobs
    strike(stage, kind, old.name, *[stage.leader()] * with_sequencer)
    stage.until("booked")
    jobs.cancel("a", "nobody")
    stage.run(1000)
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.until("elected")
    stage.run(10)
    assert owner(stage, "a") is not old
    assert stage.keeps_every_promise().figures["delivered"] == 1


@BLOWS
@pytest.mark.parametrize("moment", ADMISSION)
def test_a_submission_outlasts_its_sequencer(
    tmp_path: Path, monkeypatch: Patch, moment: str, kind: Kind
) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    struck = once_admitting(monkeypatch, moment, stage, lambda _: strike(stage, kind, stage.leader()))
    assert stage.keeps_every_promise().figures["delivered"] == len(struck) == 1


@BLOWS
@pytest.mark.parametrize("moment", [said.AskRepair, Outcome])
def test_a_repair_outlasts_its_sequencer(
    tmp_path: Path, monkeypatch: Patch, moment: type, kind: Kind
) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    stage.strike("dropout", stage.until("captured")["node"], for_s=3000)
    struck = once_sent(monkeypatch, moment, lambda _: strike(stage, kind, stage.leader()))
    assert stage.keeps_every_promise().figures["delivered"] == len(struck) == 1


@pytest.mark.parametrize("moment", [said.Hold, said.Move])
def test_a_move_outlasts_its_sequencer(tmp_path: Path, monkeypatch: Patch, moment: type) -> None:
    stage = crowded(tmp_path, THREE)
    struck = once_sent(monkeypatch, moment, lambda _: stage.strike("reboot", stage.leader(), for_s=300))
    assert stage.keeps_every_promise().figures["delivered"] == CROWD + 1 and struck


def test_commands_that_a_lost_sequencer_never_sent_are_sent_by_the_next(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage, reply = Stage(tmp_path, chain(not_before_s=3000), policy=THREE), SimulatedStream.reply

    def die_at_the_first_deed(stream: SimulatedStream, message: said.Message) -> None:
        if kind_of(message) is said.Log and not stage.faults:
            stage.strike("reboot", stage.leader(), for_s=600)
        reply(stream, message)

    monkeypatch.setattr(SimulatedStream, "reply", die_at_the_first_deed)
    assert stage.until("shard_resumed", jobs=1)["kept"] == 0
    assert stage.keeps_every_promise().figures["delivered"] == len(stage.all("booked")) == 1


def test_a_controller_is_kept_although_its_commands_were_lost_with_the_sequencer(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage, reply = Stage(tmp_path, chain(not_before_s=30_000), policy=THREE), SimulatedStream.reply

    def die_at_the_held_commands(stream: SimulatedStream, message: said.Message) -> None:
        if kind_of(message) is said.Fenced and not stage.faults:
            stage.strike("reboot", stage.leader(), for_s=600)
        reply(stream, message)

    monkeypatch.setattr(SimulatedStream, "reply", die_at_the_held_commands)
    stage.until("booked")
    stage.run(stage.plan("a").uplink_s - stage.now_s - 10)
    with mock.patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
        assert stage.until("shard_resumed", jobs=1)["kept"] == 1
        stage.run(5)
    commanded = {call.args[1] for call in send.call_args_list if isinstance(call.args[2], Execute)}
    assert commanded >= {task.node for task in stage.plan("a").tasks}
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_inherited_jobs_are_commanded_no_faster_than_the_sequencer_reads(tmp_path: Path) -> None:
    jobs = (chain(f"j{i}", lon=4 * i - 170, size_mb=50, not_before_s=3000) for i in range(70))
    stage, reply, unread = Stage(tmp_path, *jobs, shape="dense", gap_s=5), SimulatedStream.reply, []
    stage.run(900)
    booked = len(stage.all("booked"))

    def stop_reading(stream: SimulatedStream, message: said.Message) -> None:
        if unread or kind_of(message) is said.Log:
            return unread.append((stream, message))
        reply(stream, message)

    with mock.patch.object(SimulatedStream, "reply", stop_reading):
        stage.strike("reboot", stage.leader(), for_s=600)
        stage.until("elected")
    with mock.patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
        stage.run(60)
    assert sum(kind_of(message) in (said.Log, said.Relay, said.Fenced) for _, message in unread) < 100
    assert not [call for call in send.call_args_list if isinstance(call.args[2], Execute)]
    while len(stage.all("booked", revision=1)) < 2 * booked:
        assert unread
        reply(*unread[0])
        del unread[0]
        stage.run(1)


def test_telemetry_that_went_to_a_lost_sequencer_reaches_the_controller(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    """It goes straight to the leader here. `test_link_shards.py` loses it on the other way."""
    monkeypatch.setattr(StationStreams, "connect", lambda *_: None)
    stage, hear, lost = waiting_job(tmp_path), Machine.hear, []
    controller, leader = owner(stage, "a").core.jobs.controllers["a"], stage.leader()

    def die_with_a_report(machine: Machine, sender: str, encoded: bytes) -> None:
        is_first = sender != leader and not lost and isinstance(message := decode(encoded), Downlinked)
        if is_first and (telemetry := Signer(machine, on_ground=True).open_telemetry(message.body)).reports:
            lost.append(telemetry)
            return stage.strike("reboot", leader, for_s=600)
        hear(machine, sender, encoded)

    monkeypatch.setattr(Machine, "hear", die_with_a_report)
    stage.until("shard_resumed", kept=1)
    stage.run(5)
    assert controller.telemetry.holders.working()[lost[0].node] >= lost[0].at_s


def test_a_report_from_before_a_restart_stays_void_under_a_new_sequencer(tmp_path: Path) -> None:
    stage = waiting_job(tmp_path)
    holder = min(stage.holders("a", "cap"))
    stage.strike("reboot", holder, for_s=30)
    while not (boot_s := stage.ground_control.state.detector.boot_s(holder)):
        stage.run(10)
    while stage.ground_control.state.detector.heard_s(holder) > stage.now_s - 1800:
        stage.run(100)  # Telemetry that is sent again would tell of the restart too.
    stage.strike("reboot", stage.leader(), for_s=600)
    stage.until("shard_resumed", kept=1)
    stage.run(1)
    assert owner(stage, "a").core.state.detector.boot_s(holder) == boot_s


def test_no_shard_is_resumed_after_a_term_that_recorded_no_seats(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = waiting_job(tmp_path)
    cluster, commit = stage.world.cluster, stage.world.cluster.commit
    monkeypatch.setattr(
        cluster,
        "commit",
        lambda expect, put, delete: commit(expect, {k: put[k] for k in put if k != SEATS}, delete),
    )
    for _ in range(2):
        stage.strike("reboot", stage.leader(), for_s=300)
        elected_s = stage.until("elected")["t"]
        stage.run(600)
    assert 0 < stage.all("shard_resumed")[-1]["t"] < elected_s - 1
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_controllers_that_were_long_without_a_sequencer_are_not_kept(tmp_path: Path) -> None:
    stage = waiting_job(tmp_path)
    others = set(stage.world.fleet.sites) - {owner(stage, "a").name}
    stage.strike("reboot", *sorted(others), for_s=1.5 * PATIENCE_WALL_S * stage.world.timeline.speed)
    assert stage.until("shard_resumed", jobs=1)["kept"] == 0
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_shard_that_no_sequencer_wants_ends_by_itself(tmp_path: Path) -> None:
    stage = waiting_job(tmp_path)
    old = owner(stage, "a")
    stage.isolate(old.name, for_s=600)
    stage.until("shard_replaced")
    running = stage.world.machines[old.name].shards.running
    assert old.seat in running
    stage.run(1.5 * HUNG_WALL_S * stage.world.timeline.speed)
    assert old.seat not in running


@pytest.mark.parametrize("policy", ["", THREE])
def test_a_controller_that_gets_no_reply_does_not_wait_for_ever(tmp_path: Path, policy: str) -> None:
    stage = Stage(tmp_path, chain(deadline_s=30_000), policy=policy)
    stage.until("booked")
    sequencer = stage.ground_control.sequencer

    def ignore_once(_: said.SaveEnd) -> Future[None]:
        sequencer.shards.serve(said.SaveEnd, sequencer.jobs._save_end)
        return Future()

    sequencer.shards.serve(said.SaveEnd, ignore_once)
    assert stage.until("shard_lost")["how"] == "stuck"
    assert stage.until("delivered") and len(stage.all("elected")) == 1


def test_a_shard_that_dies_while_its_account_is_awaited_is_replaced_once(tmp_path: Path) -> None:
    stage = waiting_job(tmp_path)
    old, leader = owner(stage, "a"), stage.leader()
    stage.strike("reboot", leader, for_s=600)
    while stage.leader() == leader:
        stage.run(0.1)
    stage.strike_shard(old, 200)
    stage.run(30)
    stage.strike_shard(old)
    stage.until("elected")
    stage.run(30)
    assert len(stage.all("booked")) == 2


def test_a_product_is_delivered_on_reports_that_the_sequencer_never_sees(tmp_path: Path) -> None:
    stage = nine_jobs(tmp_path)
    with mock.patch.object(Reception, "station_reported"):
        while len(stage.all("delivered")) < 9:
            stage.until("delivered")
    stage.keeps_every_promise()


def test_reports_get_to_a_shard_whose_site_hears_only_the_leader(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    stage.until("booked")
    site, leader = owner(stage, "a").name, stage.leader()
    others = (station.name for station in stage.world.fleet.stations if station.name not in (site, leader))
    stage.cut([site], Cut(frozenset((other, site) for other in others), spares_records=True), for_s=9000)
    assert stage.until("delivered")["t"] < stage.record("a").due_s and not stage.all("shard_lost")


def test_a_job_whose_commands_were_lost_with_its_shards_site_names_that_site(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage, reply = Stage(tmp_path, chain(lon=-170), policy=THREE), SimulatedStream.reply

    def die_at_the_first_deed(stream: SimulatedStream, message: said.Message) -> None:
        if kind_of(message) is said.Log and not stage.faults:
            stage.strike("reboot", stream.shard.name, for_s=600)
        if not stage.faults or stream.shard.name != stage.faults[0].node:
            reply(stream, message)

    monkeypatch.setattr(SimulatedStream, "reply", die_at_the_first_deed)
    assert stage.until("shard_lost")["site"] in stage.until("failure", jobs=["a"])["about"]


def test_an_idle_shard_moves_to_a_site_that_starts_late(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    stage.strike("reboot", *stage.world.fleet.sites[3:], for_s=600)
    assert stage.until("shard_moved")["jobs"] == 0
    assert len({shard.name for shard in stage.shards()} - {stage.leader()}) == 3
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_shards_that_have_crowded_onto_one_site_spread_again(tmp_path: Path) -> None:
    jobs = (chain(f"j{i}", lon=9 * i - 170, not_before_s=30_000) for i in range(38))
    stage = Stage(tmp_path, *jobs, shape="dense", policy="shards.count = 4")
    stage.run(600)
    away = stage.shards()[0].name
    stage.strike("reboot", away, for_s=600)
    assert (moved := stage.until("shard_moved"))["site"] == away and moved["jobs"]
    stage.keeps_every_promise()


def test_a_shard_that_is_lost_during_a_recovery_hides_no_earlier_time_without_a_leader(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", policy=THREE)
    stage.until("booked")
    sites, long_s = stage.world.fleet.sites, 1.5 * PATIENCE_WALL_S * stage.world.timeline.speed
    stage.run(2 * long_s)
    for site in sites:
        stage.world.machines[site].core.membership.first_tries.leaderless(0)
        stage.isolate(site, for_s=long_s)
    stage.run(long_s / 2)
    for site in sites:
        for shard in list(stage.world.machines[site].shards.running.values()):
            shard.kill()
    stage.until("elected")
    stage.run(1)
    assert stage.ground_control.state.membership.first_tries.unseen()[0] >= stage.now_s
