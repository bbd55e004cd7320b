"""Tells the nodes that hold or relay an output that another of its holders is lost.

Each of them counts on some other node for the second copy of a piece, and only it knows on which. A relay has no
command, so no repair would tell it. A node that is told keeps what it passes on, and sends a spare of what it may now
hold alone: see `satellite/copies.py`. That goes for a product as for any other output, however soon it is to land.
"""

import math
from collections.abc import Callable, Container, Iterator

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.messages import BELIEVE_S, ON_TIME_S, Telecommand
from overfly.model.plan import Output, Plan, Transfer


class Losses:
    """The lost holders of one job's outputs, and who has been told of them."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry = state, telemetry
        self._transfers: dict[Transfer, None] = {}
        """The transfers that a repair has left out after they had begun. Their pieces travel on."""
        self._holders: dict[Output, dict[str, float]] = {}
        """The nodes that have reported each output, and when they last did."""
        self._held: dict[str, set[tuple[Output, int]]] = {}
        """The pieces in each node's latest report."""
        self._missing_s: dict[tuple[Output, str], float] = {}
        """When a node's report last lacked a piece that it was not told to delete, as when one is corrupt."""
        self._noticed_s: dict[tuple[str, float], float] = {}
        """When each outage was noticed, by its node and its start."""
        self._told: dict[str, tuple[dict[str, float], float]] = {}
        """What each node was last told, and when."""
        self._plan: Plan | None = None
        self._since_s: dict[str, dict[Output, float]] = {}
        """The outputs that each node has reported or was to send or receive, each with the earliest such time."""

    def replan(self, old: Plan, new: Plan) -> None:
        kept = set(new.transfers)
        self._transfers.update((t, None) for t in old.transfers if t not in kept and self._has_begun(t))

    def reported(self, node: str) -> None:
        report = self._telemetry.satellites[node]
        held = {(output, piece) for output, pieces in report.held.items() for piece in pieces}
        for output, piece in self._held.get(node, held) - held:
            if piece not in self._telemetry.freed_at(node, output):
                self._missing_s[output, node] = report.at_s
        self._held[node] = held
        for output in report.held:
            self._holders.setdefault(output, {})[node] = report.at_s
            self._note(node, output, report.at_s)

    def notices(self, plan: Plan, unneeded: Callable[[Plan], Container[Output]]) -> dict[str, Telecommand]:
        """Return, by node, the word of losses that is due.

        It may be lost on its way, so it is repeated until the node would have sent a spare unasked.
        """
        state, news = self._state, dict[str, dict[str, float]]()
        down = state.down() if state.fleet.ground else state.detector.down
        if not (in_doubt := self._in_doubt(plan, down)):
            return {}
        transfers = [t for t in self._transfers if t.output in in_doubt]
        transfers += (t for t in plan.transfers if t.output in in_doubt and self._has_begun(t))
        holders = {output: since_s.copy() for output, since_s in self._holders.items() if output in in_doubt}
        for t in transfers:
            for end in (t.source, t.destination):
                if state.fleet.ground or not state.fleet.is_station(end):
                    holders.setdefault(t.output, {}).setdefault(end, t.route[0].opens_s)
        done_with = unneeded(plan)
        for output, since_s in holders.items():
            lost_s = ((node, self._lost_s(output, node, since_s[node], down)) for node in since_s)
            lost = {node: at_s for node, at_s in lost_s if state.now_s < at_s + BELIEVE_S}
            if lost and output not in done_with:
                for node in (*since_s, *self._relays(output, transfers)):
                    if node not in down and (others := {n: at_s for n, at_s in lost.items() if n != node}):
                        news.setdefault(node, {}).update(others)
        due = {node: lost for node, lost in news.items() if self._is_due(node, lost)}
        self._told.update((node, (lost, state.now_s)) for node, lost in due.items())
        return {node: Telecommand(lost=lost) for node, lost in due.items()}

    def _in_doubt(self, plan: Plan, down: dict[str, float]) -> set[Output]:
        """Return the outputs that may have lost a holder. Every report leads here, and mostly there are none."""
        if plan is not self._plan:
            self._plan = plan
            for t in (*self._transfers, *plan.transfers):
                self._note(t.source, t.output, t.route[0].opens_s)
                self._note(t.destination, t.output, t.route[0].opens_s)
        detector, recent_s = self._state.detector, self._state.now_s - BELIEVE_S
        outputs = {output for (output, _), at_s in self._missing_s.items() if at_s > recent_s}
        for node, since_s in self._since_s.items():
            if node in down:
                outputs.update(since_s)
            elif (boot_s := detector.boot_s(node)) > recent_s:
                outputs.update(output for output, at_s in since_s.items() if at_s < boot_s)
        return outputs

    def _note(self, node: str, output: Output, at_s: float) -> None:
        since_s = self._since_s.setdefault(node, {})
        since_s[output] = min(at_s, since_s.get(output, at_s))

    def _lost_s(self, output: Output, node: str, since_s: float, down: dict[str, float]) -> float:
        """Return the time by which `node` may have lost what it had of `output` at `since_s`, or minus infinity."""
        if node in down:
            return self._noticed_s.setdefault((node, down[node]), self._state.now_s)
        boot_s = self._state.detector.boot_s(node)
        return max(boot_s if boot_s > since_s else -math.inf, self._missing_s.get((output, node), -math.inf))

    def _relays(self, output: Output, transfers: list[Transfer]) -> Iterator[str]:
        """Yield the satellites that may be relaying a piece of `output`, now or later."""
        state, is_station = self._state, self._state.fleet.is_station
        for transfer in (t for t in transfers if t.output == output):
            for hop, onward in zip(transfer.route, transfer.route[1:], strict=False):
                if state.now_s < onward.end_s + state.allowance_s + ON_TIME_S and not is_station(hop.to):
                    yield hop.to
        if any(detour.output == output for detour in self._telemetry.detours.values()):
            yield from self._telemetry.satellites  # A relay at which a detour waits reports the job.

    def _has_begun(self, transfer: Transfer) -> bool:
        return transfer.route[0].opens_s <= self._state.now_s

    def _is_due(self, node: str, lost: dict[str, float]) -> bool:
        told, told_s = self._told.get(node, ({}, -math.inf))
        is_news = not lost.items() <= told.items()
        return is_news or self._state.now_s >= told_s + self._state.fleet.policy.repair.spare_retry_s
