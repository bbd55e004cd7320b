"""A fleet under `overfly up`, seen and handled from outside: by its processes, its folders and its events."""

import asyncio
import json
import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.host.rotation import files_of, whole_lines

FLEET_FILE = Path(__file__).with_name("fleet.toml")
SPEED = 480

_FLEET = load_fleet(FLEET_FILE)
NODES = tuple(_FLEET.names)
SITES = tuple(_FLEET.sites)
SATELLITES = tuple(satellite.name for satellite in _FLEET.satellites)
PLAIN_STATIONS = tuple(node for node in NODES if node not in SITES + SATELLITES)


class NotHealed(Exception):
    """The fleet did not recover by itself, so its trial cannot go on."""


def kind_of_node(node: str) -> str:
    return "control site" if node in SITES else "satellite" if node in SATELLITES else "plain station"


class RunningFleet:
    def __init__(self, python: str, data: Path, patience_s: float) -> None:
        self._python, self._data, self._patience_s = python, data, patience_s
        self._launcher: subprocess.Popen[bytes] | None = None
        self._processes: dict[str, psutil.Process] = {}
        self.urls: dict[str, str] = {}
        """Empty while the fleet is stopped, since another fleet may then take its ports."""
        self.token = ""
        self.crashes = Counter[str]()
        """How often each node's process has ended without being killed from here."""

    def folder(self, node: str) -> Path:
        return self._data / "disks" / "nodes" / node

    async def start(self) -> None:
        endpoints, output = self._data / "endpoints.json", self._data.with_name("up.log")
        endpoints.unlink(missing_ok=True)
        options = ["--fleet", str(FLEET_FILE), "--data", str(self._data), "--speed", str(SPEED)]
        with output.open("ab") as log:
            self._launcher = launcher = subprocess.Popen(
                [self._python, "-m", "overfly", "up", *options], stdout=log, stderr=log
            )
        await self.until(lambda: endpoints.exists() or launcher.poll() is not None, "`up` does not serve")
        if launcher.poll() is not None:
            raise NotHealed(f"`up` did not start: {' '.join(output.read_text().split())[-300:]}")
        written = json.loads(endpoints.read_text())
        self.urls, self.token = dict(zip(SITES, written["urls"], strict=True)), written["token"]

    async def stop(self) -> None:
        """Stop the whole fleet, and return once none of its processes can write any more."""
        self.urls, self._processes = {}, {}
        launcher, self._launcher = self._launcher, None
        if launcher is not None and launcher.poll() is None:
            launcher.terminate()
            await asyncio.to_thread(launcher.wait)

    def processes(self) -> dict[str, psutil.Process]:
        """The process of each node that has one. Crashes are counted here, so call it often."""
        for node, process in list(self._processes.items()):
            if not process.is_running():
                self.crashes[node] += 1
                del self._processes[node]
        if self._launcher is not None and self.urls and len(self._processes) < len(NODES):
            with suppress(psutil.NoSuchProcess):
                for process in psutil.Process(self._launcher.pid).children(recursive=True):
                    with suppress(psutil.NoSuchProcess, ProcessLookupError):
                        if process.name() in NODES and os.getpgid(process.pid) == process.pid:
                            self._processes[process.name()] = process
        return dict(self._processes)

    async def freeze(self, nodes: Sequence[str]) -> None:
        """Stop the nodes where they are. Freezing, damaging and then killing is damage to a node that is down."""
        await self.until(lambda: self.processes().keys() >= set(nodes), f"not all of {nodes} are running")
        for node in nodes:
            with suppress(ProcessLookupError):
                os.killpg(self._processes[node].pid, signal.SIGSTOP)

    def kill(self, nodes: Iterable[str]) -> None:
        """Kill all processes of the nodes. `overfly up` starts them again."""
        running = self.processes()
        killed = [running[node] for node in nodes if node in running]
        for process in killed:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        psutil.wait_procs(killed, self._patience_s)
        self._processes = {node: process for node, process in running.items() if process not in killed}

    def events(self, name: str) -> list[dict[str, Any]]:
        lines = (
            line for _, path in files_of(self._data, "events") for line in whole_lines(path).splitlines()
        )
        return [e for line in lines if name.encode() in line and (e := json.loads(line))["event"] == name]

    async def until(self, condition: Callable[[], object], complaint: str) -> None:
        give_up_s = time.monotonic() + self._patience_s
        while not condition():
            if time.monotonic() > give_up_s:
                raise NotHealed(f"after {self._patience_s:.0f} s, {complaint}")
            await asyncio.sleep(0.1)
