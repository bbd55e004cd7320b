"""A fleet whose real bytes no host can carry is refused, and a folder or a cluster that has such a fleet is not."""

from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.file import Cluster, Host
from overfly.runtime.cluster.placement import place
from overfly.runtime.launch.run import run
from overfly.runtime.launch.up import change_at_next_start, prepare_restored, up
from overfly.workloads.scenario import Scenario
from tests.backup.test_roster import WouldStart
from tests.fleets import SMALL

Start = Callable[[Path, float], object]
HUGE_PIECES = "piece_mb = 250\nbyte_scale = 0.05"


@pytest.fixture(autouse=True)
def _no_nodes(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in ("up", "run"):
        monkeypatch.setattr(f"overfly.runtime.launch.{module}.Supervisor", Mock(side_effect=WouldStart))


def written(folder: Path, settings: str, down_mbps: int = 400) -> Path:
    text = SMALL.read_text().replace("down_mbps = 400\n", f"down_mbps = {down_mbps}\n")
    (file := folder / "fleet.toml").write_text(f"{text}\n[overfly]\n{settings}\n")
    return file


def start_up(file: Path, speed: float) -> None:
    with pytest.raises(WouldStart):
        up(file, file.parent / "data", speed, print)


def start_run(file: Path, speed: float) -> None:
    (workload := file.parent / "jobs.jsonl").write_text("")
    with pytest.raises(WouldStart):
        run(Scenario(file, workload, None, file.parent / "out"), speed, print)


def start_cluster(file: Path, speed: float) -> credentials.HostBundle:
    hosts = place(load_fleet(file), [Host(f"h{i}", f"127.0.0.{i + 1}") for i in range(6)])
    return credentials.create(file.parent / "bundles", file, Cluster(speed, datetime.now(UTC), hosts))


STARTS = pytest.mark.parametrize("start", [start_up, start_run, start_cluster])


@STARTS
def test_no_fleet_has_pieces_that_no_frame_can_carry(tmp_path: Path, start: Start) -> None:
    with pytest.raises(InputError, match=r"`piece_mb` is 250.* 5,000 MB of real data; lower it to 100,"):
        start(written(tmp_path, HUGE_PIECES), 0.01)
    start(written(tmp_path, "piece_mb = 250\nbyte_scale = 1"), 1)


@STARTS
@pytest.mark.parametrize(("down_mbps", "speed", "most"), [(10_000, 1, 0.4), (1000, 5, 4)])
def test_no_fleet_has_a_link_on_which_every_piece_is_late(
    tmp_path: Path, start: Start, down_mbps: int, speed: float, most: float
) -> None:
    file = written(tmp_path, "byte_scale = 1", down_mbps)
    with pytest.raises(InputError, match=f"`down_mbps` is {down_mbps}.*lower the speed to {most},"):
        start(file, speed)
    start(file, most)


@pytest.mark.parametrize(("settings", "down_mbps"), [(HUGE_PIECES, 400), ("byte_scale = 1", 10_000)])
def test_a_folder_that_has_such_a_fleet_still_starts(tmp_path: Path, settings: str, down_mbps: int) -> None:
    prepare_restored(file := written(tmp_path, settings, down_mbps), tmp_path / "data", 1000, "id")
    start_up(file, 1)


def test_a_folder_takes_no_speed_and_no_change_that_is_past_the_limit(tmp_path: Path) -> None:
    prepare_restored(file := written(tmp_path, "byte_scale = 1", 1000), data := tmp_path / "data", 1000, "id")
    with pytest.raises(InputError, match="lower the speed to 4,"):
        start_up(file, 120)
    with pytest.raises(InputError, match="`piece_mb`"):
        change_at_next_start(written(tmp_path, HUGE_PIECES), data)
    change_at_next_start(file := written(tmp_path, "byte_scale = 1", 10_000), data)
    with pytest.raises(InputError, match="`down_mbps`"):
        start_up(file, 1)


def test_a_cluster_keeps_its_fleet_but_takes_no_change_that_is_past_the_limit(tmp_path: Path) -> None:
    with pytest.MonkeyPatch.context() as as_in_an_earlier_release:
        as_in_an_earlier_release.setattr("overfly.runtime.real_load.CARRIED_MBPS", 10_000)
        folder = start_cluster(file := written(tmp_path, "byte_scale = 1", 8000), 1).folder
    credentials.update(folder, file)
    with pytest.raises(InputError, match="`down_mbps` is 9000"):
        credentials.update(folder, written(tmp_path, "byte_scale = 1", 9000))
