"""What a fleet file says, in a form by which a later file can be compared with it. Hosts work that out."""

import hashlib
from collections.abc import Iterator
from pathlib import Path

from overfly.model.codec import Extensible
from overfly.model.fleet import Fleet

WorldDescription = dict[str, str]
"""Each value that defines a world, as text, under its dotted key. A list, such as the satellites, has a checksum."""

CHECKSUM = "sha256:"
BY_FILE = "(fleet file)"
"""Who has made a change that came with a start, and not with a call."""


class FileDescription(Extensible, frozen=True):
    world: WorldDescription
    """What only a stop can change."""
    tuning: dict[str, str] = {}
    """All other values, in the same form."""


def file_checksums(fleet: Fleet) -> WorldDescription:
    """Return the part of the world that the fleet's scenes and its weather file make up. This reads them whole."""
    checksums = {}
    if fleet.scenes:
        checksums["overfly.imagery"] = CHECKSUM + " ".join(_scene_checksums(fleet))
    if fleet.weather and fleet.weather.grib:
        checksums["weather.grib"] = CHECKSUM + _checksum(Path(fleet.weather.grib))
    return checksums


def _scene_checksums(fleet: Fleet) -> Iterator[str]:
    """Yield each scene's checksum. If there are several, yield their names too, which may hold their dates."""
    for scene in map(Path, fleet.scenes):
        yield _checksum(scene)
        if len(fleet.scenes) > 1:
            yield scene.stem


def _checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def difference(earlier: WorldDescription, now: WorldDescription, most: int = 3) -> str | None:
    """Return in words how `now` differs from `earlier`, or None if they are the same world."""
    found = []
    for key in now | earlier:
        old, new = earlier.get(key, "not set"), now.get(key, "not set")
        if old != new:
            is_checksum = CHECKSUM in old + new
            found.append(f"other `{key}`" if is_checksum else f"`{key}` was {old} and is now {new}")
    return "; ".join(found[:most]) or None
