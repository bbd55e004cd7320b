"""Faults on the ground, one story each. Every story ends with the whole record being checked."""

from pathlib import Path

import pytest

from overfly.dtn.spare_storage import SpareStorage
from overfly.ground.network.messages import Forward
from overfly.ground.products.parts import output_of
from overfly.ground.products.scrubber import ROUND_S
from overfly.ground.site import SiteCore
from overfly.ground.station import FORWARD_AGAIN_S, StationCore
from overfly.model.future import spawn
from overfly.model.ports import PRODUCTS
from overfly.satellite.other_holders import OtherHolders
from overfly.simulation.noise import Noise
from overfly.workloads.faults import Fault, Kind
from overfly.workloads.workload import Submission
from tests.pieces import cut
from tests.simulation.stage import SUBMITTED_S, Stage, chain, job, slow_join
from tests.swarm.trial import Trial

CROWD = [chain(f"j{i}", deadline_s=20000) for i in range(12)]
"""They compete for the same satellites, so a forgotten reservation would be made twice."""


def holders_of(stage: Stage, key: str) -> set[str]:
    machines = stage.world.machines
    return {name for name, machine in machines.items() if machine.alive and machine.disk.get(PRODUCTS, key)}


def test_the_next_leader_rebuilds_every_booking(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, gap_s=30)
    stage.strike("reboot", stage.until("booked", job="j5")["node"], for_s=900)
    assert stage.until("elected")["jobs"] == 6
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)


def test_a_paused_leader_wakes_and_changes_nothing(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, gap_s=30)
    sleeper = stage.until("booked", job="j3")["node"]
    stage.run(28)  # It is planning the next job.
    stage.strike("pause", sleeper, for_s=3000)
    assert stage.until("elected")["node"] != sleeper
    woken = stage.until("fault", phase="end")
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    assert not [event for event in stage.all("booked", node=sleeper) if event["t"] >= woken["t"]]


@pytest.mark.parametrize("kind", ["pause", "isolate"])
def test_a_deposed_leader_logs_no_failure_of_a_healthy_station_or_plan(tmp_path: Path, kind: str) -> None:
    stage = Stage(tmp_path, *CROWD, gap_s=30)
    deposed = stage.until("booked", job="j3")["node"]
    if kind == "pause":
        stage.strike("pause", deposed, for_s=3000)
    else:
        stage.isolate(deposed, for_s=3000)
    stage.keeps_every_promise()
    assert not stage.all("incident", node=deposed)
    assert not {"station_silent", "plan_broken"} & {e["kind"] for e in stage.all("failure", node=deposed)}
    assert stage.all("failure", kind="station_silent", about=[deposed])


def test_two_of_five_sites_are_lost_for_good(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, gap_s=60)
    leader = stage.until("booked", job="j2")["node"]
    stage.strike("dropout", leader, next(site for site in stage.world.fleet.sites if site != leader))
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)


def test_all_sites_restart_at_once(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, gap_s=60)
    stage.until("delivered")
    stage.strike("reboot", *stage.world.fleet.sites, for_s=300)
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)


def test_a_minority_says_that_it_cannot_be_sure(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    leader = stage.until("booked")["node"]
    stage.isolate(leader, for_s=2000)
    stage.run(1)
    assert stage.ask(leader, "status", "a").code == 503
    assert stage.ask(leader, "status", "never-admitted").code == 503
    assert stage.ask(leader, "submit", "b", chain("b")).code == 503
    assert stage.ask(stage.leader(), "status", "a").code == 200
    stage.keeps_every_promise()


def test_stations_on_both_sides_of_a_partition_receive_the_product(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("computed", step="ortho")
    station = next(
        s.destination for s in stage.plan("a").transfers if stage.world.fleet.is_station(s.destination)
    )
    stage.isolate(station, for_s=7200)
    stage.until("delivered")
    stations = stage.holders("a", "ortho").intersection(s.name for s in stage.world.fleet.stations)
    assert station in stations and len(stations) > 2
    stage.keeps_every_promise()
    assert len({event["sha256"] for event in stage.all("delivered")}) == 1


@pytest.mark.parametrize("shape", ["five-sites", "sites-only"])
@pytest.mark.parametrize("kind", ["dropout", "corrupt"])
def test_a_lost_copy_of_a_product_is_made_again(tmp_path: Path, shape: str, kind: Kind) -> None:
    stage = Stage(tmp_path, chain(), shape=shape)
    stage.until("delivered")
    stage.run(600)
    stage.strike(kind, min(holders_of(stage, "a") - {stage.leader()}))
    stage.until("stored", job="a")
    assert len(holders_of(stage, "a")) >= 2
    assert stage.keeps_every_promise().figures["product_copies_remade"] == 1


@pytest.mark.parametrize("for_s", [100, None], ids=["replaced", "gone for good"])
def test_the_operator_and_the_client_are_told_of_a_product_without_a_copy(
    tmp_path: Path, for_s: float | None
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("archived")
    stage.run(600)
    holders = sorted(holders_of(stage, "a"))
    site = min(set(stage.world.fleet.sites) - set(holders))
    stage.strike("dropout", *holders, for_s=for_s)
    stage.run(3 * ROUND_S)
    kind = "product_lost" if for_s else "product_out_of_reach"
    (failure,) = stage.all("failure", kind=kind)
    assert (failure["jobs"], sorted(failure["about"])) == (["a"], [] if for_s else holders)
    cores = [
        machine.core for machine in map(stage.world.machines.get, stage.world.fleet.sites) if machine.alive
    ]
    assert [key for core in cores for key in core.scrubber.missing] == ["a"]
    assert not any(
        core.scrubber.incomplete_segments for core in cores
    )  # or the rest of the archive is never read
    assert [(i.jobs, i.failures) for i in stage.incidents() if i.kind == kind] == [(("a",), {kind: 1})]
    answer = stage.ask(site, "product", "a")
    assert answer.code == 503
    assert all(words in answer.reason for words in (["is lost"] if for_s else holders))
    assert stage.ask(site, "status", "a").record.status == "delivered"


def test_a_site_never_holds_a_product_and_a_piece_of_it(tmp_path: Path) -> None:
    """If either went bad, the record would say that it had released both."""
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    stage.run(600)
    machine, delivery = stage.world.machines[min(holders_of(stage, "a"))], stage.record("a").delivery
    data = machine.disk.get(PRODUCTS, "a")
    late = cut(output_of("a", delivery), data, 2, delivery.size_mb, {}, 9000)[0]
    machine.core.handle(Forward("singapore", *late))
    assert not machine.core.store.jobs
    machine.disk.delete(PRODUCTS, "a")
    machine.core.handle(Forward("singapore", *late))
    assert machine.core.store.jobs
    secured = spawn(machine.core.products.ensure_copy("a", delivery))
    stage.run(1)
    assert secured.result() and not machine.core.store.jobs


def test_a_piece_whose_note_was_lost_is_forwarded_again(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    stage.until("booked")
    stage.run(600)
    output = stage.plan("a").tasks[-1].output
    stage.world.machines["punta-arenas"].core.store.add(
        cut(output, b"12", 2, 100, {output.step: output.attempt}, 9e4)[:1]
    )
    stage.run(FORWARD_AGAIN_S)
    assert len(stage.holders("a", output.step)) == 3


def test_a_rolled_back_site_keeps_its_pieces_until_the_product_has_two_copies(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    product_site = stage.world.machines[stage.until("booked")["node"]].core.membership.product_sites("a")[0]
    stage.until("stored", node=product_site)  # The first of two pieces.
    stage.inject(Fault(stage.now_s + 1500, "rollback", product_site, for_s=1, age_s=1500))
    stage.until("kept", node=product_site)
    stage.keeps_every_promise()
    assert product_site in holders_of(stage, "a")


def test_a_site_fetches_a_lost_product_as_soon_as_it_can_read_the_records(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    stage.run(3000)
    first, second = sorted(holders_of(stage, "a"))
    stage.inject(Fault(stage.now_s, "rollback", first, for_s=20, age_s=6000))
    stage.run(800)
    stage.strike("dropout", second, for_s=20)
    stage.run(1500)
    assert holders_of(stage, "a") == {first, second}
    stage.keeps_every_promise()


def test_a_job_that_waited_out_a_loss_of_control_is_late_for_that_reason(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=6000))
    stage.run(SUBMITTED_S - 10)
    stage.strike("pause", *stage.world.fleet.sites[:3], for_s=7200)
    assert stage.keeps_every_promise().figures["late"] == 1
    assert stage.record("a").setback.startswith("admission_held_up about")


def test_a_product_that_waited_out_a_loss_of_control_is_late_for_that_reason_though_spares_landed_after_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(SpareStorage, "make_room", lambda *_: False)  # So the spares go to stations.
    monkeypatch.setattr(OtherHolders, "ask", lambda _, is_lagging: None)  # Otherwise none would be needed.
    stage = Stage(tmp_path, slow_join() | {"deadline_s": 5000})
    stage.until("computed", step="join")
    unbooked = [site for site in stage.world.fleet.sites if site not in stage.all("booked")[-1]["nodes"]]
    stage.strike("reboot", *unbooked[:3], for_s=12_000 - stage.now_s)
    assert stage.keeps_every_promise().figures["late"] == 1
    landings = [
        e for e in stage.all("stored") if stage.world.fleet.is_station(e["node"]) and e["step"] != "join"
    ]
    assert max(event["t"] for event in landings) > stage.all("stored", step="join")[0]["t"]


def test_a_waking_site_does_not_admit_what_was_refused_meanwhile(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(SUBMITTED_S + 100)
    sleeper = next(site for site in stage.world.fleet.sites if site != stage.leader())
    stage.strike("pause", sleeper, for_s=3000)
    assert stage.ask(sleeper, "submit", "b", chain("b")) is None
    stage.keeps_every_promise()
    assert not stage.all("booked", job="b")


def test_a_submission_that_the_network_repeats_is_answered_once(tmp_path: Path) -> None:
    workload = [Submission(SUBMITTED_S + 60 * i, job) for i, job in enumerate(CROWD)]
    echo = Noise(lose=0, repeat=1, delay=0.5, longest_delay_s=5, until_s=1000)
    assert Trial(tmp_path, "five-sites", workload, noise=echo).judge().problems == []


def test_no_plan_is_committed_ahead_of_a_repair_whose_slots_it_may_have_taken(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a"))
    stage.strike("dropout", stage.until("captured")["node"])
    leader = stage.until("failure", kind="plan_broken")["node"]
    term = stage.world.cluster.get("leader").revision
    stage.run(2)
    stage.isolate(leader, for_s=3)  # The repair's write is lost, which the leader learns only minutes later.
    stage.run(5)
    assert stage.ask(leader, "submit", "b", chain("b")).code == 503
    assert (stage.plan("a").revision, stage.world.cluster.get("live/b")) == (1, None)
    assert stage.until("elected")["term"] > term
    stage.keeps_every_promise()


def test_a_cancelled_job_keeps_its_slots_until_its_satellites_can_have_heard(tmp_path: Path) -> None:
    large = [job(f"j{i}", ("cap", "capture"), size_mb=1500, deadline_s=20000) for i in range(4)]
    stage = Stage(tmp_path, *large, shape="slow")
    stage.until("stored", job="j0", **{"from": stage.until("captured", job="j0")["node"]})
    assert stage.ask(stage.leader(), "cancel", "j0").code == 200
    stage.run(10)
    assert stage.plan("j0").reservations
    stage.run(stage.plan("j0").delivery_s - stage.now_s + 1)
    assert stage.world.cluster.get("live/j0") is None


@pytest.mark.parametrize(("late_s", "is_silent"), [(40, False), (600, True)])
def test_a_site_is_silent_only_once_it_has_had_time_to_speak(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, late_s: float, is_silent: bool
) -> None:
    beat = SiteCore.send_heartbeat

    def beat_unless_starting(site: SiteCore) -> None:
        if site.host.name != site.fleet.sites[-1] or site.host.now() >= late_s:
            beat(site)

    monkeypatch.setattr(SiteCore, "send_heartbeat", beat_unless_starting)
    stage = Stage(tmp_path, chain())
    stage.run(1000)
    assert len(stage.all("failure", kind="station_silent")) == is_silent


def test_no_plan_avoids_a_site_whose_first_heartbeat_may_still_come(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    late, send = "singapore", StationCore.send_heartbeat
    monkeypatch.setattr(StationCore, "send_heartbeat", lambda core: core.host.name == late or send(core))
    stage = Stage(tmp_path, chain())
    stage.run(40)
    assert late not in stage.ground_control.state.to_avoid()
    stage.run(300)
    assert late in stage.ground_control.state.to_avoid()
