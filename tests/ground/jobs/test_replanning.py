"""What makes a job be planned again, and what makes it be given up. `one_job.py` has the plan."""

import math
from itertools import pairwise

import pytest
from msgspec.structs import replace

from overfly.ground.jobs import events
from overfly.ground.jobs.actions import Log, RequestPlan, Terms
from overfly.ground.jobs.events import NodeChanged, OutageAnnounced, Started
from overfly.model.events.jobs import Booked
from overfly.model.jobs.history import Revision
from overfly.model.jobs.plan import Copy, Output
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.messaging.messages import (
    Holding,
    LonePieces,
    MissedContact,
    Run,
    Telemetry,
)
from overfly.model.operations.outage import PlannedOutage
from overfly.model.policy import RepairPolicy
from tests.ground.jobs.transcript import LIVE, RECORD, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, OTHER, PLAN, RELAY, SITE, WITNESS, uplink

POLICY = RepairPolicy()
NO_ROOM = Refusal(Obstacle.STORAGE)
HOLDS_CAPTURE = {"ran": (Run(CAPTURE, 115),), "holds": (Holding(CAPTURE, (0, 1)),)}


def repaired(delay_s: float = 1800) -> Transcript:
    """The camera was lost with its capture, and another satellite takes it again `delay_s` later."""
    job = Transcript().start()
    job.at(150)
    job.loses(CAMERA)
    job.planned(recapture(2, delay_s))
    job.saved()
    job.hears(OTHER, revision=2)
    job.hears(MERGER, revision=2)
    return job


def test_a_new_leader_logs_whom_the_repair_that_it_takes_over_was_made_to_avoid() -> None:
    before = repaired().controller
    job = Transcript(before.record, before.live)
    assert job.on(Started(is_inherited=True))[0] == "log booked"
    assert job.actions[0].event.about == (CAMERA,)


def test_a_broken_plan_is_repaired_and_no_command_leaves_before_the_repair_is_saved() -> None:
    job = Transcript().start()
    job.at(150)
    assert job.loses(CAMERA) == ["failure plan_broken: camera", "plan plan_broken"]
    request = job.controller.plan_request(job.actions[-1], from_s=155)
    assert CAMERA in request.avoid and not request.progress.copies and request.aim == "deliver"
    assert job.planned(recapture(2, delay_s=1800)) == ["save revision 2"]
    # The merger is told that it has nothing left to do. The camera's command waits for its return.
    assert job.saved() == [
        "log replanned",
        "log booked",
        "command to merger",
        "command to other",
        "timer 350",
    ]
    assert job.controller.record.expected_s == 2820


def test_the_loss_of_a_node_that_the_job_is_done_with_causes_nothing() -> None:
    job = Transcript().start()
    job.at(360)
    assert job.loses(RELAY) == ["timer 1095"]


def test_a_lost_second_copy_is_made_again_even_by_a_job_that_has_used_up_its_reruns() -> None:
    job = Transcript(live=replace(LIVE, reruns=POLICY.max_reruns)).start()
    job.at(360)
    assert job.loses(CAMERA) == ["failure copy_lost: camera", "plan copy_lost"]


def test_a_broken_plan_that_has_used_up_its_reruns_is_given_up() -> None:
    job = Transcript(live=replace(LIVE, reruns=POLICY.max_reruns)).start()
    job.at(150)
    assert job.loses(CAMERA) == ["failure plan_broken: camera", "save failed"]
    assert job.write.history.record.reason.endswith(f"ran a step again; set back by {CAMERA}")


def test_an_overdue_product_is_noticed_without_any_telemetry() -> None:
    job = Transcript().start()
    job.timer_fires()  # 1095 s
    assert job.actions[-1].cause == "plan_broken"


def test_a_missed_capture_blames_the_way_of_its_own_command_and_not_of_a_later_one() -> None:
    job = Transcript().start()
    job.at(60)
    job.loses(RELAY)
    by_another_station = {CAMERA: replace(uplink(CAMERA, 60), station=SITE)}
    direct = replace(PLAN.transfers[0], route=PLAN.transfers[0].route[1:], issued_s=60)
    job.planned(
        replace(PLAN, revision=2, transfers=(direct, PLAN.transfers[1]), command_routes=by_another_station)
    )
    job.saved()
    job.at(170)
    said = job.hears(CAMERA, on_plan=False, dropped=(CAPTURE,))
    assert said == ["failure plan_broken: camera, leader, station", "plan plan_broken"]


def test_a_job_without_a_repair_keeps_its_storage_and_tries_again_until_well_past_its_deadline() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    assert job.planned(NO_ROOM) == ["extend storage"]
    assert job.planned(replace(PLAN, revision=2, command_routes={})) == ["save revision 2"]
    assert job.saved() == ["timer 450"]  # That is no new plan, and is neither logged nor listed as one.
    assert job.controller.live.revisions == LIVE.revisions
    assert job.timer_fires()[-1] == "plan plan_broken"
    assert job.planned(NO_ROOM) == ["timer 750"]  # Its storage is still reserved far enough ahead.
    job.timer = replace(job.timer, at_s=10_800 + POLICY.keep_trying_s + 1)
    job.timer_fires()
    assert job.planned(NO_ROOM) == ["save failed"]
    assert f"no new plan could be found ({NO_ROOM.reason})" in job.write.history.record.reason


def test_a_new_leader_does_not_log_the_storage_of_a_stalled_job_as_a_plan() -> None:
    stalled = Transcript().start()
    stalled.at(150)
    stalled.loses(RELAY)
    stalled.planned(NO_ROOM)
    stalled.planned(replace(PLAN, revision=2, command_routes={}))
    stalled.saved()
    job = Transcript(stalled.controller.record, stalled.controller.live)
    job.at(PLAN.delivery_s + 1000)
    job.on(Started(is_inherited=True))
    booked = [a.event.line()[1] for a in job.actions if isinstance(a, Log) and isinstance(a.event, Booked)]
    assert all(fields["revision"] == 1 or fields["expected_s"] >= job.clock.now_s for fields in booked)


def test_planners_that_cannot_keep_up_are_asked_again_soon() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(CAMERA)
    assert job.planned(None) == ["timer 195"]
    assert job.timer_fires() == ["plan plan_broken"]


def test_an_announced_outage_moves_the_job_without_a_failure_and_never_makes_it_late() -> None:
    job = Transcript().start()
    job.state.outages.add(PlannedOutage(MERGER, from_s=420, for_s=600))
    assert job.on(OutageAnnounced()) == ["plan outage"]
    assert job.actions[-1].terms.by_s < job.controller.record.due_s
    assert job.planned(NO_ROOM) == ["timer 350"]
    assert job.timer_fires() == ["plan outage"]


@pytest.mark.parametrize("is_behind", [False, True])
def test_a_satellite_that_comes_back_is_a_reason_to_look_for_a_sooner_plan(is_behind: bool) -> None:
    job = repaired()
    job.state.planners_are_behind = is_behind
    job.at(400)
    assert ("plan improved" in job.regains(CAMERA)) != is_behind


def test_a_capture_that_turns_up_again_is_tried_first() -> None:
    job = repaired()
    job.at(400)
    job.state.detector.hear(CAMERA, 0, 400)
    assert job.hears(CAMERA, **HOLDS_CAPTURE)[0] == "spare to camera"  # No plan looks after that attempt.
    assert (job.actions[-1].terms.basis.tasks[0].output, job.actions[-1].terms.by_s) == (
        CAPTURE,
        2820 - POLICY.min_gain_s,
    )
    job.planned(NO_ROOM)
    assert job.actions[-1].terms.basis.tasks[0].output.attempt == 2
    assert "plan improved" not in job.planned(NO_ROOM)


def test_a_replaced_attempt_is_superseded_only_once_its_successor_is_saved() -> None:
    job, successor = repaired(), Output("a", "cap", 2)
    job.at(1920)
    assert "log superseded" not in job.hears(OTHER, revision=2, ran=(Run(successor, 1915),))
    job.saved()
    job.at(2000)
    assert "log superseded" in job.hears(OTHER, revision=2, ran=(Run(successor, 1915),), saved=(successor,))


def test_a_replaced_attempt_is_kept_while_its_satellite_may_still_come_back_with_it() -> None:
    job, successor = repaired(delay_s=300), Output("a", "cap", 2)
    job.at(420)
    job.hears(OTHER, revision=2, ran=(Run(successor, 415),))
    job.saved()
    job.at(500)
    assert "log superseded" not in job.hears(
        OTHER, revision=2, ran=(Run(successor, 415),), saved=(successor,)
    )


def test_a_capture_that_turns_up_is_revived_after_any_number_of_repairs() -> None:
    job = repaired(delay_s=200)
    job.at(400)
    job.hears(OTHER, revision=2, on_plan=False, dropped=(Output("a", "cap", 2),))
    job.planned(recapture(3, delay_s=2400))
    job.saved()
    job.at(500)
    job.regains(CAMERA)
    job.planned(NO_ROOM)
    job.at(510)
    assert "plan improved" not in job.hears(CAMERA, holds=(Holding(CAPTURE, (0,)),))
    job.at(520)
    job.hears(CAMERA, holds=(Holding(CAPTURE, (0, 1)),))
    request = job.controller.plan_request(job.actions[-1], from_s=525)
    assert [task.inputs for task in request.progress.plan.tasks] == [(), (CAPTURE,)]
    assert {(copy.output, copy.node) for copy in request.progress.copies} == {(CAPTURE, CAMERA)}


def test_good_news_soon_after_a_search_waits_for_the_next_one() -> None:
    job = repaired()
    job.at(400)
    job.regains(CAMERA)
    job.planned(NO_ROOM)
    job.at(420)
    assert "plan improved" not in job.regains(CAMERA)
    job.hears(CAMERA, revision=2)
    assert job.timer.at_s == 400 + POLICY.improve_gap_s
    assert job.timer_fires() == ["plan improved"]


def test_the_return_of_a_node_that_was_never_blamed_starts_no_search() -> None:
    job = repaired()
    job.at(400)
    job.loses(RELAY)
    job.at(500)
    assert "plan improved" not in job.regains(RELAY)


def test_repairs_that_break_one_after_another_are_spaced_further_and_further() -> None:
    job, times_s = repaired(), []
    job.at(200)
    for revision in range(3, 8):
        job.hears(OTHER, revision=revision - 1, on_plan=False, dropped=(Output("a", "cap", revision - 1),))
        while not isinstance(job.actions[-1], RequestPlan):
            job.timer_fires()
        times_s.append(job.clock.now_s)
        job.planned(recapture(revision, delay_s=1800))
        job.saved()
        job.at(job.clock.now_s + 1)
    assert [later_s - sooner_s for sooner_s, later_s in pairwise(times_s)] == [45, 90, 180, 360]


def test_the_wait_for_the_next_repair_is_bounded_however_many_repairs_earlier_leaders_have_made() -> None:
    repairs = (Revision(number, number, 1020, "plan_broken", (RELAY,)) for number in range(2, 14))
    job = Transcript(live=replace(LIVE, revisions=(*LIVE.revisions, *repairs))).start()
    job.at(150)
    job.loses(CAMERA)
    job.planned(recapture(2, delay_s=1800))
    job.saved()
    job.hears(MERGER, revision=2)
    job.hears(OTHER, revision=2, on_plan=False, dropped=(Output("a", "cap", 2),))
    assert job.timer.at_s == 150 + POLICY.max_gap_s
    assert job.timer_fires()[-1] == "plan plan_broken"


def test_a_parked_job_waits_as_long_as_it_is_told() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    assert job.planned(Refusal(Obstacle.OVERCOMMITTED, 12_000, retry_after_s=2000)) == [
        "log parked",
        "extend storage",
    ]
    job.planned(replace(PLAN, revision=2, command_routes={}, is_repaired=True))
    assert job.saved()[-1] == "timer 2150"
    assert job.timer_fires()[-1] == "plan plan_broken"


def test_a_parked_job_is_reviewed_before_it_is_late() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    job.planned(Refusal(Obstacle.OVERCOMMITTED, 12_000, retry_after_s=job.controller.record.due_s))
    job.planned(replace(PLAN, revision=2, command_routes={}, is_repaired=True))
    job.saved()
    assert job.timer.at_s == job.controller.record.due_s - 300
    assert job.timer_fires()[-1] == "plan plan_broken"


def test_a_job_that_an_overcommitted_fleet_cannot_finish_fails_at_once() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    assert job.planned(Refusal(Obstacle.OVERCOMMITTED, 10_800 + 5 * 3600, retry_after_s=2000)) == [
        "save failed"
    ]
    assert (
        job.write.history.record.reason
        == f"{Refusal(Obstacle.OVERCOMMITTED).reason}, and it would be 5 hours late; set back by {RELAY}"
    )


def test_what_comes_to_light_while_a_repair_waits_for_a_planner_is_logged_too() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    asked = job.actions[-1]
    job.at(160)
    job.loses(CAMERA)
    job.controller.plan_request(asked, from_s=165)
    assert job.planned(recapture(2, delay_s=1800)) == [
        "failure plan_broken: camera, relay",
        "save revision 2",
    ]


def test_a_piece_that_has_long_had_no_other_known_holder_gets_a_spare() -> None:
    job, holds = repaired(), (Holding(Output("a", "cap", 2), (0, 1)),)
    job.at(2000)
    assert "spare to other" not in job.hears(OTHER, revision=2, holds=holds)
    job.at(7500)
    assert "spare to other" in job.hears(OTHER, revision=2, holds=holds)


@pytest.mark.parametrize("is_shed", [False, True])
def test_no_repair_counts_on_a_trail_once_a_relay_has_lacked_its_copy(is_shed: bool) -> None:
    job = Transcript().start()
    job.at(360)
    job.loses(MERGER)
    asked = job.actions[-1]
    assert [copy.node for _, copy in job.controller.plan_request(asked, 360).progress.trail] == [RELAY]
    job.planned(replace(PLAN, revision=2, is_repaired=True, copies=(Copy(CAPTURE, (0, 1), RELAY, 360),)))
    job.saved()
    job.at(400)
    job.hears(RELAY, revision=2, holds=() if is_shed else (Holding(CAPTURE, (0, 1)),))
    assert bool(job.controller.plan_request(asked, 400).progress.trail) != is_shed


def test_an_outage_from_before_the_plan_is_no_reason_to_take_a_late_repair() -> None:
    job = Transcript().start()
    for witness in (WITNESS, OTHER):
        job.state.detector.suspect(witness, MissedContact(CAMERA, LIVE.revisions[0].at_s - 1))
    assert job.on(NodeChanged(CAMERA))[-1] == "plan plan_broken"
    assert job.actions[-1].terms.by_s == RECORD.due_s
    assert [said.split()[0] for said in job.planned(NO_ROOM)] == ["timer"]
    job.goes_down(CAMERA)
    assert job.timer_fires()[-1] == "plan plan_broken"
    assert job.actions[-1].terms.by_s == math.inf


def test_a_third_repair_does_without_a_satellite_that_has_been_silent_since_the_first() -> None:
    job, avoided = Transcript().start(), []
    for revision in (2, 3, 4):
        while not isinstance(job.actions[-1], RequestPlan):
            job.timer_fires()
        avoided.append(MERGER in job.controller.plan_request(job.actions[-1], job.clock.now_s).avoid)
        job.planned(replace(PLAN, revision=revision, is_repaired=True))
        job.saved()
    assert avoided == [False, False, True]

    # Nor does a search for a sooner plan go back to it, until it is heard from.
    improve = RequestPlan("improved", [], Terms(job.controller.live.plan))
    job.controller.live = replace(job.controller.live, revisions=LIVE.revisions)
    assert MERGER in job.controller.plan_request(improve, job.clock.now_s).avoid
    job.state.detector.hear(MERGER, 0, job.clock.now_s)
    assert MERGER not in job.controller.plan_request(improve, job.clock.now_s).avoid


def test_a_repair_keeps_off_the_links_that_lone_pieces_wait_for_unless_there_is_none_without_them() -> None:
    job = Transcript().start()
    job.at(150)
    job.state.stores.add(Telemetry(OTHER, 0, 150, (), (), lone=LonePieces(0, 0, is_crowded_out=True)))
    job.loses(CAMERA)
    assert OTHER in job.controller.plan_request(job.actions[-1], from_s=155).avoid
    assert job.planned(NO_ROOM) == ["plan plan_broken"]
    assert OTHER not in job.controller.plan_request(job.actions[-1], from_s=160).avoid


def test_a_job_without_a_repair_goes_on_trying_while_its_satellites_lag() -> None:
    job = Transcript().start()
    job.at(150)
    job.loses(RELAY)
    for answer in (NO_ROOM, replace(PLAN, revision=2, command_routes={})):
        job.planned(answer)
    job.saved()
    job.timer = replace(job.timer, at_s=10_800 + POLICY.keep_trying_s + 1)
    job.timer_fires()
    telemetry, report = job.report(CAMERA)
    job.on(events.Reported(replace(telemetry, lags=True), report))
    assert "save failed" not in job.planned(NO_ROOM)
