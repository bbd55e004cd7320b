"""A plug-in takes far longer than its slot, at a node that is well. That costs time, and nothing else."""

from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest

from overfly.imaging import imager, registry
from overfly.imaging.operations import mosaic
from overfly.model.policy import RepairPolicy
from overfly.simulation.plug_ins import SimulatedPlugIns
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import SUBMITTED_S, Stage, job

POLICY = "[op.mine]\nmb_per_s = 40\noutput_ratio = 1"
FEW_TRIES = "repair.max_reruns = 1\n"
ONE_TILE = ("cap", "capture"), ("mine", "mine", "cap")


def overrun_by(monkeypatch: pytest.MonkeyPatch, late_s: float) -> list[float]:
    """Have every call of the plug-in end `late_s` after its slot. Return a list that gains an entry for each."""
    run, calls = SimulatedPlugIns.run, list[float]()
    points = EntryPoints([EntryPoint("mine", "", registry.GROUP)])
    monkeypatch.setattr(
        SimulatedPlugIns,
        "run",
        lambda self, call, due_s: calls.append(due_s) or run(self, call, due_s + late_s),
    )
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: points)
    monkeypatch.setattr(imager, "find_operation", lambda _: mosaic)
    return calls


def play_to_the_end(stage: Stage, key: str) -> str:
    """Return the status with which the job ends."""
    stage.until("booked", job=key)
    while not stage.record(key).ended:
        stage.run(600)
    return stage.record(key).status


@pytest.mark.parametrize("after_s", [0, 40, 80], ids="{} s after a sweep".format)
@pytest.mark.parametrize("mb_per_s", [40, 0.2], ids=["short slot", "long slot"])
def test_a_step_at_a_station_is_let_finish(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, after_s: float, mb_per_s: float
) -> None:
    calls, own = overrun_by(monkeypatch, 3000), reader("west", op="mine", deadline_s=3 * 86400)
    stage = Reading(tmp_path, own, at_s=3600 + after_s, policy=POLICY.replace("40", str(mb_per_s)))
    assert (play_to_the_end(stage, "joined"), len(calls)) == ("delivered", 1)


@pytest.mark.parametrize("after_s", [100, 700, 1500])
def test_a_new_leader_lets_it_finish_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, after_s: float
) -> None:
    calls, own = overrun_by(monkeypatch, 3000), reader("west", op="mine", deadline_s=3 * 86400)
    stage = Reading(tmp_path, own, at_s=3600, policy=POLICY)
    stage.until("failure", kind="overrun", work="plug_in")
    stage.run(after_s)
    stage.ground_control.term.resign()
    assert (play_to_the_end(stage, "joined"), len(calls)) == ("delivered", 1)


def test_a_step_is_run_again_if_its_station_fails_meanwhile(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls, own = overrun_by(monkeypatch, 3000), reader("west", op="mine", deadline_s=3 * 86400)
    stage = Reading(tmp_path, own, at_s=3600, policy=POLICY)
    station = stage.until("failure", kind="overrun", work="plug_in")["node"]
    stage.run(1000)
    stage.strike("dropout", station)
    stage.until("delivered", job="joined")
    assert len(calls) == 2


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
def test_a_step_that_makes_its_job_late_is_let_finish(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shape: str
) -> None:
    calls, own = overrun_by(monkeypatch, 12_000), job("a", *ONE_TILE, deadline_s=7200)
    stage = Stage(tmp_path, own, policy=POLICY, shape=shape)
    assert (play_to_the_end(stage, "a"), len(calls)) == ("delivered", 1)


def test_repairs_around_an_overrun_use_up_no_tries(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The other tile is captured again, for an aggregator that suits the later end."""
    own = job("a", *ONE_TILE, ("other", "capture"), ("join", "mosaic", "mine", "other"), deadline_s=86400)
    calls, stage = overrun_by(monkeypatch, 12_000), Stage(tmp_path, own, policy=FEW_TRIES + POLICY)
    assert (play_to_the_end(stage, "a"), len(calls)) == ("delivered", 1)
    assert len(stage.all("captured", step="other")) > 1


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
def test_a_step_that_never_ends_does_not_hold_its_job_for_ever(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, shape: str
) -> None:
    overrun_by(monkeypatch, 10**7)
    stage = Stage(tmp_path, job("a", *ONE_TILE, deadline_s=7200), policy=POLICY, shape=shape)
    stage.run(SUBMITTED_S + 7200 + RepairPolicy().grace_s + 600)
    assert stage.record("a").status == "failed"
