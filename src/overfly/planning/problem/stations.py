"""What the stations offer to one plan, and the prices of their passes, lines and processors.

A job that is finished on the ground sends down all its tiles and not only its product, and most of them then cross a
line. There is room for only some jobs to do that. So each of these resources has a price that rises with its *backlog*,
the time that is reserved on it in the next hours. The jobs that gain most from them can pay it, and the others are
merged in orbit. See `journal/finishing-on-the-ground.md`.

Without `[ground]` in the fleet file, passes cost the same as crosslinks, and there is nothing else to price.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleet import Fleet
from overfly.resources.kinds import LINE_IN, LINE_OUT, PROCESSOR, TRANSMITTER
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import Ints

PASSING, BOOKING, SENDING, RECEIVING, PROCESSING = range(5)
"""The rows of `Stations.prices`: a second of a pass, the idle time around a booked pass, a second of a lane of the line
out and of the line in, and a second of a processor.
"""


class Stations(NamedTuple):
    """The stations, as compiled code sees them. The arrays are indexed by node."""

    lanes: int
    """How many lanes each line has. It is 0 if the lines are not limited, and all stations then count as one node."""
    lane_mb_per_s: float
    can_process: bool
    """Whether any station that the plan may use has a processor."""
    speedup: NDArray[np.float64]
    """How fast each node runs a step, as in `Resources`."""
    processors: Ints
    """How many processors the plan may use on each node."""
    is_site: NDArray[np.bool_]
    """Which stations a route may end at, if its goal is the ground."""
    prices: NDArray[np.float64]
    """The costs of using each station, in the units of the objective. A pass also pays the price of link time."""


def stations_for(fleet: Fleet, ledger: Ledger, usable: NDArray[np.bool_], from_s: float) -> Stations:
    """Return the stations as a plan finds them that starts at `from_s`, and may use only the `usable` nodes."""
    processors, is_site = ledger.resources.count[PROCESSOR] * usable, np.zeros_like(usable)
    prices = np.zeros((PROCESSING + 1, len(usable)))
    if fleet.ground is None:
        return Stations(0, 0.0, False, ledger.resources.speedup, processors, is_site, prices)
    is_site[[fleet.index[site] for site in fleet.product_sites]] = True
    satellites, lanes = len(fleet.satellites), int(ledger.resources.count[LINE_IN, -1])
    prices[:, satellites:] = _prices(fleet, ledger, from_s)
    lane_mb_per_s, can_process = fleet.ground.backhaul_mbps / 8 / lanes, bool(processors[satellites:].any())
    speedup = ledger.resources.speedup
    return Stations(lanes, lane_mb_per_s, can_process, speedup, processors, is_site & usable, prices)


def least_line_cost(stations: Stations, size_mb: float) -> float:
    """Return about what it costs to send `size_mb` from one site to another, at the least."""
    if not stations.is_site.any():
        return 0
    per_s = stations.prices[[SENDING, RECEIVING]][:, stations.is_site].min(axis=1).sum()
    return float(per_s * size_mb / stations.lane_mb_per_s)


def _prices(fleet: Fleet, ledger: Ledger, from_s: float) -> NDArray[np.float64]:
    """Return the rows of prices, with a column for each station."""
    policy, resources, satellites = fleet.policy.stations, ledger.resources, len(fleet.satellites)
    reserved_s = ledger.reserved_s(from_s, from_s + fleet.policy.backlog.span_s)
    total_s = np.concatenate(([0], np.cumsum(reserved_s)))

    def rise(backlog_s: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray(np.minimum(backlog_s / policy.backlog_s, policy.most) ** policy.power)

    def own_rise(kind: int) -> NDArray[np.float64]:
        first, count = resources.first[kind, satellites:], resources.count[kind, satellites:]
        return rise((total_s[first + count] - total_s[first]) / np.maximum(count, 1))

    # Every pass reserves its satellite's ground radio, which is the last of its transmitters.
    radios = (resources.first[TRANSMITTER] + resources.count[TRANSMITTER] - 1)[:satellites]
    antennas = resources.count[TRANSMITTER, satellites:]
    passing = policy.pass_time * rise(np.full(len(antennas), reserved_s[radios].sum() / antennas.sum()))
    idle_s = fleet.policy.transfers.booking_slack_s + fleet.ground_link.repoint_s
    lane = policy.line_time / resources.count[LINE_IN, satellites:]
    lines = lane * own_rise(LINE_OUT), lane * own_rise(LINE_IN)
    return np.array([passing, passing * idle_s, *lines, policy.processor_time * own_rise(PROCESSOR)])
