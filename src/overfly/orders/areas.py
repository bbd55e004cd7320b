"""Cuts an area of interest, given as GeoJSON, into the tiles that cover it.

- Any GeoJSON will do: a geometry, a feature or a collection. A point needs one tile, and a line needs the tiles that
  it touches.
- As RFC 7946 recommends, an area that crosses the antimeridian must be given in two parts, one on each side.
- Tiles are centred on the area and not on a world grid, so an area no larger than a tile needs only one.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import shapely
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import tile_bounds
from overfly.imaging.grid import lon_stretch, wrap_lon
from overfly.model.errors import InputError
from overfly.model.fields import suggestion

PITCH_DEG = 0.18
"""The distance between tile centres, in degrees of latitude. It is 20 km, a little less than a tile's side."""
MAX_TILES = 64
MAX_ACROSS_KM = 400
"""The largest width or height of an area. A product is one picture, so distant parts would leave it mostly empty."""

_KM_PER_DEG = 111.2
_MAX_NESTING = 8
_SPLIT = "split it into several orders"
_FORMS = {
    "Point": "a position",
    "MultiPoint": "a list of positions",
    "LineString": "a list of two or more positions",
    "MultiLineString": "a list of lists of two or more positions",
    "Polygon": "a list of rings, each a list of positions that ends where it starts",
    "MultiPolygon": "a list of lists of rings, each a list of positions that ends where it starts",
}


class Tile(NamedTuple):
    """The centre of a tile."""

    lat: float
    lon: float


def tiles_of(geojson: object) -> list[Tile]:
    """Return the tiles that cover an area, south to north and west to east. `geojson` may be any decoded JSON."""
    parts = _on_one_side([_checked(part) for part in _parts(geojson) if not part.is_empty])
    # Keep the parts separate. Their union could be huge, as it has a vertex wherever two lines cross.
    west, south, east, north = map(float, shapely.total_bounds(parts))
    nearest_equator = min(max(south, 0), north)
    across_km = _KM_PER_DEG * max(north - south, (east - west) / lon_stretch(nearest_equator))
    if across_km > MAX_ACROSS_KM and lon_stretch(nearest_equator) == lon_stretch(90):
        raise InputError(
            f"area: spans {east - west:.0f} degrees of longitude, and this near a pole an order may span "
            f"{MAX_ACROSS_KM / _KM_PER_DEG * lon_stretch(90) // 1:.0f}; {_SPLIT}"
        )
    if across_km > MAX_ACROSS_KM:
        raise InputError(
            f"area: is too large, at {across_km:,.0f} km across when the most is {MAX_ACROSS_KM}; {_SPLIT}"
            + (", or in two at the antimeridian if it crosses there" if east - west > 180 else "")
        )
    tiles = [tile for lat in _centres(south, north, PITCH_DEG) for tile in _row(parts, lat)]
    if len(tiles) > MAX_TILES:
        raise InputError(
            f"area: is too large, at {len(tiles)} tiles of 20 km when the most is {MAX_TILES}; {_SPLIT}"
        )
    return tiles


def footprint(tiles: Sequence[Tile]) -> dict[str, object]:
    """Return the ground that these tiles cover, as a GeoJSON polygon or multipolygon."""
    boxes = []
    for tile in tiles:
        west, south, east, north = (round(edge, 5) for edge in tile_bounds(tile.lat, tile.lon).bbox)
        spans = [(west, east)] if west < east else [(west, 180), (-180, east)]
        boxes += [shapely.box(start, south, end, north) for start, end in spans if start < end]
    ground = shapely.orient_polygons(shapely.union_all(boxes).simplify(0))
    return msgspec.json.decode(shapely.to_geojson(ground), type=dict[str, object])


def _parts(geojson: object, depth: int = 0) -> Iterator[BaseGeometry]:
    match geojson:
        case {"type": "FeatureCollection", "features": list(members)} | {
            "type": "GeometryCollection",
            "geometries": list(members),
        } if depth < _MAX_NESTING:
            for member in members:
                yield from _parts(member, depth + 1)
        case {"type": "Feature", "geometry": geometry} if depth < _MAX_NESTING:
            if geometry is not None:
                yield from _parts(geometry, depth + 1)
        case {"type": str(kind), "coordinates": list() | tuple() as coordinates}:
            if kind not in _FORMS:
                raise InputError(f"area: its `type` cannot be {kind[:30]!r}; {suggestion(kind, _FORMS)}")
            try:
                text = msgspec.json.encode({"type": kind, "coordinates": coordinates})
                yield from shapely.get_parts(shapely.force_2d(shapely.from_geojson(text)))
            except (shapely.errors.GEOSException, ValueError, RecursionError):
                raise InputError(
                    f"area: its {kind} cannot be read; `coordinates` must be {_FORMS[kind]}, "
                    "and a position is two numbers: [longitude, latitude]"
                ) from None
        case _:
            raise InputError(
                "area: is not a GeoJSON geometry, Feature or FeatureCollection; "
                "examples/port.geojson shows the form"
            )


def _checked(part: BaseGeometry) -> BaseGeometry:
    if not (np.abs(shapely.get_coordinates(part)) <= (180, 90)).all():
        raise InputError(
            "area: has a position that is not on Earth; give [longitude, latitude], in that order, "
            "in degrees (WGS 84)"
        )
    if not part.is_valid:
        raise InputError(
            f"area: its {part.geom_type} is not valid ({shapely.is_valid_reason(part)}); redraw it there"
        )
    return part


def _on_one_side(parts: list[BaseGeometry]) -> list[BaseGeometry]:
    """Return `parts` with those in the western hemisphere shifted 360 degrees east, if that makes the whole narrower.

    This brings together the halves of an area that crosses the antimeridian. Raise InputError if there are no parts.
    """
    if not parts:
        raise InputError("area: is empty; give at least one point, line or polygon")
    moved = [translate(part, 360) if part.bounds[2] < 0 else part for part in parts]
    return moved if _width_deg(moved) < _width_deg(parts) - 1 else parts


def _width_deg(parts: list[BaseGeometry]) -> float:
    west, _, east, _ = shapely.total_bounds(parts)
    return float(east - west)


def _row(parts: list[BaseGeometry], lat: float) -> Iterator[Tile]:
    # The slack keeps rounding from losing a point that lies on the edge of a tile.
    half_lat, pitch_lon = PITCH_DEG / 2 + 1e-6, PITCH_DEG * lon_stretch(lat)
    south, north = lat - half_lat, lat + half_lat
    strip = shapely.clip_by_rect(parts, -181, south, 541, north)
    if shapely.is_empty(strip).all():
        return
    west, _, east, _ = map(float, shapely.total_bounds(strip))
    half_lon = pitch_lon / 2 + 1e-6
    for lon in _centres(west, east, pitch_lon):
        if shapely.intersects(shapely.box(lon - half_lon, south, lon + half_lon, north), parts).any():
            yield Tile(round(lat, 4), round(wrap_lon(lon), 4))


def _centres(low: float, high: float, pitch: float) -> list[float]:
    count = max(1, math.ceil((high - low) / pitch - 1e-6))
    return [(low + high) / 2 + (i - (count - 1) / 2) * pitch for i in range(count)]
