"""Second copies that no plan will make.

A repair books a new second copy of all that it builds on. That leaves out attempts that it has replaced, which
are needed until they are superseded, and everything while no repair can be found. Mostly that is over in minutes.
When it is not, as in a sparse fleet that must wait hours for another look, each lone holder is asked to leave a
*spare* with a neighbour. Spares are not booked: they use idle time, and the share of a store that plans leave free.
"""

import math

from overfly.ground.control.health import Health
from overfly.ground.control.news import News
from overfly.model.messages import Holding, Report
from overfly.model.plan import Output, Plan

STALLED_S = 5400
"""A job is stalled if its trouble has lasted this long, or will."""
ASK_AGAIN_S = 900
TRUSTED_S = 3600
"""A holder reports more often than this."""


class Spares:
    def __init__(self, news: News, health: Health) -> None:
        self._news = news
        self._health = health
        self._troubled_s = math.inf
        self._asked_s: dict[str, float] = {}
        self.unplanned = False
        """The last search for a repair found none."""

    def troubled(self, now_s: float) -> None:
        self._troubled_s = min(self._troubled_s, now_s)

    def wanted(self, node: str, report: Report, plan: Plan, now_s: float) -> tuple[Holding, ...]:
        """What the satellite that has just sent this report should copy."""
        stalled = self.unplanned or max(now_s, plan.delivery_s) > self._troubled_s + STALLED_S
        if not stalled or now_s < self._asked_s.get(node, -math.inf) + ASK_AGAIN_S:
            return ()
        chosen = {task.output.step: task.output for task in plan.tasks}
        alone = []
        for holding in report.held:
            output = holding.output
            superseded = chosen[output.step] != output and chosen[output.step] in self._news.saved
            pieces = sorted(set(holding.pieces) - self._held_elsewhere(node, output, now_s))
            if pieces and not superseded:
                alone.append(Holding(output, tuple(pieces)))
        if alone:
            self._asked_s[node] = now_s
        return tuple(alone)

    def _held_elsewhere(self, node: str, output: Output, now_s: float) -> set[int]:
        pieces = self._news.on_ground(now_s - TRUSTED_S).get(output, set())
        for other, heard in self._news.heard.items():
            is_current = heard.at_s > now_s - TRUSTED_S and heard.boot_s >= self._health.boot_s(other)
            if other != node and is_current and other not in self._health.down:
                pieces.update(heard.held.get(output, ()))
        return pieces
