"""Finds the baselines of a `change` that is measured from an earlier product.

That product's tiles may have been captured hours or days apart, and need not lie as the new ones do. So each new
capture takes along the boxes and times of the earlier ones under it, and each pixel goes back to the one on top.

Where captures overlap, the product may show a lower one, through cloud or beside an outline. So the imaging leaves no
data there if the ground changed between them. Several captures of the same ground go back to the earliest, and an order
is refused if they are more than `MAX_SPAN_S` apart.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations

import shapely
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import Framed, is_same_ground, window_of
from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import CAPTURE, beside
from overfly.orders.areas import Tile
from overfly.orders.recipes import Baseline, BaselineTile

MAX_SPAN_S = 86_400
"""The captures of one order are seldom further apart than this, and little ground changes within it."""
_SLIVER_SQUARE_DEG = 1e-12
"""An overlap of less than this, about 100 square centimetres, comes from rounding."""
_BORDER_DEG = 1e-4
"""Outlines that only meet overlap by less than this, about 10 m."""


def tiles_in(history: JobHistory) -> list[BaselineTile]:
    """Return the captures of a delivered job, as its delivery lists them.

    If that lists none, they have the times of the plan, and only a recipe's are known to lie on each other in their
    order. A capture may begin later than planned, but never sooner.
    """
    captures = list[tuple[Framed, float]]()
    if (delivery := history.record.delivery) and delivery.captures:
        captures += [(it, it.time_s) for it in delivery.captures]
        is_in_order = True
    else:
        times_s = {it.step: round(it.start_s, 3) for it in history.tasks if it.op == CAPTURE}
        names = [f"cap{number}" for number in range(len(times_s))]
        is_in_order = times_s.keys() == set(names)
        captures += [(history.job.step[name], times_s[name]) for name in (names if is_in_order else times_s)]
    is_layered = is_in_order and not any(
        _show_same_ground(one, other) for (one, _), (other, _) in combinations(captures, 2)
    )
    return [
        BaselineTile(window_of(ground).bbox, time_s, layer * is_layered)
        for layer, (ground, time_s) in enumerate(captures)
    ]


def _show_same_ground(one: Framed, other: Framed) -> bool:
    """The tiles on either side of the border between two parts may overlap widely, but each is cut to its own part."""
    if not is_same_ground(one, other):
        return False
    both = _box(window_of(one).bbox, one.lon) & _box(window_of(other).bbox, one.lon)
    west, south, east, north = both.bounds
    return not both.is_empty and min(east - west, north - south) > _BORDER_DEG


def baselines_over(
    tiles: Sequence[Tile], earlier: Sequence[BaselineTile], elsewhere_s: float | None
) -> Iterator[Baseline]:
    """Yield the baselines of each tile of one job. One of which the earlier product has nothing gets `elsewhere_s`.

    Neighbouring tiles overlap, and a mosaic shows the later one there. That holds for both products.
    """
    lon = tiles[0].lon
    old = [(it, _box(it.bbox, lon)) for it in sorted(earlier, key=lambda it: (it.layer, -it.time_s))]
    new = [_box(window_of(tile).bbox, lon) for tile in tiles]
    for number, tile in enumerate(tiles):
        under = [(it, box) for it, box in old if (box & new[number]).area > _SLIVER_SQUARE_DEG]
        shown = _without(new[number], new[number + 1 :]) if under else new[number]
        grounds = (
            (it, _without(box, [top for other, top in under if other.layer > it.layer]) & shown)
            for it, box in under
        )
        seen = [(it, ground) for it, ground in grounds if ground.area > _SLIVER_SQUARE_DEG]
        _check_span(tile, seen)
        time_s = min((it.time_s for it, _ in seen), default=elsewhere_s)
        has_several = any(it.time_s != time_s for it, _ in under)
        yield Baseline(time_s, tuple((*it.bbox, it.time_s) for it, _ in under if has_several))


def _check_span(tile: Tile, seen: Sequence[tuple[BaselineTile, BaseGeometry]]) -> None:
    for (one, ground), (other, other_ground) in combinations(seen, 2):
        span_s = abs(one.time_s - other.time_s)
        if span_s > MAX_SPAN_S and (ground & other_ground).area > _SLIVER_SQUARE_DEG:
            raise InputError(
                f"since: the earlier product has captures of the same ground near {tile.lat:.3f}, {tile.lon:.3f} "
                f"that are {span_s:,.0f} s apart, which is over a day, and may show either. Give a time instead, "
                "such as that of the product's first capture"
            )


def _box(bbox: Sequence[float], lon: float) -> shapely.Polygon:
    """Return a box, on the same side of the antimeridian as `lon`."""
    west, south, east, north = bbox
    return shapely.box(left := beside(west, lon), south, left + (east - west) % 360, north)


def _without(box: shapely.Polygon, others: Sequence[shapely.Polygon]) -> BaseGeometry:
    return box - shapely.union_all([other for other in others if other.intersects(box)])
