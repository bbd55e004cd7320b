"""Commands and stations' reports go past the sequencer, and neither a cut nor a replaced shard does harm."""

from collections import Counter
from math import inf
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from overfly.dtn.signatures import Signatory
from overfly.ground.leader import Leader
from overfly.ground.network import messages as msg
from overfly.ground.stream import messages as said
from overfly.ground.uplink import Uplinks
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import EndJobs
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S
from overfly.simulation.shards import SimulatedShard, SimulatedStream
from overfly.simulation.station_streams import StationStreams
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.simulation.test_senders import PRODUCT
from tests.simulation.test_shards import THREE, nine_jobs, once_sent, owner
from tests.swarm.apart import keep_apart

Patch = pytest.MonkeyPatch


@pytest.fixture(autouse=True)
def sent(monkeypatch: Patch) -> Counter[type]:
    """Counts the messages between the sequencer and the shards."""
    return keep_apart(monkeypatch.setattr)


def sent_to_stations(patch: Patch) -> list[msg.Message]:
    """Return a list of what the shards send on their own streams."""
    tell, told = StationStreams.tell, list[msg.Message]()

    def note(streams: StationStreams, station: str, encoded: bytes) -> None:
        told.append(msg.decode(encoded))
        tell(streams, station, encoded)

    patch.setattr(StationStreams, "tell", note)
    return told


def cut_off(stage: Stage, shard: SimulatedShard) -> None:
    stage.cut_shard_from(shard, [station.name for station in stage.world.fleet.stations], 9000)


def test_no_command_and_no_report_of_a_calm_job_passes_the_sequencer(
    tmp_path: Path, monkeypatch: Patch, sent: Counter[type]
) -> None:
    told, stage = sent_to_stations(monkeypatch), nine_jobs(tmp_path)
    with mock.patch.object(Leader, "handle", autospec=True, side_effect=Leader.handle) as handle:
        assert stage.keeps_every_promise().figures["delivered"] == 9
    assert {type(message) for message in told} >= {msg.Uplink, msg.Ended}
    assert not sent[said.Relay] and not sent[msg.StationReport]
    assert not [call for call in handle.call_args_list if isinstance(call.args[1], msg.StationReport)]


def test_no_command_leaves_before_its_event_is_logged_and_each_has_the_writes_mark(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    told, stage = sent_to_stations(monkeypatch), Stage(tmp_path, chain(not_before_s=3000), policy=THREE)
    reply, unread = SimulatedStream.reply, []

    def stop_reading(stream: SimulatedStream, message: said.Message) -> None:
        if unread or isinstance(getattr(message, "request", None), said.Log):
            return unread.append((stream, message))
        reply(stream, message)

    with mock.patch.object(SimulatedStream, "reply", stop_reading):
        stage.until("admitted")
        stage.run(20)
    assert unread and not told and not stage.all("booked")
    stage.world.machines[stage.leader()].witness = SimpleNamespace(sealed=b"mark")
    marks, sign = [], Signatory.sign
    with mock.patch.object(
        Signatory, "sign", lambda it, *what: (marks.append(it._marks()), sign(it, *what))[1]
    ):
        for stream, message in unread:
            reply(stream, message)
        stage.run(0.3)
    assert stage.all("booked") and told and marks.count(b"mark") == len(told)


@pytest.mark.parametrize("is_noticed", [False, True])
def test_a_shard_that_is_cut_off_from_every_station_loses_no_command_and_no_report(
    tmp_path: Path, monkeypatch: Patch, sent: Counter[type], is_noticed: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=3000), policy=THREE)
    if is_noticed:
        stage.run(50)
        cut_off(stage, shard := owner(stage, "a"))
        for station in stage.world.fleet.stations:
            shard.tell(station.name, b"")
    else:
        once_sent(monkeypatch, said.Done, lambda shard: cut_off(stage, shard))
    stage.until("booked")
    stage.run(1.1 * CALL_WALL_S * stage.world.timeline.speed)
    assert sent[said.Relay] == len(stage.plan("a").command_routes) > 0
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert sent[msg.StationReport] and not stage.all("replanned") and not stage.all("shard_lost")


def test_no_command_waits_for_the_old_stream_of_a_station_that_has_restarted(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    stage.run(struck_s := SUBMITTED_S - 80)
    plain = [station.name for station in stage.world.fleet.stations if not station.control]
    stage.strike("reboot", *plain, for_s=20)
    stage.run(21 + BEAT_WALL_S * stage.world.timeline.speed)
    assert not [
        name
        for name in plain
        for shard in stage.shards()
        if shard.core.streams.opened_s.get(name, inf) < struck_s
    ]
    assert stage.keeps_every_promise().figures["delivered"] == 1 and not stage.all("replanned")


@pytest.mark.parametrize("frozen_s", [300, 1500])
def test_the_late_commands_of_a_replaced_shard_do_not_revive_a_cancelled_job(
    tmp_path: Path, monkeypatch: Patch, frozen_s: float
) -> None:
    told, stage = sent_to_stations(monkeypatch), Stage(tmp_path, chain(not_before_s=3000), policy=THREE)
    once_sent(monkeypatch, said.Done, lambda shard: stage.strand_shard(shard, frozen_s))
    thaws_s = stage.until("disturbance")["t"] + frozen_s
    stage.run(30)
    assert stage.all("shard_replaced") and stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(thaws_s - 1 - stage.now_s)
    told.clear()
    stage.run(2)
    assert told
    stage.run(6000)
    assert not stage.all("captured") and not stage.holders("a", "cap")


def test_a_job_is_not_closed_until_word_of_its_end_has_left(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    maker = stage.until("captured")["node"]
    struck = once_sent(monkeypatch, said.Done, stage.strike_shard)
    with mock.patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
        assert stage.until("shard_replaced")["jobs"] == 1 and struck and stage.all("delivered")
        stage.run(5)
    assert maker in [call.args[1] for call in send.call_args_list if isinstance(call.args[2], EndJobs)]
    stage.keeps_every_promise()


def test_a_plain_station_is_believed_no_more_on_a_shards_stream(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    stage.until("booked")
    fleet, now_s, shard = stage.world.fleet, stage.now_s, owner(stage, "a")
    plain = next(station.name for station in fleet.stations if not station.control)
    whole = msg.Arrival(Output("a", "ortho", 1), (0,), 1, PRODUCT)
    lies = [
        msg.StationReport(plain, "a", now_s, (whole,)),
        msg.StationReport(fleet.sites[0], "a", now_s, (whole,)),
        msg.StationReport(plain, "a", now_s + 10**6, ()),
        msg.Cancel(plain, "1", "a", "bo"),
    ]
    for lie in (b"\xc1", *map(msg.encode, lies)):
        stage.world.machines[plain].tell_shard(shard.seat, lie)
    stage.run(5)
    assert not shard.core.jobs.controllers["a"].telemetry.holders.stations
    assert len(stage.all("rejected", service="terrestrial", caller=plain)) == 1 + len(lies)
    assert stage.keeps_every_promise().figures["delivered"] == 1
