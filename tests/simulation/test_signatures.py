"""A relay is a member of the fleet, with a key of its own. It still cannot forge or replay a control bundle."""

import hmac
from pathlib import Path
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from overfly.dtn.proofs import Warrantor
from overfly.dtn.signatures import DUPLICATES_EVERY_S, LIFETIME_S, Signer, satellite_key
from overfly.ground.network.messages import Downlinked
from overfly.model import codec
from overfly.model.fleets.fleet import GROUND
from overfly.model.identity import JobId
from overfly.model.messaging.bundles import ControlBundle
from overfly.model.messaging.messages import (
    EndJobs,
    MissedContact,
    Telemetry,
    encode,
)
from overfly.model.ports import DAMAGE
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.radios import Radios
from tests.fleets import small
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Event

GROUND_KEY = bytes(range(32))


@pytest.fixture
def control_bundles(monkeypatch: pytest.MonkeyPatch) -> list[ControlBundle]:
    """Give the nodes keys, and collect every control bundle that crosses a link."""

    def signing_key(machine: Machine) -> bytes:
        return GROUND_KEY if small().is_station(machine.name) else satellite_key(GROUND_KEY, machine.name)

    control_bundles: list[ControlBundle] = []
    transmit = Radios.transmit

    def overhear(radios: Radios, sender: str, peer: str, bundle: ControlBundle) -> None:
        if isinstance(bundle, ControlBundle):
            control_bundles.append(bundle)
        transmit(radios, sender, peer, bundle)

    monkeypatch.setattr(Machine, "signing_key", property(signing_key))
    monkeypatch.setattr(
        Machine, "maker_keys", property(lambda m: Warrantor(b"", GROUND_KEY).keys_for(m.name))
    )
    monkeypatch.setattr(Radios, "transmit", overhear)
    return control_bundles


def test_a_forged_control_bundle_is_rejected_a_replayed_one_is_counted_and_the_job_goes_on(
    tmp_path: Path, control_bundles: list[ControlBundle]
) -> None:
    stage = Stage(tmp_path, chain())
    victim = stage.until("captured")["node"]
    machines = stage.world.machines
    relay = next(satellite.name for satellite in stage.world.fleet.satellites if satellite.name != victim)
    leader = machines[stage.all("elected")[-1]["node"]].core
    command = next(
        control_bundle for control_bundle in control_bundles if control_bundle.destination == victim
    )
    report = next(
        control_bundle
        for control_bundle in control_bundles
        if (control_bundle.source, control_bundle.destination) == (victim, GROUND)
    )

    def logged(body: bytes, by: str) -> list[Event]:
        before = len(stage.events)
        if by == victim:
            machines[victim].core.receive(relay, replace(command, body=body))
        else:
            leader.handle(Downlinked(body))
        return stage.events[before:]

    def why_rejected(body: bytes, by: str) -> str:
        (line,) = logged(body, by)
        assert line["event"] == "rejected"
        return str(line["why"])

    def duplicates(body: bytes, by: str) -> list[int]:
        lines = logged(body, by)
        assert all(line["event"] == "duplicate_control_bundles" for line in lines)
        return [line["count"] for line in lines]

    end, accusation = (
        EndJobs((JobId("a", 0),)),
        Telemetry(victim, 0, stage.now_s, (), (MissedContact(relay, 0),)),
    )
    relays = Signer(machines[relay], on_ground=False)
    assert why_rejected(encode(end), victim)
    assert (
        why_rejected(Signer(machines[relay], on_ground=True).sign(victim, end), victim)
        == "the signature is invalid"
    )
    assert (
        why_rejected(command.body[:-1] + bytes([command.body[-1] ^ 1]), victim) == "the signature is invalid"
    )
    assert why_rejected(report.body, victim) == "the signature is invalid"
    assert [duplicates(command.body, victim) for _ in range(3)] == [[1], [], []]
    assert why_rejected(relays.sign(victim, accusation), GROUND) == "the signature is invalid"
    assert why_rejected(relays.sign(relay, accusation), GROUND) == f"{relay} writes in another's name"
    stage.until("delivered")
    assert duplicates(report.body, GROUND) == [1]
    stage.run(DUPLICATES_EVERY_S)
    assert duplicates(command.body, victim) == [3]
    stage.world.timeline.run_until(stage.now_s + LIFETIME_S)
    assert why_rejected(command.body, victim) == "it is too old"
    stage.keeps_every_promise()


def test_a_control_bundle_that_nests_without_end_is_rejected(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    machine = stage.world.machines[stage.world.fleet.names[0]]
    machine.signing_key = GROUND_KEY
    signer = Signer(machine, on_ground=False)
    signed = signer.sign(machine.name, Telemetry(machine.name, 0, 0, (), ()))
    one_field_more = signed[:16] + bytes([signed[16] + 1]) + signed[17:] + b"\x91" * 100_000 + b"\0"
    assert signer.open_telecommand(one_field_more) is None


def test_a_satellite_obeys_no_ground_control_of_another_protocol(monkeypatch: pytest.MonkeyPatch) -> None:
    key, order = satellite_key(GROUND_KEY, "a"), EndJobs(())
    ground = Signer(Mock(signing_key=GROUND_KEY, now=float, witness=Mock(sealed=b"")), on_ground=True)
    satellite = Signer(host := Mock(signing_key=key, now=float, disk=MemoryDisk()), on_ground=False)
    with monkeypatch.context() as earlier:
        earlier.setattr(codec, "PROTOCOL", 1)
        old = ground.sign("a", order)
    new = ground.sign("a", order)
    assert [satellite.open_telecommand(one) for one in (old, new)] == [None, order]
    assert codec.OTHER_PROTOCOL in host.reject.call_args.args[-1]
    as_protocol_1_verifies = [hmac.digest(key, one[16:], "sha256")[:16] == one[:16] for one in (old, new)]
    assert as_protocol_1_verifies == [True, False]


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_satellite_takes_no_control_bundle_twice(is_triggered: bool) -> None:
    ground = Signer(Mock(signing_key=GROUND_KEY, now=float, witness=Mock(sealed=b"")), on_ground=True)
    bundle = ground.sign("a", order := EndJobs(()))
    host = Mock(signing_key=satellite_key(GROUND_KEY, "a"), now=float, disk=MemoryDisk())
    satellite = Signer(host, on_ground=False)
    assert satellite.open_telecommand(bundle) == order
    host.now = lambda: 3600
    if is_triggered:
        host.disk = host.disk.after_crash()
        satellite = Signer(host, on_ground=False)  # It has restarted.
    assert satellite.open_telecommand(bundle) is None


def sent_at(time_s: float) -> bytes:
    ground = Mock(signing_key=GROUND_KEY, now=lambda: time_s, witness=Mock(sealed=b""))
    return Signer(ground, on_ground=True).sign("a", EndJobs(()))


def satellite_host() -> Mock:
    return Mock(signing_key=satellite_key(GROUND_KEY, "a"), now=float, disk=MemoryDisk())


def test_no_control_bundle_is_taken_twice_from_a_clock_that_is_further_ahead_than_a_restart_takes() -> None:
    bundle, host = sent_at(2.0), satellite_host()
    assert Signer(host, on_ground=False).open_telecommand(bundle)
    host.now, host.disk = lambda: 1.0, host.disk.after_crash()
    assert Signer(host, on_ground=False).open_telecommand(bundle) is None


def test_no_control_bundle_is_taken_twice_by_a_satellite_whose_disk_is_rolled_back() -> None:
    satellite = Signer(host := satellite_host(), on_ground=False)
    old_disk = host.disk.after_crash()
    assert satellite.open_telecommand(bundle := sent_at(0.0))
    host.now, host.disk = lambda: 60.0, old_disk
    assert Signer(host, on_ground=False).open_telecommand(bundle) is None


def test_a_job_is_delivered_though_its_command_is_on_its_way_through_a_restart(
    tmp_path: Path, control_bundles: list[ControlBundle]
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    camera = stage.plan("a").tasks[0].node
    stage.strike("reboot", camera, for_s=0.1)
    stage.until("duplicate_control_bundles")
    assert stage.all("duplicate_control_bundles", node=camera)
    assert stage.keeps_every_promise().figures["delivered"] == 1


@pytest.mark.parametrize("is_salvaged", [False, True], ids=["erased", "salvaged"])
def test_a_satellite_that_has_lost_its_memory_takes_nothing_from_before_then(is_salvaged: bool) -> None:
    Signer(host := satellite_host(), on_ground=False)
    (salvaged := host.disk.after_crash()).put(DAMAGE, DAMAGE, b"a row is missing", b"")
    assert Signer(host, on_ground=False).open_telecommand(sent_at(0.0))
    host.disk = salvaged if is_salvaged else MemoryDisk()
    for start_s in (60.0, 120.0):
        host.now = Mock(return_value=start_s)
        assert Signer(host, on_ground=False).open_telecommand(sent_at(0.0)) is None
        host.disk.delete(DAMAGE, DAMAGE)
    assert Signer(host, on_ground=False).open_telecommand(sent_at(120.0))


def test_a_bundle_is_forgotten_once_it_is_old_by_the_clocks_of_both_ends() -> None:
    satellite = Signer(host := satellite_host(), on_ground=False)
    assert satellite.open_telecommand(sent_at(0.0))
    host.now = lambda: LIFETIME_S + 5.0
    assert satellite.open_telecommand(sent_at(10.0))
    host.now = lambda: 20.0
    assert Signer(host, on_ground=False).open_telecommand(sent_at(0.0)) is None
    host.now = lambda: 2.0 * LIFETIME_S
    assert satellite.open_telecommand(sent_at(host.now()))
    assert len(list(host.disk.labels("accepted"))) == 1


def test_a_new_leader_takes_only_the_telemetry_that_no_earlier_one_can_have_had() -> None:
    clock = Mock(return_value=10.0)
    host = Mock(signing_key=satellite_key(GROUND_KEY, "a"), now=clock, witness=Mock(sealed=b""))
    host.disk = MemoryDisk()
    satellite, telemetry = Signer(host, on_ground=False), Telemetry("a", 0, 0, (), ())
    before, clock.return_value = satellite.sign("a", telemetry), 20.0
    leader = Signer(Mock(signing_key=GROUND_KEY, now=clock), on_ground=True)
    assert [leader.open_telemetry(it) for it in (before, satellite.sign("a", telemetry))] == [None, telemetry]


def is_taken_by_two_leaders(folder: Path, *, ahead_s: float, read_before_s: float) -> bool:
    """A leader reads telemetry from a clock that is `ahead_s`, and is killed. Then its successor gets the same."""
    stage = Stage(folder, chain())
    stage.until("delivered")
    name = stage.world.fleet.satellites[0].name
    host = Mock(wraps=stage.world.machines[name], signing_key=satellite_key(GROUND_KEY, name))
    host.now, host.disk, host.witness = lambda: stage.now_s + ahead_s, MemoryDisk(), Mock(sealed=b"")
    body = Signer(host, on_ground=False).sign(name, Telemetry(name, 0, stage.now_s, (), ()))
    stage.ground_control.handle(Downlinked(body))
    stage.run(read_before_s)
    stage.strike("reboot", stage.leader(), for_s=3600)
    stage.run(900)
    assert len(stage.all("elected")) == 2 and not stage.all("rejected")
    stage.run(DUPLICATES_EVERY_S)
    before = len(stage.all("duplicate_control_bundles"))
    stage.ground_control.handle(Downlinked(body))
    return len(stage.all("duplicate_control_bundles")) == before


@pytest.mark.parametrize(("ahead_s", "read_before_s"), [(0, 0), (0, 600), (3600, 600)])
def test_a_new_leader_takes_no_telemetry_again(
    tmp_path: Path, control_bundles: list[ControlBundle], ahead_s: float, read_before_s: float
) -> None:
    assert not is_taken_by_two_leaders(tmp_path, ahead_s=ahead_s, read_before_s=read_before_s)


def test_telemetry_is_taken_once_whichever_shard_has_verified_it(
    tmp_path: Path, control_bundles: list[ControlBundle]
) -> None:
    stage = Stage(tmp_path, chain(), policy="shards.count = 3")
    stage.until("delivered")
    name, leader = stage.world.fleet.satellites[0].name, stage.ground_control
    telemetry = Telemetry(name, 0, stage.now_s, (), ())
    with patch.object(leader.sequencer.watch, "hear_satellite", return_value=([], [])) as taken:
        body = stage.downlink_at_a_station(telemetry)
        stage.run(10)
        stage.plain_station.read_control_bundle(body)
        stage.run(10)
        stage.strike_shard(leader.sequencer.shards.of(name).process.shard)
        stage.run(600)
        stage.plain_station.read_control_bundle(body)
        stage.run(10)
        leader.handle(Downlinked(body))
    assert [call.args[0] for call in taken.call_args_list].count(telemetry) == 1


def test_a_flood_of_forged_telemetry_is_rejected_and_little_of_it_gets_past_the_link_shard(
    tmp_path: Path, control_bundles: list[ControlBundle]
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    victim, forger = (satellite.name for satellite in stage.world.fleet.satellites[:2])
    signer, at_s = Signer(stage.world.machines[forger], on_ground=False), stage.now_s + 100
    for _ in range(200):
        stage.plain_station.read_control_bundle(signer.sign(victim, Telemetry(victim, 0, at_s, (), ())))
    stage.run(10)
    assert 0 < len(stage.all("rejected", why="the signature is invalid")) <= 10
    assert stage.ground_control.state.detector.heard_s(victim) < at_s
