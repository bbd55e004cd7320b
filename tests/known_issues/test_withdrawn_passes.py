"""A relay learns of a booked pass only from the pieces that it is to send in it."""

from tests.dtn.test_bookings import Station
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control(
    "a node that has begun to point for a withdrawn pass cannot turn to a later booking"
)
def test_a_later_booking_has_the_antenna_though_word_of_a_withdrawal_is_lost(is_triggered: bool) -> None:
    node = Station()
    node.hear("withdrawn", 100, 200)
    node.run_until(85 if is_triggered else 10)
    node.hear("booked later", 117, 160)
    with promised():
        assert node.served()[-1] == "booked later"
