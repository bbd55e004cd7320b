"""Second copies that no plan will make.

A repair books a new second copy of all that it builds on. That leaves out attempts that it has replaced, which
are needed until they are superseded, and everything while no repair can be found. Their lone holders are asked to
leave a *spare* with a neighbour. Spares are not booked: they use idle time, and the share of a store that plans
leave free.
"""

import math
from collections.abc import Iterable

from overfly.ground.control.health import Health
from overfly.ground.control.news import News
from overfly.model.messages import Holding
from overfly.model.plan import Output

ASK_AGAIN_S = 900
TRUSTED_S = 3600
"""A holder reports more often than this."""


class Spares:
    def __init__(self, news: News, health: Health) -> None:
        self._news = news
        self._health = health
        self._asked_s: dict[str, float] = {}

    def wanted(self, node: str, unplanned: Iterable[Holding], now_s: float) -> tuple[Holding, ...]:
        """What the satellite that has just reported these should copy."""
        if now_s < self._asked_s.get(node, -math.inf) + ASK_AGAIN_S:
            return ()
        alone = []
        for holding in unplanned:
            if pieces := set(holding.pieces) - self._held_elsewhere(node, holding.output, now_s):
                alone.append(Holding(holding.output, tuple(sorted(pieces))))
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
