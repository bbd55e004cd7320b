"""The fleet's level rises once every host runs this release, and a host of an earlier one is then kept out."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from overfly.model.principal import FIRST_OPERATOR
from overfly.model.releases import OLDEST, THIS_RELEASE
from tests.simulation.stage import Stage, chain
from tests.swarm.upgrading import of_the_release_before

LAST = "orbit-1"


@pytest.fixture
def stage(tmp_path: Path) -> Iterator[Any]:
    """Every host has been upgraded but `LAST`, and the leader has had time to hear that."""
    with of_the_release_before(Stage) as mixed:
        stage = mixed(tmp_path, chain("a"), chain("b"), gap_s=3400, policy="shards.count = 3")
        stage.upgrade(*set(stage.hosts.values()) - {LAST})
        wait(stage, 3700)
        yield stage


def wait(stage: Stage, for_s: float) -> None:
    stage.world.timeline.run_until(stage.now_s + for_s)


def finish_without(stage: Stage, *hosts: str) -> Any:
    answer = stage.world._ask(
        stage.leader(), lambda core, *_: core.operators.finish_upgrade(hosts, FIRST_OPERATOR)
    )
    while not answer.done:
        wait(stage, 1)
    return answer.result()


def shard_sites(stage: Stage) -> set[str]:
    return {owner.seat.site for owner in stage.ground_control.sequencer.shards}


def test_new_behaviour_begins_with_the_last_host_and_outlasts_every_site(stage: Any) -> None:
    assert stage.level == OLDEST and shard_sites(stage) == {stage.leader()}
    stage.upgrade(LAST)
    stage.until("level_raised")
    stage.until("elected")
    assert len(shard_sites(stage)) > 1 and not stage.all("failure")
    stage.strike("reboot", *stage.world.fleet.sites, for_s=60)
    stage.until("elected")
    assert stage.ground_control.state.level == THIS_RELEASE
    stage.keeps_every_promise()


def test_a_dead_satellite_is_vouched_for_by_its_host(stage: Any) -> None:
    stage.strike("dropout", stage.nodes_of(LAST)[0])
    stage.upgrade(LAST)
    assert stage.until("level_raised")["without"] == []


def test_a_host_that_has_gone_back_unheard_holds_the_level(stage: Any) -> None:
    stage.until("delivered")
    wait(stage, 3 * 3600)
    stage.old.update(stage.nodes_of("orbit-0"))
    stage.upgrade(LAST)
    wait(stage, 3 * 3600)
    assert stage.level == OLDEST


def test_an_operator_goes_on_without_a_host_only_if_it_is_down_and_it_is_then_kept_out(stage: Any) -> None:
    lost = next(site for site in stage.world.fleet.sites if site != stage.leader())
    stage.old.add(lost)
    stage.upgrade(LAST)
    wait(stage, 3600)
    assert finish_without(stage, lost).code == 409
    stage.strike("reboot", lost, for_s=7200)
    wait(stage, 3600)
    assert lost in finish_without(stage).reason and stage.level == OLDEST
    finish_without(stage, lost)
    assert stage.level == THIS_RELEASE
    wait(stage, 7200)
    assert lost in stage.ground_control.state.down()
    stage.upgrade(lost)
    wait(stage, 1800)
    assert lost not in stage.ground_control.state.down()
