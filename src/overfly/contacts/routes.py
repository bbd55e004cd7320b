"""Finds the earliest route between two nodes on the contact plan, ignoring reservations (contact graph routing).

A route honours the guard times and never passes through a station. Each hop costs some extra seconds, so that of two
routes that arrive at about the same time the shorter wins. The next few hours are searched first, and the rest of a
day only if that fails.

A command may be up to `command_guard_s` late anywhere on its way, and one that missed a contact could be minutes late.
So a route from the ground uses only contacts that stay open that long after the command is due to cross them.
"""

import math
from collections.abc import Collection
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.avoided import Avoided
from overfly.contacts.cone import mark_cone
from overfly.contacts.frontier import new_frontier
from overfly.contacts.plan import MAX_LOOKAHEAD_S, ContactPlan, SearchTable
from overfly.contacts.search import (
    ANY_STATION,
    ARRIVAL_S,
    CLOSE_GUARD_S,
    COLUMNS,
    COST_S,
    EVERY_SATELLITE,
    MARK,
    UNREACHED,
    search,
)
from overfly.contacts.table import tabulate
from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.jobs.plan import CommandRoute, Hop, Route
from overfly.orbits.kernel import Floats

HOP_CHARGE_S = 15.0
_NOBODY = np.empty(0, np.int64)


class Reach:
    """The earliest routes and arrival times at all satellites, for a command that leaves the ground at a given time."""

    def __init__(
        self, fleet: Fleet, arrival_s: Floats, labels: NDArray[np.int64], times: Floats, size_mb: float
    ) -> None:
        self.size_mb = size_mb
        """How much data each hop has time for. With 0, commands must cross within their guard time."""
        self.arrival_s = arrival_s
        """The arrival time at each node, or infinity where there is no route."""
        self._fleet, self._labels, self._times = fleet, labels, times

    def command_route(self, name: str) -> CommandRoute | None:
        node = self._fleet.index[name]
        if self.arrival_s[node] == math.inf:
            return None
        return CommandRoute(*_trace(self._fleet.names, self._labels, self._times, node))


class _Labels:
    """The working arrays of a route search. Results are copied out of them, so all routers in a process share them."""

    def __init__(self, nodes: int) -> None:
        self.numbers = np.zeros((nodes, COLUMNS), np.int64)
        self.times = np.zeros((nodes, COLUMNS))
        self.frontier = new_frontier(nodes)
        self.searches = 0


_shared_labels = lru_cache(maxsize=8)(_Labels)


class Router:
    """Searches the contact plan for routes. It is not thread-safe."""

    def __init__(self, fleet: Fleet, plan: ContactPlan, hop_charge_s: float = HOP_CHARGE_S) -> None:
        settings = fleet.settings
        self._fleet, self._plan = fleet, plan
        self._megabits_per_mb = 8 / (1 - settings.control_share)
        guards = (settings.open_guard_s, settings.close_guard_s, settings.hop_guard_s, hop_charge_s)
        self._guards, self._command_guards = np.array(guards, np.float64), np.array(guards, np.float64)
        self._command_guards[CLOSE_GUARD_S] = max(settings.close_guard_s, settings.command_guard_s)
        self._near: SearchTable | None = None
        self._avoided = Avoided()

    @property
    def _labels(self) -> _Labels:
        return _shared_labels(len(self._fleet.names))

    def route(
        self, source: str, destination: str, at_s: float, size_mb: float = 0.0, avoid: Collection[str] = ()
    ) -> Route | None:
        """Return the earliest route from `source` to `destination`, which is a node or GROUND, leaving from `at_s` on.

        Return None if there is no route, and an empty route if the source is the destination.
        """
        if destination in avoid and destination != source:
            return None
        goal = ANY_STATION if destination == GROUND else self._fleet.index.get(destination)
        if goal is None:  # It has joined in a version that this node has yet to hear of.
            return None
        node = self._search(self._fleet.index[source], goal, at_s, math.inf, size_mb, self._numbers(avoid))
        return None if node == UNREACHED else self._trace(node)[1]

    def to_satellite(self, name: str, at_s: float, avoid: Collection[str] = ()) -> CommandRoute | None:
        """Return the route that gets a command from any station to satellite `name` first, or None if there is none."""
        if name in avoid:
            return None
        node = self._fleet.index[name]
        return CommandRoute(*self._trace(node)) if self._search_up(node, at_s, self._numbers(avoid)) else None

    def word_s(self, node: int, at_s: float) -> float:
        """Return when the route `to_satellite` would arrive at the node of this number, or else infinity."""
        return self._labels.times.item(node, ARRIVAL_S) if self._search_up(node, at_s, _NOBODY) else math.inf

    def from_ground(
        self, at_s: float, avoid: Collection[str] = (), until_s: float | None = None, size_mb: float = 0
    ) -> Reach:
        """Return the earliest route from the ground at `at_s` to each satellite that is reachable by `until_s`."""
        labels, avoided = self._labels, self._numbers(avoid)
        until_s = math.inf if until_s is None else until_s
        self._search(ANY_STATION, EVERY_SATELLITE, at_s, until_s, size_mb, avoided)
        settled = labels.numbers[:, MARK] == 2 * labels.searches + 1
        arrival_s = np.where(settled, labels.times[:, ARRIVAL_S], math.inf)
        arrival_s[avoided] = math.inf
        return Reach(self._fleet, arrival_s, labels.numbers.copy(), labels.times.copy(), size_mb)

    def _numbers(self, names: Collection[str]) -> NDArray[np.int64]:
        return self._avoided.numbers(names, self._fleet.index) if names else _NOBODY

    def _trace(self, node: int) -> tuple[str, Route]:
        return _trace(self._fleet.names, self._labels.numbers, self._labels.times, node)

    def _near_table(self, at_s: float) -> SearchTable:
        near = self._near
        if near is None or not near.from_s <= at_s < near.renew_s or near.digest != self._plan.almanac.digest:
            near = self._near = self._plan.near(at_s)
        return near

    def _search_up(self, node: int, at_s: float, avoided: NDArray[np.int64]) -> bool:
        if self._search_cone(node, at_s, avoided):
            return True
        return node == self._search(ANY_STATION, node, at_s, math.inf, 0, avoided)

    def _search_cone(self, goal: int, at_s: float, avoided: NDArray[np.int64]) -> bool:
        """Search for the best route from the ground to `goal`, using only the nodes that can reach `goal` soon.

        The cone grows until it is sure to include the best route. Return whether that route was found, in which case
        `_trace` can read it.
        """
        labels, cost_s = self._labels, float(at_s)
        first, peer, start_s, end_s, _, _, longest_s, _ = self._near_table(at_s).contacts
        while True:
            labels.searches += 1
            by_s = mark_cone(
                first, peer, start_s, end_s, longest_s,
                self._command_guards, len(self._fleet.satellites), avoided, labels.numbers, labels.times,
                labels.searches, goal, float(at_s), cost_s,
            )  # fmt: skip
            if by_s == math.inf:
                return False
            if goal != self._search(ANY_STATION, goal, at_s, by_s, 0, avoided, labels.searches):
                cost_s = 2 * by_s - at_s
            elif (cost_s := labels.times[goal, COST_S]) <= by_s:
                return True

    def _search(
        self,
        source: int,
        goal: int,
        at_s: float,
        until_s: float,
        size_mb: float,
        avoided: NDArray[np.int64],
        cone: int = 0,
    ) -> int:
        labels, table = self._labels, self._near_table(at_s)
        guards = self._command_guards if source == ANY_STATION else self._guards
        until_s = min(until_s, at_s + MAX_LOOKAHEAD_S)
        while True:
            labels.searches += 1
            first, peer, start_s, end_s, mbps, _, longest_s, _ = table.contacts
            limit_s, megabits = float(min(until_s, table.until_s)), size_mb * self._megabits_per_mb
            node = search(
                first, peer, start_s, end_s, mbps, longest_s,
                guards, len(self._fleet.satellites), avoided, labels.numbers, labels.times, labels.frontier,
                labels.searches, source, goal, float(at_s), limit_s, megabits, cone,
            )  # fmt: skip
            if node != UNREACHED or until_s <= table.until_s:
                return node
            table = self._plan.far(at_s)


def _trace(names: tuple[str, ...], labels: NDArray[np.int64], times: Floats, node: int) -> tuple[str, Route]:
    """Read the route to `node` from a search's `labels` and `times`. Return its first node's name, and its hops."""
    hops = []
    _, parent, count, _, _ = labels[node].tolist()
    while count:
        opens_s, start_s, arrival_s, _, _ = times[node].tolist()
        hops.append(Hop(names[node], opens_s, start_s, arrival_s))
        node = parent
        _, parent, count, _, _ = labels[node].tolist()
    return names[node], tuple(hops[::-1])


def warm_up() -> None:
    """Compile or load the numba route searches. Call this before forking, so that no node's process has to."""
    none, labels = np.empty(0, np.int32), _Labels(1)
    first, peer, start_s, end_s, mbps, _, _, _ = tabulate(1, none, [none] * 5, 0)
    common = (0.0, np.zeros(4), 1, _NOBODY, labels.numbers, labels.times)
    search(first, peer, start_s, end_s, mbps, *common, labels.frontier, 1, 0, 0, 0.0, 0.0, 0.0, 0)
    mark_cone(first, peer, start_s, end_s, *common, 1, 0, 0.0, 0.0)
