"""Where a node listens that has joined a running fleet."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Place
from overfly.model.fleets.roster import RosterChange
from overfly.runtime.joiners import Addresses
from tests.swarm.fleets import fleet_of


@pytest.mark.parametrize(
    ("in_cluster_file", "host"), [({"twin": ("moved", 7000)}, "moved"), ({}, "as-added"), (None, "127.1.")]
)
def test_the_cluster_file_holds_over_the_version(in_cluster_file: dict[str, Place] | None, host: str) -> None:
    first = fleet_of("sparse")
    wanted = replace(
        first, stations=(*first.stations, replace(first.stations[0], name="twin", control=False))
    )
    draft = FleetVersion.of(0, 0, 0, (), nodes=RosterChange.listing(wanted, {"twin": ("as-added", 7000)}))
    roster = Almanac([Almanac().next_version(first, draft, 0)]).roster(first)
    layout = SimpleNamespace(addresses=lambda _: dict.fromkeys(first.names, ("first", 6000)))
    deployment = SimpleNamespace(fleet=roster, layout=layout, places=in_cluster_file)
    assert Addresses(deployment, "radio")["twin"][0].startswith(host)
