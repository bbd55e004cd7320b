"""A trial waives no rule of the check, and its own invariants bite."""

from itertools import permutations
from pathlib import Path

import pytest

from overfly.audit.context import Audit
from overfly.audit.record import read_record
from overfly.audit.service import was_given_up
from overfly.ground.jobs.collection import Collection
from overfly.ground.jobs.setbacks import Setbacks
from overfly.ground.sequencer.fleet_versions.draining import Draining
from overfly.simulation.noise import Noise
from overfly.simulation.terrestrial import Cut
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.new_orbits import Shift
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.swarm.trial import Trial, without_announced_outages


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


def test_a_product_that_lies_at_two_sites_for_hours_breaks_an_invariant_though_its_job_is_on_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, delivery = Stage(tmp_path, chain(deadline_s=20_000)), Collection.delivery
    monkeypatch.setattr(Collection, "delivery", lambda it: delivery(it) if stage.now_s > 10_000 else None)
    assert any(problem.startswith("undelivered") for problem in stage.judge().problems)


@pytest.mark.parametrize("is_heeded", [True, False])
def test_a_leaving_node_that_is_gone_for_good_is_given_up_and_must_then_retire(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_heeded: bool
) -> None:
    if not is_heeded:
        monkeypatch.setattr(Draining, "_is_drained", lambda *_: False)
    stage = Stage(tmp_path, chain(), shape="sparse", shifts=[Shift(100, 1000, {}, leaving=["3"])])
    stage.strike("dropout", "3")
    assert stage.judge().problems[:1] == ["settling: version 2 is unsettled"] * (not is_heeded)
    record = read_record(tmp_path / "record")
    assert was_given_up(Audit(record), "3") == is_heeded
    record.faults = []
    assert not was_given_up(Audit(record), "3"), "a node that can be reached must be drained"


def test_only_a_job_that_has_been_moved_for_an_outage_may_be_improved_in_a_calm_run() -> None:
    def replanned(t: float, job: str, cause: str, node: str = "s-000") -> dict[str, object]:
        return {"t": t, "event": "replanned", "job": job, "cause": cause, "about": [node]}

    early = [replanned(1, "a", "outage"), replanned(2, "a", "improved")]
    allowed = [replanned(11, "a", "outage"), replanned(12, "a", "improved")]
    others = [replanned(13, "b", "improved"), replanned(14, "a", "improved", "s-001")]
    others.append(replanned(15, "a", "plan_broken"))
    assert list(without_announced_outages(early + allowed + others, 10)) == early + others
