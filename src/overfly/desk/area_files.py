"""Reads the shapes in a Shapefile, a GeoPackage or a KML file.

GDAL chooses a driver by a file's content, and some drivers open whatever files and URLs that names. So every other
driver is removed from the process, which is why only the desk's worker may import this module.
"""

import io
import sqlite3
import warnings
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path, PurePosixPath
from tempfile import TemporaryDirectory

import pyogrio
import shapely
from pyogrio._ogr import _register_drivers
from shapely.geometry.base import BaseGeometry, BaseMultipartGeometry

from overfly.model.errors import InputError
from overfly.orders.geojson import WGS_84, on_wgs_84
from overfly.orders.kml import shapes_in_kml
from overfly.orders.order import SIDECARS, AreaFile

MAX_UNPACKED_BYTES = 32_000_000
_DRIVERS = {".shp": "ESRI Shapefile", ".gpkg": "GPKG"}
_SUFFIXES = set(SIDECARS).union(*SIDECARS.values())

pyogrio.set_gdal_config_options({"GDAL_SKIP": ",".join(pyogrio.list_drivers().keys() - _DRIVERS.values())})
_register_drivers()
assert set(pyogrio.list_drivers()) == set(_DRIVERS.values())


def shapes_in(file: AreaFile) -> list[BaseGeometry]:
    """Return the points, lines and polygons of every layer, in degrees."""
    members = _unpacked(file)
    if len(kinds := members.keys() & {*_DRIVERS, ".kml"}) != 1:
        raise InputError(
            "area_file: give one .gpkg, .kml or .kmz file, or a .zip with one of those or a Shapefile"
        )
    suffix = kinds.pop()
    if suffix == ".kml":
        return on_wgs_84((shape, WGS_84) for shape in shapes_in_kml(members[suffix]))
    if ".prj" in members:  # Only its names can be in a code page.
        members[".prj"] = members[".prj"].decode("utf-8-sig", "replace").encode()
    with TemporaryDirectory() as folder, warnings.catch_warnings(action="ignore"):
        for its_suffix, data in members.items():
            Path(folder, "area" + its_suffix).write_bytes(data)
        try:
            return on_wgs_84(_layers(Path(folder, "area" + suffix)))
        except (InputError, MemoryError):
            raise
        except Exception as error:  # A damaged file can make the reader raise anything.
            why = str(error).replace(f"{folder}/", "").partition(";")[0][:200]
            raise InputError(
                f"area_file: cannot be read as a {suffix} file ({why}); export it again"
            ) from None


def _unpacked(file: AreaFile) -> dict[str, bytes]:
    """Return the files that matter, each by its suffix. No name that the user gave reaches the disk."""
    if (suffix := PurePosixPath(file.name).suffix.lower()) not in (".zip", ".kmz"):
        return {suffix: file.data}
    members: dict[str, bytes] = {}
    try:
        with zipfile.ZipFile(io.BytesIO(file.data)) as archive:
            for member in archive.infolist():
                path = PurePosixPath(member.filename.lower())
                if path.suffix not in _SUFFIXES or path.name.startswith("."):
                    continue
                if path.suffix in members:
                    raise InputError(f"area_file: holds more than one {path.suffix} file; give one at a time")
                if member.file_size > MAX_UNPACKED_BYTES:
                    raise InputError(f"area_file: unpacks to over {MAX_UNPACKED_BYTES:,} bytes; simplify it")
                with archive.open(member) as opened:
                    members[path.suffix] = opened.read(MAX_UNPACKED_BYTES)
    except (zipfile.BadZipFile, zlib.error, RuntimeError, EOFError, OSError, ValueError) as error:
        raise InputError(f"area_file: is no ZIP archive that can be read ({error}); pack it again") from None
    return members


def _layers(path: Path) -> Iterator[tuple[BaseGeometry, str]]:
    if path.suffix == ".gpkg":
        # pyogrio has no name for a layer of any shapes that must have heights. Those are dropped anyway.
        with closing(sqlite3.connect(path)) as copy, copy:
            copy.execute("UPDATE gpkg_geometry_columns SET z = 0, m = 0")
    for number, (_, kind) in enumerate(pyogrio.list_layers(path)):
        if kind is not None:
            facts, _, shapes, _ = pyogrio.raw.read(path, layer=number, columns=[], force_2d=True)
            if not facts["crs"]:
                raise InputError(
                    "area_file: names no coordinate system; give it one, as in a Shapefile's .prj"
                )
            if any(
                shape is None for shape in shapes
            ):  # That is also how GDAL reads a file that was cut short.
                raise InputError(
                    "area_file: has a feature without a shape that can be read; remove it, or export it again"
                )
            for shape in shapely.from_wkb(shapes):
                yield from ((single, facts["crs"]) for single in _singles(shape))


def _singles(shape: BaseGeometry) -> Iterator[BaseGeometry]:
    if isinstance(shape, BaseMultipartGeometry):
        for member in shape.geoms:
            yield from _singles(member)
    else:
        yield shape
