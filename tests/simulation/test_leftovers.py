"""The check for leftovers reads every shard that can still run or that the leader relies on, and no other."""

from pathlib import Path

from tests.simulation.stage import Stage, chain
from tests.swarm.invariants import leftovers


def test_what_a_leader_knew_when_it_was_paused_for_good_is_not_laid_to_its_successor(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(190)
    frozen, leader = stage.submissions, stage.leader()
    while not frozen:
        stage.run(0.01)
    assert f"{leader} still has admissions: ['a']" in leftovers(stage.world)
    stage.strike("pause", leader)
    assert stage.keeps_every_promise().figures["delivered"] == 1

    stage.submissions.update(frozen)
    assert list(leftovers(stage.world)) == [f"{stage.leader()} still has admissions: ['a']"]
