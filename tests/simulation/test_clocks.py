"""At speed 1, clocks may differ by more than ground control's timeouts last. That costs nothing."""

from functools import partial, partialmethod
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.dtn.store import Store
from overfly.ground.records.schema import JOB
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.errors import Unreadable
from overfly.model.jobs.plan import Output
from overfly.model.messaging.messages import Poll
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.satellite.worker import SWEEP_S
from tests.pieces import cut
from tests.simulation.stage import chain
from tests.simulation.test_ground_processing import two_tiles
from tests.simulation.test_quotas import Services, later, outcomes
from tests.simulation.test_shards import owner
from tests.swarm.trial import Trial
from tests.swarm.uneven import Clocks


class Skewed(Services):
    def prepare(self) -> None:
        self.clocks = Clocks(self.world)


@pytest.fixture
def stage(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Skewed:
    monkeypatch.setattr(Trial, "__init__", partialmethod(Trial.__init__, speed=1))
    return Skewed(tmp_path, policy="shards.count = 2")


@pytest.mark.parametrize("ahead_s", [-6, -1.2, 1.2, 6])
def test_every_site_admits_jobs_though_the_leaders_clock_differs(stage: Skewed, ahead_s: float) -> None:
    stage.clocks.ahead_s[stage.leader()] = ahead_s
    stage.run(20)
    assert outcomes(stage.submit(FIRST_OPERATOR, [chain("hopeless", deadline_s=1)])) == {409: 1}
    assert outcomes(stage.submit(FIRST_OPERATOR, later("j", 10))) == {201: 10}


@pytest.mark.parametrize("ahead_s", [-6, 1.2, 6])
def test_a_shard_repairs_its_jobs_though_its_clock_differs_from_the_sequencers(
    stage: Skewed, ahead_s: float
) -> None:
    for shard in stage.shards():
        stage.clocks.ahead_s[shard.name] = ahead_s
    stage.run(20)
    station = stage.world.fleet.stations[-1].name
    job = chain(size_mb=100, not_before_s=1500)
    for number in range(30):
        job["steps"][0] |= {"lat": -50, "lon": -76 + number}
        stage.submit(FIRST_OPERATOR, [job | {"key": (key := f"j{number}")}])
        if any(transfer.route[-1].to == station for transfer in stage.plan(key).transfers):
            break
    stage.strike("dropout", station)
    stage.run(120)
    assert stage.all("replanned", job=key)


@pytest.mark.parametrize(
    "steps_s",
    [
        pytest.param((1.5, 1, 2), id="0.5 s back"),
        pytest.param((1.5, -1.5, 0), id="3 s back"),
    ],
)
def test_a_shards_time_follows_its_sequencers_and_never_goes_back(
    stage: Skewed, steps_s: tuple[float, ...]
) -> None:
    shard, times_s = owner(stage, "first"), list[float]()
    for ahead_s in steps_s:
        stage.clocks.ahead_s[shard.name] = ahead_s
        for _ in range(50):
            stage.run(0.1)
            times_s.append(shard.core.state.now_s)
        assert times_s[-1] == pytest.approx(stage.now_s, abs=0.25)
    assert times_s == sorted(times_s)


def test_a_clock_that_is_set_back_on_a_shards_host_costs_only_that_host(stage: Skewed) -> None:
    host, leader = owner(stage, "first").name, stage.leader()
    for ahead_s in (1.5, -1.5, 0):
        stage.clocks.ahead_s[host] = ahead_s
        stage.run(5)
        times_s = [shard.core.state.now_s for shard in stage.shards()]
        assert times_s == pytest.approx([stage.now_s] * 2, abs=0.25)
    assert {event["site"] for event in stage.all("shard_lost")} <= {host}
    assert [event["node"] for event in stage.all("elected")] == [leader]
    assert not stage.all("replanned") and not stage.record("first").ended
    assert outcomes(stage.submit(FIRST_OPERATOR, later("j", 10))) == {201: 10}


@pytest.mark.parametrize("back_s", [3, 9])
def test_a_leader_whose_clock_is_set_back_a_little_keeps_its_term(stage: Skewed, back_s: float) -> None:
    leader = stage.leader()
    for ahead_s in (back_s / 2, -back_s / 2):
        stage.clocks.ahead_s[leader] = ahead_s
        stage.run(20)
    assert [event["node"] for event in stage.all("elected")] == [leader]
    assert not stage.all("shard_lost") and not stage.all("failure")
    assert outcomes(stage.submit(FIRST_OPERATOR, later("j", 10))) == {201: 10}


def test_a_leader_whose_clock_has_jumped_ahead_writes_nothing(stage: Skewed) -> None:
    name, leader = stage.leader(), stage.ground_control
    machine, jumped_s = stage.world.machines[name], stage.now_s + 12 * 3600
    stage.clocks.ahead_s[name] = 12 * 3600
    machine.core.membership.stepped_s = lambda: jumped_s
    leader.term.spawn(partial(leader.sequencer.writer.write, {}, (JOB + "first",)))
    assert not leader.term.is_open
    stage.run(20)
    assert stage.leader() != name and not stage.record("first").ended


def test_a_leader_whose_clock_has_jumped_ahead_tells_no_satellite_that_time(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The satellites of its own host have jumped too, and would take that for proof that their data has expired."""
    name, uplinks = stage.leader(), stage.ground_control.sequencer.watch._uplinks
    monkeypatch.setattr(uplinks, "tell", tell := Mock())
    satellite, jumped_s = stage.world.fleet.satellites[0].name, stage.now_s + 12 * 3600
    uplinks.send(satellite, Poll())
    stage.clocks.ahead_s[name] = 12 * 3600
    stage.world.machines[name].core.membership.stepped_s = lambda: jumped_s
    uplinks.send(satellite, Poll())
    assert tell.call_count == 1


def test_nothing_expires_at_a_station_while_its_clock_is_far_ahead(stage: Skewed) -> None:
    station = stage.world.fleet.stations[-1].name
    store = stage.world.machines[station].core.store
    assert store.expiry_clock() == pytest.approx(stage.now_s)
    stage.clocks.ahead_s[station] = 12 * 3600
    for _ in range(40):
        assert store.expiry_clock() <= stage.now_s
        stage.run(0.1)


def cut_off_with_a_clock_two_days_ahead(stage: Skewed, station: str, for_s: float) -> None:
    stage.isolate(station, for_s=for_s)
    stage.run(5)
    stage.clocks.ahead_s[station] = 48 * 3600
    stage.run(for_s - 10)


@pytest.mark.parametrize("which", [1, -1], ids=["site", "plain station"])
def test_a_station_that_is_cut_off_deletes_no_unreadable_piece_by_a_clock_that_is_ahead(
    stage: Skewed, monkeypatch: pytest.MonkeyPatch, which: int
) -> None:
    station = stage.world.fleet.stations[which].name
    machine = stage.world.machines[station]
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9e4)
    held = machine.core.store.take(piece, data, "s-000")
    monkeypatch.setattr("overfly.dtn.store.UNREADABLE_S", 0)
    monkeypatch.setattr("overfly.dtn.store.UNREADABLE_WALL_S", 1)
    monkeypatch.setattr(Store, "_checked", Mock(side_effect=Unreadable("Input/output error")))
    machine.core.store.read(held)
    stage.until("set_aside")
    cut_off_with_a_clock_two_days_ahead(stage, station, 60)
    assert not stage.all("released", job="x")
    assert machine.core.store.read_unchecked(held) == data


def test_a_station_that_is_cut_off_drops_no_step_by_a_clock_that_is_ahead(tmp_path: Path) -> None:
    stage = Skewed(tmp_path, shape="ground")
    stage.submit(FIRST_OPERATOR, [two_tiles() | {"not_before_s": 7200}])
    [station] = (task.node for task in stage.plan("a").tasks if task.output.step == "join")
    core = stage.world.machines[station].core
    stage.run(10)
    assert "a" in core.jobs()
    cut_off_with_a_clock_two_days_ahead(stage, station, 2 * SWEEP_S)
    assert "a" in core.jobs()


def test_a_small_jump_of_the_leaders_clock_costs_no_shard_at_any_phase(stage: Skewed) -> None:
    leader = stage.leader()
    for _ in range(25):
        for ahead_s, for_s in ((1.5, 5), (0, 5.02)):
            stage.clocks.ahead_s[leader] = ahead_s
            stage.run(for_s)
    assert not stage.all("shard_lost") and not stage.all("failure")


def with_a_bare_majority(folder: Path, patch: pytest.MonkeyPatch, shape: str) -> Skewed:
    patch.setattr(Trial, "__init__", partialmethod(Trial.__init__, speed=1))
    stage = Skewed(folder, shape=shape)
    sites = stage.world.fleet.sites
    stage.strike("reboot", *sites[len(sites) // 2 + 1 :])
    stage.run(10)
    return stage


def jump(stage: Skewed, station: str, by_s: float) -> None:
    stage.clocks.ahead_s[station] += by_s
    membership, jumped_s = stage.world.machines[station].core.membership, stage.clocks.read(station)
    membership.stepped_s = lambda: jumped_s


@pytest.mark.parametrize(("shape", "ahead_s"), [("dense", 15), ("dense", 2e5), ("five-sites", 2e5)])
def test_sites_that_are_down_do_not_help_a_leader_whose_clock_is_ahead_to_a_new_term(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shape: str, ahead_s: float
) -> None:
    stage = with_a_bare_majority(tmp_path, monkeypatch, shape)
    leader = stage.leader()
    jump(stage, leader, ahead_s)
    stage.run(30)
    assert len(stage.all("elected")) == 1 and not stage.world.machines[leader].core.leads


@pytest.mark.parametrize(("gain_s", "still_leads"), [(0.05, True), (2, False)])
def test_the_leader_of_a_bare_majority_resigns_once_its_clock_has_drifted_far(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, gain_s: float, still_leads: bool
) -> None:
    stage = with_a_bare_majority(tmp_path, monkeypatch, "dense")
    leader = stage.leader()
    for _ in range(600):
        stage.clocks.ahead_s[leader] += gain_s / 10
        stage.run(0.1)
    assert len(stage.all("elected")) == 1 and stage.world.machines[leader].core.leads == still_leads


@pytest.mark.parametrize("trouble", ["resignation", "jump"])
def test_a_bare_majority_whose_clocks_agree_soon_has_a_leader_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, trouble: str
) -> None:
    stage = with_a_bare_majority(tmp_path, monkeypatch, "dense")
    if trouble == "jump":
        for station in stage.world.fleet.stations:
            jump(stage, station.name, 60)
    else:
        stage.ground_control.term.resign()
    stage.run(FROZEN_WALL_S)
    assert len(stage.all("elected")) == 2
    assert outcomes(stage.submit(FIRST_OPERATOR, later("j", 2))) == {201: 2}
