"""Promise 5: a failure event states what was observed, and blames no node that had no part in it."""

from pathlib import Path

import pytest

from overfly.model.variation import Variation
from overfly.simulation.machine import Machine
from tests.simulation.stage import Stage, chain


def test_a_delivery_that_is_held_up_names_no_healthy_site_that_had_no_part_in_it(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000))
    stage.until("computed", step="ortho")
    leader, sites = stage.leader(), set(stage.world.fleet.sites)
    landings = {transfer.destination for transfer in stage.plan("a").transfers}
    assert leader not in landings
    stopped = [leader, *sorted(sites - landings - {leader})[:2]]
    stage.strike("pause", *stopped, for_s=7200)
    stage.keeps_every_promise()
    named = [set(event["about"]) for event in stage.all("failure", kind="delivery_held_up")]
    assert named
    assert not any(sites <= about for about in named)


def test_a_host_that_keeps_up_logs_no_overrun(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """A simulated host is never behind. A mistake in pacing is planted, which brings a piece after its deadline."""
    stage = Stage(tmp_path, chain())
    stage.until("computed", step="ortho")
    late = list[str]()

    def just_missed(machine: Machine, _: float) -> float:
        late.append(machine.name)
        return machine.now() - 1

    monkeypatch.setattr(Machine, "store_deadline_s", just_missed)
    stage.run(stage.plan("a").delivery_s - stage.now_s)
    assert late
    assert not stage.all("failure", kind="overrun")


def test_the_route_of_a_piece_that_is_only_late_is_not_blamed(tmp_path: Path) -> None:
    """Steps are slow, but links keep their rates and no node fails. Several worlds vary who reports first."""
    blamed = set[str]()
    for seed in range(6):
        slow = Variation(seed, step_time=(1, 3))
        stage = Stage(
            tmp_path / str(seed), *map(chain, "abcdef"), shape="sites-only", gap_s=30, variation=slow
        )
        assert stage.judge().figures["delivered"] == 6
        blamed.update(node for event in stage.all("failure", kind="plan_broken") for node in event["about"])
    assert not blamed & set(stage.world.fleet.sites)
