"""Finds the baseline of each tile of a `change` that is measured from an earlier product.

That product's tiles may have been captured hours or days apart, and a capture has one baseline. So each new tile takes
the time at which the product shows its ground. Of several times it takes the earliest, which misses no lasting
change, but may mark again what the later captures showed.
So an order is refused if they are more than `MAX_SPAN_S` apart.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations

import shapely
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import is_same_ground, window_of
from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import CAPTURE, beside
from overfly.orders.areas import Tile
from overfly.orders.recipes import BaselineTile

MAX_SPAN_S = 86_400
"""The captures of one order are seldom further apart than this, and little ground changes within it."""
_SLIVER_SQUARE_DEG = 1e-12
"""An overlap of less than this, about 100 square centimetres, comes from rounding."""


def tiles_in(history: JobHistory) -> list[BaselineTile]:
    """Return the captures of a delivered job. Only a recipe's are known to lie on each other in their order.

    The times are the planned ones, since only those outlast the product. A capture may begin later, but never sooner.
    """
    steps = history.job.step
    times_s = {it.step: round(it.start_s, 3) for it in history.tasks if it.op == CAPTURE}
    names = [f"cap{number}" for number in range(len(times_s))]
    is_layered = times_s.keys() == set(names) and not any(
        is_same_ground(steps[one], steps[other]) for one, other in combinations(names, 2)
    )
    return [
        BaselineTile(window_of(steps[name]).bbox, times_s[name], layer * is_layered)
        for layer, name in enumerate(names if is_layered else times_s)
    ]


def baselines_s(tiles: Sequence[Tile], earlier: Sequence[BaselineTile]) -> Iterator[float | None]:
    """Yield the baseline of each tile of one job, or None if the earlier product has none of its ground.

    Neighbouring tiles overlap, and a mosaic shows the later one there. That holds for both products.
    """
    lon = tiles[0].lon
    old = [(it, _box(it.bbox, lon)) for it in earlier]
    new = [_box(window_of(tile).bbox, lon) for tile in tiles]
    for number, tile in enumerate(tiles):
        under = [(it, box) for it, box in old if box.intersects(new[number])]
        shown = _without(new[number], new[number + 1 :]) if under else new[number]
        times_s = {
            it.time_s
            for it, box in under
            if (_without(box, [top for other, top in under if other.layer > it.layer]) & shown).area
            > _SLIVER_SQUARE_DEG
        }
        if times_s and (span_s := max(times_s) - min(times_s)) > MAX_SPAN_S:
            raise InputError(
                f"since: the earlier product's captures of the tile at {tile.lat:.3f}, {tile.lon:.3f} are "
                f"{span_s:,.0f} s apart, which is over a day, and a tile has one baseline. Give a time instead, "
                "such as that of the product's first capture"
            )
        yield min(times_s, default=None)


def _box(bbox: Sequence[float], lon: float) -> shapely.Polygon:
    """Return a box, on the same side of the antimeridian as `lon`."""
    west, south, east, north = bbox
    return shapely.box(left := beside(west, lon), south, left + (east - west) % 360, north)


def _without(box: shapely.Polygon, others: Sequence[shapely.Polygon]) -> BaseGeometry:
    return box - shapely.union_all([other for other in others if other.intersects(box)])
