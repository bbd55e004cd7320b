"""What an erased disk excuses after its node is back: only an added contact that the node did not point for."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, SPARE, WORKER, Draft
from tests.audit.test_feasibility import NO_OVERLAP, blame, make_late

HEADER = "a,b,start_s,end_s,mbps\n"


def erased_before_the_job(folder: Path) -> Draft:
    """`SPARE` loses version 2 and is back at 22 s. The plan uses it, and its pass over `beta`, from 200 s."""
    draft = Draft(folder)
    make_late(draft)
    draft.log(5, SPARE, "fleet_heard", version=2, heard_s=5)
    draft.fault(20, "dropout", SPARE, 1)
    spans = {CAMERA: [10, 200], WORKER: [10, 330], "alpha": [10, 330], SPARE: [200, 260], "beta": [200, 260]}
    draft.event("booked").update(nodes=list(spans), spans=spans, passes=[[SPARE, "beta", 200]])
    blame(draft, 270, SPARE)
    return draft


@pytest.mark.parametrize("row", ["beta,200,260", "beta,215,260", f"{WORKER},190,400"])
def test_an_added_contact_that_was_forgotten_excuses_a_job(tmp_path: Path, row: str) -> None:
    """The second is the plan's pass after new orbits have trimmed it."""
    draft = erased_before_the_job(tmp_path)
    (tmp_path / "unheard.csv").write_text(f"{HEADER}{SPARE},{row},100\n")
    draft.passes()


@pytest.mark.parametrize(
    "row",
    ["", f"beta,{SPARE},200,260,100", f"{SPARE},alpha,200,260,100", f"{SPARE},beta,100,160,100"],
    ids=["never added", "the station did not point", "another station", "another pass"],
)
def test_a_pass_that_was_not_forgotten_excuses_nothing(tmp_path: Path, row: str) -> None:
    draft = erased_before_the_job(tmp_path)
    (tmp_path / "unheard.csv").write_text(HEADER + row)
    draft.breaks(Rule.LATE, NO_OVERLAP)


def test_a_crosslink_that_was_cancelled_excuses_nothing(tmp_path: Path) -> None:
    draft = erased_before_the_job(tmp_path)
    draft.event("booked")["passes"] = []
    (tmp_path / "unanswered.csv").write_text(f"{HEADER}{WORKER},{SPARE},190,400,100\n")
    draft.breaks(Rule.LATE, NO_OVERLAP)


def test_a_satellite_that_has_heard_again_has_forgotten_nothing(tmp_path: Path) -> None:
    draft = erased_before_the_job(tmp_path)
    (tmp_path / "unheard.csv").write_text(f"{HEADER}{SPARE},beta,200,260,100\n")
    draft.log(60, SPARE, "fleet_heard", version=2, heard_s=60)
    draft.breaks(Rule.LATE, NO_OVERLAP)
