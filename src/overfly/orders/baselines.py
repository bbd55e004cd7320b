"""Finds the baseline of each tile of a `change` that is measured from an earlier product.

That product's tiles may have been captured hours or days apart, and a capture has one baseline. So each new tile takes
the time at which the product shows its ground, and an order is refused if the product shows that at several times.
"""

from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime
from itertools import combinations
from typing import Any, NamedTuple

import shapely
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import is_same_ground, tile_bounds, window_of
from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import CAPTURE, Step, beside
from overfly.orders.areas import Tile
from overfly.orders.recipes import BaselineTile

_SLIVER_SQUARE_DEG = 1e-12
"""An overlap of less than this, about 100 square centimetres, comes from rounding."""


class Taken(NamedTuple):
    """Where and when a product says that one of its tiles was captured. The time is cut to whole seconds."""

    lat: float
    lon: float
    time_s: float


def taken_in(item: Mapping[str, Any], epoch: datetime) -> list[Taken]:
    """Return the captures that a product's STAC item lists."""
    return [
        Taken(it["lat"], it["lon"], (datetime.fromisoformat(it["datetime"]) - epoch).total_seconds())
        for it in item["properties"]["overfly:captures"]
    ]


def tiles_in(history: JobHistory, taken: Sequence[Taken] = ()) -> list[BaselineTile]:
    """Return the captures of a delivered job. Only a recipe's are known to lie on each other in their order.

    The history has the planned times, and outlasts the product. `taken` shows a capture that was late, and those of
    the other jobs whose products it has read.
    """
    if history.job.product_steps:
        return [BaselineTile(tile_bounds(it.lat, it.lon).bbox, it.time_s) for it in taken]
    steps = history.job.step
    times_s = {
        it.step: _time_s(steps[it.step], it.start_s, taken) for it in history.tasks if it.op == CAPTURE
    }
    names = [f"cap{number}" for number in range(len(times_s))]
    is_layered = times_s.keys() == set(names) and not any(
        is_same_ground(steps[one], steps[other]) for one, other in combinations(names, 2)
    )
    return [
        BaselineTile(window_of(steps[name]).bbox, times_s[name], layer * is_layered)
        for layer, name in enumerate(names if is_layered else times_s)
    ]


def _time_s(step: Step, planned_s: float, taken: Sequence[Taken]) -> float:
    delays_s = (it.time_s - planned_s for it in taken if (it.lat, it.lon) == (step.lat, step.lon))
    return round(planned_s + min((max(it, 0) for it in delays_s if it > -1), default=0), 3)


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
        if len(times_s) > 1:
            raise InputError(
                f"since: the earlier product's captures of the tile at {tile.lat:.3f}, {tile.lon:.3f} are "
                f"{max(times_s) - min(times_s):,.0f} s apart, and a tile has one baseline. Order the same area as "
                "that product, or give a time instead: its STAC item says when each of its tiles was captured"
            )
        yield min(times_s, default=None)


def _box(bbox: Sequence[float], lon: float) -> shapely.Polygon:
    """Return a box, on the same side of the antimeridian as `lon`."""
    west, south, east, north = bbox
    return shapely.box(left := beside(west, lon), south, left + (east - west) % 360, north)


def _without(box: shapely.Polygon, others: Sequence[shapely.Polygon]) -> BaseGeometry:
    return box - shapely.union_all([other for other in others if other.intersects(box)])
