"""The most real bytes that a message, a piece or a step's data may have.

Plans and stores count modelled megabytes, which are whatever a piece's label says. A member that has been taken over
can put any bytes under any label, so the real ones have limits of their own. Each is far above what the figures in the
fleet file lead to, since a raster has a least size, a product has tiles and overviews, and a plug-in may return more.

What plug-ins in a row return in excess multiplies, so in a fleet with plug-ins a step may read and write more. A radio
takes no more for that, since its node must make each piece durable within a fixed time (`store_deadline_s`).
"""

from overfly.model.fleet import Fleet, Settings
from overfly.model.plan import Plan

WHOLE_BYTES = 512_000_000
"""The most that is read into memory as an output that is said not to be large."""
WAITING_BYTES = 128_000_000
"""A queue of messages that may be lost takes no more once it has this much."""

_LABEL_BYTES = 16_000_000
_HEADER_BYTES = 1_000_000
"""What a bundle keeps for its piece's label and route."""
_STEP_SLACK_BYTES = 64_000_000
_GROWTH = 8
"""Data may be this many times its planned size."""


def bundle_bytes(settings: Settings) -> int:
    """Return the size of the largest bundle that a radio takes."""
    return int(32e6 + 2e6 * settings.piece_mb / settings.byte_scale)


def message_bytes(fleet: Fleet) -> int:
    """Return the size of the largest message that a plain station may send.

    All that it has to send has come through a radio, unless steps run on the ground.
    """
    return _LABEL_BYTES + bundle_bytes(fleet.settings) * (_GROWTH if fleet.ground else 1)


def step_bytes(fleet: Fleet, planned_mb: float) -> float:
    """Return the most that a step reads, or writes, where its plan expects `planned_mb`."""
    slack_bytes = _GROWTH * bundle_bytes(fleet.settings) if fleet.has_plug_ins else _STEP_SLACK_BYTES
    return slack_bytes + _GROWTH * 1e6 * planned_mb / fleet.settings.byte_scale


def job_bytes(fleet: Fleet, plan: Plan) -> float:
    """Return the most that a station is to keep of a job: every output several times over, for other attempts too."""
    return step_bytes(fleet, sum(task.size_mb for task in plan.tasks))


def travelling_bytes(
    fleet: Fleet, node: str, size_mb: float, count: int, *, is_product: bool, is_to_leave: bool
) -> int:
    """Return the most that other nodes would take of an output that `node` makes in `count` pieces.

    A line carries larger pieces than a radio, but they may not be stored in time. So no plan may count on that.
    """
    bundle, may_be_larger = bundle_bytes(fleet.settings), fleet.is_station(node) and not is_to_leave
    in_pieces = count * (_GROWTH * bundle if may_be_larger else bundle - _HEADER_BYTES)
    return min(in_pieces, WHOLE_BYTES) if is_product and not fleet.settings.is_large(size_mb) else in_pieces
