"""A piece that is left with one holder on the ground, and waits long for another."""

from pathlib import Path

from overfly.audit.custody import ON_GROUND_S
from tests.known_issues.marks import known_issue_with_control, promised
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, job
from tests.swarm.uneven import slow_down_disks


@known_issue_with_control("a site sends pieces only to other sites, unless the fleet has [ground]")
def test_the_only_site_that_runs_gives_a_plain_station_the_second_copy_of_a_piece(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000, deadline_s=43_200), shape="dense")
    stage.until("booked")
    holder, lost, slow = stage.world.fleet.sites
    stage.strike("dropout", lost)
    if is_triggered:
        stage.lag(slow, 2 * ON_GROUND_S)
    stage.run(120)
    [(piece, data)] = cut(stage.plan("a").tasks[0].output, b"1", 1, 10, {}, 9e4)
    core = stage.world.machines[holder].core
    core.arrived(core.store.take(piece, data, "s-000"))
    stage.run(ON_GROUND_S)
    with promised():
        assert len(stage.holders("a", "cap")) == 2


class SlowDisks(Stage):
    sync_s = 0.0

    def prepare(self) -> None:
        slow_down_disks(self.world, lambda _: self.sync_s)


@known_issue_with_control(
    "a site whose disk is saturated takes a piece that has lost a copy in turn with the rest"
)
def test_a_piece_that_has_lost_its_copy_in_orbit_soon_has_another_though_disks_are_slow(
    tmp_path: Path, is_triggered: bool
) -> None:
    jobs = (job(f"j{i}", ("cap", "capture"), size_mb=6000, deadline_s=43_200, lon=i - 140) for i in range(10))
    stage = SlowDisks(tmp_path, *jobs, shape="dense")
    stage.until("booked")
    stage.sync_s = 30 if is_triggered else 0
    stage.run(1500)
    fleet = stage.world.fleet
    in_orbit = {
        name for i in range(10) for name in stage.holders(f"j{i}", "cap") if not fleet.is_station(name)
    }
    stage.strike("dropout", *sorted(in_orbit), for_s=600)
    problems = stage.judge().problems
    with promised():
        assert not [problem for problem in problems if problem.startswith("promise-2.second-copy")]
