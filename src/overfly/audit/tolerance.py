"""The tolerances in time and size that are allowed when a run is checked."""

from typing import NamedTuple

SKEW_S = 2.0
"""The allowed difference between any two clocks."""
SIZE_MB = 0.01


class Tolerance(NamedTuple):
    """The time tolerances that grow with the speed of a run. Both include the allowed clock skew."""

    store_s: float
    """The time allowed from a piece's last byte to its `stored` event."""
    act_s: float
    """The time allowed for a client, the fault injector or a restart to act."""

    @property
    def recovery_s(self) -> float:
        """Return the time allowed after a fault on the ground for a restart, catching up and an election."""
        return 10 * self.act_s

    @classmethod
    def at(cls, speed: float) -> "Tolerance":
        return cls(max(10, speed / 4) + SKEW_S, max(60, speed * 2) + SKEW_S)
