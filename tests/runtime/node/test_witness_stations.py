"""Whether a control site that starts needs a plain station to show a mark."""

from pathlib import Path
from unittest.mock import MagicMock, Mock

import pytest

from overfly.runtime.etcd.lineage import Mark
from overfly.runtime.etcd.witnesses import Witnesses
from overfly.runtime.node import witness_stations


@pytest.mark.parametrize(
    ("before", "after", "expects_a_mark"),
    [(["lima"], ["lima", "oslo"], True), (["lima"], ["oslo"], False), ([], ["oslo"], False)],
)
def test_only_a_station_that_was_in_the_fleet_is_expected_to_have_a_mark(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, before: list[str], after: list[str], expects_a_mark: bool
) -> None:
    for part in ("HostVersions", "MissionClock"):
        monkeypatch.setattr(witness_stations, part, Mock())
    deployment = MagicMock(secret=b"secret")
    deployment.folders.node.return_value = tmp_path

    def start(plain: list[str]) -> Witnesses:
        kind = witness_stations.WitnessStations
        monkeypatch.setattr(kind, "_read_roster", lambda self: self.witnesses.follow(plain, plain))
        return kind(deployment, "site", Mock()).witnesses

    first = start(before)
    assert not first.expect_a_mark
    first.seal(Mark(1, 1))
    assert start(after).expect_a_mark == expects_a_mark
