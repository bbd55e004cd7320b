"""Records of hosts whose clocks differ."""

import pytest

from overfly.audit.verdict import Rule
from tests.audit.records import CAMERA, WORKER, Draft


def set_ahead(draft: Draft, by_s: float) -> None:
    for event in draft.events:
        if event["node"] == WORKER and event["event"] != "started":
            event |= {time: event[time] + by_s for time in ("t", "start") if time in event}


def measure(draft: Draft, lead_s: float) -> None:
    draft.log(170, CAMERA, "clock_ahead", peer=WORKER, lead_s=lead_s)


@pytest.mark.parametrize("by_s", [1, 5, 9])
def test_a_clock_that_is_ahead_is_not_reported_as_a_lost_copy(draft: Draft, by_s: float) -> None:
    set_ahead(draft, by_s)
    measure(draft, by_s - 0.1)
    assert draft.passes().figures["clock_lead_s"] == by_s - 0.1


@pytest.mark.parametrize("lead_s", [None, 1.5])
def test_only_the_lead_that_was_measured_is_allowed_for(draft: Draft, lead_s: float | None) -> None:
    set_ahead(draft, 5)
    if lead_s:
        measure(draft, lead_s)
    assert set(draft.verdict().counts) == {Rule.SAVED}


def test_a_clock_that_is_too_far_ahead_excuses_nothing_and_is_named(draft: Draft) -> None:
    set_ahead(draft, 14)
    measure(draft, 14)
    verdict = draft.verdict()
    assert Rule.SAVED in verdict.counts
    assert f"the clock of {WORKER} was 14.0 mission seconds ahead" in str(verdict.violations[-1])
