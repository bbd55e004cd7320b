"""Half of an overloaded fleet is lost, and the satellites that are left have few contacts with room behind them."""

import pytest

from tests.known_issues.marks import BrokenPromise, promised
from tests.swarm.seeds import play


@pytest.mark.xfail(strict=False, raises=BrokenPromise, reason="any change may move the seed off its bug")
def test_every_saved_piece_has_two_holders_again_within_an_hour() -> None:
    longest_s = play(1000102).figures["second_copy_p100_s"]
    with promised():
        assert longest_s < 3600
