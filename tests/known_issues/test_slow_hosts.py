"""Hosts that are far too slow for a clock that cannot slow."""

from pathlib import Path

from overfly.ground.network.messages import Forward
from overfly.model.plan import Output
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut
from tests.simulation.stage import Stage, chain
from tests.simulation.test_stalls import with_slow_syncs


@known_issue_with_control(
    "a job's deadline and grace run on while lagging satellites miss every access window"
)
def test_satellites_that_lag_for_hours_fail_no_job(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("admitted")
    lags_until_s = stage.record("a").due_s + stage.world.fleet.policy.repair.grace_s + 3600
    while not stage.record("a").ended:
        for satellite in stage.world.fleet.satellites if is_triggered and stage.now_s < lags_until_s else ():
            stage.world.machines[satellite.name].stay_busy(595)
        stage.run(600)
    with promised():
        assert stage.record("a").status == "delivered"


@known_issue_with_control("a host that runs none of a site's processes for a second looks paused")
def test_a_leader_keeps_its_term_though_its_stand_in_is_starved_too(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(600)
    machine = stage.world.machines[stage.leader()]
    if is_triggered:
        machine.core.membership.stand_in.look = dict
    machine.stay_busy(3 * machine.speed)
    stage.run(10 * machine.speed)
    with promised():
        assert len(stage.all("elected")) == 1


@known_issue_with_control(
    "a starting station cannot tell a piece that it wrote too late from one that it stored"
)
def test_a_station_holds_only_pieces_that_it_has_logged_as_stored(tmp_path: Path, is_triggered: bool) -> None:
    stage, machine = with_slow_syncs(tmp_path)
    [(piece, data)] = cut(Output("x", "cap", 1), b"1", 1, 10, {}, 9000)
    for _ in range(1 if is_triggered else 2):
        machine.core.handle(Forward("punta-arenas", piece, data))
    del machine.disk.sync
    machine.disk.sync()
    stage.strike("reboot", machine.name, for_s=1)
    stage.run(120)
    assert len(stage.all("started", node=machine.name)) == 2
    with promised():
        assert stage.all("stored", job="x", node=machine.name) or not stage.all("kept", job="x")
