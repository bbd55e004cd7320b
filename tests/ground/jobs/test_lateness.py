"""Ground control tells lateness from loss. `one_job.py` has the plan, and every contact here lasts 100 s."""

import math

import pytest
from msgspec.structs import replace

from overfly.model.jobs.plan import Hop
from overfly.model.messaging.messages import Detour, Holding, Run
from overfly.model.operations.performance import Factor, Performance
from tests.ground.jobs.transcript import LIVE, RECORD, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, MERGER, PRODUCT, RELAY

HAS_INPUT = {"holds": (Holding(CAPTURE, (0, 1)),)}


class ShortContacts:
    def closes_s(self, sender: str, hop: Hop) -> float:
        return hop.opens_s + 100


def varied(job: Transcript | None = None) -> Transcript:
    job = job or Transcript()
    job.state.contacts = ShortContacts()
    job.state.performance = Performance(link_rate={"crosslink": Factor(1, 0.1)})
    return job.start()


def doubted(job: Transcript) -> set[str]:
    return {node for node in (CAMERA, RELAY, MERGER) if job.state.doubts(node, 1)}


def plans(said: list[str]) -> list[str]:
    return [line for line in said if line.startswith(("plan", "failure", "save failed"))]


@pytest.mark.parametrize("has_begun", [False, True])
@pytest.mark.parametrize(
    ("end_s", "said"),
    [(900, []), (1060, []), (1080, ["plan plan_broken"])],
    ids=["slot", "contact", "neither"],
)
def test_a_late_step_is_planned_again_only_if_its_output_misses_a_contact_and_nobody_is_blamed(
    end_s: float, said: list[str], has_begun: bool
) -> None:
    job, late = varied(), (Run(PRODUCT, end_s),)
    job.at(600)
    assert plans(job.hears(MERGER, **HAS_INPUT, ran=late * has_begun, behind=late)) == said
    assert not doubted(job)


def test_a_step_that_has_missed_its_slot_and_is_not_merely_behind_is_still_blamed() -> None:
    job = varied()
    job.at(600)
    said = job.hears(MERGER, **HAS_INPUT, on_plan=False)
    assert said[0].startswith("failure plan_broken") and MERGER in doubted(job)


def test_a_step_that_has_no_time_left_gets_a_new_slot_and_keeps_its_attempt() -> None:
    job = varied()
    job.at(600)
    assert plans(job.hears(MERGER, **HAS_INPUT, behind=(Run(PRODUCT, math.inf),))) == ["plan plan_broken"]
    assert job.controller.plan_request(job.actions[-1], from_s=605).progress.waiting == {"change"}


@pytest.mark.parametrize(("at_s", "is_lost"), [(420, False), (520, True)])
def test_a_piece_that_has_not_come_is_lost_only_once_its_last_contact_has_closed(
    at_s: float, is_lost: bool
) -> None:
    job = varied()
    job.state.contacts.closes_s = lambda _, hop: hop.opens_s + 200
    job.at(at_s)
    assert bool(plans(job.hears(MERGER, behind=(Run(PRODUCT, at_s + 50),)))) == is_lost


@pytest.mark.parametrize("due_s", [1150, 1200, 1300, 1400])
def test_a_product_that_does_not_come_in_a_long_pass_is_missed_by_the_deadline(due_s: float) -> None:
    job = varied(Transcript(replace(RECORD, due_s=due_s)))
    job.state.contacts.closes_s = lambda _, hop: hop.opens_s + 600
    while not (said := plans(job.timer_fires())):
        pass
    assert said[0].startswith("failure plan_broken") and "merger" in said[0]
    assert due_s - 60 < job.clock.now_s <= due_s


@pytest.mark.parametrize("is_late", [True, False], ids=["it was late", "the contact failed"])
def test_a_piece_that_misses_a_contact_blames_its_ends_only_if_it_failed(is_late: bool) -> None:
    job = varied()
    job.at(390)
    detour = Detour(CAPTURE, 1, MERGER, 0, 390, None, (MERGER, RELAY), is_late=is_late)
    assert plans(job.hears(RELAY, on_plan=False, detours=(detour,)))[-1] == "plan plan_broken"
    assert doubted(job) == (set() if is_late else {MERGER, RELAY})


def test_mere_lateness_uses_up_none_of_the_repairs_after_which_a_job_is_given_up() -> None:
    job, late = varied(Transcript(live=replace(LIVE, reruns=100))), (Run(PRODUCT, 2000),)
    job.at(600)
    job.hears(CAMERA, ran=(Run(CAPTURE, 115),), **HAS_INPUT)
    job.saved()
    assert plans(job.hears(MERGER, **HAS_INPUT, ran=late, behind=late)) == ["plan plan_broken"]
    job.planned(recapture(2, delay_s=1800))
    job.saved()
    assert job.controller.live.reruns == 100


@pytest.mark.parametrize(("arrival_s", "said"), [(370, []), (390, ["plan plan_broken"])])
def test_a_late_piece_whose_detour_is_in_time_spares_the_job_a_repair(
    arrival_s: float, said: list[str]
) -> None:
    job = varied()
    job.at(330)
    detour = Detour(CAPTURE, 1, MERGER, 0, 330, arrival_s, (MERGER, RELAY), is_late=True)
    assert plans(job.hears(RELAY, on_plan=False, detours=(detour,))) == said


def test_a_piece_that_misses_a_contact_while_its_holder_restarts_is_not_merely_late() -> None:
    job = varied()
    job.at(390)
    job.state.detector.hear(RELAY, boot_s=380, at_s=390)
    detour = Detour(CAPTURE, 1, MERGER, 0, 380, None, (MERGER, RELAY), is_late=True)
    said = plans(job.hears(RELAY, on_plan=False, detours=(detour,)))
    assert said == ["failure plan_broken: relay", "plan plan_broken"]


def test_a_job_that_is_merely_late_is_named_if_the_satellite_that_has_its_piece_is_down() -> None:
    job = varied()
    job.at(600)
    job.goes_down(CAMERA)
    detour = Detour(CAPTURE, 1, MERGER, 0, 390, None, (MERGER, RELAY), is_late=True)
    said = plans(job.hears(RELAY, on_plan=False, detours=(detour,)))
    assert said == ["failure plan_broken: camera", "plan plan_broken"]
