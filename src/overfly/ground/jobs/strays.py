"""Looks after a job's *stray fragments*: those at a node that does not keep the rest of their piece.

Fragments travel one by one, so a contact that ends or a store that fills can part them. Plans go by whole pieces, and
can neither read strays nor delete them.

| the piece is whole at | what is done with its strays |
|---|---|
| no node | they are gathered at the satellite that comes first by name, or on the ground if they are of the product |
| one satellite | nothing: they are second copies, until its spares have made the piece whole at another |
| two or more | they are deleted, except where the plan is bringing the rest |

Nothing goes back to orbit. So if a station has a stray of a piece that is whole nowhere, all of them are also gathered
at the first such station. A station deletes none before the job ends.

A piece that is whole again is reported like any other, and `revival.py` takes its attempt up again if need be.
"""

import math
from collections.abc import Callable, Iterator

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Output, Plan
from overfly.model.messaging.messages import GatherStrays, Holding, Release, Telecommand


class StrayFragments:
    def __init__(self, state: FleetState, product: str, telemetry: JobTelemetry) -> None:
        self._state, self._product, self._telemetry = state, product, telemetry
        self._ordered_s: dict[str, float] = {}

    def orders(
        self, plan: Plan, dispensable: Callable[[Plan], set[Output]]
    ) -> Iterator[tuple[str, Telecommand]]:
        """Yield the orders that are due, each with its satellite. No copy need stay of `dispensable` outputs."""
        reports, now_s = self._telemetry.satellites, self._state.now_s
        if not any(report.strays for report in reports.values()):
            return
        reported_s, retry_s = self._working_satellites(), self._state.fleet.policy.repair.spare_retry_s
        due = [
            n
            for n in sorted(self._telemetry.holders.working())
            if reports[n].strays and now_s >= self._ordered_s.get(n, -math.inf) + retry_s
        ]
        unneeded = dispensable(plan) if due else set()
        for node in due:
            in_orbit = self._orders_for(node, plan, unneeded, reported_s) if node in reported_s else ()
            for order in (*in_orbit, *self._gather_at_stations(node, unneeded)):
                self._ordered_s[node] = now_s
                yield node, order

    def _gather_at_stations(self, node: str, unneeded: set[Output]) -> Iterator[Telecommand]:
        reports, holders = self._telemetry.satellites, self._telemetry.holders
        stations = sorted(filter(self._state.fleet.is_station, holders.working()))
        gathered: dict[str, list[Holding]] = {}
        for stray in sorted(reports[node].strays):
            output, piece = stray
            first = next((station for station in stations if stray in reports[station].strays), node)
            is_needed = output not in unneeded and output.step != self._product
            if first != node and is_needed and piece not in holders.who_has(output, as_input=True):
                gathered.setdefault(first, []).append(Holding(output, (piece,)))
        for station, holdings in gathered.items():
            yield GatherStrays(tuple(holdings), station)

    def _working_satellites(self) -> dict[str, float]:
        working = sorted(self._telemetry.holders.working().items())
        return {node: at_s for node, at_s in working if not self._state.fleet.is_station(node)}

    def _orders_for(
        self, node: str, plan: Plan, unneeded: set[Output], reported_s: dict[str, float]
    ) -> Iterator[Telecommand]:
        reports, holders = self._telemetry.satellites, self._telemetry.holders
        coming = {(t.output, piece) for t in plan.transfers if t.destination == node for piece in t.pieces}
        surplus, keepers, gathered = list[Holding](), dict[str, float](), dict[str, list[Holding]]()
        shares: dict[str, tuple[Holding, ...]] = {}
        for stray in sorted(reports[node].strays):
            output, piece = stray
            is_product = output.step == self._product
            whole = holders.who_has(output, as_input=not is_product).get(piece, {})
            kept = {keeper: at_s for keeper, at_s in whole.items() if keeper in reported_s}
            first = next(other for other in reported_s if stray in reports[other].strays)
            if output in unneeded or (len(kept) >= 2 and stray not in coming):
                surplus.append(Holding(output, (piece,)))
                if output not in unneeded:
                    keepers |= kept
                    shares |= {keeper: (*shares.get(keeper, ()), surplus[-1]) for keeper in kept}
            elif not whole and (is_product or first != node):
                gathered.setdefault(GROUND if is_product else first, []).append(Holding(output, (piece,)))
        if surplus:
            yield Release(tuple(surplus), plan.revision, keepers, is_of_strays=True, kept=shares)
        for destination, holdings in gathered.items():
            yield GatherStrays(tuple(holdings), destination)
