"""What the stations offer to one plan, and the prices of their passes, lines and processors.

A job that is finished on the ground sends down all its tiles and not only its product, and most of them then cross a
line. There is room for only some jobs to do that. So each station's passes, line and processors have prices that rise
with their *backlog*, the time that is reserved on them in the hour in which the job would use them. The jobs that gain
most can pay that, and the others are merged in orbit. See `journal/finishing-on-the-ground.md`.

Without `[ground]` in the fleet file, passes cost the same as crosslinks, and there is nothing else to price.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.resources.kinds import LINE_IN, LINE_OUT, PROCESSOR, TRANSMITTER
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import NEVER, Ints

PASSING, BOOKING, SENDING, RECEIVING, PROCESSING = range(5)
"""The rows of `station_prices`: a second of a pass, the idle time around a booked pass, a second of a lane of the line
out and of the line in, and a second of a processor.
"""


class Stations(NamedTuple):
    """The stations, as compiled code sees them. The arrays are indexed by node."""

    lanes: int
    """How many lanes each line has. It is 0 if the lines are not limited, and all stations then count as one node."""
    lane_mb_per_s: float
    period_s: int
    kept_s: int
    """The plan may not use the lines in the last `kept_s` of each period: see `routing/lines.py`."""
    kept_from_s: int
    kept_until_s: int
    """That holds only between these times."""
    can_process: bool
    """Whether any station that the plan may use has a processor."""
    speedup: NDArray[np.float64]
    """How fast each node runs a step, as in `Resources`."""
    processors: Ints
    """How many processors the plan may use on each node."""
    is_site: NDArray[np.bool_]
    """Which stations a route may end at, if its goal is the ground."""


def stations_for(
    fleet: Fleet,
    ledger: Ledger,
    usable: NDArray[np.bool_],
    kept_share: float,
    kept_span_s: tuple[float, float],
) -> Stations:
    """Return the stations as a plan finds them that may use only the `usable` nodes, and not `kept_share` of a line."""
    resources, is_site = ledger.resources, np.zeros_like(usable)
    processors = resources.count[PROCESSOR] * usable
    is_site[[fleet.index[site] for site in fleet.working_stations.intersection(fleet.sites)]] = True
    lanes, can_process = int(resources.count[LINE_IN, -1]), bool(processors[len(fleet.satellites) :].any())
    lane_mb_per_s = fleet.line_mbps / 8 / max(lanes, 1)
    period_s, kept_s = fleet.kept_line_time_s(kept_share)
    period_s, kept_s = min(period_s, NEVER), min(kept_s, NEVER // 2)
    from_s, until_s = (int(min(time_s, NEVER)) for time_s in kept_span_s)
    return Stations(
        lanes,
        lane_mb_per_s,
        period_s,
        kept_s,
        from_s,
        until_s,
        can_process,
        resources.speedup,
        processors,
        is_site & usable,
    )


def station_prices(
    fleet: Fleet, contacts: ContactPlan, ledger: Ledger, from_s: int, *, is_ahead: bool
) -> NDArray[np.float64]:
    """Return what it costs to use each station, for a job whose data begins to move at `from_s`.

    The prices are in the units of the objective, and indexed by use and node. A pass also pays the price of link time.
    """
    prices = np.zeros((PROCESSING + 1, len(fleet.names)))
    if not fleet.working_stations:
        return prices
    policy, resources, satellites = fleet.policy.stations, ledger.resources, len(fleet.satellites)
    count, until_s = resources.count[:, satellites:], from_s + policy.span_s

    def rise(stations: Ints, reserved_s: Ints, units: Ints) -> NDArray[np.float64]:
        """Return the factor on a price at each station, whose `units` of a resource have these reservations."""
        backlog_s = np.bincount(stations - satellites, reserved_s, len(units)) / np.maximum(units, 1)
        return np.asarray((backlog_s / policy.backlog_s) ** 2)

    def own(kind: int) -> tuple[Ints, Ints]:
        """Return the station of each resource of a kind on the ground, and the seconds that are reserved of it."""
        first = resources.first[kind, satellites:]
        numbers = np.arange(count[kind].sum()) + first[count[kind] > 0][:1].sum()
        span_s = np.full_like(numbers, from_s), np.full_like(numbers, until_s)
        return resources.node[numbers], ledger.reserved_s(numbers, *span_s)

    bookable = np.array([contacts.bookable_antennas[station.name] for station in fleet.stations])
    idle_s = fleet.policy.transfers.booking_slack_s + fleet.ground_link.repoint_s
    standing = _standing_passes(fleet, contacts, ledger, from_s, until_s)
    prices[PASSING, satellites:] = policy.pass_time * rise(*standing, count[TRANSMITTER] - bookable)
    prices[BOOKING, satellites:] = policy.antenna_time * idle_s * rise(*own(TRANSMITTER), bookable)
    line_time = policy.ahead_line_time if is_ahead else policy.line_time
    for use, kind in ((SENDING, LINE_OUT), (RECEIVING, LINE_IN)):
        prices[use, satellites:] = line_time / count[kind] * rise(*own(kind), count[kind])
    prices[PROCESSING, satellites:] = policy.processor_time * rise(*own(PROCESSOR), count[PROCESSOR])
    return prices


def _standing_passes(
    fleet: Fleet, contacts: ContactPlan, ledger: Ledger, from_s: int, until_s: int
) -> tuple[Ints, Ints]:
    """Return the station of each standing pass in this span, and how many of its seconds are reserved.

    They are reserved on the satellite's ground radio, which is the last of its transmitters.
    """
    table, resources = contacts.table(from_s, until_s), ledger.resources
    rows = np.arange(table.first[len(fleet.satellites)], table.first[len(fleet.names)])
    rows = rows[(table.end_s[rows] > from_s) & (table.start_s[rows] < until_s)]
    radios = (resources.first[TRANSMITTER] + resources.count[TRANSMITTER] - 1)[table.peer[rows]]
    span_s = (
        np.clip(times_s[rows], from_s, until_s).astype(np.int64) for times_s in (table.start_s, table.end_s)
    )
    return np.searchsorted(table.first, rows, "right") - 1, ledger.reserved_s(radios, *span_s)


def least_line_cost(stations: Stations, prices: NDArray[np.float64], size_mb: float) -> float:
    """Return about what it costs to send `size_mb` from one site to another, at the least."""
    if not stations.is_site.any():
        return 0
    per_s = prices[[SENDING, RECEIVING]][:, stations.is_site].min(axis=1).sum()
    return float(per_s * size_mb / stations.lane_mb_per_s)
