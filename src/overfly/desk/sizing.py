"""Cuts parts for the fleet as it is: when an order is placed, and again when a part that has waited is submitted.

The fleet's stores may have shrunk in between, a resolution may take other bytes, and a release may allow a job less.
"""

import asyncio
import math
from collections.abc import Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from overfly.desk import progress
from overfly.desk.books import area_key
from overfly.desk.desk import Desk
from overfly.model import codec
from overfly.model.errors import InputError, Unavailable
from overfly.orders.order import Order
from overfly.orders.part_sizes import Sizes, cut_to_size, tile_pixels
from overfly.orders.parts import MAX_PARTS, Cut, within_limits
from overfly.orders.recipes import Terms, at_resolution


async def sizes_for(desk: Desk, recipe: str, terms: Terms) -> Sizes:
    await desk.ground.follow_fleet()
    fleet = desk.ground.fleet
    pixels = tile_pixels(recipe, terms.tile_mb, fleet.resolution_m)
    return Sizes(terms.tile_mb, pixels, fleet.part_mb.get(recipe, math.inf))


async def fitted(desk: Desk, key: str) -> tuple[Order, list[Cut]]:
    """Return an order and the ground of its parts, once each waiting part that is too large has been cut smaller.

    Raise `Unavailable` if the order has ended, or has just been changed elsewhere.
    """
    books = desk.books
    if (order := books.get(Order, key)) is None or len(cuts := await books.area(order)) != len(order.parts):
        raise Unavailable("this order has just changed")
    wanted = [number for number, part in enumerate(order.parts) if order.wants(part)]
    await desk.ground.follow_fleet()
    terms = _for_fleet(order, desk.ground.fleet.resolution_m) if wanted else order.terms
    sizes = await sizes_for(desk, order.recipe, terms)
    too_large = [number for number in wanted if not sizes.allow(cuts[number].tiles)]
    pieces = await asyncio.to_thread(_pieces_of, cuts, too_large, sizes) if too_large else {}
    if not pieces and terms is order.terms:
        return order, cuts
    new, cuts = progress.with_smaller_parts(replace(order, terms=terms), cuts, pieces)
    new = desk.ground.fleet.with_join(new)
    if not await books.swap((order, new), put={area_key(new): codec.encode(cuts)}):
        raise Unavailable("this order has just changed")
    return new, cuts


def _for_fleet(order: Order, usual_m: Mapping[str, float]) -> Terms:
    """Return the order's terms, with the size of tile that gives its resolution in this fleet."""
    if order.terms.pixel_m is None or order.recipe not in usual_m:
        return order.terms
    with suppress(InputError):
        terms = at_resolution(order.terms.pixel_m, order.recipe, order.terms, usual_m)
        return order.terms if math.isclose(terms.tile_mb, order.terms.tile_mb) else terms
    return order.terms


def _pieces_of(cuts: Sequence[Cut], numbers: Sequence[int], sizes: Sizes) -> dict[int, list[Cut]]:
    """Return the pieces of each of these parts that fits in pieces. Ground control says why the others do not."""
    pieces: dict[int, list[Cut]] = {}
    with suppress(InputError):
        for number in numbers:
            smaller = cut_to_size([cuts[number]], sizes)
            others = [piece for n, cut in enumerate(cuts) if n != number for piece in pieces.get(n, [cut])]
            fits = all(sizes.allow(piece.tiles) for piece in smaller)
            if fits and len(within_limits(others + smaller)) <= MAX_PARTS:
                pieces[number] = smaller
    return pieces
