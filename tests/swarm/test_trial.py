"""A trial waives no rule of the check, and its own invariants bite."""

from itertools import permutations
from pathlib import Path

import pytest

from overfly.ground.jobs.setbacks import Setbacks
from overfly.simulation.noise import Noise
from overfly.simulation.terrestrial import Cut
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.simulation.stage import SUBMITTED_S, chain
from tests.swarm.trial import Trial


@pytest.mark.parametrize("is_logged", [True, False])
def test_a_late_job_must_be_named_in_spite_of_noise(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_logged: bool
) -> None:
    if not is_logged:
        monkeypatch.setattr(Setbacks, "log", lambda *_: None)
    workload = [Submission(SUBMITTED_S, chain(deadline_s=3000))]
    trial = Trial(tmp_path, "five-sites", workload, noise=Noise(0, 0, 0, 0, until_s=0))
    for site in trial.world.fleet.sites:
        trial.inject(Fault(SUBMITTED_S - 1, "reboot", site, for_s=4000))
    assert [problem.split(":")[0] for problem in trial.judge().problems] == ["promise-5.late"] * (
        not is_logged
    )


@pytest.mark.parametrize("is_cut", [True, False])
def test_a_piece_may_cross_a_cut_only_by_a_link_that_is_open(tmp_path: Path, is_cut: bool) -> None:
    trial = Trial(tmp_path, "five-sites", [Submission(SUBMITTED_S, chain())])
    stations = [station.name for station in trial.world.fleet.stations]
    links = frozenset(permutations(stations, 2) if is_cut else ())
    for station in stations:
        trial.cut([station], Cut(links, spares_records=True), for_s=4 * 3600)
    held = trial.world.terrestrial.cuts.copy()
    trial.world.terrestrial.cuts.clear()  # So the network leaks.
    trial.run(3 * 3600)
    trial.world.terrestrial.cuts += held
    assert any("across the isolate" in problem for problem in trial.judge().problems) == is_cut
