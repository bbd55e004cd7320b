"""Keeps the baseline of a standing `change`, and finds the earlier products that say what is new in one. No I/O.

Every period is compared with the same baseline, so its product is right whatever became of the others. A *series* is
the periods between two edits of the area, the resolution or the baseline.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from datetime import datetime
from itertools import pairwise
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from overfly.imaging.camera import TILE_DEG
from overfly.imaging.grid import lon_stretch, wrap_lon
from overfly.model.codec import known_fields
from overfly.orders.order import Box, Order, Part, StandingOrder
from overfly.orders.recipes import Terms

MOST_PERIODS = 64
"""What is new in a product is worked out from at most so many earlier periods."""
_KEPT_PERIODS = 16
"""So many of a standing order's latest periods with products stay in the books, however many other orders end."""

_AnyOrder = TypeVar("_AnyOrder", bound=Order | StandingOrder)


def with_baseline(standing: StandingOrder, epoch: datetime) -> StandingOrder:
    """Return a standing order as its next period opens. A `change` without a baseline gets that of its beginning."""
    if standing.recipe != "change" or standing.terms.baseline_s is not None or standing.next is None:
        return standing
    began = max(standing.created.replace(second=0), min(standing.starts, standing.next.opens))
    terms = replace(standing.terms, baseline_s=(began - epoch).total_seconds(), before_baseline=True)
    return replace(standing, terms=terms)


def with_series(old: StandingOrder, new: StandingOrder, *, has_other_area: bool) -> StandingOrder:
    """Return an edited standing order, in a new series if its products will have other pixels or another baseline."""
    was, now = old.terms, new.terms
    # An order of release 0.4.0 has only its `tile_mb` to show for its resolution.
    is_as_fine = was.pixel_m == now.pixel_m if was.pixel_m else was.tile_mb == now.tile_mb
    is_alike = is_as_fine and _baseline(was) == _baseline(now)
    return new if is_alike and not has_other_area else replace(new, series=old.series + 1)


def without_looks(order: _AnyOrder) -> _AnyOrder:
    """Return a stored order. If its terms name an earlier product's captures, the latest becomes its baseline."""
    if type(order.terms) is Terms or not (looks := msgspec.to_builtins(order.terms).get("earlier")):
        return order
    baseline_s = max(time_s for *_, time_s in looks)
    return replace(order, terms=replace(Terms(**known_fields(order.terms)), baseline_s=baseline_s))


def is_in_series(order: Order) -> bool:
    return order.recipe == "change" and order.series > 0


def parts_before(
    order: Order, number: int, orders: Iterable[Order], time: datetime
) -> list[tuple[Order, Part]]:
    """Return the parts that have a product of a part's ground, of other periods that opened before `time`.

    They have the same baseline, and those that may yet get a product count too. The latest period is first.
    """
    return _look_back(order, number, orders, time)[0]


def has_all_before(order: Order, number: int, orders: Iterable[Order], time: datetime) -> bool:
    """Return whether `parts_before` leaves no product out, so that ground which they lack was never seen."""
    return _look_back(order, number, orders, time)[1]


def _look_back(
    order: Order, number: int, orders: Iterable[Order], time: datetime
) -> tuple[list[tuple[Order, Part]], bool]:
    boxes, found, count = [it.bbox for it in order.parts], list[tuple[Order, Part]](), 0
    for period in _latest_first(it for it in orders if _chain(it) == _chain(order) and it.created < time):
        is_same = period.series == order.series and [it.bbox for it in period.parts] == boxes
        near = (
            period.parts[number : number + 1]
            if is_same
            else (it for it in period.parts if _is_near(it.bbox, boxes[number]))
        )
        parts = [(period, it) for it in near if it.status == "delivered" or not it.ended]
        if parts and period.key != order.key:
            if (count := count + 1) > MOST_PERIODS:
                return found, False
            found += parts
        if period.follows_gap:
            return found, False
    return found, not order.follows_gap


def after_gaps(orders: Iterable[Order], spent: Collection[str]) -> list[Order]:
    """Return the periods that come to follow a gap, if those with the keys in `spent` are forgotten."""
    found, has_gap = [], set[object]()
    for period in reversed(_latest_first(filter(is_in_series, orders))):
        if period.key in spent:
            if period.share_covered or period.follows_gap:
                has_gap.add(_chain(period))
        elif _chain(period) in has_gap:
            has_gap.remove(_chain(period))
            found += [] if period.follows_gap else [period]
    return found


def take_turns(periods: Iterable[Order]) -> bool:
    """Return whether each period closes before the next opens. After an edit, one may overtake another."""
    windows = sorted({it.terms.window for it in periods if it.terms.window})
    return all(closes <= opens for (_, closes), (opens, _) in pairwise(windows))


def still_needed(orders: Sequence[Order], standing_orders: Iterable[StandingOrder]) -> set[str]:
    """Return the keys of the periods that are kept so that later ones can say what is new."""
    going_on = {it.key for it in standing_orders if not it.ended}
    going_on |= {it.standing for it in orders if it.standing and not it.ended}
    latest = defaultdict[object, list[str]](list)
    for period in _latest_first(it for it in orders if it.standing in going_on):
        if is_in_series(period) and period.share_covered:
            latest[period.standing].append(period.key)
    return {key for keys in latest.values() for key in keys[:_KEPT_PERIODS]}


def _baseline(terms: Terms) -> object:
    return terms.baseline_s, terms.before_baseline, terms.baseline_tiles


def _chain(order: Order) -> object:
    """Return what is equal for two periods whose products can be compared."""
    return order.standing, order.owner, is_in_series(order), _baseline(order.terms)


def _latest_first(periods: Iterable[Order]) -> list[Order]:
    return sorted(periods, key=lambda period: period.created, reverse=True)


def _is_near(one: Box, other: Box) -> bool:
    """Return whether the tiles of two parts may overlap. That of a point reaches half a tile beyond it."""
    (west, south, east, north), (left, bottom, right, top) = one, other
    half, other_half = (east - west) % 360 / 2, (right - left) % 360 / 2
    between_deg = abs(wrap_lon(west + half - left - other_half)) - half - other_half
    return max(south - top, bottom - north) < TILE_DEG and between_deg < TILE_DEG * lon_stretch(south)
