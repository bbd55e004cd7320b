"""Keeps one core of a large host free for the leader, whose one thread every job must pass.

A higher priority is not enough: beside its own planners and hundreds of satellites, that thread would wait for a core
for a quarter of the time. All other processes keep off the spare core. The leader may use any, so two fleets on one
machine do not crowd their leaders onto one, and Linux leaves it where it always finds room.
"""

import asyncio
import os
from collections.abc import Callable, Set
from contextlib import suppress

from overfly.model.timeouts import BEAT_WALL_S

LEAST_CORES = 16
"""A smaller host would lose more by an idle core than its leader gains."""


class SpareCore:
    def __init__(self, cores: Set[int] = frozenset()) -> None:
        """`cores` are those of a host that has the whole fleet. A host of a cluster spares none."""
        self._cores = cores
        self._spare = {max(cores)} if len(cores) >= LEAST_CORES else set()

    def keep_off(self) -> None:
        """Keep this thread off the spare core, and all that it starts from now on."""
        self._run_on(self._cores - self._spare)

    async def use_while(self, leads: Callable[[], bool]) -> None:
        """Have this thread use the spare core whenever its site `leads`, until cancelled."""
        has_it = False
        while self._spare:
            await asyncio.sleep(BEAT_WALL_S)
            if has_it and not leads():
                self.keep_off()
            elif leads() and not has_it:
                self._run_on(self._spare)
                self._run_on(self._cores)
            has_it = leads()

    def _run_on(self, cores: Set[int]) -> None:
        if self._spare:
            with suppress(OSError):  # The machine may have taken those cores away since.
                os.sched_setaffinity(0, cores)
