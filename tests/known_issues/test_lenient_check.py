"""Doctored records that `overfly check` should reject, and passes."""

from pathlib import Path

from tests.audit.records import WORKER, Draft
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
