"""The periods of a schedule."""

from calendar import monthrange
from datetime import UTC, datetime

import pytest

from overfly.desk.schedules import first_period


@pytest.mark.parametrize("day", [1, 28, 29, 30, 31])
def test_every_month_has_a_period(day: int) -> None:
    opens = starts = datetime(2027, 1, day, 6, tzinfo=UTC)
    for month in range(2, 13):
        opens = first_period("FREQ=MONTHLY", starts, opens, may_have_begun=False).opens
        assert opens == starts.replace(month=month, day=min(day, monthrange(2027, month)[1]))
