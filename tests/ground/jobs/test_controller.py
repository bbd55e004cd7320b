"""A job's life, as events in and actions out. `one_job.py` has the plan."""

import pytest
from msgspec.structs import replace

from overfly.ground.jobs.controller import State, UnexpectedEvent
from overfly.ground.jobs.credence import Credence
from overfly.ground.jobs.events import CancelRequested, NodeChanged, Started, TimerFired, Unconfirmed
from overfly.model.messaging.messages import Run, StepError
from tests.ground.jobs.transcript import RECORD, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, DELIVERY, LEADER, MERGER, PRODUCT, SITE, STATION

TELL_EVERYONE = ["ended to station", "ended to site", "end to camera", "end to merger"]


def test_a_job_that_goes_by_its_plan() -> None:
    job = Transcript()
    assert job.on(Started()) == ["log booked", "command to camera", "command to merger", "timer 200"]
    job.at(50)
    assert job.hears(CAMERA) == ["timer 200"]
    assert job.hears(MERGER) == ["timer 1095"]
    assert job.controller.state is State.FOLLOWING

    job.at(110)
    assert job.hears(CAMERA, ran=(Run(CAPTURE, 115),)) == ["save capturing"]
    assert job.saved() == ["timer 1095"]
    job.at(120)
    assert job.hears(CAMERA, ran=(Run(CAPTURE, 115),)) == ["save processing"]
    job.saved()
    job.at(460)
    assert job.hears(MERGER, ran=(Run(PRODUCT, 450),)) == ["save downlinking"]
    job.saved()

    job.at(1020)
    assert job.on(job.received(STATION, DELIVERY)) == ["timer 1025"]
    assert job.controller.state is State.COLLECTING
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]
    assert job.saved() == ["log delivered", "answer", *TELL_EVERYONE, "close"]
    assert job.controller.state is State.CLOSED


def test_an_unanswered_command_is_sent_again_and_an_answered_one_is_not() -> None:
    job = Transcript()
    job.on(Started())
    job.at(50)
    job.hears(CAMERA)
    assert job.timer_fires() == ["command to merger", "timer 400"]


def test_a_command_goes_again_at_once_if_its_carrier_has_restarted() -> None:
    job = Transcript()
    job.on(Started())
    job.at(30)
    assert job.on(NodeChanged(STATION)) == ["command to camera", "command to merger", "timer 230"]


def test_a_timer_that_has_been_replaced_does_nothing() -> None:
    job = Transcript()
    job.on(Started())
    old = job.timer
    job.at(50)
    job.hears(CAMERA)
    job.at(old.at_s)
    assert job.on(TimerFired(old.serial)) == []


def test_a_plan_that_was_not_asked_for_is_an_error_and_is_not_dropped() -> None:
    job = Transcript().start()
    with pytest.raises(UnexpectedEvent, match="a got Planned while FOLLOWING"):
        job.planned(job.controller.live.plan)


def test_what_is_heard_during_a_write_is_acted_on_after_it() -> None:
    job = Transcript().start()
    job.at(120)
    assert job.hears(CAMERA, ran=(Run(CAPTURE, 115),)) == ["save processing"]
    assert job.on(CancelRequested()) == []
    assert job.saved() == ["save cancelled"]


def test_a_cancelled_job_keeps_its_reservations_until_its_satellites_have_heard() -> None:
    job = Transcript().start()
    job.at(195)
    assert job.on(CancelRequested()) == ["save cancelled"]
    assert job.saved() == ["log cancelled", "answer", "end to camera", "end to merger", "mark logged"]
    assert job.controller.state is State.DRAINING
    assert job.saved() == ["timer 320"]  # The capture's pieces have left by then, and travel on.
    assert job.timer_fires() == ["close"]


def test_stations_are_asked_again_until_two_sites_confirm_the_same_bytes() -> None:
    job = Transcript().start()
    job.at(1020)
    job.on(job.received(STATION, DELIVERY))
    assert job.on(job.received(SITE, replace(DELIVERY, sha256="cd"))) == ["timer 1025"]
    assert job.timer_fires() == ["resend to station", "resend to site", "timer 1030"]
    job.at(1026)
    assert job.on(job.received(LEADER, DELIVERY)) == ["save delivered"]
    assert job.write.sites == (STATION, LEADER)


@pytest.mark.parametrize("speed", [1, 3, 10])
def test_a_confirmation_counts_though_the_clock_of_its_site_is_behind(speed: float) -> None:
    job = Transcript().start()
    job.clock.speed = speed
    job.at(1020)
    reports = [job.received(site, DELIVERY) for site in (STATION, SITE)]
    job.at(1020 + 2 + 0.2 * speed)
    job.on(reports[0])
    assert job.on(reports[1]) == ["save delivered"]


@pytest.mark.parametrize(("restarted_s", "counts"), [(1019, True), (1021, False)])
def test_a_confirmation_does_not_count_if_its_site_has_restarted_since(
    restarted_s: float, counts: bool
) -> None:
    job = Transcript().start()
    job.at(1020)
    job.on(job.received(STATION, DELIVERY))
    job.at(1022)
    job.state.detector.hear(STATION, boot_s=restarted_s, at_s=1022)
    assert (job.on(job.received(SITE, DELIVERY)) == ["save delivered"]) == counts


def test_a_product_is_collected_again_if_the_sites_do_not_bear_its_delivery_out() -> None:
    job = Transcript().start()
    job.at(1020)
    job.on(job.received(STATION, DELIVERY))
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]
    assert job.on(job.received(SITE)) == []
    assert job.on(Unconfirmed()) == ["timer 1025"]
    assert job.timer_fires() == ["resend to station", "resend to site", "timer 1030"]


def withdrawing() -> Transcript:
    job = Transcript().start()
    job.at(60)
    assert job.loses(CAMERA)[-1] == "plan plan_broken"
    job.at(1020)
    assert job.on(job.received(STATION, DELIVERY)) == []
    assert job.on(job.received(SITE, DELIVERY)) == ["withdraw request"]
    return job


def test_a_repair_is_withdrawn_once_two_sites_have_the_product() -> None:
    job = withdrawing()
    assert job.planned(None)[-1] == "save downlinking"
    assert job.saved() == ["save delivered"]


def test_a_repair_that_was_committed_before_it_could_be_withdrawn_is_saved_before_the_delivery() -> None:
    job = withdrawing()
    assert job.planned(recapture(2, 1600)) == ["save revision 2"]
    assert job.saved()[-1] == "save downlinking"
    assert job.saved() == ["save delivered"]


def test_a_failed_plug_in_fails_the_job_without_any_repair() -> None:
    job = Transcript().start()
    job.at(450)
    failed = {
        "on_plan": False,
        "dropped": (PRODUCT,),
        "errors": (StepError(PRODUCT, "it raised ValueError"),),
    }
    assert job.hears(MERGER, **failed)[-1] == "save failed"
    job.saved()
    assert job.controller.record.reason == "step change: it raised ValueError"


def test_a_plug_in_that_is_heard_to_have_failed_during_a_repair_still_fails_the_job() -> None:
    job = Transcript().start()
    job.at(60)
    job.loses(CAMERA)
    assert job.controller.state is State.PLANNING
    job.hears(MERGER, on_plan=False, dropped=(PRODUCT,), errors=(StepError(PRODUCT, "it raised ValueError"),))
    job.planned(recapture(2, 600))
    assert job.saved()[-1] == "save failed"
    job.saved()
    assert job.controller.record.reason == "step change: it raised ValueError"


def test_a_new_leader_repeats_the_end_of_a_job_that_its_predecessor_wrote() -> None:
    job = Transcript(replace(RECORD, status="delivered", delivery=DELIVERY, ended_s=0))
    assert job.on(Started(is_inherited=True)) == [
        "log delivered",
        "answer",
        "end to camera",
        "end to merger",
        "close",
    ]


def test_a_leader_that_has_resigned_does_nothing_more() -> None:
    job = Transcript().start()
    job.state.term.resign()
    assert job.timer_fires() == []


def test_a_replaced_attempts_failure_is_believed_only_from_the_node_that_had_it() -> None:
    job = Transcript().start()
    job.at(60)
    job.loses(CAMERA)
    job.planned(recapture(2, 600))
    job.saved()
    credence, errors = Credence(job.state.fleet, job.controller.live), (StepError(PRODUCT, "it raised"),)
    for node, believed in ((MERGER, errors), (CAMERA, ())):
        assert credence.of_report(node, job.report(node, errors=errors)[1]).errors == believed
