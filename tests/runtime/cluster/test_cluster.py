"""The cluster file, the bundles, and the clock that hosts share."""

import errno
import json
import re
import shutil
import time
from contextlib import ExitStack, closing, nullcontext, suppress
from datetime import UTC, datetime
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.contacts.plan import ContactPlan
from overfly.dtn.index import Held
from overfly.dtn.proofs import Maker, Warrantor
from overfly.model import codec
from overfly.model.errors import InputError, Refused
from overfly.model.fleets.almanac import FleetVersion, basis_of
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.roster import RosterChange
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import PIECES
from overfly.runtime.clock import MissionClock
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster import host as hosting
from overfly.runtime.cluster.credentials import HostBundle
from overfly.runtime.cluster.file import Cluster, Host, cluster_text
from overfly.runtime.cluster.host_faults import read_host_faults
from overfly.runtime.cluster.placement import place
from overfly.runtime.durable import write_with_spare
from overfly.runtime.etcd.copies import RECORDS_FOLDER, Copies, write_first_copy
from overfly.runtime.etcd.state import Snapshot
from overfly.runtime.migrations.adoption import adopt
from overfly.runtime.node import process
from overfly.runtime.node.database import DATABASE
from overfly.runtime.node.disk import SqliteDisk
from overfly.security.trust import read_maker_keys, sealing_key
from tests.fleets import SMALL

FLEET = load_fleet(SMALL)
GROUND = [Host(f"g{i}", f"g{i}.example.net") for i in range(5)]
ORBIT = [Host(f"o{i}", f"192.0.2.{i + 1}") for i in range(2)]


@pytest.fixture
def bundle(tmp_path: Path) -> HostBundle:
    cluster = Cluster(30, datetime.fromtimestamp(1000, UTC), place(FLEET, ORBIT, GROUND))
    return credentials.create(tmp_path / "bundles", SMALL, cluster)


def test_no_two_control_sites_share_a_host() -> None:
    hosts = place(FLEET, ORBIT + GROUND)
    assert sorted(len(set(host.nodes) & set(FLEET.sites)) for host in hosts) == [0, 0, 1, 1, 1, 1, 1]
    with pytest.raises(InputError, match="5 control sites need a host each"):
        place(FLEET, ORBIT)


def test_hosts_that_share_an_address_are_still_a_cluster(
    bundle: HostBundle, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(hosting, "prepare_machine", Mock())
    hosts = tuple(replace(host, address="192.0.2.1") for host in bundle.cluster.hosts)
    shared = replace(bundle, cluster=replace(bundle.cluster, hosts=hosts))
    assert hosting._deploy(shared, Mock(), hosts[0].nodes).is_in_cluster


def test_a_bundle_has_only_its_own_secrets(bundle: HostBundle) -> None:
    assert [path.name for path in bundle.credentials.glob("*.key")] == ["ca.key"]
    for host in bundle.cluster.hosts:
        folder = bundle.folder / "hosts" / host.name
        assert HostBundle.open(folder).host == host
        files = [path for path in folder.rglob("*") if path.is_file()]
        assert {path.stem for path in files if b"PRIVATE KEY" in path.read_bytes()} == set(host.nodes)
        assert any(bundle.token.encode() in path.read_bytes() for path in files) == host.name.startswith("g")


def test_a_change_of_the_world_waits_for_jobs_and_keeps_the_earlier_bundles(
    bundle: HostBundle, tmp_path: Path
) -> None:
    def files_in(folder: Path) -> dict[Path, bytes]:
        return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    busy, moved = Mock(side_effect=Refused("a job is under way")), tmp_path / "moved.toml"
    credentials.update(bundle.folder, None, busy)
    before = files_in(bundle.folder)
    for number, lat in enumerate(("-53", "-54"), 1):
        moved.write_text(SMALL.read_text().replace("-52.94", lat))
        with pytest.raises(Refused):
            credentials.update(bundle.folder, moved, busy)
        assert files_in(bundle.folder) == before
        credentials.update(bundle.folder, moved)
        kept = files_in(bundle.folder / f"earlier/{number}")
        assert kept.items() <= before.items() and Path("endpoints.json") in kept
        assert HostBundle.open(bundle.folder / f"earlier/{number}/hosts/g0").token == bundle.token
        before = files_in(bundle.folder)


def test_an_update_moves_no_node_and_renews_every_key(bundle: HostBundle, tmp_path: Path) -> None:
    token, authority = bundle.token, (bundle.credentials / "ca.pem").read_bytes()
    grown = tmp_path / "grown.toml"
    grown.write_text(SMALL.read_text().replace("satellites = 20, planes = 4", "satellites = 24, planes = 4"))
    updated = credentials.update(bundle.folder, grown)
    assert bundle.cluster.addresses.items() < updated.cluster.addresses.items()
    assert [len(host.nodes) for host in updated.cluster.hosts[5:]] == [22, 22]
    assert updated.token == token and (bundle.credentials / "ca.pem").read_bytes() != authority

    grown.write_text(SMALL.read_text().replace('"oregon"', '"ohio"'))
    with pytest.raises(InputError, match="control sites cannot change"):
        credentials.update(bundle.folder, grown)


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ('"a-000",', "", "a-000 is on 0 hosts"),
        ('"a-000",', '"a-00",', "'a-00' is not in the fleet; did you mean"),
        ("192.0.2.2", "192.0.2.1", "cannot have port"),
        ('name = "o1"', 'name = "../o1"', "needs a name of its own"),
        ("+00:00", "", "a time with its zone"),
        ("speed", "sped", "did you mean 'speed'"),
    ],
)
def test_a_wrong_cluster_file_is_explained(bundle: HostBundle, old: str, new: str, complaint: str) -> None:
    path = bundle.folder / "cluster.toml"
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(InputError, match=complaint):
        HostBundle.open(bundle.folder)


@pytest.mark.parametrize(
    ("name", "old", "new", "said"),
    [
        ("fleet.toml", "altitude_km = 900", "altitude_km = 800", "other `satellites`"),
        ("fleet.toml", "[op]", "[overfly]\nbyte_scale = 1000\n[op]", "byte_scale"),
        ("cluster.toml", "speed = 30", "speed = 60", "`speed` was 30 and is now 60"),
        ("cluster.toml", "starts = 1970", "starts = 1971", "`starts` was 1970"),
    ],
)
def test_a_host_in_another_world_cannot_join(
    bundle: HostBundle, name: str, old: str, new: str, said: str
) -> None:
    folder = bundle.folder / "hosts" / "o0"
    with (folder / "fleet.toml").open("a") as file:
        file.write("[policy.repair]\nmin_gap_s = 60\n")
    assert HostBundle.open(folder).fleet.policy.repair.min_gap_s == 60
    (folder / name).write_text((folder / name).read_text().replace(old, new))
    with pytest.raises(InputError, match=said):
        HostBundle.open(folder)


def test_a_power_cut_lasts_for_each_node_until_it_starts(bundle: HostBundle, tmp_path: Path) -> None:
    path, (first, second, *_) = tmp_path / "host_faults.jsonl", bundle.cluster.hosts[5].nodes
    path.write_text(json.dumps({"kind": "reboot", "host": "o0", "from": 1010}))
    faults = {
        fault.node: fault for fault, _ in read_host_faults(path, bundle, {first: [0, 500, 900], second: [0]})
    }
    assert len(faults) == 20 and faults[first].at == 300
    assert faults[first].for_s == pytest.approx(200, abs=0.01) and faults[second].for_s is None

    path.write_text(json.dumps({"kind": "isolate", "hosts": ["o0"], "from": 1010, "until": 1020}))
    with pytest.raises(InputError, match="line 1: only hosts that have stations"):
        read_host_faults(path, bundle, {})


def test_the_stop_of_a_host_is_declared_with_the_time_that_it_took(
    bundle: HostBundle, tmp_path: Path
) -> None:
    path, stop = tmp_path / "host_faults.jsonl", {"kind": "reboot", "host": "o0", "from": 1010}
    path.write_text(json.dumps(stop | {"struck": 1008}))
    assert {(it.struck_s, it.fault.at) for it in read_host_faults(path, bundle, {})} == {(240, 300)}

    for wrong in ({"struck": 1011}, {"struck": 1008, "from": 1100}):
        path.write_text(json.dumps(stop | wrong))
        with pytest.raises(InputError, match="line 1: `struck` must lie between"):
            read_host_faults(path, bundle, {})


def test_the_clock_follows_a_step_forward_and_stands_through_a_step_back(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    wall_s = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: wall_s)
    clock, seen_s = MissionClock(10), []
    for wall_s, reference_s in enumerate([-20, -10, 0, 10, 100, 110, 95, 105, 115, 125]):  # noqa: B007
        clock.align(lambda reference_s=reference_s: reference_s)
        seen_s.append(clock.now())
    assert seen_s == [0, 0, 0, 10, 100, 110, 120, 120, 120, 125]


@pytest.mark.parametrize(
    ("start_s", "reference_s", "is_set_back"),
    [(0, -500, False), (100, 99, False), (100, 97, False), (100, 50, True)],
)
def test_the_clock_tells_every_process_that_it_stands_for_a_step_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, start_s: float, reference_s: float, is_set_back: bool
) -> None:
    """The wait for a cluster's start is no such step, and nor is one within what clocks may differ by."""
    monkeypatch.setattr(time, "monotonic", lambda: 7.0)
    MissionClock.create(tmp_path / "clock", 10, start_s).align(lambda: reference_s)
    other = MissionClock.open(tmp_path / "clock")
    assert (other.now() <= other.stepped_s()) == is_set_back


@pytest.mark.parametrize(("ahead_s", "is_told"), [(5, False), (43_200, True)])
def test_the_clock_tells_of_a_jump_ahead(
    monkeypatch: pytest.MonkeyPatch, ahead_s: float, is_told: bool
) -> None:
    monkeypatch.setattr(time, "monotonic", lambda: 7.0)
    clock = MissionClock(1, 50)
    clock.align(lambda: 100)
    assert clock.stepped_s() < 0
    clock.align(lambda: 100 + ahead_s)
    assert (clock.stepped_s() == clock.now()) == is_told


@pytest.mark.parametrize("name", ["cluster.toml", "fleet.toml"])
def test_bundles_that_cannot_be_issued_to_the_end_keep_the_operator_s_files(
    bundle: HostBundle, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    write_text, before = Path.write_text, (bundle.folder / name).read_bytes()

    def cut_short(path: Path, text: str, encoding: str) -> int:
        if path.name == name:
            path.write_bytes(b"")
            raise OSError(errno.ENOSPC, "No space left on device")
        return write_text(path, text, encoding)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(Path, "write_text", cut_short)
        credentials.renew_for_restore(bundle.folder)
    assert (bundle.folder / name).read_bytes() == before
    assert credentials.renew_for_restore(bundle.folder).cluster.restored


def test_an_update_does_not_delete_a_data_folder_within_a_hosts_bundle(bundle: HostBundle) -> None:
    (disk := bundle.folder / "hosts/g0/data/disks/nodes/svalbard").mkdir(parents=True)
    with pytest.raises(InputError, match="is a host's data folder"):
        credentials.update(bundle.folder, None)
    assert disk.exists()


@pytest.mark.parametrize("change", [('"oregon"', '"ohio"'), ("epoch = 2027", "epoch = 2028")])
def test_the_sites_and_the_epoch_cannot_be_changed_in_the_bundle_s_own_file_either(
    bundle: HostBundle, change: tuple[str, str]
) -> None:
    (bundle.folder / "fleet.toml").write_text(SMALL.read_text().replace(*change))
    with pytest.raises(InputError, match=r"cannot change; keep 2027.*oregon"):
        credentials.update(bundle.folder, None)


@pytest.mark.parametrize("change", [("speed = 30", "speed = 60"), ("starts = 1970", "starts = 1971")])
def test_an_update_does_not_make_mission_time_jump(bundle: HostBundle, change: tuple[str, str]) -> None:
    (bundle.folder / "cluster.toml").write_text(cluster_text(bundle.cluster).replace(*change))
    with pytest.raises(InputError, match="would make mission time jump"):
        credentials.update(bundle.folder, None)


def test_an_update_puts_no_two_control_sites_on_one_host(bundle: HostBundle) -> None:
    first, second, *others = bundle.cluster.hosts
    hosts = (replace(first, nodes=first.nodes + second.nodes), *others)
    (bundle.folder / "cluster.toml").write_text(cluster_text(replace(bundle.cluster, hosts=hosts)))
    with pytest.raises(InputError, match="would fail together on g0"):
        credentials.update(bundle.folder, None)


@pytest.mark.parametrize("address", ["::1", "[2001:db8::1]", "g0.example.net:10000"])
def test_an_address_that_no_node_could_listen_at_is_refused(bundle: HostBundle, address: str) -> None:
    first, *others = bundle.cluster.hosts
    hosts = (replace(first, address=address), *others)
    (bundle.folder / "cluster.toml").write_text(cluster_text(replace(bundle.cluster, hosts=hosts)))
    with pytest.raises(InputError, match=r"`address` of g0 .* IPv4"):
        credentials.update(bundle.folder, None)


def test_a_ground_host_whose_stations_are_retired_gets_the_new_ones_and_no_satellite(tmp_path: Path) -> None:
    hosts = place(FLEET, ORBIT, [*GROUND, Host("plain", "plain.example.net")])
    credentials.create(tmp_path / "bundles", SMALL, Cluster(30, FLEET.epoch, hosts))
    changed = SMALL.read_text().replace("satellites = 20, planes = 4", "satellites = 24, planes = 4")
    for station in hosts[5].nodes:
        changed = changed.replace(f'"{station}"', f'"new-{station}"')
    (tmp_path / "changed.toml").write_text(changed)
    plain = credentials.update(tmp_path / "bundles", tmp_path / "changed.toml").cluster.hosts[5]
    assert hosts[5].nodes and plain.nodes == tuple(f"new-{station}" for station in hosts[5].nodes)


def test_the_first_token_is_replaced_through_its_file_but_not_by_a_weak_one(bundle: HostBundle) -> None:
    old = bundle.token.encode()
    (bundle.folder / "token").write_text("\n")
    with pytest.raises(InputError, match="is not a token"):
        credentials.update(bundle.folder, None)
    (bundle.folder / "token").write_text(new := "7f" * 24)
    credentials.update(bundle.folder, None)
    assert HostBundle.open(bundle.folder / "hosts/g0").token == new
    shutil.rmtree(bundle.folder / "earlier")
    assert not any(old in path.read_bytes() for path in bundle.folder.rglob("*") if path.is_file())


def test_the_first_token_of_a_busy_cluster_is_not_replaced(bundle: HostBundle) -> None:
    old = bundle.token
    (bundle.folder / "token").write_text("7f" * 24)
    with pytest.raises(Refused):
        credentials.update(bundle.folder, None, Mock(side_effect=Refused("a job is under way")))
    assert HostBundle.open(bundle.folder / "hosts/g0").token == old


@pytest.mark.parametrize("is_busy", [False, True])
def test_a_host_without_a_control_site_takes_no_other_world_while_it_has_a_jobs_work(
    bundle: HostBundle, tmp_path: Path, is_busy: bool
) -> None:
    (data := tmp_path / "data").mkdir()
    hosting.prepare_restored_host(data, bundle, 0)
    busy = HostBundle.open(own := bundle.folder / "hosts/o0").host.nodes[: int(is_busy)]
    status = json.loads((data / "status.json").read_text()) | {"busy": busy}
    write_with_spare(data / "status.json", json.dumps(status).encode())
    (changed := tmp_path / "changed.toml").write_text(SMALL.read_text().replace("up_mbps = 2", "up_mbps = 3"))
    credentials.update(bundle.folder, changed)
    refusal = pytest.raises(InputError, match=r"jobs were under way.*on a new folder")
    with ExitStack() as held, refusal if is_busy else nullcontext():
        hosting.open_folder(data, hosting.host_folders(data), HostBundle.open(own), held)


def leave_a_piece(bundle: HostBundle, data: Path, node: str) -> None:
    outputs = (Output("a", "cap", 1),)
    warrantor = Warrantor(sealing_key(bundle.token.encode()), None)
    maker = Maker(warrantor.keys_for(node), outputs, warrantor.warrant(node, outputs))
    [(piece, part)] = maker.cut(Piece(outputs[0], 0, 1, 1, {"cap": 1}, 0, 9e4), b"x")
    with closing(SqliteDisk(hosting.host_folders(data).node(node))) as disk:
        disk.put(PIECES, "piece", codec.encode(Held("piece", piece, resting=True, source_routes=[])), part)
        disk.sync()


@pytest.mark.parametrize(
    ("name", "left"), [("g0", "a job"), ("o0", "a job"), ("o0", "a piece"), ("o0", "nothing")]
)
def test_a_host_with_job_data_takes_new_keys_but_no_new_first_token(
    bundle: HostBundle, tmp_path: Path, name: str, left: str
) -> None:
    def open_with(bundles: Path) -> None:
        with ExitStack() as held:
            hosting.open_folder(
                data, hosting.host_folders(data), HostBundle.open(bundles / "hosts" / name), held
            )

    (data := tmp_path / "data").mkdir()
    hosting.prepare_restored_host(data, bundle, 0)
    own = HostBundle.open(bundle.folder / "hosts" / name)
    node = min(own.host.nodes, key=FLEET.is_station)
    keys = read_maker_keys(own.credentials / f"{node}.key")
    if left == "a job":
        status = json.loads((data / "status.json").read_text()) | {
            "busy": [node],
            "ground_key": keys.ground_key.hex(),
        }
        write_with_spare(data / "status.json", json.dumps(status).encode())
    elif left == "a piece":
        leave_a_piece(bundle, data, node)
    credentials.update(bundle.folder, None)
    open_with(bundle.folder)
    (bundle.folder / "token").write_text("7f" * 24)
    credentials.update(bundle.folder, None)
    with nullcontext() if left == "nothing" else pytest.raises(InputError, match="has a new first token"):
        open_with(bundle.folder)
    open_with(bundle.folder / "earlier/1")


@pytest.mark.parametrize("has_retired", [True, False])
def test_the_pieces_of_a_satellite_that_was_given_up_keep_no_new_first_token_out(
    bundle: HostBundle, tmp_path: Path, has_retired: bool
) -> None:
    (data := tmp_path / "data").mkdir()
    hosting.prepare_restored_host(data, bundle, 0)
    folders, own = hosting.host_folders(data), bundle.folder / "hosts/o0"
    leave_a_piece(bundle, data, node := min(HostBundle.open(own).host.nodes, key=FLEET.is_station))
    removal = FleetVersion.of(2, 0, 0, (), nodes=RosterChange(leaving=(node,)))
    versions = (replace(removal, given_up=(node,), settled_s=60.0) if has_retired else removal,)
    folders.contacts.mkdir(parents=True, exist_ok=True)
    NoticeFile(folders.contacts / COMMITTED, FLEET).write(Notice((0, 60), versions, basis_of(FLEET)))
    (bundle.folder / "token").write_text("7f" * 24)
    credentials.update(bundle.folder, None)
    refusal = nullcontext() if has_retired else pytest.raises(InputError, match="has a new first token")
    with refusal, ExitStack() as held:
        hosting.open_folder(data, folders, HostBundle.open(own), held)


def test_nor_can_the_sites_be_changed_in_a_bundle_of_an_earlier_version(bundle: HostBundle) -> None:
    for path in list(bundle.folder.rglob("sites.json")):
        path.unlink()
    (bundle.folder / "fleet.toml").write_text(SMALL.read_text().replace('"oregon"', '"ohio"'))
    with pytest.raises(InputError, match=r"cannot change; keep 2027.*oregon"):
        credentials.update(bundle.folder, None)


@pytest.mark.parametrize("copies", ["edited", "moved"])
@pytest.mark.parametrize("edit", [('"oregon"', '"ohio"'), ("2027-01-04", "2027-01-05")])
def test_an_older_bundle_takes_no_other_sites_though_no_copy_has_the_earlier_ones(
    bundle: HostBundle, tmp_path: Path, copies: str, edit: tuple[str, str]
) -> None:
    for path in list(bundle.folder.rglob("sites.json")):
        path.unlink()
    if copies == "moved":
        (bundle.folder / "hosts").rename(tmp_path / "hosts")
    for path in bundle.folder.rglob("fleet.toml"):
        path.write_text(SMALL.read_text().replace(*edit))
    with pytest.raises(InputError, match=r"undo that edit.*--fleet"):
        credentials.update(bundle.folder, None)
    (bundle.folder / "fleet.toml").write_text(SMALL.read_text())
    assert credentials.update(bundle.folder, None).founded_with() == (FLEET.epoch, FLEET.sites)


def test_a_damaged_copy_in_an_older_bundle_stops_no_update(bundle: HostBundle) -> None:
    for path in list(bundle.folder.rglob("sites.json")):
        path.unlink()
    for path in bundle.folder.glob("hosts/*/fleet.toml"):
        path.write_text("[")
    assert credentials.update(bundle.folder, None).fleet.sites == FLEET.sites


@pytest.mark.parametrize("edit", [('"oregon"', '"ohio"'), ("2027-01-04", "2027-01-05")])
def test_a_host_refuses_a_folder_of_a_cluster_with_other_sites_or_another_epoch(
    bundle: HostBundle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, edit: tuple[str, str]
) -> None:
    """An operator whose update is refused may try `overfly cluster init` with the old folders."""
    monkeypatch.setattr(hosting, "prepare_machine", lambda *_: pytest.fail("the host has started"))
    (data := tmp_path / "data").mkdir()
    hosting.prepare_restored_host(data, bundle, 0)
    (other := tmp_path / "other.toml").write_text(SMALL.read_text().replace(*edit))
    cluster = replace(bundle.cluster, hosts=place(load_fleet(other), ORBIT, GROUND))
    credentials.create(tmp_path / "anew", other, cluster)
    with pytest.raises(InputError, match=r"belongs to a cluster with .*2027-01-04.*restore"):
        hosting.host(tmp_path / "anew/hosts/g0", data, hosting.HostOptions((), None, 1, False), print)


def start_up_to_its_nodes(bundle: Path, data: Path) -> None:
    with pytest.MonkeyPatch.context() as patch, suppress(InterruptedError):
        patch.setattr(hosting, "prepare_machine", Mock(side_effect=InterruptedError))
        hosting.host(bundle / "hosts/g0", data, hosting.HostOptions((), None, 1, False), print)


def test_a_host_refuses_the_folder_of_another_cluster_of_the_same_fleet(
    bundle: HostBundle, tmp_path: Path
) -> None:
    (data := tmp_path / "data").mkdir()
    hosting.prepare_restored_host(data, bundle, 0)
    credentials.create(tmp_path / "anew", SMALL, bundle.cluster)
    before = {path: path.read_bytes() for path in data.iterdir()}
    with pytest.raises(InputError, match="belongs to another cluster") as refusal:
        start_up_to_its_nodes(tmp_path / "anew", data)
    assert {path: path.read_bytes() for path in data.iterdir()} == before
    start_up_to_its_nodes(credentials.update(bundle.folder, None).folder, data)

    file, (line,) = tmp_path / "anew/cluster.toml", re.findall(r'id = "\w+"', str(refusal.value))
    file.write_text(re.sub(r"(?m)^id = .*", line, file.read_text()))
    start_up_to_its_nodes(credentials.update(tmp_path / "anew", None).folder, data)


@pytest.mark.parametrize("clock", [{"speed": 60}, {"starts": datetime.fromtimestamp(2000.5, UTC)}])
def test_bundles_that_were_lost_and_made_anew_get_the_cluster_s_clock_as_the_refusal_says(
    bundle: HostBundle, tmp_path: Path, clock: dict[str, object]
) -> None:
    (data := tmp_path / "data").mkdir()
    hosting.prepare_restored_host(data, bundle, 0)
    credentials.create(anew := tmp_path / "anew", SMALL, replace(bundle.cluster, **clock))
    with pytest.raises(InputError, match="belongs to another cluster") as refusal:
        start_up_to_its_nodes(anew, data)
    file = anew / "cluster.toml"
    for line, name in re.findall(r"((id|speed|starts) = [^`\s]+)", str(refusal.value)):
        file.write_text(re.sub(rf"(?m)^{name} = .*", line, file.read_text()))
    assert credentials.update(anew, None).cluster == bundle.cluster
    start_up_to_its_nodes(anew, data)


def test_a_restored_cluster_whose_bundles_were_lost_keeps_its_folders_by_doing_as_the_refusal_says(
    bundle: HostBundle, tmp_path: Path
) -> None:
    restored = credentials.renew_for_restore(bundle.folder)
    for folder, its in ("before", bundle), ("data", restored):
        (tmp_path / folder).mkdir()
        hosting.prepare_restored_host(tmp_path / folder, its, 0)
    credentials.create(anew := tmp_path / "anew", SMALL, replace(bundle.cluster, speed=60))
    with pytest.raises(InputError, match="keep the folder") as refusal:
        start_up_to_its_nodes(anew, tmp_path / "data")
    file = anew / "cluster.toml"
    for line, name in re.findall(r"`((\w+) = [^`]+)`", str(refusal.value)):
        file.write_text(f"{line}\n" + re.sub(rf"(?m)^{name} = .*", "", file.read_text()))
    assert credentials.update(anew, None).cluster == restored.cluster
    start_up_to_its_nodes(anew, tmp_path / "data")
    with pytest.raises(InputError, match="move the folder aside"):
        start_up_to_its_nodes(anew, tmp_path / "before")


def from_before_ids(bundles: Path) -> None:
    for file in bundles.rglob("cluster.toml"):
        file.write_text(re.sub(r"(?m)^id = .*", "", file.read_text()))


def records_in(data: Path, bundle: HostBundle) -> Path:
    (site,) = set(bundle.cluster.hosts[0].nodes) & set(FLEET.sites)
    return hosting.host_folders(data).node(site) / RECORDS_FOLDER


@pytest.mark.parametrize("left", ["status", "database", "records", "records in a named folder"])
def test_a_cluster_from_before_ids_keeps_the_folders_that_it_adopts_and_gives_them_to_no_other(
    bundle: HostBundle, tmp_path: Path, left: str
) -> None:
    credentials.create(anew := tmp_path / "anew", SMALL, bundle.cluster)
    from_before_ids(tmp_path)
    (data := tmp_path / "data").mkdir()
    if left == "status":
        write_with_spare(
            data / hosting.STATUS,
            b'{"mission_s": 0, "nodes": 0, "down": [], "serving": [], "busy": [], "crashes": 0}',
        )
    elif left == "database":
        SqliteDisk(records_in(data, bundle).parent).close()
    else:
        if left != "records":
            start_up_to_its_nodes(bundle.folder, data)
        write_first_copy(records_in(data, bundle), {"job": b""})
    with pytest.raises(InputError, match=r"names no cluster.*overfly cluster adopt"):
        start_up_to_its_nodes(bundle.folder, data)
    adopt(bundle.folder / "hosts/g0", data)
    start_up_to_its_nodes(bundle.folder, data)
    start_up_to_its_nodes(credentials.update(bundle.folder, None).folder, data)
    with pytest.raises(InputError, match="belongs to another cluster"):
        start_up_to_its_nodes(anew, data)
    with pytest.raises(InputError, match="belongs to another cluster"):
        adopt(anew / "hosts/g0", data)


def test_a_host_refuses_job_records_from_the_other_side_of_a_restore(
    bundle: HostBundle, tmp_path: Path
) -> None:
    Copies(records_in(data := tmp_path / "data", bundle), Mock(), bundle.owner).create("a", Snapshot())
    credentials.renew_for_restore(bundle.folder)
    with pytest.raises(InputError, match="different sides of a restore"):
        start_up_to_its_nodes(bundle.folder, data)


@pytest.mark.parametrize("is_named", [True, False])
@pytest.mark.parametrize("is_copied_into", [True, False])
def test_records_from_before_a_restore_get_in_neither_under_a_restored_folder_nor_by_adoption(
    bundle: HostBundle, tmp_path: Path, is_named: bool, is_copied_into: bool
) -> None:
    """They are newer than any restored copy, so one site with them would undo the restore at all."""
    data, restored = tmp_path / "data", tmp_path / "restored"
    Copies(records_in(data, bundle), Mock(), bundle.owner if is_named else None).create("a", Snapshot())
    write_first_copy(records_in(restored, bundle), {"job": b""})
    hosting.prepare_restored_host(restored, credentials.renew_for_restore(bundle.folder), 0)
    if is_copied_into:
        shutil.copytree(restored, data, dirs_exist_ok=True)
    for _ in range(2):
        with pytest.raises(InputError, match=r"restore.*move the folder aside"):
            adopt(bundle.folder / "hosts/g0", data)
        with pytest.raises(InputError, match=r"different sides of a restore|names no cluster"):
            start_up_to_its_nodes(bundle.folder, data)
        start_up_to_its_nodes(credentials.update(bundle.folder, None).folder, restored)


def test_a_cluster_that_an_earlier_version_restored_adopts_its_folders(
    bundle: HostBundle, tmp_path: Path
) -> None:
    cluster = replace(bundle.cluster, restored=datetime.fromtimestamp(2000, UTC))
    (bundle.folder / "cluster.toml").write_text(cluster_text(cluster))
    write_first_copy(records_in(data := tmp_path / "data", bundle), {"job": b""})
    adopt(credentials.update(bundle.folder, None).folder / "hosts/g0", data)
    start_up_to_its_nodes(bundle.folder, data)


@pytest.mark.parametrize("other", [1, 5], ids=["for another site", "for no site"])
def test_a_host_refuses_to_start_beside_the_folder_of_a_site_that_is_now_elsewhere(
    bundle: HostBundle, tmp_path: Path, other: int
) -> None:
    start_up_to_its_nodes(bundle.folder, data := tmp_path / "data")
    SqliteDisk(folder := records_in(data, bundle).parent).close()
    hosts = list(bundle.cluster.hosts)
    first, second = hosts[0], hosts[other]
    hosts[0], hosts[other] = replace(first, nodes=second.nodes), replace(second, nodes=first.nodes)
    (bundle.folder / "cluster.toml").write_text(cluster_text(replace(bundle.cluster, hosts=tuple(hosts))))
    credentials.update(bundle.folder, None)
    with pytest.raises(InputError, match=f"{folder.name}: .* on {second.name}"):
        start_up_to_its_nodes(bundle.folder, data)
    assert list(folder.parent.iterdir()) == [folder]
    folder.rename(tmp_path / "moved")
    start_up_to_its_nodes(bundle.folder, data)


def test_each_copy_of_the_records_names_its_cluster_though_it_loses_any_one_file(
    bundle: HostBundle, tmp_path: Path
) -> None:
    credentials.create(anew := tmp_path / "anew", SMALL, bundle.cluster)
    copies = Copies(records_in(data := tmp_path / "data", bundle), Mock(), bundle.owner)
    copies.create("a", Snapshot())
    for path in list(copies["a"].folder.iterdir()):
        path.rename(tmp_path / "aside")
        with pytest.raises(InputError, match="belongs to another cluster"):
            start_up_to_its_nodes(anew, data)
        start_up_to_its_nodes(bundle.folder, data)
        (tmp_path / "aside").rename(path)
        next(data.glob("disks/nodes/*/cluster")).unlink()


@pytest.mark.parametrize("is_salvaged", [False, True])
def test_a_new_sites_database_names_its_cluster_though_all_other_files_are_lost(
    bundle: HostBundle, tmp_path: Path, is_salvaged: bool
) -> None:
    credentials.create(anew := tmp_path / "anew", SMALL, bundle.cluster)
    start_up_to_its_nodes(bundle.folder, data := tmp_path / "data")
    folder = records_in(data, bundle).parent
    if is_salvaged:
        (folder / DATABASE).write_bytes(b"garbled" * 999)
    with closing(SqliteDisk(folder, cluster=bundle.id)):
        killed = (folder / DATABASE).read_bytes()
    for left, is_refused_to_others in (killed, True), (b"", False):
        shutil.rmtree(folder)
        folder.mkdir()
        (folder / DATABASE).write_bytes(left)
        if is_refused_to_others:
            with pytest.raises(InputError, match="names no cluster"):
                start_up_to_its_nodes(anew, data)
        start_up_to_its_nodes(bundle.folder, data)


@pytest.mark.parametrize("has_ids", [True, False])
def test_a_host_refuses_the_records_of_another_cluster_in_a_folder_without_a_status(
    bundle: HostBundle, tmp_path: Path, has_ids: bool
) -> None:
    credentials.create(tmp_path / "anew", SMALL, bundle.cluster)
    for folder in () if has_ids else (bundle.folder, tmp_path / "anew"):
        (folder / "cluster.toml").write_text(cluster_text(replace(bundle.cluster, id=None)))
        credentials.update(folder, None)
    start_up_to_its_nodes(bundle.folder, data := tmp_path / "data")
    assert not (data / hosting.STATUS).exists()
    with pytest.raises(InputError, match="belongs to another cluster"):
        start_up_to_its_nodes(tmp_path / "anew", data)
    start_up_to_its_nodes(bundle.folder, data)
    (named,) = data.glob("disks/nodes/*/cluster")
    named.write_bytes(named.read_bytes()[:-1] + b"?")
    start_up_to_its_nodes(bundle.folder, data)


def test_a_site_refuses_records_that_were_put_in_its_folder_while_its_host_ran(
    bundle: HostBundle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(hosting, "prepare_machine", Mock())
    monkeypatch.setattr(process, "hold_sigcont", Mock())
    monkeypatch.setattr(process, "NodeStats", Mock())
    monkeypatch.setattr(process, "fork_step_processes", lambda *_: pytest.fail("the site has started"))
    write_first_copy(records := records_in(tmp_path, bundle), {"job": b""})
    deployment = hosting._deploy(bundle, hosting.host_folders(tmp_path), [site := records.parent.name])
    with pytest.raises(InputError, match="names no cluster"):
        process.NodeProcess(deployment, site, ContactPlan(deployment.fleet)).run(Mock(), founding=False)


def test_a_site_makes_no_database_until_it_has_named_its_folder(
    bundle: HostBundle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A full disk still takes an empty file, for which the folder would then be refused."""
    monkeypatch.setattr(hosting, "prepare_machine", Mock())
    monkeypatch.setattr(process, "hold_sigcont", Mock())
    monkeypatch.setattr(process, "NodeStats", Mock())
    monkeypatch.setattr(process, "fork_step_processes", lambda *_: pytest.fail("the site has started"))
    (folder := records_in(data := tmp_path / "data", bundle).parent).mkdir(parents=True)
    (folder / "cluster.new").symlink_to("/dev/full")
    start_up_to_its_nodes(bundle.folder, data)
    deployment = hosting._deploy(bundle, hosting.host_folders(data), [folder.name])
    with pytest.raises(OSError, match="No space"):
        process.NodeProcess(deployment, folder.name, ContactPlan(deployment.fleet)).run(
            Mock(), founding=False
        )


def test_a_host_refuses_the_folder_of_a_fleet_on_one_machine(bundle: HostBundle, tmp_path: Path) -> None:
    (tmp_path / "data/disks/nodes").mkdir(parents=True)
    write_with_spare(tmp_path / "data/state.json", b"{}")
    with pytest.raises(InputError, match="belongs to a fleet of `overfly up`"):
        start_up_to_its_nodes(bundle.folder, tmp_path / "data")


def test_no_site_is_new_in_bundles_that_were_issued_again(bundle: HostBundle) -> None:
    """The operator's bundle cannot know whether they have run, and the hosts' own copies are about to be replaced."""
    for host in credentials.update(bundle.folder, None).cluster.hosts:
        for site in set(host.nodes) & set(FLEET.sites):
            assert not HostBundle.open(bundle.folder / "hosts" / host.name).note_start(site)


def test_an_update_keeps_the_operator_s_own_keys(bundle: HostBundle) -> None:
    mine = [bundle.folder / "hosts/g0/credentials" / name for name in ("proxy.key", "proxy.pem", "ssh.key")]
    for path in mine:
        path.write_bytes((bundle.credentials / "ca.pem").read_bytes())
    credentials.update(bundle.folder, None)
    assert all(map(Path.exists, mine))


def test_an_update_deletes_only_what_was_issued(bundle: HostBundle) -> None:
    hosts = bundle.folder / "hosts"
    mine = [hosts / name for name in ("notes.txt", "old/fleet.toml", "g0/faults.jsonl", "o1/logs/last.txt")]
    for path in mine:
        path.parent.mkdir(exist_ok=True)
        path.write_text("mine")
    (site,) = set(bundle.cluster.hosts[0].nodes) & set(FLEET.sites)
    assert HostBundle.open(hosts / "g0").note_start(site)
    names = {"g0": "first", "o0": "second", "o1": "third"}
    renamed = tuple(replace(host, name=names.get(host.name, host.name)) for host in bundle.cluster.hosts)
    (bundle.folder / "cluster.toml").write_text(cluster_text(replace(bundle.cluster, hosts=renamed)))
    credentials.update(bundle.folder, None)
    assert {path.read_text() for path in mine} == {"mine"}
    assert [path for name in names for path in (hosts / name).rglob("*") if path.is_file()] == mine[2:]
    assert not (hosts / "o0").exists() and not HostBundle.open(hosts / "first").note_start(site)


@pytest.mark.parametrize("name", ["status.json", "record/logs/mine.log", "disks/mine.img"])
def test_a_host_refuses_a_folder_with_files_that_are_not_its_own(
    bundle: HostBundle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    monkeypatch.setattr(hosting, "prepare_machine", lambda *_: pytest.fail("the host has started"))
    (path := tmp_path / "data" / name).parent.mkdir(parents=True)
    path.write_text("mine")
    with pytest.raises(InputError, match="was not made by `overfly host`"):
        hosting.host(
            bundle.folder / "hosts/o0", tmp_path / "data", hosting.HostOptions((), None, 1, False), print
        )
    assert [file for file in (tmp_path / "data").rglob("*") if file.is_file()] == [path]


def test_a_first_start_that_is_cut_short_leaves_a_site_new(
    bundle: HostBundle, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def stop(*_: object) -> None:
        raise InterruptedError

    def is_new_after_start(data: Path) -> bool:
        with pytest.raises(InterruptedError):
            hosting.host(bundle.folder / "hosts/g0", data, hosting.HostOptions((), None, 1, False), print)
        return any(Copies(folder, print).is_new for folder in data.glob("disks/nodes/*/etcd"))

    monkeypatch.setattr(hosting, "prepare_machine", stop)
    with monkeypatch.context() as patch:
        patch.setattr(hosting, "mark_new", stop)
        assert not is_new_after_start(tmp_path / "data")
    assert is_new_after_start(tmp_path / "data")
    assert not is_new_after_start(tmp_path / "another")
