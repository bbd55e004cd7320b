"""The most real bytes that a message, a piece or a step's data may have.

Plans and stores count modelled megabytes, which are whatever a piece's label says. A member that has been taken over
can put any bytes under any label, so the real ones have limits of their own. Each is far above what the figures in the
fleet file lead to, since a raster has a least size, a product has tiles and overviews, and a plug-in may return more.

What plug-ins in a row return in excess multiplies, so in a fleet with plug-ins a step may read more, and a job that
could outgrow even that is refused. No piece grows, since a node must make each durable within a fixed time
(`store_deadline_s`). The output is cut into more.
"""

import math
from collections.abc import Mapping, Sequence

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import BUILT_IN_OPS, Fleet, OpCost, Settings
from overfly.model.jobs.job import CAPTURE, DOWNLINK, Step

WHOLE_BYTES = 512_000_000
"""The most that is read into memory as an output that is said not to be large."""
MOST_STEP_BYTES = 32_000_000_000
"""The most that a step may be planned to read, or to write, in a fleet whose stations run steps."""
WAITING_BYTES = 128_000_000
"""A queue of messages that may be lost takes no more once it has this much."""

SIZE_LIMIT = 1.25
"""How many times its declared size a plug-in's result may be, unless the fleet file says."""

DETECTIONS_BYTES = 500_000
"""However little is declared, a detector may return so much for each capture. What it finds does not shrink with the
pixels that it is given."""

_LEAST_BYTES = 16_384
"""However little is declared, a plug-in may return a small raster."""
_LABEL_BYTES = 16_000_000
_STEP_SLACK_BYTES = 64_000_000
_GROWTH = 8
"""Data may be this many times its planned size."""
_TILE_PIXELS = 512 * 512
_HEADER_BYTES, _EDGE_BYTES, _CORNER_BYTES = 256_000, 4500, 3_000_000
"""The first also covers a small sparse product's tiles. The second is times the square root of an image's bytes."""


def output_bytes(settings: Settings, size_mb: float) -> int:
    """Return about how many real bytes an output has that is no product."""
    return math.ceil(1e6 * size_mb / settings.byte_scale)


def finds_bytes(cost: OpCost) -> int:
    """Return how many real bytes a detector may return for each capture, however few pixels that has."""
    return max(DETECTIONS_BYTES, round(1e6 * (cost.finds_mb or 0)))


def product_bytes(settings: Settings, size_mb: float, op: str = "mosaic") -> int:
    """Return how many real bytes to allow for a product.

    Overviews add a third. Each image is padded to whole tiles along two edges, which makes one that is just over a
    tile four times as large. The product of the operation `change` has a fifth band.
    """
    image_bytes = output_bytes(settings, size_mb * (1.25 if op == "change" else 1))
    growth = 4.5 if image_bytes > _TILE_PIXELS else 2
    padded_bytes = 4 / 3 * image_bytes + _EDGE_BYTES * math.sqrt(image_bytes) + _CORNER_BYTES
    return _HEADER_BYTES + math.ceil(min(growth * image_bytes, padded_bytes))


def bundle_bytes(settings: Settings) -> int:
    """Return the size of the largest bundle that a radio takes."""
    return int(32e6 + 2e6 * settings.piece_mb / settings.byte_scale)


def fragments_for(settings: Settings, size_bytes: int, planned_count: int) -> int:
    """Return into how many fragments to cut each planned piece of an output, so that all are well within a bundle."""
    most_bytes = max(bundle_bytes(settings) / 4, 2e6 * settings.piece_mb / settings.byte_scale)
    return max(1, math.ceil(size_bytes / planned_count / most_bytes))


def message_bytes(fleet: Fleet) -> int:
    """Return the size of the largest message that a plain station may send."""
    return _LABEL_BYTES + bundle_bytes(fleet.settings)


def step_bytes(fleet: Fleet, planned_mb: float) -> float:
    """Return what a step may read or write on any host, where its plan expects `planned_mb`."""
    slack_bytes = _GROWTH * bundle_bytes(fleet.settings) if fleet.has_plug_ins else _STEP_SLACK_BYTES
    return slack_bytes + _GROWTH * 1e6 * planned_mb / fleet.settings.byte_scale


def check_growth(steps: Sequence[Step], sizes_mb: Mapping[str, float], fleet: Fleet) -> None:
    """Raise `InputError` if plug-ins that keep to their `size_limit` could give a step more than it may read."""
    most_bytes = {step: float(output_bytes(fleet.settings, size_mb)) for step, size_mb in sizes_mb.items()}
    origins: dict[str, set[str]] = {}
    for step in steps:
        origins[step.id] = set[str]().union(*(origins[it] for it in step.inputs)) or {step.id}
    for step in (step for step in steps if step.op in fleet.ops and step.inputs):
        input_bytes, cost = sum(most_bytes[source] for source in step.inputs), fleet.ops[step.op]
        if input_bytes > (readable := step_bytes(fleet, sum(sizes_mb[source] for source in step.inputs))):
            raise InputError(
                f"step {step.id!r}: by their `size_limit`, the plug-ins before it may give it {input_bytes / 1e6:,.0f} "
                f"MB, and a node reads {readable / 1e6:,.0f} MB for it; use fewer in a row, or have an operator lower "
                "their `size_limit` and raise their `output_ratio`"
            )
        excess = 1 if step.op in BUILT_IN_OPS else cost.size_limit or SIZE_LIMIT
        least = finds_bytes(cost) * len(origins[step.id]) if cost.yields == "detections" else _LEAST_BYTES
        most_bytes[step.id] = excess * max(input_bytes * cost.output_ratio, least)


def check_step_sizes(steps: Sequence[Step], sizes_mb: Mapping[str, float], fleet: Fleet) -> None:
    """Raise `InputError` if a station might have to hold a step's data in memory, and that is beyond reason."""
    for step in (step for step in steps if fleet.ground and step.op not in (CAPTURE, DOWNLINK)):
        size_mb = max(sizes_mb[step.id], sum(sizes_mb[source] for source in step.inputs))
        if (size_bytes := output_bytes(fleet.settings, size_mb)) > MOST_STEP_BYTES:
            raise InputError(
                f"step {step.id!r}: it would hold {size_bytes / 1e6:,.0f} MB of real data in memory, and a step may "
                f"read or write {MOST_STEP_BYTES / 1e6:,.0f} MB; split the job"
            )


def job_bytes(fleet: Fleet, outputs_mb: float) -> float:
    """Return the most that a station is to keep of a job: every output several times over, for other attempts too."""
    return step_bytes(fleet, outputs_mb)
