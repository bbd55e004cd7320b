"""A hail needs no word at its satellite, but keeps to every other rule for a pass, and carries no job data."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from overfly.model.errors import InputError
from tests.audit.records import CAMERA, SPARE, WORKER, Draft

DENIAL = {"station": "beta", "from_s": 200, "until_s": 260, "satellite": WORKER}


@pytest.fixture
def draft(tmp_path: Path) -> Draft:
    """Beta hails the worker between its two passes. That was decided after the first, so no word can have come."""
    draft = Draft(tmp_path)
    draft.contacts.append([WORKER, "beta", 230, 270, 400, 0.01, 220, 1])
    return draft


def test_only_a_hail_needs_no_word(draft: Draft) -> None:
    draft.passes()
    draft.contacts[-1][-1] = 0
    draft.breaks(Rule.CONTACT, "no chain of earlier contacts")


def test_a_hail_needs_a_legal_pass(draft: Draft) -> None:
    draft.contacts[-1][1] = "gamma"
    draft.breaks(Rule.CONTACT, "sinks to")


def test_only_a_station_hails(draft: Draft) -> None:
    draft.contacts[1] += ["", 1]
    draft.breaks(Rule.CONTACT, "only a station may hail")


def test_a_hail_needs_an_idle_antenna(draft: Draft) -> None:
    draft.contacts.append([CAMERA, "beta", 150, 215, 400, 0])
    draft.breaks(Rule.TERMINALS, "antennas of beta is free")


def test_a_hail_needs_the_satellites_radio(draft: Draft) -> None:
    draft.contacts[-1][2] = 190
    draft.breaks(Rule.TERMINALS, f"antennas of {WORKER} is free")


def test_a_hail_carries_no_job_data(draft: Draft) -> None:
    draft.contacts[3] += ["", 1]
    draft.breaks(Rule.CROSSING, "may carry no job data")


def test_a_hail_may_bring_commands(draft: Draft) -> None:
    draft.contacts[2] += ["", 1]
    draft.passes()


@pytest.mark.parametrize("satellite", [WORKER, None])
def test_a_hail_may_not_be_in_a_denied_pass(draft: Draft, satellite: str | None) -> None:
    draft.log(20, "alpha", "passes_denied", **DENIAL | {"satellite": satellite})
    draft.log(400, "alpha", "denial_withdrawn", **DENIAL | {"satellite": satellite})
    draft.fault(100, "pause", "gamma", 10)  # Beta had heard by then.
    draft.breaks(Rule.CONTACT, "in a pass that was denied")


@pytest.mark.parametrize("other", [{"satellite": SPARE}, {"station": "alpha"}, {"until_s": 230}])
def test_a_denial_of_other_passes_leaves_a_hail_alone(draft: Draft, other: dict[str, object]) -> None:
    draft.log(20, "alpha", "passes_denied", **DENIAL | other)
    draft.passes()


@pytest.mark.parametrize("why", ["withdrawn", "late", "cut off"])
def test_a_hail_may_be_in_a_pass_that_its_station_does_not_know_as_denied(draft: Draft, why: str) -> None:
    draft.log(225 if why == "late" else 20, "alpha", "passes_denied", **DENIAL)
    if why == "withdrawn":
        draft.log(100, "alpha", "denial_withdrawn", **DENIAL)
    elif why == "cut off":
        draft.fault(15, "isolate", "beta", 220, nodes=["beta"])
    draft.passes()


def test_the_column_has_only_0_or_1(draft: Draft) -> None:
    draft.contacts[-1][-1] = "yes"
    with pytest.raises(InputError, match="`hail` is 0 or 1"):
        draft.verdict()
