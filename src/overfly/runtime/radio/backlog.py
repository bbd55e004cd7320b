"""Logs an `overrun` when the large pieces of a contact cross later than its rate would have them.

A plan counts on the link's rate, which may be more than the hosts can encrypt, check and write. Their timers still fire
in time then, since the pieces wait in the sender's queue. So the sender dates each piece by the end of its airtime, and
the receiver measures how late it comes. The sender names the jobs whose pieces are still waiting when the contact ends.

Time for which either node was paused does not count, since that is a fault and not a slow host.
"""

from collections import deque
from collections.abc import Iterable

from overfly.model.events.event import Log
from overfly.model.fleets.fleet import Settings
from overfly.model.messaging.messages import SKEW_S
from overfly.model.overruns import log_overrun
from overfly.model.ports import NodeClock

_IN_A_ROW = 3
"""So many pieces must be late. Two may have been dated, and not yet have left, when their sender was paused."""


class BacklogWatch:
    def __init__(self, log: Log, node: str, clock: NodeClock, settings: Settings, frozen_s: float) -> None:
        """`frozen_s` is what the clock gave as that when the contact came up."""
        self._log, self._node, self._clock = log, node, clock
        self._tolerance_s = max(SKEW_S, settings.close_guard_s / 2)
        self._frozen_s = frozen_s
        self._lags_s: deque[float] = deque(maxlen=_IN_A_ROW)
        self._logged_s: dict[str, float] = {}

    def came(self, job: str, due_s: float) -> None:
        """Note a piece that has just come. A job is named again whenever its lag has doubled."""
        clock = self._clock
        self._lags_s.append(clock.now() - due_s - (clock.frozen_s - self._frozen_s))
        lag_s = min(self._lags_s) if len(self._lags_s) == _IN_A_ROW else 0
        if lag_s > max(self._tolerance_s, 2 * self._logged_s.get(job, 0)):
            self._logged_s[job] = lag_s
            log_overrun(self._log, self._node, lag_s, [job], "link")

    def left_unsent(self, jobs: Iterable[str], due_s: float) -> None:
        """Note the pieces that the contact has ended without, of which the first has been due since `due_s`."""
        log_overrun(self._log, self._node, self._clock.now() - due_s, sorted(set(jobs)), "link")
