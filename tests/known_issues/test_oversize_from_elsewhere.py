"""An oversize piece runs past its slot on the receiver's line, and another sender's piece loses its own."""

from overfly.ground.network.messages import Slot
from tests.ground.test_line import A, C, held_up
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("a sender does not learn what keeps the receiver's line busy")
def test_a_job_whose_slot_an_oversize_piece_takes_is_named(is_triggered: bool) -> None:
    logged = held_up(C if is_triggered else A, Slot(20, 35, 0))
    with promised():
        assert logged == [("large_output", "first", ["next"])]
