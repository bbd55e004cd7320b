"""A partition that deposes the leader holds jobs up until the next election, and for no longer."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, WORKER, Draft
from tests.audit.test_feasibility import NO_OVERLAP, blame, make_late


def held_up(folder: Path, cut_off: list[str], elected_s: float | None) -> Draft:
    """`beta` leads, and the partition is over at 240 s. The product lands at 320 s, and waits for 100 s."""
    draft = Draft(folder)
    make_late(draft)
    draft.job["deadline_s"] = 412
    draft.event("booked")["spans"] = {CAMERA: [10, 200], WORKER: [10, 330], "alpha": [300, 330]}
    draft.postpone(322, 100)
    draft.log(5, "beta", "elected")
    draft.fault(220, "isolate", cut_off[0], 20, nodes=cut_off)
    if elected_s:
        draft.log(elected_s, "alpha", "elected")
    blame(draft, 420, cut_off[0], "delivery_held_up")
    return draft


@pytest.mark.parametrize("cut_off", [["beta"], ["gamma", "alpha"]])
def test_a_product_waits_for_the_election_after_a_partition(tmp_path: Path, cut_off: list[str]) -> None:
    held_up(tmp_path, cut_off, 419).passes()


@pytest.mark.parametrize(
    ("cut_off", "elected_s"),
    [("beta", None), ("beta", 230), ("beta", 290), ("beta", 900), ("gamma", 419)],
    ids=["it led on", "replaced at once", "replaced before the landing", "replaced much later", "a follower"],
)
def test_a_partition_that_is_over_excuses_no_wait_while_a_site_leads(
    tmp_path: Path, cut_off: str, elected_s: float | None
) -> None:
    held_up(tmp_path, [cut_off], elected_s).breaks(Rule.LATE, NO_OVERLAP)


def test_a_partition_is_not_the_cause_of_an_election_after_a_later_fault(tmp_path: Path) -> None:
    draft = held_up(tmp_path, ["gamma", "alpha"], 419)
    draft.fault(400, "pause", "beta", 10)
    draft.breaks(Rule.LATE, NO_OVERLAP)


@pytest.mark.parametrize(
    ("listed", "is_cut_off"), [(["beta"], True), (["beta", "gamma"], True), (["gamma"], False)]
)
def test_a_partition_strikes_an_unlisted_station_before_its_use_only_by_parting_it_from_the_leader(
    tmp_path: Path, listed: list[str], is_cut_off: bool
) -> None:
    draft = Draft(tmp_path)
    draft.log(5, "beta", "elected")
    draft.event("booked")["spans"] = {CAMERA: [10, 200], WORKER: [10, 330], "alpha": [300, 330]}
    draft.fault(100, "isolate", listed[0], 20, nodes=listed)
    draft.log(110, "beta", "failure", kind="plan_broken", about=["alpha"], jobs=["j"])
    if is_cut_off:
        draft.passes()
    else:
        draft.breaks(Rule.SET_BACK, "no fault had touched it")
