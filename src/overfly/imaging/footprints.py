"""The ground that captures cover, as Shapely geometries. It loads GEOS, so satellites do not import it."""

from collections.abc import Sequence

import msgspec
import shapely
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import Framed, rings_of, window_of

_MOST_POSITIONS = 400
"""Outlines with more positions in all are joined by their convex hulls, as the work can grow with the square."""


def ground_of(capture: Framed) -> BaseGeometry:
    """Return the ground within a capture's outline, or all of its tile, cut in two at the antimeridian."""
    if capture.outline:
        lines = shapely.MultiLineString([(*ring, ring[0]) for ring in rings_of(capture)])
        ground = shapely.build_area(lines) if lines.is_simple else lines.convex_hull
    else:
        ground = shapely.box(*(round(edge, 5) for edge in msgspec.structs.astuple(window_of(capture))))
    if ground.bounds[0] >= -180 and ground.bounds[2] <= 180:
        return ground
    halves = [translate(ground, turn) & shapely.box(-180, -90, 180, 90) for turn in (-360, 0, 360)]
    return shapely.union_all([half for half in halves if half.area])


def footprint(captures: Sequence[Framed]) -> dict[str, object]:
    """Return the ground that these captures cover, as a GeoJSON polygon or multipolygon."""
    parts = shapely.get_parts([ground_of(capture) for capture in captures])
    if sum(len(ring) for capture in captures for ring in capture.outline) > _MOST_POSITIONS:
        parts = shapely.convex_hull(parts)
    ground = shapely.orient_polygons(shapely.union_all(parts).simplify(0).normalize())
    return msgspec.json.decode(shapely.to_geojson(ground), type=dict[str, object])
