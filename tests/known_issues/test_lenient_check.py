"""Doctored records that `overfly check` should reject, and passes."""

from pathlib import Path

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft
from tests.audit.test_feasibility import blame, make_late
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("a site can be slow to answer with no trace in the record, so any may be named")
def test_a_failure_in_orbit_that_names_a_healthy_bystander_excuses_nothing(
    tmp_path: Path, is_triggered: bool
) -> None:
    make_late(draft := Draft(tmp_path))
    draft.fault(20, "blackout", CAMERA, 20)
    blame(draft, 60, CAMERA)
    draft.passes()
    draft.event("failure")["about"] += ["gamma" if is_triggered else "e-012"]
    verdict = draft.verdict()
    with promised():
        assert not verdict.ok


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


@known_issue_with_control("the injector measures no lag, so any overrun excuses a fault that is late")
def test_a_short_overrun_excuses_no_fault_that_lasts_an_hour_too_long(
    tmp_path: Path, is_triggered: bool
) -> None:
    (draft := Draft(tmp_path)).fault(20, "blackout", SPARE, 3620)
    draft.faults[0]["for_s"] = 20
    draft.call(9000, "status", 200, status="delivered")
    if is_triggered:
        draft.log(50, CAMERA, "failure", kind="overrun", about=[CAMERA], jobs=[], lag_s=0.001)
    verdict = draft.verdict()
    with promised():
        assert Rule.FAULTS in verdict.counts
