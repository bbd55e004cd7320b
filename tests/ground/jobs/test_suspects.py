"""The route of a piece that may be merely late is blamed only on evidence, or when the deadline leaves no choice."""

from overfly.ground.jobs import events
from overfly.model.messaging.messages import Detour, Run
from tests.ground.jobs.test_lateness import HAS_INPUT, doubted, plans, varied
from tests.ground.jobs.transcript import RECORD, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, PRODUCT, RELAY

BLAME = "failure plan_broken: camera, merger, relay"


def repaired_on_suspicion(delay_s: float = 1800) -> Transcript:
    """The merger reports that its input has not come, and the camera has not said that it was made."""
    job = Transcript().start()
    job.at(600)
    assert plans(job.hears(MERGER, on_plan=False)) == ["plan plan_broken"]
    assert doubted(job) == {CAMERA, RELAY, MERGER}
    assert plans(job.planned(recapture(2, delay_s)) + job.saved()) == []
    return job


def said_by_the_deadline(job: Transcript) -> list[str]:
    said = []
    while job.timer.at_s <= RECORD.due_s:
        said += plans(job.timer_fires())
    return said


def test_suspects_are_blamed_once_one_of_them_is_seen_to_have_failed() -> None:
    assert plans(repaired_on_suspicion().loses(RELAY)) == [BLAME]


def test_suspects_are_blamed_before_a_deadline_that_the_repair_misses() -> None:
    assert said_by_the_deadline(repaired_on_suspicion(delay_s=12_000)) == [BLAME]


def test_a_new_leader_takes_the_suspects_over() -> None:
    old = repaired_on_suspicion(delay_s=12_000).controller
    job = Transcript(old.record, old.live)
    job.at(700)
    assert plans(job.on(events.Started(is_inherited=True))) == []
    assert said_by_the_deadline(job) == [BLAME]


def test_suspects_are_cleared_by_word_that_the_piece_was_late() -> None:
    job = repaired_on_suspicion(delay_s=12_000)
    job.hears(CAMERA, behind=(Run(CAPTURE, 700),))
    assert said_by_the_deadline(job) == []


def test_a_contact_that_worked_is_not_blamed_for_a_piece_that_gave_its_slot_to_a_spare() -> None:
    job = Transcript().start()
    job.at(390)
    detour = Detour(CAPTURE, 1, MERGER, 0, 390, None, (MERGER, RELAY), is_late=True)
    assert plans(job.hears(RELAY, on_plan=False, detours=(detour,))) == ["plan plan_broken"]


def test_a_plan_that_breaks_at_no_known_node_still_names_some() -> None:
    job = Transcript().start()
    job.at(600)
    said = plans(job.hears(MERGER, on_plan=False, ran=(Run(PRODUCT, 450),), **HAS_INPUT))
    assert said == ["failure plan_broken: leader, merger", "plan plan_broken"]


def test_a_node_is_not_blamed_for_dropping_an_output_that_was_too_large() -> None:
    job = Transcript().start()
    job.at(600)
    said = job.hears(MERGER, on_plan=False, dropped=(PRODUCT,), oversize_mb={"change": 900}, **HAS_INPUT)
    assert plans(said) == ["plan plan_broken"]


def test_a_node_is_not_blamed_for_a_step_whose_input_may_have_been_slow() -> None:
    job = varied()
    job.at(1100)
    assert plans(job.hears(MERGER, on_plan=False, ran=(Run(PRODUCT, 1120),), **HAS_INPUT)) == [
        "plan plan_broken"
    ]
