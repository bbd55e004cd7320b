"""How far ahead a plan starts."""

from types import SimpleNamespace

import pytest

from overfly.ground.sequencer.booking.lead_time import LeadTime
from tests.fleets import small


def at_speed_100() -> tuple[LeadTime, SimpleNamespace]:
    state = SimpleNamespace(fleet=small(), now_s=0.0, wall=lambda seconds: 100 * seconds)
    return LeadTime(state), state


def test_a_slow_kind_of_request_delays_no_other_kind() -> None:
    lead, _ = at_speed_100()
    for _ in range(20):
        lead.planned("repair", 90)
        lead.planned("small", 6)
    assert (lead.lead_s("repair"), lead.lead_s("small")) == (90, 6)


def test_one_slow_plan_delays_only_its_own_next_try() -> None:
    lead, _ = at_speed_100()
    for took_s in [10] * 19 + [300]:
        lead.planned("large", took_s)
    assert (lead.lead_s("large"), lead.lead_s("large", planning_s=450)) == (10, 450)


def test_one_slow_write_delays_every_plan_for_a_while() -> None:
    lead, state = at_speed_100()
    lead.planned("small", 6)
    lead.saved(40)
    lead.saved(1)
    assert lead.lead_s("small") == 46
    state.now_s += 600
    assert lead.lead_s("small") == pytest.approx(16)
