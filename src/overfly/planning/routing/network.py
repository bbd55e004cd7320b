"""The network on which routes are sought and reserved: its contacts, guard times and costs, and the search tree."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.frontier import Frontier, new_frontier
from overfly.contacts.plan import ContactTable
from overfly.orbits.kernel import inlined_kernel
from overfly.planning.problem.problem import Problem
from overfly.planning.problem.stations import Stations, station_prices
from overfly.resources.timelines import NEVER, Ints

_LONGEST_BOOKING_S = 300
"""A booked pass leaves a margin for about this much of a product's airtime at most. A larger one takes several."""

KEY, ARRIVAL, LEAVES, CONTACT, PARENT, SINCE, AIRTIME, SLOWEST, PAID = range(9)
"""The columns of a node's row in the search tree.

KEY is the `lateness` of its ARRIVAL plus the route's costs. The batch LEAVES the PARENT node over CONTACT, which is -1
for a source. SINCE is the earliest that the batch could be on this node. AIRTIME is the route's total time on
contacts, and SLOWEST is the time of its longest hop. PAID is what it costs at the stations' prices.
"""


class BookingRules(NamedTuple):
    """The times that a booked pass must allow for."""

    commanded_s: Ints
    """For each satellite, when it can have the plan's command."""
    pointing_s: int
    slack_s: int
    repoint_s: int


class Network(NamedTuple):
    """All that a route search needs: the contacts, the guard times and costs, and its working memory."""

    contacts: ContactTable
    usable: NDArray[np.bool_]
    satellites: int
    stations: Stations
    prices: NDArray[np.float64]
    """What it costs to use each station, indexed by use and node: see `station_prices`."""
    resources: Ints
    """The number of each node's first resource of each kind, indexed by kind and node: see `Resources.first`."""
    parts_per_mb: NDArray[np.float64]
    open_guard_s: int
    close_guard_s: int
    stretch: float
    """The share of a piece's wait for its slot's end that is left free before the contact closes: see `last_end_s`."""
    hop_guard_s: int
    stall_s: int
    hold_until_s: int
    """The time until which storage is reserved at a relay, or for a backup."""
    mb_per_mbit: float
    """The MB of job data that a link carries per megabit of capacity, after the share set aside for control traffic."""
    booking_cost_s: int
    hop_cost_s: int
    airtime_cost: float
    """The costs of a booked pass, of a hop and of a second of link time, all in seconds of this job's latency."""
    weight: float
    """How many seconds of this job's latency one unit of the stations' prices is worth."""
    booking: BookingRules
    max_nodes: int
    """A search stops after this many nodes so that a large fleet is no slower.

    One whose goal is on the ground goes on until it has some route.
    """
    longest_wait_s: int
    """No route waits longer than this at a relay for a contact to open."""
    tree: Ints
    """The result of the last search: a row for each node, with its arrival time and the hop that reached it."""
    reached: Ints
    """The number of nodes that the last search reached, and then those nodes. The KEY of all others is NEVER."""
    frontier: Frontier
    wanted: NDArray[np.bool_]
    """For each node, and last for the ground, whether it is a station that the last search looked for."""


def network_for(problem: Problem, start_s: int, end_s: int) -> Network:
    """Return the network of the contacts from `start_s` to `end_s`, in which links cost nothing yet."""
    settings, policy, expected = problem.fleet.settings, problem.policy, problem.graph.expectations
    product_s = 8 * expected.sizes_mb[problem.graph.job.product] / problem.fleet.ground_link.down_mbps
    overrun_s = expected.closing_s + round(expected.stretch * min(product_s, _LONGEST_BOOKING_S))
    return Network(
        contacts=expected.at_booked_rates(problem.contacts.table(start_s, end_s)),
        usable=problem.usable,
        satellites=problem.satellites,
        stations=problem.stations,
        prices=station_prices(
            problem.fleet, problem.contacts, problem.ledger, start_s, is_ahead=problem.is_ahead
        ),
        resources=problem.ledger.resources.first,
        parts_per_mb=problem.ledger.resources.parts_per_mb,
        open_guard_s=math.ceil(problem.guards.open_s),
        close_guard_s=math.ceil(problem.guards.close_s) + expected.closing_s,
        stretch=expected.stretch,
        hop_guard_s=problem.hop_guard_s,
        stall_s=policy.transfers.stall_s,
        hold_until_s=problem.hold_until_s,
        mb_per_mbit=(1 - settings.control_share) / 8,
        booking_cost_s=0,
        hop_cost_s=0,
        airtime_cost=0.0,
        weight=0.0,
        booking=BookingRules(
            commanded_s=problem.commanded_s,
            pointing_s=math.ceil(problem.fleet.pointing_s),
            slack_s=max(policy.transfers.booking_slack_s, math.ceil(problem.guards.close_s)) + overrun_s,
            repoint_s=max(1, math.ceil(problem.fleet.ground_link.repoint_s)),
        ),
        max_nodes=NEVER,
        longest_wait_s=NEVER,
        tree=np.full((problem.ground + 1, PAID + 1), NEVER),
        reached=np.zeros(problem.ground + 2, np.int64),
        frontier=new_frontier(problem.ground + 1),
        wanted=np.zeros(problem.ground + 1, np.bool_),
    )


@inlined_kernel
def airtime_s(size_mb: float, mbps: float, mb_per_mbit: float) -> int:
    return max(1, math.ceil(size_mb / (mbps * mb_per_mbit)))


@inlined_kernel
def last_end_s(close_s: int, since_s: int, stretch: float) -> int:
    """Return the latest end of a slot that is over by `close_s` even if its wait from `since_s` is `stretch` longer."""
    return close_s - int(max(0, close_s - since_s) * stretch / (1 + stretch))
