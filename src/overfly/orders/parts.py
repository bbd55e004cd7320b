"""Cuts an area of any size and shape into parts, each of which is one job.

- Sites with more than a tile of empty ground between them are different parts, so each gets a product of its own.
- Whatever is still too large is halved between two rows or columns of tiles, so that the cut costs no more tiles.
- A part whose outlines are too intricate for one job is halved again, even within a tile.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np
import shapely
from shapely.geometry.base import BaseGeometry

from overfly.imaging.grid import KM_PER_DEG, lon_stretch, wrap_lon
from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.orders.areas import (
    PITCH_DEG,
    Tile,
    TooLargeForOneJob,
    on_one_side,
    outlined,
    positions_in,
    whole_tiles,
)
from overfly.orders.geojson import WGS_84, on_wgs_84
from overfly.orders.recipes import TILE_MB

MAX_ORDER_TILES, MAX_PARTS = 2000, 500
_SIDE_TILES = 3
"""A part is at most so many tiles wide and high. If tiles are larger than `TILE_MB`, it has fewer."""
_USUAL_POSITIONS, _MOST_POSITIONS = 20_000, 60_000
"""An order's outlines are widened towards the first number. The second is the most that the records hold for it."""
_MARGIN_PER_EDGE = 0.05
"""An outline that must lose positions is first widened by this share of an edge's length. Less seldom sheds enough."""
_STRETCH_DEG, _STRETCH_EDGES = 0.1, 50
"""A shape is widened a stretch at a time, of so many edges of at most this length, on a map that is true there."""


class Cut(Extensible, frozen=True):
    """The ground of one part."""

    tiles: tuple[Tile, ...]
    bbox: tuple[float, float, float, float]
    area_km2: float

    @property
    def share(self) -> float:
        """How much the camera reads out, in whole tiles."""
        return sum(tile.share for tile in self.tiles)


def cut_into_parts(shapes: list[BaseGeometry], tile_mb: float = TILE_MB) -> list[Cut]:
    """Return the parts that cover some points, lines and polygons. It stops as soon as they are past a limit."""
    groups, count = [], 0
    for group in _groups(on_one_side(shapes), side_of_part(tile_mb)):
        groups.append((group, tiles := whole_tiles(group)))
        _check_size(count := count + len(tiles), len(groups))
    cuts = within_limits(
        cut for group, tiles in groups for cut in _cuts(group, tiles, _USUAL_POSITIONS // count)
    )
    _check_size(sum(len(cut.tiles) for cut in cuts), len(cuts))
    return cuts


def within_limits(parts: Iterable[Cut]) -> list[Cut]:
    """Return an order's parts, or stop as soon as their outlines have more positions than the records hold."""
    cuts, positions = [], 0
    for cut in parts:
        cuts.append(cut)
        if (positions := positions + sum(positions_in(tile.outline) for tile in cut.tiles)) > _MOST_POSITIONS:
            raise InputError(
                f"area: is too intricate; an order's outlines may have {_MOST_POSITIONS:,} positions. "
                "Simplify it, or split it into several orders"
            )
    return cuts


def _check_size(tiles: int, parts: int) -> None:
    if tiles > MAX_ORDER_TILES or parts > MAX_PARTS:
        raise InputError(
            f"area: is too large; an order may have {MAX_ORDER_TILES:,} tiles of 20 km, in {MAX_PARTS} parts. "
            "Split it into several orders"
        )


def side_of_part(tile_mb: float) -> int:
    """Return how many tiles wide and high a part may be."""
    return max(1, math.floor(_SIDE_TILES * math.sqrt(TILE_MB / max(tile_mb, TILE_MB))))


def _cuts(shapes: list[BaseGeometry], tiles: list[Tile], positions_per_tile: int) -> Iterator[Cut]:
    try:
        yield _cut(shapes, tiles, positions_per_tile)
    except TooLargeForOneJob:
        sides = np.ptp(shapely.total_bounds(shapes).reshape(2, 2), axis=0)
        for half in filter(None, halved(shapes, int(sides.argmax()), sides.max() / 2, 1)):
            yield from _cuts(half, whole_tiles(half), positions_per_tile)


def _cut(shapes: list[BaseGeometry], tiles: list[Tile], positions_per_tile: int) -> Cut:
    allowed, margin_deg = positions_per_tile * len(tiles), 0.0
    if shapely.get_num_coordinates(shapes).sum() > allowed:
        margin_deg = _MARGIN_PER_EDGE * sum(shape.length for shape in shapes) / allowed
    return Cut(
        tuple(outlined(shapes, tiles, positions_per_tile, margin_deg)),
        _bbox(shapes),
        _area_km2(shapes, tiles),
    )


def widened(shapes: list[BaseGeometry], width_km: float) -> list[BaseGeometry]:
    """Return polygons that cover all ground within half of `width_km` of `shapes`. A line becomes a corridor."""
    from pyproj import Geod  # slow, and few areas need it

    earth = Geod(ellps="WGS84")

    def around(stretch: BaseGeometry) -> BaseGeometry:
        positions = shapely.get_coordinates(stretch)
        lon, lat = positions[len(positions) // 2]
        lons, lats = positions.T
        azimuth_deg, _, far_m = earth.inv([lon] * len(lons), [lat] * len(lons), lons.tolist(), lats.tolist())
        flat = np.array(far_m) * np.exp(1j * np.radians(azimuth_deg))
        wide = shapely.transform(stretch, lambda _: np.column_stack([flat.imag, flat.real])).buffer(
            500 * width_km
        )
        wide = shapely.segmentize(wide, 1000 * KM_PER_DEG * _STRETCH_DEG)
        east_m, north_m = shapely.get_coordinates(wide).T
        azimuth_deg, far_m = np.degrees(np.arctan2(east_m, north_m)), np.hypot(east_m, north_m)
        lons, lats, _ = earth.fwd(np.full_like(far_m, lon), np.full_like(far_m, lat), azimuth_deg, far_m)
        if np.ptp((lons - lon + 180) % 360) >= 180:
            raise InputError("width_km: takes the area round a pole; narrow it, or draw the area as polygons")
        return shapely.transform(wide, lambda _: np.column_stack([lons, lats]))

    margins = on_wgs_84((around(stretch), WGS_84) for shape in shapes for stretch in _stretches(shape))
    return list(shapely.get_parts(shapely.union_all(margins + [shape for shape in shapes if shape.area])))


def _stretches(shape: BaseGeometry) -> Iterator[BaseGeometry]:
    if not shape.length:
        yield shape
    for line in shapely.get_rings(shape) if shape.area else [shape]:
        positions = shapely.get_coordinates(shapely.segmentize(line, _STRETCH_DEG))
        for first in range(0, len(positions) - 1, _STRETCH_EDGES):
            yield from _opened(positions[first : first + _STRETCH_EDGES + 1].tolist())


def _opened(positions: list[list[float]]) -> Iterator[BaseGeometry]:
    """Yield a line in open pieces. GEOS widens a closed one as a ring, and loses ground if it is narrow."""
    if positions[0] != positions[-1] or len(positions) == 2:
        yield shapely.LineString(positions)
    else:
        middle = len(positions) // 2
        yield from (*_opened(positions[: middle + 1]), *_opened(positions[middle:]))


def _groups(shapes: list[BaseGeometry], side: int) -> Iterator[list[BaseGeometry]]:
    """Yield the shapes of each part, from the south-west on."""
    left = [shapes]
    while left:
        group = left.pop()
        _, south, _, north = map(float, shapely.total_bounds(group))
        axes = (1, PITCH_DEG), (0, PITCH_DEG * lon_stretch(min(max(south, 0), north)))
        ways = (way(group, axis, pitch, side) for way in (_at_gaps, halved) for axis, pitch in axes)
        if smaller := next((pieces for pieces in ways if len(pieces) > 1), None):
            left += filter(None, reversed(smaller))  # A half may have had only a spike of no width.
        else:
            yield group


def _at_gaps(shapes: list[BaseGeometry], axis: int, pitch: float, _: int) -> list[list[BaseGeometry]]:
    groups: list[list[BaseGeometry]] = []
    reach = -math.inf
    for shape, (low, high) in sorted(zip(shapes, _spans(shapes, axis), strict=True), key=lambda it: it[1][0]):
        if low > reach + pitch:
            groups.append([])
        groups[-1].append(shape)
        reach = max(reach, high)
    return groups


def halved(shapes: list[BaseGeometry], axis: int, pitch: float, side: int) -> list[list[BaseGeometry]]:
    """Cut shapes in two at a multiple of `pitch`, if they span more than `side` of those along an axis."""
    bounds = shapely.total_bounds(shapes)
    tiles = math.ceil((bounds[axis + 2] - bounds[axis]) / pitch - 1e-6)
    if (parts := math.ceil(tiles / side)) <= 1:
        return [shapes]
    cut = bounds[axis] + pitch * round(tiles * (parts // 2) / parts)
    frames = np.tile(np.add(bounds, (-1, -1, 1, 1)), (2, 1))
    frames[0, axis + 2] = frames[1, axis] = cut
    halves: list[list[BaseGeometry]] = [[], []]
    for shape, (low, high) in zip(shapes, _spans(shapes, axis), strict=True):
        if not low < cut < high:
            halves[int(high > cut)].append(shape)
            continue
        for half, frame in zip(halves, frames, strict=True):
            pieces = shapely.get_parts(shape & shapely.box(*frame))
            half += [piece for piece in pieces if piece.geom_type == shape.geom_type and not piece.is_empty]
    return halves


def _spans(shapes: list[BaseGeometry], axis: int) -> list[list[float]]:
    """Return where each shape begins and ends along an axis."""
    spans: list[list[float]] = shapely.bounds(shapes)[:, axis::2].tolist()
    return spans


def _bbox(shapes: list[BaseGeometry]) -> tuple[float, float, float, float]:
    west, south, east, north = map(float, shapely.total_bounds(shapes))
    return round(wrap_lon(west), 5), round(south, 5), round(-wrap_lon(-east), 5), round(north, 5)


def _area_km2(shapes: list[BaseGeometry], tiles: list[Tile]) -> float:
    """Return how much ground was asked for. Points and lines ask for whole tiles."""
    if not all(shape.area for shape in shapes):
        return len(tiles) * (PITCH_DEG * KM_PER_DEG) ** 2
    whole = shapely.union_all(shapes)
    return whole.area * KM_PER_DEG**2 / lon_stretch(whole.centroid.y)
