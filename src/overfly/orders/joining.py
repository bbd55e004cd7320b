"""The job that joins the products of an order's parts into one picture, on a fleet with processors on the ground."""

from collections.abc import Sequence

from overfly.imaging.grid import KM_PER_DEG, MAX_ACROSS_KM, MAX_EMPTY_PIXELS, Bounds, union
from overfly.model.jobs.job import DEFAULT_DEADLINE_S, DOWNLINK, PRODUCT, Job, Step
from overfly.model.jobs.job_format import MAX_STEPS
from overfly.orders.order import Order
from overfly.orders.recipes import TILE_MB, Terms

Box = tuple[float, float, float, float]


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


def joining_job(order: Order) -> Job:
    assert order.joined is not None
    parts = ((number, part) for number, part in enumerate(order.parts, 1) if part.status == "delivered")
    inputs = [Step(f"part{number}", PRODUCT, job=part.job) for number, part in parts]
    steps = (
        *inputs,
        Step("mosaic", "mosaic", tuple(it.id for it in inputs)),
        Step(DOWNLINK, DOWNLINK, ("mosaic",)),
    )
    return Job(order.joined.job, steps, order.terms.priority, max(order.terms.deadline_s, DEFAULT_DEADLINE_S))
