"""A source is moved for an announced outage before its readers have their new plans, and one of them may find none."""

from tests.known_issues.marks import known_issue, promised
from tests.swarm.seeds import play


@known_issue("the sites of the reader's inputs have announced outages too")
def test_a_reader_is_not_set_back_by_outages_that_are_only_announced() -> None:
    problems = play(1_110_000_000_040_000_458).problems
    with promised():
        assert problems == []
