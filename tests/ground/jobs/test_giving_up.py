"""No job is given up while its product may be on the ground. `one_job.py` has the plan."""

import math
from collections.abc import Collection

import pytest
from msgspec.structs import replace

from overfly.ground.jobs.controller import State
from overfly.ground.jobs.events import NodeChanged, Planned, Started, TimerFired
from overfly.ground.network.messages import Heartbeat
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.policy import RepairPolicy
from tests.ground.jobs.transcript import LIVE, RECORD, Transcript
from tests.ground.one_job import DELIVERY, FLEET, MERGER, RELAY, SITE, STATION

POLICY = RepairPolicy()
OFF_PLAN = next(station.name for station in FLEET.stations if station.name not in FLEET.sites)
"""A station that the product can reach only by a detour."""
TOO_LATE_S = RECORD.due_s + POLICY.grace_s + 600


def taken_over(at_s: float, reruns: int = 0) -> Transcript:
    job = Transcript(live=replace(LIVE, reruns=reruns))
    job.at(at_s)
    job.state.term.since_s = at_s
    assert "save failed" not in job.on(Started(is_inherited=True))
    return job


def test_a_new_leader_hears_the_stations_before_it_gives_up_a_job_that_has_used_up_its_reruns() -> None:
    job = taken_over(2000, reruns=POLICY.max_reruns)
    assert "save failed" not in job.timer_fires()
    job.on(job.received(STATION, DELIVERY))
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]


def test_a_new_leader_waits_for_a_silent_station_but_not_for_ever() -> None:
    job, said = Transcript(), []
    job.state.term.since_s = job.clock.now_s = TOO_LATE_S
    event = Started(is_inherited=True)
    while "save failed" not in said:
        job.state.term.confirmed_s = job.clock.now_s
        for station in {station.name for station in FLEET.stations} - {STATION}:
            job.state.membership.hear(Heartbeat(station, 0, job.clock.now_s))
        said += job.on(event)
        event, failed_s, job.clock.now_s = TimerFired(job.timer.serial), job.clock.now_s, job.timer.at_s
    assert failed_s == TOO_LATE_S + POLICY.absent_station_s
    assert any(line.startswith("failure plan_broken") for line in said)


def test_a_product_that_lands_while_a_repair_is_refused_is_delivered() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    job.on(job.received(STATION, DELIVERY))
    assert "save failed" not in job.planned(
        Refusal(Obstacle.OVERCOMMITTED, 10_800 + 5 * 3600, retry_after_s=2000)
    )
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]


@pytest.mark.parametrize("was_away", [True, False])
def test_a_product_that_was_on_the_ground_is_waited_for_while_its_station_restarts(was_away: bool) -> None:
    """A leader that was there all along waits only within the job's grace."""
    job = Transcript().start()
    seen_s = TOO_LATE_S if was_away else RECORD.due_s + POLICY.grace_s - 900
    job.at(seen_s)
    if was_away:
        job.state.term.resumed_s = seen_s
    assert "save failed" not in job.on(job.received(STATION))
    while job.clock.now_s < seen_s + 600:
        said = job.timer_fires()
        while job.controller.state is State.PLANNING:
            said = job.planned(Refusal(Obstacle.CROSSLINKS))
        assert "save failed" not in said
        if "save downlinking" in said:
            job.saved()
    job.on(job.received(STATION, DELIVERY))
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]


def while_silent(job: Transcript, silent: Collection[str], until_s: float = math.inf) -> float | None:
    """Let the job's timers fire, and refuse its repairs. Return when it fails, or None if it lasts until `until_s`."""
    while job.timer.at_s < until_s:
        job.state.term.confirmed_s = job.clock.now_s = job.timer.at_s
        for station in {station.name for station in FLEET.stations}.difference(silent):
            job.state.membership.hear(Heartbeat(station, 0, job.clock.now_s))
        said = job.on(TimerFired(job.timer.serial))
        while job.controller.state is State.PLANNING:
            said = job.on(Planned(Refusal(Obstacle.CROSSLINKS)))
        if "save failed" in said:
            return job.clock.now_s
    return None


def made_and_then_lost_from_orbit() -> Transcript:
    job = Transcript(record=replace(RECORD, status="downlinking")).start()
    job.at(1100)
    job.loses(MERGER)
    while job.controller.state is State.PLANNING:
        job.planned(Refusal(Obstacle.CROSSLINKS))
    return job


@pytest.mark.parametrize(
    ("silent", "wait_s"),
    [
        ((), POLICY.keep_trying_s),
        ((SITE,), POLICY.grace_s),
        ((OFF_PLAN,), POLICY.grace_s),
        ((STATION,), POLICY.grace_s),
        ((STATION, SITE), POLICY.grace_s),
    ],
)
def test_a_product_that_silent_stations_may_have_keeps_its_job_for_the_grace_and_no_longer(
    silent: tuple[str, ...], wait_s: float
) -> None:
    failed_s = while_silent(made_and_then_lost_from_orbit(), silent)
    assert 0 <= failed_s - RECORD.due_s - wait_s <= POLICY.retry_s


def test_a_job_whose_product_was_never_made_waits_for_no_station() -> None:
    job = Transcript().start()
    assert while_silent(job, (STATION, SITE)) <= RECORD.due_s + POLICY.keep_trying_s + POLICY.retry_s
    assert "reclaim" not in job.write.history.record.reason


def test_a_station_that_is_back_has_time_to_report_the_product() -> None:
    job = made_and_then_lost_from_orbit()
    last_s = RECORD.due_s + POLICY.grace_s
    assert while_silent(job, (STATION, SITE), until_s=last_s) is None
    assert while_silent(job, (), until_s=last_s + 1) is None and job.clock.now_s >= last_s
    job.on(job.received(STATION, DELIVERY))
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]


@pytest.mark.parametrize("led_s", [600, 3000])
def test_a_new_leader_that_has_heard_the_stations_in_time_waits_for_none_past_the_grace(led_s: float) -> None:
    job = taken_over(RECORD.due_s + POLICY.grace_s - led_s)
    assert while_silent(job, (STATION,)) <= RECORD.due_s + POLICY.grace_s + 1


@pytest.mark.parametrize("since_s", [0, TOO_LATE_S])
def test_a_station_that_reports_a_product_for_ever_does_not_keep_its_job_for_ever(since_s: float) -> None:
    job = taken_over(since_s)
    last_s = max(since_s, RECORD.due_s + job.state.wall(POLICY.listen_wall_s)) + POLICY.grace_s
    for at_s in (last_s - 1000, last_s - 1, last_s + 1):
        job.at(at_s)
        said = job.on(job.received(STATION))
        assert ("save failed" in said) == (at_s > last_s)
        if "save downlinking" in said:
            job.saved()
    assert f"reclaim its product from {STATION}" in job.write.history.record.reason


def test_a_station_that_comes_and_goes_does_not_keep_a_job_for_ever() -> None:
    job, over_s = made_and_then_lost_from_orbit(), RECORD.due_s + POLICY.grace_s
    assert while_silent(job, (STATION,), until_s=over_s) is None
    for second in range(1, 10 * int(POLICY.listen_wall_s), 2):
        job.state.term.confirmed_s = job.clock.now_s = over_s + job.state.wall(second)
        silent = {STATION} if second % 4 == 3 else set()
        for station in {station.name for station in FLEET.stations} - silent:
            job.state.membership.hear(Heartbeat(station, 0, job.clock.now_s))
        if "save failed" in job.on(NodeChanged(STATION)):
            break
    assert job.clock.now_s <= over_s + job.state.wall(POLICY.listen_wall_s + 2)


def test_a_product_whose_last_holder_is_silent_is_waited_for_until_the_grace_ends_and_no_longer() -> None:
    """A silent station cannot be told from a lost one, and every job must end."""
    failed_s = while_silent(made_and_then_lost_from_orbit(), (STATION,), until_s=TOO_LATE_S)
    assert failed_s == RECORD.due_s + POLICY.grace_s


def test_a_leader_that_takes_over_as_the_grace_ends_first_listens_to_the_stations() -> None:
    """To end the job on time could throw its product away."""
    job = taken_over(since_s := RECORD.due_s + POLICY.grace_s - 1)
    assert while_silent(job, (STATION,)) == since_s + POLICY.absent_station_s
