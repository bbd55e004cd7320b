"""An operator may name a satellite by its title."""

from unittest.mock import AsyncMock, Mock

from overfly.ground.service.operators import OperatorService
from overfly.model.operations.outage import PlannedOutage


def test_a_title_stands_for_its_satellite_unless_two_share_it() -> None:
    titles, calls = {"5": "VANGUARD 1", "6": "OBJECT A", "7": "OBJECT A"}, AsyncMock()
    service = OperatorService(
        Mock(now=lambda: 0), Mock(titles=titles, index=titles, names=list(titles)), calls
    )
    service.announce(PlannedOutage("VANGUARD 1", 0, 60)).result()
    assert PlannedOutage("5", 0, 60) in calls.ask_for_change.call_args.args
    service.withdraw("VANGUARD 1", None).result()
    assert "5" in calls.ask_for_change.call_args.args
    assert service.announce(PlannedOutage("OBJECT A", 0, 60)).result().code == 422
