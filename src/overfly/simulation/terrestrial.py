"""The simulated network between stations, which has a short delay and can be partitioned."""

from collections.abc import Mapping
from functools import partial
from typing import cast

from overfly.ground.station import StationCore
from overfly.simulation.machine import Machine
from overfly.simulation.noise import Randomness
from overfly.simulation.timeline import Timeline

MIN_DELAY_S, MAX_DELAY_S = 0.05, 0.2


class Terrestrial:
    def __init__(self, timeline: Timeline, machines: Mapping[str, Machine], randomness: Randomness) -> None:
        self._timeline = timeline
        self._machines = machines
        self._randomness = randomness
        self.isolated: list[frozenset[str]] = []

    def connected(self, a: str, b: str) -> bool:
        return not self.isolated or all((a in side) == (b in side) for side in self.isolated)

    def tell(self, sender: str, station: str, message: bytes) -> None:
        if not self.connected(sender, station):
            return
        machine = self._machines[station]
        hear = partial(cast(StationCore, machine.core).hear, sender, message)
        delays_s = self._randomness.delays_s()
        for delay_s in (0.0,) if delays_s is None else delays_s:
            arrival_s = (
                self._timeline.now_s + self._randomness.rng.uniform(MIN_DELAY_S, MAX_DELAY_S) + delay_s
            )
            machine.at(arrival_s, hear)
