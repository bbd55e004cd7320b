"""The hosts of a restored cluster know of the nodes that have joined and retired, before any site leads."""

from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.backup.lost_folders import Leftovers
from overfly.backup.restore import restore_cluster
from overfly.backup.take import take_backup
from overfly.model import codec
from overfly.model.calls.backup import Snapshot
from overfly.model.fleets.almanac import FleetVersion, basis_of
from overfly.model.fleets.roster import RosterChange
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.file import Cluster, Host
from overfly.runtime.cluster.host import HostOptions, host
from overfly.runtime.cluster.placement import place
from overfly.runtime.joiners import HostVersions
from overfly.runtime.layout import Deployment
from tests.backup.test_backups import Api
from tests.fleets import SMALL, small


class WouldStart(Exception):
    """Stands in for the start of a host's nodes."""


def test_a_host_on_an_empty_folder_knows_that_a_station_has_retired(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    station = next(one.name for one in small().stations if one.name not in small().sites)
    version = replace(FleetVersion.of(2, 1, 2, (), nodes=RosterChange(leaving=(station,))), settled_s=3.0)

    class Changed(Api):
        def snapshot(self) -> Snapshot:
            return replace(
                super().snapshot(), versions={f"fleet/{basis_of(small())}/2": codec.encode(version)}
            )

    def start(deployment: Deployment, *_: object) -> None:
        raise WouldStart(HostVersions(deployment).read().roster(deployment.fleet))

    bundles, hosts = (
        tmp_path / "bundles",
        place(small(), [Host(f"h{i}", f"127.0.0.{i + 1}") for i in range(6)]),
    )
    credentials.create(bundles, SMALL, Cluster(2, datetime.now(UTC) - timedelta(hours=1), hosts))
    restore_cluster(take_backup(Changed(), tmp_path / "backup"), bundles, tmp_path / "data", (), Leftovers())
    monkeypatch.setattr("overfly.runtime.cluster.host.Supervisor", start)
    plain = next(one.name for one in hosts if set(small().sites).isdisjoint(one.nodes))
    with pytest.raises(WouldStart) as started:
        host(bundles / "hosts" / plain, tmp_path / "empty", HostOptions((), None, 1, False), print)
    assert started.value.args[0].has_retired(station, 10)
