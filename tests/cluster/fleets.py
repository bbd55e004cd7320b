"""The real command, on a fleet that two cores can carry."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import psutil

from tests.fleets import SMALL

T = TypeVar("T")

PATIENCE_WALL_S = 400
"""A first start compiles every kernel."""


def three_site_fleet(folder: Path, *settings: str) -> Path:
    """The small fleet, with Singapore and Mingenew as plain stations."""
    lines = [
        line.replace(", control = true", "") if "singapore" in line or "mingenew" in line else line
        for line in SMALL.read_text().splitlines()
    ]
    (folder / "three-sites.toml").write_text("\n".join([*lines, "[overfly]", *settings]))
    return folder / "three-sites.toml"


@contextmanager
def overfly(*arguments: object, source: Path | None = None) -> Iterator["subprocess.Popen[str]"]:
    """Run the command of this release, or of the one in `source`."""
    env = os.environ | {"PYTHONPATH": str(source)} if source else None
    command = [sys.executable, "-m", "overfly", *map(str, arguments)]
    with subprocess.Popen(
        command, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True, env=env
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def eventually(condition: Callable[[], T | None], launcher: "subprocess.Popen[str] | None" = None) -> T:
    give_up = time.monotonic() + PATIENCE_WALL_S
    while not (result := condition()):
        assert launcher is None or launcher.poll() is None, launcher.communicate()[1]
        assert time.monotonic() < give_up
        time.sleep(0.1)
    return result


def family(launcher: "subprocess.Popen[str]") -> list[psutil.Process]:
    return psutil.Process(launcher.pid).children(recursive=True)


def survivors(processes: list[psutil.Process], title: str | None = None) -> list[psutil.Process]:
    alive = []
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            if (
                process.is_running()
                and process.status() != psutil.STATUS_ZOMBIE
                and title in (None, process.name())
            ):
                alive.append(process)
    return alive


def events(folder: Path, event: str) -> list[dict[str, Any]]:
    lines = (line for path in (folder / "events").iterdir() for line in path.read_text().split("\n")[:-1])
    return sorted((e for e in map(json.loads, lines) if e["event"] == event), key=lambda e: e["t"])
