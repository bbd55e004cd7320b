"""A cluster whose contacts all come up seconds late, as they do on a fast clock when a host's handshakes coincide."""

from pathlib import Path

import pytest

from overfly.dtn.custody import Custody
from overfly.model.messaging.messages import Telemetry
from overfly.simulation import radios
from overfly.simulation.machine import Machine
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_late_is_not_lost import count_calls

LATE_S = 14
MOSAIC = ("a", "capture"), ("b", "capture"), ("c", "capture"), ("join", "mosaic", "a", "b", "c")


@pytest.fixture(autouse=True)
def late_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    monkeypatch.setattr(radios, "HANDSHAKE_S", LATE_S)


def lag_s(stage: Stage) -> float:
    return stage.ground_control.sequencer.state.performance.lag_s


def test_no_plan_breaks_and_no_piece_leaves_its_route(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """With the guards of the fleet file, these 40 jobs need 35 repairs."""
    is_off_plan = count_calls(monkeypatch, Custody, "_send", lambda _, it, __: it.source_route.detours > 0)
    jobs = [job(f"j{n}", *MOSAIC, lon=-180 + n * 37 % 120, size_mb=3000, deadline_s=20000) for n in range(40)]
    stage = Stage(tmp_path, *jobs, shape="dense", gap_s=120)
    stage.keeps_every_promise()
    assert len(stage.all("delivered")) == len(jobs) and not stage.all("replanned")
    assert is_off_plan[True] <= is_off_plan[False] / 100


def lagging(tmp_path: Path) -> Stage:
    """Return a cluster that has learned its lag from a few jobs."""
    stage = Stage(tmp_path, *(chain(f"j{n}", lon=10 * n) for n in range(8)), shape="dense", gap_s=400)
    stage.run(4000)
    assert lag_s(stage) == LATE_S
    return stage


def test_a_new_leader_knows_the_lag_before_any_satellite_has_reported(tmp_path: Path) -> None:
    stage = lagging(tmp_path)
    stage.strike("blackout", *(satellite.name for satellite in stage.world.fleet.satellites), for_s=3600)
    stage.strike("reboot", stage.leader(), for_s=3600)
    stage.until("elected")
    stage.run(300)
    assert lag_s(stage) == LATE_S


def test_the_guards_shrink_again_once_contacts_come_up_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = lagging(tmp_path)
    monkeypatch.setattr(radios, "HANDSHAKE_S", 0.2)
    stage.run(3600)
    for number in range(30):
        assert stage.ask(stage.leader(), "submit", f"k{number}", chain(f"k{number}", lon=number)).code == 201
        stage.run(120)
    assert lag_s(stage) == 0


def test_a_satellite_cannot_make_the_guards_longer_than_the_policy_allows(tmp_path: Path) -> None:
    stage = lagging(tmp_path)
    for _ in range(200):
        stage.downlink(Telemetry(stage.world.fleet.satellites[0].name, 0, stage.now_s, (), (), lag_s=1e6))
        stage.run(1)
    assert LATE_S < lag_s(stage) <= stage.world.fleet.policy.lag.most_s


def test_a_job_is_admitted_even_if_no_contact_has_room_for_the_longer_guards(tmp_path: Path) -> None:
    policy = "[policy.lag]\nopening = 1000\n"
    stage = Stage(
        tmp_path, *(chain(f"j{n}", lon=10 * n) for n in range(8)), shape="dense", gap_s=400, policy=policy
    )
    stage.run(4000)
    assert lag_s(stage) == LATE_S and len(stage.all("admitted")) == 8
