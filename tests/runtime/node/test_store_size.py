"""A salvage fills the store that its satellite has now."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.almanac import Almanac
from overfly.runtime.node import ports
from tests.fleets import small
from tests.simulation.test_refits import draft_of, with_stores


def test_a_disk_is_opened_with_the_size_that_a_refit_has_given_its_store(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    fleet, disk = small(), Mock(side_effect=StopIteration)
    refit = Almanac().next_version(fleet, draft_of(with_stores(fleet, 900_000)), 0)
    deployment = Mock(fleet=fleet, changes=(refit,), **{"folders.contacts": tmp_path})
    monkeypatch.setattr(ports, "MissionClock", Mock(**{"open.return_value.now.return_value": 10}))
    monkeypatch.setattr(ports, "LinkFaults", Mock())
    monkeypatch.setattr(ports, "SqliteDisk", disk)
    with pytest.raises(StopIteration):
        ports.ProcessHost(deployment, fleet.names[0], ContactPlan(fleet))
    assert disk.call_args.args[-1] == 900_000
