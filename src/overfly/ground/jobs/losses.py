"""Tells the nodes that hold or relay an output that another of its holders is lost.

Each of them counts on some other node for the second copy of a piece, and only it knows on which. A relay has no
command, so no repair would tell it. A node that is told keeps what it passes on, and sends a spare of what it may now
hold alone: see `satellite/copies.py`. That goes for a product as for any other output, however soon it is to land.
"""

import math
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from itertools import pairwise
from typing import NamedTuple

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Output, Plan, Transfer
from overfly.model.messaging.messages import (
    BELIEVE_S,
    ON_TIME_S,
    SuspectCopies,
)

_Lost = dict[Output, dict[str, float]]


class _Quiet(NamedTuple):
    """Says that all who can be reached have been told. Most reports change nothing of that."""

    basis: tuple[_Lost, int, int, int, float]
    """The losses, the numbers of holdings, reporters and detours, which only grow, and the allowance for lateness."""
    until_s: float
    """When a word is to be repeated, or another transfer of those outputs begins."""
    down: set[str]
    """Those who could not be reached."""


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
        self._first_s = math.inf
        """The earliest of those times."""
        self._transfers_of: dict[Output, list[Transfer]] = {}
        self._quiet: _Quiet | None = None

    def replan(self, old: Plan, new: Plan) -> None:
        kept = set(new.transfers)
        self._transfers.update((t, None) for t in old.transfers if t not in kept and self._has_begun(t))

    def notices(self, plan: Plan, unneeded: Callable[[Plan], Container[Output]]) -> dict[str, SuspectCopies]:
        """Return, by node, the word of losses that is due.

        It may be lost on its way, so it is repeated until the node would have sent a spare unasked. It is repeated
        beyond that while a piece has one holder, whose spare is pressing only if it knows of the loss.
        """
        state, down = self._state, self._holders.down()
        self._follow(plan)
        if not (losses := self._losses(down, unneeded(plan))):
            return {}
        telemetry, listed = self._telemetry, sum(map(len, self._holders.last_listed_s.values()))
        basis = losses, listed, len(telemetry.satellites), len(telemetry.detours), state.allowance_s
        quiet = self._quiet
        if quiet and quiet.basis == basis and state.now_s < quiet.until_s and quiet.down <= down.keys():
            return {}
        news, unreached, begins_s = dict[str, dict[str, float]](), set[str](), math.inf
        for output, lost in losses.items():
            transfers = []
            for transfer in self._transfers_of.get(output, ()):
                if self._has_begun(transfer):
                    transfers.append(transfer)
                else:
                    begins_s = min(begins_s, transfer.route[0].opens_s)
            for node in self._concerned(output, transfers):
                if node in down:
                    unreached.add(node)
                    continue
                for other, at_s in lost.items():
                    if other != node and at_s > (word := news.setdefault(node, {})).get(other, -math.inf):
                        word[other] = at_s
        due = {node: lost for node, lost in news.items() if self._is_due(node, lost)}
        self._told.update((node, (lost, state.now_s)) for node, lost in due.items())
        told_s = min((self._told[node][1] for node in news), default=math.inf)
        self._quiet = _Quiet(
            basis, min(begins_s, told_s + state.fleet.policy.repair.spare_retry_s), unreached
        )
        return {node: SuspectCopies(lost, plan.job) for node, lost in due.items()}

    def _concerned(self, output: Output, transfers: list[Transfer]) -> Iterable[str]:
        """Return the nodes that have held `output`, or that have a part in these of its transfers."""
        holders = [node for node, had in self._holders.last_listed_s.items() if output in had]
        ends = [end for transfer in transfers for end in self._ends(transfer)]
        return dict.fromkeys((*holders, *ends, *self._relays(output, transfers)))

    def _is_unheard(self, node: str) -> bool:
        """A station of which only the passes fail has lost nothing, as its heartbeats show."""
        return not self._state.fleet.is_station(node) or node in self._state.unreachable_stations()

    def _follow(self, plan: Plan) -> None:
        """Index a new plan. Every report on the job asks for notices, which must not take a walk through all of it."""
        if plan is self._plan:
            return
        self._plan, self._transfers_of, self._planned_s, self._quiet = plan, {}, {}, None
        for transfer in (*self._transfers, *plan.transfers):
            self._transfers_of.setdefault(transfer.output, []).append(transfer)
            for end in self._ends(transfer):
                since_s, opens_s = self._planned_s.setdefault(end, {}), transfer.route[0].opens_s
                since_s[transfer.output] = min(opens_s, since_s.get(transfer.output, opens_s))
        self._first_s = min((min(since_s.values()) for since_s in self._planned_s.values()), default=math.inf)

    def _ends(self, transfer: Transfer) -> list[str]:
        address = self._state.fleet.address
        return [end for end in (transfer.source, transfer.route[-1].to) if address(end) == end]

    def _losses(self, down: Mapping[str, float], unneeded: Container[Output]) -> _Lost:
        """Return the holders that each needed output has lately lost, and by when."""
        holders, now_s, losses = self._holders, self._state.now_s, _Lost()
        first_s, is_lone = min(self._first_s, holders.first_listed_s), dict[Output, bool]()
        for node in self._planned_s | holders.last_listed_s:
            is_down = node in down and self._is_unheard(node)
            if not (is_down or holders.may_have_emptied(node, first_s)):
                continue
            begun_s = {output: s for output, s in self._planned_s.get(node, {}).items() if s <= now_s}
            for output, since_s in (begun_s | holders.last_listed_s.get(node, {})).items():
                if is_down:
                    lost_s = self._noticed_s.setdefault((node, down[node]), now_s)
                else:
                    lost_s = -math.inf if output in unneeded else holders.emptied_s(node, output, since_s)
                if lost_s == -math.inf or output in unneeded:
                    continue
                if not (is_recent := now_s < lost_s + BELIEVE_S) and output not in is_lone:
                    is_lone[output] = self._has_lone_piece(output)
                if is_recent or is_lone[output]:
                    losses.setdefault(output, {})[node] = lost_s
        return losses

    def _has_lone_piece(self, output: Output) -> bool:
        return any(
            len(holders) == 1 and GROUND not in holders for holders in self._holders.who_has(output).values()
        )

    def _relays(self, output: Output, transfers: list[Transfer]) -> Iterator[str]:
        """Yield the satellites that may be relaying a piece of `output`, now or later."""
        state = self._state
        now_s, late_s, stations = state.now_s, state.allowance_s + ON_TIME_S, state.fleet.station_names
        for transfer in transfers:
            for hop, onward in pairwise(transfer.route):
                if now_s < onward.end_s + late_s and hop.to not in stations:
                    yield hop.to
        if any(detour.output == output for detour in self._telemetry.detours.values()):
            yield from self._telemetry.satellites  # A relay at which a detour waits reports the job.

    def _has_begun(self, transfer: Transfer) -> bool:
        return transfer.route[0].opens_s <= self._state.now_s

    def _is_due(self, node: str, lost: dict[str, float]) -> bool:
        told, told_s = self._told.get(node, ({}, -math.inf))
        is_news = not lost.items() <= told.items()
        return is_news or self._state.now_s >= told_s + self._state.fleet.policy.repair.spare_retry_s
