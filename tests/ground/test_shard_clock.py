"""A shard's clock, as a controller sees it while it handles one event."""

from itertools import count
from unittest.mock import Mock

import pytest

from overfly.ground.shard.clock import OnSequencersTime


def test_it_is_read_once_for_a_piece_of_work_and_goes_on_afterwards_even_if_that_raises() -> None:
    clock = OnSequencersTime(Mock(now=count(100).__next__, speed=10, frozen_s=0))
    assert clock.at_one_instant(lambda: [clock.now() for _ in range(3)]) == [100] * 3
    with pytest.raises(ZeroDivisionError):
        clock.at_one_instant(lambda: clock.now() / 0)
    assert clock.now() == 102
