"""`overfly up` starts on another fleet file only after the operator's command, which needs no running fleet."""

import json
import shlex
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from overfly.contacts.notices import COMMITTED, RESTORED, Notice, NoticeFile
from overfly.ground.fleet.file_record import LastFile
from overfly.ground.records.schema import LAST_FILE, LIVE
from overfly.model import codec
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.roster import RosterChange
from overfly.runtime.etcd.copies import RECORDS_FOLDER, write_first_copy
from overfly.runtime.launch.up import change_at_next_start, prepare_restored, up
from overfly.runtime.layout import Deployment
from tests.backup.test_roster import WouldStart
from tests.cli.test_orders import overfly
from tests.fleets import SMALL
from tests.imaging.test_imagery import write_scene
from tests.runtime.test_stops_of_a_cluster import write_fleet

FASTER = "down_mbps = 400", "down_mbps = 500"


@pytest.fixture(autouse=True)
def _no_nodes(monkeypatch: pytest.MonkeyPatch) -> None:
    def start(deployment: Deployment, *_: object) -> None:
        raise WouldStart(deployment)

    monkeypatch.setattr("overfly.runtime.launch.up.Supervisor", Mock(side_effect=start))


def stopped(folder: Path, file: Path = SMALL, *versions: FleetVersion) -> Path:
    """Return the data folder of a fleet that has run on `file`, and had these versions."""
    contacts, fleet = prepare_restored(file, folder / "data", 1000, "id").contacts, load_fleet(file)
    NoticeFile(contacts / COMMITTED, fleet).write(Notice.of(fleet, (0, 0), versions))
    return folder / "data"


def start(file: Path, data: Path) -> Deployment:
    with pytest.raises(WouldStart) as started:
        up(file, data, 1, print)
    return started.value.args[0]


def edited(folder: Path, old: str, new: str, file: Path = SMALL) -> Path:
    assert old in file.read_text()
    (folder / "new file.toml").write_text(file.read_text().replace(old, new))
    return folder / "new file.toml"


def test_a_refused_start_names_the_command_after_which_it_works(tmp_path: Path) -> None:
    data, file = stopped(tmp_path), edited(tmp_path, *FASTER)
    with pytest.raises(InputError, match="down_mbps` was 400 and is now 500") as refusal:
        start(file, data)
    _, *command = shlex.split(str(refusal.value).split("`")[-2])
    assert "would change" in overfly(*command, "--dry-run").stdout
    with pytest.raises(InputError):
        start(file, data)
    assert "is now 500" in overfly(*command).stdout
    assert start(SMALL, data).fleet_file.stated_s == 0
    assert start(file, data).fleet_file.stated_s == start(file, data).fleet_file.stated_s > 0
    with pytest.raises(InputError, match="--at-next-start"):
        start(SMALL, data)


def test_the_command_holds_only_for_the_file_as_it_was_then(tmp_path: Path) -> None:
    change_at_next_start(edited(tmp_path, *FASTER), data := stopped(tmp_path))
    with pytest.raises(InputError, match="--at-next-start"):
        start(edited(tmp_path, FASTER[0], "down_mbps = 600"), data)


@pytest.mark.parametrize("edit", [('"oregon"', '"ohio"'), ("epoch = 2027", "epoch = 2028")])
def test_the_epoch_and_the_control_sites_cannot_change(tmp_path: Path, edit: tuple[str, str]) -> None:
    with pytest.raises(InputError, match=r"cannot change; keep 2027.*oregon"):
        change_at_next_start(edited(tmp_path, *edit), stopped(tmp_path))


def test_a_change_waits_for_the_jobs_under_way(tmp_path: Path) -> None:
    change_at_next_start(file := edited(tmp_path, *FASTER), data := stopped(tmp_path))
    write_first_copy(data / "disks/nodes/oregon" / RECORDS_FOLDER, {f"{LIVE}port": b""})
    with pytest.raises(
        InputError, match=r"'port' were under way.*or had ended.*`overfly_jobs_under_way` is 0"
    ):
        start(file, data)
    start(SMALL, data)


@pytest.mark.parametrize(
    "more",
    [
        "[policy.shards]\ncount = 3",
        '[overfly.product_store]\nbucket = "b"\nkeys_file = "/keys"\nendpoint = "http://127.0.0.1:1"',
        "[[overfly.scene]]\noffset = -0.1",
    ],
)
def test_what_an_operator_may_need_in_order_to_start_takes_no_command(tmp_path: Path, more: str) -> None:
    write_scene(tmp_path / "old/scene.tif", (2000, 2000, 2000, 4000), (2000, 2000, 2000, 3000))
    (file := tmp_path / "fleet.toml").write_text(
        f'{SMALL.read_text()}\n[overfly]\nimagery = "old/scene.tif"\n'
    )
    data = stopped(tmp_path, file)
    shutil.move(tmp_path / "old", tmp_path / "moved")
    file.write_text(file.read_text().replace("old/", "moved/") + more)
    assert start(file, data).fleet_file.stated_s == 0


def test_a_copy_of_the_first_file_retires_no_node_unasked(tmp_path: Path) -> None:
    first, second = write_fleet(tmp_path / "a.toml", "a", None), write_fleet(tmp_path / "b.toml", "ab", None)
    draft = FleetVersion.of(0, 0, 0, (), nodes=RosterChange.listing(load_fleet(second)))
    data = stopped(tmp_path, first, Almanac().next_version(load_fleet(first), draft, 0))
    with pytest.raises(InputError, match="leaves out b, which joined"):
        change_at_next_start(edited(tmp_path, *FASTER, first), data)
    assert change_at_next_start(edited(tmp_path, *FASTER, first), data, ["b"]).leaving == ("b",)
    assert change_at_next_start(file := edited(tmp_path, *FASTER, second), data).leaving == ()
    assert "b" in start(file, data).layout.ports


def test_a_node_that_joins_after_the_command_is_not_retired_by_it(tmp_path: Path) -> None:
    data = stopped(tmp_path, first := write_fleet(tmp_path / "a.toml", "a", None))
    change_at_next_start(file := edited(tmp_path, *FASTER, first), data)
    fleet, nodes = (
        load_fleet(first),
        RosterChange.listing(load_fleet(write_fleet(tmp_path / "b.toml", "ab", None))),
    )
    joining = Almanac().next_version(fleet, FleetVersion.of(0, 0, 0, (), nodes=nodes), 0)
    NoticeFile(data / "disks/contacts" / COMMITTED, fleet).write(Notice.of(fleet, (0, 0), [joining]))
    with pytest.raises(InputError, match="leaves out b, which joined"):
        start(file, data)
    change_at_next_start(file, data, ["b"])
    start(file, data)


def test_a_file_brings_back_no_node_that_retired_under_an_earlier_one(tmp_path: Path) -> None:
    data = stopped(tmp_path, write_fleet(tmp_path / "first.toml", "a", None))
    write_first_copy(
        data / "disks/nodes/oregon" / RECORDS_FOLDER, {LAST_FILE: codec.encode(LastFile(None, ("b",)))}
    )
    with pytest.raises(InputError, match="b has been retired"):
        change_at_next_start(write_fleet(tmp_path / "new.toml", "ab", None), data)


def test_other_nodes_keep_the_orbits_and_get_no_used_number(tmp_path: Path) -> None:
    first = write_fleet(tmp_path / "first.toml", "ab")
    moved = replace(load_fleet(first).satellites[0], raan_deg=0.01)
    data = stopped(tmp_path, first, FleetVersion.of(2, 0, 0, [moved]))
    ports = json.loads((data / "state.json").read_text())["layout"]["ports"]
    with pytest.raises(InputError, match="set `first_ipn` to"):
        change_at_next_start(write_fleet(tmp_path / "new.toml", "bc"), data)
    said = change_at_next_start(file := write_fleet(tmp_path / "new.toml", "bc", 500), data)
    assert (said.joining, said.leaving) == (("c",), ("a",))
    deployment = start(file, data)
    (kept,) = NoticeFile(deployment.folders.contacts / RESTORED, deployment.fleet).read().versions
    assert list(kept.elements()) == [moved]
    assert deployment.layout.ports.keys() - ports.keys() == {"c"}
    with pytest.raises(InputError, match="set `first_ipn` to"):
        change_at_next_start(first, data)
