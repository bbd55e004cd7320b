"""A cluster on loopback, with a host for each control site, which is worked only through the `overfly` command."""

import json
import random
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.timeouts import HUNG_WALL_S, ROUND_WALL_S
from overfly.runtime.cluster.file import read_cluster

OVERFLY = (sys.executable, "-m", "overfly")


class Hosts:
    def __init__(self, folder: Path, fleet_path: Path, speed: float) -> None:
        self.folder, self.bundles, self.fleet = folder, folder / "bundles", load_fleet(fleet_path)
        self.life = folder / "first"
        """The hosts' data folders, the workload and the faults are here. A restore begins another life."""
        self.launchers: dict[str, subprocess.Popen[bytes]] = {}
        self.took_s: defaultdict[str, list[float]] = defaultdict(list)
        """The wall time of each command, by its first words."""
        self._net = f"127.{random.randrange(2, 255)}.{random.randrange(256)}"
        hosts = [f"--host=h{number}={self._net}.{number}" for number in range(1, len(self.fleet.sites) + 1)]
        self.run(
            "cluster init", self.bundles, "--fleet", fleet_path, *hosts, "--speed", speed, "--start-in", 60
        )
        self._cluster = read_cluster(self.bundles / "cluster.toml")
        self.names = [host.name for host in self._cluster.hosts]

    def now_s(self) -> float:
        return self._cluster.mission_s(time.time())

    def wall_s_until(self, time_s: float) -> float:
        return max(0.0, time_s - self.now_s()) / self._cluster.speed

    def run(self, words: str, *arguments: object) -> str:
        began_s = time.monotonic()
        done = subprocess.run(
            [*OVERFLY, *words.split(), *map(str, arguments)], capture_output=True, text=True
        )
        if done.returncode:
            raise OverflyError(f"`overfly {words}` ended with {done.returncode}: {done.stdout}{done.stderr}")
        self.took_s[words].append(time.monotonic() - began_s)
        return done.stdout

    def call(self, words: str, *arguments: object) -> str:
        """Run a command that calls the cluster, as its operator."""
        return self.run(words, *arguments, "--data", self.bundles)

    def spawn(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        with (self.life / f"{name}.log").open("ab") as log:
            return subprocess.Popen([*OVERFLY, *map(str, arguments)], stdout=log, stderr=log)

    def start(self, *names: str) -> None:
        for name in names:
            options = "--data", self.life / name, "--faults", self.life / "churn.jsonl"
            self.launchers[name] = self.spawn(name, "host", self.bundles / "hosts" / name, *options)

    def stop(self) -> None:
        launchers, self.launchers = self.launchers.values(), {}
        for launcher in launchers:
            launcher.terminate()
        for launcher in launchers:
            launcher.wait()

    def add(self, fleet_path: Path) -> None:
        """Start a host for the nodes that this fleet file adds."""
        number = len(self.names) + 1
        self.run("cluster add-host", self.bundles, f"h{number}={self._net}.{number}", "--fleet", fleet_path)
        self.names.append(f"h{number}")
        self.start(f"h{number}")
        self.await_status(f"h{number}", "mission_s")

    def restore(self, backup: Path) -> None:
        """Begin the second life from a backup and the disks of the first. The hosts must have stopped."""
        disks = [f"--disks={self.life / name}" for name in self.names]
        self.life, restored = self.folder / "second", self.folder / "restored"
        self.run("restore", backup, "--bundles", self.bundles, "--data", restored, *disks)
        shutil.move(restored, self.life)

    def await_status(self, name: str, field: str) -> None:
        """Wait until a host writes a status in which `field` is not empty."""
        since_s, give_up_s = self.now_s(), time.monotonic() + 3 * HUNG_WALL_S
        while time.monotonic() < give_up_s and self.launchers[name].poll() is None:
            with suppress(FileNotFoundError):
                status = json.loads((self.life / name / "status.json").read_bytes())
                if status["mission_s"] > since_s and status[field]:
                    return
            time.sleep(ROUND_WALL_S)
        raise OverflyError(f"{name} has not come up; see {self.life / name}.log")
