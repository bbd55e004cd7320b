"""Finds and reserves time on the lines between stations, in a fleet whose file limits them.

A hop over a line takes the same slot on the sender's line out and on the receiver's line in. A line is always open, so
only other reservations hold it up. A fast line is reserved as several slower lanes: see `Capabilities`.

First plans book the lines tens of minutes ahead, and a repair needs them at once. So the last part of every period is
kept for repairs and urgent jobs. It is the same part on all lines, so that they find both ends free together. While
lost products need the lines, most of each period is kept from all new jobs in the same way, and from repairs for as
long as those products are expected to take slots.
"""

import math

from overfly.orbits.kernel import inlined_kernel, lean_kernel
from overfly.planning.problem.stations import Stations
from overfly.planning.routing.network import Network
from overfly.resources import timelines as tl
from overfly.resources.kinds import LINE_IN, LINE_OUT
from overfly.resources.timelines import NEVER, Timelines, first_gap_among, reserve_first_gap

LINE = NEVER
"""What stands in place of a row of the contact table, for a hop over a line."""


@inlined_kernel
def line_time_s(net: Network, size_mb: float) -> int:
    return max(1, math.ceil(size_mb / net.stations.lane_mb_per_s))


@inlined_kernel
def _first_open_s(stations: Stations, from_s: int, length_s: int) -> int:
    """Return the earliest start from `from_s` of a slot that stays clear of the time which is kept from this plan."""
    left_s = stations.period_s - from_s % stations.period_s
    is_in_span = stations.kept_from_s < from_s + length_s and from_s < stations.kept_until_s
    if stations.kept_s and is_in_span and left_s < length_s + stations.kept_s:
        return min(from_s + left_s, stations.kept_until_s)
    return from_s


@lean_kernel
def first_line_slot(
    net: Network, timelines: Timelines, sender: int, receiver: int, from_s: int, length_s: int, limit_s: int
) -> int:
    """Return the earliest start from `from_s` at which both stations' lines are free for `length_s`, or else NEVER."""
    busy, lanes = timelines.busy, net.stations.lanes
    line_out, line_in = net.resources[LINE_OUT, sender], net.resources[LINE_IN, receiver]
    while from_s != NEVER:
        open_s = _first_open_s(net.stations, from_s, length_s)
        in_s = first_gap_among(busy, line_in, lanes, open_s, length_s, limit_s)[1]
        from_s = first_gap_among(busy, line_out, lanes, in_s, length_s, limit_s)[1]
        if from_s == open_s:
            break
    return from_s


@lean_kernel
def reserve_line(
    net: Network, timelines: Timelines, step: int, sender: int, receiver: int, start_s: int, end_s: int
) -> bool:
    """Reserve both stations' lines. Return whether they are free. If not, the caller must undo what was reserved."""
    for first in (net.resources[LINE_OUT, sender], net.resources[LINE_IN, receiver]):
        lane = first_gap_among(timelines.busy, first, net.stations.lanes, start_s, end_s - start_s, end_s)[0]
        if reserve_first_gap(timelines, lane, start_s, end_s - start_s, end_s, tl.LINE, step) == NEVER:
            return False
    return True
