"""A job that makes way for an urgent one, as events in and actions out. `one_job.py` has its first plan."""

from msgspec.structs import replace

from overfly.ground.jobs.actions import SendToSatellite
from overfly.ground.jobs.events import CancelRequested, Moved, Started, TimerFired
from overfly.model.events.jobs import Replanned
from overfly.model.jobs.plan import CommandRoute, Hop
from overfly.model.messaging.messages import (
    Holding,
)
from tests.ground.jobs.transcript import LIVE, RECORD, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, OTHER, PLAN, RELAY, SITE, uplink

LATER = replace(
    PLAN,
    revision=2,
    tasks=(PLAN.tasks[0], replace(PLAN.tasks[1], start_s=700, end_s=750)),
    command_routes={MERGER: CommandRoute(SITE, (Hop(OTHER, 50, 50, 55), Hop(MERGER, 55, 55, 60)))},
    delivery_s=1030,
)


def test_a_move_is_saved_before_it_is_told_and_is_no_setback() -> None:
    job = Transcript().start()
    timer = job.timer
    assert job.on(Moved(LATER)) == ["save revision 2"]
    assert job.on(TimerFired(timer.serial)) == []
    assert job.saved() == [
        "log replanned",
        "log booked",
        "command to merger",
        "command to merger",
        "timer 250",
    ]
    assert job.actions[0].event == Replanned(job.controller.record.key, [], revision=2, cause="moved")
    command = next(a.telecommand.command for a in job.actions if isinstance(a, SendToSatellite))
    assert (command.is_repaired, command.booked_s) == (False, {"change": 50})
    assert (job.controller.record.expected_s, job.controller.record.setback) == (1030, None)
    assert job.controller.may_move


def test_only_a_job_that_is_quietly_on_plan_may_move() -> None:
    assert Transcript().start().controller.may_move
    assert not Transcript().controller.may_move
    cancelled, broken = Transcript().start(), Transcript().start()
    cancelled.on(CancelRequested())
    broken.loses(CAMERA)
    assert not cancelled.controller.may_move and not broken.controller.may_move
    broken.planned(recapture(2, delay_s=600))
    assert not broken.controller.may_move
    broken.saved()
    assert broken.controller.may_move


def test_a_new_leader_also_tells_the_satellites_that_a_move_has_left_without_work() -> None:
    routes = {node: uplink(node, 0) for node in (OTHER, CAMERA, MERGER)}
    moved = replace(recapture(2, delay_s=600), is_repaired=False, command_routes=routes)
    told = Transcript(RECORD, replace(LIVE, plan=moved)).on(Started(is_inherited=True))
    assert {"command to other", "command to camera", "command to merger"} <= set(told)


def test_if_a_moved_step_misses_its_slot_those_that_carried_word_of_the_move_are_blamed() -> None:
    job = Transcript().start()
    job.on(Moved(LATER))
    job.saved()
    job.at(330)
    job.hears(MERGER, holds=(Holding(CAPTURE, (0, 1)),))
    job.at(800)
    (failure,) = (
        a for a in job.hears(MERGER, on_plan=False, holds=(Holding(CAPTURE, (0, 1)),)) if "failure" in a
    )
    assert "other" in failure and "site" in failure


def test_a_new_leader_blames_the_way_of_a_command_that_was_lost_before_a_move() -> None:
    first = Transcript()
    first.on(Started())
    first.on(Moved(LATER))
    job = Transcript(RECORD, first.write.live)
    job.on(Started(is_inherited=True))
    job.at(700)
    said = job.hears(CAMERA, revision=2, on_plan=False, dropped=(CAPTURE,))
    assert "failure plan_broken: camera, leader, station" in said


def test_a_move_counts_on_no_copy_that_a_relay_may_delete() -> None:
    job = Transcript().start()
    job.at(250)
    job.hears(RELAY, holds=(Holding(CAPTURE, (0, 1)),))
    progress = job.controller.move_request(260).progress
    assert {copy.node for copy in progress.copies if copy.output == CAPTURE} == {CAMERA, MERGER}
    assert progress.trail == ()


def test_a_job_accepts_no_move_whose_timetable_would_not_deliver() -> None:
    job = Transcript().start()
    assert job.controller.accepts_move(LATER)
    assert not job.controller.accepts_move(replace(LATER, transfers=LATER.transfers[1:]))
