"""Reads GeoJSON as valid points, lines and polygons in degrees on WGS 84.

- A `crs`, which GDAL and QGIS write for any other coordinate system, holds for all that lies within its object.
- An edge may cross the antimeridian, as from 179 to -179, and longitudes may be those of another copy of a web map.
  A line's edges go the short way round. A polygon's are as written up to 270 degrees, as in a box round two continents.
- A ring that goes round a pole is refused, since longitudes and latitudes do not close it.
- A ring may touch itself, as Esri's programs draw a hole. One that crosses itself is refused.
"""

import math
import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import TYPE_CHECKING

import msgspec
import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

from overfly.model.errors import InputError
from overfly.model.inputs.fields import shown, suggestion

if TYPE_CHECKING:
    from pyproj import Transformer

WGS_84 = "EPSG:4326"
_MAX_NESTING = 8
_MOST_TURNS = 3
"""A longitude that lies further out than so many copies of the map is likelier to be in metres."""
_WIDEST_EDGE_DEG = 270
_FLAT_DEG, _HAIR_DEG = 1e-12, 1e-7
"""A polygon that is thinner than the first falls apart when it is cut, so it is widened by the second."""
_EARTH_M = 6_378_137, 6_356_752
"""The axes of WGS 84 and of GRS 80. Datums on those are fixed to the Earth's centre, and agree within metres."""
_ROUND_A_POLE = (
    "area: has a polygon that holds a pole, or goes right round one; cut it into polygons beside the pole"
)
_PIECES = 32
"""An edge that is straight in another system is curved in degrees, so one across a part is cut into so many pieces."""
_CRS_NAME = re.compile(
    r"(?i)(?:(?:urn:[\w.:-]*:|https?://www\.opengis\.net/def/crs/)?(EPSG|ESRI|OGC)[:/](?:[\d.]*[:/])?)?(\w{1,9})"
)
_EXPORT = "export it in EPSG:4326, as with `ogr2ogr -t_srs EPSG:4326`"
_FORMS = {
    "Point": "a position",
    "MultiPoint": "a list of positions",
    "LineString": "a list of two or more positions",
    "MultiLineString": "a list of lists of two or more positions",
    "Polygon": "a list of rings, each a list of positions that ends where it starts",
    "MultiPolygon": "a list of lists of rings, each a list of positions that ends where it starts",
}


def parts_of(geojson: object) -> list[BaseGeometry]:
    """Return the parts that are not empty. Each one's west is from -180 to 180. `geojson` may be any decoded JSON."""
    return on_wgs_84(_parts(geojson))


def plain_parts_of(geojson: object) -> list[BaseGeometry]:
    """Return `parts_of` a geometry, if RFC 7946 takes it for the same ground. Otherwise raise `InputError`."""
    shapes = [(part, crs) for part, crs in _parts(geojson) if not part.is_empty]
    for part, crs in shapes:
        if crs != WGS_84:
            raise InputError(f"area: its `crs` is {crs}; {_EXPORT}")
        if not math.isclose(_short_way_round(_in_degrees(part, crs)).length, part.length, abs_tol=1e-6):
            raise InputError(
                "area: has an edge that may go either way round the Earth; "
                "cut it at the antimeridian, or give it a position in its middle"
            )
    return on_wgs_84(shapes)


def on_wgs_84(shapes: Iterable[tuple[BaseGeometry, str]]) -> list[BaseGeometry]:
    """Return single points, lines and polygons as `parts_of` does. Each comes with its coordinate system."""
    parts = (_short_way_round(_in_degrees(part, crs)) for part, crs in shapes if not part.is_empty)
    return [valid for part in parts for valid in _valid(part)]


def crs_of(member: object, outer: str = WGS_84) -> str:
    """Return the code of the coordinate system that a GeoJSON object states, or else `outer`."""
    match member:
        case {"crs": {"type": "EPSG", "properties": {"code": int(number)}}}:
            return f"EPSG:{number}"
        case {"crs": {"properties": {"name": str(name)}} | str(name)} if found := _CRS_NAME.fullmatch(name):
            code = f"{found[1] or 'EPSG'}:{found[2]}".upper()
            return WGS_84 if code.endswith((":CRS84", ":CRS84H")) else code
        case {"crs": stated} if stated is not None:
            raise InputError(f"area: its `crs` is {shown(stated)}, which has no EPSG code; {_EXPORT}")
    return outer


def bbox_of(geometry: str) -> list[float]:
    """Return the west, south, east and north of a geometry's JSON. Across the antimeridian, the west is the greater."""
    lons, lats = shapely.get_coordinates(shapely.from_geojson(geometry)).T
    near = lons - 360 * np.round((lons - lons[0]) / 360)
    lons = _on_the_map(near if 0 < np.ptp(near) < 180 else lons)
    west, south, east, north = map(float, (lons.min(), lats.min(), lons.max(), lats.max()))
    return [west, south, east - 360 * (east > 180), north]


def _parts(geojson: object, crs: str = WGS_84, depth: int = 0) -> Iterator[tuple[BaseGeometry, str]]:
    crs = crs_of(geojson, crs)
    match geojson:
        case {"type": "FeatureCollection", "features": list(members)} | {
            "type": "GeometryCollection",
            "geometries": list(members),
        } if depth < _MAX_NESTING:
            for member in members:
                yield from _parts(member, crs, depth + 1)
        case {"type": "Feature", "geometry": geometry} if depth < _MAX_NESTING:
            if geometry is not None:
                yield from _parts(geometry, crs, depth + 1)
        case {"type": str(kind), "coordinates": list() | tuple() as coordinates}:
            if kind not in _FORMS:
                raise InputError(f"area: its `type` cannot be {kind[:30]!r}; {suggestion(kind, _FORMS)}")
            try:
                text = msgspec.json.encode({"type": kind, "coordinates": coordinates})
                yield from (
                    (part, crs) for part in shapely.get_parts(shapely.force_2d(shapely.from_geojson(text)))
                )
            except (shapely.errors.GEOSException, ValueError, RecursionError) as error:
                if "bad_alloc" in str(error):
                    raise MemoryError from error
                raise InputError(
                    f"area: its {kind} cannot be read; `coordinates` must be {_FORMS[kind]}, "
                    "and a position is two numbers: [longitude, latitude]"
                ) from None
        case _:
            raise InputError(
                "area: is not a GeoJSON geometry, Feature or FeatureCollection; "
                "examples/port.geojson shows the form"
            )


def _in_degrees(part: BaseGeometry, crs: str) -> BaseGeometry:
    if crs != WGS_84:
        west, south, east, north = part.bounds
        if 0 < (piece := max(east - west, north - south) / _PIECES) < math.inf and part.is_valid:
            part = shapely.segmentize(part, piece)
        positions = np.column_stack(_transformer(crs).transform(*shapely.get_coordinates(part).T))
        if part.area and any(part.intersects(pole) for pole in _poles(crs)):
            raise InputError(_ROUND_A_POLE)
    else:
        positions = shapely.get_coordinates(part)
    if not (np.abs(positions) <= (180 + 360 * _MOST_TURNS, 90)).all():
        raise InputError(
            "area: has a position that is not on Earth; give [longitude, latitude], in that order, "
            "in degrees (WGS 84), or name its coordinate system in `crs`"
        )
    return _at(part, positions)


@lru_cache(maxsize=8)
def _poles(crs: str) -> list[BaseGeometry]:
    """Return the poles that are points in a coordinate system. In others they are edges of the map, or beyond it."""
    places = (
        np.array(_transformer(crs).transform([0, 90], [lat, lat], direction="INVERSE")).T for lat in (-90, 90)
    )
    return [
        shapely.Point(one) for one, other in places if np.isfinite(one).all() and math.dist(one, other) < 1
    ]


@lru_cache(maxsize=8)
def _transformer(crs: str) -> "Transformer":
    from pyproj import CRS, Transformer  # slow, and few areas need it
    from pyproj.exceptions import ProjError

    try:
        # Without a known shift between two datums, PROJ would by default take them for the same.
        earth = CRS(crs).ellipsoid
        is_modern = bool(earth and (round(earth.semi_major_metre), round(earth.semi_minor_metre)) == _EARTH_M)
        return Transformer.from_crs(crs, WGS_84, always_xy=True, allow_ballpark=is_modern)
    except ProjError:
        raise InputError(
            f"area: its `crs` is {crs[:60]}, from which no way to WGS 84 is known; {_EXPORT}"
        ) from None


def _short_way_round(part: BaseGeometry) -> BaseGeometry:
    positions = shapely.get_coordinates(part)
    lons = positions[:, 0]
    if np.ptp(lons) > 180 and part.geom_type == "Polygon":
        outer, *holes = (_ring_lons(shapely.get_coordinates(ring)[:, 0]) for ring in shapely.get_rings(part))
        lons = np.concatenate(
            [
                outer,
                *(
                    hole - 360 * round((hole.mean() - (outer.min() + outer.max()) / 2) / 360)
                    for hole in holes
                ),
            ]
        )
    elif np.ptp(lons) > 180:
        lons = _unwrapped(lons, 180)
    positions[:, 0] = _on_the_map(lons)
    return _at(part, positions)


def _ring_lons(lons: NDArray[np.float64]) -> NDArray[np.float64]:
    near = _unwrapped(lons, _WIDEST_EDGE_DEG)
    if near[0] != near[-1]:  # It crosses the antimeridian once, so it may come back by a long edge.
        near = _unwrapped(lons, 180)
    is_closed = near[0] == near[-1]
    if (abs(np.diff(lons)) == 360).any() and not (is_closed and 0 < np.ptp(near) < 360):
        return lons  # It runs from one side of the map to the other.
    if not is_closed:
        raise InputError(_ROUND_A_POLE)
    return near


def _unwrapped(lons: NDArray[np.float64], widest_deg: float) -> NDArray[np.float64]:
    """Return the longitudes with each step that is wider than so taken the short way round."""
    steps = np.diff(lons, prepend=lons[0])
    return np.asarray(lons - 360 * np.cumsum(np.round(steps / 360) * (abs(steps) > widest_deg)))


def _on_the_map(lons: NDArray[np.float64]) -> NDArray[np.float64]:
    return lons if -180 <= lons.min() <= 180 else lons - 360 * ((lons.min() + 180) // 360)


def _at(part: BaseGeometry, positions: NDArray[np.float64]) -> BaseGeometry:
    return shapely.transform(part, lambda _: positions)


def _valid(part: BaseGeometry) -> list[BaseGeometry]:
    if part.is_valid:
        is_sliver = part.geom_type == "Polygon" and part.area < _FLAT_DEG * part.length
        return list(shapely.get_parts(part.buffer(_HAIR_DEG, quad_segs=1))) if is_sliver else [part]
    reason, mended = (
        shapely.is_valid_reason(part),
        shapely.make_valid(part, method="structure", keep_collapsed=False),
    )
    # Where rings only touch or double back, mending takes no ground away and adds none.
    if mended.area and (math.isclose(mended.area, part.area, rel_tol=1e-6) or reason.startswith("Ring Self")):
        return list(shapely.get_parts(mended))
    raise InputError(f"area: its {part.geom_type} is not valid ({reason}); redraw it there")
