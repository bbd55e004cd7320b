"""Keeps track of how long busy sites have been turning clients away by themselves, without telling the leader."""

import math

from overfly.ground.network.first_try import FirstTries
from overfly.ground.network.messages import Admit
from overfly.model.ports import Clock


class Crowding:
    def __init__(self, clock: Clock, first_tries: FirstTries) -> None:
        self._clock, self._first_tries = clock, first_tries
        self._since_s = self._said_s = -math.inf
        """Since when sites have been turning tries away, and when one last said so."""

    def hear(self, request: Admit) -> None:
        if request.crowded_since_s is not None:
            crowded_s = max(request.received_s - request.crowded_since_s, self.for_s)
            self._since_s, self._said_s = request.received_s - crowded_s, self._clock.now()

    @property
    def for_s(self) -> float:
        """For how long sites may have turned a client away. It is taken to get through within its retries."""
        now_s, retry_s = self._clock.now(), self._first_tries.retry_s
        return min(now_s - self._since_s, retry_s) if now_s < self._said_s + retry_s else 0
