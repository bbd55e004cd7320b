"""Simulated network noise, which randomly loses, duplicates or delays messages on top of the scheduled faults."""

from collections.abc import Callable, Sequence
from random import Random

from msgspec import Struct

from overfly.simulation.timeline import Timeline

_RECORDS_SHARE = 0.1
"""The fraction of calls to the replicated job records that are exposed to noise.

It is small because a single lost write makes the leader step down.
"""


class Noise(Struct, frozen=True):
    """The probabilities that a message is lost, duplicated or delayed. They apply until mission time `until_s`."""

    lose: float
    repeat: float
    delay: float
    longest_delay_s: float
    until_s: float


class Randomness:
    """The source of all random choices in one simulated world."""

    def __init__(
        self, timeline: Timeline, seed: int, noise: Noise | None, note: Callable[[Sequence[str], float], None]
    ) -> None:
        """`note` is told the nodes of each message that is lost or late, and its delay."""
        self._note = note
        self._timeline = timeline
        self._noise = noise
        self._seed = seed
        self.rng = Random(seed)
        """The random generator that the ground stations and their network share.

        The radios use it only when there is noise, and a simulation with noise runs in one process, so the draws do not
        depend on the number of processes.
        """

    def stream(self, purpose: str) -> Random:
        """Return a new random generator that depends only on the run's seed and `purpose`.

        It gives the same numbers whichever process asks for it.
        """
        return Random(f"{self._seed} {purpose}")

    def delays_s(self, *nodes: str) -> list[float] | None:
        """Draw the noise for a message between `nodes`, and return the extra delay of each copy of it that arrives.

        An empty list means that the message is lost, and two delays mean that it is duplicated. None means that noise
        is off.
        """
        noise, rng = self._noise, self.rng
        if noise is None or self._timeline.now_s > noise.until_s:
            return None
        if rng.random() < noise.lose:
            self._note(nodes, 0)
            return []
        copies = 2 if rng.random() < noise.repeat else 1
        delays_s = [
            rng.uniform(0, noise.longest_delay_s) * (rng.random() < noise.delay) for _ in range(copies)
        ]
        if any(delays_s):
            self._note(nodes, max(delays_s))
        return delays_s

    def records_delays_s(self, site: str) -> list[float] | None:
        return self.delays_s(site) if self._noise and self.rng.random() < _RECORDS_SHARE else None
