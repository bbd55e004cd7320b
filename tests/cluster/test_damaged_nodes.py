"""`overfly up` on a folder in which bytes have gone bad: it starts, answers as before, and says what it found."""

import json
import os
import random
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import httpx
import pytest

from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly, three_site_fleet
from tests.cluster.test_up import JOB, Up, first_token, up

KEY = JOB["key"]


class Stopped(NamedTuple):
    """A fleet that has delivered and archived one job, whose product is large enough to have a file."""

    fleet: Path
    data: Path
    product: bytes
    token: str

    def node(self, name: str) -> Path:
        return self.data / "disks" / "nodes" / name

    def product_files(self) -> list[Path]:
        files = self.data.glob("disks/nodes/*/blobs/*")
        return sorted(path for path in files if path.stat().st_size == len(self.product))

    def alarms(self, kind: str = "damaged") -> list[dict[str, Any]]:
        lines = map(json.loads, (self.data / "overfly.log").read_text().split("\n")[:-1])
        return [line for line in lines if line.get("kind") == kind]


@contextmanager
def running(fleet: Path, data: Path) -> Iterator[Up]:
    with up(fleet, data) as started:
        yield started
        started.launcher.terminate()
        started.launcher.wait(PATIENCE_WALL_S)


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> Stopped:
    folder = tmp_path_factory.mktemp("original")
    fleet, data = three_site_fleet(folder, "archive_after_h = 0.01", "byte_scale = 1000"), folder / "data"
    with running(fleet, data) as first:
        first.ask("POST", "", JOB)
        stopped = Stopped(fleet, data, first.product(KEY), first_token(data))
        eventually(lambda: events(data, "archived") and len(stopped.product_files()) >= 2)
        answers_as_before(first, stopped)
    for path in data.glob("disks/nodes/*/disk.sqlite"):
        with closing(sqlite3.connect(path)) as db:
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")  # So that the log has no second copy of any page.
    return stopped


@pytest.fixture
def stopped(original: Stopped, tmp_path: Path) -> Stopped:
    return original._replace(data=shutil.copytree(original.data, tmp_path / "data"))


def answers_as_before(fleet: Up, stopped: Stopped) -> None:
    """Every site is asked until it is sure, and must be right the first time that it is."""

    def sure(method: str, url: str, job: object = None) -> httpx.Response:
        def answer() -> httpx.Response | None:
            with suppress(httpx.TransportError):
                if (response := fleet.http.request(method, url, json=job)).status_code != 503:
                    return response
            assert [event for event in events(stopped.data, "failure") if event["kind"] == "crash"] == []
            return None

        return eventually(answer, fleet.launcher)

    for url in fleet.urls:
        assert sure("GET", f"{url}/v1/jobs/{KEY}").json().get("status") == "delivered"
        assert sure("GET", f"{url}/v1/jobs/{KEY}/product").content == stopped.product
        assert sure("POST", f"{url}/v1/jobs", JOB).status_code == 200


def flip(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def flip_key_in_index(database: Path) -> None:
    """In the index, a key follows its bucket and is followed by a row's number, and not by a label."""
    data, entry = database.read_bytes(), b"archived by key" + KEY.encode()
    pages = (start for start in range(0, len(data), 1024) if data[start] == 0x0A)  # The leaves of an index.
    found = [offset for start in pages if (offset := data.find(entry, start, start + 1024)) > 0]
    assert found
    for offset in found:
        flip(database, offset + len(entry) - 1)


def test_a_flipped_bit_in_the_index_of_the_archive_changes_no_answer(stopped: Stopped) -> None:
    site = events(stopped.data, "elected")[-1]["node"]
    flip_key_in_index(stopped.node(site) / "disk.sqlite")
    with running(stopped.fleet, stopped.data) as fleet:
        answers_as_before(fleet, stopped)
        assert [alarm["about"] for alarm in stopped.alarms()] == [[site]]

        # And again, while the site runs. Its own scrub finds that, whether or not anyone asks.
        database = stopped.node(site) / "disk.sqlite"
        with closing(sqlite3.connect(database, timeout=PATIENCE_WALL_S)) as db, db:
            db.execute("UPDATE blobs SET key = 'rotterdal' WHERE bucket = 'archived by key'")
        answers_as_before(fleet, stopped)
        eventually(lambda: len(stopped.alarms()) == 2, fleet.launcher)


def test_a_missing_product_file_is_copied_again(stopped: Stopped) -> None:
    lost = stopped.product_files()[0]
    lost.unlink()
    with running(stopped.fleet, stopped.data) as fleet:
        answers_as_before(fleet, stopped)
        eventually(lambda: len(stopped.product_files()) >= 2, fleet.launcher)
    assert [alarm["about"] for alarm in stopped.alarms()] == [[lost.parents[1].name]]


def test_no_satellite_or_station_keeps_the_fleet_from_starting(stopped: Stopped) -> None:
    for node in ("a-001", "singapore"):
        flip(stopped.node(node) / "disk.sqlite", 3)
    shutil.rmtree(stopped.node("a-002"))
    stopped.node("a-002").write_text("No disk can be made here.")
    with running(stopped.fleet, stopped.data) as fleet:
        assert sorted(alarm["about"] for alarm in stopped.alarms()) == [["a-001"], ["singapore"]]
        assert [alarm["about"] for alarm in stopped.alarms("cannot_start")] == [["a-002"]]
        answers_as_before(fleet, stopped)
        stopped.node("a-002").unlink()
        eventually(lambda: [event["node"] for event in events(stopped.data, "started")].count("a-002") == 2)


def make_unreadable(path: Path) -> None:
    """Nothing is mapped at the start of a process's memory, so reading that gives an I/O error."""
    path.unlink(missing_ok=True)
    path.symlink_to("/proc/self/mem")


@pytest.mark.parametrize("name", ["disks/contacts/*/*.table", "disks/stats", "logs/a-002.log"])
def test_no_unreadable_file_of_the_launcher_keeps_the_fleet_from_starting(
    stopped: Stopped, name: str
) -> None:
    make_unreadable(min(stopped.data.glob(name), default=stopped.data / name))
    shutil.rmtree(stopped.node("a-002"))
    stopped.node("a-002").write_text("The launcher reads the log of a node that cannot start.")
    with running(stopped.fleet, stopped.data) as fleet:
        answers_as_before(fleet, stopped)


def test_contact_tables_that_go_bad_while_they_are_mapped_are_made_again(stopped: Stopped) -> None:
    """A mapped page past the end of its file gives SIGBUS, as one in a bad sector does."""
    with running(stopped.fleet, stopped.data) as fleet:
        tables = list(stopped.data.glob("disks/contacts/*/*.table"))
        for table in tables:
            os.truncate(table, 0)
        assert fleet.ask("POST", "", JOB | {"key": "after"}).status_code in (200, 201)
        assert fleet.product("after")


@pytest.mark.parametrize("who", ["the sites", "all nodes"])
def test_nodes_that_start_only_after_many_tries_at_a_salvage_are_announced(
    stopped: Stopped, who: str
) -> None:
    nodes = [n for n in stopped.data.glob("disks/nodes/*") if who == "all nodes" or (n / "etcd").exists()]
    for node in nodes:
        (node / "damage-found").write_text("it gave a read error")
        (node / "blobs").rename(node / "away")
        (node / "blobs").touch()
    with overfly("up", "--fleet", stopped.fleet, "--data", stopped.data, "--speed", 200) as launcher:
        eventually(lambda: len(stopped.alarms("cannot_start")) == len(nodes), launcher)
        for node in nodes:
            (node / "back").symlink_to("away")
            (node / "back").replace(node / "blobs")  # In one step, since the node may start at any time.
        answers_as_before(Up(launcher, stopped.data), stopped)


def test_no_damage_to_a_control_sites_files_keeps_the_fleet_from_starting(stopped: Stopped) -> None:
    """The sites wait for each other after a stop of them all, so each must be able to start on any bytes."""
    chance, site = random.Random(0), stopped.product_files()[0].parents[1]
    for path in filter(Path.is_file, site.rglob("*")):
        path.write_bytes(chance.randbytes(min(path.stat().st_size, 100_000)))
    with running(stopped.fleet, stopped.data) as fleet:
        answers_as_before(fleet, stopped)
    assert not stopped.alarms("cannot_start")


def test_damage_to_the_launchers_own_files_loses_neither_the_fleet_nor_its_time(stopped: Stopped) -> None:
    stopped_s = float((stopped.data / "resume_s").read_text())
    (stopped.data / "state.json").unlink()
    (stopped.data / "resume_s").write_text("1")
    (stopped.data / "disks" / "stats").write_bytes(b"\x7f" * 4000)
    for table in stopped.data.glob("disks/contacts/*/*.table"):
        flip(table, 6)
    with running(stopped.fleet, stopped.data) as fleet:
        assert first_token(stopped.data) == stopped.token and len(stopped.alarms()) == 1
        answers_as_before(fleet, stopped)
    assert events(stopped.data, "started")[-1]["t"] == pytest.approx(stopped_s, abs=1)
