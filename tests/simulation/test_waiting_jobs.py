"""A job that is only waiting for its start costs the fleet next to nothing, and no fault before then costs it any."""

from pathlib import Path

import pytest

from overfly.workloads.faults import Fault, Kind
from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Trial

HOUR_S = 3600
COMMANDED_AT_ONCE = "transfers.uplink_lead_s = 1_000_000"
"""A policy under which a waiting job is on board, as the late part of a job that begins now always is."""


def test_satellites_say_nothing_of_a_job_in_the_first_half_of_its_wait(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=12 * HOUR_S), policy=COMMANDED_AT_ONCE)
    stage.run(2 * HOUR_S)
    assert stage.all("ordered")
    sent = stage.world.radios.control_bytes
    earlier = set(sent)
    stage.run(3 * HOUR_S)
    assert (
        len({size for contact, size in sent.items() if contact not in earlier}) == 1
    )  # Sessions, and no more.
    stage.keeps_every_promise()
    assert stage.all("delivered")


def test_a_satellite_that_missed_the_cancellation_of_a_waiting_job_does_not_run_it(tmp_path: Path) -> None:
    workload = [Submission(200, chain(not_before_s=12 * HOUR_S), 2 * HOUR_S)]
    trial = Trial(tmp_path, "five-sites", workload, policy=COMMANDED_AT_ONCE)
    trial.run(2 * HOUR_S - 60)
    trial.inject(Fault(trial.now_s, "blackout", trial.plan("a").tasks[0].node, for_s=HOUR_S))
    assert trial.judge().problems == []
    assert trial.now_s > 6 * HOUR_S, "the satellite was told after all"
    assert not [event for event in trial.events if event["event"] == "captured"]


def waiting(folder: Path, hours: float, **more: object) -> Stage:
    """Return a run whose one job starts in so many hours, and has just been admitted."""
    stage = Stage(folder, chain(not_before_s=hours * HOUR_S, **more))
    stage.busy_until_s = hours * HOUR_S
    stage.until("booked")
    return stage


@pytest.mark.parametrize(("kind", "for_s"), [("reboot", 600), ("dropout", 3 * HOUR_S)])
def test_a_fault_that_is_over_hours_before_the_start_costs_nothing(
    tmp_path: Path, kind: Kind, for_s: float
) -> None:
    stage = waiting(tmp_path, 7)
    plan = stage.plan("a")
    stage.run(HOUR_S)
    stage.strike(kind, *{task.node for task in plan.tasks}, plan.transfers[0].route[0].to, for_s=for_s)
    stage.keeps_every_promise()
    assert not stage.all("replanned")
    assert not [failure for failure in stage.all("failure") if failure["jobs"]]
    assert stage.record("a").ended_s == pytest.approx(plan.delivery_s, abs=30)


def test_a_job_that_has_the_cameras_to_itself_keeps_one_that_is_back_before_its_commands_leave(
    tmp_path: Path,
) -> None:
    stage = waiting(tmp_path, 4)
    plan = stage.plan("a")
    stage.strike("dropout", plan.tasks[0].node, for_s=plan.uplink_s - HOUR_S - stage.now_s)
    stage.keeps_every_promise()
    assert not stage.all("replanned")
    assert stage.record("a").ended_s == pytest.approx(plan.delivery_s, abs=30)


def test_a_satellite_that_is_still_down_is_replaced_before_the_start(tmp_path: Path) -> None:
    stage = waiting(tmp_path, 4)
    plan = stage.plan("a")
    stage.strike("dropout", plan.tasks[0].node, for_s=5 * HOUR_S)
    assert plan.uplink_s <= stage.until("replanned")["t"] < plan.tasks[0].start_s - 900
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"


def test_a_satellite_that_is_lost_for_good_is_replaced_while_the_commands_stay_on_the_ground(
    tmp_path: Path,
) -> None:
    stage = waiting(tmp_path, 12)
    plan = stage.plan("a")
    stage.strike("dropout", plan.tasks[0].node)
    stage.run(10 * HOUR_S)
    assert len(stage.all("replanned")) == 1
    assert not stage.all("ordered")
    stage.keeps_every_promise()
    assert len(stage.all("replanned")) == 1
    assert stage.record("a").status == "delivered"


def test_the_next_leader_sends_the_commands_when_they_are_due(tmp_path: Path) -> None:
    stage = waiting(tmp_path, 4)
    plan = stage.plan("a")
    stage.strike("reboot", stage.leader(), for_s=600)
    assert stage.until("ordered")["t"] > plan.uplink_s > 3 * HOUR_S
    stage.keeps_every_promise()
    assert not stage.all("replanned")


def test_a_job_whose_commands_ground_control_could_not_send_in_time_is_late_for_that_reason(
    tmp_path: Path,
) -> None:
    stage = waiting(tmp_path, 4, deadline_s=5400)
    stage.run(stage.plan("a").uplink_s - 600 - stage.now_s)
    bystanders = [site for site in stage.world.fleet.sites if site not in stage.plan("a").nodes()]
    assert len(bystanders) >= 3, "these are a majority, and the job needs them for nothing else"
    stage.strike("reboot", *bystanders[:3], for_s=2 * HOUR_S)
    stage.keeps_every_promise()
    assert stage.record("a").ended_s > stage.record("a").due_s
