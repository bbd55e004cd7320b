"""Finds the files of a fleet's own imagery: the scenes, and the sidecars that GDAL reads with them."""

import os
import re
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import asdict

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import SceneKeys

_MASK = re.compile(
    r"(?i)mask|cloud|(?<![a-z])(scl|qa|msk|cld|cldprb|snwprb|aot|wvp|labels?|quality)(?![a-z])"
)
"""How masks are named. Such a file is still a scene if it has the bands for that."""
_PLANETS_MASK = re.compile(r"_udm2?(_|$)")


def scenes_at(path: Path, place: str) -> list[Path]:
    """Return the GeoTIFF at `path`, or those in that folder that are not hidden, and are no masks."""
    if os.path.isfile(path):  # noqa: PTH113 (`Path.is_file` raises if the name is too long)
        return [path]
    with suppress(OSError, ValueError):
        if scenes := sorted(filter(_is_scene, path.iterdir())):
            return scenes
    raise InputError(
        f"{place}: `imagery` names {path}, which is not a file, nor a folder of .tif files; check the path"
    )


def keys_for(scene: Path, tables: Sequence[SceneKeys]) -> SceneKeys:
    """Return what the fleet file says of a scene. Where several tables name it, the later overrides the earlier."""
    named = [asdict(table) for table in tables if table.names(scene.name)]
    return SceneKeys(**{key: value for table in named for key, value in table.items() if value is not None})


def _is_scene(file: Path) -> bool:
    if (
        file.name.startswith(".")
        or file.suffix.lower() not in (".tif", ".tiff")
        or _PLANETS_MASK.search(file.stem)
    ):
        return False
    if not _MASK.search(file.stem):
        return True
    import tifffile  # slow, and few fleets need it

    try:
        with tifffile.TiffFile(file) as tiff:
            return tiff.pages.first.samplesperpixel >= 3
    except Exception:  # A damaged header may hold anything. It is reported when the scene is read.
        return True


def gather_scenes(scenes: Sequence[Path]) -> tuple[str, dict[str, Path]]:
    """Return the `imagery` of a copy of these scenes, and each file to copy by its path in that copy.

    The files keep their names, which may hold their dates, in a folder that no other set of files has used.
    """
    names = {name for scene in scenes for name in _names_read_with(scene)}
    sidecars = sorted(file for file in scenes[0].parent.iterdir() if file.name.lower() in names)
    files = [*scenes, *sidecars]
    folder = f"imagery-{zlib.crc32(b''.join(os.fsencode(file.name) + b'/' for file in files)):08x}"
    imagery = f"{folder}/{scenes[0].name}" if len(scenes) == 1 else folder
    return imagery, {f"{folder}/{file.name}": file for file in files}


def _names_read_with(scene: Path) -> list[str]:
    """Return, in lower case, the names under which GDAL looks for a scene's place, coordinate system, scale or mask."""
    stem, kind = scene.stem.lower(), scene.suffix.lower()[1:]
    endings = ("wld", "tab", "aux", "xml", f"{kind}w", f"{kind[:1]}{kind[-1:]}w")
    return [
        *(f"{stem}.{ending}" for ending in endings),
        *(f"{scene.name.lower()}.{ending}" for ending in ("aux.xml", "aux", "msk")),
    ]
