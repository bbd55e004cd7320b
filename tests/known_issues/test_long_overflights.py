"""The search for overflights goes on in turns that overlap by five minutes, so it cuts an overflight that is longer."""

from datetime import datetime, timedelta

from overfly.desk.lookout import _TURN_S
from overfly.orders.opportunity import Opportunity
from tests.desk.test_lookout import search
from tests.fleets import small
from tests.known_issues.marks import known_issue_with_control, promised


def listed(opens: datetime, hours: float) -> tuple[Opportunity, ...]:
    return search(small(), window=(opens, opens + timedelta(hours=hours)), limit=100).opportunities


@known_issue_with_control("a turn of the search that ends late in an overflight moves its start")
def test_an_opportunity_begins_at_the_same_time_wherever_the_search_began(is_triggered: bool) -> None:
    longest = max(listed(small().epoch + timedelta(hours=4), 2), key=lambda it: it.end - it.start)
    assert longest.end - longest.start > timedelta(seconds=360)
    turn_ends = longest.end + timedelta(seconds=-10 if is_triggered else 900)
    [again] = (
        it
        for it in listed(turn_ends - timedelta(seconds=_TURN_S), 4)
        if it.satellite == longest.satellite and abs(it.end - longest.end).total_seconds() <= 2
    )
    with promised():
        assert abs(again.start - longest.start).total_seconds() <= 2
