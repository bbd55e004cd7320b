"""A satellite's disk is too slow to make a piece durable in time."""

from functools import partial
from pathlib import Path

from overfly.model.jobs.plan import Output
from overfly.runtime.node.ports import store_deadline_s
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut
from tests.simulation.stage import Stage, chain


@known_issue_with_control("only a station keeps a late piece until it comes again")
def test_a_satellite_whose_syncs_are_slow_stores_a_piece_that_comes_again(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(100)
    fleet = stage.world.fleet
    machine = stage.world.machines[fleet.satellites[0].name if is_triggered else stage.leader()]

    def slow_sync() -> None:
        stage.world.timeline.now_s += 0.5 * machine.speed

    machine.disk.sync, machine.store_deadline_s = slow_sync, partial(store_deadline_s, machine)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for _ in range(3):
        machine.core.store.take(piece, data, fleet.satellites[1].name, closes_s=stage.now_s + 600)
    with promised():
        assert stage.all("stored", job="x")
