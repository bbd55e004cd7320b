"""Reads every point, line and polygon of a KML file, or refuses it with the line that cannot be read.

GDAL's drivers cannot be held to that: they keep only the last of repeated elements, and read a mistyped number as 0.
"""

import json
import posixpath
import re
from collections.abc import Iterator, Mapping
from urllib.parse import unquote
from xml.etree.ElementTree import Element, TreeBuilder
from xml.parsers import expat

import shapely
from shapely.geometry.base import BaseGeometry

from overfly.model.errors import InputError
from overfly.model.inputs.fields import shown

_Position = tuple[float, float]
_PICTURES = "GroundOverlay", "PhotoOverlay", "ScreenOverlay"
_DATA_FIELDS = "ExtendedData", "Metadata"
"""These hold the author's own elements, which may have any name."""


def shapes_in_kml(files: Mapping[str, bytes]) -> list[BaseGeometry]:
    """Return the shapes of a KML file, in degrees. The other `files` are those of its archive, to which it may link."""
    shapes, linked, with_ground = [], set(), set()
    for name, data in files.items():
        for found in _contents(data):
            with_ground.add(name)
            if isinstance(found, BaseGeometry):
                shapes.append(found)
            else:
                linked.add(_target(found, name, files))
    if len(with_ground - linked) > 1:
        raise InputError("area_file: holds more than one .kml file; give one at a time")
    return shapes


def _target(link: Element, source: str, files: Mapping[str, bytes]) -> str:
    href = link.findtext("*/href", "").strip()
    by_gdal = "".join(chr(byte) if byte < 128 else f"0x{byte:X}" for byte in href.encode())
    for written in (href, unquote(href), by_gdal):
        if (name := posixpath.normpath(posixpath.join(posixpath.dirname(source), written))) in files:
            return name
    raise _refusal(
        link, "is a network link, which is followed only within a KMZ file; save its shapes in the file"
    )


def _contents(data: bytes) -> Iterator[BaseGeometry | Element]:
    """Yield the shapes and the network links. Pictures and data fields are no shapes, and a mere note has none."""
    unread = [root := _tree(data)]
    if root.tag not in ("kml", "Document", "Folder", "Placemark"):
        raise _refusal(root, "does not begin a KML file; export it as KML")
    while unread:
        match (element := unread.pop()).tag:
            case "NetworkLink":
                yield element
            case "Point":
                yield from map(shapely.Point, _positions(element))
            case "LineString":
                yield _line(_positions(element))
            case "LinearRing":
                yield shapely.Polygon(_ring(element))
            case "Polygon":
                yield _polygon(element)
            case "Track":
                yield _track(element)
            case "Location":
                yield shapely.Point(
                    _position(element, [element.findtext(it, "") for it in ("longitude", "latitude")])
                )
            case "coordinates" | "coord":
                raise _refusal(element, "is in no Point, LineString, LinearRing or Track; put it in one")
            case tag if tag not in (*_PICTURES, *_DATA_FIELDS):
                unread += reversed(element)


def _tree(data: bytes) -> Element:
    """Return the elements without their prefixes, which files often leave undeclared. Each has its `line`.

    Shapes are written in ASCII, so the declared encoding, which is often wrong, does not matter. Any byte that is not
    Unicode becomes a letter, which may stand in a name and spoils a number.
    """
    text = data.decode(json.detect_encoding(data), "replace").replace("\N{REPLACEMENT CHARACTER}", "x")
    builder, parser = TreeBuilder(), expat.ParserCreate()
    parser.StartElementHandler = lambda tag, _: builder.start(
        tag.rpartition(":")[2], {"line": str(parser.CurrentLineNumber)}
    )
    parser.EndElementHandler = lambda tag: builder.end(tag.rpartition(":")[2])
    parser.CharacterDataHandler = builder.data
    try:
        parser.Parse(text, True)
    except expat.ExpatError as error:
        raise InputError(f"area_file: cannot be read as XML ({error}); export it again") from None
    return builder.close()


def _polygon(element: Element) -> BaseGeometry:
    outer, holes = (element.findall(f"{side}BoundaryIs/LinearRing") for side in ("outer", "inner"))
    if len(outer) != 1 or len(element.findall(".//coordinates")) > 1 + len(holes):
        raise _refusal(
            element, "must have one LinearRing in outerBoundaryIs, and any others in innerBoundaryIs"
        )
    return shapely.Polygon(_ring(outer[0]), list(map(_ring, holes)))


def _ring(element: Element) -> list[_Position]:
    if len(set(positions := _positions(element))) < 3:
        raise _refusal(element, "has fewer than three corners; redraw it")
    return positions


def _track(element: Element) -> BaseGeometry:
    """An empty position is one that was not measured, and the track runs on between its neighbours."""
    positions = [
        _position(one, cells) for one in element.iter("coord") if (cells := (one.text or "").split())
    ]
    if not positions or element.find(".//coordinates") is not None:
        raise _refusal(element, "must have its positions in gx:coord; give them, or remove it")
    return _line(positions)


def _line(positions: list[_Position]) -> BaseGeometry:
    return shapely.LineString(positions) if len(set(positions)) > 1 else shapely.Point(positions[0])


def _positions(element: Element) -> list[_Position]:
    lists = element.findall(".//coordinates")
    if len(lists) != 1 or not (words := "".join(lists[0].itertext()).split()):
        raise _refusal(element, "must have one list of coordinates; give that, or remove it")
    return [_position(lists[0], one.split(",")) for one in re.sub(" ?, ?", ",", " ".join(words)).split()]


def _position(element: Element, cells: list[str]) -> _Position:
    try:
        lon, lat, *height = map(float, cells)
        if len(height) > 1 or not abs(lat) <= 90:
            raise ValueError
    except ValueError:
        raise _refusal(
            element,
            f"has the position {shown(','.join(cells))}; give its longitude and latitude, as in 151.2,-33.85",
        ) from None
    return lon, lat


def _refusal(element: Element, trouble: str) -> InputError:
    return InputError(f"area_file: the element `{element.tag}` in line {element.get('line')} {trouble}")
