"""The planner looks for overflights in spans that overlap by five minutes, so it cuts an overflight that is longer."""

import numpy as np

from overfly.contacts.plan import ContactPlan
from overfly.model.jobs.job import CAPTURE, Step
from overfly.orbits.sky import Sky
from overfly.planning.candidates.overflights import OverflightSearch
from tests.fleets import small
from tests.known_issues.marks import known_issue_with_control, promised

DAY_S = 86_400


def new_search() -> OverflightSearch:
    at_once = np.zeros(len(small().satellites), np.int64)
    sky = Sky(small(), ContactPlan(small()).almanac)
    return OverflightSearch(sky, [Step("cap", CAPTURE, lat=38, lon=23)], 0, at_once, at_once + 5, 1)


@known_issue_with_control("a span that ends late in a long overflight moves its start")
def test_the_planner_has_all_of_an_overflight_wherever_a_span_has_ended(is_triggered: bool) -> None:
    whole, in_two = new_search().overflights(DAY_S), new_search()
    longest = (whole.end_s - whole.start_s).argmax()
    [start_s], [end_s] = whole.start_s[longest], whole.end_s[longest]
    assert end_s - start_s > 330
    in_two.overflights(int(end_s) + (-10 if is_triggered else 900))
    again = in_two.overflights(DAY_S)
    is_it = (again.satellite == whole.satellite[longest]) & (abs(again.end_s[:, 0] - end_s) <= 2)
    with promised():
        assert abs(again.start_s[is_it].item() - start_s) <= 2
