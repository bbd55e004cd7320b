"""What follows from one plan alone, worked out once. A job asks the same of its plan at every report."""

import math
from functools import cached_property
from typing import NamedTuple

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Output, Plan, Transfer


class Leg(NamedTuple):
    """A transfer, with what a timetable needs of its route."""

    transfer: Transfer
    destination: str
    """The address under which the pieces are held there."""
    arrival_s: float
    needed_s: float
    """When the plan first needs the pieces.

    A transfer that a repair has kept may say later, since it may have been planned only for a second copy.
    """
    nodes: list[str]
    """The source, and the receiver of each hop."""
    kept_on_the_way_s: dict[str, float]
    """When the pieces reach each other address that keeps them."""


class PlanIndex:
    def __init__(self, plan: Plan, fleet: Fleet) -> None:
        self.plan, self._fleet, self._working = plan, fleet, fleet.working_stations
        self.tasks = {task.output: task for task in plan.tasks}
        self.outputs = {output.step: output for output in self.tasks}

    def is_of(self, plan: Plan) -> bool:
        """A new version of the fleet may give a station an address of its own."""
        return plan is self.plan and self._fleet.working_stations is self._working

    @cached_property
    def counts(self) -> dict[Output, int]:
        """How many pieces each output has."""
        return {output: self._fleet.piece_count(task.size_mb) for output, task in self.tasks.items()}

    @cached_property
    def readers(self) -> dict[Output, set[str]]:
        """The nodes whose steps read each output."""
        readers: dict[Output, set[str]] = {}
        for task in self.plan.tasks:
            for output in task.inputs:
                readers.setdefault(output, set()).add(task.node)
        return readers

    @cached_property
    def transfers(self) -> dict[Output, list[Transfer]]:
        """The transfers of each output, in the order in which they leave."""
        transfers: dict[Output, list[Transfer]] = {}
        for transfer in sorted(self.plan.transfers, key=lambda transfer: transfer.route[0].start_s):
            transfers.setdefault(transfer.output, []).append(transfer)
        return transfers

    @cached_property
    def legs(self) -> dict[Output, list[Leg]]:
        return {output: list(map(self._leg, transfers)) for output, transfers in self.transfers.items()}

    @cached_property
    def carriers(self) -> set[str]:
        """The nodes that send, relay or receive any transfer."""
        transfers = self.plan.transfers
        return {t.source for t in transfers} | {hop.to for t in transfers for hop in t.route}

    @cached_property
    def nodes(self) -> set[str]:
        """The nodes that make, hold or carry any of the plan's data, unlike those that only relay commands."""
        return self.carriers | {task.node for task in self.plan.tasks} | {c.node for c in self.plan.copies}

    @cached_property
    def carried_from_s(self) -> float:
        """No transfer needs any node before this time."""
        return min((min(t.issued_s, t.route[0].start_s) for t in self.plan.transfers), default=math.inf)

    def _leg(self, transfer: Transfer) -> Leg:
        plan, fleet, last = self.plan, self._fleet, transfer.route[-1]
        destination, nodes = fleet.address(last.to), [transfer.source, *[hop.to for hop in transfer.route]]
        needed_s = min(transfer.needed_s, plan.first_use_s(transfer) if plan.is_repaired else math.inf)
        kept_s = {} if fleet.ground_addresses.isdisjoint(nodes[1:-1]) else transfer.arrivals_s(fleet)
        kept_s.pop(destination, None)
        return Leg(transfer, destination, last.end_s, needed_s, nodes, kept_s)
