"""Records of sound runs that `overfly check` rejects, or rejects for a false reason."""

from pathlib import Path

from tests.audit.records import WORKER, Draft
from tests.audit.test_feasibility import make_late
from tests.audit.test_variation import SLOW_STEP, held_up, slow_down
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control(
    "a step that a reboot interrupts leaves no event, so the check sees an idle processor"
)
def test_a_slow_step_excuses_a_job_that_waits_behind_a_step_which_a_reboot_then_interrupts(
    tmp_path: Path, is_triggered: bool
) -> None:
    """The slow step ends at 245 s. The next runs from then until 350 s, when it is dropped or its node is killed."""
    slow_down(draft := Draft(tmp_path))
    make_late(draft)
    held_up(draft, 308, SLOW_STEP)
    if is_triggered:
        draft.fault(350, "reboot", WORKER, 5)
    else:
        draft.log(350, WORKER, "abandoned", job="j", start=245, end=350, is_capture=False)
    said = list(map(str, draft.verdict().violations))
    assert all("was not logged while what it names was in the way" in one for one in said)
    with promised():
        assert said == []
