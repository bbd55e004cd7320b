"""Satellites whose hosts are too slow for a clock that cannot slow."""

from collections.abc import Iterable
from pathlib import Path

import pytest

from overfly.ground.network.calls import BUSY
from overfly.ground.sequencer.admission.bound import Bound
from overfly.ground.sequencer.booking.throttle import LEAST_BURST
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.simulation.machine import Machine
from tests.simulation.stage import Stage, chain
from tests.simulation.test_quotas import Services
from tests.swarm.jobs import Json


def stall(stage: Stage, names: Iterable[str], each_s: float, gap_s: float, times: int) -> None:
    for _ in range(times):
        for name in names:
            stage.world.machines[name].stay_busy(each_s)
        stage.run(gap_s)


def satellites(stage: Stage) -> list[str]:
    return [satellite.name for satellite in stage.world.fleet.satellites]


@pytest.mark.parametrize(("each_s", "gap_s", "times"), [(20, 60, 40), (595, 600, 8)])
def test_a_fleet_that_is_too_slow_admits_no_job_until_it_keeps_up(
    tmp_path: Path, each_s: float, gap_s: float, times: int
) -> None:
    stage = Services(tmp_path)
    stall(stage, satellites(stage), each_s, gap_s, times)
    new, repeat = stage.submit(FIRST_OPERATOR, [chain(), chain("first")])
    [quote] = stage.hear(stage.send(FIRST_OPERATOR, [chain()], "quote"))
    assert (new.code, quote.code, repeat.code) == (503, 503, 200)
    assert "too slow" in new.reason and "too slow" in quote.reason
    stage.run(3000)
    assert stage.submit(FIRST_OPERATOR, [chain()])[0].code == 201


def test_a_cluster_soon_knows_that_it_is_slow_and_afterwards_lets_new_jobs_in_by_turns(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    stage = Services(tmp_path, "dense")

    def admitted(prefix: str) -> int:
        jobs = [chain(f"{prefix}-{number}", size_mb=10, lon=10 * number) for number in range(12)]
        return sum(stage.submit(FIRST_OPERATOR, [job])[0].code == 201 for job in jobs)

    stall(stage, satellites(stage), 20, 60, 8)
    assert admitted("slow") == 0
    stage.run(1200)
    assert 0 < admitted("after") <= LEAST_BURST
    stage.run(3600)
    assert admitted("calm") == 12


def test_the_bound_lets_in_a_job_whose_window_opens_the_next_day(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def code_of(job: Json) -> int:
        stage.run(60)  # A site without credits passes on only one try in each round.
        return stage.submit(FIRST_OPERATOR, [job])[0].code

    stage, later = Services(tmp_path, "dense"), chain("later", size_mb=10, start="when_possible")
    later["steps"][0] |= {"window": ["2027-01-05T06:00:00Z", "2027-01-06T06:00:00Z"]}
    monkeypatch.setattr(Bound, "most", 0)
    assert (code_of(chain("now", start="when_possible")), code_of(later)) == (503, 201)


def test_a_job_that_a_slow_fleet_has_long_turned_away_is_refused_for_that_reason(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    stall(stage, satellites(stage), 20, 60, 40)
    while (answer := stage.submit(FIRST_OPERATOR, [chain(deadline_s=3600)])[0]).code == 503:
        stall(stage, satellites(stage), 20, 60, 2)
    assert answer.is_refusal and answer.may_pass and "too slow" in answer.reason


def test_hosts_that_keep_up_again_are_not_called_too_slow(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    stage = Services(tmp_path, "dense")
    stall(stage, satellites(stage), 20, 60, 8)
    stage.run(1200)
    jobs = [chain(f"job-{number}", size_mb=10, lon=10 * number) for number in range(12)]
    answers = stage.submit(FIRST_OPERATOR, jobs)  # At once, so that they reach the leader.
    assert {answer.reason for answer in answers if answer.code == 503} == {BUSY.reason}


@pytest.mark.parametrize(("each_s", "gap_s", "times"), [(5, 60, 40), (400, 1300, 2)])
def test_occasional_overruns_turn_no_job_away(
    tmp_path: Path, each_s: float, gap_s: float, times: int
) -> None:
    stage = Services(tmp_path)
    for _ in range(times):
        stall(stage, satellites(stage), each_s, gap_s, 1)
        assert not stage.ground_control.state.stores.slow(stage.now_s)
    assert stage.submit(FIRST_OPERATOR, [chain()])[0].code == 201


@pytest.mark.parametrize("is_slow", [True, False])
def test_a_new_plan_keeps_off_a_slow_satellite(tmp_path: Path, is_slow: bool) -> None:
    stage, job = Services(tmp_path, "dense"), chain(not_before_s=5000)
    [quote] = stage.hear(stage.send(FIRST_OPERATOR, [job], "quote"))
    stall(stage, quote.satellites, 20 * is_slow, 60, 40)
    assert stage.submit(FIRST_OPERATOR, [chain(not_before_s=2600)])[0].code == 201
    assert stage.plan("a").nodes().isdisjoint(quote.satellites) == is_slow
