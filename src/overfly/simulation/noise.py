"""Messages that are lost, repeated or delayed, beyond what the contract's faults do."""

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


class Luck:
    """All that is random in one world."""

    def __init__(self, timeline: Timeline, seed: int, noise: Noise | None) -> None:
        self._timeline = timeline
        self._noise = noise
        self.chance = Random(seed)

    def delays_s(self) -> list[float] | None:
        """How late each copy of a message arrives. None if messages are left alone."""
        noise, chance = self._noise, self.chance
        if noise is None or self._timeline.now_s > noise.until_s:
            return None
        if chance.random() < noise.lose:
            return []
        copies = 2 if chance.random() < noise.repeat else 1
        return [
            chance.uniform(0, noise.longest_delay_s) * (chance.random() < noise.delay) for _ in range(copies)
        ]

    def records_delays_s(self) -> list[float] | None:
        return self.delays_s() if self._noise and self.chance.random() < _RECORDS_SHARE else None
