"""A real host's gauge outlasts its satellite's process, and is never trusted when it could be old."""

from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from overfly.model.ports import GaugeReading, Pointing
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.launch.local import deploy_locally
from overfly.runtime.layout import Folders
from overfly.runtime.node.gauge import FileGauge
from tests.swarm.fleets import fleet_of

READING = GaugeReading(640, 12.5, ((650, 700, 60, True),), pointing=Pointing(0, ((600, (0, 0, 1)),)))


def test_the_next_process_reads_the_latest_reading_unless_it_is_cut_off(tmp_path: Path) -> None:
    path = tmp_path / "gauges" / "s-000"
    assert FileGauge(path).read() is None
    FileGauge(path).record(GaugeReading(0, 0, ()))
    FileGauge(path).record(READING)
    assert FileGauge(path).read() == READING
    path.write_bytes(path.read_bytes()[:-1])
    assert FileGauge(path).read() is None


def test_a_host_that_starts_doubts_its_gauges(tmp_path: Path) -> None:
    fleet, folders = fleet_of("flight"), Folders(tmp_path, tmp_path / "events", tmp_path / "logs")
    gauge = FileGauge(folders.gauges / fleet.names[0])
    gauge.record(READING)
    with ExitStack() as held:
        Supervisor(deploy_locally(fleet, folders, held, tls=False), fleet.names, 1, 5000)
    assert gauge.read() == replace(READING, pointing=None, may_be_old=True)
