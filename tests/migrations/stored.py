"""The stored examples of earlier formats, which `make_examples.py` has made."""

import json
import tarfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.launch.local import deploy_locally
from overfly.runtime.layout import Folders
from overfly.runtime.migrations.folders import check_format, take_over
from tests.fleets import SMALL

FORMATS = (1, 2, 3, 7, 9)
REWRITTEN = (1, 2)
"""The formats whose values an upgrade writes anew."""
SITES = ("svalbard", "oregon", "puertollano")


def unpack(number: int, kind: str, folder: Path) -> dict[str, Any]:
    """Unpack an example into `folder`, and return what its clients had been told."""
    with tarfile.open(Path(__file__).parent / f"examples/format-{number}-{kind}.tar.xz") as archive:
        archive.extractall(folder, filter="data")
    return dict(json.loads((folder / "expected.json").read_text()))


def folders_of(data: Path) -> Folders:
    return Folders(data / "disks", data / "events", data / "logs", data)


def open_folder(data: Path) -> None:
    """Take a data folder over as a start does, and start no node."""
    fleet = load_fleet(data / "fleet.toml" if (data / "fleet.toml").exists() else SMALL)
    check_format(data, folders_of(data))
    with ExitStack() as held:
        take_over(data, deploy_locally(fleet, folders_of(data), held), fleet.names)
