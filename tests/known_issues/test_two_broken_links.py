"""Two links of one satellite that break together look like its outage, until its own report comes."""

from overfly.ground.jobs.events import NodeChanged
from overfly.model.messaging.messages import MissedContact
from tests.ground.jobs.transcript import Transcript
from tests.ground.one_job import MERGER, OTHER, WITNESS
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("two broken links of a healthy satellite name jobs that use neither")
def test_links_that_a_job_does_not_use_do_not_name_it(is_triggered: bool) -> None:
    job = Transcript().start()
    job.at(60)
    for witness in (WITNESS, OTHER) if is_triggered else (WITNESS,):
        job.state.detector.suspect(witness, MissedContact(MERGER, 60, cut_until_s=200))
    said = job.on(NodeChanged(MERGER))
    job.at(61)
    said += job.regains(MERGER)
    with promised():
        assert not any(line.startswith("failure") for line in said)
