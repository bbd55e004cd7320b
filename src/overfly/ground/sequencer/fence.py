"""Holds back the orders that follow from no write, until the records have confirmed that this site still leads.

The read begins after the order was decided on, so it shows that the order came from the job's latest plan. No clock
is trusted for that. One read serves all the orders that were waiting for it, and they keep their order.
"""

from collections.abc import Callable

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.writer import FencedWriter


class OrderFence:
    """Lets a leader's orders through for as long as its term is the latest."""

    def __init__(self, state: FleetState, writer: FencedWriter) -> None:
        self._state, self._writer = state, writer
        self._waiting: list[Callable[[], object]] = []

    def add(self, give: Callable[[], object]) -> None:
        """Call `give` once the term is confirmed. If it cannot be, the leader resigns and `give` is never called."""
        self._waiting.append(give)
        if len(self._waiting) == 1:
            self._state.term.spawn(self._drain)

    async def _drain(self) -> None:
        while self._waiting:
            count, frozen_s = len(self._waiting), self._state.frozen_s
            await self._writer.check()
            # An answer that has waited out a pause says nothing of the present.
            if self._state.frozen_s == frozen_s:
                for give in self._waiting[:count]:
                    give()
                del self._waiting[:count]
