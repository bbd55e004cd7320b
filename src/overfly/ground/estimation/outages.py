"""Tracks the outages that operators have announced, and finds the plans and routes that conflict with them.

- A plan may use a node only if it stops needing the node before the outage, or is made after the outage. A restart
  loses the node's commands, and while a node is down ground control trusts no plan that counts on its return.
- A relay or a station is needed until the last piece has passed through it. A node that runs a step or keeps a copy is
  needed until the delivery.
- Both ends of a contact are needed from when it opens, even if that is before the plan's commands leave. A contact that
  one end has missed counts as broken for all of its length.
- A node that is leaving the fleet has an outage without end. Its removal waits for a plan that is about to finish.
- An announcement is not a fault. It makes no node count as down, and excuses no late job.
"""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from overfly.ground.records.schema import read_all
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import CommandRoute, Plan, Route
from overfly.model.operations.outage import PlannedOutage
from overfly.model.ports import Reads

OUTAGE = "outage/"
MARGIN_S = 120
"""The margin added before an outage, for the node's last telemetry to leave, and after it, for the node to start."""
MAX_OUTAGES = 1000
_FINISHING_S = 5400
"""A new plan would hardly empty a leaving node sooner than this."""


class _Need(NamedTuple):
    node: str
    until_s: float
    opens_s: float = math.inf
    """When the contact opens, if the node is needed for one."""


def key_of(outage: PlannedOutage) -> str:
    return f"{OUTAGE}{outage.node}/{outage.from_s + 0.0!r}"


async def read_outages(records: Reads) -> list[PlannedOutage]:
    return [codec.decode(entry.value, PlannedOutage) async for entry in read_all(records, OUTAGE)]


class Outages:
    """The leader's copy of the planned outages in the records."""

    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._of: dict[str, dict[float, PlannedOutage]] = {}

    def __iter__(self) -> Iterator[PlannedOutage]:
        return (outage for outages in self._of.values() for outage in outages.values())

    def add(self, outage: PlannedOutage) -> None:
        self._of.setdefault(outage.node, {})[outage.from_s] = outage

    def remove(self, outage: PlannedOutage) -> None:
        self._of.get(outage.node, {}).pop(outage.from_s, None)
        self._of = {node: outages for node, outages in self._of.items() if outages}

    def during(self, from_s: float, to_s: float) -> set[str]:
        return set(self._crossing((_Need(node, to_s) for node in self._of), from_s))

    def crossing(self, plan: Plan, now_s: float) -> dict[str, float]:
        """Return the nodes that have a planned outage while `plan` needs them, and when each becomes unusable."""
        out_s = self._crossing(_needs(plan), max(now_s, plan.uplink_s)) if self._of else {}
        leaving = self._fleet.leaving
        for node, until_s, _ in _needs(plan) if leaving else ():
            if (
                node in leaving
                and (leaves_s := max(leaving[node] - MARGIN_S, now_s + _FINISHING_S)) <= until_s
            ):
                out_s[node] = min(leaves_s, out_s.get(node, math.inf))
        return out_s

    def crossing_route(self, way: CommandRoute, now_s: float) -> dict[str, float]:
        """Return the nodes on the route `way` that would forward a command during their planned outage.

        Each comes with the time at which it becomes unusable.
        """
        return self._crossing(list(_ends(way.station, way.route))[:-1], now_s) if self._of else {}

    def _crossing(self, needs: Iterable[_Need], now_s: float) -> dict[str, float]:
        out_s: dict[str, float] = {}
        for node, to_s, opens_s in needs:
            for outage in self._of.get(node, {}).values():
                leaves_s = outage.from_s - MARGIN_S
                if max(now_s, leaves_s) <= to_s and min(now_s, opens_s) <= outage.until_s + MARGIN_S:
                    out_s[node] = min(leaves_s, out_s.get(node, math.inf))
        return out_s


def _needs(plan: Plan) -> Iterator[_Need]:
    for holder in (*(task.node for task in plan.tasks), *(copy.node for copy in plan.copies)):
        yield _Need(holder, plan.delivery_s)
    product = plan.tasks[-1].output
    for transfer in plan.transfers:
        yield from _ends(transfer.source, transfer.route)
        yield _Need(
            transfer.destination, transfer.arrival_s if transfer.output == product else plan.delivery_s
        )
    for way in plan.command_routes.values():
        yield from _ends(way.station, way.route)


def _ends(source: str, route: Route) -> Iterator[_Need]:
    for hop in route:
        yield _Need(source, hop.end_s, hop.opens_s)
        yield _Need(hop.to, hop.end_s, hop.opens_s)
        source = hop.to
