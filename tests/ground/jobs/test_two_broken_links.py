"""Two links of one satellite that break together look like its outage, until its own report comes."""

import pytest

from overfly.ground.jobs.events import NodeChanged
from overfly.model.messaging.messages import MissedContact
from tests.ground.jobs.transcript import Transcript
from tests.ground.one_job import MERGER, OTHER, WITNESS


@pytest.mark.parametrize("is_triggered", [True, False])
def test_links_that_a_job_does_not_use_do_not_name_it(is_triggered: bool) -> None:
    job = Transcript().start()
    job.at(60)
    for witness in (WITNESS, OTHER) if is_triggered else (WITNESS,):
        job.state.detector.suspect(witness, MissedContact(MERGER, 60, cut_until_s=200))
    said = job.on(NodeChanged(MERGER))
    job.at(61)
    said += job.regains(MERGER)
    assert not any(line.startswith("failure") for line in said)


def test_a_satellite_that_stays_silent_after_two_broken_links_is_blamed_within_seconds() -> None:
    job = Transcript().start()
    job.at(60)
    for witness in (WITNESS, OTHER):
        job.state.detector.suspect(witness, MissedContact(MERGER, 60, cut_until_s=200))
    job.on(NodeChanged(MERGER))
    assert any(line.startswith("failure") for line in job.timer_fires()) and job.clock.now_s <= 70


@pytest.mark.parametrize(("heard_s", "was_out"), [(61, False), (100, True)])
def test_a_satellite_that_reports_at_once_has_had_no_outage(heard_s: float, was_out: bool) -> None:
    detector = Transcript().start().state.detector
    for witness in (WITNESS, OTHER):
        detector.suspect(witness, MissedContact(MERGER, 60, cut_until_s=200))
    assert detector.hear(MERGER, 0, heard_s) and detector.was_out(MERGER, 60, 60) == was_out
