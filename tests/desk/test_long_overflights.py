"""The search for overflights goes on in turns, and finds one whole that lasts from one turn into the next."""

from datetime import datetime, timedelta

import pytest

from overfly.desk.lookout import _TURN_S
from overfly.orders.opportunity import Opportunity
from tests.desk.test_lookout import search
from tests.fleets import small


def listed(opens: datetime, hours: float) -> tuple[Opportunity, ...]:
    return search(small(), window=(opens, opens + timedelta(hours=hours)), limit=100).opportunities


@pytest.mark.parametrize("is_triggered", [True, False])
def test_an_opportunity_begins_at_the_same_time_wherever_the_search_began(is_triggered: bool) -> None:
    longest = max(listed(small().epoch + timedelta(hours=4), 2), key=lambda it: it.end - it.start)
    assert longest.end - longest.start > timedelta(seconds=360)
    turn_ends = longest.end + timedelta(seconds=-10 if is_triggered else 900)
    [again] = (
        it
        for it in listed(turn_ends - timedelta(seconds=_TURN_S), 4)
        if it.satellite == longest.satellite and abs(it.end - longest.end).total_seconds() <= 2
    )
    assert abs(again.start - longest.start).total_seconds() <= 2
