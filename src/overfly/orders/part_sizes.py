"""Cuts an order's parts smaller, where a part would be too large for the fleet at the order's resolution.

A part must fit a satellite's store with room to spare, and its product may have only so many empty pixels between its
tiles. One of several tiles is split between them, and a single tile is halved, with an outline for each half.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import islice
from typing import NamedTuple

import shapely
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import TILE_DEG, window_of
from overfly.imaging.extent import empty_per_pixel
from overfly.imaging.footprints import ground_of
from overfly.imaging.grid import MAX_EMPTY_PIXELS, union
from overfly.model.errors import InputError
from overfly.orders.areas import Tile, on_one_side, outlined
from overfly.orders.parts import MAX_PARTS, Cut, halved, side_of_part, within_limits
from overfly.orders.recipes import TILE_MB
from overfly.orders.resolution import TILE_M

_HALVINGS = 4
"""A tile makes sixteen parts at most. If those are still too large, the order is refused for its resolution."""
_PIECE_MB = 9 * TILE_MB
"""A tile that must be cut is cut as small as a usual part, which can meet the usual deadline."""
_ROUNDING = 1.01


class Sizes(NamedTuple):
    """What decides how large the parts of one order may be."""

    tile_mb: float
    tile_pixels: float
    """How many pixels a whole tile has in the largest image that is joined."""
    part_mb: float
    """The most that one part should capture."""

    def allow(self, tiles: Sequence[Tile]) -> bool:
        is_small = len(tiles) <= side_of_part(self.tile_mb) ** 2
        is_light = self.tile_mb * sum(tile.share for tile in tiles) <= self.part_mb
        return is_small and is_light and keeps_resolution(tiles, self.tile_pixels)


def tile_pixels(recipe: str, tile_mb: float, usual_m: Mapping[str, float]) -> float:
    """Return the `Sizes.tile_pixels` of an order. `usual_m` has each recipe's resolution at `TILE_MB`."""
    finest_m = min((usual_m[name] for name in ("mosaic", recipe) if name in usual_m), default=TILE_M)
    return (TILE_M / finest_m) ** 2 * tile_mb / TILE_MB


def keeps_resolution(tiles: Sequence[Tile], pixels_per_tile: float) -> bool:
    """Return whether one job could join these tiles without making their pixels coarser."""
    windows = [window_of(tile) for tile in tiles]
    pixels = pixels_per_tile * sum(window.ground for window in windows) / TILE_DEG**2
    return _ROUNDING * pixels * empty_per_pixel(windows) <= MAX_EMPTY_PIXELS


def cut_to_size(cuts: Sequence[Cut], sizes: Sizes) -> list[Cut]:
    """Return the same ground, in parts that `sizes` allow as far as that can be."""
    smaller = list(islice((piece for cut in cuts for piece in _pieces(cut, sizes)), MAX_PARTS + 1))
    if len(smaller) > MAX_PARTS:
        raise InputError(
            f"resolution_m: is too fine; the area would need over {MAX_PARTS} parts. Give a smaller area"
        )
    return within_limits(smaller)


def _pieces(cut: Cut, sizes: Sizes) -> Iterator[Cut]:
    if sizes.allow(cut.tiles):
        yield cut
    elif len(cut.tiles) > 1:
        for block in _blocks(cut, 2 if len(cut.tiles) > 4 and side_of_part(sizes.tile_mb) > 1 else 1):
            yield from _pieces(block, sizes)
    else:
        ground = on_one_side(list(shapely.get_parts(ground_of(cut.tiles[0]))))
        yield from _halves(cut, ground, sizes._replace(part_mb=min(sizes.part_mb, _PIECE_MB)), _HALVINGS)


def _blocks(cut: Cut, side: int) -> Iterator[Cut]:
    rows, blocks = defaultdict[float, list[Tile]](list), defaultdict[tuple[int, int], list[Tile]](list)
    for tile in cut.tiles:  # They run from south to north, and from west to east.
        rows[tile.lat].append(tile)
    for row, in_row in enumerate(rows.values()):
        for column, tile in enumerate(in_row):
            blocks[row // side, column // side].append(tile)
    for tiles in blocks.values():
        yield _cut_of(tiles, cut.area_km2 * sum(tile.share for tile in tiles) / cut.share)


def _halves(cut: Cut, ground: list[BaseGeometry], sizes: Sizes, halvings: int) -> Iterator[Cut]:
    """Yield the pieces of a part that has one tile, of which it wants `ground`."""
    if sizes.allow(cut.tiles) or not halvings:
        yield cut
        return
    wide, tall = window_of(tile := cut.tiles[0]).sides_deg
    axis, bounds = int(tall > wide), shapely.total_bounds(ground)
    for half in filter(None, halved(ground, axis, (bounds[axis + 2] - bounds[axis]) / 2, 1)):
        share = shapely.area(half).sum() / shapely.area(ground).sum()
        piece = _cut_of(outlined(half, [tile]), cut.area_km2 * float(share))
        yield from _halves(piece, half, sizes, halvings - 1)


def _cut_of(tiles: list[Tile], area_km2: float) -> Cut:
    west, south, east, north = (round(edge, 5) for edge in union(list(map(window_of, tiles))).bbox)
    return Cut(tuple(tiles), (west, south, east, north), area_km2)
