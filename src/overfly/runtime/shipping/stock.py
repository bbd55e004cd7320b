"""Where a host keeps the contact plan, and the files beside it by which its processes tell each other what to make."""

import hashlib
import shutil
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from overfly.contacts.notices import NoticeFile
from overfly.contacts.plan import ContactPlan
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.timeouts import FROZEN_WALL_S
from overfly.runtime.same_world import describe_world

FIRST_AHEAD_S = 3600
"""A search for contacts that starts within this time is served before any node starts, or follows a new version."""


def published_plan(fleet: Fleet, folder: Path) -> ContactPlan:
    """Return the plan whose tables a host keeps in `folder`. They are filed by the world, and so outlast a release."""
    world = describe_world(replace(fleet, scenes=(), weather=None))
    return ContactPlan(
        fleet, folder, published_as=hashlib.sha256(codec.encode_sorted(world)).hexdigest()[:16]
    )


def drop_tables(folder: Path) -> None:
    """Delete the tables of all worlds. A keeper drops only those of its own, so a stop would leave some for ever."""
    for world in folder.glob("*/"):
        shutil.rmtree(world, ignore_errors=True)


class Stock:
    def __init__(self, contacts: ContactPlan) -> None:
        assert contacts.folder is not None
        self.folder, self._fleet = contacts.folder, contacts.fleet
        self._pulse = self.folder / "pulse"

    def notice(self, name: str) -> NoticeFile:
        return NoticeFile(self.folder.parent / name, self._fleet)

    def names(self) -> list[str]:
        with suppress(FileNotFoundError):
            return sorted(path.name for path in self.folder.iterdir())
        return []

    def show_life(self) -> None:
        self.folder.mkdir(parents=True, exist_ok=True)
        self._pulse.touch()

    @property
    def is_kept(self) -> bool:
        """Whether the host's keeper is at work, so that it is worth waiting for what it is to make."""
        with suppress(OSError):
            return abs(time.time() - self._pulse.stat().st_mtime) < FROZEN_WALL_S
        return False
