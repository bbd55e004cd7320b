"""The crosslinks' backlog, which is the measure of how close the fleet is to a jam.

Faults make a busy fleet unstable. Plans over busy links take longer and use more relays, so they break sooner, and
their repairs send the data again. The price of link time and the admission of new jobs both follow the backlog, and
that breaks the loop: see `journal/overload.md`.

The backlog is the crosslink time that is reserved in the next hours, in seconds for each terminal that works. It counts
in full only while satellites are failing. A fleet without faults has no repairs to keep room for.

A job that was booked hours before its start counts only in part. Such jobs are all known in advance, so they would make
the same traffic look several times as heavy as when jobs start at once.
"""

import numpy as np

from overfly.model.fleets.fleet import Fleet
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import BIN_S


class Backlog:
    """The backlog as a plan that starts at `from_s` finds it, while the nodes in `avoid` seem to be down."""

    def __init__(self, fleet: Fleet, ledger: Ledger, avoid: frozenset[str], from_s: float) -> None:
        policy, self._ledger, self._from_s = fleet.policy.backlog, ledger, from_s
        down_share = sum(not fleet.is_station(node) for node in avoid) / len(fleet.satellites)
        # A terminal is of use only if both its own satellite and its peer are up.
        terminals = max(1, ledger.terminals * (1 - down_share) ** 2)
        self.weight = float(np.interp(down_share, (0, policy.churn_share), (policy.calm_weight, 1)))
        """How much link time counts, up to 1. It is low while no satellite is down."""
        self._scale = self.weight / terminals if from_s >= fleet.policy.admission.starts_s else 0.0
        self._span_s = policy.span_s
        self.seconds = self._at(from_s)

    def falls_after_s(self, level_s: float) -> float:
        """Return how long it will take to fall to `level_s`, if nothing more is reserved. That is at most its span."""
        waits_s = range(0, self._span_s, BIN_S)
        return next(
            (wait_s for wait_s in waits_s if self._at(self._from_s + wait_s) <= level_s), self._span_s
        )

    def _at(self, time_s: float) -> float:
        return self._scale * self._ledger.crosslink_time_s(time_s, time_s + self._span_s)
