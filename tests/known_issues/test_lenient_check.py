"""Doctored records that `overfly check` should reject, and passes."""

from pathlib import Path

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("the record does not say when a piece began to cross")
def test_a_paused_sender_has_no_airtime(tmp_path: Path, is_triggered: bool) -> None:
    """The product needs 12 s of a pass. It sets out at 306 s, 2 s before a pause, and is there 2 s after that."""
    draft = Draft(tmp_path)
    draft.contacts[3][2] = 280 if is_triggered else 306
    draft.event("stored", node="alpha")["start"] = 306
    draft.passes()
    draft.fault(308, "pause", WORKER, 10)
    verdict = draft.verdict()
    with promised():
        assert not verdict.ok


@known_issue_with_control("the greatest lead of any clock is allowed between all holders, for the whole run")
def test_the_clock_of_a_bystander_excuses_no_early_release(tmp_path: Path, is_triggered: bool) -> None:
    """The camera lets go of its capture 10 s before that is no longer needed, and leaves one holder."""
    (draft := Draft(tmp_path)).event("released", node=CAMERA)["t"] = 310
    draft.log(340, "gamma", "clock_ahead", peer=SPARE, lead_s=9 if is_triggered else 1)
    verdict = draft.verdict()
    with promised():
        assert Rule.TWO_HOLDERS in verdict.counts
