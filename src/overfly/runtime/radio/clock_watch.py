"""Logs by how much a peer's clock is ahead of this node's, so that `overfly check` can allow for that.

A bundle cannot arrive before it was sent. So its sender is ahead by at least the time that it bears, less the time of
its arrival. No delay can make that too much, and nodes with equal clocks log nothing.
"""

from overfly.model.events.event import Log
from overfly.model.events.fleet import ClockAhead
from overfly.model.messaging.messages import SKEW_S

_GROWTH = 1.1
"""A lead is logged only if it exceeds all earlier ones by this factor, so a node logs few in its life."""


class ClockWatch:
    def __init__(self, log: Log) -> None:
        self._log, self._unlogged_s = log, SKEW_S / 2

    def came(self, peer: str, lead_s: float) -> None:
        """Note a bundle that is dated `lead_s` later than its arrival."""
        if lead_s > self._unlogged_s:
            self._unlogged_s = _GROWTH * lead_s
            self._log(ClockAhead(peer, round(lead_s, 3)))
