"""The nemesis stays within the faults that the promises cover."""

from pathlib import Path
from random import Random

from overfly.workloads.faults import Fault
from tests.simulation.stage import Stage, chain
from tests.swarm.nemesis import Nemesis


def test_it_erases_no_second_site_of_three_until_the_first_has_caught_up(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    nemesis = Nemesis(stage, Random(0), span_s=1e12)  # Its own faults lie far beyond this test.
    stage.run(10)
    paused, first, second = stage.world.fleet.sites
    stage.strike("pause", paused, for_s=7200)
    for site, wait_s in ((first, 3600), (second, 7200), (second, 0)):
        nemesis.offer(Fault(stage.now_s, "dropout", site, for_s=10))
        stage.run(wait_s)
    _, erased, erased_next = stage.faults
    assert (erased.node, erased_next.node) == (first, second) and erased_next.at > erased.at + 7200
