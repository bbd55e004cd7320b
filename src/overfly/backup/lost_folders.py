"""Finds the event logs and the nodes' folders within what is left of a lost fleet.

To pass over one would free its jobs' keys. So a folder that cannot be listed, or that looks like a volume which is not
mounted, stops the restore.
"""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from overfly.model.errors import InputError
from overfly.runs.events import SET_ASIDE
from overfly.runtime.cluster.host import RECORD
from overfly.runtime.etcd.copies import RECORDS_FOLDER
from overfly.runtime.layout import ARCHIVE
from overfly.runtime.node.database import DATABASE

_LOG_FOLDERS = "events", SET_ASIDE


class Leftovers(NamedTuple):
    logs: tuple[Path, ...] = ()
    nodes: tuple[Path, ...] = ()
    """The folders that have a node's disk, or a control site's copy of the job records."""
    restores_endings: bool = False
    """Whether jobs that ended after the backup are restored as those folders have them. Otherwise they fail."""
    vouched: tuple[Path, ...] = ()
    """The folders of which the operator says that all within them is of the backup's fleet."""
    lost_stores: tuple[str, ...] = ()
    """The URLs of the object stores of which the operator says that they are gone for good."""

    def homes_of_logs(self) -> dict[Path, Path]:
        """Return the --data folder of each log."""
        above = {log: _data_folder(log.parent) for log in self.logs}
        return {log: folder.parent if folder.name == RECORD else folder for log, folder in above.items()}


def find_leftovers(
    *,
    disks: Sequence[Path] = (),
    events: Sequence[Path] = (),
    same_fleet: Sequence[Path] = (),
    lost_stores: Sequence[str] = (),
) -> Leftovers:
    """Return what is within these folders. Each of `disks` must have a node's folder, and each of `events` a log."""
    logs, nodes = set[Path](), set[Path]()
    for folder in (*disks, *events):
        found = _search(folder)
        if folder in disks and not found.nodes:
            raise InputError(f"--disks: {folder} has no node's disk; name the lost fleet's --data folder")
        if not (found.logs or found.nodes):
            raise InputError(f"--events: {folder} has no event logs; name the lost fleet's --data folder")
        logs.update(found.logs)
        nodes.update(found.nodes)
    vouched = tuple(folder.resolve() for folder in same_fleet)
    return Leftovers(tuple(sorted(logs)), tuple(sorted(nodes)), bool(disks), vouched, tuple(lost_stores))


def _data_folder(events: Path) -> Path:
    return events.parent.parent if events.parent.name == ARCHIVE else events.parent


def _search(folder: Path) -> Leftovers:
    """Return the nodes' folders within `folder`, and all logs of each data folder that has some within it."""
    data_folders, nodes, seen = set[Path](), list[Path](), set[str]()
    waiting = [Path(os.path.abspath(folder))]  # noqa: PTH100 (it keeps links, and drops `..`)
    while waiting:
        if (path := waiting.pop()).name in _LOG_FOLDERS:
            data_folders.add(_data_folder(path).resolve())
        if (real := os.path.realpath(path)) not in seen:
            seen.add(real)
            inside = [inner for inner in _listed(path) if inner.name != "lost+found"]
            if path / DATABASE in inside or any(path.glob(f"{RECORDS_FOLDER}/member-*")):
                nodes.append(Path(real))
            else:
                waiting += inside
    if (data_folders or nodes) and not any(
        folder.resolve().is_relative_to(data) for data in (*data_folders, *nodes)
    ):
        for inner in _listed(folder):  # Each may be meant for a host's folder.
            _refuse_empty(inner)
    return Leftovers(tuple(log for data in data_folders for log in _logs_of(data)), tuple(nodes))


def _logs_of(data: Path) -> list[Path]:
    folders = (
        path for above in (data / ARCHIVE, data) for path in _listed(above) if path.name in _LOG_FOLDERS
    )
    return [path for folder in folders for path in _listed(folder) if ".jsonl" in path.name]


def _listed(folder: Path) -> list[Path]:
    """Return what is in a folder, if it is one."""
    try:
        with os.scandir(folder) as entries:
            listed = sorted(Path(entry.path) for entry in entries)
    except (FileNotFoundError, NotADirectoryError):
        if folder.is_symlink() and not folder.exists():
            raise InputError(
                f"{folder}: is a link to {folder.readlink()}, which is missing, and may hold event logs; "
                "mount that, or remove the link"
            ) from None
        return []
    except OSError as error:
        raise InputError(
            f"{folder}: cannot be listed ({error.strerror}), and may hold event logs; make it readable, or move it away"
        ) from None
    is_live = folder.name == "events" and folder.parent.name != ARCHIVE  # Whatever has run has a log there.
    if not listed and (folder.is_symlink() or folder.name in (ARCHIVE, RECORD) or is_live):
        _refuse_empty(folder)
    return listed


def _refuse_empty(folder: Path) -> None:
    if folder.name != "lost+found" and folder.is_dir() and not any(folder.iterdir()):
        raise InputError(
            f"{folder}: is empty, as it is if a volume with event logs is not mounted there; mount that, or "
            "remove the folder or put any file in it"
        )
