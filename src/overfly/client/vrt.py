"""Writes a GDAL virtual raster (VRT), which shows the downloaded parts of an order as one picture.

It holds no pixels, and is made from the parts' STAC items alone. Its pixels are those of the finest part.
"""

import json
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple
from xml.etree import ElementTree

from overfly.model.jobs.job import beside

VRT_SIGN = b"<!-- The parts of an Overfly order -->"
_MOST_PIXELS_ACROSS = 2**30
_ONE_REGION_DEG = 30
_TYPES = {"uint8": "Byte", "uint16": "UInt16", "uint32": "UInt32", "uint64": "UInt64"}
_COLOURS = "red", "green", "blue"
_EMPTY_BANDS = {"no near infrared": "near infrared"}
"""The name of a band that a part's scenes lack, and its name in the parts that have it."""


class _Part(NamedTuple):
    name: str
    west: float
    north: float
    width: int
    height: int
    per_column: float
    per_row: float
    bands: list[dict[str, Any]]


def vrt_of(products: Sequence[Path]) -> bytes | None:
    """Return the VRT for a folder's GeoTIFFs, or None unless they are images with items and like bands."""
    if not all(it.suffix != ".geojson" and it.with_suffix(".json").exists() for it in products):
        return None
    parts = list(map(_part, products))
    kinds = {tuple(_EMPTY_BANDS.get(band["name"], band["name"]) for band in part.bands) for part in parts}
    if len(parts) < 2 or len(kinds) > 1:
        return None
    parts = _placed(parts)
    west, north = min(part.west for part in parts), max(part.north for part in parts)
    wide = max(part.west + part.width * part.per_column for part in parts) - west
    tall = north - min(part.north - part.height * part.per_row for part in parts)
    per_column = max(min(part.per_column for part in parts), wide / _MOST_PIXELS_ACROSS)
    per_row = max(min(part.per_row for part in parts), tall / _MOST_PIXELS_ACROSS)
    size = {
        "rasterXSize": math.ceil(wide / per_column - 1e-6),
        "rasterYSize": math.ceil(tall / per_row - 1e-6),
    }
    root = ElementTree.Element("VRTDataset", {name: str(count) for name, count in size.items()})
    _add(root, "SRS", "EPSG:4326", dataAxisToSRSAxisMapping="2,1")
    _add(root, "GeoTransform", f"{west!r}, {per_column!r}, 0, {north!r}, 0, {-per_row!r}")
    for index in range(len(parts[0].bands)):
        having = [part for part in parts if part.bands[index]["name"] not in _EMPTY_BANDS] or parts
        band, is_rescaled = _band(root, index, [part.bands[index] for part in having])
        for part in having:
            source, own = _add(band, "ComplexSource"), part.bands[index]
            _add(source, "SourceFilename", part.name, relativeToVRT=1)
            _add(source, "SourceBand", index + 1)
            _add(source, "SrcRect", xOff=0, yOff=0, xSize=part.width, ySize=part.height)
            _add(
                source,
                "DstRect",
                xOff=(part.west - west) / per_column,
                yOff=(north - part.north) / per_row,
                xSize=part.width * part.per_column / per_column,
                ySize=part.height * part.per_row / per_row,
            )
            _add(source, "NODATA", own["nodata"])
            if is_rescaled:
                _add(source, "ScaleOffset", own["offset"])
                _add(source, "ScaleRatio", own["scale"])
    ElementTree.indent(root)
    start, _, rest = ElementTree.tostring(root).partition(b"\n")
    return b"\n".join((start, b"  " + VRT_SIGN, rest, b""))


def _placed(parts: list[_Part]) -> list[_Part]:
    """Keep the parts of one region together across the antimeridian. Distant sites keep their longitudes."""
    wests = [beside(part.west, parts[0].west) for part in parts]
    if max(wests) - min(wests) > _ONE_REGION_DEG:
        wests = [beside(part.west, 0) for part in parts]
    return [part._replace(west=west) for part, west in zip(parts, wests, strict=True)]


def _part(product: Path) -> _Part:
    item = json.loads(product.with_suffix(".json").read_bytes())
    asset, properties = item["assets"]["product"], item["properties"]
    (height, width), (per_column, _, west, _, per_row, north) = (
        properties["proj:shape"],
        properties["proj:transform"],
    )
    bands = [named | stored for named, stored in zip(asset["bands"], asset["raster:bands"], strict=True)]
    return _Part(product.name, west, north, width, height, per_column, -per_row, bands)


def _band(
    root: ElementTree.Element, index: int, stored: list[dict[str, Any]]
) -> tuple[ElementTree.Element, bool]:
    """Add a band, and return it with whether it has the values themselves, since the parts store those differently."""
    is_rescaled, first = any(other != stored[0] for other in stored), stored[0]
    kind = "Float32" if is_rescaled else _TYPES.get(first["data_type"], first["data_type"].capitalize())
    band = _add(root, "VRTRasterBand", dataType=kind, band=index + 1)
    _add(band, "Description", first["name"])
    _add(band, "NoDataValue", "nan" if is_rescaled else first["nodata"])
    if first["name"] in _COLOURS:
        _add(band, "ColorInterp", first["name"].capitalize())
    if not is_rescaled:
        _add(band, "Offset", first["offset"])
        _add(band, "Scale", first["scale"])
    return band, is_rescaled


def _add(parent: ElementTree.Element, tag: str, text: object = None, **more: object) -> ElementTree.Element:
    element = ElementTree.SubElement(parent, tag, {name: str(value) for name, value in more.items()})
    element.text = None if text is None else str(text)
    return element
