"""A stop gives no `ipn:` number to a second node, and leaves no contact tables of the earlier world."""

import shutil
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.backup.roster import restored_on
from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.file import Cluster, Host, cluster_text
from overfly.runtime.cluster.host import HostOptions, host, host_folders, prepare_restored_host
from overfly.runtime.cluster.placement import place
from overfly.runtime.etcd.copies import RECORDS_FOLDER, write_first_copy
from overfly.runtime.shipping.stock import published_plan
from tests.backup.test_roster import WouldStart
from tests.cli.test_orders import overfly
from tests.fleets import SMALL


def write_fleet(path: Path, stations: str, first_ipn: int | None = 100) -> Path:
    """The fleet has one more station for each letter of `stations`."""
    more = "".join(f'{{ name = "{name}", lat = 1, lon = 2, antennas = 1 }},' for name in stations)
    text = SMALL.read_text().replace("]\n\n[satellite]", f"{more}]\n\n[satellite]")
    path.write_text(f"{text}\n[overfly]\nfirst_ipn = {first_ipn}\n" if first_ipn else text)
    return path


def found(folder: Path, stations: str) -> credentials.HostBundle:
    file = write_fleet(folder / "first.toml", stations)
    hosts = place(load_fleet(file), [Host(f"h{i}", f"127.0.0.{i + 1}") for i in range(6)])
    return credentials.create(folder / "bundles", file, Cluster(2, datetime.now(UTC), hosts))


@pytest.mark.parametrize("stations", ["b", "a", "ba", "cab"])
@pytest.mark.parametrize("file", ["new.toml", "bundles/fleet.toml"])
def test_a_stop_gives_no_node_the_number_of_another(tmp_path: Path, stations: str, file: str) -> None:
    old = found(tmp_path, "ab")
    unused = 1 + max(map(old.fleet.ipn_number, old.fleet.names))
    with pytest.raises(InputError, match=f"set `first_ipn` to {unused} or more"):
        credentials.update(old.folder, write_fleet(tmp_path / file, stations))
    new = credentials.update(old.folder, write_fleet(tmp_path / file, stations, unused)).fleet
    assert min(map(new.ipn_number, new.names)) == unused


@pytest.mark.parametrize(
    ("stations", "is_refused"), [("a", False), ("ab", False), ("abc", False), ("acb", True)]
)
def test_a_node_that_has_joined_keeps_its_number(tmp_path: Path, stations: str, is_refused: bool) -> None:
    old, joined = found(tmp_path, "a"), write_fleet(tmp_path / "joined.toml", "ab")
    credentials.add_host(old.folder, Host("more", "127.0.0.9"), joined)
    file = write_fleet(tmp_path / "new.toml", stations)
    if is_refused:
        with pytest.raises(InputError, match="first_ipn"):
            credentials.update(old.folder, file)
    else:
        assert credentials.update(old.folder, file).fleet.ipn_number("a") == old.fleet.ipn_number("a")


@pytest.mark.parametrize("is_its_bundle_deleted", [False, True])
def test_a_joined_nodes_number_stays_used_once_its_host_is_dropped(
    tmp_path: Path, is_its_bundle_deleted: bool
) -> None:
    old, joined = found(tmp_path, "a"), write_fleet(tmp_path / "joined.toml", "ab")
    bundle = credentials.add_host(old.folder, Host("more", "127.0.0.9"), joined)
    (old.folder / credentials.CLUSTER).write_text(cluster_text(old.cluster))
    if is_its_bundle_deleted:
        shutil.rmtree(bundle)
    credentials.update(old.folder, None)
    unused = load_fleet(joined).ipn_number("b") + 1
    with pytest.raises(InputError, match=f"set `first_ipn` to {unused} or more"):
        credentials.update(old.folder, write_fleet(tmp_path / "new.toml", "ac"))
    credentials.update(old.folder, write_fleet(tmp_path / "new.toml", "ac", unused))
    assert credentials.update(old.folder, None).fleet.settings.first_ipn == unused


def test_no_series_of_stops_gives_a_number_to_a_second_node(tmp_path: Path) -> None:
    bundle, taken = found(tmp_path, "ab"), []
    owners = {bundle.fleet.ipn_number(node): node for node in bundle.fleet.names}
    files = (
        ("b", None),
        ("b", 100),
        ("abc", 100),
        ("c", 200),
        ("ba", 100),
        ("a", None),
        ("a", 200),
        ("ca", 200),
    )
    for stations, first_ipn in files:
        with suppress(InputError):
            fleet = credentials.update(
                bundle.folder, write_fleet(tmp_path / "new.toml", stations, first_ipn)
            ).fleet
            taken.append((stations, first_ipn))
            for node in fleet.names if first_ipn else ():
                assert owners.setdefault(fleet.ipn_number(node), node) == node
    assert taken == [("b", None), ("abc", 100), ("c", 200), ("a", None), ("ca", 200)]


@pytest.mark.parametrize("stations", ["a", "ab"])
def test_a_host_keeps_its_tables_only_in_the_same_world(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stations: str
) -> None:
    old, data = found(tmp_path, "a"), tmp_path / "data"
    published_plan(old.fleet, host_folders(data).contacts).blocks(0, 1)
    prepare_restored_host(data, old, 0)
    credentials.update(old.folder, write_fleet(tmp_path / "new.toml", stations))
    monkeypatch.setattr("overfly.runtime.cluster.host.Supervisor", Mock(side_effect=WouldStart))
    with pytest.raises(WouldStart):
        host(old.folder / "hosts/h5", data, HostOptions((), None, 1, False), print)
    assert any(data.rglob("*.table")) == (stations == "a")


def test_a_host_refuses_the_bundle_of_a_file_that_a_later_one_has_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, data = found(tmp_path, "a"), tmp_path / "data"
    new = credentials.update(old.folder, write_fleet(tmp_path / "new.toml", "ab"))
    records = restored_on({}, new.fleet, 0, new.cluster.stated_s).records
    write_first_copy(host_folders(data).node(new.fleet.sites[0]) / RECORDS_FOLDER, dict(records))
    prepare_restored_host(data, new, 0)
    monkeypatch.setattr("overfly.runtime.cluster.host.Supervisor", Mock(side_effect=WouldStart))
    with pytest.raises(InputError, match=r"other `stations`.*overfly cluster update"):
        host(old.folder / "earlier/1/hosts/h0", data, HostOptions((), None, 1, False), print)
    credentials.update(old.folder, write_fleet(tmp_path / "new.toml", "a", 500))
    with pytest.raises(WouldStart):
        host(old.folder / "hosts/h0", data, HostOptions((), None, 1, False), print)


@pytest.mark.parametrize("more", [(), ("--start-in", "0")])
def test_no_cluster_is_made_that_would_wait_for_its_epoch(tmp_path: Path, more: tuple[str, ...]) -> None:
    (file := tmp_path / "fleet.toml").write_text(SMALL.read_text().replace("epoch = 2027", "epoch = 2199"))
    hosts = [f"--host=h{i}=127.0.0.{i + 1}" for i in range(5)]
    said = overfly("cluster", "init", tmp_path / "bundles", "--fleet", file, *hosts, *more)
    assert (tmp_path / "bundles").exists() == bool(more) == (said.exit_code == 0)
    assert more or "`epoch` is 2199-01-04" in said.stderr


@pytest.mark.parametrize("is_edited", [True, False])
def test_an_update_drops_a_joined_node_only_if_it_is_given_up(tmp_path: Path, is_edited: bool) -> None:
    folder = found(tmp_path, "a").folder
    credentials.add_host(folder, Host("new", "127.0.0.9"), write_fleet(tmp_path / "new.toml", "ab"))
    if is_edited:
        own = folder / "fleet.toml"
        own.write_text(own.read_text().replace("down_mbps = 400", "down_mbps = 300"))
    said = overfly("cluster", "update", folder)
    assert bool(said.exit_code) == ("fleet.toml: leaves out b, which joined" in said.stderr) == is_edited
    assert "down_mbps = 300" not in (folder / "hosts/h0/fleet.toml").read_text()
    assert "'a' is not leaving" in overfly("cluster", "update", folder, "--give-up", "a").stderr
    assert overfly("cluster", "update", folder, "--give-up", "b").exit_code == 0
