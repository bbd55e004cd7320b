"""Tells the nodes that hold or relay an output that another of its holders is lost.

Each of them counts on some other node for the second copy of a piece, and only it knows on which. A relay has no
command, so no repair would tell it. A node that is told keeps what it passes on, and sends a spare of what it may now
hold alone: see `satellite/copies.py`. That goes for a product as for any other output, however soon it is to land.
"""

import math
from collections.abc import Callable, Container, Iterator
from functools import cache
from itertools import product

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Output, Plan, Transfer
from overfly.model.messaging.messages import (
    BELIEVE_S,
    ON_TIME_S,
    SuspectCopies,
    Telecommand,
)


class Losses:
    """The lost holders of one job's outputs, and who has been told of them."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry, self._holders = state, telemetry, telemetry.holders
        self._transfers: dict[Transfer, None] = {}
        """The transfers that a repair has left out after they had begun. Their pieces travel on."""
        self._noticed_s: dict[tuple[str, float], float] = {}
        """When each outage was noticed, by its node and its start."""
        self._told: dict[str, tuple[dict[str, float], float]] = {}
        """What each node was last told, and when."""
        self._plan: Plan | None = None
        self._planned_s: dict[str, dict[Output, float]] = {}
        """When each node was first to send or receive each output."""
        self._transfers_of: dict[Output, list[Transfer]] = {}

    def replan(self, old: Plan, new: Plan) -> None:
        kept = set(new.transfers)
        self._transfers.update((t, None) for t in old.transfers if t not in kept and self._has_begun(t))

    def notices(self, plan: Plan, unneeded: Callable[[Plan], Container[Output]]) -> dict[str, Telecommand]:
        """Return, by node, the word of losses that is due.

        It may be lost on its way, so it is repeated until the node would have sent a spare unasked. It is repeated
        beyond that while a piece has one holder, whose spare is pressing only if it knows of the loss.
        """
        state, news = self._state, dict[str, dict[str, float]]()
        down = self._holders.down()
        self._follow(plan)
        if not (losses := self._losses(self._unheard(down))):
            return {}
        done_with = unneeded(plan)
        for output, lost in losses.items():
            if output not in done_with:
                transfers = list(filter(self._has_begun, self._transfers_of.get(output, ())))
                ends = (end for transfer in transfers for end in self._ends(transfer))
                holders = (node for node, had in self._holders.last_listed_s.items() if output in had)
                nodes = *holders, *ends, *self._relays(output, transfers)
                for node, (other, at_s) in product(dict.fromkeys(nodes), lost.items()):
                    if node not in down and node != other:
                        word = news.setdefault(node, {})
                        word[other] = max(at_s, word.get(other, at_s))
        due = {node: lost for node, lost in news.items() if self._is_due(node, lost)}
        self._told.update((node, (lost, state.now_s)) for node, lost in due.items())
        return {node: SuspectCopies(lost, plan.job) for node, lost in due.items()}

    def _unheard(self, down: dict[str, float]) -> dict[str, float]:
        """Leave out the stations of which only the passes fail. Their heartbeats show that they have lost nothing."""
        state = self._state
        silent = state.silent_since_s() if down else {}
        return {
            node: at_s for node, at_s in down.items() if node in silent or not state.fleet.is_station(node)
        }

    def _follow(self, plan: Plan) -> None:
        """Index a new plan. Every report on the job asks for notices, which must not take a walk through all of it."""
        if plan is self._plan:
            return
        self._plan, self._transfers_of, self._planned_s = plan, {}, {}
        for transfer in (*self._transfers, *plan.transfers):
            self._transfers_of.setdefault(transfer.output, []).append(transfer)
            for end in self._ends(transfer):
                since_s, opens_s = self._planned_s.setdefault(end, {}), transfer.route[0].opens_s
                since_s[transfer.output] = min(opens_s, since_s.get(transfer.output, opens_s))

    def _ends(self, transfer: Transfer) -> Iterator[str]:
        address = self._state.fleet.address
        return (end for end in (transfer.source, transfer.destination) if address(end) == end)

    def _losses(self, down: dict[str, float]) -> dict[Output, dict[str, float]]:
        """Return the holders that each output has lately lost, and by when."""
        holders, now_s, losses = self._holders, self._state.now_s, dict[Output, dict[str, float]]()
        has_lone_piece = cache(self._has_lone_piece)
        for node in self._planned_s | holders.last_listed_s:
            if node in down or holders.may_have_emptied(node, self._first_s(node)):
                begun_s = {output: s for output, s in self._planned_s.get(node, {}).items() if s <= now_s}
                for output, since_s in (begun_s | holders.last_listed_s.get(node, {})).items():
                    if node in down:
                        lost_s = self._noticed_s.setdefault((node, down[node]), now_s)
                    else:
                        lost_s = holders.emptied_s(node, output, since_s)
                    if now_s < lost_s + BELIEVE_S or (lost_s > -math.inf and has_lone_piece(output)):
                        losses.setdefault(output, {})[node] = lost_s
        return losses

    def _first_s(self, node: str) -> float:
        """Return a time before which a restart of `node` has cost the job nothing that it has not reported since."""
        times_s = self._planned_s.get(node, {}) | self._holders.last_listed_s.get(node, {})
        return min(times_s.values())

    def _has_lone_piece(self, output: Output) -> bool:
        return any(
            len(holders) == 1 and GROUND not in holders for holders in self._holders.who_has(output).values()
        )

    def _relays(self, output: Output, transfers: list[Transfer]) -> Iterator[str]:
        """Yield the satellites that may be relaying a piece of `output`, now or later."""
        state, is_station = self._state, self._state.fleet.is_station
        for transfer in transfers:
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
