"""The simulated network between stations, which has a short delay and can be partitioned."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

from overfly.simulation.machine import Machine
from overfly.simulation.noise import Randomness
from overfly.simulation.timeline import Timeline

MIN_DELAY_S, MAX_DELAY_S = 0.05, 0.2


class Cut(NamedTuple):
    """Links that lose every message, each from one station to another. Unlike a partition, it may be one-way."""

    links: frozenset[tuple[str, str]]
    spares_records: bool
    """Whether the sites' replicas of the records, which have connections of their own, still reach each other."""


class Terrestrial:
    def __init__(self, timeline: Timeline, machines: Mapping[str, Machine], randomness: Randomness) -> None:
        self._timeline = timeline
        self._machines = machines
        self._randomness = randomness
        self.isolated: list[frozenset[str]] = []
        self.cuts: list[Cut] = []

    def connected(self, a: str, b: str) -> bool:
        """Return whether the replicas of the records at `a` and `b` reach each other, both ways."""
        if self.cuts and any(not cut.spares_records and cut.links & {(a, b), (b, a)} for cut in self.cuts):
            return False
        return self._are_on_one_side(a, b)

    def _are_on_one_side(self, a: str, b: str) -> bool:
        return not self.isolated or all((a in side) == (b in side) for side in self.isolated)

    def reaches(self, sender: str, station: str) -> bool:
        is_cut = self.cuts and any((sender, station) in cut.links for cut in self.cuts)
        return not is_cut and self._are_on_one_side(sender, station)

    def tell(self, sender: str, station: str, message: bytes) -> None:
        if self.reaches(sender, station):
            machine = self._machines[station]
            self.carry(sender, machine, partial(machine.hear, sender, message))

    def carry(self, sender: str, machine: Machine, hear: Callable[[], None]) -> None:
        delays_s = self._randomness.delays_s(sender, machine.name)
        for delay_s in (0.0,) if delays_s is None else delays_s:
            arrival_s = (
                self._timeline.now_s + self._randomness.rng.uniform(MIN_DELAY_S, MAX_DELAY_S) + delay_s
            )
            machine.at(arrival_s, hear)
