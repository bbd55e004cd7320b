"""A disk that fails under a running node restarts it with an alarm. That is no crash, and costs no job."""

import json
import os
import resource
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from overfly.model.fleets.fleet_file import load_fleet
from tests.cluster.fleets import events, eventually, family, survivors, three_site_fleet
from tests.cluster.test_up import JOB, Up, up


def alarms(data: Path, kind: str) -> list[list[str]]:
    lines = map(json.loads, (data / "overfly.log").read_text().split("\n")[:-1])
    return [line["about"] for line in lines if line.get("kind") == kind and line["node"] == "_supervisor"]


def api_process(fleet: Up, site: str) -> psutil.Process:
    [process] = [p for p in fleet.named("overfly api") if p.parent().name() == site]
    return process


def goes_on_without_a_crash(fleet: Up, data: Path) -> None:
    assert fleet.ask("POST", "", JOB).status_code in (200, 201)
    assert fleet.product(JOB["key"]).startswith(b"II")
    assert not [event for event in events(data, "failure") if event["kind"] in ("crash", "internal_error")]
    assert not [log.name for log in data.glob("logs/*") if "Traceback" in log.read_text()]


def test_nodes_that_cannot_write_restart_with_an_alarm(tmp_path: Path) -> None:
    """A node ends only at its next write. If the satellites stayed struck, each repair would find another that does,
    until the job had used up its tries. So they are let off once one has ended.
    """
    data = tmp_path / "data"
    with up(path := three_site_fleet(tmp_path), data) as fleet:
        world = load_fleet(path)
        nodes = [process for process in survivors(family(fleet.launcher)) if process.name() in world.names]
        satellites = [node for node in nodes if not world.is_station(node.name())]
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        for node in nodes:
            node.rlimit(resource.RLIMIT_FSIZE, (2000, limits[1]))
        assert fleet.ask("POST", "", JOB).status_code in (200, 201)
        eventually(lambda: len(survivors(satellites)) < len(satellites), fleet.launcher)
        for satellite in satellites:
            with suppress(psutil.NoSuchProcess):
                satellite.rlimit(resource.RLIMIT_FSIZE, limits)
        goes_on_without_a_crash(fleet, data)
        named = {name for [name] in alarms(data, "cannot_write")}
        assert named & set(world.sites) and not all(map(world.is_station, named))


@pytest.mark.parametrize("who", ["site", "API process"])
def test_a_site_whose_index_of_its_log_is_cut_short_restarts_with_an_alarm(tmp_path: Path, who: str) -> None:
    """SQLite maps that file, so whichever process touches it first gets SIGBUS."""
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:
        site = eventually(lambda: events(data, "elected"), fleet.launcher)[-1]["node"]
        api = api_process(fleet, site)
        if who == "site":
            os.truncate(data / "disks" / "nodes" / site / "disk.sqlite-shm", 0)
        else:
            api.send_signal(signal.SIGBUS)
        eventually(lambda: not survivors([api]), fleet.launcher)
        goes_on_without_a_crash(fleet, data)
        assert alarms(data, "damaged") == [[site]]


def test_a_node_starts_again_though_the_logs_the_meters_and_the_clock_have_been_deleted(
    tmp_path: Path,
) -> None:
    data = tmp_path / "data"
    with up(three_site_fleet(tmp_path), data) as fleet:
        for name in ("logs", "meters"):
            shutil.rmtree(data / name)
        (data / "disks" / "clock").unlink()
        before = len(events(data, "started"))
        [satellite] = fleet.named("a-000")
        satellite.kill()
        eventually(lambda: events(data, "started")[before:], fleet.launcher)
        eventually((data / "meters" / "a-000").exists, fleet.launcher)
        goes_on_without_a_crash(fleet, data)


def test_the_logs_say_how_each_killed_process_has_ended(tmp_path: Path) -> None:
    data = tmp_path / "data"
    with up(path := three_site_fleet(tmp_path), data) as fleet:
        world = load_fleet(path)
        satellite, site = world.satellites[0].name, world.sites[-1]
        [node] = [process for process in survivors(family(fleet.launcher)) if process.name() == satellite]
        node.kill()
        api_process(fleet, site).kill()
        for name, who in ((satellite, satellite), (site, "The API process")):
            log, said = data / f"logs/{name}.log", f"{who} was killed by SIGKILL"
            eventually(lambda log=log, said=said: said in log.read_text(), fleet.launcher)
