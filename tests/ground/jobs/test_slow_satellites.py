"""What a job sends to satellites that may only be late."""

from itertools import pairwise

import pytest

from overfly.ground.jobs import actions as act
from overfly.ground.jobs import events
from overfly.model.messaging.messages import Command, Execute, Holding, Telemetry
from tests.ground.jobs.transcript import ROUND_TRIP_S, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, FLEET, MERGER, OTHER, RELAY


def slow_down(job: Transcript) -> None:
    for satellite in FLEET.satellites:
        job.state.stores.add(Telemetry(satellite.name, 0, job.clock.now_s, (), (), is_slow=True))


def commands(job: Transcript) -> dict[str, Command]:
    sent = (action for action in job.actions if isinstance(action, act.SendToSatellite))
    return {it.satellite: it.telecommand.command for it in sent if isinstance(it.telecommand, Execute)}


def test_a_command_that_stays_unanswered_is_repeated_ever_more_seldom() -> None:
    job, sent_s = Transcript(), [0.0]
    job.on(events.Started())
    for _ in range(3):
        assert "command to camera" in job.timer_fires()
        sent_s.append(job.clock.now_s)
    assert [later - earlier - ROUND_TRIP_S for earlier, later in pairwise(sent_s)] == [0, 0, 90]


def test_a_fleet_that_is_too_slow_gets_no_command_again_for_being_late() -> None:
    job = Transcript()
    slow_down(job)
    assert job.on(events.Started()).count("command to camera") == 1
    assert job.timer.at_s > job.controller.live.plan.delivery_s


def test_a_job_that_waits_for_a_repair_still_tells_its_holders_of_a_loss() -> None:
    job = Transcript().start()
    job.at(150)
    job.hears(CAMERA, holds=(Holding(CAPTURE, (0,)),))
    job.at(320)
    assert "plan plan_broken" in job.loses(RELAY)
    job.at(400)
    assert job.loses(MERGER)[:1] == ["loss to camera"]


@pytest.mark.parametrize("fate", ["late", "down", "restarted"])
def test_a_repair_says_that_a_blamed_node_has_lost_data_only_if_it_is_down_or_has_restarted(
    fate: str,
) -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(CAMERA)
    job.at(160)
    job.planned(recapture(2, 600))
    if fate != "down":
        job.state.detector.hear(CAMERA, 155 * (fate == "restarted"), 160)
    job.saved()
    command = commands(job)[OTHER]
    assert command.blamed == {CAMERA: 160}
    assert command.lost == {"late": {}, "down": {CAMERA: 160}, "restarted": {CAMERA: 155}}[fate]
