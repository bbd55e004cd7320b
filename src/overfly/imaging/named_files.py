"""Checksums of the files that a fleet file names, by which two fleets are seen to show the same Earth."""

import hashlib
from collections.abc import Iterator
from pathlib import Path

from overfly.model.fleets.file_description import CHECKSUM, SIDECARS, WorldDescription
from overfly.model.fleets.fleet import Fleet


def named_files(fleet: Fleet) -> WorldDescription:
    """Return the part of the world that the fleet's scenes and its weather file make up. This reads them whole."""
    checksums = {}
    if fleet.scenes:
        from overfly.imaging.imagery import sidecar_checksum  # loads GDAL, which other fleets can do without

        checksums["overfly.imagery"] = CHECKSUM + " ".join(_scene_checksums(fleet))
        checksums[SIDECARS] = CHECKSUM + sidecar_checksum(fleet.scenes)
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
