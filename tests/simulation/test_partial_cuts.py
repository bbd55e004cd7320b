"""Links between stations may fail between only some of them, or in only one direction."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.network.messages import Forward, LinePiece, Offer, Reply, decode, encode
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.fleets import fleet
from overfly.model.jobs.plan import Output
from overfly.simulation.machine import Machine
from overfly.simulation.records import ONE_WAY_S
from tests.simulation.stage import Stage, chain, job
from tests.swarm.fleets import fleet_of

HOUR_S = 3600


def drop(stage: Stage, is_lost: Callable[[str, str], bool]) -> None:
    """From now on, lose the messages from one station to another for which `is_lost` holds. The records are spared."""

    def tell(send: Callable[[str, bytes], None], sender: str, station: str, message: bytes) -> None:
        if sender == station or not is_lost(sender, station):
            send(station, message)

    for station in stage.world.fleet.stations:
        machine = stage.world.machines[station.name]
        machine.tell = partial(tell, machine.tell, station.name)


def led(folder: Path) -> tuple[Stage, list[str]]:
    """Return a stage and its control sites, the leader first."""
    stage = Stage(folder, chain(not_before_s=40_000))
    stage.until("booked")
    return stage, sorted(stage.world.fleet.sites, key=lambda site: site != stage.leader())


def admitting(stage: Stage) -> list[str]:
    """Return the sites that admit a job, once the leader has had time to change and has then stayed the same."""
    stage.run(HOUR_S / 2)
    terms = len(stage.all("elected"))
    stage.run(HOUR_S)
    assert len(stage.all("elected")) == terms <= 3
    answers = {site: stage.ask(site, "submit", site, chain(site)) for site in stage.world.fleet.sites}
    return sorted(site for site, answer in answers.items() if answer and answer.code == 201)


@pytest.mark.parametrize("which", [0, 1], ids=["the leader", "another"])
def test_a_site_that_hears_no_station_does_not_lead(tmp_path: Path, which: int) -> None:
    stage, sites = led(tmp_path)
    deaf = sites.pop(which)
    drop(stage, lambda _, to: to == deaf)
    assert admitting(stage) == sorted(sites)
    assert not stage.world.machines[deaf].core.serving


@pytest.mark.parametrize("peers", [1, 2, 3])
def test_a_leader_that_is_cut_from_some_sites_gives_way_to_one_that_reaches_all(
    tmp_path: Path, peers: int
) -> None:
    stage, (leader, *others) = led(tmp_path)
    drop(stage, lambda *ends: leader in ends and not set(ends).isdisjoint(others[:peers]))
    assert admitting(stage) == sorted([leader, *others])


def test_a_leader_stays_if_no_site_reaches_more(tmp_path: Path) -> None:
    stage, (leader, a, b, c, down) = led(tmp_path)
    stage.strike("reboot", down, for_s=30_000)
    drop(stage, lambda *ends: set(ends) in ({leader, a}, {b, c}))
    assert admitting(stage) == sorted([leader, b, c])


def test_no_product_waits_for_a_site_that_can_send_but_not_receive(tmp_path: Path) -> None:
    jobs = [chain(f"job-{number}", lon=-170 + 40 * number) for number in range(8)]
    stage = Stage(tmp_path, *jobs, gap_s=600)
    stage.until("elected")
    cluster, deaf = stage.world.cluster, stage.world.fleet.sites[2]
    answers = cluster.answers
    cluster.answers = lambda site: site != deaf and answers(site)
    drop(stage, lambda _, to: to == deaf)
    stage.run(6 * HOUR_S)
    assert [record.status for record in stage.records()] == ["delivered"] * len(jobs)


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
@pytest.mark.parametrize("large_mb", [fleet.LARGE_REAL_MB, 0], ids=["small", "large"])
def test_a_product_is_delivered_though_only_the_leader_and_one_other_site_can_take_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shape: str, large_mb: int
) -> None:
    """The others send heartbeats and hear all but job data. Each site has its turn at being the sound one."""
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)

    def tell(send: Callable[[str, bytes], None], able: set[str], station: str, message: bytes) -> None:
        if station in able or not isinstance(decode(message), Forward | Offer | LinePiece):
            send(station, message)

    near_punta_arenas = job("a", ("cap", "capture"), lon=-70, size_mb=100)
    near_punta_arenas["steps"][0]["lat"] = -50
    for sound in range(1, len(fleet_of(shape).sites)):
        stage = Stage(tmp_path / str(sound), near_punta_arenas, shape=shape)
        stage.until("booked")
        able = {stage.leader(), stage.world.fleet.sites[sound]}
        for station in stage.world.fleet.stations:
            machine = stage.world.machines[station.name]
            machine.tell = partial(tell, machine.tell, able)
        stage.run(5 * HOUR_S)
        assert stage.record("a").status == "delivered", able


@pytest.mark.parametrize("shape", ["dense", "five-sites", "ground"])
@pytest.mark.parametrize("large_mb", [fleet.LARGE_REAL_MB, 0], ids=["small", "large"])
def test_a_product_is_delivered_though_it_lands_where_no_job_data_can_be_sent(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shape: str, large_mb: int
) -> None:
    """It lands on a control site in the `dense` fleet, and on a plain station in `five-sites`."""
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)
    stage = Stage(tmp_path, chain(), shape=shape)
    stage.until("booked")
    plan = stage.plan("a")
    hops = (hop for t in plan.transfers if t.output == plan.tasks[-1].output for hop in t.route)
    lame = stage.world.machines[next(hop.to for hop in hops if stage.world.fleet.is_station(hop.to))]

    def tell(send: Callable[[str, bytes], None], station: str, message: bytes) -> None:
        if station == lame.name or not isinstance(decode(message), Forward | LinePiece | Reply):
            send(station, message)

    lame.tell = partial(tell, lame.tell)
    stage.run(12 * HOUR_S)
    assert stage.record("a").status == "delivered"


def test_a_product_is_delivered_though_the_station_that_made_it_can_send_no_job_data(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="ground")
    stage.until("booked")
    lame = stage.world.machines[stage.plan("a").tasks[-1].node]

    def tell(send: Callable[[str, bytes], None], station: str, message: bytes) -> None:
        if station == lame.name or not isinstance(decode(message), Forward | LinePiece | Reply):
            send(station, message)

    lame.tell = partial(tell, lame.tell)
    stage.run(12 * HOUR_S)
    assert stage.record("a").status == "delivered"


def test_a_site_that_started_with_its_clock_ahead_leaves_no_harm_once_it_is_put_right(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("before"), shape="dense")
    stage.until("delivered")
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    core = stage.world.machines[site].core
    core.tell(stage.leader(), replace(core.heartbeat(), boot_s=stage.now_s + 24 * HOUR_S))
    stage.strike("reboot", site, for_s=300)
    stage.run(HOUR_S)
    for number in range(4):
        assert (
            stage.ask(site, "submit", f"j{number}", chain(f"j{number}", lon=-170 + 80 * number)).code == 201
        )
    stage.run(4 * HOUR_S)
    assert [record.status for record in stage.records()] == ["delivered"] * 5
    assert [event["caller"] for event in stage.all("rejected")] == [site]


def test_a_site_that_no_longer_leads_hears_a_plain_station_whose_clock_was_put_right(tmp_path: Path) -> None:
    """That station's heartbeats go only to the leader, so no other site would ever learn of the cure."""
    stage, (first, *_) = led(tmp_path)
    fleet, machines = stage.world.fleet, stage.world.machines
    plain = next(station.name for station in fleet.stations if not station.control)
    core, heartbeat = machines[plain].core, machines[plain].core.heartbeat
    core.heartbeat = lambda: replace(heartbeat(), sent_s=stage.now_s + HOUR_S)
    stage.until("rejected", caller=plain)
    stage.isolate(first, for_s=1500)
    stage.run(2000)
    stage.strike("reboot", plain, for_s=300)
    stage.run(HOUR_S)
    assert stage.leader() != first
    for site in fleet.sites:
        assert machines[site].core.read(plain, encode(Offer(plain, Output("a", "cap", 1), (0,)))), site


@pytest.mark.parametrize("head_start_s", [0, 300])
def test_the_last_leader_is_not_elected_if_all_restart_and_its_clock_is_ahead(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, head_start_s: float
) -> None:
    """It would take every job for long overdue, before the others' silence had told it that it is shut out."""
    stage, (last, *others) = led(tmp_path)
    stage.strike("reboot", last, for_s=600 - head_start_s)
    stage.strike("reboot", *others, for_s=600)
    stage.run(10)
    now, at = Machine.now, Machine.at

    def ahead_s(machine: Machine) -> float:
        return 48 * HOUR_S * (machine.name == last)

    def at_its_time(machine: Machine, time_s: float, callback: Callable[[], None]) -> None:
        is_its_own = time_s > stage.now_s + 24 * HOUR_S
        at(machine, time_s - ahead_s(machine) * is_its_own, callback)

    monkeypatch.setattr(Machine, "now", lambda machine: now(machine) + ahead_s(machine))
    monkeypatch.setattr(Machine, "at", at_its_time)
    stage.run(HOUR_S)
    assert stage.ask(others[0], "status", "a").record.status == "accepted"
    assert [event["node"] for event in stage.all("elected")[1:]] == [stage.leader()] != [last]


@pytest.mark.parametrize("struck", ["leader", "follower", "all"])
def test_a_site_whose_clock_is_set_back_gives_no_job_a_start_that_has_passed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, struck: str
) -> None:
    """Its clock stands for 15 s of wall time, and is that far behind afterwards."""
    now, at, stands_s, back_s, slow = Machine.now, Machine.at, 1000, 1800, set()

    def its_time(machine: Machine) -> float:
        true_s = now(machine)
        return max(min(true_s, stands_s), true_s - back_s) if machine.name in slow else true_s

    def at_its_time(machine: Machine, time_s: float, callback: Callable[[], None]) -> None:
        # Neither a message nor an answer from the records waits for a clock.
        if isinstance(callback, partial) and getattr(callback.func, "__name__", "") == "hear":
            return at(machine, time_s, callback)
        if time_s == machine.now() + ONE_WAY_S:
            return at(machine, now(machine) + ONE_WAY_S, callback)

        def fire() -> None:
            if machine.name in slow and time_s > stands_s:
                return at(machine, time_s + back_s, callback)
            callback()

        at(machine, max(time_s, now(machine)), fire)

    monkeypatch.setattr(Machine, "now", its_time)
    monkeypatch.setattr(Machine, "at", at_its_time)
    stage, sites = led(tmp_path)
    stage.run(stands_s - stage.now_s)
    site = sites[struck == "follower"]
    slow.update([station.name for station in stage.world.fleet.stations] if struck == "all" else [site])
    for name in slow:
        stage.world.machines[name].core.membership.stepped_s = lambda: stands_s + 3
    core = stage.world.machines[site].core
    for after_s in (30, 600, back_s + 30):
        stage.run(stands_s + after_s - stage.now_s)
        answer = core.service.submit(chain("b"), FIRST_OPERATOR)
        stage.run(30)
        assert answer.done and answer.result().code == 503
        assert not core.serving and not core.leads
    stage.run(1200)
    assert [record.key for record in stage.records()] == ["a"]
    assert len(stage.all("elected")) == 1 + (struck != "follower")
    assert core.serving == (struck == "all") != core.membership.has_wrong_clock
    stage.world.machines[sites[2]].core.service.submit(chain("b"), FIRST_OPERATOR)
    stage.until("admitted", job="b")


@pytest.mark.parametrize("large_mb", [16, 0], ids=["sent", "fetched"])
def test_a_product_is_delivered_though_its_two_sites_do_not_hear_the_station_that_has_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, large_mb: int
) -> None:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    sites, deaf = stage.world.fleet.sites, stage.ground_control.state.membership.product_sites("a")[:2]
    drop(stage, lambda sender, to: sender not in sites and to in deaf)
    assert stage.until("stored", node="punta-arenas", job="a")
    stage.run(HOUR_S)
    assert stage.record("a").status == "delivered"


def test_a_product_is_delivered_over_limited_lines_though_its_two_sites_do_not_hear_its_station(
    tmp_path: Path,
) -> None:
    near_punta_arenas = job("b", ("cap", "capture"), lon=-70)
    near_punta_arenas["steps"][0]["lat"] = -50
    stage = Stage(tmp_path, chain("first"), near_punta_arenas, shape="ground", gap_s=HOUR_S)
    stage.until("delivered", job="first")
    stage.strike("reboot", "svalbard", "oregon", for_s=600)  # So that another site leads.
    stage.until("booked", job="b")
    sites, deaf = stage.world.fleet.sites, stage.plan("b").sites
    assert stage.leader() not in deaf
    drop(stage, lambda sender, to: sender not in sites and to in deaf)
    assert stage.until("stored", node="punta-arenas", job="b")
    stage.run(HOUR_S)
    assert stage.record("b").status == "delivered"
