"""Network noise: messages that are lost, repeated or delayed, in addition to the contract's faults."""

from random import Random

from msgspec import Struct

from overfly.simulation.timeline import Timeline

_RECORDS_SHARE = 0.1
"""Any lost write costs the leader its term, so the records get only this share of the noise."""


class Noise(Struct, frozen=True):
    """Each message is lost, repeated or delayed with these probabilities, until `until_s`."""

    lose: float
    repeat: float
    delay: float
    longest_delay_s: float
    until_s: float


class Randomness:
    """The source of all random choices in one simulated world."""

    def __init__(self, timeline: Timeline, seed: int, noise: Noise | None) -> None:
        self._timeline = timeline
        self._noise = noise
        self._seed = seed
        self.rng = Random(seed)
        """The ground's stream. The radios draw on it only for noise, which a partitioned world does not have."""

    def stream(self, purpose: str) -> Random:
        """Return a stream that depends only on the seed and its purpose, and so is the same in any partition."""
        return Random(f"{self._seed} {purpose}")

    def delays_s(self) -> list[float] | None:
        """Return the extra delay of each copy of a message, or None if there is no noise now."""
        noise, rng = self._noise, self.rng
        if noise is None or self._timeline.now_s > noise.until_s:
            return None
        if rng.random() < noise.lose:
            return []
        copies = 2 if rng.random() < noise.repeat else 1
        return [rng.uniform(0, noise.longest_delay_s) * (rng.random() < noise.delay) for _ in range(copies)]

    def records_delays_s(self) -> list[float] | None:
        return self.delays_s() if self._noise and self.rng.random() < _RECORDS_SHARE else None
