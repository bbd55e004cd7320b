"""Finds the earlier products that a standing `change` compares with. No I/O.

Each job carries the looks before its own, so the latest product of some ground stands for them all. The period that
made it is kept for as long as its standing order may need it, and its job's captures outlast any removal.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import islice

from msgspec.structs import replace

from overfly.imaging.camera import TILE_DEG
from overfly.imaging.grid import lon_stretch, wrap_lon
from overfly.model.history import JobHistory
from overfly.model.job import Job, Moment, Step
from overfly.orders.areas import Tile
from overfly.orders.order import Box, Order, Part, StandingOrder
from overfly.orders.parts import MAX_PARTS
from overfly.orders.recipes import Terms, job_over

_Ground = tuple[Box, float, str]

_MOST_KEPT = 2 * MAX_PARTS
"""Edits of its area can give a standing order any number of parts. It keeps the latest products of so many."""


def parts_before(order: Order, part: Part, orders: Iterable[Order]) -> list[Part]:
    """Return the latest parts of earlier periods that have a product of this part's ground, or may yet get one.

    For ground that is far from them all, it is the latest product of any, which knows the order's first baseline.
    """
    found: dict[_Ground, Part] = {}
    periods = (it for it in orders if _series(it) == _series(order) and it.created < order.created)
    for period in (latest_first := _latest_first(periods) if _series(order) else []):
        same = [it for it in period.parts if _ground(it) == _ground(part)]
        for other in same or (it for it in period.parts if _is_near(it.bbox, part.bbox)):
            if other.status == "delivered" or not other.ended:
                found.setdefault(_ground(other), other)
        if _ground(part) in found:
            break
    delivered = (it for period in latest_first for it in period.parts if it.status == "delivered")
    return list(found.values() or islice(delivered, 1))


def job_in_series(tiles: Sequence[Tile], terms: Terms, histories: Sequence[JobHistory]) -> Job:
    """Return a part's job, given those of its `parts_before`. New ground has the order's first baseline."""
    if not histories:
        return job_over(tiles, "change", terms)
    since = terms.since(histories)
    baselines = (sight.baseline for sight in since.sights if sight.baseline)
    first = min(baselines, key=lambda moment: moment.time_s, default=None)

    def in_series(step: Step) -> Step:
        if step.earlier is None:
            return step
        given_s = terms.baseline_of(Tile(step.lat, step.lon))
        elsewhere = first if given_s is None else Moment(given_s)
        return replace(step, earlier=replace(step.earlier, elsewhere=elsewhere))

    job = job_over(tiles, "change", since.with_looks(terms.looks | since.looks))
    return replace(job, steps=tuple(map(in_series, job.steps)))


def still_needed(orders: Sequence[Order], standing_orders: Iterable[StandingOrder]) -> set[str]:
    """Return the keys of the periods that `parts_before` may yet find."""
    going_on = {(it.key, it.owner) for it in standing_orders if not it.ended}
    going_on |= {series for it in orders if not it.ended and (series := _series(it))}
    latest = defaultdict[object, dict[_Ground, str]](dict)
    for period in _latest_first(it for it in orders if it.share_covered and _series(it) in going_on):
        its = latest[_series(period)]
        for part in period.parts:
            if part.status == "delivered" and len(its) < _MOST_KEPT:
                its.setdefault(_ground(part), period.key)
    return {key for its in latest.values() for key in its.values()}


def _ground(part: Part) -> _Ground:
    """A job drops the looks that lie under none of its tiles. A part without a hash has only its box and its size."""
    return part.bbox, part.area_km2, part.tiles_hash


def _series(order: Order) -> tuple[str, str] | None:
    return (order.standing, order.owner) if order.standing and order.recipe == "change" else None


def _latest_first(periods: Iterable[Order]) -> list[Order]:
    return sorted(periods, key=lambda period: period.created, reverse=True)


def _is_near(one: Box, other: Box) -> bool:
    """Return whether the tiles of two parts may overlap. That of a point reaches half a tile beyond it."""
    (west, south, east, north), (left, bottom, right, top) = one, other
    half, other_half = (east - west) % 360 / 2, (right - left) % 360 / 2
    between_deg = abs(wrap_lon(west + half - left - other_half)) - half - other_half
    return max(south - top, bottom - north) < TILE_DEG and between_deg < TILE_DEG * lon_stretch(south)
