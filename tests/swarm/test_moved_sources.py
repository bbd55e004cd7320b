"""A source is moved for an announced outage before its readers have their new plans."""

from tests.swarm.seeds import play


def test_a_reader_is_not_set_back_by_outages_that_are_only_announced() -> None:
    """The sites of the reader's inputs have announced outages too."""
    problems = play(1_110_000_000_040_000_458).problems
    assert problems == []
