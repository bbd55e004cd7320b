"""Reads the shapes in a Shapefile, a GeoPackage or a KML file.

GDAL chooses a driver by a file's content, and some drivers open whatever files and URLs that names. So every other
driver is removed from the process, which is why only the desk's worker may import this module.
"""

import io
import sqlite3
import warnings
import zipfile
import zlib
from collections import Counter
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path, PurePosixPath
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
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
_HEADER_BYTES, _NULL_SHAPE_WORDS = 100, 2
"""After its header, a Shapefile's index has the place and the length of each shape, in words of 16 bits."""

pyogrio.set_gdal_config_options({"GDAL_SKIP": ",".join(pyogrio.list_drivers().keys() - _DRIVERS.values())})
_register_drivers()
assert set(pyogrio.list_drivers()) == set(_DRIVERS.values())


def shapes_in(file: AreaFile) -> list[BaseGeometry]:
    """Return the points, lines and polygons of every layer, in degrees."""
    files = _unpacked(file)
    members = {_suffix_of(name): data for name, data in files.items()}
    if len(kinds := members.keys() & {*_DRIVERS, ".kml"}) != 1:
        raise InputError(
            "area_file: give one .gpkg, .kml or .kmz file, or a .zip with one of those or a Shapefile"
        )
    suffix = kinds.pop()
    if suffix == ".kml":
        texts = {name: data for name, data in files.items() if _suffix_of(name) == suffix}
        return on_wgs_84((shape, WGS_84) for shape in shapes_in_kml(texts))
    if suffix == ".shp" and ".shx" not in members:
        raise InputError(
            "area_file: cannot be read as a .shp file alone; give its .shx and .prj files with it"
        )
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


def _suffix_of(name: str) -> str:
    return PurePosixPath(name).suffix.lower()


def _unpacked(file: AreaFile) -> dict[str, bytes]:
    """Return the files that matter, by their names, none of which may reach the disk. Only KML files may be many."""
    if _suffix_of(file.name) not in (".zip", ".kmz"):
        return {file.name: file.data}
    members, unpacked_bytes = dict[str, bytes](), Counter[str]()
    try:
        with zipfile.ZipFile(io.BytesIO(file.data)) as archive:
            for member in archive.infolist():
                path = PurePosixPath(member.filename.lower())
                if path.suffix not in _SUFFIXES or path.name.startswith("."):
                    continue
                if path.suffix in unpacked_bytes and path.suffix != ".kml":
                    raise InputError(f"area_file: holds more than one {path.suffix} file; give one at a time")
                unpacked_bytes[path.suffix] += member.file_size
                if unpacked_bytes[path.suffix] > MAX_UNPACKED_BYTES:
                    raise InputError(f"area_file: unpacks to over {MAX_UNPACKED_BYTES:,} bytes; simplify it")
                with archive.open(member) as opened:
                    members[member.filename] = opened.read(MAX_UNPACKED_BYTES)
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
            facts, shapes = _stated_shapes(path, number)
            if not facts["crs"]:
                raise InputError(
                    "area_file: names no coordinate system; give it one, as in a Shapefile's .prj"
                )
            if any(shape is None for shape in shapes):
                raise InputError("area_file: has a feature whose shape cannot be read; export it again")
            for shape in shapely.from_wkb(shapes):
                yield from ((single, facts["crs"]) for single in _singles(shape))


def _stated_shapes(path: Path, layer: int) -> tuple[dict[str, Any], list[bytes | None]]:
    """Return a layer's facts and shapes, without the rows of which the file says that they have no shape.

    GDAL reads such a row just like one that is damaged or cut off, whose ground must not be left out unnoticed.
    """
    read = partial(pyogrio.raw.read, path, layer=layer, columns=[], force_2d=True, return_fids=True)
    if path.suffix == ".gpkg":
        column = pyogrio.read_info(path, layer=layer)["geometry_name"].replace('"', '""')
        facts, _, shapes, _ = read(where=f'"{column}" IS NOT NULL')
        return facts, list(shapes)
    facts, rows, shapes, _ = read()
    words = np.frombuffer(path.with_suffix(".shx").read_bytes(), ">i4", offset=_HEADER_BYTES)[1::2]
    return facts, list(shapes[words[rows] != _NULL_SHAPE_WORDS])


def _singles(shape: BaseGeometry) -> Iterator[BaseGeometry]:
    if isinstance(shape, BaseMultipartGeometry):
        for member in shape.geoms:
            yield from _singles(member)
    else:
        yield shape
