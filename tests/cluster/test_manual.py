"""Runs the manual's commands. Between them, each test does what the manual asks for in words."""

import hashlib
import json
import random
import shlex
import shutil
import socket
import time
from pathlib import Path

import pytest
from rio_cogeo.cogeo import cog_validate

from overfly.model.jobs.plan import Output
from overfly.runtime.cluster.credentials import HostBundle
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.workload import Submission, write_workload
from tests.cli.test_reclaim import station
from tests.cluster.fleets import three_site_fleet
from tests.fleets import JOB
from tests.manual.pages import blocks
from tests.manual.reader import Reader, reading
from tests.new_orbits import Shift, write_changing_fleet
from tests.pieces import cut
from tests.ships import install_example, write_sea
from tests.weather.files import write_grib

pytestmark = pytest.mark.skipif(
    not all(map(shutil.which, ("curl", "jq", "openssl"))), reason="the manual uses curl, jq and openssl"
)

GROUND = ("g1", "g2", "g3", "g4", "g5")
LEAD_S = 1800


@pytest.fixture
def hosts() -> dict[str, str]:
    net = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(256)}"
    return {name: f"{net}.{number}" for number, name in enumerate((*GROUND, "o1", "o2"), 1)}


def start(reader: Reader, *names: str, bundles: str = "bundles", data: str = "data", more: str = "") -> None:
    for name in names:
        reader.types(f"overfly host {bundles}/hosts/{name} --data {data}/{name} {more} &")


def await_ready(reader: Reader, bundles: str = "bundles", sites: int = len(GROUND)) -> None:
    for name in GROUND[:sites]:
        ask = f"curl -sf --cacert {bundles}/credentials/ca.pem https://{name}.example.net:10000/readyz"
        reader.types(f"until {ask}; do sleep 0.2; done")


def await_idle(reader: Reader, data: str) -> None:
    """Wait until each host has written a new status in which no node is busy."""
    is_idle = "[ $status -nt asked ] && jq -e '.busy == []' $status"
    reader.types(
        f"touch asked; for status in {data}/*/status.json; do until {is_idle}; do sleep 1; done; done"
    )


def stop_all(reader: Reader) -> None:
    reader.types('for host in $(jobs -p); do kill "$host"; done; wait')


def start_before_a_reboot(reader: Reader, folder: Path) -> float:
    """Start the rehearsal's hosts with a fault that is still to come once they are up.

    The hosts read the fault file as they start, and the clock does not wait for them. So hosts that come up too late
    are started again, with a later fault.

    Return a time for the first job, which leaves `overfly play` longer to start than the whole cluster has taken.
    """
    clock, lead_s = HostBundle.open(folder / "rehearsal").cluster.mission_s, LEAD_S
    while True:
        began_s = max(0, clock(time.time()))
        reboot_s = round(began_s + lead_s)
        write_faults(folder / "faults.jsonl", [Fault(reboot_s, "reboot", "a-001", for_s=300)])
        start(reader, *GROUND, bundles="rehearsal", data="rehearsed", more="--faults faults.jsonl")
        await_ready(reader, "rehearsal", sites=3)
        if (ready_s := clock(time.time())) < reboot_s:
            return max(0, ready_s) + lead_s
        stop_all(reader)
        reader.types("rm -r rehearsed/*/record")
        lead_s = 1.5 * (ready_s - began_s)


def test_the_tutorial_and_the_guides_that_use_its_fleet(tmp_path: Path) -> None:
    write_grib(tmp_path / "gfs.grib2", {0: 20, 240: 60}, issued="2027-06-21T00:00:00Z")
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        with reading("tutorial", tmp_path, {"hooks": f"127.0.0.1:{deaf.getsockname()[1]}"}) as reader:
            reader.read_to_the_end()
    assert "Nothing is reserved" in reader.transcript and "never-mind: cancelled" in reader.transcript

    items = sorted((tmp_path / "out/products").glob("*.json"))
    assert [item.stem.split("-")[0] for item in items] == ["mosaic", "port", "port"]
    for item in items:
        assets = json.loads(item.read_text())["assets"]
        product, picture = (item.parent / assets[name]["href"] for name in ("product", "quicklook"))
        assert assets["product"]["file:checksum"] == "1220" + hashlib.sha256(product.read_bytes()).hexdigest()
        assert cog_validate(product, strict=True)[0]
        assert picture.read_bytes().startswith(b"\x89PNG")
    assert (tmp_path / "port.tif").read_bytes() == (tmp_path / "out/products/port.tif").read_bytes()


def write_later_files(folder: Path) -> None:
    """Give the reader's fleet an element file, and write the files with which the manual changes that fleet."""
    shifts = [Shift(0, 0, {"3": 1}), Shift(0, 0, {}, {"0": 300})]
    text = write_changing_fleet(folder, (folder / "fleet.toml").read_text(), shifts)[0].read_text()
    faster = text.replace("down_mbps = 400", "down_mbps = 500")
    assert faster != text
    (folder / "faster-links.toml").write_text(faster)
    (folder / "version-2.json").rename(folder / "fresh.json")
    (folder / "new.toml").write_text(faster.replace("fleet.json", "version-3.json"))


def test_a_cluster_is_deployed_changed_and_restored(tmp_path: Path, hosts: dict[str, str]) -> None:
    with reading("cluster", tmp_path, hosts) as reader:
        reader.types("overfly init")
        reader.read_up_to("cluster init")
        write_later_files(tmp_path)
        reader.read_up_to("export OVERFLY_DATA")
        start(reader, *GROUND[1:], "o1")
        await_ready(reader)
        reader.read_up_to("cluster update")
        reader.types("overfly admission pause 'faster links'")
        await_idle(reader, "data")
        stop_all(reader)
        reader.read_up_to("orbits update")
        start(reader, *GROUND, "o1")
        await_ready(reader)
        reader.types("overfly admission resume")
        reader.read_up_to("fleet change")
        start(reader, "o2")
        reader.read_up_to("overfly backup")
        await_ready(reader)
        reader.read_up_to("--disks")
        stop_all(reader)
        reader.types("mv data lost")
        reader.read_up_to("accept-loss")
        reader.types("mv restored data")
        start(reader, *GROUND, "o1", "o2")
        await_ready(reader)
        reader.read_up_to("reclaim")
        reader.types("overfly status trial --json > trial.json")
        stop_all(reader)
        pieces = cut(Output("flood", "merge", 1), b"a flood", 1, 200, {"merge": 1}, 9e4, is_product=True)
        station(tmp_path / "data/g3/disks/nodes/punta-arenas", *pieces)
    assert json.loads((tmp_path / "trial.json").read_text())["status"] == "cancelled"
    assert (tmp_path / "flood.tif").read_bytes() == b"a flood"


def test_a_rehearsal_passes_the_check(tmp_path: Path, hosts: dict[str, str]) -> None:
    three_site_fleet(tmp_path).rename(tmp_path / "fleet.toml")
    with reading("rehearsal", tmp_path, hosts) as reader:
        reader.read_up_to("overfly play")
        job_s = start_before_a_reboot(reader, tmp_path)
        write_workload(tmp_path / "workload.jsonl", [Submission(job_s, JOB)])
        reader.read_up_to("overfly merge")
        await_idle(reader, "rehearsed")
        stop_all(reader)
    assert json.loads((tmp_path / "run/summary.json").read_text())["delivered"] == 1


def test_the_example_detector_is_tried_and_ordered(tmp_path: Path) -> None:
    bright, faint, outside = (23.61, 37.95), (23.62, 37.96), (23.66, 37.95)
    write_sea(tmp_path / "scene.tif", (23.55, 37.9, 23.7, 38), {bright: 120, faint: 33, outside: 120})
    [declared] = (it.text for it in blocks() if it.language == "toml" and "ships" in it.text)
    [entry] = (line for line in declared.splitlines() if line.startswith("ships"))
    with reading("plug-in", tmp_path) as reader:
        reader.types(
            f"export PYTHONPATH={shlex.quote(install_example(tmp_path / 'site'))}; overfly init my-fleet"
        )
        text = (fleet := tmp_path / "my-fleet/fleet.toml").read_text().replace("[op]\n", f"[op]\n{entry}\n")
        fleet.write_text(f'{text}imagery = "../scene.tif"\n[[overfly.scene]]\ncloud = "none"\n')

    def places(path: Path) -> list[list[float]]:
        return sorted(it["geometry"]["coordinates"] for it in json.loads(path.read_text())["features"])

    assert places(tmp_path / "ships.geojson") == [pytest.approx(it, abs=5e-4) for it in (bright, outside)]
    [product] = (tmp_path / "ships").glob("*.geojson")
    assert places(product) == [pytest.approx(bright, abs=5e-4)]


def test_the_guides_that_need_no_fleet(tmp_path: Path) -> None:
    with reading("no fleet", tmp_path) as reader:
        reader.read_to_the_end()
    assert all((tmp_path / page).stat().st_size for page in ("day.html", "out/study/study.html"))
