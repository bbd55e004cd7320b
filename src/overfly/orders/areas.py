"""Cuts an area of interest, given as GeoJSON, into the tiles that cover it.

- Any GeoJSON will do: a geometry, a feature or a collection. A point needs one tile, and a line needs the tiles that
  it touches.
- Tiles are centred on the area and not on a world grid, so an area no larger than a tile needs only one.
- A tile that polygons cover in part has their outline, and only that is captured. Points and lines take whole tiles.
- An outline sheds positions by being widened, but never so far that it takes in the ground between two polygons.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import compress
from os import PathLike
from pathlib import Path
from typing import NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import TILE_DEG, tile_bounds, window_of
from overfly.imaging.grid import KM_PER_DEG, MAX_ACROSS_KM, lon_stretch, wrap_lon
from overfly.model.errors import InputError
from overfly.model.inputs.decoding import decode_json
from overfly.model.jobs.job import Outline, beside
from overfly.model.jobs.job_format import MAX_OUTLINE_POSITIONS, MIN_OUTLINE_DEG
from overfly.orders.budget import fair_share
from overfly.orders.geojson import parts_of

PITCH_DEG = 0.18
"""The distance between tile centres, in degrees of latitude. It is 20 km, a little less than a tile's side."""
MAX_TILES = 64

_MAX_POSITIONS = 4096
"""The most positions in all the outlines of an order, so that its job fits in one request."""
_MARGIN_DEG = 1e-5
"""An outline is widened by at least this, about a metre, so that rounding its positions loses nothing."""
_USUAL_POSITIONS, _UNSEEN_DEG = 256, 2e-4
"""An outline has more positions than the first only if widening it by the second, about 20 m, does not shed them."""
_NARROW_DEG, _WIDEST_DEG = 2 * _UNSEEN_DEG, 0.0027
"""Any outline may be widened by the first, about 45 m. None is widened by more than the second, about 300 m."""
_MARGINS_PER_GAP = 5
"""The gap between two polygons stays open if it is so many margins wide. A sharp corner reaches out by two."""
_SPLIT = "split it into several orders"


class TooLargeForOneJob(InputError):
    """An area can be ordered only in parts: see `parts.py`."""


class Tile(NamedTuple):
    """The centre of a tile, and the outline of what is wanted of it, if that is not all."""

    lat: float
    lon: float
    outline: Outline = ()

    @property
    def share(self) -> float:
        """How much of the tile the camera reads out."""
        return window_of(self).ground / TILE_DEG**2 if self.outline else 1


def tiles_of(geojson: object) -> list[Tile]:
    """Return the tiles that cover an area, south to north and west to east. `geojson` may be any decoded JSON."""
    parts = on_one_side(parts_of(geojson))
    # Keep the parts separate. Their union could be huge, as it has a vertex wherever two lines cross.
    west, south, east, north = map(float, shapely.total_bounds(parts))
    nearest_equator = min(max(south, 0), north)
    across_km = KM_PER_DEG * max(north - south, (east - west) / lon_stretch(nearest_equator))
    if across_km > MAX_ACROSS_KM and lon_stretch(nearest_equator) == lon_stretch(90):
        raise TooLargeForOneJob(
            f"area: spans {east - west:.0f} degrees of longitude, and this near a pole an order may span "
            f"{MAX_ACROSS_KM / KM_PER_DEG * lon_stretch(90) // 1:.0f}; {_SPLIT}"
        )
    if across_km > MAX_ACROSS_KM:
        raise TooLargeForOneJob(
            f"area: is too large, at {across_km:,.0f} km across when the most is {MAX_ACROSS_KM}; {_SPLIT}"
        )
    tiles = whole_tiles(parts)
    if len(tiles) > MAX_TILES:
        raise TooLargeForOneJob(
            f"area: is too large, at {len(tiles)} tiles of 20 km when the most is {MAX_TILES}; {_SPLIT}"
        )
    return outlined(parts, tiles)


def whole_tiles(parts: list[BaseGeometry]) -> list[Tile]:
    """Return the tiles that cover some points, lines and polygons, without outlines."""
    _, south, _, north = map(float, shapely.total_bounds(parts))
    return [tile for lat in _centres(south, north, PITCH_DEG) for tile in _row(parts, lat)]


def outlined(
    parts: list[BaseGeometry],
    tiles: list[Tile],
    most_positions: int = MAX_OUTLINE_POSITIONS,
    least_margin_deg: float = 0,
) -> list[Tile]:
    """Return the tiles of one job, each with an outline of `parts` that has at most so many positions if it can."""
    most, margin_deg = min(most_positions, MAX_OUTLINE_POSITIONS), max(least_margin_deg, _MARGIN_DEG)
    outlines = [_outline(parts, tile, most, margin_deg) for tile in tiles]
    most = fair_share(list(map(positions_in, outlines)), _MAX_POSITIONS)
    outlines = [
        outline if positions_in(outline) <= most else _outline(parts, tile, most, margin_deg)
        for tile, outline in zip(tiles, outlines, strict=True)
    ]
    _check_positions(list(map(positions_in, outlines)))
    return [tile._replace(outline=outline) for tile, outline in zip(tiles, outlines, strict=True)]


def _check_positions(needs: list[int]) -> None:
    """Raise TooLargeForOneJob unless a job may have tiles whose outlines have so many positions."""
    if max(needs, default=0) > MAX_OUTLINE_POSITIONS or sum(needs) > _MAX_POSITIONS:
        raise TooLargeForOneJob(
            f"area: is too intricate for one job, whose outlines may have {_MAX_POSITIONS:,} positions, "
            f"and {MAX_OUTLINE_POSITIONS:,} in a tile; {_SPLIT}"
        )


def positions_in(outline: Outline) -> int:
    return sum(map(len, outline))


def as_geojson(area: object) -> object:
    """Return an area as decoded GeoJSON. It may be the path of a file, or have a `__geo_interface__` as in Shapely."""
    if not isinstance(area, str | PathLike):
        geojson, crs = getattr(area, "__geo_interface__", area), getattr(area, "crs", None)
        # GeoPandas leaves the coordinate system out of that interface.
        return geojson | {"crs": str(crs)} if crs and isinstance(geojson, dict) else geojson
    try:
        return decode_json(Path(area).read_bytes())
    except (OSError, ValueError) as error:
        why = error.strerror if isinstance(error, OSError) else f"not JSON ({error})"
        raise InputError(f"{str(area)[:200]}: {why}; name a GeoJSON file") from None


def _outline(parts: list[BaseGeometry], tile: Tile, most_positions: int, margin_deg: float) -> Outline:
    """Return rings that enclose all that `parts` have in the tile, or none if the whole tile is wanted.

    If no margin that is allowed brings them down to `most_positions`, they have as few as any gives.
    """
    area, (west, _, east, _) = tile_bounds(tile.lat, tile.lon), shapely.total_bounds(parts)
    half_lon = (area.east - area.west) / 2
    lon = min((tile.lon + turn for turn in (-360, 0, 360)), key=lambda lon: max(west - lon, lon - east))
    frame = shapely.box(lon - half_lon, area.south, lon + half_lon, area.north)
    touching = list(compress(parts, shapely.intersects(frame, parts)))
    if {part.geom_type for part in touching} != {"Polygon"}:
        return ()
    apart = cache(lambda: _apart(touching))
    widest_deg = cache(lambda: _widest_margin_deg(apart()))
    if margin_deg > _NARROW_DEG:
        margin_deg = min(margin_deg, widest_deg())
    if 3 * len(touching) > _USUAL_POSITIONS:  # A ring has three positions, and each try takes long.
        _check_positions([3 * len(apart())])
        while 3 * len(apart()) > _USUAL_POSITIONS and margin_deg <= _UNSEEN_DEG:
            margin_deg *= 2
    wanted, tried = shapely.union_all(shapely.intersection(touching, frame)), list[Outline]()
    while True:
        # The outline is widened by more than it is then simplified, until it is simple enough and not too small.
        widened = _simplified(wanted, margin_deg / 4).buffer(margin_deg, join_style="mitre", mitre_limit=2)
        if widened.covers(frame):
            return ()
        ground = (_simplified(widened, margin_deg / 8) & frame).normalize()
        rings = [
            np.round(shapely.get_coordinates(ring)[:-1], 6)
            for ring in shapely.get_rings(shapely.get_parts(ground))
        ]
        spans_deg = np.ptp(np.concatenate(rings), axis=0) if rings else [0]
        allowed = most_positions if margin_deg > _UNSEEN_DEG else min(most_positions, _USUAL_POSITIONS)
        margin_deg *= 2
        if min(spans_deg) > 1.1 * MIN_OUTLINE_DEG:
            tried.append(tuple(tuple((round(beside(x, 0), 6), y) for x, y in it.tolist()) for it in rings))
            if positions_in(tried[-1]) <= allowed:
                return tried[-1]
            if margin_deg > _NARROW_DEG and margin_deg > widest_deg():
                _check_positions([positions_in(fewest := min(tried, key=positions_in))])
                return fewest


def _apart(polygons: list[BaseGeometry]) -> NDArray[np.object_]:
    """Return some polygons with a narrow margin. Those that it joins have become one."""
    widened = shapely.buffer(shapely.simplify(polygons, _UNSEEN_DEG / 2), _NARROW_DEG, join_style="bevel")
    return united(widened)


def united(polygons: Sequence[BaseGeometry] | NDArray[np.object_]) -> NDArray[np.object_]:
    """Return the parts of the union of some polygons. GEOS would take long over islands that touch nothing."""
    parts = shapely.get_parts(polygons)
    one, other = shapely.STRtree(parts).query(parts, "intersects")
    is_alone = np.bincount(one[one != other], minlength=len(parts)) == 0
    joined = shapely.get_parts(shapely.disjoint_subset_union_all(parts[~is_alone]))
    return np.concatenate([parts[is_alone], joined])


def _widest_margin_deg(apart: NDArray[np.object_]) -> float:
    """Narrow gaps are looked for first, since one of those settles it, and there are few pairs so near."""
    tree, within_deg = shapely.STRtree(apart), _MARGINS_PER_GAP * _NARROW_DEG / 2
    while within_deg < 2 * _MARGINS_PER_GAP * _WIDEST_DEG:
        one, other = tree.query(apart, "dwithin", within_deg)
        if (is_pair := one < other).any():
            gap_deg = shapely.distance(apart[one[is_pair]], apart[other[is_pair]]).min() + 2 * _NARROW_DEG
            return float(np.clip(gap_deg / _MARGINS_PER_GAP, _NARROW_DEG, _WIDEST_DEG))
        within_deg *= 2
    return _WIDEST_DEG


def _simplified(area: BaseGeometry, tolerance_deg: float) -> BaseGeometry:
    """Return a valid area with fewer positions. Beside a sliver GEOS may make a ring cross itself, and none then go."""
    simpler = area.simplify(tolerance_deg)
    return simpler if simpler.is_valid else shapely.make_valid(area)


def on_one_side(parts: list[BaseGeometry]) -> list[BaseGeometry]:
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
    # A polygon reaches as far as its rings do, and GEOS cannot clip a sliver of one.
    lines = [part.boundary if part.geom_type == "Polygon" else part for part in parts]
    strip = shapely.clip_by_rect(lines, -181, south, 541, north)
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
