"""A station that is alive but behind is a delay, and no failure."""

import json
from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.model.messaging.messages import MissedContact, Telemetry
from overfly.model.timeouts import CALL_WALL_S, LEADER_WALL_S, STUCK_WALL_S
from overfly.simulation.run import simulate
from overfly.simulation.timeline import NOMINAL_SPEED
from overfly.workloads.faults import Kind
from overfly.workloads.generate import make_workload
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import write_workload
from tests.fleets import SMALL
from tests.simulation.stage import Stage, chain

LONG_LAG_S = LEADER_WALL_S * NOMINAL_SPEED


@pytest.mark.parametrize("shape", ["dense", "ground"])
@pytest.mark.parametrize("which", [slice(0, 1), slice(1, 2), slice(None)], ids=["leader", "other", "all"])
def test_busy_stations_cause_no_election_and_none_is_taken_for_lost(
    tmp_path: Path, shape: str, which: slice
) -> None:
    stage = Stage(tmp_path, chain(), shape=shape)
    stage.until("booked")
    stations = sorted((s.name for s in stage.world.fleet.stations), key=lambda name: name != stage.leader())
    memberships = [stage.world.machines[name].core.membership for name in stations]
    stage.run(300)
    places = [membership.places() for membership in memberships]
    for _ in range(4):
        for name in stations[which]:
            stage.lag(name, LONG_LAG_S)
        stage.run(LONG_LAG_S + 1)
        assert [membership.places() for membership in memberships] == places
    stage.run(600)
    assert len(stage.all("elected")) == 1 and not stage.all("failure", kind="station_silent")
    assert {event["node"] for event in stage.all("failure", kind="overrun")} == set(stations[which])
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_leader_whose_loop_never_comes_round_is_replaced(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    stuck = stage.leader()
    stage.lag(stuck, 7200)
    stage.run((STUCK_WALL_S + CALL_WALL_S) * NOMINAL_SPEED)
    assert stage.all("elected")[-1]["node"] != stuck
    assert stage.keeps_every_promise().figures["delivered"] == 1


@pytest.mark.parametrize("kind", ["pause", "reboot"])
def test_nobody_speaks_for_a_busy_leader_that_then_fails(tmp_path: Path, kind: Kind) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    leader = stage.leader()
    stage.lag(leader, LONG_LAG_S)
    stage.run(100)
    stage.strike(kind, leader, for_s=3600)
    stage.run(CALL_WALL_S * NOMINAL_SPEED)
    assert stage.all("elected")[-1]["node"] != leader
    stage.keeps_every_promise()


@pytest.mark.parametrize("was_busy", [True, False])
def test_passes_that_a_busy_station_misses_do_not_count_against_its_antennas(
    tmp_path: Path, was_busy: bool
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    station = stage.world.fleet.sites[-1]
    if was_busy:
        stage.lag(station, LONG_LAG_S)
    stage.run(100)
    for witness in stage.world.fleet.satellites[:2]:
        stage.downlink(Telemetry(witness.name, 0, stage.now_s, (), (MissedContact(station, stage.now_s),)))
    assert (station in stage.ground_control.state.detector.down) != was_busy


def test_charged_work_shows_overload_and_one_seed_still_gives_one_record(tmp_path: Path) -> None:
    write_workload(tmp_path / "jobs", make_workload(3, 40, 0.01, max_tiles=2, deadline_s=43_200))

    def play(name: str, speed: float, cores: int) -> tuple[float, list[bytes]]:
        simulate(Scenario(SMALL, tmp_path / "jobs", None, tmp_path / name), 1, cores=cores, speed=speed)
        assert check(tmp_path / name).violations == []
        logs = [path.read_bytes() for path in sorted((tmp_path / name / "events").iterdir())]
        events = map(json.loads, b"".join(logs).splitlines())
        return max(event["t"] for event in events if event["event"] == "booked"), logs

    slow, fast = play("slow", 60, 1), play("fast", 2000, 1)
    assert fast[0] > 5 * slow[0]
    assert play("again", 2000, 3) == fast
