"""A job for later whose client has had to send it again, and says for how long it has tried."""

from pathlib import Path

import pytest

from overfly.ground.network.first_try import ThisTry
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.jobs.job import Answer
from tests.simulation.stage import chain
from tests.simulation.test_bursts import Services

NOT_BEFORE_S = 21_600


def resent(folder: Path, waited_s: float, deadline_s: float) -> tuple[float, Answer]:
    """Return the time of the first try, and the answer to the last."""
    stage = Services(folder)
    stage.run(5000)
    service, first_s = stage.world.machines[stage.leader()].core.service, stage.now_s - waited_s
    job = chain(not_before_s=NOT_BEFORE_S, deadline_s=deadline_s)
    this_try = ThisTry(waited_s / stage.world.timeline.speed)
    return first_s, stage.hear([service.submit(job, FIRST_OPERATOR, this_try=this_try)])[0]


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_jobs_start_counts_from_its_first_try(tmp_path: Path, is_triggered: bool) -> None:
    first_s, answer = resent(tmp_path, 4000 * is_triggered, deadline_s=10_800)
    assert answer.code == 201
    assert answer.record.start_s == pytest.approx(first_s + NOT_BEFORE_S, abs=60)


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_that_has_yet_to_start_is_not_refused_for_its_wait(tmp_path: Path, is_triggered: bool) -> None:
    _, answer = resent(tmp_path, 4000 * is_triggered, deadline_s=3600)
    assert answer.code == 201


@pytest.mark.parametrize("left_s", [6000, 0, -300])
def test_to_overstate_a_wait_is_only_to_ask_for_an_earlier_start(tmp_path: Path, left_s: float) -> None:
    """The job gets the start that it could have asked for outright, and none before it came."""
    starts_s = []
    for waited_s in (0, 3000):
        stage = Services(tmp_path / str(waited_s))
        stage.run(5000)
        service, came_s = stage.world.machines[stage.leader()].core.service, stage.now_s
        job = chain(not_before_s=max(0, left_s + waited_s))
        this_try = ThisTry(waited_s / stage.world.timeline.speed)
        [answer] = stage.hear([service.submit(job, FIRST_OPERATOR, this_try=this_try)])
        assert answer.code == 201
        starts_s.append(answer.record.start_s - came_s)
    assert starts_s == pytest.approx([max(0, left_s)] * 2, abs=60)
    assert min(starts_s) >= max(0, left_s)


@pytest.mark.parametrize("how", ["slowed", "stopped"])
def test_a_wait_on_a_clock_that_was_slow_brings_no_start_before_its_time(tmp_path: Path, how: str) -> None:
    stage = Services(tmp_path)
    stage.run(5000)
    first_s, speed = stage.now_s, stage.world.timeline.speed
    if how == "stopped":
        stage.strike("reboot", *stage.world.fleet.sites, for_s=1)
    for share in (0.5, 1):
        for machine in stage.world.machines.values():
            machine.speed = speed * share if how == "slowed" else speed
        stage.run(1200)
    this_try = ThisTry(3600 / speed + 30 * (how == "stopped"))
    service = stage.world.machines[stage.leader()].core.service
    [answer] = stage.hear(
        [service.submit(chain(not_before_s=NOT_BEFORE_S), FIRST_OPERATOR, this_try=this_try)]
    )
    assert 0 <= round(answer.record.start_s - first_s - NOT_BEFORE_S) <= 60


def resent_after(stage: Services, fault: str, stood_wall_s: float = 0) -> tuple[float, Answer]:
    """As `resent`, but `fault` strikes the site late in the wait. The clock stands for `stood_wall_s` meanwhile."""
    stage.run(600)
    first_s, speed = stage.now_s, stage.world.timeline.speed
    stage.run(5000)
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    stage.strike(fault, site, for_s=3 * speed)
    stage.run(speed)
    stage.world.machines[site].wall_s = lambda: stage.now_s / speed + stood_wall_s
    stage.run(10 * speed)
    this_try = ThisTry((stage.now_s - first_s) / speed + stood_wall_s)
    job, service = chain(not_before_s=NOT_BEFORE_S, deadline_s=3600), stage.world.machines[site].core.service
    return first_s, stage.hear([service.submit(job, FIRST_OPERATOR, this_try=this_try)])[0]


@pytest.mark.parametrize("stood_wall_s", [0, 30])
def test_a_site_that_was_paused_counts_the_wait_before_its_pause(tmp_path: Path, stood_wall_s: float) -> None:
    first_s, answer = resent_after(Services(tmp_path), "pause", stood_wall_s)
    assert answer.code == 201
    assert 0 <= round(answer.record.start_s - first_s - NOT_BEFORE_S) <= 60


def test_a_site_that_has_restarted_refuses_no_job_for_later(tmp_path: Path) -> None:
    first_s, answer = resent_after(Services(tmp_path), "reboot")
    assert answer.code == 201
    assert 0 <= round(answer.record.start_s - first_s - NOT_BEFORE_S) <= 60


@pytest.mark.parametrize("struck", ["the leader", "every site"])
def test_no_job_for_later_is_refused_for_a_wait_that_spans_a_restart(tmp_path: Path, struck: str) -> None:
    stage = Services(tmp_path)
    stage.run(600)
    first_s, speed, leader = stage.now_s, stage.world.timeline.speed, stage.leader()
    stage.run(8000)
    stage.strike(
        "reboot", *([leader] if struck == "the leader" else stage.world.fleet.sites), for_s=3 * speed
    )
    stage.run(10 * speed)
    job, service = (
        chain(not_before_s=NOT_BEFORE_S, deadline_s=3600),
        stage.world.machines[leader].core.service,
    )
    [answer] = stage.hear(
        [service.submit(job, FIRST_OPERATOR, this_try=ThisTry((stage.now_s - first_s) / speed))]
    )
    assert answer.code == 201
    assert round(answer.record.start_s - first_s) >= NOT_BEFORE_S
