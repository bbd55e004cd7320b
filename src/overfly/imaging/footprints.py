"""The ground that captures cover, as Shapely geometries. It loads GEOS, so satellites do not import it."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np
import shapely
from shapely.affinity import translate
from shapely.errors import GEOSException
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import Framed, rings_of, window_of
from overfly.model.jobs.job import Outline

_MOST_NEAR, _MOST_CROSSINGS = 1_200_000, 20_000
"""How many pairs of edges may lie near each other, and may cross, in outlines that are worked out exactly.

Both can grow with the square of the positions, and the work with them. The outlines of an order stay far below.
"""
_MOST_OWN_CROSSINGS = 100
"""The same within one outline, where each crossing takes far more work. A pair counts twice in all of these."""
_MOST_CROSSED_OUTLINES = 32
"""How many outlines may touch or cross themselves at all."""
_EDGES_AT_ONCE = 32


def ground_of(capture: Framed) -> BaseGeometry:
    """Return the ground within a capture's outline, or all of its tile, cut in two at the antimeridian.

    It is always an area. An outline that encloses no ground has the box around it, which the camera reads out.
    """
    within = _area_of(lambda: cut_at_antimeridian(_within(rings_of(capture)))) if capture.outline else None
    return within or _box_of(capture)


def _box_of(capture: Framed) -> BaseGeometry:
    box = shapely.box(*(round(edge, 5) for edge in msgspec.structs.astuple(window_of(capture))))
    return cut_at_antimeridian(box)


def _within(outline: Outline) -> BaseGeometry:
    rings = tuple(ring for ring in outline if len(set(ring)) > 2)
    lines = _lines_of(rings)
    if lines.is_simple:
        return shapely.build_area(lines)
    if _is_tangled([rings], _MOST_OWN_CROSSINGS):
        return lines.convex_hull
    # Where rings touch or cross, the ground is what lies within an odd number of them, as for the product.
    return shapely.make_valid(shapely.Polygon(rings[0], rings[1:]))


def _area_of(work_out: Callable[[], BaseGeometry]) -> BaseGeometry | None:
    """Return the polygons that `work_out` gives, or None if GEOS can make no valid area of them."""
    try:
        parts = shapely.get_parts(shapely.get_parts(work_out()))
    except GEOSException:
        return None
    polygons = [part for part in parts if part.area]
    area: BaseGeometry = polygons[0] if len(polygons) == 1 else shapely.MultiPolygon(polygons)
    return area if polygons and area.is_valid else None


def cut_at_antimeridian(geometry: BaseGeometry) -> BaseGeometry:
    """Return a geometry whose longitudes may run on past 180 degrees, with each part on its own side of the Earth."""
    if geometry.is_empty:
        return geometry
    west, _, east, _ = geometry.bounds
    for turn in (0, -360, 360):
        if west + turn >= -180 and east + turn <= 180:
            return translate(geometry, turn) if turn else geometry
    halves = [
        piece
        for turn in (-360, 0, 360)
        for part in shapely.get_parts(shapely.make_valid(translate(geometry, turn)))
        for piece in shapely.get_parts(part & shapely.box(-180, -90, 180, 90))
        if shapely.get_dimensions(piece) == shapely.get_dimensions(part)
    ]
    return shapely.union_all(halves)


def footprint(captures: Sequence[Framed]) -> dict[str, object]:
    """Return the ground that these captures cover, as a GeoJSON polygon or multipolygon."""
    captures = list({(it.lat, it.lon, it.outline): it for it in captures}.values())
    ground = _area_of(lambda: _joined(captures)) or shapely.union_all(list(map(_box_of, captures)))
    geojson = shapely.to_geojson(shapely.orient_polygons(ground.normalize()))
    return msgspec.json.decode(geojson, type=dict[str, object])


def _joined(captures: Sequence[Framed]) -> BaseGeometry:
    outlines = [rings_of(capture) for capture in captures]
    crossed = sum(not _lines_of(rings).is_simple for rings in outlines if rings)
    if crossed > _MOST_CROSSED_OUTLINES or _is_tangled(outlines, _MOST_CROSSINGS):
        parts = [
            cut_at_antimeridian(shapely.MultiPoint(np.concatenate(rings)).convex_hull)
            if rings
            else ground_of(it)
            for it, rings in zip(captures, outlines, strict=True)
        ]
    else:
        parts = [ground_of(capture) for capture in captures]
    return shapely.union_all(parts).simplify(0)


def _lines_of(rings: Outline) -> shapely.MultiLineString:
    return shapely.MultiLineString([(*ring, ring[0]) for ring in rings])


def _is_tangled(outlines: Sequence[Outline], most_crossings: int) -> bool:
    """Return whether the outlines are too much work to join. It stops counting as soon as they are."""
    ends = [(ring[i - 1], ring[i]) for rings in outlines for ring in rings for i in range(len(ring))]
    if not ends:
        return False
    edges = np.asarray(shapely.linestrings(np.array(ends)))
    tree, near, crossings = shapely.STRtree(edges), 0, 0
    for first in range(0, len(edges), _EDGES_AT_ONCE):
        some = edges[first : first + _EDGES_AT_ONCE]
        near += tree.query(some).shape[1]
        # Each edge meets itself and its two neighbours.
        crossings += tree.query(some, "intersects").shape[1] - 3 * len(some)
        if near > _MOST_NEAR or crossings > most_crossings:
            return True
    return False
