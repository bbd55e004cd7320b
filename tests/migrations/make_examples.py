"""Makes the stored examples in `examples/`. Run it with the Python of a checkout of the release to be stored:

    OLD/.venv/bin/python tests/migrations/make_examples.py OLD/examples/small.toml tests/migrations/examples format-2

Format 1 is from commit 3e71279, 2 from e5623a60, 3 from b34e4619, 7 from a3a915ed, and 9 from 08fb9c93.
There is an example of `overfly up`, and one of a cluster.
Each fleet is killed with jobs under way. `expected.json` has what its clients had been told by then.
"""

import random
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

from overfly.client import Client
from overfly.model.calls.principal import Principal
from overfly.model.operations.outage import PlannedOutage
from overfly.runtime.node.disk import holds

SPEED = 200
HOSTS = ("h0", "h1", "h2")
SATELLITES = "*/disks/nodes/?-*"
SETTINGS = "[overfly]\nbyte_scale = 400_000\narchive_after_h = 1\n"
SCRATCH = (
    "contacts",
    "logs",
    "meters",
    "snap",
    "overfly.log",
    "etcd.log",
    "0.tmp",
    "1.tmp",
    "disk.sqlite-shm",
)
"""The names of what no start reads. Much of it is large, or names folders of the machine that wrote it."""


def job(key: str, lon: float) -> dict[str, object]:
    steps: list[dict[str, object]] = []
    for tile in range(2):
        steps += [
            {"id": f"cap{tile}", "op": "capture", "lat": 52 + tile / 5, "lon": lon, "size_mb": 3000},
            {"id": f"ortho{tile}", "op": "orthorectify", "inputs": [f"cap{tile}"]},
        ]
    steps += [
        {"id": "mosaic", "op": "mosaic", "inputs": ["ortho0", "ortho1"]},
        {"id": "out", "op": "downlink", "inputs": ["mosaic"]},
    ]
    return {"key": key, "deadline_s": 36_000, "steps": steps}


def command(*arguments: object) -> list[str]:
    return [sys.executable, "-m", "overfly", *map(str, arguments)]


def until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.05)


@contextmanager
def running(commands: list[list[str]]) -> Iterator[None]:
    """Run commands, and kill all their processes at once at the end."""
    launchers = [psutil.Popen(arguments, stdout=subprocess.DEVNULL) for arguments in commands]
    try:
        yield
    finally:
        processes = [*launchers, *(child for one in launchers for child in one.children(recursive=True))]
        for act in (psutil.Process.suspend, psutil.Process.kill):
            for process in processes:
                with suppress(psutil.NoSuchProcess):
                    act(process)
        psutil.wait_procs(processes, timeout=10)


def use(folder: Path, endpoints: Path) -> None:
    """Leave a running fleet with some of everything, and write down what it has said."""
    until((endpoints / "endpoints.json").exists)
    client = Client.from_folder(endpoints, retry_for_s=300)
    token = client.add_token(Principal("ada", "analyst"))
    client.add_outage(PlannedOutage("a-003", 9e7, 9e7 + 600))
    client.submit(job("cancelled", 20))
    client.cancel("cancelled")
    client.submit(job("archived", 4))
    client.wait("archived")
    until(lambda: all(change.job.key != "archived" for change in client.snapshot().jobs))
    client.submit(job("delivered", 8))
    client.wait("delivered")
    subprocess.run(command("backup", folder / "backup", "--data", endpoints), check=True)
    until(lambda: not any(holds(node, "pieces") for node in folder.glob(SATELLITES)))
    client.submit(job("under-way", 12))
    until(lambda: sum(holds(node, "pieces") for node in folder.glob(SATELLITES)) >= 2)
    client.submit(job("accepted", -100))
    client.pause_admission("for the upgrade")
    expected = {
        "token": token,
        "jobs": list(client.jobs()),
        "outages": client.outages().outages,
        "trail": list(client.trail()),
    }
    (folder / "expected.json").write_bytes(msgspec.json.encode(expected))


def make(folder: Path, small: Path, *, is_cluster: bool) -> None:
    fleet, data, bundles = folder / "fleet.toml", folder / "data", folder / "bundles"
    lines = [
        line.replace(", control = true", "") if "singapore" in line or "mingenew" in line else line
        for line in small.read_text().splitlines()
        if not line.startswith(("[weather]", "dark"))
    ]
    fleet.write_text("\n".join([*lines, SETTINGS]))
    if is_cluster:
        timing = "--speed", SPEED, "--start-in", 20, "--first-port", 9100
        net = f"127.3.{random.randrange(256)}"
        hosts = [f"--host={name}={net}.{number}" for number, name in enumerate(HOSTS, 1)]
        subprocess.run(command("cluster", "init", bundles, "--fleet", fleet, *hosts, *timing), check=True)
        commands = [command("host", bundles / "hosts" / name, "--data", folder / name) for name in HOSTS]
    else:
        commands = [command("up", "--fleet", fleet, "--data", data, "--speed", SPEED)]
    with running(commands):
        use(folder, bundles if is_cluster else data)


def store(folder: Path, path: Path) -> None:
    def kept(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return None if Path(member.name).name in SCRATCH else member

    for endpoints in folder.rglob("endpoints.json"):
        endpoints.write_text(endpoints.read_text().replace(f"{endpoints.parent}/", ""))
    with tarfile.open(path, "w:xz") as archive:
        archive.add(folder, ".", filter=kept)


if __name__ == "__main__":
    small, out, name = sys.argv[1:]
    for kind in ("up", "cluster"):
        folder = Path(tempfile.mkdtemp())
        make(folder, Path(small), is_cluster=kind == "cluster")
        store(folder, Path(out) / f"{name}-{kind}.tar.xz")
        shutil.rmtree(folder)
