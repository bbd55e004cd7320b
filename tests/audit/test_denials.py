"""A denied pass excuses only a job that had booked it."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, WORKER, Draft, Line
from tests.audit.test_feasibility import blame, make_late


@pytest.mark.parametrize(
    ("denial", "needed_until_s", "is_cause"),
    [
        ({}, 330, True),
        ({"satellite": WORKER}, 330, True),
        ({"satellite": CAMERA}, 330, False),
        ({"station": "beta"}, 330, False),
        ({"from_s": 500}, 330, False),
        ({"t": 70}, 330, False),
        ({}, 250, False),
    ],
)
def test_the_pass_must_have_been_booked_and_denied(
    draft: Draft, denial: Line, needed_until_s: float, is_cause: bool
) -> None:
    make_late(draft)
    draft.event("booked")["passes"] = [[WORKER, "alpha", s] for s in (80, 300) if s < needed_until_s]
    draft.log(50, "alpha", "passes_denied", station="alpha", from_s=490, until_s=600)
    draft.event("passes_denied").update(denial)
    blame(draft, 60, "alpha", "pass_denied")
    draft.event("failure")["lost"] = [{"nodes": [WORKER, "alpha"], "start_s": 300, "end_s": 500}]
    if is_cause:
        draft.passes()
    else:
        draft.breaks(Rule.LATE, "names no pass that the job had booked")


@pytest.mark.parametrize(
    ("withdrawal", "is_denied_again", "is_cause"),
    [
        ({}, False, False),
        ({}, True, True),
        ({"t": 199}, False, True),  # Word of it was still on its way.
        ({"satellite": WORKER}, False, True),  # That was another denial.
    ],
)
def test_a_denial_that_was_withdrawn_excuses_nothing(
    draft: Draft, withdrawal: Line, is_denied_again: bool, is_cause: bool
) -> None:
    make_late(draft)
    draft.event("booked")["passes"] = [[WORKER, "alpha", 300]]
    denial = {"station": "alpha", "from_s": 490, "until_s": 600}
    for time_s in (50, 150) if is_denied_again else (50,):
        draft.log(time_s, "alpha", "passes_denied", **denial)
    draft.log(60, "alpha", "denial_withdrawn", **denial)
    draft.event("denial_withdrawn").update(withdrawal)
    blame(draft, 200, "alpha", "pass_denied")
    draft.event("failure")["lost"] = [{"nodes": [WORKER, "alpha"], "start_s": 300, "end_s": 500}]
    if is_cause:
        draft.passes()
    else:
        draft.breaks(Rule.LATE, "names no pass that the job had booked")


@pytest.mark.parametrize("flaw", [None, "a repair had given it up", "it was over"])
def test_a_denial_takes_only_a_pass_that_the_job_still_needs(draft: Draft, flaw: str | None) -> None:
    make_late(draft)
    booked, denied_s = draft.event("booked"), 250 if flaw == "it was over" else 50
    booked["passes"] = [[WORKER, "alpha", 80]]
    if flaw == "a repair had given it up":
        draft.log(20, "alpha", "booked", job="j", nodes=booked["nodes"])
    draft.log(denied_s, "alpha", "passes_denied", station="alpha", from_s=190, until_s=260)
    blame(draft, denied_s + 1, "alpha", "pass_denied")
    draft.event("failure")["lost"] = [{"nodes": [WORKER, "alpha"], "start_s": 80, "end_s": 200}]
    assert draft.verdict().ok == (flaw is None)
