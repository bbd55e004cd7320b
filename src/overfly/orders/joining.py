"""The job that joins the products of an order's parts into one picture, on a fleet with processors on the ground."""

from collections.abc import Sequence

import numpy as np
import shapely
from numpy.typing import NDArray

from overfly.imaging.footprints import ground_of
from overfly.imaging.grid import KM_PER_DEG, MAX_ACROSS_KM, MAX_EMPTY_PIXELS, Bounds, union, wrap_lon
from overfly.model.jobs.job import DEFAULT_DEADLINE_S, DOWNLINK, PRODUCT, Job, Outline, Step, beside
from overfly.model.jobs.job_format import MAX_OUTLINE_POSITIONS, MAX_STEPS
from overfly.model.jobs.missing_ground import as_parameters
from overfly.orders.areas import Tile
from overfly.orders.order import Order
from overfly.orders.parts import Cut
from overfly.orders.recipes import TILE_MB, Terms

Box = tuple[float, float, float, float]
_LEAST_MARGIN_DEG = 0.0002


def box_around(boxes: Sequence[Box]) -> Bounds:
    return union(
        [Bounds(west, south, east + 360 * (east < west), north) for west, south, east, north in boxes]
    )


def fits_one_picture(boxes: Sequence[Box], terms: Terms, usual_m: float) -> bool:
    """Return whether one image can show these parts at their own resolution. `usual_m` is that at `TILE_MB`."""
    box = box_around(boxes)
    pixels = box.ground * (1000 * KM_PER_DEG / usual_m) ** 2 * terms.tile_mb / TILE_MB
    is_near = max(box.sides_deg) * KM_PER_DEG <= MAX_ACROSS_KM
    return 1 < len(boxes) <= MAX_STEPS - 2 and is_near and pixels <= MAX_EMPTY_PIXELS


def outline_around(tiles: Sequence[Tile]) -> Outline:
    """Return the ground of these tiles in as few positions as a step may have. Intricate ground is widened for that."""
    if not tiles:
        return ()

    def in_one_piece(positions: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.array([(beside(lon, tiles[0].lon), lat) for lon, lat in positions])

    ground = shown = shapely.union_all([shapely.transform(ground_of(it), in_one_piece) for it in tiles])
    margin_deg = _LEAST_MARGIN_DEG
    while shapely.get_num_coordinates(shown) > MAX_OUTLINE_POSITIONS:
        shown = ground.simplify(margin_deg / 2).buffer(margin_deg, quad_segs=1).simplify(margin_deg / 2)
        margin_deg *= 2
    rings = shapely.get_rings(shapely.get_parts(shown))
    return tuple(
        tuple((wrap_lon(lon), min(max(lat, -90), 90)) for lon, lat in ring.coords[:-1]) for ring in rings
    )


def missing_ground(order: Order, cuts: Sequence[Cut]) -> Outline:
    """Return the ground of the parts that have no product."""
    lacking = (cut for part, cut in zip(order.parts, cuts, strict=True) if part.status != "delivered")
    return outline_around([tile for cut in lacking for tile in cut.tiles])


def joining_job(order: Order, missing: Outline) -> Job:
    assert order.joined is not None
    parts = ((number, part) for number, part in enumerate(order.parts, 1) if part.status == "delivered")
    inputs = [Step(f"part{number}", PRODUCT, job=part.job) for number, part in parts]
    steps = (
        *inputs,
        Step("mosaic", "mosaic", tuple(it.id for it in inputs), parameters=as_parameters(missing)),
        Step(DOWNLINK, DOWNLINK, ("mosaic",)),
    )
    return Job(order.joined.job, steps, order.terms.priority, max(order.terms.deadline_s, DEFAULT_DEADLINE_S))
